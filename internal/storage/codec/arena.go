package codec

import (
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// arena holds the temporary arrays of one block.
type arena struct {
	words     bumpAllocator[uint64]
	floats    bumpAllocator[float64]
	kinds     bumpAllocator[row.Kind]
	bytes     bumpAllocator[byte]
	positions bumpAllocator[uint16]
}

// reset invalidates every allocation.
func (a *arena) reset() {
	a.words.usedCount = 0
	a.floats.usedCount = 0
	a.kinds.usedCount = 0
	a.bytes.usedCount = 0
	a.positions.usedCount = 0
}

// bumpAllocator returns consecutive parts of one buffer.
type bumpAllocator[T any] struct {
	buffer    []T
	usedCount int
}

// arenaPadding is the number of elements after any allocation that a kernel may read.
const arenaPadding = 2 * vectorLanes

// allocate returns count elements of unspecified content. When the buffer is
// replaced, earlier allocations remain valid in the previous one.
func (b *bumpAllocator[T]) allocate(count int) []T {
	start := b.usedCount
	b.usedCount += count
	if b.usedCount+arenaPadding > len(b.buffer) {
		b.buffer = make([]T, b.usedCount+b.usedCount/2+arenaPadding)
	}
	return b.buffer[start:b.usedCount:b.usedCount]
}

// allocateSymbols returns count bytes with symbolPadding spare capacity.
func (a *arena) allocateSymbols(count int) []byte {
	return a.bytes.allocate(count + symbolPadding)[:count]
}

// extendSlice lengthens slice by count elements of unspecified content, and
// returns the whole slice and the added part.
func extendSlice[T any](slice []T, count int) (whole, added []T) {
	length := len(slice)
	whole = slices.Grow(slice, count)[:length+count]
	return whole, whole[length:]
}

// reinterpretSlice returns the memory of slice as elements of type To. Neither
// type contains pointers, and To needs no stricter alignment than From.
func reinterpretSlice[To, From any](slice []From) []To {
	var to To
	var from From
	length := uintptr(len(slice)) * unsafe.Sizeof(from) / unsafe.Sizeof(to)
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(slice))), length)
}
