package layers

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/columnar"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
)

const (
	// maxTransposedBytes of rows are turned into blocks at a time, so that the first reading of a large source need not wait for all others.
	maxTransposedBytes = 1 << 20
	// MaxLookupFields is the number of fields up to which searching each row beats decoding it.
	MaxLookupFields = 3
)

// pendingRows are the rows of a memtable's fragment that its blocks do not hold yet.
type pendingRows struct {
	view       *memtable.View
	fields     []row.FieldIndex // The fields that CopyRows projects, or nil for all.
	fieldCount int
	entries    []columnar.Entry // Ordered by timestamp, and then by log position.
	next       int              // The index of the first pending entry.
}

// addMemtableFragment adds the current source's fragment in a memtable, unless it has none of the fields within times.
func (r *Reader) addMemtableFragment(rank int, view *memtable.View, fields []row.FieldIndex, times row.TimeRange) {
	fieldCount := r.state.Catalog.FieldCount(r.source)
	if len(fields) > MaxLookupFields || 2*len(fields) > fieldCount {
		fields = nil
	}
	added := r.addFragment(rank, times, view.LastIndex)
	entries := view.ListRows(added.pending.entries, &r.transposer.Rows, r.source, times)
	added.pending = pendingRows{view: view, fields: fields, fieldCount: fieldCount, entries: entries}
	isAdded := r.transposePendingRows(added)
	if isAdded {
		added.times = segment.From(r.transposer.Rows.Entries[0].Timestamp)
	} else {
		r.fragments = r.fragments[:len(r.fragments)-1]
	}
}

// transposePendingRows adds some blocks to a memtable's fragment, and reports whether any were left.
func (r *Reader) transposePendingRows(target *fragment) bool {
	pending := &target.pending
	rows := &r.transposer.Rows
	for rows.Entries = rows.Entries[:0]; len(rows.Entries) == 0; {
		if pending.next == len(pending.entries) {
			return false
		}
		pending.next += pending.view.CopyRows(rows, pending.entries[pending.next:], pending.fields, maxTransposedBytes)
	}
	r.transposer.Begin(pending.fieldCount, pending.fields, pending.view.FindDeletions(r.source))
	for {
		count := len(target.blocks)
		target.blocks = slices.Grow(target.blocks, 1)
		block := &target.blocks[:count+1][count]
		target.blockBytes -= block.SumCapacity()
		isFilled := r.transposer.FillBlock(block, segment.MaxBlockRows)
		target.blockBytes += block.SumCapacity()
		if !isFilled {
			return true
		}
		target.blocks = target.blocks[:count+1]
	}
}

// prepareBlock transposes the rows of a memtable's fragment up to the block at index, and reports whether there is one.
func (r *Reader) prepareBlock(target *fragment, index int) bool {
	for isAdded := true; isAdded && index >= len(target.blocks); {
		isAdded = r.transposePendingRows(target)
	}
	return index < len(target.blocks)
}
