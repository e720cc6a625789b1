package aggregate

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// This file recognizes the sensors of a sibling: a source with the selected measurement and fields, but another value of a tag, such as another inverter.

// maxCachedOwners bounds the entries of Joiner.sensorOwners.
const maxCachedOwners = 4096

type sensorOwnersKey struct {
	source            row.SourceID
	field             row.FieldIndex
	measurement, name string // Of the selected series.
	times             row.TimeRange
}

// removeSiblingSensors removes the candidates whose data for times belongs to a sibling.
func (j *Joiner) removeSiblingSensors(candidates []sensorCandidate, sensor Sensor, times row.TimeRange) (remaining []sensorCandidate, err error) {
	isSibling := func(owner row.SourceID) bool {
		_, hasConflict := j.measureDistance(j.catalog.SourceKey(j.selected.Source), j.catalog.SourceKey(owner), sensor)
		return hasConflict && j.countSelectedFields(owner) == len(j.selected.Fields)
	}
	for _, candidate := range candidates {
		if candidate.hasConflict {
			owners, err := j.listOwners(candidate.Selection, sensor, times)
			if err != nil {
				return nil, err
			}
			if slices.ContainsFunc(owners, isSibling) {
				continue
			}
		}
		remaining = append(remaining, candidate)
	}
	return remaining, nil
}

// listOwners returns the sources of the selected measurement whose tags agree with those of series, and which send
// a selected field for as long as series has data for times, except for maxSensorDelay.
func (j *Joiner) listOwners(series catalog.Selection, sensor Sensor, times row.TimeRange) ([]row.SourceID, error) {
	getName := func(field row.FieldIndex) string { return j.catalog.FieldName(j.selected.Source, field) }
	fieldIndex := max(0, slices.IndexFunc(j.selected.Fields, func(field row.FieldIndex) bool { return getName(field) != sensor.Name }))
	measurement := string(row.FindLabel(j.catalog.SourceKey(j.selected.Source), row.MeasurementLabel))
	key := sensorOwnersKey{series.Source, series.Fields[0], measurement, getName(j.selected.Fields[fieldIndex]), times}
	owners, isCached := j.sensorOwners[key]
	if isCached {
		return owners, nil
	}
	peers, err := j.searchTurbine(series.Source, Sensor{Name: key.name, Labels: []labels.Label{{Name: row.MeasurementLabel, Value: measurement}}})
	if err != nil {
		return nil, err
	}
	span, err := j.findDataSpan(series, times)
	for index := 0; index < len(peers) && err == nil; index++ {
		if _, hasConflict := j.measureDistance(j.catalog.SourceKey(peers[index].Source), j.catalog.SourceKey(series.Source), sensor); hasConflict {
			continue
		}
		isOwner := true
		if span.Min <= span.Max {
			isOwner, err = j.spansRange(peers[index], span)
		}
		if isOwner {
			owners = append(owners, peers[index].Source)
		}
	}
	if err != nil {
		return nil, err
	}
	if j.sensorOwners == nil || len(j.sensorOwners) == maxCachedOwners {
		j.sensorOwners = map[sensorOwnersKey][]row.SourceID{}
	}
	j.sensorOwners[key] = owners
	return owners, nil
}

// spansRange reports whether series has data within maxSensorDelay of both ends of span.
func (j *Joiner) spansRange(series catalog.Selection, span row.TimeRange) (bool, error) {
	for _, timestamp := range [...]int64{span.Min, span.Max} {
		if hasData, err := j.hasData(series, addMargin(row.TimeRange{Min: timestamp, Max: timestamp}, maxSensorDelay)); err != nil || !hasData {
			return false, err
		}
	}
	return true, nil
}
