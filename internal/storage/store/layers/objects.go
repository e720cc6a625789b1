package layers

import (
	"cmp"
	"slices"
	"sort"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// prefetchBytes is how far ahead of a cursor the blocks of its source are fetched from objects.
const prefetchBytes = 16 << 20

// SetObjectAccess applies until Detach. Without it, a read that needs an object fails with segment.ErrNoObjectAccess.
func (r *Reader) SetObjectAccess(access segment.ObjectAccess) { r.decoder.Objects = access }

// ObjectAccess returns the argument of SetObjectAccess.
func (r *Reader) ObjectAccess() segment.ObjectAccess { return r.decoder.Objects }

// prefetchObjects starts the requests for the block of current at index, and for the field's next blocks in it and in later fragments.
func (r *Reader) prefetchObjects(current *fragment, index int, field row.FieldIndex) {
	first := current.index.Blocks[index].Times.Min
	last := max(first, r.mergedTimes.Max)
	budgetBytes := int64(prefetchBytes)
	for _, source := range r.fragments[max(0, slices.Index(r.fragments, current)):] {
		if budgetBytes <= 0 || source.times.Min > last {
			return
		}
		if source.reader != nil {
			blocks := source.index.Blocks[:source.index.CountBlocks(field)]
			blocks = blocks[sort.Search(len(blocks), func(i int) bool { return blocks[i].Times.Max >= first }):]
			blocks = blocks[:sort.Search(len(blocks), func(i int) bool { return blocks[i].Times.Min > last })]
			budgetBytes = source.reader.PrefetchBlocks(blocks, budgetBytes)
		}
	}
}

// findStubReading answers FindLastReading from the last readings in the selected stub, unless the field's is deleted or after times.
func (r *Reader) findStubReading(field row.FieldIndex, times row.TimeRange, deleted []row.TimeRange) (_ *segment.LastReading, isDecided bool) {
	index, isFound := slices.BinarySearchFunc(r.lastReadings, field, func(reading segment.LastReading, field row.FieldIndex) int {
		return cmp.Compare(reading.Field, field)
	})
	if !isFound || r.lastReadings[index].Timestamp < times.Min {
		return nil, true
	}
	last := &r.lastReadings[index]
	isDeleted := slices.ContainsFunc(deleted, func(hidden row.TimeRange) bool { return hidden.Contains(last.Timestamp) })
	return last, !isDeleted && last.Timestamp <= times.Max
}
