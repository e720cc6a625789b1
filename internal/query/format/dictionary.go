package format

// textDictionary numbers distinct texts from 0. The zero value is empty.
type textDictionary struct {
	texts   []string
	indexes map[string]int32
	// successors has the index that has last followed each one. The rows of a model repeat one sequence of names.
	successors []int32
	last       int32
}

// assignIndex returns the index of text, which it adds if necessary.
func (d *textDictionary) assignIndex(text []byte) int32 {
	if len(d.texts) > 0 && d.texts[d.successors[d.last]] == string(text) {
		d.last = d.successors[d.last]
		return d.last
	}
	found, isKnown := d.indexes[string(text)]
	if !isKnown {
		if d.indexes == nil {
			d.indexes = map[string]int32{}
		}
		found = int32(len(d.texts))
		d.texts, d.successors = append(d.texts, string(text)), append(d.successors, found)
		d.indexes[d.texts[found]] = found
	}
	d.successors[d.last], d.last = found, found
	return found
}

func (d *textDictionary) clearTexts() {
	d.texts, d.successors, d.last = d.texts[:0], d.successors[:0], 0
	clear(d.indexes)
}
