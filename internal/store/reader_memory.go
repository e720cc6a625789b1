package store

// cursorBytes estimates a cursor's buffers beside its decoded readings.
const cursorBytes = 4 << 10

// EstimateBytes returns the memory of the reader's buffers. They grow with the rows of the sources that it has read.
func (r *Reader) EstimateBytes() int {
	rows := &r.transposer.rows
	total := cap(rows.buffer) + 16*(cap(rows.entries)+cap(rows.merged)) + 9*cap(r.transposer.matrix.bits)
	for _, current := range r.parts[:cap(r.parts)] {
		if current == nil {
			continue
		}
		blocks := current.blocks[:cap(current.blocks)]
		for index := range blocks {
			total += blocks[index].SumCapacity()
		}
	}
	for _, header := range r.headers.storage {
		total += header.sumCapacity()
	}
	for _, cursors := range [][]*cursor{r.active, r.idle} {
		for _, current := range cursors {
			total += cursorBytes + current.header.sumCapacity() + 9*cap(current.column.Values.Bits) + cap(current.column.Values.Text)
		}
	}
	return total
}
