package segment

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const sourcesPerChunk = 32

// maxCachedSourceChunks is the size up to which a source directory is decoded and cached as a whole.
const maxCachedSourceChunks = 32

// In a source's index, an element is length<<elementKindBits | kind, where kind is 0 for a block, or one
// more than the level of a rollup table. Only earlier releases wrote such tables, and readers skip them.
const elementKindBits = 2

// SourceEntry locates one source's data.
type SourceEntry struct {
	Source row.SourceID
	Times  row.TimeRange // Rounded outward.

	data       Extent // The blocks, which the index follows. In a rollup file, the list of chunks.
	indexBytes int64  // Zero if data is a single block.
}

// BlockEntry locates a block. The blocks of a source are disjoint in time and ascend.
type BlockEntry struct {
	Extent
	Times row.TimeRange // Rounded outward, so those of neighbors may overlap.
}

type lastBlock struct {
	field row.FieldIndex
	block int32
}

// SourceIndex lists one source's blocks.
type SourceIndex struct {
	Blocks []BlockEntry

	lastBlocks []lastBlock // Ascending by field. Empty if there is no stored index.
}

// CountBlocks returns the length of a prefix of Blocks outside which field has no reading.
func (x *SourceIndex) CountBlocks(field row.FieldIndex) int {
	if len(x.lastBlocks) == 0 {
		return len(x.Blocks)
	}
	index, found := slices.BinarySearchFunc(x.lastBlocks, field, func(last lastBlock, field row.FieldIndex) int {
		return int(last.field) - int(field)
	})
	if !found {
		return 0
	}
	return int(x.lastBlocks[index].block) + 1
}

// ReadIndex decodes the index of a source.
func (r *Reader) ReadIndex(dst *SourceIndex, entry SourceEntry) error {
	return r.readIndex(dst, entry, true)
}

// ReadBlockList is ReadIndex for a caller that reads every block. Its memory does not grow with the source's fields.
func (r *Reader) ReadBlockList(dst *SourceIndex, entry SourceEntry) error {
	return r.readIndex(dst, entry, false)
}

func (r *Reader) readIndex(dst *SourceIndex, entry SourceEntry, keepsFields bool) error {
	dst.Blocks = dst.Blocks[:0]
	dst.lastBlocks = dst.lastBlocks[:0]
	if entry.indexBytes == 0 {
		dst.Blocks = append(dst.Blocks, BlockEntry{Extent: entry.data, Times: entry.Times})
		return nil
	}
	encoded, err := r.indexes.read(r.file, Extent{Offset: entry.data.end(), Length: entry.indexBytes})
	if err != nil {
		return err
	}
	parser := NewParser(encoded)
	offset, base, followsBlock := entry.data.Offset, toTick(entry.Times.Min), false
	for offset < entry.data.end() && !parser.failed {
		element := parser.Bounded(maxFileBytes)
		extent := Extent{Offset: offset, Length: element >> elementKindBits}
		offset = extent.end()
		isBlock := element&(1<<elementKindBits-1) == 0
		if isBlock {
			times := parser.ticks(base)
			dst.Blocks = append(dst.Blocks, BlockEntry{Extent: extent, Times: times})
			base = toTick(times.Max)
		} else if followsBlock {
			parser.Uvarint() // The number of blocks that the table summarizes.
		}
		followsBlock = isBlock
	}
	for field := int64(0); parser.remaining() > 0; field++ {
		field += parser.Bounded(row.MaxFieldIndex - field)
		block := len(dst.Blocks) - 1 - int(parser.Bounded(int64(len(dst.Blocks)-1)))
		if keepsFields {
			dst.lastBlocks = append(dst.lastBlocks, lastBlock{field: row.FieldIndex(field), block: int32(block)})
		}
	}
	return r.checkDecoding(parser.Finish("source index"))
}

// directoryWriter collects the source directory in memory, at about 7 bytes per source.
type directoryWriter struct {
	chunks   []byte
	table    []tableEntry
	count    int
	previous SourceEntry
}

func (d *directoryWriter) add(entry SourceEntry) {
	if d.count%sourcesPerChunk == 0 {
		key := tableKey{major: uint64(entry.Source), minor: uint64(entry.data.Offset)}
		d.table = append(d.table, tableEntry{key: key, offset: int64(len(d.chunks))})
		d.previous = SourceEntry{Source: entry.Source}
	}
	d.chunks = binary.AppendUvarint(d.chunks, uint64(entry.Source-d.previous.Source))
	d.chunks = binary.AppendUvarint(d.chunks, uint64(entry.data.Length))
	d.chunks = binary.AppendUvarint(d.chunks, uint64(entry.indexBytes))
	d.chunks = appendTicks(d.chunks, entry.Times, toTick(d.previous.Times.Min))
	d.count, d.previous = d.count+1, entry
}

// SourceChunkCount returns the number of chunks of the source directory.
func (f *File) SourceChunkCount() int { return countChunks(f.sourceTable) }

// ReadSources returns the ascending entries of one chunk of the source directory. They are valid until
// the next call of ReadSources or FindSource.
func (r *Reader) ReadSources(chunk int) ([]SourceEntry, error) {
	r.sources = r.sources[:0]
	key, extent, err := r.tables.locateChunk(r.file, r.file.sourceTable, chunk)
	if err != nil {
		return nil, err
	}
	encoded, err := r.chunks.read(r.file, extent)
	if err != nil {
		return nil, err
	}
	parser := NewParser(encoded)
	sources := slices.Grow(r.sources, sourcesPerChunk)
	source := row.SourceID(key.major)
	offset := int64(min(key.minor, maxFileBytes))
	base := int64(0)
	for parser.remaining() > 0 && len(sources) < sourcesPerChunk {
		source += row.SourceID(parser.Bounded(math.MaxUint32 - int64(source)))
		entry := SourceEntry{Source: source, data: Extent{Offset: offset, Length: parser.Bounded(maxFileBytes)}}
		entry.indexBytes, entry.Times = parser.Bounded(maxFileBytes), parser.ticks(base)
		sources, offset, base = append(sources, entry), entry.data.end()+entry.indexBytes, toTick(entry.Times.Min)
	}
	if err := parser.Finish("source directory"); err != nil {
		return nil, r.file.ReportCorruption(err)
	}
	r.sources = sources
	r.sourceChunk = chunk
	return sources, nil
}

// FindSource returns the directory entry of source. Lookups in ascending order are the fastest.
func (r *Reader) FindSource(source row.SourceID) (entry SourceEntry, found bool, err error) {
	if r.tables.useCache && r.file.SourceChunkCount() <= maxCachedSourceChunks {
		return r.findCachedSource(source)
	}
	if len(r.sources) == 0 || source < r.sources[0].Source || source > r.sources[len(r.sources)-1].Source {
		chunk, err := r.tables.searchTable(r.file, r.file.sourceTable, tableKey{major: uint64(source), minor: math.MaxUint64})
		if chunk < 0 {
			return entry, false, err
		}
		if len(r.sources) == 0 || chunk != r.sourceChunk {
			if _, err := r.ReadSources(chunk); err != nil {
				return entry, false, err
			}
		}
	}
	for i := range r.sources {
		if r.sources[i].Source == source {
			return r.sources[i], true, nil
		}
	}
	return entry, false, nil
}

// findCachedSource is FindSource with one lookup in the cache. One series' last hour makes it for each of a dozen files.
func (r *Reader) findCachedSource(source row.SourceID) (entry SourceEntry, found bool, err error) {
	entries, isCached := r.file.cache.directories.Get(r.file.id)
	if !isCached {
		entries, err = r.readDirectory()
		if err != nil {
			return entry, false, err
		}
		r.file.cache.directories.Put(r.file.id, entries, int64(cap(entries))*int64(unsafe.Sizeof(entry)))
	}
	if int(source) < len(entries) && entries[source].Source == source { // The IDs of a shard are usually dense.
		return entries[source], true, nil
	}
	index, found := slices.BinarySearchFunc(entries, source, func(entry SourceEntry, source row.SourceID) int { return cmp.Compare(entry.Source, source) })
	if !found {
		return entry, false, nil
	}
	return entries[index], true, nil
}

func (r *Reader) readDirectory() ([]SourceEntry, error) {
	entries := make([]SourceEntry, 0, r.file.SourceChunkCount()*sourcesPerChunk)
	for chunk := range r.file.SourceChunkCount() {
		sources, err := r.ReadSources(chunk)
		if err != nil {
			return nil, err
		}
		entries = append(entries, sources...)
	}
	return entries, nil
}
