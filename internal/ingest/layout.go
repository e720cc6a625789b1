package ingest

import (
	"bytes"
	"math/bits"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// layout maps the field names of a source to its field indexes. It is immutable
// but for references, and shared by all sources with the same names and indexes.
type layout struct {
	indexes []row.FieldIndex // One per slot of dictionary.
	// nameList is that of dictionary. With this copy, a line waits for one cache miss less.
	nameList
	dictionary   *dictionary
	fieldSetHash row.FieldSetHash
	id           uint32
	hash         xxh3.Uint128
	references   int // Guarded by sourceCache.mutex.
}

func (l *layout) sizeBytes() int64 { return int64(208 + 4*len(l.indexes)) }

// dictionary lists field names in the order in which lines are expected to have
// them. Sources of one turbine model share it, even if their field indexes differ,
// so it stays in the CPU cache. Its names are immutable.
type dictionary struct {
	nameList
	table []uint32 // Open addressing by the hash of a name: its slot plus 1, or 0.
	hash  xxh3.Uint128

	// sourceCache.mutex guards these fields.
	references int
	// nameSet is the key under which sourceCache.dictionaryByNameSet may have the dictionary, after correctionCount others.
	nameSet         uint64
	correctionCount int
}

// nameList holds the names of a dictionary.
type nameList struct {
	slots      []nameSlot
	nameHashes []uint64 // By slot: the row.HashName of the unescaped name.
	text       []byte   // Every name as a line has it: escaped, with its equals sign. Padded.
}

// nameSlot is one name of a dictionary: its range in dictionary.text.
type nameSlot struct{ offset, length uint32 }

// nameMultipliers keep clients from predicting the result of hashName.
var nameMultipliers = [5]uint64{rand.Uint64() | 1, rand.Uint64() | 1, rand.Uint64() | 1, rand.Uint64() | 1, rand.Uint64() | 1}

// hashName hashes text[start:end] in blocks of 32 bytes, the last of which is padded with zeros. scan_amd64.s computes the same.
func hashName(text paddedText, start, end int) (hash uint64) {
	for ; start < end; start += 32 {
		for index, multiplier := range nameMultipliers[:min(4, (end-start+7)/8)] {
			position := start + 8*index
			word := text.wordAt(position) & (1<<(8*min(end-position, 8)) - 1)
			high, low := bits.Mul64(word, multiplier)
			hash += high ^ low
		}
		high, low := bits.Mul64(hash, nameMultipliers[4])
		hash = high ^ low
	}
	return hash
}

// newDictionary indexes the names that end at the offsets ends of text.
func newDictionary(text []byte, ends []uint32) *dictionary {
	created := &dictionary{
		nameList: nameList{slots: make([]nameSlot, len(ends)), nameHashes: make([]uint64, len(ends)), text: append(make([]byte, 0, len(text)+paddingBytes), text...)},
		table:    make([]uint32, 2<<bits.Len(uint(len(ends)))),
	}
	mask := uint64(len(created.table) - 1)
	var start uint32
	for slot, end := range ends {
		created.slots[slot] = nameSlot{offset: start, length: end - start}
		created.nameHashes[slot] = row.HashName([]byte(unescapeName(text[start:end])))
		index := hashName(paddedText(created.text), int(start), int(end)) & mask
		for created.table[index] != 0 {
			index = (index + 1) & mask
		}
		created.table[index] = uint32(slot + 1)
		start = end
	}
	return created
}

func (d *dictionary) sizeBytes() int64 {
	return int64(288 + 16*len(d.slots) + cap(d.text) + 4*len(d.table))
}

// name returns the escaped name and equals sign of slot.
func (l *nameList) name(slot int) []byte {
	return l.text[l.slots[slot].offset:][:l.slots[slot].length]
}

// findSlot returns the slot of the field name at position of text, or -1.
func (d *dictionary) findSlot(text paddedText, position int) int {
	end := text.findNameEnd(position) + 1
	if end > len(text) {
		return -1
	}
	name := text[position:end]
	mask := uint64(len(d.table) - 1)
	for index := hashName(text, position, end) & mask; ; index = (index + 1) & mask {
		slot := int(d.table[index]) - 1
		if slot < 0 || bytes.Equal(d.name(slot), name) {
			return slot
		}
	}
}

// appendEscapedName appends the shortest text that parses to the field name, and an equals sign.
// The only other spellings escape further quotes. A line with one is parsed without the cache.
func appendEscapedName(dst, name []byte) []byte {
	copied := 0
	for index, character := range name {
		if character <= '=' && (character == ',' || character == '=' || character == ' ' || character == '"' && index > 0 && name[index-1] == '\\') {
			dst = append(append(dst, name[copied:index]...), '\\')
			copied = index
		}
	}
	dst = append(dst, name[copied:]...)
	return append(dst, '=')
}
