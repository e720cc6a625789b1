package query_test

import (
	"math"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

func TestLabelsAreListedWithinTheRange(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	write := func(timestamp int64, name string, labels ...string) {
		cluster.Write(querytest.MakeKey(labels...), timestamp, row.NamedField{Name: name, Value: row.IntValue(1)})
	}
	write(origin, "power", "turbine", "retired", "model", "old")
	write(origin, "torque", "turbine", "live")
	write(origin+3*day, "power", "turbine", "live")
	cluster.ApplyEverywhere(store.EncodeRetention(origin+day, math.MinInt64))
	recent, expired := row.TimeRange{Min: origin + 2*day, Max: origin + 4*day}, row.TimeRange{Min: origin, Max: origin + hour}
	for _, test := range []struct {
		times    row.TimeRange
		label    string
		expected []string
	}{
		{recent, "turbine", []string{"live"}},
		{recent, row.FieldLabel, []string{"power"}},
		{recent, "model", nil},
		{recent, "", []string{row.FieldLabel, "turbine"}},
		{expired, "turbine", []string{"live", "retired"}},
		{expired, row.FieldLabel, []string{"power", "torque"}},
		{expired, "", []string{row.FieldLabel, "model", "turbine"}},
	} {
		for _, selectors := range [][]string{nil, {`{turbine!=""}`}} {
			for _, service := range cluster.Services {
				request := makeRequest(t, selectors...)
				request.Range = test.times
				request.FiltersLabels = true
				actual, err := service.LabelNames(t.Context(), request)
				if test.label != "" {
					actual, err = service.LabelValues(t.Context(), request, test.label)
				}
				if err != nil || !slices.Equal(actual, test.expected) {
					t.Fatalf("label %q of %v in %v = %v, %v; expected %v", test.label, selectors, test.times, actual, err, test.expected)
				}
			}
		}
	}
}
