package catalog

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"
	"unsafe"
)

// The containers in this file have one writer and any number of lock-free
// readers. They only grow and hold at most one pointer per chunk, so the garbage
// collector scans little. A cell that changes after it was appended is accessed atomically.

// vector is an append-only array. Growth copies it; a reader that still holds
// the previous array sees an older state.
type vector[T any] struct {
	array  atomic.Pointer[[]T]
	length atomic.Uint64
}

func (v *vector[T]) len() int { return int(v.length.Load()) }

func (v *vector[T]) sizeBytes() int64 {
	array := v.array.Load()
	if array == nil {
		return 0
	}
	return int64(len(*array)) * int64(unsafe.Sizeof((*array)[0]))
}

func (v *vector[T]) at(index int) *T { return &(*v.array.Load())[index] }

func (v *vector[T]) slice(start, end int) []T {
	if start == end {
		return nil
	}
	return (*v.array.Load())[start:end:end]
}

func (v *vector[T]) append(items ...T) {
	length := v.len()
	needed := length + len(items)
	if array := v.array.Load(); array == nil || needed > len(*array) {
		grown := make([]T, needed+needed/2+4)
		copy(grown, v.slice(0, length))
		v.array.Store(&grown)
	}
	copy((*v.array.Load())[length:], items)
	v.length.Store(uint64(needed))
}

// appendItem is a cheaper append of one item.
func (v *vector[T]) appendItem(item T) {
	length := v.len()
	array := v.array.Load()
	if array == nil || length == len(*array) {
		v.append(item)
		return
	}
	(*array)[length] = item
	v.length.Store(uint64(length + 1))
}

var hashSeed = maphash.MakeSeed()

// dictionary assigns dense IDs to byte strings in order of insertion.
type dictionary struct {
	// The strings are in chunks that never move, because the copies of a growing array would triple the memory touched.
	chunks     vector[[]byte]
	chunkBytes atomic.Int64
	ends       vector[textEnd]
	// slots is an open-addressing table of hash<<32 | ID+1. Its length is a power of two.
	slots atomic.Pointer[[]atomic.Uint64]
}

// textEnd locates the end of a string. It starts where the previous string of its chunk ends.
type textEnd struct{ chunk, offset uint32 }

const maxTextChunkBytes = 32 << 10 // Unless one string is longer.

func (d *dictionary) len() int { return d.ends.len() }

func (d *dictionary) sizeBytes() int64 {
	total := d.chunkBytes.Load() + d.ends.sizeBytes()
	if table := d.slots.Load(); table != nil {
		total += 8 * int64(len(*table))
	}
	return total
}

func (d *dictionary) bytesOf(id uint32) []byte {
	ends := *d.ends.array.Load()
	start := uint32(0)
	end := ends[id]
	if id > 0 && ends[id-1].chunk == end.chunk {
		start = ends[id-1].offset
	}
	return (*d.chunks.at(int(end.chunk)))[start:end.offset:end.offset]
}

func (d *dictionary) appendText(text []byte) {
	var end textEnd
	var chunk []byte
	if d.len() > 0 {
		end = *d.ends.at(d.len() - 1)
		chunk = *d.chunks.at(int(end.chunk))
	}
	if chunk == nil || len(text) > len(chunk)-int(end.offset) {
		chunk = make([]byte, max(len(text), min(2*len(chunk)+64, maxTextChunkBytes)))
		end = textEnd{chunk: uint32(d.chunks.len())}
		d.chunks.append(chunk)
		d.chunkBytes.Add(int64(len(chunk)))
	}
	end.offset += uint32(copy(chunk[end.offset:], text))
	d.ends.appendItem(end)
}

func (d *dictionary) stringOf(id uint32) string { return viewString(d.bytesOf(id)) }

func hashKey(key []byte) uint64 { return maphash.Bytes(hashSeed, key) >> 32 }

// loadSlots reads the first slot of each of hashes. The loads are independent, so their cache misses overlap.
func (d *dictionary) loadSlots(hashes []uint64) {
	table := d.slots.Load()
	if table == nil {
		return
	}
	for _, hash := range hashes {
		(*table)[hash&uint64(len(*table)-1)].Load()
	}
}

func (d *dictionary) lookup(key []byte) (id uint32, ok bool) {
	table := d.slots.Load()
	if table == nil {
		return 0, false
	}
	slots := *table
	hash := hashKey(key)
	for index := hash; ; index++ {
		slot := slots[index&uint64(len(slots)-1)].Load()
		if slot == 0 {
			return 0, false
		}
		id = uint32(slot) - 1
		if slot>>32 == hash && bytes.Equal(d.bytesOf(id), key) {
			return id, true
		}
	}
}

// insert assigns the next ID to key, and hides an earlier ID of it from lookup. Readers can
// find the ID at once, so the caller extends the arrays that the ID indexes first.
func (d *dictionary) insert(key []byte) uint32 {
	id := uint32(d.len())
	d.appendText(key)
	var slots []atomic.Uint64
	if table := d.slots.Load(); table != nil {
		slots = *table
	}
	if d.len()*4 > len(slots)*3 {
		grown := make([]atomic.Uint64, max(8, 2*len(slots)))
		for index := range slots {
			if slot := slots[index].Load(); slot != 0 {
				storeSlot(grown, slot)
			}
		}
		d.slots.Store(&grown)
		slots = grown
	}
	hash := hashKey(key)
	for index := hash; ; index++ {
		target := &slots[index&uint64(len(slots)-1)]
		if slot := target.Load(); slot == 0 || slot>>32 == hash && bytes.Equal(d.bytesOf(uint32(slot)-1), key) {
			target.Store(hash<<32 | uint64(id+1))
			return id
		}
	}
}

func storeSlot(slots []atomic.Uint64, slot uint64) {
	for index := slot >> 32; ; index++ {
		if target := &slots[index&uint64(len(slots)-1)]; target.Load() == 0 {
			target.Store(slot)
			return
		}
	}
}

// postings is a set of append-only lists, linked backwards through shared chunks.
type postings struct {
	heads vector[uint64] // Per list: length<<32 | index of the last link + 1.
	// linkChunks holds the links of all lists in order of insertion.
	linkChunks vector[*[linksPerChunk]link]
	linkCount  uint32 // Used by the writer only.
}

const linksPerChunk = 256

func (p *postings) linkAt(index uint32) *link {
	return &(*p.linkChunks.at(int(index / linksPerChunk)))[index%linksPerChunk]
}

// link holds count consecutive values. Sources that are defined in turn mostly have the same fields and labels.
type link struct {
	first, previous uint32
	count           atomic.Uint32
}

func (p *postings) sizeBytes() int64 {
	return p.heads.sizeBytes() + int64(p.linkChunks.len())*int64(unsafe.Sizeof([linksPerChunk]link{}))
}

func (p *postings) addList() { p.heads.append(0) }

func (p *postings) add(list, value uint32) {
	head := p.heads.at(int(list))
	current := atomic.LoadUint64(head)
	if uint32(current) != 0 {
		if last := p.linkAt(uint32(current) - 1); last.first+last.count.Load() == value {
			last.count.Store(last.count.Load() + 1)
			publishCell(head, current+1<<32)
			return
		}
	}
	if p.linkCount%linksPerChunk == 0 {
		p.linkChunks.append(new([linksPerChunk]link))
	}
	added := p.linkAt(p.linkCount)
	added.first = value
	added.previous = uint32(current)
	added.count.Store(1)
	p.linkCount++
	publishCell(head, (current>>32+1)<<32|uint64(p.linkCount))
}

func (p *postings) count(list uint32) int {
	return int(atomic.LoadUint64(p.heads.at(int(list))) >> 32)
}

// appendValues appends the values of list to dst, newest first.
func (p *postings) appendValues(dst []uint32, list uint32) []uint32 {
	next := uint32(atomic.LoadUint64(p.heads.at(int(list))))
	chunks := p.linkChunks.slice(0, p.linkChunks.len())
	for next != 0 {
		current := &chunks[(next-1)/linksPerChunk][(next-1)%linksPerChunk]
		for count := current.count.Load(); count > 0; count-- {
			dst = append(dst, current.first+count-1)
		}
		next = current.previous
	}
	return dst
}

// containsFunc reports whether isMatch accepts a value of list.
func (p *postings) containsFunc(list uint32, isMatch func(value uint32) bool) bool {
	for next := uint32(atomic.LoadUint64(p.heads.at(int(list)))); next != 0; {
		current := p.linkAt(next - 1)
		for offset := range current.count.Load() {
			if isMatch(current.first + offset) {
				return true
			}
		}
		next = current.previous
	}
	return false
}

// publishCell changes an element of a vector, which readers load atomically.
func publishCell(cell *uint64, value uint64) {
	atomic.StoreUint64(cell, value)
}

// viewString returns immutable bytes as a string without copying them.
func viewString(immutable []byte) string {
	return unsafe.String(unsafe.SliceData(immutable), len(immutable))
}

// viewBytes returns the bytes of text without copying them. They must not be modified.
func viewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }
