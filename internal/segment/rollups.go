package segment

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/rollup"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// RollupPolicy decides where rollups are worth their size. A block gets the finest level that has at least
// MinReadings per summary and that is small beside the block.
type RollupPolicy struct {
	// MinSourceRows and MinBlockSpan exclude a source that has fewer rows, in blocks of a shorter span.
	MinSourceRows int
	MinBlockSpan  int64
	MinReadings   float64
	// MinBlockBytes is the least size of the readings that one summary of each level stands for.
	MinBlockBytes [LevelCount]float64
	// From AmpleReadings per summary on, MinBlockBytes does not apply: constant data is small but slow to scan.
	AmpleReadings float64
	// MaxGroupSummaries bounds the memory of the writer, and what a query decodes to find one bucket.
	MaxGroupSummaries int
}

// DefaultRollupPolicy spends at most about 5% of the bytes on the finer levels, at 32 bytes per summary.
var DefaultRollupPolicy = RollupPolicy{
	MinSourceRows:     4096,
	MinBlockSpan:      3 * Day,
	MinReadings:       64,
	MinBlockBytes:     [LevelCount]float64{64, 640, 640},
	AmpleReadings:     4096,
	MaxGroupSummaries: 32 << 10,
}

// maxColumnSummaries ends a group. One more block adds at most MaxBlockRows/2, which the codec admits.
const maxColumnSummaries = 1024

// AppendSummaryList appends the number of summaries and their encoding.
func AppendSummaryList(encoder *rollup.Encoder, dst []byte, starts []int64, summaries []rollup.Summary) []byte {
	return encoder.AppendSummaries(binary.AppendUvarint(dst, uint64(len(summaries))), starts, summaries)
}

// DecodeSummaryList appends the buckets that AppendSummaryList encoded.
func DecodeSummaryList(decoder *rollup.Decoder, starts []int64, summaries []rollup.Summary, encoded []byte,
) ([]int64, []rollup.Summary, error) {
	parser := NewParser(encoded)
	count, first := int(parser.Bounded(MaxBlockRows)), len(summaries)
	if count == 0 {
		return starts, summaries, fmt.Errorf("%w: malformed summary list of %d bytes", ErrCorruption, len(encoded))
	}
	starts, summaries, err := decoder.DecodeSummaries(starts, summaries, encoded[parser.offset:], count)
	if err != nil {
		return starts, summaries, fmt.Errorf("%w: %w", ErrCorruption, err)
	}
	for i := first; i < len(summaries); i++ {
		if summary := &summaries[i]; summary.FirstTimestamp > summary.LastTimestamp ||
			i > first && summaries[i-1].LastTimestamp >= summary.FirstTimestamp {
			return starts, summaries, fmt.Errorf("%w: summary %d of %d is out of order", ErrCorruption, i-first, count)
		}
	}
	return starts, summaries, nil
}

// LocateBucket returns the epoch-aligned bucket of the given width that contains timestamp.
func LocateBucket(timestamp, width int64) row.TimeRange {
	remainder := timestamp % width
	if remainder < 0 {
		remainder += width
	}
	bucket := row.TimeRange{Min: timestamp - remainder, Max: timestamp + (width - 1 - remainder)}
	if bucket.Min > timestamp {
		bucket.Min = math.MinInt64
	}
	if bucket.Max < timestamp {
		bucket.Max = math.MaxInt64
	}
	return bucket
}

// CountBuckets returns the number of buckets of the given width that hold one of the ascending timestamps.
func CountBuckets(timestamps []int64, width int64) (count int) {
	for ; len(timestamps) > 0; count++ {
		last, end := LocateBucket(timestamps[0], width).Max, 1
		for end < len(timestamps) && timestamps[end] <= last {
			end++
		}
		timestamps = timestamps[end:]
	}
	return count
}

// chooseLevel returns the finest rollup level for a block, or -1 for none.
func (p *RollupPolicy) chooseLevel(block *Block, valueCount int, blockBytes int64, sourceRows int) int {
	timestamps := block.Timestamps
	span := float64(timestamps[len(timestamps)-1]) - float64(timestamps[0])
	if sourceRows < p.MinSourceRows && span < float64(p.MinBlockSpan) {
		return -1
	}
	for level, width := range LevelWidths {
		bucketCount := CountBuckets(timestamps, width)
		// A block that is shorter than a bucket shares the summary with its neighbors.
		summaryCount := min(float64(bucketCount), span/float64(width)) * float64(len(block.Columns))
		readings := float64(valueCount)
		if bucketCount > MaxBlockRows/2 || readings < p.MinReadings*summaryCount ||
			readings < p.AmpleReadings*summaryCount && float64(blockBytes) < p.MinBlockBytes[level]*summaryCount {
			return level - 1
		}
	}
	return LevelCount - 1
}

type rollupColumn struct {
	field     row.FieldIndex
	starts    []int64
	summaries []rollup.Summary
	// incomplete marks a field with a reading that summaries skip. That reading could overwrite a number
	// in an older segment unnoticed, so the field gets no summaries.
	incomplete bool
}

// extend returns the summary of the bucket that begins at start, which is not below any existing one.
func (c *rollupColumn) extend(start int64) *rollup.Summary {
	if len(c.starts) == 0 || c.starts[len(c.starts)-1] != start {
		c.starts, c.summaries = append(c.starts, start), append(c.summaries, rollup.Summary{})
	}
	return &c.summaries[len(c.summaries)-1]
}

// rollupGroup accumulates the summaries of consecutive blocks at one level.
type rollupGroup struct {
	level        int
	blockCount   int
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
	g.blockCount, g.summaryCount, g.longestCount, g.columns = 0, 0, 0, g.columns[:0]
}

func (g *rollupGroup) findColumn(field row.FieldIndex) *rollupColumn {
	index, found := g.indexes[field]
	if !found {
		index = len(g.columns)
		g.indexes[field], g.columns = index, slices.Grow(g.columns, 1)[:index+1]
		column := &g.columns[index]
		*column = rollupColumn{field: field, starts: column.starts[:0], summaries: column.summaries[:0]}
	}
	return &g.columns[index]
}

func (g *rollupGroup) addBlock(block *Block) {
	g.blockCount++
	for i := range block.Columns {
		source := &block.Columns[i]
		column, timestamps := g.findColumn(source.Field), source.SelectTimestamps(block.Timestamps, &g.timestamps)
		g.summaryCount -= len(column.summaries)
		for start := 0; start < len(timestamps) && !column.incomplete; {
			bucket := LocateBucket(timestamps[start], LevelWidths[g.level])
			_, count := FindRows(timestamps[start:], bucket)
			summary := column.extend(bucket.Min)
			expectedCount := summary.Count + uint64(count)
			summary.AddColumn(timestamps, &source.Values, start, start+count)
			column.incomplete, start = summary.Count != expectedCount, start+count
		}
		g.summaryCount += len(column.summaries)
		g.longestCount = max(g.longestCount, len(column.summaries))
	}
}

// coarsen merges the summaries into those of the next coarser level.
func (g *rollupGroup) coarsen() {
	g.level, g.summaryCount = g.level-1, 0
	for i := range g.columns {
		column := &g.columns[i]
		finer := column.summaries
		column.starts, column.summaries = column.starts[:0], column.summaries[:0]
		for j := 0; j < len(finer) && !column.incomplete; j++ {
			summary := finer[j] // A copy, because extend overwrites the same memory.
			column.extend(rollup.BucketStart(summary.FirstTimestamp, LevelWidths[g.level])).Merge(&summary)
		}
		g.summaryCount += len(column.summaries)
	}
}

// writeRollups ends the current group. A coarser level is written if it has at most half as many summaries.
func (w *Writer) writeRollups() {
	group := &w.rollups
	if group.blockCount == 0 {
		return
	}
	slices.SortFunc(group.columns, func(left, right rollupColumn) int { return int(left.field) - int(right.field) })
	w.writeRollupTable()
	w.index = binary.AppendUvarint(w.index, uint64(group.blockCount-1))
	for writtenCount := group.summaryCount; group.level > 0; {
		if group.coarsen(); group.summaryCount*2 <= writtenCount {
			w.writeRollupTable()
			writtenCount = group.summaryCount
		}
	}
	group.reset()
}

func (w *Writer) writeRollupTable() {
	set := &w.columnSet
	set.body = set.body[:0]
	set.endTimestamps(0)
	for i := range w.rollups.columns {
		column := &w.rollups.columns[i]
		if !column.incomplete {
			set.body = AppendSummaryList(&w.summaryEncoder, set.body, column.starts, column.summaries)
		}
		set.endColumn(column.field, false)
	}
	w.index = binary.AppendUvarint(w.index, uint64(set.writeTo(&w.pages))<<elementKindBits|uint64(w.rollups.level+1))
	w.elementCount++
}
