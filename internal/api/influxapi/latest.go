package influxapi

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxEndedSourcesPerRead bounds the selectors of a read that passes staleness markers.
const maxEndedSourcesPerRead = 100

// endedSources holds the names of fields by the key of their source.
type endedSources map[string][]string

func (x *execution) visitLatest(selectors selectorUnion, times row.TimeRange, visit query.ReadingsVisitor) error {
	return x.service.Latest(x.ctx, x.prepareRead(selectors, times), func(readings *query.LatestReadings) error { return readings.VisitSeries(visit) })
}

// visitLatestValues is visitLatest for the last reading that is no staleness marker. InfluxQL has no markers, so it reads
// each series that ends in one again, up to that marker. Each visited series has its own ordinal.
// If isNeeded is not nil, it reports whether the caller still needs a value of a field from before a marker's timestamp.
func (x *execution) visitLatestValues(selectors selectorUnion, times row.TimeRange, isNeeded func(field string, marker int64) bool,
	visit query.ReadingsVisitor,
) error {
	markers := map[int64]endedSources{} // By timestamp.
	var selected endedSources           // Nil in the first read. A later one may match other series too.
	ordinal := 0
	visitValue := func(series *query.Series, timestamps []int64, values *codec.Column) error {
		switch timestamp := timestamps[0]; {
		case selected != nil && !slices.Contains(selected[string(series.Key)], string(series.Name)):
		case !rollup.IsStalenessMarker(values.Kinds[0], values.Bits[0]):
			ordinal++
			return visit(&query.Series{Ordinal: ordinal, Key: series.Key, Name: series.Name}, timestamps, values)
		case timestamp > times.Min:
			if markers[timestamp] == nil {
				markers[timestamp] = endedSources{}
			}
			markers[timestamp][string(series.Key)] = append(markers[timestamp][string(series.Key)], string(series.Name))
			return x.memory.Grow(entryBytes + len(series.Key) + len(series.Name))
		}
		return nil
	}
	if err := x.visitLatest(selectors, times, visitValue); err != nil {
		return err
	}
	for len(markers) > 0 {
		for _, timestamp := range slices.Backward(slices.Sorted(maps.Keys(markers))) {
			ended := markers[timestamp]
			delete(markers, timestamp)
			maps.DeleteFunc(ended, func(_ string, fields []string) bool {
				return isNeeded != nil && !slices.ContainsFunc(fields, func(field string) bool { return isNeeded(field, timestamp) })
			})
			for keys := range slices.Chunk(slices.Collect(maps.Keys(ended)), maxEndedSourcesPerRead) {
				selected, selectors = endedSources{}, nil
				for _, key := range keys {
					selector, err := selectSource([]byte(key), ended[key])
					if err != nil {
						return err
					}
					selected[key], selectors = ended[key], append(selectors, selector)
				}
				if err := x.visitLatest(selectors, row.TimeRange{Min: times.Min, Max: timestamp - 1}, visitValue); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// selectSource returns a selector for fields of the source with the given key. It also matches sources with further labels.
func selectSource(key []byte, fields []string) ([]*labels.Matcher, error) {
	matcher, err := matchAny(row.FieldLabel, fields)
	selector := []*labels.Matcher{matcher}
	for name, text, rest, ok := row.CutLabel(key); ok; name, text, rest, ok = row.CutLabel(rest) {
		selector = append(selector, matchEqual(string(name), string(text)))
	}
	return selector, err
}
