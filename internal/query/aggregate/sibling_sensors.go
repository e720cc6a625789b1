package aggregate

import (
	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// This file recognizes the sensors of a sibling: a source with the selected measurement and a selected field, but another value of a tag, such as another inverter.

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
	for _, candidate := range candidates {
		isSibling := false
		if candidate.hasConflict {
			if isSibling, err = j.belongsToSibling(candidate.Selection, sensor, times); err != nil {
				return nil, err
			}
		}
		if !isSibling {
			remaining = append(remaining, candidate)
		}
	}
	return remaining, nil
}

// belongsToSibling reports whether a sibling is an owner of series within times, or is its source and concurrent with the selected source.
func (j *Joiner) belongsToSibling(series catalog.Selection, sensor Sensor, times row.TimeRange) (bool, error) {
	field := j.chooseOwnerField(series.Source, sensor)
	owners, err := j.listOwners(series, sensor, field, times)
	if err != nil {
		return false, err
	}
	for _, owner := range owners {
		if _, hasConflict := j.measureDistance(j.catalog.SourceKey(j.selected.Source), j.catalog.SourceKey(owner), sensor); !hasConflict {
			continue
		}
		if int64(j.aggregation.MaxGap) <= maxSensorDelay {
			return true, nil
		}
		// The owner may be the selected source before the change of a tag. Its sensor's value then outlasts it.
		search := concurrencySearch{times: addMargin(j.AddLookback(times), 3*maxSensorDelay), isWidest: true}
		if isConcurrent, err := j.isConcurrentPeer(search, owner, field); err != nil || isConcurrent {
			return isConcurrent, err
		}
	}
	return j.isConcurrentPeer(concurrencySearch{times: times}, series.Source, field)
}

// chooseOwnerField returns the selected field by which siblings are recognized. It prefers one that is not the sensor, and then one that source has.
func (j *Joiner) chooseOwnerField(source row.SourceID, sensor Sensor) row.FieldIndex {
	chosen, isChosen := j.selected.Fields[0], false
	for _, field := range j.selected.Fields {
		name := j.catalog.FieldName(j.selected.Source, field)
		if name == sensor.Name {
			continue
		}
		if _, isDefined := j.catalog.LookupField(source, []byte(name)); isDefined {
			return field
		}
		if !isChosen {
			chosen, isChosen = field, true
		}
	}
	return chosen
}

// isConcurrentPeer reports whether source has the selected measurement, and sends the selected field concurrently with the selected source.
func (j *Joiner) isConcurrentPeer(search concurrencySearch, source row.SourceID, field row.FieldIndex) (bool, error) {
	peer, err := j.findOwnField(source, Sensor{Name: j.catalog.FieldName(j.selected.Source, field), Labels: []labels.Label{
		{Name: row.MeasurementLabel, Value: string(row.FindLabel(j.catalog.SourceKey(j.selected.Source), row.MeasurementLabel))},
	}})
	if err != nil || peer.Fields == nil {
		return false, err
	}
	return j.searchConcurrency(search, catalog.Selection{Source: j.selected.Source, Fields: []row.FieldIndex{field}}, peer)
}

// listOwners returns the sources of the selected measurement whose tags agree with those of series, and which send
// the selected field for as long as series has data for times, except for maxSensorDelay. If only an earlier value of series lasts into times, they must send within times.
func (j *Joiner) listOwners(series catalog.Selection, sensor Sensor, field row.FieldIndex, times row.TimeRange) ([]row.SourceID, error) {
	measurement := string(row.FindLabel(j.catalog.SourceKey(j.selected.Source), row.MeasurementLabel))
	key := sensorOwnersKey{series.Source, series.Fields[0], measurement, j.catalog.FieldName(j.selected.Source, field), times}
	owners, isCached := j.sensorOwners[key]
	if isCached {
		return owners, nil
	}
	peers, err := j.searchTurbine(series.Source, Sensor{Name: key.name, Labels: []labels.Label{{Name: row.MeasurementLabel, Value: measurement}}})
	if err != nil {
		return nil, err
	}
	span, err := j.findDataSpan(series, times)
	isHeld := false // The value of an earlier reading lasts into times.
	if err == nil && span.Min > span.Max {
		isHeld, err = j.hasData(series, j.AddLookback(times))
	}
	for index := 0; index < len(peers) && err == nil; index++ {
		if _, hasConflict := j.measureDistance(j.catalog.SourceKey(peers[index].Source), j.catalog.SourceKey(series.Source), sensor); hasConflict {
			continue
		}
		isOwner := true
		if span.Min <= span.Max {
			isOwner, err = j.spansRange(peers[index], span)
		} else if isHeld {
			isOwner, err = j.hasData(peers[index], addMargin(times, maxSensorDelay))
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
