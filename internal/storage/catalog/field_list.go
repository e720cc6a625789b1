package catalog

import (
	"sort"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// fieldList holds the stored fields of one source. A Compaction removes dropped fields, and the others keep their indexes.
// So a field's position in nameIDs is its index minus the number of removed fields before it.
type fieldList struct {
	nameIDs []uint32
	gaps    []fieldGap // Ascending by position.
}

// fieldGap is a run of removed fields before a position.
type fieldGap struct {
	position     uint32
	removedCount uint32 // Of this gap and all earlier ones.
}

func (x *index) listFields(slot uint32) fieldList {
	return fieldList{x.fields.list(slot), x.gaps[slot]}
}

// findFieldList returns an empty list for a source that is not stored.
func (x *index) findFieldList(source row.SourceID) fieldList {
	slot, found := x.findSlot(source)
	if !found {
		return fieldList{}
	}
	return x.listFields(slot)
}

// findDenseNameIDs returns the name IDs of a source by field index, unless a Compaction has removed any source
// or field. It takes a third of the time of findFieldList, whose result does not fit in registers.
func (x *index) findDenseNameIDs(source row.SourceID) (nameIDs []uint32, isFound bool) {
	if sources := x.listSourceIDs(); x.gapCount > 0 || int(source) >= len(sources) || !isDense(sources) {
		return nil, false
	}
	return x.fields.list(uint32(source)), true
}

// getField returns the index of the field at position. Past the end, it is the index that such a field would get.
func (l fieldList) getField(position int) row.FieldIndex {
	if len(l.gaps) == 0 {
		return row.FieldIndex(position)
	}
	return row.FieldIndex(position + l.countRemoved(sort.Search(len(l.gaps), func(i int) bool { return int(l.gaps[i].position) > position })))
}

// countRemoved returns the number of fields in the first gapCount gaps.
func (l fieldList) countRemoved(gapCount int) int {
	if gapCount == 0 {
		return 0
	}
	return int(l.gaps[gapCount-1].removedCount)
}

// countIndexes returns the number of field indexes that the source has assigned.
func (l fieldList) countIndexes() int { return int(l.getField(len(l.nameIDs))) }

// findPosition returns the position of field, or else the number of stored fields below it and false.
func (l fieldList) findPosition(field int) (position int, isStored bool) {
	if len(l.gaps) == 0 {
		return min(field, len(l.nameIDs)), field < len(l.nameIDs)
	}
	gapCount := sort.Search(len(l.gaps), func(i int) bool { return int(l.gaps[i].position+l.gaps[i].removedCount) > field })
	end := len(l.nameIDs)
	if gapCount < len(l.gaps) {
		end = int(l.gaps[gapCount].position)
	}
	position = field - l.countRemoved(gapCount)
	return min(position, end), position < end
}

// getNameID returns droppedName for a field that is not stored.
func (l fieldList) getNameID(field row.FieldIndex) uint32 {
	if position, isStored := l.findPosition(int(field)); isStored {
		return l.nameIDs[position]
	}
	return droppedName
}

// listIndexes returns the indexes of the stored fields. The result must not be modified.
func (l fieldList) listIndexes() []row.FieldIndex {
	if len(l.gaps) == 0 {
		return ListFields(len(l.nameIDs))
	}
	fields := make([]row.FieldIndex, len(l.nameIDs))
	for position := range fields {
		fields[position] = l.getField(position)
	}
	return fields
}

// skipFields makes field the index that follows the stored and pending fields of the source in slot. It requires an index without readers.
func (x *index) skipFields(slot uint32, field row.FieldIndex) {
	list := x.listFields(slot)
	position := len(list.nameIDs) + len(x.pendingNames)
	if list.getField(position) == field {
		return
	}
	if last := len(list.gaps) - 1; last >= 0 && int(list.gaps[last].position) == position {
		list.gaps = list.gaps[:last]
	} else {
		x.gapCount++
	}
	if x.gaps == nil {
		x.gaps = map[uint32][]fieldGap{}
	}
	x.gaps[slot] = append(list.gaps, fieldGap{uint32(position), uint32(field) - uint32(position)})
	x.raiseMaxFieldCount(int(field))
}

func (x *index) raiseMaxFieldCount(count int) {
	if int64(count) > x.maxFieldCount.Load() {
		x.maxFieldCount.Store(int64(count))
	}
}
