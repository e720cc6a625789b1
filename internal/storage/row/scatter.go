package row

// ScatterNumbers stores each value of a numbered row, with the row's timestamp, at index slots[field] of the parallel arrays,
// unless the timestamp there is greater. It stops at the first string. The last element of slots stands for every field from
// its index on. It must be the last index of the arrays, which takes the discarded values, and no other element may exceed it.
// ScatterNumbers reports whether it reached the row's end, and whether the row has exactly the fields below len(slots) - 1.
func (r Row) ScatterNumbers(slots []uint32, timestamps []int64, kinds []Kind, bits []uint64) (isFinished, isDense bool) {
	count := len(slots) - 1
	if hasScatterKernel && int(slots[count]) < min(len(timestamps), len(kinds), len(bits)) {
		return scatterNumbers(r, &slots[0], &timestamps[0], &kinds[0], &bits[0], count)
	}
	return r.scatterPortably(slots, timestamps, kinds, bits)
}

func (r Row) scatterPortably(slots []uint32, timestamps []int64, kinds []Kind, bits []uint64) (isFinished, isDense bool) {
	count := uint64(len(slots) - 1)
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
		if slot := slots[min(field, count)]; timestamps[slot] <= timestamp {
			timestamps[slot], kinds[slot], bits[slot] = timestamp, kind, toBits(kind, payload)
		}
		field++
	}
	return true, !hasJump && field == count
}
