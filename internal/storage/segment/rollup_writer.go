package segment

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const (
	// A chunk ends with the bucket in which it reaches chunkRecords, which bounds what a query decodes to find one.
	chunkRecords = 256
	// A chunk also ends at a longer gap, so that a wrong clock does not widen the file's times.
	maxChunkGap = 30 * Day
	// A gap up to maxRegularGap ends no chunk if the series has had half of it before. A reader loads all chunk
	// descriptors of a source, so monthly readings must not get a chunk each.
	maxRegularGap = 400 * Day
)

// RollupWriter writes one rollup file. The order of calls is: Reset; AddRecords for ascending sources, fields and
// times; Finish.
type RollupWriter struct {
	// KnowsMarkers is set between Reset and Finish; see RollupInfo.KnowsMarkers.
	KnowsMarkers bool
	// IsVersion2 is set before Reset. It selects that format version, which needs topology.Format6.
	IsVersion2 bool

	info    RollupInfo
	pages   pageWriter
	encoder rollup.ChunkEncoder
	sampler timeSampler
	lists   chunkListWriter

	sharedTimes sharedChunkTimes

	// The current tile: its encoded chunks, and their descriptors, whose offsets are still relative to it.
	tile      []byte
	chunks    []writtenChunk
	tileBytes int

	// The records of the current series that are in no chunk yet.
	series  writtenChunk
	pending []rollup.Record
	// regularGap is the longest gap of the current series up to maxRegularGap.
	regularGap uint64
}

type writtenChunk struct {
	Chunk
	source   row.SourceID
	nameHash uint64
}

// RollupResult describes a finished rollup file.
type RollupResult struct {
	Info RollupInfo
	Size int64
	Hash [16]byte // XXH3-128 of the file.
}

// Reset starts a rollup file in the empty file. Within each tile of about tileBytes, the chunks of fields with
// equal names are neighbors. With a tileBytes of 0, those of a source are. See journal/rollup-files.md.
func (w *RollupWriter) Reset(file vfs.File, header RollupHeader, tileBytes int) {
	w.KnowsMarkers = false
	w.encoder.IsVersion2 = w.IsVersion2
	w.encoder.Effort = codec.Fast
	if header.Level == LevelFinal { // It is written once, and kept for years.
		w.encoder.Effort = codec.Compact
	}
	pages := header.describePages()
	w.pages.reset(file, computeSalt(pages.First, pages.Last.Index))
	w.info = RollupInfo{RollupHeader: header}
	w.sampler = timeSampler{samples: w.sampler.samples[:0], stride: 1}
	w.chunks = w.chunks[:0]
	w.tile = w.tile[:0]
	w.lists = chunkListWriter{width: header.Level.Width(), encoded: w.lists.encoded[:0]}
	w.tileBytes = tileBytes
	w.pending = w.pending[:0]
	w.regularGap = 0
	clear(w.sharedTimes.offsets)
}

// Err returns the first write error. Finish returns it too.
func (w *RollupWriter) Err() error { return w.pages.err }

// SumCapacity returns the memory of the writer's buffers.
func (w *RollupWriter) SumCapacity() int {
	return cap(w.pages.buffer) + cap(w.tile) + w.lists.sumCapacity() +
		cap(w.chunks)*int(unsafe.Sizeof(writtenChunk{})) + cap(w.pending)*int(unsafe.Sizeof(rollup.Record{}))
}

// AddRecords adds ascending records of a series, whose field name has the given hash.
func (w *RollupWriter) AddRecords(source row.SourceID, field row.FieldIndex, nameHash uint64, records []rollup.Record) {
	if w.series.source != source || w.series.Field != field {
		w.endChunk()
		w.regularGap = 0
	}
	w.series = writtenChunk{Chunk: Chunk{Field: field}, source: source, nameHash: nameHash}
	width := w.info.Level.Width()
	for i := range records {
		if count := len(w.pending); count > 0 {
			previous := w.pending[count-1].LastTimestamp
			next := records[i].FirstTimestamp
			gap := uint64(next - previous)
			if gap > min(max(uint64(maxChunkGap), 2*w.regularGap), uint64(maxRegularGap)) || count >= chunkRecords && next > LocateBucket(previous, width).Max {
				w.endChunk()
			}
			if gap <= uint64(maxRegularGap) {
				w.regularGap = max(w.regularGap, gap)
			}
		}
		w.pending = append(w.pending, records[i])
	}
}

func (w *RollupWriter) endChunk() {
	if len(w.pending) == 0 {
		return
	}
	chunk := w.series
	times := row.TimeRange{Min: w.pending[0].FirstTimestamp, Max: w.pending[len(w.pending)-1].LastTimestamp}
	chunk.Times = Widen(times, w.info.Level.Width())
	chunk.Offset = int64(len(w.tile))
	w.tile = w.encoder.AppendChunk(w.tile, w.pending)
	if w.info.Level == LevelFinal && w.tileBytes == 0 {
		w.tile = w.sharedTimes.shareTimes(w.tile, w.encoder.Times(), chunk.source, w.pages.offset)
	}
	chunk.Length = int64(len(w.tile)) - chunk.Offset
	if len(w.chunks) == cap(w.chunks) { // The growth of append would copy each chunk four times.
		w.chunks = slices.Grow(w.chunks, len(w.chunks))
	}
	w.chunks = append(w.chunks, chunk)
	w.info.Times = w.info.Times.Add(chunk.Times).limitRanges(maxRollupRanges)
	w.sampler.add([]int64{w.pending[len(w.pending)/2].FirstTimestamp}, chunk.Length)
	w.pending = w.pending[:0]
	if len(w.tile) >= w.tileBytes {
		w.writeTile()
	}
}

func (w *RollupWriter) writeTile() {
	order := make([]*writtenChunk, 0, len(w.chunks))
	for i := range w.chunks {
		order = append(order, &w.chunks[i])
	}
	slices.SortFunc(order, func(left, right *writtenChunk) int {
		return cmp.Or(cmp.Compare(left.nameHash, right.nameHash), cmp.Compare(left.Offset, right.Offset))
	})
	for _, chunk := range order {
		chunk.Extent = w.pages.write(w.tile[chunk.Offset:chunk.end()])
	}
	for i := range w.chunks {
		w.lists.addChunk(&w.pages, w.chunks[i].source, w.chunks[i].Chunk)
	}
	w.tile = w.tile[:0]
	w.chunks = w.chunks[:0]
}

// Finish writes the remaining sections and syncs the file. The caller closes it.
func (w *RollupWriter) Finish() (RollupResult, error) {
	w.endChunk()
	w.writeTile()
	w.info.sourceTable = w.lists.finish(&w.pages)
	if quantiles := w.sampler.computeQuantiles(); len(quantiles) > 0 {
		w.info.MedianTime = quantiles[QuantileCount/2]
	}
	if w.KnowsMarkers {
		w.info.SetKnowsMarkers()
	}
	version := uint32(rowRollupFormatVersion)
	if w.encoder.IsVersion2 {
		version = rollupFormatVersion
	}
	w.pages.write(appendTrailer(w.info.Append(nil), 0, version, rollupTrailerMagic))
	err := w.pages.finish()
	return RollupResult{Info: w.info, Size: w.pages.fileBytes, Hash: w.pages.hasher.Sum128().Bytes()}, err
}
