// Package cache is the node's one bounded cache type. All caches of a memory.Budget share its free memory.
//
// Eviction samples entries at random, and spares those that were read recently while any cache has others. So entries in
// use outlast a scan, and a cyclic scan that does not fit still has hits, which it would not under LRU.
package cache

import (
	"hash/maphash"
	"iter"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// maxEntryDivisor is the ratio of the caches' limit to the largest entry.
const maxEntryDivisor = 8

// maxSparedSamples is the number of consecutive samples in use after which an eviction leaves a partition.
const maxSparedSamples = 16

// Cache maps keys to values. It is safe for concurrent use, and calls no code of its user while it evicts, so a value may
// have a lock of its own. An evicted value stays valid for those who hold it. A Cache needs no Close: once it is
// unreachable, the garbage collector returns its memory to the budget. Values must not refer to their Cache.
//
// Each sizeBytes parameter is the memory that the key and the value refer to. The Cache adds their own size.
type Cache[Key comparable, Value any] struct{ *table[Key, Value] }

// table is the part of a Cache that the budget refers to.
type table[Key comparable, Value any] struct {
	budget     *memory.Budget
	seed       maphash.Seed
	partitions []partition[Key, Value]
	sizeBytes  atomic.Int64
}

type partition[Key comparable, Value any] struct {
	mutex   sync.Mutex
	indexes map[Key]int32 // Of entries.
	entries []entry[Key, Value]
	_       [24]byte // Fills the cache line.
}

type entry[Key comparable, Value any] struct {
	key       Key
	value     Value
	sizeBytes int64
	lastRead  int64 // The budget's EvictionClock, or 0.
}

// New returns an empty cache with partitionCount locks: 1 for a cache of one shard, about 16 for one of a whole node.
func New[Key comparable, Value any](budget *memory.Budget, partitionCount int) *Cache[Key, Value] {
	contents := &table[Key, Value]{budget: budget, seed: maphash.MakeSeed(), partitions: make([]partition[Key, Value], partitionCount)}
	budget.AddEvictor(contents)
	created := &Cache[Key, Value]{contents}
	runtime.AddCleanup(created, func(contents *table[Key, Value]) {
		contents.Clear()
		budget.RemoveEvictor(contents)
	}, contents)
	return created
}

// lockPartition returns the locked partition of key.
func (t *table[Key, Value]) lockPartition(key Key) *partition[Key, Value] {
	found := &t.partitions[0]
	if len(t.partitions) > 1 {
		found = &t.partitions[hashKey(t.seed, key)%uint64(len(t.partitions))]
	}
	found.mutex.Lock()
	return found
}

// unlockPartition unlocks p and then charges growthBytes, which may evict.
func (t *table[Key, Value]) unlockPartition(p *partition[Key, Value], growthBytes int64) {
	if growthBytes != 0 {
		t.sizeBytes.Add(growthBytes)
	}
	p.mutex.Unlock()
	t.budget.AddCacheBytes(growthBytes)
}

// Get returns the value of key.
func (c *Cache[Key, Value]) Get(key Key) (value Value, isFound bool) {
	p := c.lockPartition(key)
	index, isFound := p.indexes[key]
	if isFound {
		p.entries[index].lastRead = c.budget.EvictionClock()
		value = p.entries[index].value
	}
	p.mutex.Unlock()
	return value, isFound
}

// Put adds or replaces the value of key. If the value is too large to cache, it only deletes the old one.
func (c *Cache[Key, Value]) Put(key Key, value Value, sizeBytes int64) {
	p := c.lockPartition(key)
	index, isFound := p.indexes[key]
	if !isFound {
		index = p.appendEntry(key)
	}
	p.entries[index].value = value
	c.unlockPartition(p, c.resizeEntry(p, index, sizeBytes))
	runtime.KeepAlive(c)
}

// GetOrCreate returns the value of key. If there is none, it adds the result of create, which runs under a lock.
func (c *Cache[Key, Value]) GetOrCreate(key Key, sizeBytes int64, create func() Value) Value {
	p := c.lockPartition(key)
	index, isFound := p.indexes[key]
	if isFound {
		p.entries[index].lastRead = c.budget.EvictionClock()
		value := p.entries[index].value
		p.mutex.Unlock()
		return value
	}
	value := create()
	index = p.appendEntry(key)
	p.entries[index].value = value
	c.unlockPartition(p, c.resizeEntry(p, index, sizeBytes))
	runtime.KeepAlive(c)
	return value
}

// Resize records the new size of a value that was modified in place. It does nothing unless key still has that value.
func Resize[Key, Value comparable](c *Cache[Key, Value], key Key, value Value, sizeBytes int64) {
	p := c.lockPartition(key)
	var growthBytes int64
	index, isFound := p.indexes[key]
	if isFound && p.entries[index].value == value {
		growthBytes = c.resizeEntry(p, index, sizeBytes)
	}
	c.unlockPartition(p, growthBytes)
}

// Delete removes the value of key, if there is one.
func (c *Cache[Key, Value]) Delete(key Key) {
	p := c.lockPartition(key)
	var freedBytes int64
	index, isFound := p.indexes[key]
	if isFound {
		freedBytes = p.removeEntry(index)
	}
	c.unlockPartition(p, -freedBytes)
}

// All yields a copy of the entries, and holds no lock meanwhile. It does not count as reading them.
func (c *Cache[Key, Value]) All() iter.Seq2[Key, Value] {
	return func(yield func(Key, Value) bool) {
		for index := range c.partitions {
			p := &c.partitions[index]
			p.mutex.Lock()
			entries := slices.Clone(p.entries)
			p.mutex.Unlock()
			for _, current := range entries {
				if !yield(current.key, current.value) {
					return
				}
			}
		}
	}
}

// Clear removes all entries.
func (t *table[Key, Value]) Clear() {
	for index := range t.partitions {
		p := &t.partitions[index]
		p.mutex.Lock()
		var freedBytes int64
		for _, current := range p.entries {
			freedBytes += current.sizeBytes
		}
		p.indexes = nil
		p.entries = nil
		t.unlockPartition(p, -freedBytes)
	}
}

// SizeBytes returns the memory of all entries.
func (t *table[Key, Value]) SizeBytes() int64 { return t.sizeBytes.Load() }

// AffordableEntryBytes returns the size up to which a new entry is worth building, given what the caches may hold now.
func (t *table[Key, Value]) AffordableEntryBytes() int64 {
	return t.budget.CacheCapacityBytes() / maxEntryDivisor
}

// Evict implements memory.Evictor.
func (t *table[Key, Value]) Evict(sizeBytes, sparedSince int64) (totalBytes int64) {
	shareBytes := sizeBytes/int64(len(t.partitions)) + 1
	first := rand.IntN(len(t.partitions))
	for offset := 0; offset < len(t.partitions) && totalBytes < sizeBytes; offset++ {
		p := &t.partitions[(first+offset)%len(t.partitions)]
		p.mutex.Lock()
		var freedBytes int64
		for sparedCount := 0; freedBytes < shareBytes && len(p.entries) > 0 && sparedCount < maxSparedSamples; {
			index := rand.Int32N(int32(len(p.entries)))
			if p.entries[index].lastRead >= sparedSince {
				sparedCount++
			} else {
				sparedCount = 0
				freedBytes += p.removeEntry(index)
			}
		}
		t.unlockPartition(p, -freedBytes)
		totalBytes += freedBytes
	}
	return totalBytes
}

// resizeEntry returns the growth of the cache. It removes an entry that would displace a large part of all caches.
func (t *table[Key, Value]) resizeEntry(p *partition[Key, Value], index int32, sizeBytes int64) (growthBytes int64) {
	if sizeBytes > t.budget.LimitBytes(memory.Caches)/maxEntryDivisor {
		return -p.removeEntry(index)
	}
	resized := &p.entries[index]
	// The slice and the map are on average about two thirds full.
	sizeBytes += int64(unsafe.Sizeof(*resized)+unsafe.Sizeof(resized.key)+8) * 3 / 2
	growthBytes = sizeBytes - resized.sizeBytes
	resized.sizeBytes = sizeBytes
	return growthBytes
}

func (p *partition[Key, Value]) appendEntry(key Key) (index int32) {
	if p.indexes == nil {
		p.indexes = map[Key]int32{}
	}
	index = int32(len(p.entries))
	p.indexes[key] = index
	p.entries = append(p.entries, entry[Key, Value]{key: key})
	return index
}

// removeEntry moves the last entry to index, and returns the size of the removed one.
func (p *partition[Key, Value]) removeEntry(index int32) (freedBytes int64) {
	removed := p.entries[index]
	last := len(p.entries) - 1
	p.entries[index] = p.entries[last]
	p.indexes[p.entries[index].key] = index
	delete(p.indexes, removed.key)
	p.entries = slices.Delete(p.entries, last, last+1)
	if len(p.entries) < cap(p.entries)/4 { // Neither a slice nor a map shrinks by itself.
		p.entries = slices.Clone(p.entries)
		p.indexes = make(map[Key]int32, len(p.entries))
		for position, current := range p.entries {
			p.indexes[current.key] = int32(position)
		}
	}
	return removed.sizeBytes
}

// hashKey hashes a string directly, because maphash.Comparable allocates for one in a purego build.
func hashKey[K comparable](seed maphash.Seed, key K) uint64 {
	if text, isString := any(key).(string); isString {
		return maphash.String(seed, text)
	}
	return maphash.Comparable(seed, key)
}
