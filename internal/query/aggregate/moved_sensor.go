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

// maxSensorDelay is how far a sensor's readings may lag behind those of a concurrent series of its name, in nanoseconds.
const maxSensorDelay = int64(time.Hour)

// checkSensorUnmoved refuses the query if a selected reading within times is before the first or after the last data of sensor,
// and one of alternatives has data there. That series may be the sensor in another source, or something else, such as a forecast.
// Data within a day of times counts, so that a short range between two readings of sensor is no such case.
func (j *Joiner) checkSensorUnmoved(sensor catalog.Selection, alternatives []catalog.Selection, times row.TimeRange) error {
	if len(alternatives) == 0 {
		return nil
	}
	span, err := j.findDataSpan(sensor, addMargin(j.AddLookback(times), segment.Day))
	if err != nil {
		return err
	}
	for _, alternative := range alternatives {
		uncovered := [2]row.TimeRange{row.AllTime, segment.NoTime}
		if span.Min <= span.Max {
			isConcurrent, err := j.hasData(alternative, span)
			if err != nil {
				return err
			}
			covered := span
			if isConcurrent {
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
	return nil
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
