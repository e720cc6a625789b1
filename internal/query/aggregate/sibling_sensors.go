package aggregate

import (
	"cmp"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// This file recognizes the sensors of a sibling: a source with the selected measurement and a selected field, but another value of a tag, such as another inverter.

// maxCachedOwners bounds the entries of Joiner.sensorOwners, and those of Joiner.ownerSpans.
const maxCachedOwners = 4096

type sensorOwnersKey struct {
	source            row.SourceID
	field             row.FieldIndex
	measurement, name string // Of the selected series.
	times             row.TimeRange
}

// sensorOwner is a source of the selected measurement and field whose tags agree with those of a sensor.
type sensorOwner struct {
	catalog.Selection
	// isEvident means that it is a sibling if it has another value of a tag, without a proof of concurrency.
	isEvident bool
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

// belongsToSibling reports whether an owner of series is a sibling within times, or, with a MaxGap up to maxSensorDelay, its source is concurrent with the selected source.
func (j *Joiner) belongsToSibling(series catalog.Selection, sensor Sensor, times row.TimeRange) (bool, error) {
	field := j.chooseOwnerField(series.Source, sensor)
	owners, err := j.listOwners(series, sensor, field, times)
	if err != nil {
		return false, err
	}
	for _, owner := range owners {
		if _, hasConflict := j.measureDistance(j.catalog.SourceKey(j.selected.Source), j.catalog.SourceKey(owner.Source), sensor); !hasConflict {
			continue
		}
		if owner.isEvident {
			return true, nil
		}
		// The owner may be the selected source before the change of a tag. Its sensor's value then outlasts it.
		if isConcurrent, err := j.isConcurrentOwner(owner.Selection, field, times); err != nil || isConcurrent {
			return isConcurrent, err
		}
	}
	if int64(j.aggregation.MaxGap) > maxSensorDelay {
		return false, nil
	}
	return j.isConcurrentPeer(concurrencySearch{times: times}, series.Source, field)
}

// isConcurrentOwner reports whether owner is concurrent with field of the selected source around times and its lookback, and neither hands over to the other within a day.
func (j *Joiner) isConcurrentOwner(owner catalog.Selection, field row.FieldIndex, times row.TimeRange) (bool, error) {
	selected := catalog.Selection{Source: j.selected.Source, Fields: []row.FieldIndex{field}}
	search := concurrencySearch{times: addMargin(j.AddLookback(times), 3*maxSensorDelay), isWidest: true}
	first, firstErr := j.findCachedSpan(selected, search.times)
	second, err := j.findCachedSpan(owner, search.times)
	common := segment.Intersect(first, second)
	if err = cmp.Or(firstErr, err); err != nil || common.Min > common.Max {
		return false, err
	}
	if measureInterval(common.Min, common.Max) < uint64(segment.Day) && (isHandover(first, second) || isHandover(second, first)) {
		// The outages of two siblings can have the same spans, unless the range is wider.
		first, firstErr = j.findCachedSpan(selected, addMargin(search.times, maxSearchMargin))
		second, err = j.findCachedSpan(owner, addMargin(search.times, maxSearchMargin))
		if err = cmp.Or(firstErr, err); err != nil || isHandover(first, second) || isHandover(second, first) {
			return false, err
		}
	}
	return j.searchConcurrency(search, selected, owner)
}

type spanKey struct {
	source row.SourceID
	field  row.FieldIndex
	times  row.TimeRange
}

// findCachedSpan is findDataSpan with a cache for the current shard.
func (j *Joiner) findCachedSpan(series catalog.Selection, times row.TimeRange) (span row.TimeRange, err error) {
	key := spanKey{series.Source, series.Fields[0], times}
	span, isCached := j.ownerSpans[key]
	if isCached {
		return span, nil
	}
	if span, err = j.findDataSpan(series, times); err == nil {
		if j.ownerSpans == nil || len(j.ownerSpans) == maxCachedOwners {
			j.ownerSpans = map[spanKey]row.TimeRange{}
		}
		j.ownerSpans[key] = span
	}
	return span, err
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

// listOwners returns the sources of the selected measurement whose tags agree with those of series. An evident one sends the selected field
// for as long as series has data for times, except for maxSensorDelay, or within times if only an earlier value of series lasts into it.
// With a MaxGap over maxSensorDelay, none is evident.
func (j *Joiner) listOwners(series catalog.Selection, sensor Sensor, field row.FieldIndex, times row.TimeRange) ([]sensorOwner, error) {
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
		owners = append(owners, sensorOwner{peers[index], isOwner && int64(j.aggregation.MaxGap) <= maxSensorDelay})
	}
	if err != nil {
		return nil, err
	}
	if j.sensorOwners == nil || len(j.sensorOwners) == maxCachedOwners {
		j.sensorOwners = map[sensorOwnersKey][]sensorOwner{}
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
