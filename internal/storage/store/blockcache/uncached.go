package blockcache

import (
	"slices"
	"unsafe"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/prefetch"
)

const (
	// uncachedBlockBytes estimates an uncachedBlock and its map entry.
	uncachedBlockBytes = 256
	// maxUncachedBlocks bounds their number.
	maxUncachedBlocks = maxDecodedBytes / 2 / uncachedBlockBytes
	// maxBlockDecodedBytes bounds the share of one, and thus Cache.scratch.
	maxBlockDecodedBytes = 256 << 10
	// A column with minLongColumnValues is decoded alone, because a copy of it costs more than its timestamps.
	minLongColumnValues = 512
	// minDecodedFields is the least number of fields whose header entries are read for uncachedBlock.decoded.
	minDecodedFields = 64
)

// uncachedBlock is the state of a block whose header the cache has no room for. The next fields resume the parsing of that header,
// and as many of them as fit the block's share of maxDecodedBytes are decoded at once, with one decoding of the timestamps.
type uncachedBlock struct {
	key        headerKey
	next       *uncachedBlock // The block that was read after it last time, or nil.
	position   segment.HeaderPosition
	firstIndex int // The index of the selected field for which position was advanced.
	decoded    decodedFields
}

func (c *Cache) dropUncachedBlocks() {
	c.uncachedBlocks, c.lastUncached, c.decodedBytes, c.scratch = nil, nil, 0, decodedFields{}
}

// expectsUncached reports whether key is that of the block that followed the last uncached one before. Each field reads the blocks
// in the same order, so that spares it two lookups in maps that exceed the processor's cache.
func (c *Cache) expectsUncached(key headerKey) bool {
	return c.lastUncached != nil && c.lastUncached.next != nil && c.lastUncached.next.key == key
}

// findUncached returns the block with key, or nil, and starts to load what the selected field with the given index needs of the next ones.
func (c *Cache) findUncached(key headerKey, index int) *uncachedBlock {
	if c.expectsUncached(key) {
		c.lastUncached = c.lastUncached.next
	} else if block := c.uncachedBlocks[key]; block == nil {
		return nil
	} else {
		if c.lastUncached != nil {
			c.lastUncached.next = block
		}
		c.lastUncached = block
	}
	if first := c.lastUncached.next; first != nil {
		first.decoded.prefetchReadings(index)
		if second := first.next; second != nil {
			second.decoded.prefetchEnd(index)
			prefetch.Bytes(unsafe.Pointer(second.next), int(unsafe.Sizeof(*second)))
		}
	}
	return c.lastUncached
}

// readUncachedBlock is readColumn for a block whose header the cache has no room for.
func (s *Series) readUncachedBlock(cache *Cache, reader *segment.Reader, extent segment.Extent) error {
	key := headerKey{reader, extent.Offset}
	current, isSelected := slices.BinarySearch(cache.fields, s.Field)
	block := cache.findUncached(key, current)
	if block != nil && isSelected && s.setDecodedField(&block.decoded, current) {
		return nil
	}
	// A block's share is unknown during the first field, which finds the blocks. Fields out of order would discard the decoded ones.
	decodesAhead := block != nil && isSelected && current > block.firstIndex
	if block == nil && isSelected && len(cache.uncachedBlocks) < maxUncachedBlocks {
		if cache.uncachedBlocks == nil {
			cache.uncachedBlocks = map[headerKey]*uncachedBlock{}
		}
		cache.uncachedBlocks[key] = &uncachedBlock{key: key, firstIndex: current}
	}
	s.header.timestamps.reset()
	var err error
	if decodesAhead {
		err = s.decodeNextFields(cache, reader, extent, block, current)
	} else {
		err = reader.ReadColumnRange(&s.header.columns, extent, &segment.HeaderPosition{}, s.Field, s.Field)
	}
	if err != nil || decodesAhead && s.setDecodedField(&block.decoded, current) {
		return err
	}
	return s.decodeColumn(cache, reader, &s.header)
}

// decodeNextFields replaces block.decoded with the selected fields from the index current on, and leaves their entries in s.header.
func (s *Series) decodeNextFields(cache *Cache, reader *segment.Reader, extent segment.Extent, block *uncachedBlock, current int) error {
	fields := cache.fields[current:]
	fields = fields[:min(len(fields), max(minDecodedFields, 4*len(block.decoded.ends)))]
	block.firstIndex = current
	if err := reader.ReadColumnRange(&s.header.columns, extent, &block.position, fields[0], fields[len(fields)-1]); err != nil {
		return err
	}
	if index, found := s.header.columns.FindField(s.Field); found && s.header.columns.CountMinValues(index) >= minLongColumnValues {
		return nil
	}
	otherBytes := cache.decodedBytes - block.decoded.sumCapacity()
	totalBytes := maxDecodedBytes - uncachedBlockBytes*len(cache.uncachedBlocks)
	maxBytes := min(totalBytes/len(cache.uncachedBlocks), totalBytes-otherBytes, maxBlockDecodedBytes)
	cache.scratch.reset(current)
	if err := s.decodeFields(&cache.scratch, reader, &s.header.columns, fields, maxBytes); err != nil {
		return err
	}
	// A quarter more than the share allows for the allocator's size classes.
	if block.decoded.copyFrom(&cache.scratch); block.decoded.sumCapacity() > maxBytes+maxBytes/4 {
		block.decoded = decodedFields{}
		block.decoded.copyFrom(&cache.scratch)
	}
	cache.decodedBytes = otherBytes + block.decoded.sumCapacity()
	return nil
}
