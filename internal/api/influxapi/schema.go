package influxapi

import (
	"cmp"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// entryBytes estimates an entry of a map or a list, without its text.
const entryBytes = 96

// maxFieldsPerKindRead keeps the names of one read of addNumberKinds within the limits of selectors.
const maxFieldsPerKindRead = 500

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

// listFieldKinds returns the kind of each field's newest reading, or of its newest rollup if all its readings have expired.
// It omits a field that has neither, as InfluxDB does.
func (x *execution) listFieldKinds(selectors selectorUnion) (map[string]valueKind, error) {
	names, err := x.listLabelValues(selectors, row.AllTime, row.FieldLabel)
	if err != nil || len(names) == 0 {
		return nil, err
	}
	kinds, newestTimestamps := map[string]valueKind{}, map[string]int64{}
	for _, name := range names {
		newestTimestamps[name] = row.AllTime.Min
	}
	isNewest := func(field string, timestamp int64) bool {
		newest, isListed := newestTimestamps[field]
		return isListed && (timestamp > newest || kinds[field] == kindNull)
	}
	isNeeded := func(field string, marker int64) bool { return isNewest(field, marker-1) }
	err = x.visitLatestValues(selectors, row.AllTime, isNeeded, func(series *query.Series, timestamps []int64, values *codec.Column) error {
		if isNewest(string(series.Name), timestamps[0]) {
			kinds[string(series.Name)], newestTimestamps[string(series.Name)] = kindFloat+valueKind(values.Kinds[0].Type()), timestamps[0]
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return kinds, x.addNumberKinds(kinds, selectors, slices.DeleteFunc(names, func(name string) bool { return kinds[name] != kindNull }))
}

// listWildcardKinds is listFieldKinds for a wildcard in a numeric function. Such a function ignores the strings of a field that has
// a number, so a field whose newest reading is no number gets the kind of its newest number, if it has one.
func (x *execution) listWildcardKinds(selectors selectorUnion) (map[string]valueKind, error) {
	kinds, err := x.listFieldKinds(selectors)
	if err != nil {
		return nil, err
	}
	var others []string
	for name, kind := range kinds {
		if kind > kindUnsigned {
			others = append(others, name)
		}
	}
	return kinds, x.addNumberKinds(kinds, selectors, others)
}

// addNumberKinds sets the kind of each field in names to that of its newest number or boolean, from readings or rollups.
// Of the kinds in several measurements, the least counts.
func (x *execution) addNumberKinds(kinds map[string]valueKind, selectors selectorUnion, names []string) error {
	aggregation := aggregate.Aggregation{
		Functions: []aggregate.Function{aggregate.FunctionLast}, Grouping: &aggregate.Grouping{Labels: []string{row.FieldLabel, row.MeasurementLabel}},
	}
	for chunk := range slices.Chunk(names, maxFieldsPerKindRead) {
		matcher, err := matchAny(row.FieldLabel, chunk)
		if err != nil {
			return err
		}
		request := x.prepareRead(narrowSelectors(selectors, matcher), row.AllTime)
		err = x.service.Aggregate(x.ctx, request, aggregation, func(series *query.Series, buckets []aggregate.Bucket) error {
			name, kind := string(series.Name), convertNumber(buckets[0].Last.Kind, buckets[0].Last.Bits).kind
			kinds[name] = min(cmp.Or(kinds[name], kind), kind)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
