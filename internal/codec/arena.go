package codec

import "github.com/juniper-grid/sensorlog/internal/row"

// arena holds the temporary arrays of one block.
type arena struct {
	words  bumpAllocator[uint64]
	floats bumpAllocator[float64]
	kinds  bumpAllocator[row.Kind]
	bytes  bumpAllocator[byte]
}

// reset invalidates every allocation.
func (a *arena) reset() {
	a.words.usedCount, a.floats.usedCount, a.kinds.usedCount, a.bytes.usedCount = 0, 0, 0, 0
}

// bumpAllocator returns consecutive parts of one buffer.
type bumpAllocator[T any] struct {
	buffer    []T
	usedCount int
}

// allocate returns count elements of unspecified content. When the buffer is
// replaced, earlier allocations remain valid in the previous one.
func (b *bumpAllocator[T]) allocate(count int) []T {
	start := b.usedCount
	b.usedCount += count
	if b.usedCount > len(b.buffer) {
		b.buffer = make([]T, b.usedCount+b.usedCount/2)
	}
	return b.buffer[start:b.usedCount:b.usedCount]
}
