package store

import "sync/atomic"

const chunkLength = 256

// chunkedList is an array that one goroutine extends while others read it. Its elements never move.
type chunkedList[Element any] struct {
	chunks atomic.Pointer[[]*[chunkLength]Element]
	// The writer keeps the chunk that it used last, which saves two misses of the processor's cache.
	lastChunk  *[chunkLength]Element
	lastNumber uint32 // One more than the index of lastChunk, or 0.
}

// extend returns the element at index, after growing the list to hold it.
func (l *chunkedList[Element]) extend(index uint32) *Element {
	if element := l.findRecent(index); element != nil {
		return element
	}
	if index >= l.capacity() {
		var chunks []*[chunkLength]Element
		if current := l.chunks.Load(); current != nil {
			chunks = *current
		}
		for len(chunks) <= int(index/chunkLength) {
			chunks = append(chunks, new([chunkLength]Element))
		}
		l.chunks.Store(&chunks)
	}
	l.lastChunk, l.lastNumber = (*l.chunks.Load())[index/chunkLength], index/chunkLength+1
	return &l.lastChunk[index%chunkLength]
}

// findRecent is extend without a call. It returns nil unless index is in the last used chunk.
func (l *chunkedList[Element]) findRecent(index uint32) *Element {
	if index/chunkLength+1 != l.lastNumber {
		return nil
	}
	return &l.lastChunk[index%chunkLength]
}

// at returns the element at index, which is below capacity.
func (l *chunkedList[Element]) at(index uint32) *Element {
	return &(*l.chunks.Load())[index/chunkLength][index%chunkLength]
}

// sliceChunk returns the elements from start on that are in its chunk and below end.
func (l *chunkedList[Element]) sliceChunk(start, end uint32) []Element {
	rest := (*l.chunks.Load())[start/chunkLength][start%chunkLength:]
	return rest[:min(len(rest), int(end-start))]
}

func (l *chunkedList[Element]) capacity() uint32 {
	if chunks := l.chunks.Load(); chunks != nil {
		return uint32(len(*chunks)) * chunkLength
	}
	return 0
}
