package row

import "unsafe"

// ScatterNumbers stores each value of a numbered row, with the row's timestamp, at its field index in the parallel
// arrays, unless the timestamp there is greater or the index is out of range. It stops at the first string.
// It may overwrite the element after the length of each array, and is faster if all have one.
// It reports whether it reached the row's end, and whether the row has exactly one value per index.
func (r Row) ScatterNumbers(timestamps []int64, kinds []Kind, bits []uint64) (isFinished, isDense bool) {
	if count := len(timestamps); hasScatterKernel && min(cap(timestamps), cap(kinds), cap(bits)) > count {
		return scatterNumbers(r, unsafe.SliceData(timestamps), unsafe.SliceData(kinds), unsafe.SliceData(bits), count)
	}
	timestamp := r.Timestamp()
	field := uint64(0)
	hasJump := false
	kinds = kinds[:len(timestamps)]
	bits = bits[:len(timestamps)]
	for offset := HeaderBytes; offset < len(r); {
		kind, payload, end := readNumber(r, offset)
		offset = end
		if kind >= KindString {
			if kind == KindString {
				return false, false
			}
			field = payload
			hasJump = true
			continue
		}
		if field < uint64(len(timestamps)) && timestamps[field] <= timestamp {
			timestamps[field], kinds[field], bits[field] = timestamp, kind, toBits(kind, payload)
		}
		field++
	}
	return true, !hasJump && field == uint64(len(timestamps))
}
