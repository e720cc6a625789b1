package segment

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// A rollup file has the pages and the source directory of a segment; docs/formats/rollup.md has the layout.
const (
	rollupFormatVersion    = 2
	rowRollupFormatVersion = 1 // It has no columnar chunks.
	rollupTrailerMagic     = "SLOGROLL"
	maxRollupRanges        = 8
)

// Level is the kind of a rollup file.
type Level uint8

// The levels. The files of the first three are derived data. A final file holds 10-minute records, of days whose
// readings have expired.
const (
	LevelDay Level = iota
	LevelHour
	LevelTenMinutes
	LevelFinal
)

// Width returns the width of the level's buckets, in nanoseconds.
func (l Level) Width() int64 { return LevelWidths[min(l, LevelTenMinutes)] }

// RollupHeader is the part of RollupInfo that the creator of a rollup file chooses.
type RollupHeader struct {
	Level Level
	// Index is the log index of the state from which the file was computed. Only later tombstones apply to it.
	Index topology.LogIndex
	// Days are those of which a final file has all records that retention kept at Index.
	Days row.TimeRange
}

// RollupInfo describes a rollup file. It is the file's footer, and the rollup manifest holds a copy.
type RollupInfo struct {
	RollupHeader
	// Times contains the buckets of all records.
	Times TimeSet
	// MedianTime is a timestamp before which half of the stored bytes lie. It is valid unless Times is empty.
	MedianTime int64

	sourceTable Extent
}

// Release 0.5.0 must be able to read every info, so the lowest bits of MedianTime hold a flag. It writes 0 or an odd number there.
const (
	medianFlagMask   = 3
	flagKnowsMarkers = 2
)

// KnowsMarkers reports whether a final file reflects the staleness markers of all its days.
func (info *RollupInfo) KnowsMarkers() bool {
	return info.MedianTime&medianFlagMask == flagKnowsMarkers
}

// SetKnowsMarkers makes KnowsMarkers true.
func (info *RollupInfo) SetKnowsMarkers() {
	info.MedianTime = info.MedianTime&^medianFlagMask | flagKnowsMarkers
}

// Append appends the encoding of info.
func (info *RollupInfo) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(info.Level)), uint64(info.Index))
	dst = binary.AppendVarint(info.Times.Append(AppendTimeRange(dst, info.Days)), info.MedianTime)
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(info.sourceTable.Offset)), uint64(info.sourceTable.Length))
}

// RollupInfo reads what RollupInfo.Append wrote.
func (p *Parser) RollupInfo() RollupInfo {
	return RollupInfo{
		RollupHeader: RollupHeader{Level: Level(p.Bounded(int64(LevelFinal))), Index: p.LogIndex(), Days: p.TimeRange()},
		Times:        p.TimeSet(),
		MedianTime:   p.Varint(),
		sourceTable:  Extent{Offset: p.Bounded(maxFileBytes), Length: p.Bounded(maxFileBytes)},
	}
}

// describePages returns the Info that selects the salt of the file's pages. No segment has such a first index.
func (h RollupHeader) describePages() Info {
	return Info{Header: Header{First: math.MaxUint64 - topology.LogIndex(h.Level), Last: Position{Index: h.Index}}}
}

// NewRollupFile returns the rollup file at path that info describes. It does no I/O.
func NewRollupFile(cache *Cache, fileSystem vfs.FS, path string, size int64, info RollupInfo) *File {
	pages := info.describePages()
	pages.sourceTable = info.sourceTable
	file := NewFile(cache, fileSystem, path, size, pages)
	// Merged files of these levels are ordered by field. For one sensor, the kernel would read five to seven times the bytes.
	file.disablesReadahead = info.Level <= LevelHour
	return file
}

// ReadRollupInfo decodes the footer of a rollup file, and checks it against expected.
func (f *File) ReadRollupInfo(expected RollupHeader) (RollupInfo, error) {
	encoded, _, err := f.readTrailer(rollupTrailerMagic, rollupFormatVersion)
	if err != nil {
		return RollupInfo{}, err
	}
	parser := NewParser(encoded)
	info := parser.RollupInfo()
	if err := parser.Finish("footer"); err != nil {
		return RollupInfo{}, f.ReportCorruption(err)
	}
	if info.RollupHeader != expected {
		return RollupInfo{}, f.ReportCorruption(fmt.Errorf("footer has %+v, expected %+v", info.RollupHeader, expected))
	}
	return info, nil
}

// Chunk locates consecutive records of one series. The chunks of a series in a file share no bucket.
type Chunk struct {
	Extent
	Field row.FieldIndex
	Times row.TimeRange // Whole buckets.
}

// toBucketNumber returns the number of the bucket of timestamp. Bucket 0 starts at the Unix epoch.
func toBucketNumber(timestamp, width int64) int64 {
	if timestamp%width < 0 {
		return timestamp/width - 1
	}
	return timestamp / width
}

// locateBuckets returns the range of the buckets with the numbers [first, last].
func locateBuckets(first, last, width int64) row.TimeRange {
	times := row.AllTime
	if first > toBucketNumber(math.MinInt64, width) {
		times.Min = first * width
	}
	if last < math.MaxInt64/width {
		times.Max = (last+1)*width - 1
	}
	return times
}

// ReadChunks appends the source's chunks in a rollup file of the given level, ascending by field and then by time.
func (r *Reader) ReadChunks(dst []Chunk, entry SourceEntry, level Level) ([]Chunk, error) {
	encoded, err := r.indexes.read(r.file, entry.data)
	if err != nil {
		return dst, err
	}
	parser := NewParser(encoded)
	width := level.Width()
	var field, first, offset int64
	for parser.remaining() > 0 {
		field += parser.Bounded(row.MaxFieldIndex - field)
		first += parser.Varint()
		times := locateBuckets(first, first+parser.Bounded(math.MaxInt32), width)
		offset += parser.Varint()
		extent := Extent{Offset: offset, Length: parser.Bounded(maxFileBytes)}
		dst = append(dst, Chunk{Extent: extent, Field: row.FieldIndex(field), Times: times})
		offset = extent.end()
	}
	return dst, r.checkDecoding(parser.Finish("chunk list"))
}

// PrefetchChunks makes the kernel load, in the background, those of a source's chunks that belong to the ascending fields
// and overlap times. It skips those that follow each other closely, which one read fetches.
func (f *File) PrefetchChunks(chunks []Chunk, fields []row.FieldIndex, times row.TimeRange) {
	if len(fields) < 2 || !f.disablesReadahead {
		return
	}
	previousEnd := int64(-1)
	for _, chunk := range chunks {
		for len(fields) > 0 && fields[0] < chunk.Field {
			fields = fields[1:]
		}
		if len(fields) == 0 || fields[0] != chunk.Field || !chunk.Times.Overlaps(times) {
			continue
		}
		if previousEnd >= 0 && (chunk.Offset < previousEnd || chunk.Offset > previousEnd+maxSkippedBytes) {
			f.startReadahead(chunk.Extent)
		}
		previousEnd = chunk.end()
	}
}

// ReadRecords appends the records of a chunk to dst. The omitted fields may be left zero.
func (r *Reader) ReadRecords(dst []rollup.Record, chunk Extent, omitted rollup.Fields) ([]rollup.Record, error) {
	encoded, err := r.readChunk(chunk)
	if err != nil {
		return dst, err
	}
	dst, err = rollup.DecodeChunk(dst, encoded, omitted)
	return dst, r.checkDecoding(err)
}
