package memtable

import (
	"sync/atomic"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

const chunkLength = 256

// chunkedList is an array that one goroutine extends while others read it. Its elements never move.
// A chunk is allocated at its first use, because the source IDs that remain after a deletion are sparse.
type chunkedList[Element any] struct {
	chunks atomic.Pointer[[]atomic.Pointer[[chunkLength]Element]]
	// The writer keeps the chunk that it used last, which saves two misses of the processor's cache.
	lastChunk  *[chunkLength]Element
	lastNumber uint32 // One more than the index of lastChunk, or 0.
}

// extend returns the element at index, after growing the list to hold it.
func (l *chunkedList[Element]) extend(index uint32) *Element {
	if element := l.findRecent(index); element != nil {
		return element
	}
	number := int(index / chunkLength)
	chunks := l.listChunks()
	if number >= len(chunks) {
		grown := make([]atomic.Pointer[[chunkLength]Element], max(number+1, 2*len(chunks)))
		for i := range chunks {
			grown[i].Store(chunks[i].Load())
		}
		l.chunks.Store(&grown)
		chunks = grown
	}
	if chunks[number].Load() == nil {
		chunks[number].Store(new([chunkLength]Element))
	}
	l.lastChunk = chunks[number].Load()
	l.lastNumber = uint32(number + 1)
	return &l.lastChunk[index%chunkLength]
}

// findRecent is extend without a call. It returns nil unless index is in the last used chunk.
func (l *chunkedList[Element]) findRecent(index uint32) *Element {
	if index/chunkLength+1 != l.lastNumber {
		return nil
	}
	return &l.lastChunk[index%chunkLength]
}

// at returns the element at index, which extend has returned.
func (l *chunkedList[Element]) at(index uint32) *Element {
	return &(*l.chunks.Load())[index/chunkLength].Load()[index%chunkLength]
}

// sliceChunk returns the elements from start on that are in its chunk and below end.
func (l *chunkedList[Element]) sliceChunk(start, end uint32) []Element {
	rest := (*l.chunks.Load())[start/chunkLength].Load()[start%chunkLength:]
	return rest[:min(len(rest), int(end-start))]
}

// find returns the element at index, or nil if extend has not reached its chunk.
func (l *chunkedList[Element]) find(index uint32) *Element {
	chunks := l.listChunks()
	if int(index/chunkLength) >= len(chunks) {
		return nil
	}
	chunk := chunks[index/chunkLength].Load()
	if chunk == nil {
		return nil
	}
	return &chunk[index%chunkLength]
}

// prefetchRange starts to load those of the count elements from start on whose chunks exist. Only the writer may call it before the seal.
func (l *chunkedList[Element]) prefetchRange(start uint32, count int) {
	for count > 0 {
		first := l.findRecent(start)
		if first == nil {
			first = l.find(start)
		}
		length := min(count, int(chunkLength-start%chunkLength))
		if first != nil {
			prefetch.Bytes(unsafe.Pointer(first), length*int(unsafe.Sizeof(*first)))
		}
		start, count = start+uint32(length), count-length
	}
}

func (l *chunkedList[Element]) listChunks() []atomic.Pointer[[chunkLength]Element] {
	if chunks := l.chunks.Load(); chunks != nil {
		return *chunks
	}
	return nil
}
