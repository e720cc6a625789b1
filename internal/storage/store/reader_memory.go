package store

import "github.com/juniper-grid/sensorlog/internal/sys/memory"

const (
	// cursorBytes estimates a cursor's buffers beside its decoded readings.
	cursorBytes = 4 << 10
	// idleReaderDivisor is the ratio of the memory for queries to the largest reader that is reused. An idle one is not charged.
	idleReaderDivisor = 32
)

func (s *Shared) recycleReader(reader *Reader) {
	if !reader.hasReadLayers || int64(reader.EstimateBytes()) <= s.Memory().LimitBytes(memory.Queries)/idleReaderDivisor {
		reader.hasReadLayers = false
		readers.Put(reader)
	}
}

// EstimateBytes returns the memory of the reader's buffers. They grow with the rows of the sources that it has read.
func (r *Reader) EstimateBytes() int {
	total := r.transposer.SumCapacity() + r.headers.SumCapacity()
	for _, current := range r.fragments[:cap(r.fragments)] {
		if current != nil {
			total += 16*cap(current.pending.entries) + current.blockBytes
		}
	}
	for _, cursors := range [][]*cursor{r.active, r.idle} {
		for _, current := range cursors {
			total += cursorBytes + current.SumCapacity()
		}
	}
	return total
}
