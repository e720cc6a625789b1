package aggregate

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// scratchBytes estimates the buffers of a sensorCursor or a filterScratch.
const scratchBytes = 96 << 10

// Joiner reads a series together with other sensors of its turbine, all of which are on its shard. It is not safe for concurrent use.
type Joiner struct {
	aggregation *Aggregation
	meter       Meter
	memory      peakReservation

	catalog  *catalog.Catalog
	reader   *store.Reader
	snapshot *store.Snapshot
	selected catalog.Selection // The series being read, which belong to one source.
	// conditionSeries has the series of each condition for selected. One without fields means that there is none.
	conditionSeries []catalog.Selection
	copies          sensorCopies
	// sensorOwners caches listOwners for the current shard, since each of many siblings asks for all others.
	sensorOwners map[sensorOwnersKey][]sensorOwner
	ownerSpans   map[spanKey]row.TimeRange

	// Reads nest, so each takes its buffers from these lists.
	idleReaders  []*store.Reader // Of the current shard.
	idleCursors  []*sensorCursor
	idleFilters  []*filterScratch
	scratchCount int
}

// filterScratch holds the readings of a chunk that the conditions keep.
type filterScratch struct {
	timestamps []int64
	values     codec.Column
	cursors    []*sensorCursor
}

// NewJoiner returns a Joiner for the Analysis and the MaxGap of aggregation. SetShard and SetSource must precede its use.
func NewJoiner(aggregation *Aggregation, meter Meter) *Joiner {
	return &Joiner{aggregation: aggregation, meter: meter}
}

// SetShard makes the following calls read snapshot, through siblings of reader. The owner of reader charges their buffers with its own.
func (j *Joiner) SetShard(snapshot *store.Snapshot, reader *store.Reader) {
	j.snapshot, j.sensorOwners, j.ownerSpans = snapshot, nil, nil
	j.catalog, j.reader, j.idleReaders = snapshot.Catalog(), reader, nil
}

// SetSource finds the series that the conditions mean for the readings of selected within times.
func (j *Joiner) SetSource(selected catalog.Selection, times row.TimeRange) error {
	j.selected, j.conditionSeries = selected, j.conditionSeries[:0]
	j.copies.reset(len(selected.Fields), j.meter.SpareMemory())
	for index := range j.aggregation.Conditions {
		series, err := j.findSeries(j.aggregation.Conditions[index].Sensor, times, false)
		if err != nil {
			return err
		}
		j.conditionSeries = append(j.conditionSeries, series)
	}
	return nil
}

// AddLookback widens times to the readings of other sensors that hold within it.
func (j *Joiner) AddLookback(times row.TimeRange) row.TimeRange {
	return row.TimeRange{Min: AddClamped(times.Min, -int64(j.aggregation.MaxGap)), Max: times.Max}
}

// formatSeries returns the selector of a series, for an error message.
func formatSeries(index *catalog.Catalog, series catalog.Selection) string {
	builder := labels.NewScratchBuilder(8)
	for name, text, rest, ok := row.CutLabel(index.SourceKey(series.Source)); ok; name, text, rest, ok = row.CutLabel(rest) {
		builder.Add(string(name), string(text))
	}
	return fmt.Sprintf("%.100s%.300s", index.FieldName(series.Source, series.Fields[0]), builder.Labels().String())
}

// takeIdle returns an element of a list of idle buffers, or a new one, which it counts.
func takeIdle[Buffer any](idle *[]*Buffer, createdCount *int) *Buffer {
	if len(*idle) == 0 {
		*createdCount++
		return new(Buffer)
	}
	last := (*idle)[len(*idle)-1]
	*idle = (*idle)[:len(*idle)-1]
	return last
}

// openCursor returns a cursor over what read visits through the reader that it is given. The caller must pass it to closeCursor.
func (j *Joiner) openCursor(maxGap uint64, convert chunkConverter, read func(*store.Reader, ChunkVisitor) error) *sensorCursor {
	cursor := takeIdle(&j.idleCursors, &j.scratchCount)
	cursor.meter, cursor.maxGap = j.meter, maxGap
	cursor.open(func(visit ChunkVisitor) error {
		if len(j.idleReaders) == 0 {
			j.idleReaders = append(j.idleReaders, j.reader.NewSibling())
		}
		reader := takeIdle(&j.idleReaders, nil)
		defer func() { j.idleReaders = append(j.idleReaders, reader) }()
		return read(reader, func(timestamps []int64, values *codec.Column) error {
			if err := j.memory.raiseTo(j.scratchCount*scratchBytes, j.meter); err != nil {
				return err
			}
			return visit(timestamps, values)
		})
	}, convert)
	return cursor
}

// openSensor is openCursor for the readings of series that hold within times. series may be without fields.
func (j *Joiner) openSensor(series catalog.Selection, times row.TimeRange, convert chunkConverter) *sensorCursor {
	return j.openCursor(uint64(j.aggregation.MaxGap), convert, func(reader *store.Reader, visit ChunkVisitor) error {
		return j.readSensor(reader, series, j.AddLookback(times), visit)
	})
}

func (j *Joiner) closeCursor(cursor *sensorCursor) {
	cursor.close()
	j.idleCursors = append(j.idleCursors, cursor)
}

func readChunks(reader *store.Reader, series catalog.Selection, times row.TimeRange, visit ChunkVisitor) error {
	if len(series.Fields) == 0 {
		return nil
	}
	return reader.Read(series, times, func(_ row.FieldIndex, timestamps []int64, values *codec.Column) error {
		return visit(timestamps, values)
	})
}

// ReadSeries visits the readings of one series within times that satisfy the conditions of the current source.
// If marksDropped is set, a staleness marker takes the place of each of the others. visit may call ReadSeries with another reader.
func (j *Joiner) ReadSeries(reader *store.Reader, series catalog.Selection, times row.TimeRange, marksDropped bool, visit ChunkVisitor) error {
	if len(j.conditionSeries) == 0 {
		return readChunks(reader, series, times, visit)
	}
	if slices.ContainsFunc(j.conditionSeries, func(found catalog.Selection) bool { return found.Fields == nil }) {
		return nil
	}
	filter := takeIdle(&j.idleFilters, &j.scratchCount)
	defer func() {
		for _, cursor := range filter.cursors {
			j.closeCursor(cursor)
		}
		filter.cursors, filter.values.Text = filter.cursors[:0], nil
		j.idleFilters = append(j.idleFilters, filter)
	}()
	for index, found := range j.conditionSeries {
		filter.cursors = append(filter.cursors, j.openSensor(found, times, j.aggregation.Conditions[index].testChunk))
	}
	return readChunks(reader, series, times, func(timestamps []int64, values *codec.Column) error {
		verdicts, err := filter.combineConditions(timestamps)
		if err != nil {
			return err
		}
		if !slices.Contains(verdicts, noResult) {
			return visit(timestamps, values)
		}
		if filter.copyReadings(verdicts, timestamps, values, marksDropped); len(filter.timestamps) > 0 {
			if err := visit(filter.timestamps, &filter.values); err != nil {
				return err
			}
		}
		return j.meter.ChargeWork(len(timestamps) - len(filter.timestamps))
	})
}

// testChunk is a chunkConverter that gives 0 where the condition holds.
func (c *Condition) testChunk(results, _ []int64, values *codec.Column) error {
	kinds, bits := values.Kinds[:len(results)], values.Bits[:len(results)]
	var verdict int64
	for index := range results {
		if index == 0 || bits[index] != bits[index-1] || kinds[index] != kinds[index-1] {
			verdict = noResult
			if c.isSatisfiedBy(values.Value(index)) {
				verdict = 0
			}
		}
		results[index] = verdict
	}
	return nil
}

// combineConditions returns 0 for each timestamp at which all conditions hold, and otherwise noResult.
func (f *filterScratch) combineConditions(timestamps []int64) (verdicts []int64, err error) {
	verdicts, err = f.cursors[0].alignResults(timestamps)
	for index := 1; index < len(f.cursors) && err == nil; index++ {
		var others []int64
		others, err = f.cursors[index].alignResults(timestamps)
		for position, other := range others {
			verdicts[position] |= other
		}
	}
	return verdicts, err
}

func (f *filterScratch) copyReadings(verdicts, timestamps []int64, values *codec.Column, marksDropped bool) {
	count := len(verdicts)
	keptTimestamps := slices.Grow(f.timestamps[:0], count)[:count]
	kinds, bits := slices.Grow(f.values.Kinds[:0], count)[:count], slices.Grow(f.values.Bits[:0], count)[:count]
	count = 0
	for index, verdict := range verdicts {
		keptTimestamps[count], kinds[count], bits[count] = timestamps[index], values.Kinds[index], values.Bits[index]
		if marksDropped && verdict == noResult {
			kinds[count], bits[count], verdict = row.KindFloat64, value.StaleNaN, 0
		}
		count += 1 + int(verdict>>63)
	}
	f.timestamps, f.values = keptTimestamps[:count], codec.Column{Kinds: kinds[:count], Bits: bits[:count], Text: values.Text}
}
