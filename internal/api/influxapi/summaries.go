package influxapi

import (
	"cmp"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
)

const (
	// maxExactInteger bounds the integers that a float64 holds exactly.
	maxExactInteger = 1 << 53
	summaryBytes    = 256
)

// summaryTable turns summaries of buckets into the points of aggregates.
type summaryTable struct {
	*selection
	callsByField map[string][]*aggregateCall
	// partial holds the buckets whose summaries arrive in parts.
	partial map[summaryKey]*rollup.Summary
	// inexact holds the calls for which a summary does not suffice.
	inexact []*aggregateCall
}

// summaryKey names a bucket of one field of a group.
type summaryKey struct {
	group     *group
	firstCall *aggregateCall // Of the field.
	start     int64
}

// addPoint takes the whole summary of a bucket. The caller accounts for the point.
func (t *summaryTable) addPoint(owner *group, call *aggregateCall, start int64, summary *rollup.Summary) {
	result, isExact := evaluateSummary(call.function, summary)
	if !isExact && !slices.Contains(t.inexact, call) {
		t.inexact = append(t.inexact, call)
	}
	call.hasNumbers, result.timestamp = true, t.labelBucket(start, result.timestamp)
	owner.points[call.index] = append(owner.points[call.index], result)
}

// mergeSummary takes a part of a bucket. Of first readings with one timestamp it keeps the greatest, as InfluxDB does.
func (t *summaryTable) mergeSummary(key summaryKey, added *rollup.Summary) error {
	merged := t.partial[key]
	switch {
	case added.Count == 0:
	case merged == nil:
		t.partial[key] = new(*added)
		return t.memory.Grow(summaryBytes + len(t.callsByField[key.firstCall.field])*pointBytes)
	case added.FirstTimestamp != merged.FirstTimestamp:
		merged.Merge(added)
	default:
		first := merged.First
		if compareValues(convertNumber(added.First.Kind, added.First.Bits), convertNumber(first.Kind, first.Bits)) > 0 {
			first = added.First
		}
		merged.Merge(added)
		merged.First = first
	}
	return nil
}

// finishPoints puts the points of calls in the order of the selection, and discards those of the inexact ones.
func (t *summaryTable) finishPoints(calls []*aggregateCall) error {
	for key, summary := range t.partial {
		for _, call := range t.callsByField[key.firstCall.field] {
			t.addPoint(key.group, call, key.start, summary)
		}
		if err := t.chargeWork(len(calls)); err != nil {
			return err
		}
	}
	for _, call := range t.inexact {
		t.discardPoints(call)
	}
	if len(t.partial) == 0 && t.orderMask == 0 {
		return nil
	}
	for _, current := range t.groups {
		for _, call := range calls {
			points := current.points[call.index]
			slices.SortFunc(points, func(a, b point) int { return cmp.Compare(a.timestamp^t.orderMask, b.timestamp^t.orderMask) })
			if err := t.chargeWork(len(points)); err != nil {
				return err
			}
		}
	}
	return nil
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
