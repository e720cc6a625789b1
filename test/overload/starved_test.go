package overload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// moveToOneCore confines the running nodes to the first core of the test.
func moveToOneCore(t *testing.T, nodes []*harness.Node) {
	var allowed, shared unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	for core := 0; shared.Count() == 0; core++ {
		if allowed.IsSet(core) {
			shared.Set(core)
		}
	}
	for _, node := range append(nodes, nodes...) { // The second pass finds the threads that started during the first.
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", node.PID()))
		if err != nil {
			t.Fatal(err)
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			_ = unix.SchedSetaffinity(threadID, &shared) // It fails for a thread that has ended.
		}
	}
}

func sumMetric(cluster *harness.Cluster, prefix string) (sum float64) {
	for _, node := range cluster.Nodes {
		sum += node.ReadMetric(prefix)
	}
	return sum
}

// The writes need a few percent of any core. The dashboards open one after another, and send their next query
// as soon as they have an answer, so they would fill any core. Thus the outcome does not depend on the core's speed.
func TestDashboardsDoNotStopTheWritesOfStarvedNodes(t *testing.T) {
	const nodeCount, dashboardsPerNode, duration = 9, 40, 10 * time.Second
	// The budget of package routing, for a query and its answer.
	const leaderQueryBurstFrames, leaderQueryFramesPerSecond = 2 * 48, 2 * 6 * 40
	const leaderQueryMetric = `sensorlog_frames_sent_by_kind_total{kind="leader_query"}`
	cluster := harness.Start(t, harness.Options{Nodes: nodeCount, Shards: 18, MemoryLimit: fmt.Sprint(memoryLimitBytes), Environment: []string{"GOMAXPROCS=2"}})
	end := time.Now()
	writeHistory(t, cluster, end)
	moveToOneCore(t, cluster.Nodes)
	start := time.Now()
	framesBefore, leaderStartsBefore := sumMetric(cluster, leaderQueryMetric), sumMetric(cluster, "sensorlog_leader_starts_total")

	stopWriters := startLiveWriters(t, cluster)
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	var dashboards sync.WaitGroup
	var servedCount, refusedCount atomic.Int64
	for index := range nodeCount * dashboardsPerNode {
		address := strings.TrimPrefix(cluster.Nodes[index%nodeCount].URL, "http://")
		dashboards.Go(func() {
			sleepUnlessDone(ctx, time.Duration(index)*duration/2/(nodeCount*dashboardsPerNode))
			for ctx.Err() == nil {
				form := url.Values{"match[]": {fmt.Sprintf(`{_measurement="history",turbine="t%d"}`, rand.IntN(turbineCount))}}
				form.Set("start", end.Add(-time.Duration(60+rand.IntN(600))*time.Second).UTC().Format(time.RFC3339))
				if index%2 == 0 { // The others are long queries, which have a limit of their own.
					form.Set("end", end.UTC().Format(time.RFC3339))
				}
				switch postForm(ctx, address, "/api/v1/readings", form) {
				case http.StatusOK:
					servedCount.Add(1)
				case http.StatusServiceUnavailable:
					refusedCount.Add(1)
					sleepUnlessDone(ctx, time.Second)
				}
			}
		})
	}
	dashboards.Wait()
	heavyClient.CloseIdleConnections()
	stopWriters()

	frameCount := sumMetric(cluster, leaderQueryMetric) - framesBefore
	leaderStartCount := sumMetric(cluster, "sensorlog_leader_starts_total") - leaderStartsBefore
	t.Logf("%d queries were served and %d refused, with %v frames for leader queries and %v new leaders", servedCount.Load(), refusedCount.Load(), frameCount, leaderStartCount)
	if limit := nodeCount * (leaderQueryBurstFrames + leaderQueryFramesPerSecond*time.Since(start).Seconds()); frameCount > limit || servedCount.Load() == 0 {
		t.Errorf("leader queries took %v frames and %d queries were served, expected at most %.0f and at least 1", frameCount, servedCount.Load(), limit)
	}
}
