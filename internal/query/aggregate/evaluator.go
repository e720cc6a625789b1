package aggregate

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

const (
	// maxDashboardSpan is the longest range, in nanoseconds, that the store keeps decoded.
	maxDashboardSpan = uint64(time.Hour)
	// MaxChunkBuckets is the greatest number of buckets that are output at a time.
	MaxChunkBuckets = 1024
	// BucketCost is the work of one bucket, in the unit of Output.ChargeWork.
	BucketCost = 8
)

// Output receives the results of an Evaluator. Its arguments are valid only during the call.
type Output interface {
	// BeginSeries starts a series of the current source, unless the plan has a Grouping.
	BeginSeries(field row.FieldIndex)
	// WriteBuckets takes 1 to MaxChunkBuckets ascending buckets of the current series.
	WriteBuckets(buckets []Bucket) error
	// WritePoints takes results of Windows for the current series, with timestamps in milliseconds.
	WritePoints(timestamps []int64, values *codec.Column) error
	// WriteGroup takes buckets that belong to a group, if the plan has a Grouping.
	WriteGroup(key, name []byte, buckets []Bucket) error
	Meter
}

// Meter accounts for the time and the memory of a query.
type Meter interface {
	// ChargeWork accounts for work, in units of about one reading.
	ChargeWork(cost int) error
	// ReserveMemory precedes an allocation that lasts as long as its caller.
	ReserveMemory(sizeBytes int) error
	// SpareMemory returns the charge for optional copies, which do not count as the result. The Meter's owner releases it last.
	SpareMemory() SpareMemory
}

// SpareMemory is the charge of buffers that a query can do without.
type SpareMemory interface {
	// TryGrow reports whether growthBytes were available, and are now charged.
	TryGrow(growthBytes int) bool
	Release()
}

// Evaluator turns the series of one shard at a time into buckets or window results. It is not safe for concurrent use.
type Evaluator struct {
	plan          *Plan
	output        Output
	locator       bucketLocator
	scanner       store.Scanner
	windower      *windower // Nil unless the plan has Windows.
	repeatsLatest bool
	recentStart   int64 // A range from here on is short, even if it has no end.

	// The current shard and source.
	snapshot     *store.Snapshot
	catalog      *catalog.Catalog
	reader       *store.Reader
	nestedReader *store.Reader // For reads within a call of reader. Nil until first used.
	source       row.SourceID
	floors       store.Floors // Those of the series being read.

	// The current series. The last of buckets is still open, and covers bounds.
	field               row.FieldIndex
	hasField            bool
	groupKey, groupName []byte
	buckets             []Bucket
	bounds              row.TimeRange
	// The previous numeric reading, for the time-weighted functions.
	hasPrevious       bool
	previousTimestamp int64
	previousValue     float64
	floats            []float64 // The values of the current chunk.
	refusal           refusal   // Why the last record was refused.

	// These are nil unless the plan's Analysis needs them.
	joiner *Joiner
	bins   *binner
	states *stateCounter
	// sketchBytes is the memory of the sketches of buckets.
	sketchBytes  int
	sketchMemory peakReservation
}

// NewEvaluator returns an Evaluator of plan. SetShard must precede its use.
func NewEvaluator(plan *Plan, output Output) *Evaluator {
	e := &Evaluator{plan: plan, output: output, locator: plan.newLocator(), recentStart: time.Now().UnixNano() - 2*int64(maxDashboardSpan)}
	e.scanner = store.Scanner{VisitReadings: e.addReadings, VisitRecords: e.addRecords, MaxWidth: e.chooseRollupWidth(), Omitted: plan.statistics.listOmittedFields()}
	if plan.statistics&(StatisticDirection|StatisticIntegral|StatisticSketch) != 0 {
		e.scanner.VisitReadings = e.addEachReading
		e.scanner.VisitRecords = e.addEachRecord
	}
	if plan.HasWindows() {
		e.windower = newWindower(e)
	}
	if plan.isAnalysis {
		e.joiner = NewJoiner(&plan.aggregation, output)
	}
	if plan.aggregation.CountsStates {
		e.states = &stateCounter{Evaluator: e, events: map[eventKey][]interval{}}
	} else if plan.aggregation.HasBins() {
		e.bins = newBinner(e)
	}
	return e
}

// SetShard makes the following calls read snapshot through reader.
func (e *Evaluator) SetShard(snapshot *store.Snapshot, reader *store.Reader) {
	e.snapshot, e.floors = snapshot, snapshot.Floors()
	e.catalog = snapshot.Catalog()
	e.reader = reader
	e.nestedReader = nil
	if e.joiner != nil {
		e.joiner.SetShard(snapshot, reader)
	}
}

// SetPlan makes the following calls evaluate part, which is the original plan or a result of its SplitPlan.
func (e *Evaluator) SetPlan(part *Plan) { e.plan = part }

// SetRepeatsLatest makes an ungrouped WindowLatest output a bucket for each non-empty window, in place of each reading
// once. Its Start is the window's end, and its Last and LastTimestamp, in milliseconds, are the reading.
func (e *Evaluator) SetRepeatsLatest(isRepeated bool) { e.repeatsLatest = isRepeated }

// EvaluateSource outputs the selected series of one source.
func (e *Evaluator) EvaluateSource(selection catalog.Selection) error {
	e.beginSource(selection.Source)
	for {
		var part catalog.Selection
		part, selection, e.floors = e.snapshot.CutByFloors(selection)
		if err := e.evaluateSeries(part); err != nil || len(selection.Fields) == 0 {
			e.floors = e.snapshot.Floors()
			return err
		}
	}
}

// evaluateSeries outputs series of the current source that have the floors e.floors.
func (e *Evaluator) evaluateSeries(selection catalog.Selection) (err error) {
	if e.windower != nil {
		err = e.windower.readSource(selection)
	} else {
		err = e.readSource(selection)
	}
	if err != nil {
		return err
	}
	return e.finishSource()
}

func (e *Evaluator) finishSource() error {
	e.hasField = false
	if e.windower != nil {
		return e.windower.finishSeries()
	}
	return e.finishBuckets()
}

// chooseRollupWidth returns the widest level of which some rollups lie within one bucket.
// The choice affects speed only, since addRecords refuses a record that straddles two buckets.
func (e *Evaluator) chooseRollupWidth() int64 {
	switch e.locator.Calendar {
	case CalendarNone:
		return chooseRollupWidth(cmp.Or(e.locator.Step, math.MaxInt64), findCommonDivisor(e.locator.Step, e.locator.Offset), 1)
	case CalendarDay:
		sample := min(e.plan.Range.Max, time.Now().UnixNano())
		if e.locator.locate(sample).Min%segment.Day != 0 && e.locator.locate(AddClamped(sample, -182*segment.Day)).Min%segment.Day != 0 {
			return segment.Hour
		}
	}
	return segment.Day
}

// chooseRollupWidth returns the widest level that suits buckets of the given length whose edges are multiples
// of alignment, or 0. Both are in units of unitNanoseconds.
func chooseRollupWidth(length, alignment, unitNanoseconds int64) int64 {
	for _, nanoseconds := range segment.LevelWidths {
		if width := nanoseconds / unitNanoseconds; length >= 2*width || length >= width && alignment%width == 0 {
			return nanoseconds
		}
	}
	return 0
}

func (e *Evaluator) beginSource(source row.SourceID) {
	e.source = source
	if grouping := e.plan.aggregation.Grouping; grouping != nil {
		e.groupKey = appendGroupKey(e.groupKey[:0], e.catalog.SourceKey(source), grouping)
	}
}

func (e *Evaluator) readSource(selection catalog.Selection) (err error) {
	times := e.plan.Range
	bucketing := &e.locator.Bucketing
	switch {
	case e.plan.isAnalysis:
		err = e.analyzeSource(selection)
	case e.plan.statistics&(StatisticDirection|StatisticIntegral) != 0:
		err = e.scanEach(selection)
	// Summarize keeps the short and recent ranges that dashboards repeat in a cache.
	case *bucketing == Bucketing{} || e.locator.locate(times.Min).Max >= times.Max:
		err = e.reader.Summarize(selection, times, 0, e.addSummary)
	case bucketing.Step > 0 && bucketing.Offset == 0 && (uint64(times.Max-times.Min) <= maxDashboardSpan || times.Max == row.AllTime.Max && times.Min > e.recentStart):
		err = e.reader.Summarize(selection, times, bucketing.Step, e.addSummary)
	default:
		err = e.checkStepRetained()
		if err == nil {
			err = e.reader.Scan(selection, times, &e.scanner)
		}
	}
	return err
}

// finishBuckets ends the current series. Its last value holds as if the next reading never came.
func (e *Evaluator) finishBuckets() error {
	if err := e.endPreviousValue(math.MaxInt64); err != nil {
		return err
	}
	return e.flushBuckets()
}

// checkStepRetained refuses buckets of a fixed step that split rollups where only those are left.
func (e *Evaluator) checkStepRetained() error {
	if e.locator.Step%segment.TenMinutes != 0 || e.locator.Offset%segment.TenMinutes != 0 {
		return e.checkReadingsRetained()
	}
	return nil
}

func (e *Evaluator) checkReadingsRetained() error {
	return CheckReadingsRetained(e.floors, e.plan.Range)
}

// CheckReadingsRetained refuses a query that needs readings within times where only rollups are left.
func CheckReadingsRetained(floors store.Floors, times row.TimeRange) error {
	if max(floors.Rollups, times.Min) < floors.Readings && times.Max >= floors.Rollups {
		return fmt.Errorf("%w: the query needs single readings, but only rollups are retained before %s; set a later start",
			ErrInvalid, time.Unix(0, floors.Readings).UTC().Format(time.RFC3339))
	}
	return nil
}

func (e *Evaluator) switchField(field row.FieldIndex) error {
	if e.hasField && e.field == field {
		return nil
	}
	if err := e.finishBuckets(); err != nil {
		return err
	}
	e.field = field
	e.hasField = true
	if grouping := e.plan.aggregation.Grouping; grouping == nil {
		e.output.BeginSeries(field)
	} else if grouping.keepsLabel(row.FieldLabel) {
		e.groupName = append(e.groupName[:0], e.catalog.FieldName(e.source, field)...)
	}
	return nil
}

// openBucket returns the bucket of timestamp. Timestamps of a series must not decrease.
func (e *Evaluator) openBucket(timestamp int64) (*Bucket, error) {
	if len(e.buckets) == 0 || timestamp > e.bounds.Max {
		if len(e.buckets) == MaxChunkBuckets || e.sketchBytes > maxBufferedSketchBytes {
			if err := e.flushBuckets(); err != nil {
				return nil, err
			}
		}
		e.bounds = e.locator.locate(timestamp)
		if e.locator.Calendar != CalendarNone && e.splitsRollup(e.bounds) {
			return nil, e.floors.ReportSplitRollup()
		}
		return e.appendBucket(e.labelBucket(e.bounds)), nil
	}
	return &e.buckets[len(e.buckets)-1], nil
}

// labelBucket returns the Bucket.Start of the bucket that covers bounds.
func (e *Evaluator) labelBucket(bounds row.TimeRange) int64 {
	switch {
	case e.locator.Step != 0 || e.locator.Calendar != CalendarNone:
		return bounds.Min
	case e.plan.Range.Min == row.AllTime.Min:
		return 0
	}
	return e.plan.Range.Min
}

// splitsRollup reports whether an edge of bucket lies within the range, and within a rollup that has replaced its readings.
func (e *Evaluator) splitsRollup(bucket row.TimeRange) bool {
	floors := e.floors
	return bucket.Min < floors.Readings && (bucket.Min > max(floors.Rollups, e.plan.Range.Min) && bucket.Min%segment.TenMinutes != 0 ||
		bucket.Max < min(floors.Readings, e.plan.Range.Max) && (bucket.Max+1)%segment.TenMinutes != 0)
}

func (e *Evaluator) appendBucket(start int64) *Bucket {
	e.buckets = slices.Grow(e.buckets, 1)[:len(e.buckets)+1]
	added := &e.buckets[len(e.buckets)-1]
	*added = Bucket{}
	added.Start = start
	return added
}

func (e *Evaluator) flushBuckets() error {
	buckets := e.buckets
	if len(buckets) == 0 {
		return nil
	}
	e.buckets, e.sketchBytes = buckets[:0], 0
	if e.windower == nil && e.plan.needsSum() {
		if err := correctBuckets(buckets, hasSumCancellation, e.sumBuckets); err != nil {
			return err
		}
	}
	if e.plan.aggregation.HasIntegral() {
		if err := correctBuckets(buckets, hasIntegralCancellation, e.integrateBuckets); err != nil {
			return err
		}
	}
	return e.writeBuckets(buckets)
}

func (e *Evaluator) writeBuckets(buckets []Bucket) (err error) {
	if e.plan.aggregation.Grouping == nil {
		err = e.output.WriteBuckets(buckets)
	} else {
		err = e.output.WriteGroup(e.groupKey, e.groupName, buckets)
	}
	if err != nil {
		return err
	}
	return e.output.ChargeWork(BucketCost * len(buckets))
}

// addSummary takes a summary that lies within one bucket.
func (e *Evaluator) addSummary(field row.FieldIndex, _ int64, summary *rollup.Summary) error {
	if err := e.switchField(field); err != nil {
		return err
	}
	bucket, err := e.openBucket(summary.FirstTimestamp)
	if err != nil {
		return err
	}
	bucket.mergeSummary(summary, e.plan.statistics)
	return e.output.ChargeWork(BucketCost)
}

// addRecords takes the leading records that each lie within one bucket.
func (e *Evaluator) addRecords(field row.FieldIndex, records []rollup.Record) (count int, err error) {
	if err = e.switchField(field); err != nil {
		return 0, err
	}
	for needed := e.plan.statistics; count < len(records); count++ {
		summary := &records[count].Summary
		bucket, err := e.openBucket(summary.FirstTimestamp)
		if err != nil {
			return count, err
		}
		if summary.LastTimestamp > e.bounds.Max {
			break
		}
		bucket.mergeSummary(summary, needed)
	}
	return count, e.output.ChargeWork(BucketCost * count)
}

func (e *Evaluator) addReadings(field row.FieldIndex, timestamps []int64, values *codec.Column, first, limit int) error {
	if err := e.switchField(field); err != nil {
		return err
	}
	for start := first; start < limit; {
		if !rollup.IsNumeric(values.Kinds[start], values.Bits[start]) {
			start++
			continue
		}
		bucket, err := e.openBucket(timestamps[start])
		if err != nil {
			return err
		}
		end := start + countThrough(timestamps[start:limit], e.bounds.Max)
		bucket.AddColumn(timestamps, values, start, end)
		start = end
	}
	return e.output.ChargeWork(limit - first)
}

// countThrough returns the number of leading timestamps up to last, in time logarithmic in that number.
func countThrough(timestamps []int64, last int64) int {
	low := 0
	high := 8
	for high < len(timestamps) && timestamps[high-1] <= last {
		low = high
		high = 4 * high
	}
	_, count := segment.FindRows(timestamps[low:min(high, len(timestamps))], row.TimeRange{Min: math.MinInt64, Max: last})
	return low + count
}
