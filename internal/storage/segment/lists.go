package segment

import (
	"fmt"
	"math"
	"slices"
)

// openLists sets block.Timestamps to the union of the lists of set, and block.lists to their rows if there are several.
func (r *Reader) openLists(block *Block, set *ColumnSet) (err error) {
	if len(set.lists) == 1 {
		block.Timestamps, err = r.ReadTimestamps(block.Timestamps, set, 0)
		return err
	}
	// All lists are in one array. Each ends with the greatest timestamp, which spares uniteLists a test for the end.
	all := r.decoder.timestamps[:0]
	var starts [maxTimestampLists]int
	for index, list := range set.lists {
		starts[index], all = len(all), slices.Grow(all, list.rowCount+1)
		timestamps, err := r.ReadTimestamps(all[len(all):], set, index)
		if err != nil {
			return err
		}
		all = append(all[:len(all)+len(timestamps)], math.MaxInt64)
	}
	r.decoder.timestamps = all
	block.positions = slices.Grow(block.positions[:0], len(all))[:len(all)]
	block.Timestamps = uniteLists(block.Timestamps, block.positions, all, starts, len(set.lists))
	hasGreatest := false
	for index, list := range set.lists {
		block.lists = append(block.lists, block.positions[starts[index]:][:list.rowCount])
		hasGreatest = hasGreatest || all[starts[index]+list.rowCount-1] == math.MaxInt64
	}
	if hasGreatest {
		block.Timestamps = append(block.Timestamps, math.MaxInt64)
	}
	if len(block.Timestamps) > MaxBlockRows {
		return r.file.ReportCorruption(fmt.Errorf("block has %d timestamps, expected at most %d", len(block.Timestamps), MaxBlockRows))
	}
	return nil
}

// uniteLists returns, in the memory of dst, the union of the first listCount lists that start at the indexes next of all, up to
// math.MaxInt64. It sets each element of rows through that one to the index that the element of all has in the union.
func uniteLists(dst []int64, rows []uint16, all []int64, next [maxTimestampLists]int, listCount int) []int64 {
	dst = slices.Grow(dst[:0], len(all))[:len(all)]
	rows = rows[:len(all)]
	// The first four lists stay in registers. Without that many, the first list stands in for the others.
	a, b, c, d := next[0], next[1], next[2], next[3]
	further := next[4:max(4, listCount)]
	for count := 0; ; count++ {
		headA, headB, headC, headD := all[a], all[b], all[c], all[d]
		least := min(min(headA, headB), min(headC, headD))
		for _, index := range further {
			least = min(least, all[index])
		}
		for list, index := range further {
			rows[index] = uint16(count)
			further[list] += int(toFlag(all[index] == least))
		}
		rows[a], rows[b], rows[c], rows[d] = uint16(count), uint16(count), uint16(count), uint16(count)
		if least == math.MaxInt64 {
			return dst[:count]
		}
		dst[count] = least
		a += int(toFlag(headA == least))
		b += int(toFlag(headB == least))
		c += int(toFlag(headC == least))
		d += int(toFlag(headD == least))
	}
}
