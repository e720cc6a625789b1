// Package blockcache reads one series at a time from the blocks of segments, and keeps what the next fields of
// the same source need of those blocks.
package blockcache

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

const (
	// maxCachedHeaderBytes bounds the decoded block headers that the fields of one source share, and maxDecodedBytes
	// the decoded fields of its further blocks.
	maxCachedHeaderBytes = 16 << 20
	maxDecodedBytes      = 16 << 20
	// maxIdleHeaderBytes bounds those that a recycled reader keeps.
	maxIdleHeaderBytes = 8 << 20
	// maxPrefetchBytes bounds one read of several columns. maxPrefetchWaste bounds its size over that of the selected ones.
	maxPrefetchBytes = 256 << 10
	maxPrefetchWaste = 4
	// windowBytes is the usual size of one read if the selected columns exceed maxPrefetchBytes.
	windowBytes = 16 << 10
)

// blockHeader is the decoded header of a block, and what later fields will need of it.
type blockHeader struct {
	columns    segment.ColumnSet
	timestamps timestampLists
	// One read fetches windowLength selected fields. The next is due at the field windowEnd.
	windowLength int
	windowEnd    row.FieldIndex

	// Slow fields that share the list of fast ones take less memory decoded than that list does.
	slowFields decodedFields
}

func (h *blockHeader) sumCapacity() int {
	return h.columns.SumCapacity() + h.timestamps.sumCapacity() + h.slowFields.sumCapacity()
}

// timestampLists holds the timestamp lists of a block. Each is empty until it is needed.
type timestampLists struct {
	lists        [][]int64 // Those past the length keep their buffers for reuse.
	decodedCount int       // The number of timestamps in lists.
}

func (t *timestampLists) reset() { t.lists, t.decodedCount = t.lists[:0], 0 }

// loadList returns the timestamps of the list of the column that has the given index.
func (t *timestampLists) loadList(reader *segment.Reader, columns *segment.ColumnSet, index int) (_ []int64, err error) {
	list := columns.FindList(index)
	for count := len(t.lists); count <= list; count++ {
		t.lists = slices.Grow(t.lists, 1)[:count+1]
		t.lists[count] = t.lists[count][:0]
	}
	if len(t.lists[list]) == 0 {
		t.lists[list], err = reader.ReadTimestamps(t.lists[list], columns, list)
		t.decodedCount += len(t.lists[list])
	}
	return t.lists[list], err
}

func (t *timestampLists) sumCapacity() (sizeBytes int) {
	for _, list := range t.lists[:cap(t.lists)] {
		sizeBytes += 8 * cap(list)
	}
	return sizeBytes
}

type headerKey struct {
	reader *segment.Reader
	offset int64
}

// Cache shares headers between the fields of one source, which are read one after the other. Between two
// calls of Reset, each segment.Reader must stay on one file.
type Cache struct {
	enabled   bool
	fields    []row.FieldIndex // The selected ones, ascending.
	sizeBytes int              // Of the headers in use.
	byKey     map[headerKey]*blockHeader
	storage   []*blockHeader // The first len(byKey) are in use.

	// The blocks that byKey has no room for, and the memory of their decoded fields.
	uncachedBlocks map[headerKey]*uncachedBlock
	lastUncached   *uncachedBlock
	decodedBytes   int
	scratch        decodedFields
}

// Reset starts a source, of which the given fields are read.
func (c *Cache) Reset(fields []row.FieldIndex) {
	c.fields = append(c.fields[:0], fields...)
	slices.Sort(c.fields)
	c.enabled = len(fields) > 1
	c.sizeBytes = 0
	if c.byKey == nil {
		c.byKey = map[headerKey]*blockHeader{}
	}
	clear(c.byKey)
	c.dropUncachedBlocks()
}

// Fields returns the fields of the last Reset in ascending order. They must not be modified.
func (c *Cache) Fields() []row.FieldIndex { return c.fields }

// Trim bounds the memory of an idle cache.
func (c *Cache) Trim() {
	clear(c.byKey)
	c.dropUncachedBlocks()
	sizeBytes := 0
	for index, header := range c.storage {
		sizeBytes += header.sumCapacity()
		if sizeBytes > maxIdleHeaderBytes {
			c.storage = slices.Delete(c.storage, index, len(c.storage))
			return
		}
	}
}

// SumCapacity returns the bytes of memory that its buffers hold.
func (c *Cache) SumCapacity() (sizeBytes int) {
	for _, header := range c.storage {
		sizeBytes += header.sumCapacity()
	}
	return sizeBytes + uncachedBlockBytes*len(c.uncachedBlocks) + c.decodedBytes + c.scratch.sumCapacity()
}

// HoldsField reports whether the cache has the column of field in the block at extent, or knows that there is none.
func (c *Cache) HoldsField(reader *segment.Reader, extent segment.Extent, field row.FieldIndex) bool {
	key := headerKey{reader, extent.Offset}
	selectedIndex, isSelected := slices.BinarySearch(c.fields, field)
	if header := c.byKey[key]; header != nil {
		index, found := header.columns.FindField(field)
		return !found || header.columns.IsPrefetched(index) || isSelected && header.slowFields.containsField(selectedIndex)
	}
	block := c.uncachedBlocks[key]
	return block != nil && isSelected && block.decoded.containsField(selectedIndex)
}

// load returns the header at extent, or nil if the cache is full. It decodes into fallback if the cache is disabled. Otherwise it
// fetches the selected columns from field on with few reads.
func (c *Cache) load(reader *segment.Reader, extent segment.Extent, field row.FieldIndex, fallback *blockHeader) (*blockHeader, error) {
	header := fallback
	key := headerKey{reader, extent.Offset}
	if c.expectsUncached(key) {
		return nil, nil
	}
	if c.enabled {
		if cached := c.byKey[key]; cached != nil {
			return cached, c.advanceWindow(reader, cached, field)
		}
		if c.sizeBytes >= maxCachedHeaderBytes {
			return nil, nil
		}
		if len(c.storage) == len(c.byKey) {
			c.storage = append(c.storage, new(blockHeader))
		}
		header = c.storage[len(c.byKey)]
	}
	header.timestamps.reset()
	header.slowFields.reset(0)
	if err := reader.ReadColumnSet(&header.columns, extent, c.fields[len(c.fields)-1]); err != nil || header == fallback {
		return header, err
	}
	first, _ := slices.BinarySearch(c.fields, field)
	header.windowLength, header.windowEnd = len(c.fields)-first, field
	if span, _ := header.columns.LocateFields(c.fields[first:]); span.Length > maxPrefetchBytes {
		header.windowLength = 1 + int(int64(header.windowLength)*windowBytes/span.Length)
	}
	if err := c.advanceWindow(reader, header, field); err != nil {
		return nil, err
	}
	c.byKey[key], c.sizeBytes = header, c.sizeBytes+header.columns.EstimateDecodedBytes()
	return header, nil
}

// advanceWindow fetches the next selected columns from field on with one read, if that is due and they are most of those bytes.
func (c *Cache) advanceWindow(reader *segment.Reader, header *blockHeader, field row.FieldIndex) error {
	if field < header.windowEnd {
		return nil
	}
	first, _ := slices.BinarySearch(c.fields, field)
	window := c.fields[first:min(first+header.windowLength, len(c.fields))]
	if len(window) == 0 {
		return nil
	}
	header.windowEnd = window[len(window)-1] + 1
	if span, selectedBytes := header.columns.LocateFields(window); span.Length <= min(maxPrefetchBytes, maxPrefetchWaste*selectedBytes) {
		return reader.Prefetch(&header.columns, span)
	}
	return nil
}
