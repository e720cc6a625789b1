package influxapi

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// entryBytes estimates an entry of a map or a list, without its text.
const entryBytes = 96

func isReservedLabel(name string) bool {
	return name == row.FieldLabel || name == row.MeasurementLabel || name == row.BucketLabel
}

// prepareLabelRead is prepareRead for a list of labels.
func (x *execution) prepareLabelRead(selectors selectorUnion, times row.TimeRange) query.Request {
	request := x.prepareRead(selectors, times)
	request.FiltersLabels = true
	return request
}

func (x *execution) listTagKeys(selectors selectorUnion, times row.TimeRange) ([]string, error) {
	names, err := x.service.LabelNames(x.ctx, x.prepareLabelRead(selectors, times))
	return slices.DeleteFunc(names, isReservedLabel), err
}

func (x *execution) listLabelValues(selectors selectorUnion, times row.TimeRange, name string) ([]string, error) {
	if len(selectors) == 0 { // The service would take that for all series.
		return nil, nil
	}
	return x.service.LabelValues(x.ctx, x.prepareLabelRead(selectors, times), name)
}

// listFieldKinds returns the kind of each field's newest reading. A field of which only rollups are left counts as a float.
func (x *execution) listFieldKinds(selectors selectorUnion) (map[string]valueKind, error) {
	names, err := x.listLabelValues(selectors, row.AllTime, row.FieldLabel)
	if err != nil || len(names) == 0 {
		return nil, err
	}
	kinds, newestTimestamps := map[string]valueKind{}, map[string]int64{}
	for _, name := range names {
		kinds[name], newestTimestamps[name] = kindFloat, row.AllTime.Min
	}
	err = x.visitLatestValues(selectors, row.AllTime, func(series *query.Series, timestamps []int64, values *codec.Column) error {
		if newest, isListed := newestTimestamps[string(series.Name)]; isListed && timestamps[0] > newest {
			kinds[string(series.Name)], newestTimestamps[string(series.Name)] = kindFloat+valueKind(values.Kinds[0].Type()), timestamps[0]
		}
		return nil
	})
	return kinds, err
}

// listWildcardKinds is listFieldKinds for a wildcard in a numeric function. Such a function ignores the strings of a field that has
// a number, so a field whose newest reading is no number gets the kind of its newest number, if it has one.
func (x *execution) listWildcardKinds(selectors selectorUnion) (map[string]valueKind, error) {
	kinds, err := x.listFieldKinds(selectors)
	var others []string
	for name, kind := range kinds {
		if kind > kindUnsigned {
			others = append(others, name)
		}
	}
	if err != nil || len(others) == 0 {
		return kinds, err
	}
	matcher, err := matchAny(row.FieldLabel, others)
	if err != nil {
		return nil, err
	}
	aggregation := aggregate.Aggregation{
		Functions: []aggregate.Function{aggregate.FunctionLast}, Grouping: &aggregate.Grouping{Labels: []string{row.FieldLabel, row.MeasurementLabel}},
	}
	request := x.prepareRead(narrowSelectors(selectors, matcher), row.AllTime)
	return kinds, x.service.Aggregate(x.ctx, request, aggregation, func(series *query.Series, buckets []aggregate.Bucket) error {
		kinds[string(series.Name)] = min(kinds[string(series.Name)], convertNumber(buckets[0].Last.Kind, buckets[0].Last.Bits).kind)
		return nil
	})
}
