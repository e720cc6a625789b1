package query_test

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// writeLogs writes one string of sizeBytes for each of the first turbineCount turbines, and records it in expected.
func writeLogs(cluster *querytest.Cluster, expected model, turbineCount, sizeBytes int, timestamp int64) {
	for turbine := range turbineCount {
		expected.write(cluster, querytest.MakeKey("turbine", fmt.Sprint("t", turbine)), "log", timestamp, row.StringValue(fmt.Appendf(nil, "%0*d", sizeBytes, turbine)))
	}
}

func requireLatest(t *testing.T, service *query.Service, written model) {
	t.Helper()
	request, actual := makeRequest(t, `log`), map[string][]string{}
	expected := written.listReadings(request)
	for series, readings := range expected {
		expected[series] = readings[len(readings)-1:]
	}
	if err := service.Latest(t.Context(), request, collectLatest(t, actual)); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("Latest gave %d series and the error %v, expected the last readings of %d", len(actual), err, len(expected))
	}
}

// The node's own replica fails at its last source, the only one that needs the disk.
func TestLatestOutlastsDamageInMidShard(t *testing.T) {
	t.Parallel()
	const turbineCount = 12 // As in writeLongSeries.
	for sizeBytes, expectedStreamedCount := range map[int]int64{10: 0, 60_000: 0, 600_000: 1} {
		damaged := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, AllowsPeerReads: true})
		cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 1})
		var written model
		for _, target := range []*querytest.Cluster{damaged, cluster} {
			written = writeLongSeries(target)
			target.Compact()
			writeLogs(target, written, turbineCount-1, sizeBytes, origin+day)
			target.SetLeader(0, 2)
		}
		if expectedStreamedCount == 0 { // Nothing of the failed read may remain in the answer.
			writeLogs(cluster, written, turbineCount, sizeBytes, origin+2*day)
		}
		damaged.FailDiskReads()
		cluster.Services[0].WrapEngine(func(query.Engine) query.Engine { return damaged.Services[0].GetEngine() })
		requireLatest(t, cluster.Services[0], written)
		if actual := cluster.Services[0].CountStreamedParts(); actual != expectedStreamedCount {
			t.Errorf("with strings of %d bytes, %d results were streamed, expected %d", sizeBytes, actual, expectedStreamedCount)
		}
		waitUntilIdle(t, cluster)
	}
}

func TestLatestMixesBatchesWithPages(t *testing.T) {
	t.Parallel()
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 6, AllowsPeerReads: true})
	written := model{}
	writeLogs(cluster, written, 60, 10, origin)
	for _, turbine := range []string{"t7", "t30"} { // Their shards outgrow a batch.
		for index := range 100 {
			written.write(cluster, querytest.MakeKey("turbine", turbine, "part", fmt.Sprint(index)), "log", origin, row.StringValue(fmt.Appendf(nil, "%050000d", index)))
		}
	}
	requireLatest(t, cluster.Services[0], written)
	waitUntilIdle(t, cluster)
}
