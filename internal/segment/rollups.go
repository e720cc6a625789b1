package segment

import (
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// RollupPolicy decides, for each field and level, whether rollups are worth their size.
type RollupPolicy struct {
	// A source with fewer than MinSourceRows has no rollups for blocks that span less than MinBlockSpan.
	MinSourceRows int
	MinBlockSpan  int64
	// A summary stands for at least MinReadings on average, which take at least MinColumnBytes of its level.
	MinReadings    float64
	MinColumnBytes [LevelCount]float64
	// From AmpleReadings per summary on, MinColumnBytes does not apply: constant data is small but slow to scan.
	AmpleReadings float64
	// From AmpleRows per summary on, any field has the coarsest level, or else a slow field of a fast source
	// would cost a scan of all the source's timestamps. Zero disables this.
	AmpleRows float64
	// MaxGroupSummaries bounds the memory of the writer.
	MaxGroupSummaries int
}

// DefaultRollupPolicy spends at most about 5% of the bytes on each finer level, at 32 bytes per summary.
var DefaultRollupPolicy = RollupPolicy{
	MinSourceRows:     4096,
	MinBlockSpan:      3 * Day,
	MinReadings:       48,
	MinColumnBytes:    [LevelCount]float64{32, 640, 640},
	AmpleReadings:     4096,
	AmpleRows:         32 << 10,
	MaxGroupSummaries: 32 << 10,
}

// maxColumnSummaries ends a group. It bounds what a query decodes to find one bucket.
const maxColumnSummaries = 1024

func measureSpan(timestamps []int64) float64 {
	return float64(timestamps[len(timestamps)-1]) - float64(timestamps[0])
}

func (p *RollupPolicy) admitsBlock(block *Block, sourceRows int) bool {
	return sourceRows >= p.MinSourceRows || measureSpan(block.Timestamps) >= float64(p.MinBlockSpan)
}

func (p *RollupPolicy) admitsLevel(column *rollupColumn, level, groupRows int) bool {
	summaryCount, readings := float64(len(column.levels[level].starts)), float64(column.readingCount)
	if column.incomplete || summaryCount > MaxBlockRows {
		return false
	}
	if level == 0 && p.AmpleRows > 0 && float64(groupRows) >= p.AmpleRows*summaryCount {
		return true
	}
	return readings >= p.MinReadings*summaryCount &&
		(readings >= p.AmpleReadings*summaryCount || float64(column.sizeBytes) >= p.MinColumnBytes[level]*summaryCount)
}

// summaryList holds summaries of consecutive, disjoint spans. Readers rely on each summary's first and last
// timestamp, not on its bucket, so a list may hold a summary that is wider than its level.
type summaryList struct {
	starts    []int64
	summaries []rollup.Summary
}

// extend returns the summary that takes the next readings, whose bucket begins at start.
func (l *summaryList) extend(start int64) *rollup.Summary {
	if len(l.starts) == 0 || l.starts[len(l.starts)-1] < start {
		l.starts, l.summaries = append(l.starts, start), append(l.summaries, rollup.Summary{})
	}
	return &l.summaries[len(l.summaries)-1]
}

type rollupColumn struct {
	field                   row.FieldIndex
	readingCount, sizeBytes int
	levels                  [LevelCount]summaryList
	// incomplete marks a field with a reading that summaries skip. That reading could overwrite a number
	// in an older segment unnoticed, so the field gets no summaries.
	incomplete bool
	// writtenCount is the length of the finest list that was written.
	writtenCount int
}

// coarsen derives the other levels from the finest.
func (c *rollupColumn) coarsen() {
	for level := LevelCount - 2; level >= 0 && !c.incomplete; level-- {
		finer := c.levels[level+1].summaries
		for i := range finer {
			c.levels[level].extend(rollup.BucketStart(finer[i].FirstTimestamp, LevelWidths[level])).Merge(&finer[i])
		}
	}
}

// rollupGroup accumulates the summaries of consecutive blocks.
type rollupGroup struct {
	blockCount   int
	rowCount     int
	summaryCount int
	longestCount int
	columns      []rollupColumn
	indexes      map[row.FieldIndex]int
	timestamps   []int64
}

func (g *rollupGroup) reset() {
	if g.indexes == nil {
		g.indexes = map[row.FieldIndex]int{}
	}
	clear(g.indexes)
	g.blockCount, g.rowCount, g.summaryCount, g.longestCount, g.columns = 0, 0, 0, 0, g.columns[:0]
}

func (g *rollupGroup) findColumn(field row.FieldIndex) *rollupColumn {
	index, found := g.indexes[field]
	if !found {
		index = len(g.columns)
		g.indexes[field], g.columns = index, slices.Grow(g.columns, 1)[:index+1]
		column := &g.columns[index]
		*column = rollupColumn{field: field, levels: column.levels}
		for level, list := range column.levels {
			column.levels[level] = summaryList{starts: list.starts[:0], summaries: list.summaries[:0]}
		}
	}
	return &g.columns[index]
}

// addBlock summarizes each column at the finest width for which it is dense enough. columnBytes holds their sizes.
func (g *rollupGroup) addBlock(block *Block, columnBytes []int, policy *RollupPolicy) {
	var minReadings [LevelCount]float64
	for level, width := range LevelWidths {
		// A block that is shorter than a bucket shares the summary with its neighbors.
		bucketCount := min(float64(CountBuckets(block.Timestamps, width)), measureSpan(block.Timestamps)/float64(width))
		if minReadings[level] = policy.MinReadings * bucketCount; minReadings[level] > float64(len(block.Timestamps)) {
			for finer := level + 1; finer < LevelCount; finer++ {
				minReadings[finer] = minReadings[level]
			}
			break
		}
	}
	g.blockCount, g.rowCount = g.blockCount+1, g.rowCount+len(block.Timestamps)
	for i := range block.Columns {
		source := &block.Columns[i]
		column, timestamps := g.findColumn(source.Field), source.SelectTimestamps(block.Timestamps, &g.timestamps)
		column.readingCount, column.sizeBytes = column.readingCount+len(timestamps), column.sizeBytes+columnBytes[i]
		level, list := LevelCount-1, &column.levels[LevelCount-1]
		for level > 0 && float64(len(timestamps)) < minReadings[level] {
			level--
		}
		g.summaryCount -= len(list.starts)
		for start := 0; start < len(timestamps) && !column.incomplete; {
			bucket := LocateBucket(timestamps[start], LevelWidths[level])
			_, count := FindRows(timestamps[start:], bucket)
			summary := list.extend(bucket.Min)
			expectedCount := summary.Count + uint64(count)
			summary.AddColumn(timestamps, &source.Values, start, start+count)
			column.incomplete, start = summary.Count != expectedCount, start+count
		}
		g.summaryCount, g.longestCount = g.summaryCount+len(list.starts), max(g.longestCount, len(list.starts))
	}
}

// writeRollups ends the current group. It writes a table for each level that some field has.
func (w *Writer) writeRollups() {
	group, set := &w.rollups, &w.rollupTable
	if group.blockCount == 0 {
		return
	}
	slices.SortFunc(group.columns, func(left, right rollupColumn) int { return int(left.field) - int(right.field) })
	for i := range group.columns {
		group.columns[i].coarsen()
	}
	tableCount := 0
	for level := range LevelCount {
		set.begin(0, nil)
		for i := range group.columns {
			column := &group.columns[i]
			if list := &column.levels[level]; len(list.starts) > column.writtenCount && w.policy.admitsLevel(column, level, group.rowCount) {
				set.body = AppendSummaryList(&w.summaryEncoder, set.body, list.starts, list.summaries)
				column.writtenCount = len(list.starts)
			}
			set.endColumn(column.field, false)
		}
		if len(set.body) == 0 {
			continue
		}
		w.index = binary.AppendUvarint(w.index, uint64(set.writeTo(&w.pages))<<elementKindBits|uint64(level+1))
		if tableCount++; tableCount == 1 {
			w.index = binary.AppendUvarint(w.index, uint64(group.blockCount-1))
		}
	}
	w.elementCount += tableCount
	group.reset()
}
