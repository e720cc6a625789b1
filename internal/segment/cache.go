package segment

import (
	"container/list"
	"sync"
	"sync/atomic"
)

const cachePartitionCount = 16

// Cache bounds the open descriptors of a node's segment files, and keeps their verified index pages.
// Blocks of readings rely on the operating system's cache. It is safe for concurrent use.
type Cache struct {
	partitions [cachePartitionCount]cachePartition
	lastFileID atomic.Uint64

	maxOpenFiles int
	openMutex    sync.Mutex
	openFiles    list.List // Of *File, in the order of opening.
}

type pageKey struct {
	fileID uint64
	page   int64
}

type cachedPage struct {
	key        pageKey
	referenced bool
	payload    []byte
}

// cachePartition evicts with the clock algorithm, and reuses the evicted page's memory.
type cachePartition struct {
	mutex    sync.Mutex
	capacity int
	indexes  map[pageKey]int
	pages    []cachedPage
	hand     int
}

// NewCache returns a cache that grows to about capacityBytes and maxOpenFiles descriptors.
func NewCache(capacityBytes int64, maxOpenFiles int) *Cache {
	cache := &Cache{maxOpenFiles: max(1, maxOpenFiles)}
	for i := range cache.partitions {
		cache.partitions[i].capacity = int(max(1, capacityBytes/pageBytes/cachePartitionCount))
		cache.partitions[i].indexes = map[pageKey]int{}
	}
	return cache
}

func (c *Cache) findPartition(key pageKey) *cachePartition {
	return &c.partitions[(key.fileID+uint64(key.page))%cachePartitionCount]
}

// appendPage appends the payload of a page to dst if it is cached.
func (c *Cache) appendPage(dst []byte, key pageKey) (extended []byte, found bool) {
	partition := c.findPartition(key)
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	index, found := partition.indexes[key]
	if !found {
		return dst, false
	}
	partition.pages[index].referenced = true
	return append(dst, partition.pages[index].payload...), true
}

func (c *Cache) insertPage(key pageKey, payload []byte) {
	partition := c.findPartition(key)
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	if _, found := partition.indexes[key]; found {
		return
	}
	index := len(partition.pages)
	if index < partition.capacity {
		partition.pages = append(partition.pages, cachedPage{payload: make([]byte, 0, pagePayloadBytes)})
	} else {
		for ; partition.pages[partition.hand].referenced; partition.hand = (partition.hand + 1) % partition.capacity {
			partition.pages[partition.hand].referenced = false
		}
		index, partition.hand = partition.hand, (partition.hand+1)%partition.capacity
		delete(partition.indexes, partition.pages[index].key)
	}
	page := &partition.pages[index]
	page.key, page.payload = key, append(page.payload[:0], payload...)
	partition.indexes[key] = index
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
