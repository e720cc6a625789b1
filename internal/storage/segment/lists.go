package segment

import (
	"fmt"
	"slices"
)

// listCursor holds the decoded timestamps of one list, and the rows of the block that they become.
type listCursor struct {
	timestamps []int64
	rows       []uint16
	next       int
}

// openLists sets block.Timestamps to the union of the lists of set. If there are several, it returns each with its rows of the block.
func (r *Reader) openLists(block *Block, set *ColumnSet) (lists []listCursor, err error) {
	if len(set.lists) == 1 {
		block.Timestamps, err = r.ReadTimestamps(block.Timestamps, set, 0)
		return nil, err
	}
	lists = r.decoder.lists[:len(set.lists)]
	totalRows := 0
	for index := range lists {
		list := &lists[index]
		if list.timestamps, err = r.ReadTimestamps(list.timestamps, set, index); err != nil {
			return nil, err
		}
		start := len(block.positions)
		block.positions = slices.Grow(block.positions, len(list.timestamps))[:start+len(list.timestamps)]
		list.rows, list.next = block.positions[start:], 0
		totalRows += len(list.timestamps)
	}
	block.Timestamps = uniteLists(slices.Grow(block.Timestamps[:0], totalRows), lists)
	if len(block.Timestamps) > MaxBlockRows {
		return nil, r.file.ReportCorruption(fmt.Errorf("block has %d timestamps, expected at most %d", len(block.Timestamps), MaxBlockRows))
	}
	return lists, nil
}

// uniteLists appends the union of the non-empty lists to dst, and fills their rows with indexes into it.
func uniteLists(dst []int64, lists []listCursor) []int64 {
	var storage [maxTimestampLists]*listCursor
	active := storage[:len(lists)]
	for index := range lists {
		active[index] = &lists[index]
	}
	for len(active) > 0 {
		// No list ends within stepCount steps, so the loop needs no unpredictable branch.
		stepCount := MaxBlockRows
		for _, list := range active {
			stepCount = min(stepCount, len(list.timestamps)-list.next)
		}
		for range stepCount {
			least := active[0].timestamps[active[0].next]
			for _, list := range active[1:] {
				least = min(least, list.timestamps[list.next])
			}
			for _, list := range active {
				list.rows[list.next] = uint16(len(dst))
				list.next += int(toFlag(list.timestamps[list.next] == least))
			}
			dst = append(dst, least)
		}
		active = slices.DeleteFunc(active, func(list *listCursor) bool { return list.next == len(list.timestamps) })
	}
	return dst
}
