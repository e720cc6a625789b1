package query_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/prometheus/prometheus/model/value"
)

// A graph of a bare selector slides, while readings arrive, are corrected and pause for longer than its windows.
func TestSlidingLatestWindowsEqualModel(t *testing.T) {
	t.Parallel()
	const step, length, windowCount = 60_000, 300_000, 40 // In milliseconds.
	random := rand.New(rand.NewPCG(1, 0))
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	selectors, _ := query.ParseSelectors([]string{`{turbine="t1"}`})
	stored := map[string]map[int64]row.Value{"a": {}, "b": {}}
	now := int64(1_700_000_000_000)
	for round := range 300 {
		now += []int64{20_000, 50_000, 400_000}[random.IntN(21)/10]
		for _, name := range []string{"a", "b"}[random.IntN(2):] {
			millisecond := now - []int64{0, 20_000, 1_000_000}[random.IntN(41)/20]
			stored[name][millisecond] = row.IntValue(int64(round))
			written := stored[name][millisecond]
			if random.IntN(10) == 0 {
				stored[name][millisecond] = row.Value{Kind: row.KindFloat64, Bits: value.StaleNaN}
				written = row.StringValue([]byte("text"))
			}
			cluster.Write(querytest.MakeKey("turbine", "t1"), millisecond*1e6, row.NamedField{Name: name, Value: written})
		}
		if round%5 == 0 {
			cluster.Compact()
		}
		windows := aggregate.Windows{FirstEnd: (now/step - windowCount + 2) * step, Step: step, Length: length, Count: windowCount, Function: aggregate.WindowLatest}
		expected := map[string][]string{}
		for name, readings := range stored {
			timestamps := slices.Sorted(maps.Keys(readings))
			for end := windows.FirstEnd; end < windows.FirstEnd+windowCount*step; end += step {
				if index, _ := slices.BinarySearch(timestamps, end+1); index > 0 && timestamps[index-1] > end-length {
					expected[name] = slices.Compact(append(expected[name], fmt.Sprint(timestamps[index-1], readings[timestamps[index-1]].Bits)))
				}
			}
		}
		actual := map[string][]string{}
		err := cluster.Services[0].Windows(t.Context(), query.Request{Selectors: selectors}, windows, func(series *query.Series, timestamps []int64, values *codec.Column) error {
			for index, timestamp := range timestamps {
				actual[string(series.Name)] = append(actual[string(series.Name)], fmt.Sprint(timestamp, values.Bits[index]))
			}
			return nil
		})
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("round %d gives %v and error %v, expected %v", round, actual, err, expected)
		}
	}
}
