// Package zerocopy provides immutable buffers that a TCP socket sends without allocating, zeroing and filling kernel pages.
//
// A socket keeps references to the pages of a buffer, and nothing tells when the last one ends: on loopback, or behind a proxy that
// splices, that is after the acknowledgment. So no byte is ever overwritten. A released page is unmapped, and the kernel frees it
// with its last reference. That is cheap only for huge pages, so buffers share those. journal/answer-reuse.md has the measurements.
package zerocopy

import (
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// PageBytes is the size of a huge page, and so the unit in which a Pool holds memory.
const PageBytes = 2 << 20

// Pool supplies the memory of buffers, outside the Go heap. It is safe for concurrent use, and its zero value is ready.
type Pool struct {
	mutex     sync.Mutex
	pageCount int64
	// openPages have unused bytes and no writer. The list has a reference to each.
	openPages []*page
	// releasedPages have no reference. Each is unmapped just before the next page is requested, so that the kernel usually returns
	// the same memory. A page that stays free gets split by other allocations, or a virtual machine gives it back to its host.
	// A page stays here while a send queue refers to it, since unmapping it would free no memory.
	releasedPages []*page
}

type page struct {
	pool *Pool
	// data has the written bytes as its length. Only the page's writer uses the field.
	data           []byte
	referenceCount atomic.Int32
}

func (p *page) release() {
	if p.referenceCount.Add(-1) == 0 {
		p.pool.pushPage(&p.pool.releasedPages, p)
	}
}

func (p *Pool) pushPage(stack *[]*page, pushed *page) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	*stack = append(*stack, pushed)
}

// popPage returns nil if stack is empty.
func (p *Pool) popPage(stack *[]*page) (popped *page) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(*stack) - 1; last >= 0 {
		popped, *stack = (*stack)[last], (*stack)[:last]
	}
	return popped
}

func (p *Pool) reservePage(limitBytes int64) (isReserved bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isReserved = (p.pageCount+1)*PageBytes <= limitBytes; isReserved {
		p.pageCount++
	}
	return isReserved
}

func (p *Pool) unreservePage() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pageCount--
}

// popUnqueuedPage returns the last released page to which no send queue refers, or nil.
func (p *Pool) popUnqueuedPage() *page {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, released := range slices.Backward(p.releasedPages) {
		if !isPageQueued(released.data) {
			p.releasedPages = slices.Delete(p.releasedPages, index, index+1)
			return released
		}
	}
	return nil
}

// unmapReleasedPage reports whether there was one that no send queue refers to.
func (p *Pool) unmapReleasedPage() bool {
	released := p.popUnqueuedPage()
	if released != nil {
		unmapPage(released.data[:PageBytes])
		p.unreservePage()
	}
	return released != nil
}

// SizeBytes returns the memory of all pages.
func (p *Pool) SizeBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.pageCount * PageBytes
}

// UsedBytes returns the memory of the pages that have a buffer or await one.
func (p *Pool) UsedBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return (p.pageCount - int64(len(p.releasedPages))) * PageBytes
}

// Trim frees the pages that have no buffer, no builder and no bytes in a send queue.
func (p *Pool) Trim() {
	for open := p.popPage(&p.openPages); open != nil; open = p.popPage(&p.openPages) {
		open.release()
	}
	for p.unmapReleasedPage() {
		continue
	}
}

// acquirePage returns a page with unused bytes, or nil.
func (p *Pool) acquirePage(limitBytes int64) *page {
	if open := p.popPage(&p.openPages); open != nil {
		return open
	}
	p.unmapReleasedPage()
	for !p.reservePage(limitBytes) {
		if !p.unmapReleasedPage() {
			return nil
		}
	}
	data := mapPage()
	if data == nil {
		p.unreservePage()
		return nil
	}
	created := &page{pool: p, data: data[:0]}
	created.referenceCount.Store(1)
	return created
}

// Buffer is a sequence of bytes that never change. It is safe for concurrent use.
type Buffer struct {
	// Extents holds the bytes, and is valid until the last Release.
	Extents   [][]byte
	SizeBytes int

	pages          []*page // One per extent.
	referenceCount atomic.Int32
}

// Retain adds a reference to a buffer that still has one.
func (b *Buffer) Retain() { b.referenceCount.Add(1) }

// Release ends a reference.
func (b *Buffer) Release() {
	if b.referenceCount.Add(-1) == 0 {
		for _, used := range b.pages {
			used.release()
		}
	}
}

// Builder writes one Buffer. Its methods must not be called concurrently, and the last call must be Finish.
type Builder struct {
	pool       *Pool
	limitBytes int64
	buffer     *Buffer // Nil after a failure.
	current    *page   // Nil or not full.
}

// NewBuilder starts a buffer, for which the pool may grow to limitBytes.
func (p *Pool) NewBuilder(limitBytes int64) Builder {
	builder := Builder{pool: p, limitBytes: limitBytes, buffer: &Buffer{}, current: p.acquirePage(limitBytes)}
	builder.buffer.Retain()
	return builder
}

// AvailableBuffer returns an empty slice. Appending to it and passing the result to Append saves a copy.
func (b *Builder) AvailableBuffer() []byte {
	if b.current == nil {
		return nil
	}
	return b.current.data[len(b.current.data):]
}

// Append adds data to the buffer. It reports false if there is no memory, now or in an earlier call.
func (b *Builder) Append(data []byte) (isAppended bool) {
	for len(data) > 0 && b.buffer != nil {
		if b.current == nil {
			b.current = b.pool.acquirePage(b.limitBytes)
		}
		if b.current == nil {
			b.buffer.Release()
			b.buffer = nil
		} else {
			data = data[b.fillPage(data):]
		}
	}
	return b.buffer != nil
}

// fillPage appends as much of data as fits in the current page.
func (b *Builder) fillPage(data []byte) (count int) {
	buffer, current := b.buffer, b.current
	start := len(current.data)
	count = min(len(data), PageBytes-start)
	current.data = current.data[:start+count]
	if unsafe.SliceData(data) != &current.data[start] {
		copy(current.data[start:], data)
	}
	if len(buffer.pages) == 0 || buffer.pages[len(buffer.pages)-1] != current {
		current.referenceCount.Add(1)
		buffer.pages = append(buffer.pages, current)
		buffer.Extents = append(buffer.Extents, nil)
	}
	extent := &buffer.Extents[len(buffer.Extents)-1]
	*extent = current.data[start-len(*extent) : start+count : start+count]
	buffer.SizeBytes += count
	if len(current.data) == PageBytes {
		current.release()
		b.current = nil
	}
	return count
}

// Finish returns the buffer with one reference, or nil if an Append has failed.
func (b *Builder) Finish() *Buffer {
	if b.current != nil {
		b.pool.pushPage(&b.pool.openPages, b.current)
	}
	return b.buffer
}
