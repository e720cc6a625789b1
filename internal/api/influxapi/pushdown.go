package influxapi

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

const (
	// maxExactInteger bounds the sums of integers that a float64 holds exactly.
	maxExactInteger = 1 << 53
	summaryBytes    = 256
)

// shardFunctions holds the aggregates that derive from what the shards compute.
var shardFunctions = map[string][]aggregate.Function{
	"count": {aggregate.FunctionCount}, "sum": {aggregate.FunctionSum}, "mean": {aggregate.FunctionMean}, "stddev": {aggregate.FunctionStddev},
	"min": {aggregate.FunctionMin}, "max": {aggregate.FunctionMax}, "spread": {aggregate.FunctionMin, aggregate.FunctionMax},
	"first": {aggregate.FunctionFirst}, "last": {aggregate.FunctionLast},
}

// pushAggregates computes on the shards those of calls for which that gives the same answer, and returns the others.
func (s *selection) pushAggregates(calls []*aggregateCall, times row.TimeRange) (remaining []*aggregateCall, err error) {
	if s.subqueries != nil || s.condition != nil || len(s.selectors) == 0 {
		return calls, nil
	}
	if s.hasSoleSelector() && shardFunctions[calls[0].function] != nil && !calls[0].isCast {
		isExtreme := calls[0].function == "min" || calls[0].function == "max"
		if s.grid.step == 0 && isExtreme {
			return s.pushExtreme(calls[0], times)
		}
		if s.hasPlainFields {
			return calls, nil
		}
	}
	var pushed []*aggregateCall
	for _, call := range calls {
		if shardFunctions[call.function] == nil || call.countsDistinct || call.isCast {
			remaining = append(remaining, call)
		} else {
			pushed = append(pushed, call)
		}
	}
	if len(pushed) == 0 {
		return remaining, nil
	}
	// The shards cache latest readings, but those do not cover expired ones.
	isLatest := s.grid.step == 0 && !slices.ContainsFunc(pushed, func(call *aggregateCall) bool { return call.function != "last" })
	if isLatest && aggregate.CheckReadingsRetained(s.loadFloors(), times) == nil {
		if stringFields, err := s.pushLatest(pushed, times, false); err != nil || len(stringFields) == 0 {
			return remaining, err
		}
		for _, call := range pushed {
			s.discardPoints(call)
			call.hasNumbers = false
		}
	}
	inexact, err := s.pushSummaries(pushed, s.alignToRollups(times))
	// The shards' aggregates ignore strings, so a field without any result may have those.
	pushed = slices.DeleteFunc(pushed, func(call *aggregateCall) bool { return call.hasNumbers || !acceptsStrings(call.function) })
	if err == nil && len(pushed) > 0 {
		var stringFields map[string]bool
		stringFields, err = s.pushLatest(pushed, times, true)
		for _, call := range pushed {
			if call.function != "last" || s.grid.step > 0 {
				s.discardPoints(call)
				if stringFields[call.field] {
					remaining = append(remaining, call)
				}
			}
		}
	}
	return append(remaining, inexact...), err
}

func (s *selection) selectFieldsOf(calls []*aggregateCall) (selectorUnion, map[string][]*aggregateCall, error) {
	byField := map[string][]*aggregateCall{}
	for _, call := range calls {
		byField[call.field] = append(byField[call.field], call)
	}
	selectors, err := s.selectFields(slices.Collect(maps.Keys(byField)))
	return selectors, byField, err
}

// pushLatest gives each of calls the last reading of each group, and returns the fields of which one is a string.
func (s *selection) pushLatest(calls []*aggregateCall, times row.TimeRange, keepsStrings bool) (stringFields map[string]bool, err error) {
	selectors, byField, err := s.selectFieldsOf(calls)
	if err != nil {
		return nil, err
	}
	stringFields = map[string]bool{}
	err = s.visitLatest(selectors, times, func(series *query.Series, timestamps []int64, values *codec.Column) error {
		reading := point{timestamp: timestamps[0], value: (&column{values: *values}).readValue(0)}
		if reading.value.kind == kindString || reading.value.kind == kindNull {
			stringFields[string(series.Name)] = true
			if !keepsStrings || reading.value.kind == kindNull {
				return nil
			}
		}
		owner, err := s.findGroup(series.Key)
		for _, call := range byField[string(series.Name)] {
			if points := owner.points[call.index]; len(points) == 0 {
				owner.points[call.index] = []point{reading}
				err = cmp.Or(err, s.memory.Grow(reading.estimateBytes()))
			} else if cmp.Or(cmp.Compare(reading.timestamp, points[0].timestamp), compareValues(reading.value, points[0].value)) > 0 {
				points[0] = reading
			}
		}
		return err
	})
	for _, current := range s.groups {
		for _, call := range calls {
			if points := current.points[call.index]; len(points) > 0 {
				points[0].timestamp = s.labelBucket(0, points[0].timestamp)
			}
		}
	}
	return stringFields, err
}

// alignToRollups widens times to whole rollups where only those are retained, and then adds a warning to the result.
// A dashboard cannot choose the edges of its range.
func (s *selection) alignToRollups(times row.TimeRange) row.TimeRange {
	floors, aligned := s.loadFloors(), times
	if times.Min > floors.Rollups && times.Min < floors.Readings {
		aligned.Min = segment.LocateBucket(times.Min, segment.TenMinutes).Min
	}
	if times.Max >= floors.Rollups && times.Max < floors.Readings {
		aligned.Max = segment.LocateBucket(times.Max, segment.TenMinutes).Max
	}
	if aligned != times {
		s.addWarning("the time range was widened to multiples of 10 minutes, because only rollups are retained at its edge")
	}
	return aligned
}

func (s *selection) buildGrouping() *aggregate.Grouping {
	return &aggregate.Grouping{Labels: append([]string{row.FieldLabel, row.MeasurementLabel}, s.dimensions...)}
}

// summaryKey names a bucket of one field of a group.
type summaryKey struct {
	group     *group
	firstCall *aggregateCall
	start     int64
}

// pushSummaries computes calls from the shards' buckets. It returns those that it cannot compute exactly.
func (s *selection) pushSummaries(calls []*aggregateCall, times row.TimeRange) (inexact []*aggregateCall, err error) {
	selectors, byField, err := s.selectFieldsOf(calls)
	if err != nil {
		return nil, err
	}
	bucketing, isFinal := s.grid.chooseBucketing(times)
	aggregation := aggregate.Aggregation{Bucketing: bucketing, Grouping: s.buildGrouping()}
	for _, call := range calls {
		aggregation.Functions = append(aggregation.Functions, shardFunctions[call.function]...)
	}
	slices.Sort(aggregation.Functions)
	aggregation.Functions = slices.Compact(aggregation.Functions)
	if slices.Contains(aggregation.Functions, aggregate.FunctionFirst) { // The shards would resolve a tie to the least value, and InfluxDB takes the greatest.
		aggregation.Grouping, isFinal = nil, false
	}
	addSummary := func(owner *group, call *aggregateCall, start int64, summary *rollup.Summary) {
		result, isExact := evaluateSummary(call.function, summary)
		if !isExact && !slices.Contains(inexact, call) {
			inexact = append(inexact, call)
		}
		call.hasNumbers = true
		owner.points[call.index] = append(owner.points[call.index], point{timestamp: s.labelBucket(start, result.timestamp), value: result.value})
	}
	request, err := s.prepareScan(selectors, times)
	if err != nil {
		return nil, err
	}
	partial := map[summaryKey]*rollup.Summary{}
	err = s.service.Aggregate(s.ctx, request, aggregation, func(series *query.Series, buckets []aggregate.Bucket) error {
		owner, err := s.findGroup(series.Key)
		fieldCalls := byField[string(series.Name)]
		if !isFinal {
			addedCount := s.mergeBuckets(partial, summaryKey{group: owner, firstCall: fieldCalls[0]}, buckets)
			return cmp.Or(err, s.memory.Grow(addedCount*(summaryBytes+len(fieldCalls)*pointBytes)))
		}
		for _, call := range fieldCalls {
			owner.points[call.index] = slices.Grow(owner.points[call.index], len(buckets))
			for index := range buckets {
				addSummary(owner, call, buckets[index].Start, &buckets[index].Summary)
			}
		}
		return cmp.Or(err, s.memory.Grow(len(buckets)*len(fieldCalls)*pointBytes))
	})
	if err != nil {
		return nil, err
	}
	for key, summary := range partial {
		for _, call := range byField[key.firstCall.field] {
			addSummary(key.group, call, key.start, summary)
		}
	}
	for _, call := range inexact {
		s.discardPoints(call)
	}
	for _, current := range s.groups {
		for index := 0; index < len(calls) && err == nil && (!isFinal || s.orderMask != 0); index++ {
			points := current.points[calls[index].index]
			slices.SortFunc(points, func(a, b point) int { return cmp.Compare(a.timestamp^s.orderMask, b.timestamp^s.orderMask) })
			err = s.chargeWork(len(points))
		}
	}
	return inexact, err
}

// mergeBuckets adds buckets to those of the grid in partial, and returns the number of new entries.
func (s *selection) mergeBuckets(partial map[summaryKey]*rollup.Summary, key summaryKey, buckets []aggregate.Bucket) (addedCount int) {
	for index := range buckets {
		added := &buckets[index].Summary
		if s.grid.step > 0 {
			key.start = s.grid.findStart(buckets[index].Start)
		}
		merged := partial[key]
		if merged == nil {
			partial[key] = new(*added)
			addedCount++
			continue
		}
		if added.FirstTimestamp != merged.FirstTimestamp {
			merged.Merge(added)
			continue
		}
		first := merged.First
		if compareValues(convertNumber(added.First.Kind, added.First.Bits), convertNumber(first.Kind, first.Bits)) > 0 {
			first = added.First
		}
		merged.Merge(added)
		merged.First = first
	}
	return addedCount
}

// evaluateSummary returns the result of function, with the timestamp of the reading for first and last.
// isExact is false for a sum of integers that the float of a rollup may have rounded.
func evaluateSummary(function string, summary *rollup.Summary) (result point, isExact bool) {
	convert := func(number rollup.Number) value { return convertNumber(number.Kind, number.Bits) }
	switch function {
	case "count":
		result.value = makeInteger(int64(summary.Count))
	case "mean":
		result.value = makeFloat(summary.Mean())
	case "sum":
		result.value = makeFloat(summary.Total())
		if lowest, highest := convert(summary.Min), convert(summary.Max); lowest.kind == highest.kind && lowest.isNumber() && lowest.kind != kindFloat {
			if float64(summary.Count)*max(-lowest.toFloat(), highest.toFloat()) >= maxExactInteger {
				return result, false
			}
			if summary.Total() == math.Trunc(summary.Total()) {
				result.value = result.value.castTo(lowest.kind)
			}
		}
	case "stddev": // Of a sample, so one reading gives NaN.
		result.value = makeFloat(summary.StandardDeviation() * math.Sqrt(float64(summary.Count)/float64(summary.Count-1)))
	case "min":
		result.value = convert(summary.Min)
	case "max":
		result.value = convert(summary.Max)
	case "spread":
		result.value = computeSpread(convert(summary.Min), convert(summary.Max))
	case "first":
		result = point{timestamp: summary.FirstTimestamp, value: convert(summary.First)}
	default:
		result = point{timestamp: summary.LastTimestamp, value: convert(summary.Last)}
	}
	return result, true
}
