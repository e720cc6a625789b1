package segment

import (
	"container/list"
	"math"
	"sync"
	"sync/atomic"
)

const (
	cachePartitionCount = 16
	cacheChunkBytes     = 64 << 10
	cacheSlotBytes      = 64 // The memory of a map entry.
)

// Cache bounds the open descriptors of a node's segment files, and keeps their verified index pages and the
// columns that ReadSeries extracts. Whole blocks rely on the operating system's cache. It is safe for concurrent use.
type Cache struct {
	partitions [cachePartitionCount]cachePartition
	lastFileID atomic.Uint64

	maxOpenFiles int
	openMutex    sync.Mutex
	openFiles    list.List // Of *File, in the order of opening.
}

// cacheKey names an index page, or one field of a block.
type cacheKey struct {
	fileID uint64
	offset int64
	field  uint64 // pageField for a page. It is 64 bits wide so that the key hashes as plain memory.
}

const pageField = math.MaxUint64

func makePageKey(file *File, page int64) cacheKey { return cacheKey{file.id, page, pageField} }

type cacheSlot struct{ chunk, offset, length uint32 }

// cacheGeneration stores values in chunks that it never overwrites, so readers need neither a copy nor a lock.
type cacheGeneration struct {
	slots     map[cacheKey]cacheSlot
	chunks    [][]byte
	sizeBytes int64
}

func (g *cacheGeneration) find(key cacheKey) ([]byte, bool) {
	slot, found := g.slots[key]
	if !found {
		return nil, false
	}
	return g.chunks[slot.chunk][slot.offset : slot.offset+slot.length : slot.offset+slot.length], true
}

// cachePartition evicts its older generation as a whole. A hit there moves the value to the newer one.
type cachePartition struct {
	mutex             sync.Mutex
	generationBytes   int64
	current, previous cacheGeneration
}

func (p *cachePartition) insert(key cacheKey, value []byte) {
	if p.current.slots == nil || p.current.sizeBytes >= p.generationBytes {
		p.previous, p.current = p.current, cacheGeneration{slots: map[cacheKey]cacheSlot{}}
	}
	current, last := &p.current, len(p.current.chunks)-1
	if last < 0 || len(current.chunks[last])+len(value) > cap(current.chunks[last]) {
		size := max(len(value), min(cacheChunkBytes, int(current.sizeBytes)))
		current.chunks, last = append(current.chunks, make([]byte, 0, size)), last+1
	}
	current.slots[key] = cacheSlot{uint32(last), uint32(len(current.chunks[last])), uint32(len(value))}
	current.chunks[last] = append(current.chunks[last], value...)
	current.sizeBytes += int64(len(value)) + cacheSlotBytes
}

// NewCache returns a cache that grows to about capacityBytes and maxOpenFiles descriptors.
func NewCache(capacityBytes int64, maxOpenFiles int) *Cache {
	cache := &Cache{maxOpenFiles: max(1, maxOpenFiles)}
	for i := range cache.partitions {
		cache.partitions[i].generationBytes = capacityBytes / cachePartitionCount / 2
	}
	return cache
}

// find returns a cached value, which must not be modified.
func (c *Cache) find(key cacheKey) (value []byte, found bool) {
	partition := &c.partitions[key.fileID%cachePartitionCount]
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	if value, found = partition.current.find(key); !found {
		if value, found = partition.previous.find(key); found {
			partition.insert(key, value)
		}
	}
	return value, found
}

// insert caches a copy of value.
func (c *Cache) insert(key cacheKey, value []byte) {
	partition := &c.partitions[key.fileID%cachePartitionCount]
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	partition.insert(key, value)
}

// addOpenFile records that file holds a descriptor.
func (c *Cache) addOpenFile(file *File) *list.Element {
	c.openMutex.Lock()
	defer c.openMutex.Unlock()
	return c.openFiles.PushBack(file)
}

func (c *Cache) removeOpenFile(element *list.Element) {
	c.openMutex.Lock()
	defer c.openMutex.Unlock()
	c.openFiles.Remove(element)
}

// closeExcessFiles closes the oldest descriptors above the limit. The caller holds no file's lock.
func (c *Cache) closeExcessFiles() {
	for {
		c.openMutex.Lock()
		oldest, excess := c.openFiles.Front(), c.openFiles.Len() > c.maxOpenFiles
		c.openMutex.Unlock()
		if !excess {
			return
		}
		oldest.Value.(*File).Close()
	}
}
