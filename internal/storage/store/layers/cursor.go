package layers

import (
	"math"
	"slices"
	"sort"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/blockcache"
)

// cursor walks one series in one fragment. It skips deleted readings, and only moves forward.
type cursor struct {
	// Series has the readings of the block before nextBlock. Those before position have been passed.
	blockcache.Series
	reader   *Reader
	fragment *fragment
	output   Sink

	head int64 // The timestamp of the next reading, unless done.
	done bool

	nextBlock  int
	blockCount int // The number of the field's blocks, if the fragment is in a segment.
	position   int

	memtableColumn segment.Column // Scratch memory.
}

func (c *cursor) reset(reader *Reader, source *fragment, field row.FieldIndex, times row.TimeRange, output Sink) {
	c.reader = reader
	c.fragment = source
	c.output = output
	c.Field = field
	c.Times = times
	c.Deleted = reader.AppendDeleted(c.Deleted[:0], field, source.cleanedIndex)
	if source.isSubstitute {
		c.Deleted = append(c.Deleted, segment.Before(source.times.Min), segment.After(source.times.Max))
	}
	c.Timestamps = nil
	c.done = false
	c.nextBlock = 0
	c.position = 0
	if source.reader != nil {
		c.blockCount = source.index.CountBlocks(field)
	}
}

// loadBlock makes the field's readings in a block the current ones. There may be none.
func (c *cursor) loadBlock(index int) error {
	c.position = 0
	if c.fragment.reader != nil {
		if c.output != nil && c.fragment.reader.File().IsStub() && !c.reader.headers.HoldsField(c.fragment.reader, c.fragment.index.Blocks[index].Extent, c.Field) {
			c.reader.prefetchObjects(c.fragment, index, c.Field)
		}
		return c.ReadBlock(&c.reader.headers, c.fragment.reader, c.fragment.index.Blocks, index)
	}
	c.Timestamps = nil
	if column := c.fragment.blocks[index].FindColumn(c.Field, &c.memtableColumn); column != nil {
		c.SetColumn(column, c.fragment.blocks[index].Timestamps)
	}
	return nil
}

// seekReading moves to the first reading from the given timestamp on.
func (c *cursor) seekReading(from int64) (found bool, err error) {
	for len(c.Timestamps) == 0 || c.Timestamps[len(c.Timestamps)-1] < from {
		if c.fragment.reader != nil && c.nextBlock < c.blockCount {
			blocks := c.fragment.index.Blocks[c.nextBlock:c.blockCount]
			skipped := sort.Search(len(blocks), func(i int) bool { return blocks[i].Times.Max >= from })
			c.nextBlock += skipped
			if skipped < len(blocks) && blocks[skipped].Times.Min > c.Times.Max {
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
	if c.Timestamps[c.position] < from {
		skipped, _ := slices.BinarySearch(c.Timestamps[c.position:], from)
		c.position += skipped
	}
	c.head = c.Timestamps[c.position]
	return true, nil
}

// seek sets head to the first reading from the given timestamp on, or sets done.
func (c *cursor) seek(from int64) error {
	if c.output != nil {
		from = c.output.FindNextTimestamp(from)
	}
	found, err := c.seekReading(from)
	c.done = !found || c.head > c.Times.Max
	return err
}

func (c *cursor) seekAfter(timestamp int64) error {
	if timestamp >= c.Times.Max {
		c.done = true
		return nil
	}
	return c.seek(timestamp + 1)
}

// skipOverwritten skips the readings that newer, which has the same head, overwrites without interruption.
func (c *cursor) skipOverwritten(newer *cursor) error {
	last := c.head
	own := c.Timestamps[c.position:]
	other := newer.Timestamps[newer.position:]
	for i := 1; i < min(len(own), len(other)) && own[i] == other[i]; i++ {
		last = own[i]
	}
	return c.seekAfter(last)
}

// send passes everything from head through limit to the output.
func (c *cursor) send(limit int64) error {
	for !c.done && c.head <= limit {
		start := c.position
		_, count := segment.FindRows(c.Timestamps[start:], row.TimeRange{Min: math.MinInt64, Max: limit})
		c.position = min(start+count, len(c.Timestamps)-1)
		err := c.output.AddReadings(c.Timestamps, c.Values, start, start+count)
		if err == nil {
			err = c.seekAfter(c.Timestamps[start+count-1])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
