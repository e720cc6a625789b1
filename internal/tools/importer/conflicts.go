package importer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
)

// ConflictPolicy is what an import does with a reading for which the cluster has another value.
type ConflictPolicy string

// Any other ConflictPolicy stops the import before its first write.
const (
	KeepStored      ConflictPolicy = "keep"
	OverwriteStored ConflictPolicy = "overwrite"
)

const (
	// maxWindowReadings bounds the memory of a comparison, at 48 bytes per reading.
	maxWindowReadings = 1 << 20
	// maxWindowBlocks bounds the masks that a window holds if few of their readings need a comparison.
	maxWindowBlocks = 256
	// A query is abandoned for timeSplitCount narrower ones once it has returned more readings than
	// surplusFactor times the compared ones plus surplusAllowance, which take about as long as one more query.
	surplusFactor    = 4
	surplusAllowance = 20_000
	timeSplitCount   = 16
	// It is also abandoned after maxQueryDuration, so that on a slow link none reaches the nodes' query timeout of 5 minutes.
	maxQueryDuration = time.Minute
	// readingsPerClockCheck is the interval at which a query's duration is checked.
	readingsPerClockCheck = 256
	// maxConcurrentQueries is the number of selections that a comparison reads at once.
	maxConcurrentQueries = 4
	// maxConflictExamples is the number of conflicts that an error lists.
	maxConflictExamples = 5
)

// comparedReading is a reading of the files that the cluster may have.
type comparedReading struct {
	timestamp  int64
	valueHash  uint64
	position   position
	block      *omissions // Nil once the reading is deferred.
	blockIndex int32      // Among the compared blocks.
	index      int32      // In its block.
	series     uint32
	// isFinal is false if a later row overwrites it. isStored is set once the cluster has returned it.
	isFinal, isStored bool
}

// comparison finds the readings of an import that the cluster already has. It precedes the first write, so it never
// meets the values of its own run. It holds one window of readings at a time.
type comparison struct {
	*job
	// mutex guards the index and all results while visitSelections runs.
	mutex *sync.Mutex
	// lastStored holds the last stored timestamp within the files' range of each series that has one.
	lastStored map[uint32]int64
	readings   []comparedReading
	blocks     []*omissions
	output     *omissionFile
	// comparedTimes holds, by series, the range of the readings that earlier windows have compared.
	comparedTimes []row.TimeRange
	deferred      *deferredReadings

	conflicts reader.Findings
	// equalCounts holds the number of readings of each file that the cluster has with the same value.
	equalCounts []int64
}

func (j *job) newComparison() *comparison {
	return &comparison{job: j, mutex: new(sync.Mutex), lastStored: map[uint32]int64{}, equalCounts: make([]int64, len(j.files))}
}

// compareFiles compares the blocks that state does not count. The caller closes output, which is nil if the cluster has none of the readings.
func (j *job) compareFiles(ctx context.Context, state *checkpoint) (*comparison, error) {
	c := j.newComparison()
	if err := c.findLastStored(ctx); err != nil || len(c.lastStored) == 0 {
		return c, err
	}
	var err error
	if c.output, err = createOmissionFile(); err != nil {
		return c, err
	}
	c.deferred = newDeferredReadings(j.duplicates.candidateTimes, j.windowLimit/2)
	defer c.deferred.records.discardRecords()
	blockIndex := -1
	err = j.visitAllBlocks(ctx, func(fileIndex int, b *reader.Block) error {
		if blockIndex++; state.isAcknowledged(blockIndex) {
			return nil
		}
		if err := c.addBlock(fileIndex, b); err != nil {
			return err
		}
		if len(c.readings) < j.windowLimit && len(c.blocks) < maxWindowBlocks {
			return nil
		}
		return c.flushWindow(ctx)
	})
	if err == nil {
		err = c.flushWindow(ctx)
	}
	if err == nil {
		err = c.compareDeferred(ctx)
	}
	if err == nil {
		err = c.output.rewind()
	}
	return c, err
}

// visitSelections divides the series at indexes into selections, and calls visit for several of them concurrently.
func (c *comparison) visitSelections(ctx context.Context, indexes []uint32, visit func(context.Context, selection) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentQueries)
	for _, selected := range c.index.buildSelections(indexes) {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return visit(ctx, selected)
		})
	}
	return group.Wait()
}

// findLastStored asks for one reading per series, which is all that a first import costs.
func (c *comparison) findLastStored(ctx context.Context) error {
	indexes := make([]uint32, len(c.index.series))
	for index := range indexes {
		indexes[index] = uint32(index)
	}
	if len(indexes) == 0 {
		return nil
	}
	return c.visitSelections(ctx, indexes, func(ctx context.Context, selected selection) error {
		times := row.TimeRange{Min: math.MaxInt64, Max: math.MinInt64}
		for _, index := range selected.indexes {
			times.Min, times.Max = min(times.Min, c.index.series[index].times.Min), max(times.Max, c.index.series[index].times.Max)
		}
		isSelected := make(map[uint32]bool, len(selected.indexes))
		for _, index := range selected.indexes {
			isSelected[index] = true
		}
		return c.visitStored(ctx, c.Client.Latest, selected.selector, times, func(stored client.Reading) bool {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			index, found := c.index.findStored(stored.Labels)
			if timestamp := stored.Time.UnixNano(); found && isSelected[index] && timestamp >= c.index.series[index].times.Min {
				c.lastStored[index] = timestamp
			}
			return true
		})
	})
}

func (c *comparison) addBlock(fileIndex int, b *reader.Block) error {
	overwritten := newReadingMask(b)
	if err := c.duplicates.markOverwritten(fileIndex, b, overwritten); err != nil {
		return err
	}
	omitted := &omissions{omissionHeader{RowsHash: xxh3.Hash(b.Rows)}, newReadingMask(b), c.output.blockCount + int32(len(c.blocks))}
	c.blocks = append(c.blocks, omitted)
	c.addReadings(fileIndex, b, omitted, overwritten, c.isUpToLastStored)
	return nil
}

func (c *comparison) isUpToLastStored(series uint32, timestamp int64) bool {
	lastStored, found := c.lastStored[series]
	return found && timestamp <= lastStored
}

// addReadings adds the readings of b for which mayBeStored is true. Those in unsent are not final.
func (c *comparison) addReadings(fileIndex int, b *reader.Block, omitted *omissions, unsent readingMask, mayBeStored func(series uint32, timestamp int64) bool) {
	var readingIndex int32
	for line, current := range b.AllRows() {
		indexes := c.index.resolveRow(current)
		for cursor := current.Values(); cursor.Next(); readingIndex++ {
			series := indexes[cursor.Field]
			if !mayBeStored(series, current.Timestamp()) {
				continue
			}
			c.readings = append(c.readings, comparedReading{
				timestamp: current.Timestamp(), valueHash: hashValue(cursor.Value), position: newPosition(fileIndex, line),
				block: omitted, blockIndex: omitted.blockIndex, index: readingIndex, series: series, isFinal: !unsent.contains(int(readingIndex)),
			})
		}
	}
}

func (c *comparison) flushWindow(ctx context.Context) error {
	if err := c.deferOverlappingReadings(); err != nil {
		return err
	}
	if err := c.compareReadings(ctx, c.readings); err != nil {
		return err
	}
	for _, omitted := range c.blocks {
		if err := c.output.writeBlock(omitted); err != nil {
			return err
		}
	}
	c.readings, c.blocks = c.readings[:0], nil
	return nil
}

// compareReadings reorders readings.
func (c *comparison) compareReadings(ctx context.Context, readings []comparedReading) error {
	if len(readings) == 0 {
		return nil
	}
	slices.SortFunc(readings, func(first, second comparedReading) int {
		if first.series != second.series {
			return cmp.Compare(first.series, second.series)
		}
		return cmp.Compare(first.timestamp, second.timestamp)
	})
	readingsBySeries := map[uint32][]comparedReading{}
	for start, end := 0, 0; start < len(readings); start = end {
		for end < len(readings) && readings[end].series == readings[start].series {
			end++
		}
		readingsBySeries[readings[start].series] = readings[start:end]
	}
	var abandoned []map[uint32][]comparedReading
	err := c.visitSelections(ctx, slices.Sorted(maps.Keys(readingsBySeries)), func(ctx context.Context, selected selection) error {
		selectedReadings := make(map[uint32][]comparedReading, len(selected.indexes))
		for _, index := range selected.indexes {
			selectedReadings[index] = readingsBySeries[index]
		}
		isComplete, err := c.querySelection(ctx, selected.selector, selectedReadings)
		if !isComplete {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			abandoned = append(abandoned, selectedReadings)
		}
		return err
	})
	for index := 0; index < len(abandoned) && err == nil; index++ {
		err = c.compareByTime(ctx, slices.Concat(slices.Collect(maps.Values(abandoned[index]))...))
	}
	return err
}

// compareByTime compares readings in groups of adjacent timestamps. A few corrections that span a year thus do not read that year.
func (c *comparison) compareByTime(ctx context.Context, readings []comparedReading) error {
	readings = slices.DeleteFunc(readings, func(reading comparedReading) bool { return reading.isStored })
	slices.SortFunc(readings, func(first, second comparedReading) int { return cmp.Compare(first.timestamp, second.timestamp) })
	for group := range slices.Chunk(readings, len(readings)/timeSplitCount+1) {
		if err := c.compareReadings(ctx, group); err != nil {
			return err
		}
	}
	return nil
}

// querySelection reads the time range of readingsBySeries, whose values ascend by timestamp. It gives up if the cluster has far more readings there,
// or after queryDuration. The readings that it has found by then are not queried again.
func (c *comparison) querySelection(ctx context.Context, selector string, readingsBySeries map[uint32][]comparedReading) (isComplete bool, err error) {
	times := row.TimeRange{Min: math.MaxInt64, Max: math.MinInt64}
	remainingCount := surplusAllowance
	for _, readings := range readingsBySeries {
		times.Min, times.Max = min(times.Min, readings[0].timestamp), max(times.Max, readings[len(readings)-1].timestamp)
		remainingCount += surplusFactor * len(readings)
	}
	if times.Min == times.Max {
		remainingCount = math.MaxInt
	}
	var labels client.Labels
	var unvisited []comparedReading
	var recordError error
	deadline := time.Now().Add(c.queryDuration)
	err = c.visitStored(ctx, c.Client.Readings, selector, times, func(stored client.Reading) bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if reflect.ValueOf(stored.Labels).Pointer() != reflect.ValueOf(labels).Pointer() { // The readings of a series share one map.
			labels, unvisited = stored.Labels, nil
			if index, found := c.index.findStored(labels); found {
				unvisited = readingsBySeries[index]
			}
		}
		for timestamp := stored.Time.UnixNano(); len(unvisited) > 0 && unvisited[0].timestamp <= timestamp; unvisited = unvisited[1:] {
			if unvisited[0].timestamp == timestamp && !unvisited[0].isStored {
				if recordError = c.recordStored(&unvisited[0], stored); recordError != nil {
					return false
				}
			}
		}
		remainingCount--
		if remainingCount%readingsPerClockCheck == 0 && times.Min < times.Max && time.Now().After(deadline) {
			remainingCount = 0
		}
		return remainingCount > 0
	})
	return remainingCount > 0, cmp.Or(err, recordError)
}

func (c *comparison) recordStored(reading *comparedReading, stored client.Reading) error {
	reading.isStored = true
	value := convertStoredValue(stored.Value)
	isEqual := !reading.isFinal || hashValue(value) == reading.valueHash || c.isSameEnd(reading, stored) // An overwritten reading is never written, so it cannot conflict.
	if isEqual {
		c.equalCounts[reading.position.fileIndex()]++
	} else if c.conflicts.Count++; len(c.conflicts.Examples) < maxConflictExamples {
		c.conflicts.Examples = append(c.conflicts.Examples, reader.Finding{
			Path: c.files[reading.position.fileIndex()].Path(), Line: reading.position.line(),
			Message: fmt.Sprintf("%.64q at %s is stored as %.64s", stored.Labels[row.FieldLabel], stored.Time.UTC().Format(time.RFC3339Nano), value),
		})
	}
	if reading.block == nil {
		return c.output.amendBlock(reading.blockIndex, reading.index, isEqual)
	}
	reading.block.addReading(reading.index, isEqual)
	return nil
}

// isSameEnd reports whether reading is the end of an event, and stored is another spelling of that time.
func (c *comparison) isSameEnd(reading *comparedReading, stored client.Reading) bool {
	text, isString := stored.Value.(string)
	return isString && slices.ContainsFunc(
		c.files[reading.position.fileIndex()].ListTimeSpellings(stored.Labels[row.FieldLabel], []byte(text), reading.timestamp),
		func(spelling row.Value) bool { return hashValue(spelling) == reading.valueHash })
}

func (c *comparison) newConflictError(detail string) error {
	var message strings.Builder
	fmt.Fprintf(&message, "the cluster has other values for %s readings, %s:\n", humanize.Comma(c.conflicts.Count), detail)
	for _, example := range c.conflicts.Examples {
		fmt.Fprintln(&message, " ", example)
	}
	return fmt.Errorf("%sgive --on-conflict keep to keep the stored values and write the other readings, or --on-conflict overwrite to replace them", &message)
}
