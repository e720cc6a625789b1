package query_test

import (
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// TestSlowFieldsOfFastSource reads blocks whose slow fields the store decodes together. The constant field of
// the second source is small but has a value in every row, so it must not be taken for a slow one.
func TestSlowFieldsOfFastSource(t *testing.T) {
	cluster, written, random := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1}), model{}, rand.New(rand.NewPCG(1, 0))
	for _, turbine := range []string{"t1", "t2"} {
		key := querytest.MakeKey("turbine", turbine)
		for second := range int64(20_000) {
			timestamp := origin + second*1e9
			written.write(cluster, key, "fast", timestamp, row.FloatValue(random.Float64()))
			for _, name := range []string{"slow_a", "slow_b", "slow_c"} {
				if second == 0 || random.IntN(600) == 0 {
					written.write(cluster, key, name, timestamp, row.IntValue(random.Int64N(100)))
					written.write(cluster, key, "slow_text", timestamp, row.StringValue([]byte(name)))
				}
			}
			if turbine == "t2" {
				written.write(cluster, key, "state", timestamp, row.IntValue(1))
			}
		}
	}
	cluster.Compact()
	written.write(cluster, querytest.MakeKey("turbine", "t1"), "slow_b", origin, row.IntValue(-1))
	for _, selector := range []string{`{turbine!=""}`, `{__name__=~"s.*"}`, `{__name__=~"slow_(b|text)"}`} {
		selectors, _ := query.ParseSelectors([]string{selector})
		requireCompleteReadings(t, cluster.Services[0], written, query.Request{Selectors: selectors, Range: row.AllTime})
	}
}
