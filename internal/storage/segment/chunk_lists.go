package segment

import (
	"encoding/binary"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// chunkListBufferBytes is the size from which buffered chunk lists are written. Lists that are neighbors share reads.
const chunkListBufferBytes = 256 << 10

// chunkListWriter writes the chunk lists and the source directory of a rollup file.
// It holds at most chunkListBufferBytes and one source's list, whatever the number of chunks.
type chunkListWriter struct {
	width   int64  // Of the file's buckets.
	encoded []byte // The unwritten lists. The last is that of entry.

	// entry describes the current source. Its data.Length is 0 before the first chunk.
	entry SourceEntry
	// previousChunk is the source's last chunk, and previousBucket the number of its first bucket.
	previousChunk  Chunk
	previousBucket int64

	directory directoryWriter
	// The keys of directory.table from unwrittenIndex on have offsets that are still relative to encoded.
	unwrittenIndex int
}

func (l *chunkListWriter) sumCapacity() int {
	return cap(l.encoded) + cap(l.directory.chunks) + cap(l.directory.table)*int(unsafe.Sizeof(tableEntry{}))
}

// addChunk lists a chunk that has been written. Calls ascend by source, field and time.
func (l *chunkListWriter) addChunk(pages *pageWriter, source row.SourceID, chunk Chunk) {
	if l.entry.data.Length == 0 || l.entry.Source != source {
		l.endSource()
		if len(l.encoded) >= chunkListBufferBytes {
			l.writeLists(pages)
		}
		l.entry = SourceEntry{Source: source, Times: NoTime, data: Extent{Offset: int64(len(l.encoded))}}
		l.previousChunk, l.previousBucket = Chunk{}, 0
	}
	firstBucket := toBucketNumber(chunk.Times.Min, l.width)
	l.encoded = binary.AppendUvarint(l.encoded, uint64(chunk.Field-l.previousChunk.Field))
	l.encoded = binary.AppendVarint(l.encoded, firstBucket-l.previousBucket)
	l.encoded = binary.AppendUvarint(l.encoded, uint64(toBucketNumber(chunk.Times.Max, l.width)-firstBucket))
	l.encoded = binary.AppendVarint(l.encoded, chunk.Offset-l.previousChunk.end())
	l.encoded = binary.AppendUvarint(l.encoded, uint64(chunk.Length))
	l.entry.Times = Union(l.entry.Times, chunk.Times)
	l.entry.data.Length = int64(len(l.encoded)) - l.entry.data.Offset
	l.previousChunk, l.previousBucket = chunk, firstBucket
}

func (l *chunkListWriter) endSource() {
	if l.entry.data.Length > 0 {
		l.directory.add(l.entry)
	}
}

// writeLists also ends the current directory chunk, because the lists of its sources must be contiguous.
func (l *chunkListWriter) writeLists(pages *pageWriter) {
	offset := pages.write(l.encoded).Offset
	for ; l.unwrittenIndex < len(l.directory.table); l.unwrittenIndex++ {
		l.directory.table[l.unwrittenIndex].key.minor += uint64(offset)
	}
	l.encoded = l.encoded[:0]
	l.directory.count = 0
}

// finish writes the remaining lists and the directory, and returns the extent of its table.
func (l *chunkListWriter) finish(pages *pageWriter) Extent {
	l.endSource()
	l.writeLists(pages)
	return pages.writeTable(l.directory.table, pages.write(l.directory.chunks).Offset)
}
