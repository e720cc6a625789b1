package aggregate

import (
	"errors"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// maxSensorDelay is how far a sensor's readings may lag behind those of a concurrent series of its name,
// and how long both sources may send during a move, in nanoseconds.
const maxSensorDelay = int64(time.Hour)

// maxSearchMargin is how far beyond the query's range the data of two series is compared. It includes a reading of a weekly one.
const maxSearchMargin = 8 * segment.Day

// searchMargins widen the range in which checkGaps searches for concurrency. Each is tried only if the one before leaves a refusal.
var searchMargins = [...]int64{0, 3 * maxSensorDelay, maxSearchMargin}

// checkSensorUnmoved refuses the query if one of alternatives has data in a gap of sensor that contains a selected reading within times.
// That series may be the sensor in another source. It is something else, such as a forecast, if the two are concurrent and sensor resumes.
func (j *Joiner) checkSensorUnmoved(sensor catalog.Selection, alternatives []sensorCandidate, times row.TimeRange) error {
	for _, alternative := range alternatives {
		if alternative.Source == sensor.Source {
			continue
		}
		isConcurrent, err := j.checkGaps(sensor, alternative.Selection, times)
		if isConcurrent && err == nil {
			err = j.checkEnds(sensor, alternative.Selection, times)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkGaps refuses the query if alternative fills a gap of sensor that affects times, unless the two are concurrent. Its search ends
// at the first proof of concurrency, so it reads little of a series that always sends.
func (j *Joiner) checkGaps(sensor, alternative catalog.Selection, times row.TimeRange) (isConcurrent bool, err error) {
	for _, margin := range searchMargins {
		var refusal error
		search := concurrencySearch{times: addMargin(j.AddLookback(times), margin), isWidest: margin == maxSearchMargin}
		isConcurrent, err = j.compareTimestamps(search, sensor, alternative, func(gap row.TimeRange) (bool, error) {
			err := j.checkUnaffected(sensor, alternative, gap, times)
			if errors.Is(err, ErrInvalid) {
				refusal = err
				return true, nil
			}
			return false, err
		})
		if isConcurrent || refusal == nil || err != nil {
			return isConcurrent, err
		}
		if search.isWidest {
			return false, refusal
		}
	}
	return false, nil
}

// compareTimestamps runs search in both directions. The reverse one runs only if isRelevant accepts a gap of sensor that alternative fills.
func (j *Joiner) compareTimestamps(search concurrencySearch, sensor, alternative catalog.Selection, isRelevant func(gap row.TimeRange) (bool, error)) (isConcurrent bool, err error) {
	var hasRelevantGap bool
	var gapCount, gapLengthSum float64
	forward := search
	forward.maxGap = uint64(j.aggregation.MaxGap)
	forward.visitFilledGap = func(gap row.TimeRange) (err error) {
		gapCount, gapLengthSum = gapCount+1, gapLengthSum+float64(measureInterval(gap.Min, gap.Max))
		if !hasRelevantGap {
			hasRelevantGap, err = isRelevant(gap)
		}
		return err
	}
	if isConcurrent, err = j.searchConcurrency(forward, sensor, alternative); isConcurrent || !hasRelevantGap || err != nil {
		return isConcurrent, err
	}
	// A sensor that sends in bursts has only gaps, but alternative may send throughout.
	search.maxInterval = gapLengthSum / gapCount
	return j.searchConcurrency(search, alternative, sensor)
}

// checkEnds refuses the query if alternative has data for times before the first or after the last data that sensor has within maxSearchMargin of times.
// Two sources can both send for any time before a sensor moves permanently.
func (j *Joiner) checkEnds(sensor, alternative catalog.Selection, times row.TimeRange) error {
	var refusal error
	for _, margin := range [...]int64{0, segment.Day, maxSearchMargin} {
		span, err := j.findDataSpan(sensor, addMargin(j.AddLookback(times), margin))
		if err != nil {
			return err
		}
		if refusal = j.checkOutsideSpan(sensor, alternative, span, times); !errors.Is(refusal, ErrInvalid) {
			break
		}
	}
	return refusal
}

// checkOutsideSpan is checkUnaffected for the time before and after span, the range of the data of sensor, beyond the delay that it may have.
func (j *Joiner) checkOutsideSpan(sensor, alternative catalog.Selection, span, times row.TimeRange) error {
	if span.Min > span.Max {
		return j.checkUnaffected(sensor, alternative, row.AllTime, times)
	}
	span = addMargin(span, maxSensorDelay)
	if err := j.checkUnaffected(sensor, alternative, segment.Before(span.Min), times); err != nil {
		return err
	}
	return j.checkUnaffected(sensor, alternative, segment.After(AddClamped(span.Max, int64(j.aggregation.MaxGap))), times)
}

// checkUnaffected refuses the query if alternative has data in gap, in which sensor has none, for a selected reading within times.
func (j *Joiner) checkUnaffected(sensor, alternative catalog.Selection, gap, times row.TimeRange) error {
	if isNeeded, err := j.hasData(j.selected, segment.Intersect(gap, times)); err != nil || !isNeeded {
		return err
	}
	filled := segment.Intersect(gap, j.AddLookback(times))
	if isFilled, err := j.hasData(alternative, filled); err != nil || !isFilled {
		return err
	}
	filled, err := j.findDataSpan(alternative, filled)
	if err != nil {
		return err
	}
	// A source that has a selected field keeps its sensor's last value to itself for maxSensorDelay, as after the change of a tag.
	if j.countSelectedFields(alternative.Source) == 0 {
		filled = addMargin(filled, j.aggregation.Step)
		filled.Max = AddClamped(filled.Max, int64(j.aggregation.MaxGap))
	} else {
		held := row.TimeRange{Min: AddClamped(filled.Max, maxSensorDelay), Max: AddClamped(filled.Max, int64(j.aggregation.MaxGap))}
		if isAffected, err := j.hasData(j.selected, segment.Intersect(held, segment.Intersect(gap, times))); err != nil {
			return err
		} else if isAffected {
			return j.newAmbiguityError(sensor, alternative)
		}
	}
	if isAffected, err := j.hasData(j.selected, segment.Intersect(filled, segment.Intersect(gap, times))); err != nil || !isAffected {
		return err
	}
	return j.newAmbiguityError(sensor, alternative)
}

// countSelectedFields returns how many of the selected series' names source has as fields.
func (j *Joiner) countSelectedFields(source row.SourceID) (count int) {
	for _, field := range j.selected.Fields {
		if _, isDefined := j.catalog.LookupField(source, []byte(j.catalog.FieldName(j.selected.Source, field))); isDefined {
			count++
		}
	}
	return count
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
		err = readLeadingChunks(j.reader, series, times, func(timestamps []int64, _ *codec.Column) error {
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
