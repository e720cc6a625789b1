package influxapi

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// limitedSliceDivisor shrinks the slices of a statement with LIMIT, which probably needs only the first.
const limitedSliceDivisor = 16

var errSliceFull = errors.New("the readings exceed the size of a slice")

// rowScan reads the rows of a selection in order. The service returns whole series in any order, so the rows are
// merged in memory. If they exceed a slice, they are read again: some groups at a time, and a large group by time.
type rowScan struct {
	*selection
	fields     []string
	consume    rowConsumer
	isLimited  bool
	onlyGroups map[*group]bool // Nil means all.
	// conditionFields is Request.ConditionFields of the reads.
	conditionFields []string
	// consumeUnordered, if set, replaces consume. It receives columns that have passed the filters, in any order.
	consumeUnordered func(*group, *column) error
}

// selectFields narrows the selectors to the series of one or more fields.
func (s *selection) selectFields(fields []string) (selectorUnion, error) {
	matcher, err := matchAny(row.FieldLabel, fields)
	return narrowSelectors(s.selectors, matcher), err
}

// restrictToGroups makes the scan skip all other groups, and returns selectors that match few of those.
func (r *rowScan) restrictToGroups(selectors selectorUnion, groups []*group) (selectorUnion, error) {
	r.onlyGroups = map[*group]bool{}
	for _, current := range groups {
		r.onlyGroups[current] = true
	}
	var matchers []*labels.Matcher
	for index, name := range append([]string{row.MeasurementLabel}, r.dimensions...) {
		var texts []string
		for _, current := range groups {
			texts = append(texts, current.labels[index])
		}
		matcher, err := matchAny(name, texts)
		if err != nil {
			return nil, err
		}
		matchers = append(matchers, matcher)
	}
	return narrowSelectors(selectors, matchers...), nil
}

// countGroupsPerRead bounds the size of the selectors of restrictToGroups.
func (s *selection) countGroupsPerRead() int { return max(1, 256/len(s.selectors)) }

// checkRetained fails if only rollups of one of fields are left in a part of times. It asks the shards only if this node's floors
// suggest that. Those may be outdated, so a read that follows must use requireAllReadings.
func (s *selection) checkRetained(fields []string, times row.TimeRange) error {
	floors := s.loadFloors()
	if aggregate.CheckReadingsRetained(floors, times) == nil || len(fields) == 0 || len(s.selectors) == 0 {
		return nil
	}
	selectors, err := s.selectFields(fields)
	if err != nil {
		return err
	}
	return s.service.CheckReadingsRetained(s.ctx, s.prepareRead(selectors, times), floors)
}

// isRetained reports whether checkRetained accepts the fields of calls.
func (s *selection) isRetained(calls []*aggregateCall, times row.TimeRange) (bool, error) {
	var fields []string
	for _, call := range calls {
		fields = append(fields, call.field)
	}
	err := s.checkRetained(fields, times)
	if errors.Is(err, query.ErrInvalid) {
		return false, nil
	}
	return err == nil, err
}

// readFiltered is readRange, but refuses to read kept readings if a field of the condition has expired at their time.
// Without kept series, whole rows expire, and a read returns the others. If this node's retention is outdated, the shards refuse.
func (r *rowScan) readFiltered() error {
	for _, name := range r.conditionNames {
		if _, isField := r.fieldSlots[name.Val]; isField {
			r.conditionFields = append(r.conditionFields, name.Val)
		}
	}
	if !r.retention.HasKeptSeries() {
		return r.readRange(r.times)
	}
	refusal := r.checkRetained(r.conditionFields, r.times)
	if refusal == nil {
		return r.readRange(r.times)
	} else if !errors.Is(refusal, query.ErrInvalid) {
		return refusal
	}
	selectors, err := r.selectFields(r.fields)
	if err != nil {
		return err
	}
	// A group needs its kept readings unless it reaches LIMIT with later rows.
	archived, incompleteGroups := r.loadFloors().ClipArchived(r.times), map[*group]bool{}
	err = r.detachSession().visitLatest(selectors, archived, func(series *query.Series, _ []int64, _ *codec.Column) error {
		if !r.isLimited || r.orderMask == 0 || archived.Max >= r.times.Max {
			return refusal
		}
		owner, err := r.findGroup(series.Key)
		if r.includesGroup(owner) {
			incompleteGroups[owner] = true
		}
		return err
	})
	if err != nil || archived.Max >= r.times.Max {
		return err
	}
	consume := r.consume
	r.consume = func(owner *group, input *frame) error {
		err := consume(owner, input)
		if errors.Is(err, errGroupComplete) {
			delete(incompleteGroups, owner)
		}
		return err
	}
	if err := r.readRange(row.TimeRange{Min: archived.Max + 1, Max: r.times.Max}); err != nil || len(incompleteGroups) == 0 {
		return err
	}
	return refusal
}

// readRetained is readRange, but fails where retention has left only rollups.
func (r *rowScan) readRetained(times row.TimeRange) error {
	if r.subqueries != nil {
		return r.readRange(times)
	}
	if err := r.checkRetained(r.fields, times); err != nil { // It fails before any row has been sent.
		return err
	}
	return r.requireAllReadings(func() error { return r.readRange(times) })
}

// readLatest passes on the last reading of each series, and so the last row of each group.
func (r *rowScan) readLatest(times row.TimeRange) error {
	if len(r.fields) == 0 || len(r.selectors) == 0 {
		return nil
	}
	selectors, err := r.selectFields(r.fields)
	if err != nil {
		return err
	}
	loaded := r.newBatch()
	defer loaded.release()
	if err := r.visitLatestValues(selectors, times, nil, r.newCollector(loaded, r.sliceBytes)); errors.Is(err, errSliceFull) {
		r.session.DiscardRead()
		return r.readRange(times)
	} else if err != nil {
		return err
	}
	_, err = loaded.mergeRows(r.consume)
	return err
}

func (r *rowScan) readRange(times row.TimeRange) error {
	if r.subqueries != nil {
		return r.readSubqueries(times)
	}
	if len(r.fields) == 0 || len(r.selectors) == 0 {
		return nil
	}
	selectors, err := r.selectFields(r.fields)
	if err != nil {
		return err
	}
	if _, err = r.readSlice(selectors, times, r.chooseSliceBytes()); !errors.Is(err, errSliceFull) {
		return err
	}
	r.session.DiscardRead()
	lastTimestamps := map[*group]int64{}
	err = r.visitLatest(selectors, times, func(series *query.Series, timestamps []int64, _ *codec.Column) error {
		owner, err := r.findGroup(series.Key)
		if last, isKnown := lastTimestamps[owner]; r.includesGroup(owner) && (!isKnown || timestamps[0] > last) {
			lastTimestamps[owner] = timestamps[0]
		}
		return err
	})
	groups := slices.SortedFunc(maps.Keys(lastTimestamps), r.compareGroups)
	for groupCount := 1; len(groups) > 0 && err == nil; {
		groupCount = min(groupCount, len(groups), r.countGroupsPerRead())
		var narrowed selectorUnion
		if narrowed, err = r.restrictToGroups(selectors, groups[:groupCount]); err != nil {
			return err
		}
		var result sliceResult
		if groupCount == 1 {
			result.sizeBytes, err = r.readGroup(narrowed, row.TimeRange{Min: times.Min, Max: lastTimestamps[groups[0]]})
		} else if result, err = r.readSlice(narrowed, times, r.chooseSliceBytes()); errors.Is(err, errSliceFull) {
			groupCount, err = groupCount/2, nil
			continue
		}
		groups = groups[groupCount:]
		groupCount = int(r.scaleSlice(int64(groupCount), result.sizeBytes))
	}
	return err
}

func (r *rowScan) includesGroup(owner *group) bool {
	return owner != r.ignoredGroup && (r.onlyGroups == nil || r.onlyGroups[owner])
}

func (r *rowScan) chooseSliceBytes() int {
	if r.isLimited {
		return r.sliceBytes / limitedSliceDivisor
	}
	return r.sliceBytes
}

// scaleSlice returns the extent of the next slice, in groups or nanoseconds. It aims at half of the limit.
func (r *rowScan) scaleSlice(extent int64, sizeBytes int) int64 {
	factor := min(8, float64(r.chooseSliceBytes())/float64(2*sizeBytes+1))
	return int64(max(1, min(float64(extent)*factor, math.MaxInt64/2)))
}

// readGroup reads one group in slices of time, and returns the size of all that it has loaded.
func (r *rowScan) readGroup(selectors selectorUnion, remaining row.TimeRange) (totalBytes int, err error) {
	times, width, limitBytes := remaining, int64(math.MaxInt64), r.chooseSliceBytes()
	splitsBuckets := false
	// A slice ends with a bucket unless that is too large, so that a summary is computed in one piece.
	cutSlice := func(firstTimestamp int64) row.TimeRange {
		if r.orderMask == 0 {
			last := aggregate.AddClamped(firstTimestamp, width-1)
			if bucket := r.grid.locateBucket(last); bucket.Min > firstTimestamp {
				last = bucket.Min - 1
			} else if r.grid.step > 0 && !splitsBuckets {
				last = bucket.Max
			}
			return row.TimeRange{Min: remaining.Min, Max: min(remaining.Max, last)}
		}
		first := aggregate.AddClamped(remaining.Max, 1-width)
		if bucket := r.grid.locateBucket(first); bucket.Max < remaining.Max {
			first = bucket.Max + 1
		} else if r.grid.step > 0 && !splitsBuckets {
			first = bucket.Min
		}
		return row.TimeRange{Min: max(remaining.Min, first), Max: remaining.Max}
	}
	for {
		result, err := r.readSlice(selectors, times, limitBytes)
		totalBytes += result.sizeBytes
		limitBytes = r.chooseSliceBytes()
		switch {
		case errors.Is(err, errSliceFull):
			width = max(1, int64(uint64(result.times.Max-result.times.Min)/4))
			narrowed := cutSlice(result.times.Min)
			if narrowed == times {
				splitsBuckets = true
				narrowed = cutSlice(result.times.Min)
			}
			if narrowed == times { // The readings of one timestamp are bounded only by the memory of a query.
				limitBytes = math.MaxInt
			}
			times = narrowed
			continue
		case err != nil || result.isComplete || times == remaining:
			return totalBytes, err
		case r.orderMask == 0:
			remaining.Min = times.Max + 1
		default:
			remaining.Max = times.Min - 1
		}
		width = r.scaleSlice(width, result.sizeBytes)
		times = cutSlice(remaining.Min)
	}
}

type sliceResult struct {
	sizeBytes  int
	times      row.TimeRange // Of the readings that were loaded.
	isComplete bool          // See mergeRows.
}

// readSlice passes on all rows of selectors within times, or returns errSliceFull and passes on none.
func (r *rowScan) readSlice(selectors selectorUnion, times row.TimeRange, limitBytes int) (result sliceResult, err error) {
	request, err := r.prepareScan(selectors, times)
	if err != nil {
		return result, err
	}
	request.ConditionFields = r.conditionFields
	loaded := r.newBatch()
	defer loaded.release()
	err = r.service.Readings(r.ctx, request, r.newCollector(loaded, limitBytes))
	result.sizeBytes, result.times = loaded.sizeBytes, loaded.findTimeRange()
	if err == nil {
		err = loaded.applyFilters()
	}
	if err != nil {
		return result, err
	}
	if r.consumeUnordered != nil {
		return result, loaded.visitColumns(r.consumeUnordered)
	}
	if r.orderMask != 0 {
		loaded.reverseColumns()
	}
	result.isComplete, err = loaded.mergeRows(r.consume)
	return result, err
}

// newCollector returns a visitor that adds readings to b. It returns errSliceFull once they exceed limitBytes.
func (r *rowScan) newCollector(b *batch, limitBytes int) query.ReadingsVisitor {
	sources := map[string]*source{}
	var current *column
	ordinal := 0
	return func(series *query.Series, timestamps []int64, values *codec.Column) (err error) {
		addedBytes := len(timestamps) * readingBytes
		if series.Ordinal != ordinal {
			ordinal, current = series.Ordinal, nil
			owner := sources[string(series.Key)]
			if owner == nil {
				if found, err := r.findGroup(series.Key); err != nil || !r.includesGroup(found) {
					return err
				}
				if owner, err = b.addSource(series.Key); err != nil {
					return err
				}
				sources[owner.key] = owner
			}
			owner.columns = append(owner.columns, column{slot: b.fieldSlots[string(series.Name)]})
			current = &owner.columns[len(owner.columns)-1]
			addedBytes += columnBytes
		}
		if current == nil {
			return nil
		}
		if len(current.timestamps) == 0 && len(timestamps) >= minPooledReadings {
			current.adoptPooledBuffers()
		}
		textBytes := len(current.values.Text)
		current.timestamps = append(current.timestamps, timestamps...)
		current.values.AppendRange(values, 0, len(timestamps))
		if err = b.reserveBytes(addedBytes + 2*(len(current.values.Text)-textBytes)); err == nil && b.sizeBytes > limitBytes {
			return errSliceFull
		}
		return err
	}
}
