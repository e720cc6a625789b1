package query_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// A snapshot shares the catalog of its store, so it also sees the names of later series.
func TestSeriesThatAppearsDuringAQueryIsNeitherSilentNorAGap(t *testing.T) {
	now := time.Now().UnixNano()
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	cluster.ApplyEverywhere(store.EncodeRetention(origin, math.MinInt64))
	writeCount := 0
	cluster.SetRacingCommand(func() []byte {
		writeCount++
		command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
		for _, turbine := range []string{"t0", fmt.Sprint("t", writeCount)} {
			command = row.AppendNamedRow(command, querytest.MakeKey("turbine", turbine), now, row.NamedField{Name: fmt.Sprint("s", writeCount), Value: row.IntValue(1)})
		}
		return command
	})
	request := makeRequest(t, `{turbine!=""}`)
	actual := map[string][]string{}
	request.Range = row.TimeRange{Min: math.MinInt64, Max: now + minute}
	if err := cluster.Services[0].Silent(t.Context(), request, now-hour, collectLatest(t, actual)); err != nil || len(actual) > 0 {
		t.Errorf("Silent = %v, %v; expected no series", actual, err)
	}
	clear(actual)
	request.Range.Min = now - minute
	if err := cluster.Services[0].Gaps(t.Context(), request, 90*time.Second, collectReadings(t, actual)); err != nil || len(actual) > 0 {
		t.Errorf("Gaps = %v, %v; expected none", actual, err)
	}
}

// The catalog defines the names of a batch one by one, so a list with later names could have only some of them.
func TestLabelListsOmitSeriesThatAppearDuringTheQuery(t *testing.T) {
	for _, selectors := range [][]string{nil, {`{turbine!=""}`}} {
		for label, expected := range map[string][]string{"": {row.FieldLabel, "a1", "turbine"}, "turbine": {"t0", "t1"}, row.FieldLabel: {"s1"}} {
			cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
			writeCount := 0
			cluster.SetRacingCommand(func() []byte {
				writeCount++
				field := row.NamedField{Name: fmt.Sprint("s", writeCount), Value: row.IntValue(1)}
				command := row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), querytest.MakeKey("turbine", "t0"), origin, field)
				return row.AppendNamedRow(command, querytest.MakeKey(fmt.Sprint("a", writeCount), "x", "turbine", fmt.Sprint("t", writeCount)), origin, field)
			})
			listLabels := func() ([]string, error) {
				if label == "" {
					return cluster.Services[0].LabelNames(t.Context(), makeRequest(t, selectors...))
				}
				return cluster.Services[0].LabelValues(t.Context(), makeRequest(t, selectors...), label)
			}
			for _, expected := range [][]string{nil, expected} {
				if actual, err := listLabels(); err != nil || !slices.Equal(actual, expected) {
					t.Errorf("label %q of %v = %v, %v; expected %v", label, selectors, actual, err, expected)
				}
			}
		}
	}
}
