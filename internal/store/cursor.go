package store

import (
	"math"
	"slices"
	"sort"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

// cursor walks one series in one fragment. It skips deleted readings, and only moves forward.
type cursor struct {
	reader   *Reader
	fragment *fragment
	field    row.FieldIndex
	times    row.TimeRange
	output   sink
	deleted  []row.TimeRange

	head int64 // The timestamp of the next reading, unless done.
	done bool

	// The readings of the block before nextBlock. Those before position have been passed.
	nextBlock  int
	blockCount int // Of a segment.
	timestamps []int64
	values     *codec.Column
	position   int

	header          blockHeader
	column          segment.Column
	slowValues      codec.Column // Aliases memory of a blockHeader.
	timestampBuffer []int64
}

func (c *cursor) reset(reader *Reader, source *fragment, field row.FieldIndex, times row.TimeRange, output sink) {
	c.reader, c.fragment, c.field, c.times, c.output = reader, source, field, times, output
	c.deleted = reader.appendDeleted(c.deleted[:0], field, source.cleanedIndex)
	c.done = false
	c.nextBlock = 0
	c.timestamps = nil
	c.position = 0
	if source.reader != nil {
		c.blockCount = source.index.CountBlocks(field)
	}
}

// maxCachedBlockBytes limits the blocks whose columns are cached. Only a source's sole block qualifies, as in
// recent segments, so that a scan of history does not evict them.
const maxCachedBlockBytes = 256 << 10

// loadBlock makes the field's readings in a block the current ones. There may be none.
func (c *cursor) loadBlock(index int) (err error) {
	c.timestamps = nil
	c.position = 0
	switch {
	case c.fragment.reader == nil:
		if column := c.fragment.blocks[index].FindColumn(c.field); column != nil {
			c.setColumn(column, c.fragment.blocks[index].Timestamps)
		}
	case !c.reader.headers.enabled && len(c.fragment.index.Blocks) == 1 && c.fragment.index.Blocks[0].Length <= maxCachedBlockBytes:
		c.header.timestamps, err = c.fragment.reader.ReadSeries(c.header.timestamps, &c.column, c.fragment.index.Blocks[0].Extent, c.field)
		if len(c.header.timestamps) > 0 && err == nil {
			c.setColumn(&c.column, c.header.timestamps)
		}
	default:
		err = c.readColumn(c.fragment.index.Blocks[index].Extent)
	}
	return err
}

// setColumn makes the readings of column that are not deleted the current ones, given its block's timestamps.
func (c *cursor) setColumn(column *segment.Column, timestamps []int64) {
	for _, deleted := range c.deleted { // Repeating this on a memtable's block changes nothing.
		column.RemoveRows(segment.FindRows(timestamps, deleted))
	}
	c.timestamps = column.SelectTimestamps(timestamps, &c.timestampBuffer)
	c.values = &column.Values
}

// seekReading moves to the first reading from the given timestamp on.
func (c *cursor) seekReading(from int64) (found bool, err error) {
	for len(c.timestamps) == 0 || c.timestamps[len(c.timestamps)-1] < from {
		if c.fragment.reader != nil && c.nextBlock < c.blockCount {
			blocks := c.fragment.index.Blocks[c.nextBlock:c.blockCount]
			skipped := sort.Search(len(blocks), func(i int) bool { return blocks[i].Times.Max >= from })
			c.nextBlock += skipped
			if skipped < len(blocks) && blocks[skipped].Times.Min > c.times.Max {
				return false, nil
			}
		}
		hasBlock := c.nextBlock < c.blockCount
		if c.fragment.reader == nil {
			hasBlock = c.reader.prepareBlock(c.fragment, c.nextBlock)
		}
		if !hasBlock {
			return false, nil
		}
		c.nextBlock++
		if err := c.loadBlock(c.nextBlock - 1); err != nil {
			return false, err
		}
	}
	if c.timestamps[c.position] < from {
		skipped, _ := slices.BinarySearch(c.timestamps[c.position:], from)
		c.position += skipped
	}
	c.head = c.timestamps[c.position]
	return true, nil
}

// seek sets head to the first reading from the given timestamp on, or sets done.
func (c *cursor) seek(from int64) error {
	if c.output != nil {
		from = c.output.findNext(from)
	}
	found, err := c.seekReading(from)
	c.done = !found || c.head > c.times.Max
	return err
}

func (c *cursor) seekAfter(timestamp int64) error {
	if timestamp >= c.times.Max {
		c.done = true
		return nil
	}
	return c.seek(timestamp + 1)
}

// skipOverwritten skips the readings that newer, which has the same head, overwrites without interruption.
func (c *cursor) skipOverwritten(newer *cursor) error {
	last := c.head
	own := c.timestamps[c.position:]
	other := newer.timestamps[newer.position:]
	for i := 1; i < min(len(own), len(other)) && own[i] == other[i]; i++ {
		last = own[i]
	}
	return c.seekAfter(last)
}

// send passes everything from head through limit to the output.
func (c *cursor) send(limit int64) error {
	for !c.done && c.head <= limit {
		start := c.position
		_, count := segment.FindRows(c.timestamps[start:], row.TimeRange{Min: math.MinInt64, Max: limit})
		c.position = min(start+count, len(c.timestamps)-1)
		err := c.output.addReadings(c.timestamps, c.values, start, start+count)
		if err == nil {
			err = c.seekAfter(c.timestamps[start+count-1])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
