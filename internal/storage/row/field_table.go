package row

// denseTableFields is the number of leading field indexes that a FieldTable holds in an array.
const denseTableFields = 1 << 14

// FieldTable maps field indexes to numbers that are not 0. Its memory does not grow with the indexes of deleted fields.
type FieldTable struct {
	dense  []int32
	sparse map[FieldIndex]int32
}

// Get returns the number of field, or 0.
func (t *FieldTable) Get(field FieldIndex) int32 {
	if int(field) < len(t.dense) {
		return t.dense[field]
	}
	return t.sparse[field]
}

// Set stores the number of field. A number of 0 removes it.
func (t *FieldTable) Set(field FieldIndex, number int32) {
	switch {
	case field < denseTableFields:
		if missing := int(field) + 1 - len(t.dense); missing > 0 {
			t.dense = append(t.dense, make([]int32, missing)...)
		}
		t.dense[field] = number
	case number == 0:
		delete(t.sparse, field)
	case t.sparse == nil:
		t.sparse = map[FieldIndex]int32{field: number}
	default:
		t.sparse[field] = number
	}
}
