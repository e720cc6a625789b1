package query_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

func TestNeitherClockNorRetentionHidesSilentSeries(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	now := time.Now().UnixNano()
	future, floor := now+1000*day, origin+2*day
	write := func(name string, timestamp int64, reading row.Value) {
		cluster.Write(querytest.MakeKey("turbine", "t0"), timestamp, row.NamedField{Name: name, Value: reading})
	}
	write("live", now, row.IntValue(1))
	write("live", future, row.IntValue(2))
	write("jumped", now-hour, row.IntValue(3))
	write("jumped", future, row.IntValue(4))
	write("future", future, row.IntValue(5))
	for index := range int64(1000) {
		write("summarized", origin+day+index*minute/10, row.IntValue(index))
	}
	write("text", origin+day, row.StringValue([]byte("run")))
	write("expired", origin-day, row.IntValue(6))
	cluster.ApplyEverywhere(store.EncodeRetention(floor, origin))
	marker := fmt.Sprint(floor-1, row.FloatValue(math.Float64frombits(value.StaleNaN)))
	expected := map[string][]string{
		`{__name__="jumped", turbine="t0"}`:     {fmt.Sprint(now-hour, row.IntValue(3))},
		`{__name__="future", turbine="t0"}`:     {fmt.Sprint(future, row.IntValue(5))},
		`{__name__="summarized", turbine="t0"}`: {fmt.Sprint(origin+day+999*minute/10, row.IntValue(999))},
		`{__name__="text", turbine="t0"}`:       {marker},
		`{__name__="expired", turbine="t0"}`:    {marker},
	}
	for range 2 {
		for _, service := range cluster.Services {
			request, actual := makeRequest(t, `{turbine="t0"}`), map[string][]string{}
			request.Range.Max = now + 10*minute
			requireEqualResults(t, "Silent", service.Silent(t.Context(), request, now-15*minute, collectLatest(t, actual)), actual, expected)

			clear(actual)
			request.Range = row.TimeRange{Min: now - day, Max: now}
			err := service.Gaps(t.Context(), request, time.Hour, collectReadings(t, actual))
			if err != nil || len(actual) != 6 {
				t.Errorf("Gaps = %v, %v, expected a gap in each of 6 series", actual, err)
			}

			var names []string
			request.Range = row.TimeRange{Min: origin + 1, Max: floor - 2}
			err = service.Series(t.Context(), request, func(series *query.Series) error {
				names = append(names, string(series.Name))
				return nil
			})
			if err != nil || !slices.Equal(names, []string{"summarized"}) {
				t.Errorf("Series between the floors = %v, %v, expected the one with rollups", names, err)
			}
		}
		cluster.Compact()
	}
}

func TestDeletedSeriesAreNotSilent(t *testing.T) {
	cluster := querytest.NewCluster(t, threeNodes)
	now := time.Now().UnixNano()
	key := querytest.MakeKey("turbine", "t0")
	cluster.Write(key, now-hour, row.NamedField{Name: "mistyped", Value: row.IntValue(1)}, row.NamedField{Name: "power", Value: row.IntValue(2)})
	cluster.Write(key, now, row.NamedField{Name: "power", Value: row.IntValue(3)})
	cluster.Write(key, origin-day, row.NamedField{Name: "expired", Value: row.IntValue(4)})
	floor := origin + 2*day
	cluster.ApplyEverywhere(store.EncodeRetention(floor, origin))
	cluster.Delete(`{turbine="t0"}`, row.TimeRange{Min: now - 2*hour, Max: now - minute})
	expected := map[string][]string{`{__name__="expired", turbine="t0"}`: {fmt.Sprint(floor-1, row.FloatValue(math.Float64frombits(value.StaleNaN)))}}
	for _, service := range cluster.Services {
		actual := map[string][]string{}
		err := service.Silent(t.Context(), makeRequest(t, `{turbine="t0"}`), now-15*minute, collectLatest(t, actual))
		requireEqualResults(t, "Silent", err, actual, expected)
	}
}
