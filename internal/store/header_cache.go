package store

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

const (
	// maxCachedHeaderBytes bounds the decoded block headers that the fields of one source share.
	maxCachedHeaderBytes = 32 << 20
	// maxIdleHeaderBytes bounds those that a recycled reader keeps.
	maxIdleHeaderBytes = 8 << 20
	// maxPrefetchBytes bounds one read of several columns. maxPrefetchWaste bounds its size over that of the selected ones.
	maxPrefetchBytes = 256 << 10
	maxPrefetchWaste = 4
	// A block has slow fields if it has this many rows per byte of the selected columns that are left.
	minRowsPerSlowByte = 2
)

// blockHeader is the decoded header of a block, and what later fields will need of it.
type blockHeader struct {
	columns    segment.ColumnSet
	timestamps []int64 // Empty until needed.

	// The slow fields of a fast source take less memory decoded than the block's timestamps do. slowEnds[i]
	// is the end of the readings of the selected field with the index firstSlowField+i.
	firstSlowField int
	slowEnds       []int
	slowTimestamps []int64
	slowValues     codec.Column
}

func (h *blockHeader) sumCapacity() int {
	return h.columns.SumCapacity() + 8*(cap(h.timestamps)+cap(h.slowEnds)) + 17*cap(h.slowTimestamps) + cap(h.slowValues.Text)
}

type headerKey struct {
	rank   int
	offset int64
}

// headerCache shares headers between the fields of one source, which are read one after the other.
type headerCache struct {
	enabled   bool
	fields    []row.FieldIndex // The selected ones, ascending.
	sizeBytes int              // Of the headers in use.
	byKey     map[headerKey]*blockHeader
	storage   []*blockHeader // The first len(byKey) are in use.
}

func (h *headerCache) reset(fields []row.FieldIndex) {
	h.fields = append(h.fields[:0], fields...)
	slices.Sort(h.fields)
	h.enabled = len(fields) > 1
	h.sizeBytes = 0
	if h.byKey == nil {
		h.byKey = map[headerKey]*blockHeader{}
	}
	clear(h.byKey)
}

// trim bounds the memory of an idle cache.
func (h *headerCache) trim() {
	clear(h.byKey)
	sizeBytes := 0
	for index, header := range h.storage {
		sizeBytes += header.sumCapacity()
		if sizeBytes > maxIdleHeaderBytes {
			h.storage = slices.Delete(h.storage, index, len(h.storage))
			return
		}
	}
}

// load returns the header at extent. It decodes into fallback if the cache is disabled or full. Otherwise it
// fetches the selected columns from field on with one read, if they are most of those bytes.
func (h *headerCache) load(source *fragment, extent segment.Extent, field row.FieldIndex, fallback *blockHeader) (*blockHeader, error) {
	header := fallback
	key := headerKey{source.rank, extent.Offset}
	if h.enabled {
		if cached := h.byKey[key]; cached != nil {
			return cached, nil
		}
		if h.sizeBytes < maxCachedHeaderBytes {
			if len(h.storage) == len(h.byKey) {
				h.storage = append(h.storage, new(blockHeader))
			}
			header = h.storage[len(h.byKey)]
		}
	}
	header.timestamps = header.timestamps[:0]
	header.slowEnds = header.slowEnds[:0]
	if err := source.reader.ReadColumnSet(&header.columns, extent, h.fields[len(h.fields)-1]); err != nil || header == fallback {
		return header, err
	}
	first, _ := slices.BinarySearch(h.fields, field)
	if span, selectedBytes := header.columns.LocateFields(h.fields[first:]); span.Length <= min(maxPrefetchBytes, maxPrefetchWaste*selectedBytes) {
		if err := source.reader.Prefetch(&header.columns, span); err != nil {
			return nil, err
		}
	}
	h.byKey[key], h.sizeBytes = header, h.sizeBytes+header.columns.EstimateDecodedBytes()
	return header, nil
}

// readColumn makes the field's readings in a block the current ones. There may be none.
func (c *cursor) readColumn(extent segment.Extent) error {
	cache := &c.reader.headers
	header, err := cache.load(c.fragment, extent, c.field, &c.header)
	if err != nil {
		return err
	}
	index, found := header.columns.FindField(c.field)
	if !found {
		return nil
	}
	if header != &c.header && len(c.reader.tombstones) == 0 {
		if isServed, err := c.readSlowField(header); isServed || err != nil {
			return err
		}
	}
	if len(header.timestamps) == 0 {
		header.timestamps, err = c.fragment.reader.ReadTimestamps(header.timestamps, &header.columns)
		if err != nil {
			return err
		}
		if header != &c.header {
			cache.sizeBytes += 8 * len(header.timestamps)
		}
	}
	if start, end := segment.FindRows(header.timestamps, c.times); start == end {
		return nil
	}
	if err = c.fragment.reader.ReadColumn(&c.column, &header.columns, index); err == nil {
		c.setColumn(&c.column, header.timestamps)
	}
	return err
}

// readSlowField serves the cursor's field from the header's slow fields, which it decodes if that is worthwhile.
func (c *cursor) readSlowField(header *blockHeader) (isServed bool, err error) {
	fields := c.reader.headers.fields
	current, isSelected := slices.BinarySearch(fields, c.field)
	if !isSelected {
		return false, nil
	}
	if len(header.slowEnds) == 0 {
		if len(header.timestamps) > 0 {
			return false, nil
		}
		if _, selectedBytes := header.columns.LocateFields(fields[current:]); minRowsPerSlowByte*selectedBytes > int64(header.columns.RowCount()) {
			return false, nil
		}
		if isDecoded, err := c.decodeSlowFields(header, current); !isDecoded {
			return false, err
		}
	}
	current -= header.firstSlowField
	if current < 0 {
		return false, nil
	}
	start := 0
	end := header.slowEnds[current]
	if current > 0 {
		start = header.slowEnds[current-1]
	}
	all := &header.slowValues
	c.slowValues = codec.Column{Kinds: all.Kinds[start:end], Bits: all.Bits[start:end], Text: all.Text}
	c.timestamps = header.slowTimestamps[start:end]
	c.values = &c.slowValues
	return true, nil
}

// decodeSlowFields decodes the selected fields from the index first on, unless they have values for over half of the rows.
func (c *cursor) decodeSlowFields(header *blockHeader, first int) (isDecoded bool, err error) {
	reader, cache := c.fragment.reader, &c.reader.headers
	c.header.timestamps, err = reader.ReadTimestamps(c.header.timestamps, &header.columns)
	if err != nil {
		return false, err
	}
	header.firstSlowField = first
	header.slowTimestamps = header.slowTimestamps[:0]
	header.slowValues.Reset()
	for _, field := range cache.fields[first:] {
		if index, found := header.columns.FindField(field); found {
			if err = reader.ReadColumn(&c.column, &header.columns, index); err != nil || len(header.slowTimestamps)+c.column.Values.Len() > len(c.header.timestamps)/2 {
				header.slowEnds, header.timestamps = header.slowEnds[:0], append(header.timestamps, c.header.timestamps...)
				cache.sizeBytes += 8 * len(header.timestamps)
				return false, err
			}
			header.slowTimestamps = append(header.slowTimestamps, c.column.SelectTimestamps(c.header.timestamps, &c.timestampBuffer)...)
			header.slowValues.AppendRange(&c.column.Values, 0, c.column.Values.Len())
		}
		header.slowEnds = append(header.slowEnds, len(header.slowTimestamps))
	}
	cache.sizeBytes += 8*len(header.slowEnds) + 17*len(header.slowTimestamps) + len(header.slowValues.Text)
	return true, nil
}
