package query_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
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

// TestRenewedShardShowsWholeBatches lets a second query overtake a streaming one, which then moves its remaining shards to newer snapshots.
func TestRenewedShardShowsWholeBatches(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 64})
	writeFleet := func(names ...string) {
		var fields []row.NamedField
		for _, name := range names {
			fields = append(fields, row.NamedField{Name: name, Value: row.StringValue(bytes.Repeat([]byte("x"), 2000))})
		}
		for turbine := range 640 {
			cluster.Write(querytest.MakeKey("turbine", fmt.Sprint("t", turbine)), int64(len(names)), fields...)
		}
	}
	writeFleet("log")
	service, request, renewedCount := cluster.Services[0], makeRequest(t, `{turbine!=""}`), 0
	err := service.Latest(t.Context(), request, func(readings *query.LatestReadings) error {
		if readings.Timestamps[0] != int64(len(readings.Timestamps)) {
			return fmt.Errorf("source %q has %d series at timestamp %d, expected as many as that", readings.Key, len(readings.Timestamps), readings.Timestamps[0])
		}
		renewedCount += len(readings.Timestamps) - 1
		if readings.FirstOrdinal > 1 {
			return nil
		}
		writeFleet("log", "alarm")
		return service.Latest(t.Context(), request, func(*query.LatestReadings) error { return nil })
	})
	if err != nil || renewedCount == 0 {
		t.Fatalf("%d sources showed the second batch, expected some; error %v", renewedCount, err)
	}
}
