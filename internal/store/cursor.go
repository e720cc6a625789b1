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

// blockHeader is the decoded header of a block or a rollup table, and the block's timestamps once needed.
type blockHeader struct {
	columns    segment.ColumnSet
	timestamps []int64
}

type headerKey struct {
	rank   int
	offset int64
}

// headerCache shares headers between the fields of one source, which are read one after the other.
type headerCache struct {
	enabled   bool
	lastField row.FieldIndex
	sizeBytes int
	byKey     map[headerKey]*blockHeader
	storage   []*blockHeader // The first len(byKey) are in use.
}

func (h *headerCache) reset(fields []row.FieldIndex) {
	h.lastField = 0
	for _, field := range fields {
		h.lastField = max(h.lastField, field)
	}
	if h.enabled, h.sizeBytes = len(fields) > 1, 0; h.byKey == nil {
		h.byKey = map[headerKey]*blockHeader{}
	}
	clear(h.byKey)
}

// load returns the header at extent. It decodes into fallback if the cache is disabled or full.
func (h *headerCache) load(source *part, extent segment.Extent, fallback *blockHeader) (*blockHeader, error) {
	header, key := fallback, headerKey{source.rank, extent.Offset}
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
	if err := source.reader.ReadColumnSet(&header.columns, extent, h.lastField); err != nil {
		return nil, err
	}
	if header != fallback {
		h.byKey[key], h.sizeBytes = header, h.sizeBytes+header.columns.EstimateDecodedBytes()
	}
	return header, nil
}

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
	group      int
	levels     [segment.LevelCount]rollupLevel

	header, tableHeader blockHeader
	column              segment.Column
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
	for level, width := range segment.LevelWidths {
		enabled := output.acceptsLevel(width) && uint64(times.Max-times.Min) >= uint64(width-1)
		c.levels[level].enabled, c.levels[level].group, c.useRollups = enabled, -1, c.useRollups || enabled
	}
}

// maxCachedBlockBytes limits the blocks whose columns are cached. Only a source's sole block qualifies, as in
// recent segments, so that a scan of history does not evict them.
const maxCachedBlockBytes = 256 << 10

// readColumn returns the field's column and the timestamps of a block, or nil if it has nothing of use.
func (c *cursor) readColumn(extent segment.Extent) (*segment.Column, []int64, error) {
	header, err := c.reader.headers.load(c.part, extent, &c.header)
	if err != nil {
		return nil, nil, err
	}
	index, found := header.columns.FindField(c.field)
	if !found {
		return nil, nil, nil
	}
	if len(header.timestamps) == 0 {
		if header.timestamps, err = c.part.reader.ReadTimestamps(header.timestamps, &header.columns); err != nil {
			return nil, nil, err
		}
	}
	if start, end := segment.FindRows(header.timestamps, c.times); start == end {
		return nil, nil, nil
	}
	return &c.column, header.timestamps, c.part.reader.ReadColumn(&c.column, &header.columns, index)
}

// loadBlock makes the field's readings in a block the current ones. There may be none.
func (c *cursor) loadBlock(index int) error {
	c.timestamps, c.position = nil, 0
	var column *segment.Column
	var timestamps []int64
	var err error
	switch {
	case c.part.reader == nil:
		column, timestamps = c.part.blocks[index].FindColumn(c.field), c.part.blocks[index].Timestamps
	case !c.reader.headers.enabled && len(c.part.index.Blocks) == 1 && c.part.index.Blocks[0].Length <= maxCachedBlockBytes:
		c.header.timestamps, err = c.part.reader.ReadSeries(c.header.timestamps, &c.column, c.part.index.Blocks[0].Extent, c.field)
		if timestamps = c.header.timestamps; len(timestamps) > 0 {
			column = &c.column
		}
	default:
		column, timestamps, err = c.readColumn(c.part.index.Blocks[index].Extent)
	}
	if column == nil || err != nil {
		return err
	}
	for _, deleted := range c.deleted { // Repeating this on a memtable's block changes nothing.
		column.RemoveRows(segment.FindRows(timestamps, deleted))
	}
	c.timestamps, c.values = column.SelectTimestamps(timestamps, &c.timestampBuffer), &column.Values
	return nil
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
		header, err := c.reader.headers.load(c.part, extent, &c.tableHeader)
		if err != nil {
			return nil, false, err
		}
		level.group, level.usable, level.pending = c.group, true, nil
		if index, found := header.columns.FindField(c.field); found {
			if level.buffer, err = c.part.reader.ReadSummaries(level.buffer, &header.columns, index); err != nil {
				return nil, false, err
			}
			level.usable, level.pending = len(level.buffer) > 0, level.buffer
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

// findSummary returns the coarsest summary that starts at head and can be sent. Otherwise it returns the
// timestamp up to which readings must be sent before a summary can fit again.
func (c *cursor) findSummary(limit int64) (summary *rollup.Summary, readingsLimit int64, err error) {
	readingsLimit = math.MaxInt64
	for level := 0; c.useRollups && level < len(c.levels); level++ {
		pending, usable, err := c.seekSummaries(level, c.head)
		if err != nil {
			return nil, 0, err
		}
		if !usable || len(pending) == 0 {
			continue
		}
		summary := &pending[0]
		if summary.FirstTimestamp == c.head && summary.LastTimestamp <= limit &&
			c.output.acceptsSummary(summary) && !c.overlapsDeletion(summary) {
			return summary, 0, nil
		}
		readingsLimit = summary.LastTimestamp
	}
	return nil, min(limit, readingsLimit), nil
}

// send passes everything from head through limit to the output.
func (c *cursor) send(limit int64) error {
	for !c.done && c.head <= limit {
		summary, last, err := c.findSummary(limit)
		if err != nil {
			return err
		}
		if summary != nil {
			last, err = summary.LastTimestamp, c.output.addSummary(summary)
		} else {
			last, err = c.sendReadings(last)
		}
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
