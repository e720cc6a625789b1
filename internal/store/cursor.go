package store

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/juniper-grid/sensorlog/internal/codec"
	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

// cursor walks one series in one part. It skips deleted readings, and only moves forward.
type cursor struct {
	reader  *Reader
	part    *part
	field   row.FieldIndex
	times   row.TimeRange
	output  sink
	deleted []row.TimeRange

	head int64 // The timestamp of the next reading, unless done.
	done bool

	// The readings of the block before nextBlock. Those before position have been passed.
	nextBlock, blockCount int
	timestamps            []int64
	values                *codec.Column
	position              int

	useRollups bool
	omitted    rollup.Fields
	group      int
	levels     [segment.LevelCount]rollupLevel

	header, tableHeader blockHeader
	column              segment.Column
	slowValues          codec.Column // Aliases memory of a blockHeader.
	timestampBuffer     []int64
}

// rollupLevel holds the summaries of one level in the cursor's group.
type rollupLevel struct {
	enabled bool
	group   int              // The group that is loaded, or -1.
	usable  bool             // False if the field lacks this level in the group.
	pending []rollup.Summary // Those that the cursor has not passed.
	buffer  []rollup.Summary
}

func (c *cursor) reset(reader *Reader, source *part, field row.FieldIndex, times row.TimeRange, output sink) {
	c.reader, c.part, c.field, c.times, c.output = reader, source, field, times, output
	c.deleted = reader.appendDeleted(c.deleted[:0], field, source.cleanedIndex)
	c.done, c.nextBlock, c.timestamps, c.position, c.useRollups, c.group = false, 0, nil, 0, false, 0
	if source.reader == nil {
		c.blockCount = len(source.blocks)
		return
	}
	c.blockCount = source.index.CountBlocks(field)
	if !source.index.HasRollups() || output == nil {
		return
	}
	var maxWidth int64
	maxWidth, c.omitted = output.selectRollups()
	for level, width := range segment.LevelWidths {
		enabled := width <= maxWidth && uint64(times.Max-times.Min) >= uint64(width-1)
		c.levels[level].enabled, c.levels[level].group, c.useRollups = enabled, -1, c.useRollups || enabled
	}
}

// maxCachedBlockBytes limits the blocks whose columns are cached. Only a source's sole block qualifies, as in
// recent segments, so that a scan of history does not evict them.
const maxCachedBlockBytes = 256 << 10

// loadBlock makes the field's readings in a block the current ones. There may be none.
func (c *cursor) loadBlock(index int) (err error) {
	c.timestamps, c.position = nil, 0
	switch {
	case c.part.reader == nil:
		if column := c.part.blocks[index].FindColumn(c.field); column != nil {
			c.setColumn(column, c.part.blocks[index].Timestamps)
		}
	case !c.reader.headers.enabled && len(c.part.index.Blocks) == 1 && c.part.index.Blocks[0].Length <= maxCachedBlockBytes:
		c.header.timestamps, err = c.part.reader.ReadSeries(c.header.timestamps, &c.column, c.part.index.Blocks[0].Extent, c.field)
		if len(c.header.timestamps) > 0 && err == nil {
			c.setColumn(&c.column, c.header.timestamps)
		}
	default:
		err = c.readColumn(c.part.index.Blocks[index].Extent)
	}
	return err
}

// setColumn makes the readings of column that are not deleted the current ones, given its block's timestamps.
func (c *cursor) setColumn(column *segment.Column, timestamps []int64) {
	for _, deleted := range c.deleted { // Repeating this on a memtable's block changes nothing.
		column.RemoveRows(segment.FindRows(timestamps, deleted))
	}
	c.timestamps, c.values = column.SelectTimestamps(timestamps, &c.timestampBuffer), &column.Values
}

// seekReading moves to the first reading from the given timestamp on, in the blocks before endBlock.
func (c *cursor) seekReading(from int64, endBlock int) (found bool, err error) {
	for len(c.timestamps) == 0 || c.timestamps[len(c.timestamps)-1] < from {
		if c.part.reader != nil && c.nextBlock < endBlock {
			blocks := c.part.index.Blocks[c.nextBlock:endBlock]
			skipped := sort.Search(len(blocks), func(i int) bool { return blocks[i].Times.Max >= from })
			if c.nextBlock += skipped; skipped < len(blocks) && blocks[skipped].Times.Min > c.times.Max {
				return false, nil
			}
		}
		if c.nextBlock >= endBlock {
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

// seekSummaries returns a level's summaries in the current group that end at from or later.
func (c *cursor) seekSummaries(levelIndex int, from int64) (pending []rollup.Summary, usable bool, err error) {
	level := &c.levels[levelIndex]
	extent := c.part.index.Groups[c.group].Tables[levelIndex]
	if !level.enabled || extent.Length == 0 {
		return nil, false, nil
	}
	if level.group != c.group {
		header, err := c.reader.headers.load(c.part, extent, c.field, &c.tableHeader)
		if err != nil {
			return nil, false, err
		}
		level.group, level.usable, level.pending = c.group, true, nil
		if index, found := header.columns.FindField(c.field); found {
			if level.buffer, err = c.part.reader.ReadSummaries(level.buffer, &header.columns, index, c.omitted); err != nil {
				return nil, false, err
			}
			level.usable, level.pending = len(level.buffer) > 0, level.buffer
			for i := range level.buffer {
				level.usable = level.usable && !level.buffer[i].MayHaveOverflowed()
			}
		}
	}
	for len(level.pending) > 0 && level.pending[0].LastTimestamp < from {
		level.pending = level.pending[1:]
	}
	return level.pending, level.usable, nil
}

func (c *cursor) overlapsDeletion(summary *rollup.Summary) bool {
	return slices.ContainsFunc(c.deleted, row.TimeRange{Min: summary.FirstTimestamp, Max: summary.LastTimestamp}.Overlaps)
}

// seekInGroup finds the first reading from the given timestamp on, with the coarsest data that is exact.
func (c *cursor) seekInGroup(from int64) (found bool, err error) {
	for level := range c.levels {
		pending, usable, err := c.seekSummaries(level, from)
		if err != nil || usable && len(pending) == 0 {
			return false, err
		}
		if usable && pending[0].FirstTimestamp >= from && !c.overlapsDeletion(&pending[0]) {
			c.head = pending[0].FirstTimestamp
			return true, nil
		}
	}
	group := &c.part.index.Groups[c.group]
	c.nextBlock = max(c.nextBlock, group.FirstBlock)
	return c.seekReading(from, min(group.EndBlock, c.blockCount))
}

// seek sets head to the first reading from the given timestamp on, or sets done.
func (c *cursor) seek(from int64) (err error) {
	if c.output != nil {
		from = c.output.findNext(from)
	}
	found := false
	if !c.useRollups {
		found, err = c.seekReading(from, c.blockCount)
	}
	for index := &c.part.index; c.useRollups && c.group < len(index.Groups); c.group++ {
		group := &index.Groups[c.group]
		if group.FirstBlock >= c.blockCount || index.Blocks[group.FirstBlock].Times.Min > c.times.Max {
			break
		}
		if index.Blocks[group.EndBlock-1].Times.Max >= from {
			if found, err = c.seekInGroup(from); found || err != nil {
				break
			}
		}
	}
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
	for _, tied := range [...]*cursor{c, newer} {
		if tied.useRollups { // head may stem from a summary.
			if found, err := tied.seekReading(last, tied.blockCount); err != nil {
				return err
			} else if !found || tied.head != last {
				return tied.part.reader.File().ReportCorruption(fmt.Errorf("a rollup starts at %d, where no reading is", last))
			}
		}
	}
	own, other := c.timestamps[c.position:], newer.timestamps[newer.position:]
	for i := 1; i < min(len(own), len(other)) && own[i] == other[i]; i++ {
		last = own[i]
	}
	return c.seekAfter(last)
}

// sendNext passes on the coarsest run of summaries that starts at head, ends by limit and is accepted. Without
// one, it passes on readings until a summary can fit again. It returns the last timestamp that it covered.
func (c *cursor) sendNext(limit int64) (last int64, err error) {
	for level := 0; c.useRollups && level < len(c.levels); level++ {
		pending, usable, err := c.seekSummaries(level, c.head)
		if err != nil {
			return 0, err
		}
		if !usable || len(pending) == 0 {
			continue
		}
		if count := c.countSendable(pending, limit); count > 0 {
			if count, err = c.output.addSummaries(pending[:count]); err != nil {
				return 0, err
			} else if count > 0 {
				c.levels[level].pending = pending[count:]
				return pending[count-1].LastTimestamp, nil
			}
		}
		limit = min(limit, pending[0].LastTimestamp)
	}
	return c.sendReadings(limit)
}

// countSendable returns the number of leading summaries that cover exactly the readings from head to at most limit.
func (c *cursor) countSendable(summaries []rollup.Summary, limit int64) int {
	if summaries[0].FirstTimestamp != c.head {
		return 0
	}
	for _, deleted := range c.deleted {
		if deleted.Max >= c.head && deleted.Min <= limit {
			if deleted.Min <= c.head {
				return 0
			}
			limit = deleted.Min - 1
		}
	}
	if summaries[len(summaries)-1].LastTimestamp <= limit {
		return len(summaries)
	}
	return sort.Search(len(summaries), func(i int) bool { return summaries[i].LastTimestamp > limit })
}

// send passes everything from head through limit to the output.
func (c *cursor) send(limit int64) error {
	for !c.done && c.head <= limit {
		last, err := c.sendNext(limit)
		if err == nil {
			err = c.seekAfter(last)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sendReadings passes on the current block's readings from head through limit, and returns the last timestamp.
func (c *cursor) sendReadings(limit int64) (last int64, err error) {
	if c.useRollups { // head may stem from a summary.
		if found, err := c.seekReading(c.head, c.blockCount); !found || c.head > limit {
			return limit, err
		}
	}
	start := c.position
	_, count := segment.FindRows(c.timestamps[start:], row.TimeRange{Min: math.MinInt64, Max: limit})
	c.position = min(start+count, len(c.timestamps)-1)
	return c.timestamps[start+count-1], c.output.addReadings(c.timestamps, c.values, start, start+count)
}
