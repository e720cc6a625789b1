package aggregate

import (
	"errors"
	"math"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// maxSensorDelay is how far a sensor's readings may lag behind those of a concurrent series of its name, in nanoseconds.
const maxSensorDelay = int64(time.Hour)

// checkSensorUnmoved refuses the query if a selected reading within times is before the first or after the last data of sensor,
// and one of alternatives has data there. That series may be the sensor in another source, or something else, such as a forecast.
// Data within a day of times counts, so that a short range between two readings of sensor is left to checkGaps.
func (j *Joiner) checkSensorUnmoved(sensor catalog.Selection, alternatives []catalog.Selection, times row.TimeRange) error {
	if len(alternatives) == 0 {
		return nil
	}
	span, err := j.findDataSpan(sensor, addMargin(j.AddLookback(times), segment.Day))
	if err != nil {
		return err
	}
	var concurrent []catalog.Selection
	for _, alternative := range alternatives {
		uncovered := [2]row.TimeRange{row.AllTime, segment.NoTime}
		if span.Min <= span.Max {
			isConcurrent, err := j.hasData(alternative, span)
			if err != nil {
				return err
			}
			covered := span
			if isConcurrent {
				concurrent = append(concurrent, alternative)
				covered = addMargin(span, maxSensorDelay)
				covered.Max = AddClamped(covered.Max, int64(j.aggregation.MaxGap))
			}
			uncovered = [2]row.TimeRange{segment.Before(covered.Min), segment.After(covered.Max)}
		}
		for _, part := range uncovered {
			isAffected, err := j.hasData(alternative, segment.Intersect(part, j.AddLookback(times)))
			if isAffected && err == nil {
				isAffected, err = j.hasData(j.selected, segment.Intersect(part, times))
			}
			if err != nil {
				return err
			}
			if isAffected {
				return j.newAmbiguityError(sensor, alternative)
			}
		}
	}
	return j.checkGaps(sensor, concurrent, span, times)
}

// checkGaps refuses the query if one of alternatives replaces sensor in a gap within span, the range of its data, that affects times.
func (j *Joiner) checkGaps(sensor catalog.Selection, alternatives []catalog.Selection, span, times row.TimeRange) error {
	if len(alternatives) == 0 {
		return nil
	}
	searched := segment.Intersect(span, segment.Widen(addMargin(times, maxSensorDelay), segment.TenMinutes))
	gaps, err := j.listGaps(sensor, searched)
	if err != nil || len(gaps) == 0 {
		return err
	}
	first, last := &gaps[0], &gaps[len(gaps)-1]
	if first.Min == searched.Min {
		earlier, err := j.findDataSpan(sensor, segment.Intersect(span, segment.Before(first.Min)))
		if err != nil {
			return err
		}
		first.Min = max(earlier.Max, span.Min) + 1
	}
	if last.Max == searched.Max {
		later, err := j.findDataSpan(sensor, segment.Intersect(span, segment.After(last.Max)))
		if err != nil {
			return err
		}
		last.Max = min(later.Min, span.Max) - 1
	}
	for _, alternative := range alternatives {
		alternativeGaps, err := j.listGaps(alternative, addMargin(segment.Union(*first, *last), maxSensorDelay+segment.Day))
		if err != nil {
			return err
		}
		for _, gap := range gaps {
			switch isAffected, err := j.hasData(j.selected, segment.Intersect(j.findReplacedRange(gap, alternativeGaps), times)); {
			case err != nil:
				return err
			case isAffected:
				return j.newAmbiguityError(sensor, alternative)
			}
		}
	}
	return nil
}

// findReplacedRange returns the part of the sensor's gap in which the series with alternativeGaps may replace it, or an empty range.
// That series must have data in gap and, beyond an overlap of maxSensorDelay, none around it. Otherwise it is independent, as a forecast is.
func (j *Joiner) findReplacedRange(gap row.TimeRange, alternativeGaps segment.TimeSet) row.TimeRange {
	interior := addMargin(gap, -segment.TenMinutes) // Without the rollups that contain the sensor's readings.
	longestInterval := maxSensorDelay
	for _, other := range alternativeGaps.SkipTo(gap.Min) {
		if other.Min > gap.Max {
			break
		}
		longestInterval = max(longestInterval, measureLength(segment.Intersect(other, gap)))
	}
	margin := 2 * min(longestInterval, segment.Day/2)
	replaced := interior
	if longestInterval > measureLength(gap)/4 { // The series' period is unknown. Both may be sent on change, so that max_gap spans gap rightly.
		margin, replaced.Min = segment.Day, AddClamped(interior.Min, int64(j.aggregation.MaxGap))
	}
	overlap := addMargin(gap, maxSensorDelay)
	outer := addMargin(overlap, margin)
	if alternativeGaps.Covers(interior) ||
		!alternativeGaps.Covers(segment.Intersect(outer, segment.Before(overlap.Min))) ||
		!alternativeGaps.Covers(segment.Intersect(outer, segment.After(overlap.Max))) {
		return segment.NoTime
	}
	return replaced
}

// listGaps returns the parts of times without data of series that are longer than maxSensorDelay.
// Hourly summaries show the gaps between its numbers. Only those are read, for strings.
func (j *Joiner) listGaps(series catalog.Selection, times row.TimeRange) (gaps segment.TimeSet, err error) {
	if times.Min > times.Max {
		return nil, nil
	}
	var numericGaps segment.TimeSet
	rest := times
	err = j.reader.Summarize(series, segment.Widen(times, segment.TenMinutes), maxSensorDelay, func(_ row.FieldIndex, _ int64, summary *rollup.Summary) error {
		numericGaps = appendGap(numericGaps, segment.Intersect(rest, segment.Before(summary.FirstTimestamp)))
		rest = segment.Intersect(rest, segment.After(summary.LastTimestamp))
		return j.meter.ChargeWork(1)
	})
	numericGaps = appendGap(numericGaps, rest)
	for len(numericGaps) > 0 && err == nil {
		gapCount := 1 // Gaps within a day of each other share one read.
		for gapCount < len(numericGaps) && numericGaps[gapCount].Min <= AddClamped(numericGaps[gapCount-1].Max, segment.Day) {
			gapCount++
		}
		pending := numericGaps[:gapCount]
		err = readChunks(j.reader, series, segment.Union(pending[0], pending[gapCount-1]), func(timestamps []int64, _ *codec.Column) error {
			for _, timestamp := range timestamps {
				for ; pending[0].Max < timestamp; pending = pending[1:] {
					gaps = appendGap(gaps, pending[0])
				}
				if pending[0].Min <= timestamp {
					gaps = appendGap(gaps, segment.Intersect(pending[0], segment.Before(timestamp)))
					pending[0] = segment.Intersect(pending[0], segment.After(timestamp))
				}
			}
			return j.meter.ChargeWork(len(timestamps))
		})
		for _, gap := range pending {
			gaps = appendGap(gaps, gap)
		}
		numericGaps = numericGaps[gapCount:]
	}
	return gaps, err
}

// appendGap appends gap if it is longer than maxSensorDelay.
func appendGap(gaps segment.TimeSet, gap row.TimeRange) segment.TimeSet {
	if measureLength(gap) < maxSensorDelay {
		return gaps
	}
	return append(gaps, gap)
}

// measureLength returns times.Max - times.Min, clamped, or 0 if times is empty.
func measureLength(times row.TimeRange) int64 {
	if times.Min > times.Max {
		return 0
	}
	return int64(min(uint64(times.Max-times.Min), math.MaxInt64))
}

func addMargin(times row.TimeRange, margin int64) row.TimeRange {
	return row.TimeRange{Min: AddClamped(times.Min, -margin), Max: AddClamped(times.Max, margin)}
}

// findDataSpan returns the timestamps of the first and the last reading of a series within times, including those that rollups have replaced.
func (j *Joiner) findDataSpan(series catalog.Selection, times row.TimeRange) (row.TimeRange, error) {
	span := segment.NoTime
	err := j.reader.Latest(series, times, func(_ row.FieldIndex, timestamp int64, _ row.Value) error {
		span = row.TimeRange{Min: timestamp, Max: timestamp}
		return nil
	})
	if err == nil {
		err = readChunks(j.reader, series, times, func(timestamps []int64, _ *codec.Column) error {
			span.Min = timestamps[0]
			return errReadingFound
		})
	}
	if err != nil && !errors.Is(err, errReadingFound) {
		return span, err
	}
	expired := j.snapshot.FindFloors(series).ClipArchived(times)
	if expired.Min > expired.Max {
		return span, nil
	}
	err = j.reader.Summarize(series, segment.Widen(expired, segment.TenMinutes), 0, func(_ row.FieldIndex, _ int64, summary *rollup.Summary) error {
		span = segment.Union(span, row.TimeRange{Min: summary.FirstTimestamp, Max: summary.LastTimestamp})
		return nil
	})
	return span, err
}
