package segment

import "encoding/binary"

// A chunk table indexes consecutive chunks by their ascending first keys. Its entries have a fixed size,
// so it is searched in place. A final entry holds the end offset of the last chunk.
//
//	| major u64 | minor u64 | offset u64 |
const tableEntryBytes = 24

type tableKey struct{ major, minor uint64 }

func (k tableKey) less(other tableKey) bool {
	return k.major < other.major || k.major == other.major && k.minor < other.minor
}

type tableEntry struct {
	key    tableKey
	offset int64
}

// writeTable writes the table of the chunks that end at the current offset. base is added to each offset.
func (w *pageWriter) writeTable(entries []tableEntry, base int64) Extent {
	if len(entries) == 0 {
		return Extent{}
	}
	start := w.offset
	var encoded [tableEntryBytes]byte
	for _, entry := range append(entries, tableEntry{offset: start - base}) {
		binary.LittleEndian.PutUint64(encoded[0:], entry.key.major)
		binary.LittleEndian.PutUint64(encoded[8:], entry.key.minor)
		binary.LittleEndian.PutUint64(encoded[16:], uint64(base+entry.offset))
		w.write(encoded[:])
	}
	return Extent{Offset: start, Length: w.offset - start}
}

func countChunks(table Extent) int { return int(max(0, table.Length/tableEntryBytes-1)) }

// locateChunk returns the first key and the extent of the chunk with the given index.
func (b *readBuffer) locateChunk(file *File, table Extent, index int) (tableKey, Extent, error) {
	encoded, err := b.read(file, Extent{Offset: table.Offset + int64(index)*tableEntryBytes, Length: 2 * tableEntryBytes})
	if err != nil {
		return tableKey{}, Extent{}, err
	}
	key := tableKey{major: binary.LittleEndian.Uint64(encoded), minor: binary.LittleEndian.Uint64(encoded[8:])}
	start := int64(min(binary.LittleEndian.Uint64(encoded[16:]), maxFileBytes))
	end := int64(min(binary.LittleEndian.Uint64(encoded[tableEntryBytes+16:]), maxFileBytes))
	return key, Extent{Offset: start, Length: end - start}, nil
}

// searchTable returns the index of the last chunk whose first key does not exceed key, or -1.
func (b *readBuffer) searchTable(file *File, table Extent, key tableKey) (int, error) {
	low := 0
	high := countChunks(table)
	for low < high {
		middle := (low + high) / 2
		first, _, err := b.locateChunk(file, table, middle)
		if err != nil {
			return -1, err
		}
		if key.less(first) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low - 1, nil
}
