package query_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

// TestRepeatedSelectorsSeeNewSeries repeats queries while sources and fields appear and leaders change.
func TestRepeatedSelectorsSeeNewSeries(t *testing.T) {
	for seed := range uint64(4) {
		random, written := rand.New(rand.NewPCG(seed, 0)), model{}
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 12, AllowsPeerReads: seed%2 == 0})
		for step := range int64(200) {
			turbine := random.IntN(20)
			key := querytest.MakeKey("farm", fmt.Sprint("f", turbine%2), "turbine", fmt.Sprint("t", turbine))
			written.write(cluster, key, []string{"power", "yaw", "pitch"}[random.IntN(3)], origin, row.IntValue(step))
			if random.IntN(30) == 0 {
				cluster.ReplaceLeader(topology.NodeID(1 + random.IntN(3)))
			}
			for _, selector := range []string{`{farm="f0"}`, `{farm="f1"}`, `{farm="f1",__name__=~"p.*"}`, `{turbine=~"t1|t2|t3"}`} {
				request, actual := makeRequest(t, selector), map[string][]string{}
				err := cluster.Services[0].Latest(t.Context(), request, collectLatest(t, actual))
				requireEqualResults(t, fmt.Sprint("step ", step, ": ", selector), err, actual, written.listReadings(request))
			}
		}
		request := makeRequest(t, `{farm="f0"}`)
		request.MaxSeries = 3
		if err := cluster.Services[0].Latest(t.Context(), request, collectLatest(t, map[string][]string{})); !errors.Is(err, query.ErrLimit) {
			t.Errorf("cached selections with max_series = 3 give error %v, expected %v", err, query.ErrLimit)
		}
	}
}
