// Package columnar builds the blocks of one source: a Transposer from its rows, and a Merger from other blocks.
package columnar

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// PaddingBytes follow copied rows, so that a load of the longest number at any value, or at a row's end, stays in bounds.
const PaddingBytes = row.MaxNumberBytes

// Rows holds copies of one source's numbered rows, close together and without pointers.
type Rows struct {
	Data    []byte  // Ends with PaddingBytes that belong to no entry.
	Entries []Entry // Ordered by timestamp, and then by log position.

	merged []Entry
}

// Entry locates a row.
type Entry struct {
	Timestamp int64
	Offset    uint32 // Into Rows.Data.
	Number    uint32 // The memtable's row number, where deletions need it.
}

// ViewRow returns the numbered row that starts at first.
func ViewRow(first *byte) row.Row {
	return unsafe.Slice(first, binary.LittleEndian.Uint32((*[row.HeaderBytes]byte)(unsafe.Pointer(first))[:]))
}

func (r *Rows) readRow(entry Entry) row.Row {
	encoded, _ := row.NextRow(r.Data[entry.Offset:])
	return encoded
}

// locateValues returns the range of Data that holds the row's values.
func (r *Rows) locateValues(entry Entry) (offset, end int) {
	return int(entry.Offset) + row.HeaderBytes, int(entry.Offset) + len(r.readRow(entry))
}

// Sort sorts rows stably by timestamp. Few are late, which suits insertion until it has moved too many.
func (r *Rows) Sort(rows []Entry) []Entry {
	moveBudget := 1024
	for i := 1; i < len(rows); i++ {
		if rows[i-1].Timestamp <= rows[i].Timestamp {
			continue
		}
		late := rows[i]
		index := i - 1
		for index > 0 && rows[index-1].Timestamp > late.Timestamp {
			index--
		}
		copy(rows[index+1:i+1], rows[index:i])
		rows[index] = late
		moveBudget -= i - index
		if moveBudget+8*i < 0 {
			return r.mergeRuns(rows)
		}
	}
	return rows
}

func measureRun(rows []Entry) int {
	length := min(1, len(rows))
	for length < len(rows) && rows[length-1].Timestamp <= rows[length].Timestamp {
		length++
	}
	return length
}

// mergeRuns is a natural merge sort, for batches that arrive out of order.
func (r *Rows) mergeRuns(rows []Entry) []Entry {
	for measureRun(rows) < len(rows) {
		merged := slices.Grow(r.merged[:0], len(rows))
		for rest := rows; len(rest) > 0; {
			left := rest[:measureRun(rest)]
			right := rest[len(left):][:measureRun(rest[len(left):])]
			rest = rest[len(left)+len(right):]
			for len(left) > 0 && len(right) > 0 {
				if left[0].Timestamp <= right[0].Timestamp {
					merged = append(merged, left[0])
					left = left[1:]
				} else {
					merged = append(merged, right[0])
					right = right[1:]
				}
			}
			merged = append(append(merged, left...), right...)
		}
		rows, r.merged = merged, rows
	}
	return rows
}
