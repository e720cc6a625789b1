package ingest

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// hashSeed keeps clients from predicting the slots of in-memory hash tables.
var hashSeed = rand.Uint64()

// sourceHash identifies one spelling of a source: the text of a line up to its
// fields, or the labels of a remote write series. The cache keeps no text; among
// 20 million spellings the probability of a collision is below 10^-24.
type sourceHash xxh3.Uint128

// namespace separates the sourceHashes of different buckets and protocols.
type namespace xxh3.Uint128

func newNamespace(protocol Protocol, bucket []byte) namespace {
	return namespace(xxh3.Hash128Seed(bucket, hashSeed+uint64(protocol)<<32))
}

func (n namespace) hashSource(spelling []byte) sourceHash {
	hash := xxh3.Hash128(spelling)
	return sourceHash{Hi: hash.Hi ^ n.Hi, Lo: hash.Lo ^ n.Lo}
}

// cachedSource is the content of a cacheEntry.
type cachedSource struct {
	layout      *layout // Nil if the source is not cached.
	id          row.SourceID
	keyHash     uint64 // The row.HashName of the source key.
	destination sharding.Destination
	epoch       sharding.Epoch
}

// cacheEntry holds one spelling. Writers store target before location, and readers load them in the opposite
// order. So a reader may pair an old epoch with new IDs, which the leader refuses, but never the reverse.
type cacheEntry struct {
	hash     sourceHash
	keyHash  uint64
	location atomic.Uint64 // Generation, shard (16 bits each) and epoch.
	target   atomic.Uint64 // Source ID and layout ID.
}

// entryNumber counts entries in the order of their first lines, from 1. Gateways repeat
// that order, so the next number predicts the next line's entry, and memory is read in sequence.
type entryNumber uint32

const chunkEntries = 128

// entryChunk never moves. It holds no pointers, so the garbage collector does not scan it.
type entryChunk [chunkEntries]cacheEntry

// cacheTable is an open-addressing table without deletions. A slot holds a tag and an entryNumber, or 0.
type cacheTable []atomic.Uint64

func (h sourceHash) computeTag() uint64 { return h.Lo * (hashSeed | 1) >> 32 }

func (t cacheTable) findFirstIndex(tag uint64) int { return int(tag * uint64(len(t)) >> 32) }

// findTag returns the next slot from index on that has tag or is empty.
func (t cacheTable) findTag(tag uint64, index int) (foundIndex int, number entryNumber) {
	for ; ; index++ {
		if index == len(t) {
			index = 0
		}
		if slot := t[index].Load(); slot == 0 || slot>>32 == tag {
			return index, entryNumber(slot)
		}
	}
}

func (t cacheTable) insertSlot(slot uint64) {
	index := t.findFirstIndex(slot >> 32)
	for t[index].Load() != 0 {
		index = (index + 1) % len(t)
	}
	t[index].Store(slot)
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
	tables     [tableCount]atomic.Pointer[cacheTable]
	chunks     atomic.Pointer[[]*entryChunk]
	lastNumber atomic.Uint32                            // Stored after the entry and its chunk.
	layouts    atomic.Pointer[[]atomic.Pointer[layout]] // By ID. An ID is never reused.

	mutex               sync.Mutex // Serializes writers, and guards the fields below.
	entryCounts         [tableCount]int
	layoutCount         uint32
	layoutsByHash       map[xxh3.Uint128]*layout
	dictionaryByHash    map[xxh3.Uint128]*dictionary
	dictionaryByNameSet map[uint64]*dictionary // The best known order of each set of names.
	merger              layoutMerger
	describedIndexes    []row.FieldIndex // The scratch memory of acquireDescribedLayout.
	keys                [][]byte         // The source keys of the entries, in their order, each after its length.
	limitBytes          int64
	fullSince           time.Time
	usedBytes           atomic.Int64
}

func newSourceCache(limitBytes int64) *sourceCache {
	cache := &sourceCache{
		layoutsByHash:       map[xxh3.Uint128]*layout{},
		dictionaryByHash:    map[xxh3.Uint128]*dictionary{},
		dictionaryByNameSet: map[uint64]*dictionary{},
		limitBytes:          limitBytes,
	}
	for index := range cache.tables {
		table := make(cacheTable, 8)
		cache.tables[index].Store(&table)
	}
	cache.chunks.Store(&[]*entryChunk{new(entryChunk)})
	layouts := make([]atomic.Pointer[layout], 16)
	cache.layouts.Store(&layouts)
	return cache
}

func (c *sourceCache) selectTable(hash sourceHash) cacheTable {
	return *c.tables[hash.Hi%tableCount].Load()
}

func (c *sourceCache) locateEntry(number entryNumber) *cacheEntry {
	return &(*c.chunks.Load())[number/chunkEntries][number%chunkEntries]
}

// findNumber returns the number of the entry of hash, or 0.
func (c *sourceCache) findNumber(hash sourceHash) (number entryNumber) {
	table := c.selectTable(hash)
	tag := hash.computeTag()
	for index := table.findFirstIndex(tag); ; index++ {
		index, number = table.findTag(tag, index)
		if number == 0 || c.locateEntry(number).hash == hash {
			return number
		}
	}
}

// readSource returns the content of an entry, or nothing for the number 0.
func (c *sourceCache) readSource(number entryNumber) cachedSource {
	if number == 0 {
		return cachedSource{}
	}
	entry := c.locateEntry(number)
	destination, epoch := decodeLocation(entry.location.Load())
	target := entry.target.Load()
	return cachedSource{layout: (*c.layouts.Load())[uint32(target)].Load(), id: row.SourceID(target >> 32), keyHash: entry.keyHash, destination: destination, epoch: epoch}
}

func decodeLocation(location uint64) (sharding.Destination, sharding.Epoch) {
	return sharding.Destination{Shard: topology.ShardID(uint16(location >> 32)), Generation: sharding.DirectoryEpoch(location >> 48)}, uint32(location)
}

// storeSource replaces the entry with the given number, or for 0 adds one for hash. The
// caller holds mutex, and passes on one reference to source.layout.
func (c *sourceCache) storeSource(number entryNumber, hash sourceHash, source cachedSource) {
	target := uint64(source.id)<<32 | uint64(source.layout.id)
	location := uint64(source.destination.Generation)<<48 | uint64(source.destination.Shard)<<32 | uint64(source.epoch)
	if number != 0 {
		entry := c.locateEntry(number)
		previous := entry.target.Swap(target)
		entry.location.Store(location)
		c.releaseLayout((*c.layouts.Load())[uint32(previous)].Load())
		return
	}
	number = entryNumber(c.lastNumber.Load() + 1)
	if number%chunkEntries == 0 {
		c.chunks.Store(new(append(*c.chunks.Load(), new(entryChunk)))) // Readers never index beyond their own length.
		c.usedBytes.Add(int64(unsafe.Sizeof(entryChunk{})))
	}
	entry := c.locateEntry(number)
	entry.hash = hash
	entry.keyHash = source.keyHash
	entry.target.Store(target)
	entry.location.Store(location)
	c.lastNumber.Store(uint32(number))
	tableIndex := hash.Hi % tableCount
	c.entryCounts[tableIndex]++
	if c.entryCounts[tableIndex]*4 > len(c.selectTable(hash))*3 {
		c.growTable(tableIndex)
	}
	c.selectTable(hash).insertSlot(hash.computeTag()<<32 | uint64(number))
}

func (c *sourceCache) growTable(tableIndex uint64) {
	previous := *c.tables[tableIndex].Load()
	grown := make(cacheTable, 2*len(previous))
	for index := range previous {
		if slot := previous[index].Load(); slot != 0 {
			grown.insertSlot(slot)
		}
	}
	c.tables[tableIndex].Store(&grown)
	c.usedBytes.Add(8 * int64(len(previous)))
}

// acquireLayout returns a reference to the layout that gives the slots of names these indexes. The caller holds mutex.
func (c *sourceCache) acquireLayout(names *dictionary, indexes []row.FieldIndex) *layout {
	hash := xxh3.Hash128Seed(unsafe.Slice((*byte)(unsafe.Pointer(&indexes[0])), len(indexes)*int(unsafe.Sizeof(indexes[0]))), names.hash.Lo)
	hash.Hi ^= names.hash.Hi
	shared := c.layoutsByHash[hash]
	if shared == nil {
		names.references++
		shared = &layout{
			dictionary: names, nameList: names.nameList, indexes: slices.Clone(indexes), fieldSetHash: names.hashFields(indexes), id: c.layoutCount, hash: hash,
		}
		c.layoutsByHash[hash] = shared
		c.registerLayout(shared)
	}
	shared.references++
	return shared
}

// acquireMergedLayout returns a reference to the layout of c.merger. The caller holds mutex.
func (c *sourceCache) acquireMergedLayout() *layout {
	merged := c.merger.collectFields()
	hash := xxh3.Hash128(merged.identity)
	names := c.dictionaryByHash[hash]
	if names == nil {
		names = newDictionary(merged.text(), merged.ends)
		names.hash = hash
		c.dictionaryByHash[hash] = names
		c.usedBytes.Add(names.sizeBytes())
	}
	return c.acquireLayout(names, merged.indexes)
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
	released.references--
	if released.references > 0 {
		return
	}
	delete(c.layoutsByHash, released.hash)
	(*c.layouts.Load())[released.id].Store(nil)
	c.usedBytes.Add(-released.sizeBytes())
	names := released.dictionary
	names.references--
	if names.references == 0 {
		delete(c.dictionaryByHash, names.hash)
		if c.dictionaryByNameSet[names.nameSet] == names {
			delete(c.dictionaryByNameSet, names.nameSet)
		}
		c.usedBytes.Add(-names.sizeBytes())
	}
}
