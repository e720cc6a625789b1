package format

import (
	"strconv"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	nameSlotCount  = 4096
	knownListBits  = 6
	knownListCount = 1 << knownListBits
	// The table starts again after a source with new names past maxTableNames or maxTableBytes.
	maxTableNames    = nameSlotCount / 2
	maxTableBytes    = 64 << 10
	maxKnownRunBytes = 1 << 10
)

// nameTable numbers the field names of a compact answer in the order in which they first appear. The sources of one model
// have nearly equal lists, so it compares a list with its own as memory, and looks a name up only where the two differ.
type nameTable struct {
	firstNumber int      // The number of the first name in the table. The earlier ones are forgotten.
	encoded     []byte   // Like a catalog.NameList.
	offsets     []uint32 // Of each name in encoded, and of its end.
	indexes     []uint16 // The index of the name that each byte of encoded belongs to, and one more element.
	// slots is a hash table with linear probing. Each holds 0, or the index of one of the first maxTableNames names plus 1.
	slots          [nameSlotCount]uint16
	runs, newNames []byte
	// known holds the runs of recent immutable lists, by their address. Most sources of a model share one list.
	known [knownListCount]knownList
}

type knownList struct {
	names string // It keeps the address from being reused.
	runs  []byte
}

func (t *nameTable) reset(firstNumber int) {
	t.firstNumber, t.encoded, t.offsets, t.indexes = firstNumber, t.encoded[:0], append(t.offsets[:0], 0), append(t.indexes[:0], 0)
	clear(t.slots[:])
	for index := range t.known {
		t.known[index].names = ""
	}
}

// encodeList is encodeNames for the names of readings.
func (t *nameTable) encodeList(readings *query.LatestReadings) (runs, newNames []byte) {
	names := readings.SharedNames
	if names == "" {
		return t.encodeNames(readings.Names)
	}
	known := &t.known[uint64(uintptr(unsafe.Pointer(unsafe.StringData(names))))*0x9e3779b97f4a7c15>>(64-knownListBits)]
	if unsafe.StringData(known.names) == unsafe.StringData(names) && len(known.names) == len(names) {
		return known.runs, nil
	}
	runs, newNames = t.encodeNames(readings.Names)
	if len(runs) <= maxKnownRunBytes {
		known.names, known.runs = names, append(known.runs[:0], runs...)
	}
	return runs, newNames
}

// encodeNames returns the runs of numbers that make up names, and the names that get the next numbers, as JSON
// elements that each follow a comma. names must not be empty. The results are valid until the next call.
func (t *nameTable) encodeNames(names []byte) (runs, newNames []byte) {
	t.runs, t.newNames = t.runs[:0], t.newNames[:0]
	nextIndex := len(t.offsets) - 1
	runStart, runEnd := 0, 0
	for len(names) > 0 {
		name, rest := row.NextName(names)
		start, end, sizeBytes := nextIndex, nextIndex+1, len(names)-len(rest)
		if slot := t.findSlot(name); *slot != 0 {
			start = int(*slot) - 1
			offset := int(t.offsets[start])
			end = int(t.indexes[offset+gzipstream.CountCommonBytes(names, t.encoded[offset:])])
			sizeBytes = int(t.offsets[end]) - offset
		} else {
			t.newNames = AppendJSONString(append(t.newNames, ','), name)
			if nextIndex++; nextIndex <= maxTableNames && len(t.encoded) <= maxTableBytes {
				t.addName(names[:sizeBytes], slot)
			}
		}
		if start != runEnd {
			t.appendRun(runStart, runEnd)
			runStart = start
		}
		runEnd, names = end, names[sizeBytes:]
	}
	t.appendRun(runStart, runEnd)
	if nextIndex >= len(t.offsets) { // Some names had no room.
		t.reset(t.firstNumber + nextIndex)
	}
	return t.runs, t.newNames
}

// findSlot returns the slot that holds name, or else the empty one that would.
func (t *nameTable) findSlot(name []byte) *uint16 {
	for hash := xxh3.Hash(name); ; hash++ {
		slot := &t.slots[hash%nameSlotCount]
		if *slot == 0 {
			return slot
		}
		if stored, _ := row.NextName(t.encoded[t.offsets[*slot-1]:]); string(stored) == string(name) {
			return slot
		}
	}
}

func (t *nameTable) addName(encoded []byte, slot *uint16) {
	index := uint16(len(t.offsets) - 1)
	*slot = index + 1
	t.encoded = append(t.encoded, encoded...)
	t.offsets = append(t.offsets, uint32(len(t.encoded)))
	for range len(encoded) - 1 {
		t.indexes = append(t.indexes, index)
	}
	t.indexes = append(t.indexes, index+1)
}

// appendRun appends the indexes from start up to end, if there are any.
func (t *nameTable) appendRun(start, end int) {
	if start < end {
		t.runs = strconv.AppendInt(append(t.runs, ',', '['), int64(t.firstNumber+start), 10)
		t.runs = append(strconv.AppendInt(append(t.runs, ','), int64(end-start), 10), ']')
	}
}
