package influxapi

import (
	"cmp"
	"maps"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// shardFunctions holds the aggregates that derive from what the shards compute.
var shardFunctions = map[string][]aggregate.Function{
	"count": {aggregate.FunctionCount}, "sum": {aggregate.FunctionSum}, "mean": {aggregate.FunctionMean}, "stddev": {aggregate.FunctionStddev},
	"min": {aggregate.FunctionMin}, "max": {aggregate.FunctionMax}, "spread": {aggregate.FunctionMin, aggregate.FunctionMax},
	"first": {aggregate.FunctionFirst}, "last": {aggregate.FunctionLast},
}

// pushAggregates computes those of calls that need no rows, on the shards unless there are filters. It returns the others.
func (s *selection) pushAggregates(calls []*aggregateCall, times row.TimeRange) (remaining []*aggregateCall, err error) {
	if s.subqueries != nil || s.condition != nil || len(s.selectors) == 0 {
		return calls, nil
	}
	if s.hasSoleSelector() && shardFunctions[calls[0].function] != nil && !calls[0].isCast {
		isExtreme := calls[0].function == "min" || calls[0].function == "max"
		needsTimestamp := s.grid.step == 0 && isExtreme
		if needsTimestamp && s.filters == nil {
			return s.pushExtreme(calls[0], times)
		}
		if needsTimestamp || s.hasPlainFields {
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
	isLatest := s.grid.step == 0 && s.filters == nil && !slices.ContainsFunc(pushed, func(call *aggregateCall) bool { return call.function != "last" })
	if isLatest && !s.retention.HasKeptSeries() { // Summaries give the same result, so this node's floors may choose them.
		isLatest = aggregate.CheckReadingsRetained(s.loadFloors(), times) == nil
	} else if isLatest {
		if isLatest, err = s.isRetained(pushed, times); err != nil {
			return nil, err
		}
	}
	if isLatest {
		var stringFields map[string]bool
		err := s.requireAllReadings(func() (err error) {
			stringFields, err = s.pushLatest(pushed, times, false)
			return err
		})
		if err != nil || len(stringFields) == 0 {
			return remaining, err
		}
		for _, call := range pushed {
			s.discardPoints(call)
			call.hasNumbers = false
		}
	}
	inexact, err := s.computeSummaries(pushed, times)
	// Summaries ignore strings, so a field without any result may have those.
	pushed = slices.DeleteFunc(pushed, func(call *aggregateCall) bool { return call.hasNumbers || !acceptsStrings(call.function) })
	if err == nil && len(pushed) > 0 {
		var stringFields map[string]bool
		stringFields, err = s.pushLatest(pushed, times, true)
		for _, call := range pushed {
			if call.function != "last" || s.grid.step > 0 || s.filters != nil {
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
	err = s.visitLatestValues(selectors, times, nil, func(series *query.Series, timestamps []int64, values *codec.Column) error {
		reading := point{timestamp: timestamps[0], value: (&column{values: *values}).readValue(0)}
		if reading.value.kind == kindString {
			stringFields[string(series.Name)] = true
			if !keepsStrings {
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
func (s *selection) alignToRollups(calls []*aggregateCall, times row.TimeRange) (row.TimeRange, error) {
	floors, aligned := s.loadFloors(), times
	if times.Min > floors.Rollups && times.Min < floors.Readings {
		aligned.Min = segment.LocateBucket(times.Min, segment.TenMinutes).Min
	}
	if times.Max >= floors.Rollups && times.Max < floors.Readings {
		aligned.Max = segment.LocateBucket(times.Max, segment.TenMinutes).Max
	}
	if aligned == times {
		return times, nil
	}
	if isRetained, err := s.isRetained(calls, times); isRetained || err != nil {
		return times, err
	}
	s.addWarning("the time range was widened to multiples of 10 minutes, because only rollups are retained at its edge")
	return aligned, nil
}

func (s *selection) buildGrouping() *aggregate.Grouping {
	if s.ignoredGroup != nil { // The groups must keep the tags that were not listed.
		dropped := slices.DeleteFunc(slices.Clone(s.listedTags[s.statement]), func(tag string) bool { return slices.Contains(s.dimensions, tag) })
		if !slices.Contains(s.dimensions, row.BucketLabel) {
			dropped = append(dropped, row.BucketLabel)
		}
		return &aggregate.Grouping{Labels: dropped, Without: true}
	}
	return &aggregate.Grouping{Labels: append([]string{row.FieldLabel, row.MeasurementLabel}, s.dimensions...)}
}

// computeSummaries computes calls from summaries of buckets. It returns those that it cannot compute exactly.
func (s *selection) computeSummaries(calls []*aggregateCall, times row.TimeRange) (inexact []*aggregateCall, err error) {
	selectors, byField, err := s.selectFieldsOf(calls)
	if err != nil {
		return nil, err
	}
	table := &summaryTable{selection: s, callsByField: byField, partial: map[summaryKey]*rollup.Summary{}}
	if s.filters != nil {
		err = s.summarizeFiltered(table, times)
	} else if times, err = s.alignToRollups(calls, times); err == nil {
		err = s.summarizeOnShards(table, selectors, times)
	}
	if err == nil {
		err = table.finishPoints(calls)
	}
	return table.inexact, err
}

// findFirstMonth returns a time within times that precedes the first number of selectors by less than a month, or else times.Max.
func (s *selection) findFirstMonth(selectors selectorUnion, times row.TimeRange) (int64, error) {
	request, err := s.prepareScan(selectors, times)
	if err != nil {
		return 0, err
	}
	first := times.Max
	aggregation := aggregate.Aggregation{
		Bucketing: aggregate.Bucketing{Step: 30 * segment.Day}, Functions: []aggregate.Function{aggregate.FunctionCount}, Grouping: &aggregate.Grouping{},
	}
	err = s.service.Aggregate(s.ctx, request, aggregation, func(_ *query.Series, buckets []aggregate.Bucket) error {
		first = min(first, buckets[0].Start)
		return nil
	})
	return max(first, times.Min), err
}

func (s *selection) summarizeOnShards(table *summaryTable, selectors selectorUnion, times row.TimeRange) error {
	bucketing, isWhole := s.grid.chooseBucketing(times)
	// In the distant past most zones have an offset of odd minutes or seconds, which would make the buckets that short.
	if !isWhole && bucketing.Step%segment.TenMinutes != 0 && s.grid.step%segment.TenMinutes == 0 {
		first, err := s.findFirstMonth(selectors, times)
		if err != nil {
			return err
		}
		bucketing, isWhole = s.grid.chooseBucketing(row.TimeRange{Min: first, Max: times.Max})
	}
	aggregation := aggregate.Aggregation{Bucketing: bucketing, Grouping: s.buildGrouping()}
	for _, calls := range table.callsByField {
		for _, call := range calls {
			aggregation.Functions = append(aggregation.Functions, shardFunctions[call.function]...)
		}
	}
	slices.Sort(aggregation.Functions)
	aggregation.Functions = slices.Compact(aggregation.Functions)
	if slices.Contains(aggregation.Functions, aggregate.FunctionFirst) { // The shards would resolve a tie to the least value.
		aggregation.Grouping, isWhole = nil, false
	}
	request, err := s.prepareScan(selectors, times)
	if err != nil {
		return err
	}
	return s.service.Aggregate(s.ctx, request, aggregation, func(series *query.Series, buckets []aggregate.Bucket) error {
		owner, err := s.findGroup(series.Key)
		calls := table.callsByField[string(series.Name)]
		if !isWhole {
			for index := 0; index < len(buckets) && err == nil; index++ {
				err = table.mergeSummary(summaryKey{owner, calls[0], s.grid.findStart(buckets[index].Start)}, &buckets[index].Summary)
			}
			return err
		}
		for _, call := range calls {
			owner.points[call.index] = slices.Grow(owner.points[call.index], len(buckets))
			for index := range buckets {
				table.addPoint(owner, call, buckets[index].Start, &buckets[index].Summary)
			}
		}
		return cmp.Or(err, s.memory.Grow(len(buckets)*len(calls)*pointBytes))
	})
}
