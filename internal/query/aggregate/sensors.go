package aggregate

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// This file decides which series a Sensor names, and whether that series still has the readings that a query needs.

// String returns the quoted name and the labels, for an error message.
func (s Sensor) String() string {
	if len(s.Labels) == 0 {
		return fmt.Sprintf("%.100q", s.Name)
	}
	return fmt.Sprintf("%.100q%.300s", s.Name, labels.New(s.Labels...).String())
}

// ListSensors returns the sensors of the conditions, then BinBy and EndField if those are set.
func (a *Analysis) ListSensors() (sensors []Sensor) {
	for index := range a.Conditions {
		sensors = append(sensors, a.Conditions[index].Sensor)
	}
	if a.HasBins() {
		sensors = append(sensors, a.BinBy)
	}
	if a.EndField != "" {
		sensors = append(sensors, Sensor{Name: a.EndField})
	}
	return sensors
}

// HasSensor reports whether source has a series for the element of Analysis.ListSensors at index.
func (j *Joiner) HasSensor(source row.SourceID, index int) (bool, error) {
	sensors := j.aggregation.ListSensors()
	if j.aggregation.EndField != "" && index == len(sensors)-1 {
		own, err := j.findOwnField(source, sensors[index])
		return own.Fields != nil, err
	}
	closest, _, err := j.listClosest(source, sensors[index])
	return len(closest) > 0, err
}

// findOwnField returns the series of source that sensor names, or one without fields.
func (j *Joiner) findOwnField(source row.SourceID, sensor Sensor) (catalog.Selection, error) {
	key := j.catalog.SourceKey(source)
	field, isDefined := j.catalog.LookupField(source, []byte(sensor.Name))
	if !isDefined || !j.aggregation.Scope.ContainsSeries(key, sensor.Name) ||
		slices.ContainsFunc(sensor.Labels, func(label labels.Label) bool { return string(row.FindLabel(key, label.Name)) != label.Value }) {
		return catalog.Selection{}, nil
	}
	later, err := j.snapshot.FindLaterSeries()
	if err != nil || later.Contains(source, field) {
		return catalog.Selection{}, err
	}
	return catalog.Selection{Source: source, Fields: []row.FieldIndex{field}}, nil
}

// listClosest returns those series of the turbine of source that sensor names, and that are closest to source.
// It consults only the catalog, so neither the range nor retention can make a more distant series take their place.
// alternatives are the more distant series to which the sensor may have moved; see checkSensorUnmoved.
func (j *Joiner) listClosest(source row.SourceID, sensor Sensor) (closest, alternatives []catalog.Selection, err error) {
	own, err := j.findOwnField(source, sensor)
	leastDistance := distanceOtherBucket
	if own.Fields != nil {
		closest, leastDistance = []catalog.Selection{own}, distanceSameSource
	}
	key := j.catalog.SourceKey(source)
	turbine := row.FindLabel(key, j.aggregation.ShardKey)
	// Without a turbine, only its own fields are certain to be on its shard. The fields of an event are those of its row.
	if err != nil || len(turbine) == 0 || own.Fields != nil && j.aggregation.EndField != "" {
		return closest, nil, err
	}
	matchers := []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, row.FieldLabel, sensor.Name), labels.MustNewMatcher(labels.MatchEqual, j.aggregation.ShardKey, string(turbine)),
	}
	for _, label := range sensor.Labels {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, label.Name, label.Value))
	}
	var candidates []catalog.Selection
	err = j.catalog.SelectWithBudget(j.aggregation.Scope.Restrict([][]*labels.Matcher{matchers}), j.meter.ChargeWork, func(selection catalog.Selection) bool {
		if selection.Source != source {
			candidates = append(candidates, catalog.Selection{Source: selection.Source, Fields: slices.Clone(selection.Fields)})
		}
		return true
	})
	later, laterErr := j.snapshot.FindLaterSeries() // After the search, so that it covers every definition that the search saw.
	if err = cmp.Or(err, laterErr); err != nil {
		return nil, nil, err
	}
	for _, candidate := range candidates {
		if later.Contains(candidate.Source, candidate.Fields[0]) {
			continue
		}
		distance, hasConflict := j.measureDistance(key, j.catalog.SourceKey(candidate.Source), sensor)
		if !hasConflict {
			alternatives = append(alternatives, candidate)
		}
		if distance > leastDistance {
			continue
		}
		if distance < leastDistance {
			closest, leastDistance = closest[:0], distance
		}
		closest = append(closest, candidate)
	}
	if leastDistance != distanceSameSource {
		alternatives = slices.DeleteFunc(alternatives, func(candidate catalog.Selection) bool {
			return slices.ContainsFunc(closest, func(other catalog.Selection) bool { return other.Source == candidate.Source })
		})
	}
	return closest, alternatives, j.meter.ChargeWork(BucketCost * len(candidates))
}

// The distances between two sources with one value of the shard key.
const (
	distanceSameSource = iota
	distanceSameTags   // They agree in the tags that both have.
	distanceSameBucket
	distanceOtherBucket
	distanceUnrelated // Neither provides the other's sensors.
)

// measureDistance also reports whether a tag that both sources have differs.
func (j *Joiner) measureDistance(key, otherKey []byte, sensor Sensor) (distance int, hasConflict bool) {
	isEqual := func(name string) bool { return bytes.Equal(row.FindLabel(key, name), row.FindLabel(otherKey, name)) }
	for name, text, rest, ok := row.CutLabel(key); ok; name, text, rest, ok = row.CutLabel(rest) {
		if other := row.FindLabel(otherKey, string(name)); len(other) > 0 && !bytes.Equal(text, other) && string(name) != row.MeasurementLabel {
			if string(name) == j.aggregation.FarmKey {
				return distanceUnrelated, true
			}
			hasConflict = hasConflict || string(name) != row.BucketLabel
		}
	}
	switch {
	case (hasConflict || !isEqual(row.BucketLabel)) && j.aggregation.EndField != "" && len(sensor.Labels) == 0 && isEqual(row.MeasurementLabel):
		return distanceUnrelated, true // The rows of another code in the same log describe other events.
	case !isEqual(row.BucketLabel):
		return distanceOtherBucket, hasConflict
	case hasConflict:
		return distanceSameBucket, true
	}
	return distanceSameTags, false
}

// findSeries returns the series that sensor names for the selected series within times, or one without fields.
// Equally close series may succeed each other, as after a change of a tag. It refuses to choose if two have data for times.
func (j *Joiner) findSeries(sensor Sensor, times row.TimeRange, usesRollups bool) (found catalog.Selection, err error) {
	closest, alternatives, err := j.listClosest(j.selected.Source, sensor)
	for index := 0; index < len(closest) && err == nil && !usesRollups; index++ {
		err = j.checkRetained(closest[index], times, int64(j.aggregation.MaxGap))
	}
	if err != nil || len(closest) == 0 {
		return found, err
	}
	if len(closest) == 1 {
		return closest[0], j.checkSensorUnmoved(closest[0], alternatives, times)
	}
	if isNeeded, err := j.hasData(j.selected, times); err != nil || !isNeeded {
		return found, err
	}
	for _, candidate := range closest {
		switch hasData, err := j.hasData(candidate, j.AddLookback(times)); {
		case err != nil:
			return found, err
		case hasData && found.Fields != nil:
			return found, j.newAmbiguityError(found, candidate)
		case hasData:
			found = candidate
		}
	}
	if found.Fields == nil {
		found = closest[0]
	}
	return found, j.checkSensorUnmoved(found, alternatives, times)
}

func (j *Joiner) newAmbiguityError(first, second catalog.Selection) error {
	return fmt.Errorf("%w: the sensor of where or bin_by is ambiguous: it may be %s or %s; add a label that tells them apart",
		ErrInvalid, formatSeries(j.catalog, first), formatSeries(j.catalog, second))
}

func (j *Joiner) hasReading(selection catalog.Selection, times row.TimeRange) (isFound bool, err error) {
	if times.Min <= times.Max {
		err = j.reader.Latest(selection, times, func(row.FieldIndex, int64, row.Value) error {
			isFound = true
			return nil
		})
	}
	return isFound, err
}

// hasData reports whether one of the series has a reading within times, or a rollup that has replaced its readings there.
func (j *Joiner) hasData(selection catalog.Selection, times row.TimeRange) (bool, error) {
	isFound, err := j.hasReading(selection, times)
	if expired := j.snapshot.FindFloors(selection).ClipArchived(times); err == nil && !isFound && expired.Min <= expired.Max {
		err = j.reader.Summarize(selection, segment.Widen(expired, segment.TenMinutes), segment.TenMinutes, func(_ row.FieldIndex, _ int64, summary *rollup.Summary) error {
			if summary.FirstTimestamp > times.Max || summary.LastTimestamp < times.Min {
				return nil
			}
			return errReadingFound
		})
		if errors.Is(err, errReadingFound) {
			return true, nil
		}
	}
	return isFound, err
}

var errReadingFound = errors.New("the first reading is found")

// checkRetained refuses the query if an expired reading of sensor could be its value at a selected reading within times.
// A value lasts for lookback nanoseconds, or until the sensor's next reading.
func (j *Joiner) checkRetained(sensor catalog.Selection, times row.TimeRange, lookback int64) error {
	if sensor.Fields == nil {
		return nil
	}
	floors := j.snapshot.FindFloors(sensor)
	refusal := CheckReadingsRetained(floors, row.TimeRange{Min: AddClamped(times.Min, -lookback), Max: times.Max})
	if refusal == nil {
		return nil
	}
	affected := segment.Intersect(times, segment.Before(AddClamped(floors.Readings, lookback)))
	err := readChunks(j.reader, sensor, segment.Before(AddClamped(floors.Readings, lookback)), func(timestamps []int64, _ *codec.Column) error {
		affected = segment.Intersect(affected, segment.Before(timestamps[0]))
		return errReadingFound
	})
	if err != nil && !errors.Is(err, errReadingFound) {
		return err
	}
	if isAffected, err := j.hasReading(j.selected, affected); err != nil || !isAffected {
		return err
	}
	return fmt.Errorf("%w, because %s is not kept there", refusal, formatSeries(j.catalog, sensor))
}
