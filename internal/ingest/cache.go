package ingest

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

// hashSeed keeps clients from predicting the slots of in-memory hash tables.
var hashSeed = rand.Uint64()

// sourceHash identifies one spelling of a source: the text of a line up to its
// fields, or the labels of a remote write series. The cache keeps no text; among
// 20 million spellings the probability of a collision is below 10^-24. Lo is never 0.
type sourceHash xxh3.Uint128

// namespace separates the sourceHashes of different buckets and protocols.
type namespace xxh3.Uint128

func newNamespace(protocol Protocol, bucket []byte) namespace {
	return namespace(xxh3.Hash128Seed(bucket, hashSeed+uint64(protocol)<<32))
}

func (n namespace) hashSource(spelling []byte) sourceHash {
	hash := xxh3.Hash128(spelling)
	return sourceHash{Hi: hash.Hi ^ n.Hi, Lo: hash.Lo ^ n.Lo | 1}
}

// cachedSource is what a line needs to become a numbered row.
type cachedSource struct {
	layout *layout // Nil if the source is not cached.
	id     row.SourceID
	shard  topology.ShardID
	epoch  uint32
}

// cacheEntry is one slot of a cacheTable. Writers store the words in the order
// target, location, hashLow, and readers load them in the opposite order. So a reader
// may pair an old epoch with new IDs, which the leader refuses, but never the reverse.
type cacheEntry struct {
	hashLow  atomic.Uint64 // 0 if the slot is empty.
	hashHigh uint64
	location atomic.Uint64 // Shard and epoch.
	target   atomic.Uint64 // Source ID and layout ID.
}

const cacheEntryBytes = 32

// cacheTable is an open-addressing table without deletions. It holds no pointers,
// so the garbage collector does not scan it.
type cacheTable []cacheEntry

func (t cacheTable) findFirstIndex(hash sourceHash) int {
	return int((hash.Lo * (hashSeed | 1) >> 32) * uint64(len(t)) >> 32)
}

// findIndex returns the index of the entry of hash, or of the empty one where it belongs.
func (t cacheTable) findIndex(hash sourceHash) (index int, found bool) {
	for index = t.findFirstIndex(hash); ; index++ {
		if index == len(t) {
			index = 0
		}
		entry := &t[index]
		low := entry.hashLow.Load()
		if low == 0 || (low == hash.Lo && entry.hashHigh == hash.Hi) {
			return index, low != 0
		}
	}
}

const (
	// tableCount tables grow independently, so one rehash moves few entries.
	tableCount = 256
	// fullCacheLifetime is how long a full cache serves its sources before an empty
	// one replaces it. Evicting on every miss would never hit, because gateways
	// cycle through their sources.
	fullCacheLifetime = 5 * time.Minute
)

// sourceCache maps spellings of sources to committed IDs. Readers take no lock and
// write nothing. A miss is always safe: the row then carries its names.
type sourceCache struct {
	tables  [tableCount]atomic.Pointer[cacheTable]
	layouts atomic.Pointer[[]atomic.Pointer[layout]] // By ID. An ID is never reused.

	mutex            sync.Mutex // Serializes writers, and guards the fields below.
	entryCounts      [tableCount]int
	layoutCount      uint32
	layoutsByHash    map[xxh3.Uint128]*layout
	dictionaryByHash map[xxh3.Uint128]*dictionary
	merger           layoutMerger
	limitBytes       int64
	fullSince        time.Time
	usedBytes        atomic.Int64
}

func newSourceCache(limitBytes int64) *sourceCache {
	cache := &sourceCache{
		layoutsByHash:    map[xxh3.Uint128]*layout{},
		dictionaryByHash: map[xxh3.Uint128]*dictionary{},
		limitBytes:       limitBytes,
	}
	for index := range cache.tables {
		table := make(cacheTable, 8)
		cache.tables[index].Store(&table)
	}
	layouts := make([]atomic.Pointer[layout], 16)
	cache.layouts.Store(&layouts)
	return cache
}

// touchEntry loads the memory that findSource will need, with no branch that depends on it.
func (c *sourceCache) touchEntry(hash sourceHash) {
	table := *c.tables[hash.Hi%tableCount].Load()
	index := table.findFirstIndex(hash)
	table[index].hashLow.Load()
	table[min(index+2, len(table)-1)].hashLow.Load()
}

func (c *sourceCache) findSource(hash sourceHash) cachedSource {
	table := *c.tables[hash.Hi%tableCount].Load()
	index, found := table.findIndex(hash)
	if !found {
		return cachedSource{}
	}
	location := table[index].location.Load()
	target := table[index].target.Load()
	return cachedSource{
		layout: (*c.layouts.Load())[uint32(target)].Load(),
		id:     row.SourceID(target >> 32),
		shard:  topology.ShardID(location >> 32),
		epoch:  uint32(location),
	}
}

// storeSource inserts or replaces the entry of hash. The caller holds mutex, and
// passes on one reference to source.layout.
func (c *sourceCache) storeSource(hash sourceHash, source cachedSource) {
	tableIndex := hash.Hi % tableCount
	if c.entryCounts[tableIndex]*4 >= len(*c.tables[tableIndex].Load())*3 {
		c.growTable(tableIndex)
	}
	table := *c.tables[tableIndex].Load()
	index, found := table.findIndex(hash)
	entry := &table[index]
	previous := entry.target.Swap(uint64(source.id)<<32 | uint64(source.layout.id))
	entry.location.Store(uint64(source.shard)<<32 | uint64(source.epoch))
	if found {
		c.releaseLayout((*c.layouts.Load())[uint32(previous)].Load())
		return
	}
	entry.hashHigh = hash.Hi
	entry.hashLow.Store(hash.Lo)
	c.entryCounts[tableIndex]++
}

func (c *sourceCache) growTable(tableIndex uint64) {
	previous := *c.tables[tableIndex].Load()
	grown := make(cacheTable, len(previous)*3/2)
	for index := range previous {
		if low := previous[index].hashLow.Load(); low != 0 {
			grownIndex, _ := grown.findIndex(sourceHash{Hi: previous[index].hashHigh, Lo: low})
			copy(grown[grownIndex:], previous[index:index+1])
		}
	}
	c.tables[tableIndex].Store(&grown)
	c.usedBytes.Add(int64(len(grown)-len(previous)) * cacheEntryBytes)
}

// acquireLayout returns a reference to the layout of merged. The caller holds mutex.
func (c *sourceCache) acquireLayout(merged *mergedFields) *layout {
	hash := xxh3.Hash128(merged.identity)
	shared := c.layoutsByHash[hash]
	if shared == nil {
		shared = &layout{
			dictionary: c.acquireDictionary(merged),
			indexes:    append([]row.FieldIndex(nil), merged.indexes...),
			id:         c.layoutCount,
			hash:       hash,
		}
		c.layoutsByHash[hash] = shared
		c.registerLayout(shared)
	}
	shared.references++
	return shared
}

func (c *sourceCache) acquireDictionary(merged *mergedFields) *dictionary {
	hash := xxh3.Hash128(merged.identity[:merged.namesIdentityBytes])
	shared := c.dictionaryByHash[hash]
	if shared == nil {
		shared = newDictionary(merged.text(), merged.ends)
		shared.hash = hash
		c.dictionaryByHash[hash] = shared
		c.usedBytes.Add(shared.sizeBytes())
	}
	shared.references++
	return shared
}

func (c *sourceCache) registerLayout(created *layout) {
	layouts := *c.layouts.Load()
	if int(created.id) == len(layouts) {
		grown := make([]atomic.Pointer[layout], 2*len(layouts))
		copy(grown, layouts)
		c.layouts.Store(&grown)
		c.usedBytes.Add(int64(8 * len(layouts)))
	}
	(*c.layouts.Load())[created.id].Store(created)
	c.layoutCount++
	c.usedBytes.Add(created.sizeBytes())
}

func (c *sourceCache) releaseLayout(released *layout) {
	if released.references--; released.references > 0 {
		return
	}
	delete(c.layoutsByHash, released.hash)
	(*c.layouts.Load())[released.id].Store(nil)
	c.usedBytes.Add(-released.sizeBytes())
	names := released.dictionary
	if names.references--; names.references == 0 {
		delete(c.dictionaryByHash, names.hash)
		c.usedBytes.Add(-names.sizeBytes())
	}
}
