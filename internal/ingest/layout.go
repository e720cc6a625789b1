package ingest

import (
	"bytes"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// layout maps the field names of a source to its field indexes. It is immutable
// but for references, and shared by all sources with the same names and indexes.
type layout struct {
	dictionary *dictionary
	indexes    []row.FieldIndex // One per slot of dictionary.
	id         uint32
	hash       xxh3.Uint128
	references int // Guarded by sourceCache.mutex.
}

func (l *layout) sizeBytes() int64 { return int64(128 + 4*len(l.indexes)) }

// dictionary lists field names in the order in which lines are expected to have
// them. Sources of one turbine model share it, even if their field indexes differ,
// so it stays in the CPU cache. It is immutable but for references.
type dictionary struct {
	slots      []nameSlot
	text       []byte   // Every name as a line has it: escaped, with its equals sign. Padded.
	table      []uint32 // Open addressing by the hash of a name: its slot plus 1, or 0.
	hash       xxh3.Uint128
	references int // Guarded by sourceCache.mutex.
}

// nameSlot is one name of a dictionary: its range in dictionary.text.
type nameSlot struct{ offset, length uint32 }

// newDictionary indexes the names that end at the offsets ends of text.
func newDictionary(text []byte, ends []uint32) *dictionary {
	created := &dictionary{
		slots: make([]nameSlot, len(ends)),
		text:  append(make([]byte, 0, len(text)+paddingBytes), text...),
		table: make([]uint32, 2<<bits.Len(uint(len(ends)))),
	}
	mask := uint64(len(created.table) - 1)
	var start uint32
	for slot, end := range ends {
		name := text[start:end]
		created.slots[slot] = nameSlot{offset: start, length: end - start}
		index := xxh3.HashSeed(name, hashSeed) & mask
		for created.table[index] != 0 {
			index = (index + 1) & mask
		}
		created.table[index] = uint32(slot + 1)
		start = end
	}
	return created
}

func (d *dictionary) sizeBytes() int64 {
	return int64(192 + 8*len(d.slots) + cap(d.text) + 4*len(d.table))
}

// name returns the escaped name and equals sign of slot.
func (d *dictionary) name(slot int) []byte {
	return d.text[d.slots[slot].offset:][:d.slots[slot].length]
}

// findSlot returns the slot of the field name at position of text, or -1.
func (d *dictionary) findSlot(text paddedText, position int) int {
	end := text.findNameEnd(position) + 1
	if end > len(text) {
		return -1
	}
	name := text[position:end]
	mask := uint64(len(d.table) - 1)
	for index := xxh3.HashSeed(name, hashSeed) & mask; ; index = (index + 1) & mask {
		slot := int(d.table[index]) - 1
		if slot < 0 || bytes.Equal(d.name(slot), name) {
			return slot
		}
	}
}

// appendEscapedName appends the only text that parses to the field name, and an equals sign.
func appendEscapedName(dst, name []byte) []byte {
	copied := 0
	for index, character := range name {
		if character <= '=' && (character == ',' || character == '=' || character == ' ') {
			dst, copied = append(append(dst, name[copied:index]...), '\\'), index
		}
	}
	dst = append(dst, name[copied:]...)
	return append(dst, '=')
}
