package catalog

import (
	"slices"
	"sync/atomic"
)

// fieldRuns holds each source's name IDs, in the order of their field indexes, as a run of one array. It has one writer and lock-free readers.
type fieldRuns struct {
	runs       vector[uint64] // By slot: offset<<32 | length.
	capacities vector[uint32] // By slot. Used by the writer only.
	nameIDs    vector[uint32]
	// recentRuns holds some new and moved runs, by hash. Sources with equal fields share a run until one grows.
	recentRuns [128]uint64
}

func (f *fieldRuns) sizeBytes() int64 {
	return f.runs.sizeBytes() + f.capacities.sizeBytes() + f.nameIDs.sizeBytes()
}

func (f *fieldRuns) addSlot() {
	f.runs.appendItem(0)
	f.capacities.appendItem(0)
}

func (f *fieldRuns) list(slot uint32) []uint32 {
	return f.listRun(atomic.LoadUint64(f.runs.at(int(slot))))
}

func (f *fieldRuns) listRun(run uint64) []uint32 {
	return f.nameIDs.slice(int(run>>32), int(run>>32)+int(uint32(run)))
}

// extend appends added to a run. The last run of the array grows in place; any other run that is full moves to
// an equal run, or else to the end with twice the room.
func (f *fieldRuns) extend(slot uint32, added []uint32) {
	run := f.runs.at(int(slot))
	capacity := f.capacities.at(int(slot))
	current := atomic.LoadUint64(run)
	offset := int(current >> 32)
	length := int(uint32(current))
	newLength := length + len(added)
	switch {
	case newLength <= int(*capacity):
		copy(f.nameIDs.slice(offset+length, offset+newLength), added)
	case length == 0:
		offset = f.internRun(added)
	case offset+length == f.nameIDs.len():
		f.nameIDs.append(added...)
	default:
		previous := f.listRun(current)
		recent := f.findRecentRun(previous, added)
		if shared := f.listRun(*recent); len(shared) == newLength && slices.Equal(shared[:length], previous) && slices.Equal(shared[length:], added) {
			offset = int(*recent >> 32)
			*capacity = 0
			break
		}
		offset = f.nameIDs.len()
		*recent = uint64(offset)<<32 | uint64(newLength)
		f.nameIDs.append(previous...)
		f.nameIDs.append(added...)
		f.nameIDs.append(previous...) // The spare capacity; no reader sees its content.
		*capacity = uint32(newLength + length)
	}
	publishCell(run, uint64(offset)<<32|uint64(newLength))
}

// findRecentRun returns the element of recentRuns for the concatenation of parts.
func (f *fieldRuns) findRecentRun(parts ...[]uint32) *uint64 {
	var hash uint64
	for _, nameIDs := range parts {
		for _, nameID := range nameIDs {
			hash = (hash + uint64(nameID) + 1) * 0x9e3779b97f4a7c15
		}
	}
	return &f.recentRuns[hash>>32%uint64(len(f.recentRuns))]
}

// internRun returns the offset of a run with the given content.
func (f *fieldRuns) internRun(nameIDs []uint32) int {
	recent := f.findRecentRun(nameIDs)
	if !slices.Equal(f.listRun(*recent), nameIDs) {
		*recent = uint64(f.nameIDs.len())<<32 | uint64(len(nameIDs))
		f.nameIDs.append(nameIDs...)
	}
	return int(*recent >> 32)
}
