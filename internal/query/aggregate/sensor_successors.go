package aggregate

import (
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// This file finds the series to which a sensor has moved for a whole range, from a closer series or before it moves to one.

// listSuccessors returns the closest of distant that have data for times and take turns with all of closest, which have none.
func (j *Joiner) listSuccessors(closest, distant []sensorCandidate, times row.TimeRange) (successors []sensorCandidate, err error) {
	active, silent, err := j.partitionByData(distant, times)
	if err != nil || len(active) == 0 {
		return nil, err
	}
	// A silent successor is in an outage, in which its forecast must not replace it.
	if silent, err = j.filterAlternating(silent, closest, times); err == nil {
		successors, err = j.filterAlternating(active, append(silent, closest...), times)
	}
	successors, _ = splitClosest(successors)
	return successors, err
}

// filterAlternating returns those of candidates that take turns with each of silent that is not more distant.
func (j *Joiner) filterAlternating(candidates, silent []sensorCandidate, times row.TimeRange) (remaining []sensorCandidate, err error) {
	for _, candidate := range candidates {
		isAlternating := true
		for index := 0; index < len(silent) && isAlternating; index++ {
			if silent[index].distance > candidate.distance {
				continue
			}
			if isAlternating, err = j.areAlternating(silent[index].Selection, candidate.Selection, times); err != nil {
				return nil, err
			}
		}
		if isAlternating {
			remaining = append(remaining, candidate)
		}
	}
	return remaining, nil
}

// areAlternating reports whether one series hands over to the other, or else they are not concurrent
// around the readings of silent that precede and follow times, however distant those are, and around the first of other.
func (j *Joiner) areAlternating(silent, other catalog.Selection, times row.TimeRange) (bool, error) {
	if isOutage, err := j.isShortOutage(silent, other, times); err != nil || isOutage {
		return false, err
	}
	before, err := j.findDataSpan(silent, segment.Before(times.Min))
	if err != nil {
		return false, err
	}
	after, err := j.findDataSpan(silent, segment.From(times.Min))
	if err != nil {
		return false, err
	}
	otherSpan, err := j.findDataSpan(other, row.AllTime)
	if span := segment.Union(before, after); err != nil || isHandover(span, otherSpan) || isHandover(otherSpan, span) {
		return true, err
	}
	for _, edge := range [...]int64{before.Max, after.Min, otherSpan.Min} {
		if edge == segment.NoTime.Min || edge == segment.NoTime.Max {
			continue
		}
		search := concurrencySearch{times: addMargin(row.TimeRange{Min: edge, Max: edge}, maxSearchMargin), isWidest: true}
		if isConcurrent, err := j.compareTimestamps(search, silent, other, func(row.TimeRange) (bool, error) { return true, nil }); err != nil || isConcurrent {
			return false, err
		}
	}
	return true, nil
}

// isShortOutage reports whether silent has data within a day before and after times, and is concurrent with other there. It reads no older history.
func (j *Joiner) isShortOutage(silent, other catalog.Selection, times row.TimeRange) (bool, error) {
	nearby := addMargin(j.AddLookback(times), segment.Day)
	if span, err := j.findDataSpan(silent, nearby); err != nil || span.Min > times.Min || span.Max < times.Max {
		return false, err
	}
	return j.searchConcurrency(concurrencySearch{times: nearby}, silent, other)
}

// isHandover reports whether the span second follows the span first. They may overlap for up to maxSearchMargin, but for less than each lasts alone.
func isHandover(first, second row.TimeRange) bool {
	if first.Max < second.Min {
		return true
	}
	return first.Min < second.Min && first.Max < second.Max && measureInterval(second.Min, first.Max) <
		min(uint64(maxSearchMargin), measureInterval(first.Min, second.Min), measureInterval(first.Max, second.Max))
}
