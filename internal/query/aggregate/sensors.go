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
	candidates, err := j.listCandidates(source, sensors[index])
	return len(candidates) > 0, err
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

// sensorCandidate is a series that a Sensor names, with the results of measureDistance from the selected source.
type sensorCandidate struct {
	catalog.Selection
	distance    int
	hasConflict bool
}

// listCandidates returns those series of the turbine of source that sensor names, by ascending distance. It consults only the catalog.
func (j *Joiner) listCandidates(source row.SourceID, sensor Sensor) (candidates []sensorCandidate, err error) {
	own, err := j.findOwnField(source, sensor)
	if own.Fields != nil {
		candidates = append(candidates, sensorCandidate{Selection: own, distance: distanceSameSource})
	}
	if err != nil || own.Fields != nil && j.aggregation.EndField != "" { // The fields of an event are those of its row.
		return candidates, err
	}
	others, err := j.searchTurbine(source, sensor)
	for _, other := range others {
		if distance, hasConflict := j.measureDistance(j.catalog.SourceKey(source), j.catalog.SourceKey(other.Source), sensor); distance != distanceUnrelated && other.Source != source {
			candidates = append(candidates, sensorCandidate{other, distance, hasConflict})
		}
	}
	slices.SortStableFunc(candidates, func(a, b sensorCandidate) int { return cmp.Compare(a.distance, b.distance) })
	return candidates, err
}

// searchTurbine returns the series that sensor names among the sources with the same value of the shard key as source.
func (j *Joiner) searchTurbine(source row.SourceID, sensor Sensor) (found []catalog.Selection, err error) {
	turbine := row.FindLabel(j.catalog.SourceKey(source), j.aggregation.ShardKey)
	if len(turbine) == 0 { // Without a turbine, only its own fields are certain to be on its shard.
		return nil, nil
	}
	matchers := []*labels.Matcher{
		labels.MustNewMatcher(labels.MatchEqual, row.FieldLabel, sensor.Name), labels.MustNewMatcher(labels.MatchEqual, j.aggregation.ShardKey, string(turbine)),
	}
	for _, label := range sensor.Labels {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, label.Name, label.Value))
	}
	err = j.catalog.SelectWithBudget(j.aggregation.Scope.Restrict([][]*labels.Matcher{matchers}), j.meter.ChargeWork, func(selection catalog.Selection) bool {
		found = append(found, catalog.Selection{Source: selection.Source, Fields: slices.Clone(selection.Fields)})
		return true
	})
	later, laterErr := j.snapshot.FindLaterSeries() // After the search, so that it covers every definition that the search saw.
	if err = cmp.Or(err, laterErr); err != nil {
		return nil, err
	}
	found = slices.DeleteFunc(found, func(series catalog.Selection) bool { return later.Contains(series.Source, series.Fields[0]) })
	return found, j.meter.ChargeWork(BucketCost * len(found))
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
// That is the closest series or, if it has no data for times, the one to which the sensor has moved. It refuses to choose between two.
func (j *Joiner) findSeries(sensor Sensor, times row.TimeRange, usesRollups bool) (found catalog.Selection, err error) {
	candidates, err := j.listCandidates(j.selected.Source, sensor)
	if err != nil || len(candidates) == 0 {
		return found, err
	}
	closest, distant := splitClosest(candidates)
	for index := 0; index < len(closest) && err == nil && !usesRollups; index++ {
		err = j.checkRetained(closest[index].Selection, times, int64(j.aggregation.MaxGap))
	}
	if err == nil && len(closest) == 1 && len(distant) >= minCandidatesForRowCheck {
		if isComplete, err := j.isInEveryRow(closest[0].Selection, times, rowsPerCandidate*len(distant)); err != nil || isComplete {
			return closest[0].Selection, err
		}
	}
	if err == nil {
		distant, err = j.removeSiblingSensors(distant, sensor, times)
	}
	if err != nil || len(closest)+len(distant) == 1 {
		return closest[0].Selection, err
	}
	if isNeeded, err := j.hasData(j.selected, times); err != nil || !isNeeded {
		return found, err
	}
	active, _, err := j.partitionByData(closest, times)
	if err == nil && len(active) == 0 {
		if active, err = j.listSuccessors(closest, distant, times); err == nil && len(active) > 0 && !usesRollups {
			err = j.checkRetained(active[0].Selection, times, int64(j.aggregation.MaxGap))
		}
	}
	switch {
	case err != nil:
		return found, err
	case len(active) > 1:
		return found, j.newAmbiguityError(active[0].Selection, active[1].Selection)
	case len(active) == 0:
		active = closest
	}
	return active[0].Selection, j.checkSensorUnmoved(active[0].Selection, distant, times)
}

// findSeries compares at most rowsPerCandidate timestamps per distant candidate, if there are at least minCandidatesForRowCheck.
const minCandidatesForRowCheck, rowsPerCandidate = 8, 64

// isInEveryRow reports whether sensor has the timestamp of each selected reading within times. It returns false after maxRowCount readings.
func (j *Joiner) isInEveryRow(sensor catalog.Selection, times row.TimeRange, maxRowCount int) (isComplete bool, err error) {
	isComplete = true
	for index := 0; index < len(j.selected.Fields) && isComplete && err == nil; index++ {
		rows := j.openTimestamps(catalog.Selection{Source: j.selected.Source, Fields: j.selected.Fields[index : index+1]}, times)
		values := j.openTimestamps(sensor, times)
		for ; rows.isValid && isComplete; rows.advance() {
			maxRowCount--
			isComplete = values.isValid && values.current <= rows.current && values.skipThrough(rows.current) == rows.current && maxRowCount >= 0
		}
		err = cmp.Or(rows.err, values.err)
		j.closeCursor(rows.sensorCursor)
		j.closeCursor(values.sensorCursor)
	}
	return isComplete, err
}

// splitClosest separates the candidates of the least distance from the others. candidates must ascend by distance.
func splitClosest(candidates []sensorCandidate) (closest, distant []sensorCandidate) {
	count := 0
	for count < len(candidates) && candidates[count].distance == candidates[0].distance {
		count++
	}
	return candidates[:count:count], candidates[count:]
}

// partitionByData separates the candidates that have data for times from the others.
func (j *Joiner) partitionByData(candidates []sensorCandidate, times row.TimeRange) (active, silent []sensorCandidate, err error) {
	for _, candidate := range candidates {
		switch hasData, err := j.hasData(candidate.Selection, j.AddLookback(times)); {
		case err != nil:
			return nil, nil, err
		case hasData:
			active = append(active, candidate)
		default:
			silent = append(silent, candidate)
		}
	}
	return active, silent, nil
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

// hasValue is hasReading, except that a single staleness marker, as at the end of a series, does not count.
func (j *Joiner) hasValue(selection catalog.Selection, times row.TimeRange) (isFound bool, err error) {
	if times.Min > times.Max {
		return false, nil
	}
	var endedFields []row.FieldIndex
	var markerTimestamps []int64
	err = j.reader.Latest(selection, times, func(field row.FieldIndex, timestamp int64, value row.Value) error {
		if isFound = isFound || !rollup.IsStalenessMarker(value.Kind, value.Bits); !isFound {
			endedFields, markerTimestamps = append(endedFields, field), append(markerTimestamps, timestamp)
		}
		return nil
	})
	for index := 0; index < len(endedFields) && !isFound && err == nil; index++ {
		series := catalog.Selection{Source: selection.Source, Fields: endedFields[index : index+1]}
		isFound, err = j.hasReading(series, segment.Intersect(times, segment.Before(markerTimestamps[index])))
	}
	return isFound, err
}

// hasData reports whether one of the series has a value within times, or a rollup that has replaced its readings there.
func (j *Joiner) hasData(selection catalog.Selection, times row.TimeRange) (bool, error) {
	isFound, err := j.hasValue(selection, times)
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
