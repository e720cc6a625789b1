package segment

import (
	"container/list"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/sys/cache"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

const cachePartitionCount = 16

// Cache bounds the open descriptors of a node's segment files, and keeps their verified index pages, their source directories and the
// columns that ReadSeries extracts. Whole blocks rely on the operating system's cache. It is safe for concurrent use.
type Cache struct {
	values      *cache.Cache[cacheKey, []byte]
	directories *cache.Cache[uint64, []SourceEntry] // By file ID.
	stubTables  *cache.Cache[uint64, *stubTable]    // By file ID.
	objects     objectCache
	lastFileID  atomic.Uint64
	// hasSeenDamage is set before a file becomes Damaged, and is never cleared.
	hasSeenDamage atomic.Bool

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

// NewCache returns a cache within budget that keeps up to maxOpenFiles descriptors.
func NewCache(budget *memory.Budget, maxOpenFiles int) *Cache {
	return &Cache{
		values: cache.New[cacheKey, []byte](budget, cachePartitionCount), directories: cache.New[uint64, []SourceEntry](budget, cachePartitionCount),
		stubTables:   cache.New[uint64, *stubTable](budget, cachePartitionCount),
		objects:      objectCache{budget: budget, chunks: cache.New[chunkKey, []byte](budget, 1), requests: map[chunkKey]*chunkRequest{}},
		maxOpenFiles: max(1, maxOpenFiles),
	}
}

// HasSeenDamage reports false only if no file of the cache is Damaged.
func (c *Cache) HasSeenDamage() bool { return c.hasSeenDamage.Load() }

// find returns a cached value, which must not be modified.
func (c *Cache) find(key cacheKey) (value []byte, found bool) { return c.values.Get(key) }

// insert caches a copy of value.
func (c *Cache) insert(key cacheKey, value []byte) {
	copied := slices.Clone(value)
	c.values.Put(key, slices.Clip(copied), int64(cap(copied)))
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
		oldest := c.openFiles.Front()
		excess := c.openFiles.Len() > c.maxOpenFiles
		c.openMutex.Unlock()
		if !excess {
			return
		}
		oldest.Value.(*File).Close()
	}
}
