package system

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/load"
)

const (
	leaderCountMetric  = `sensorlog_replicas{kind="leader"`
	leaderStartsMetric = "sensorlog_leader_starts_total"
	depositionsMetric  = "sensorlog_slow_leaders_deposed_total"
)

func sumMetric(nodes []*harness.Node, prefix string) (sum float64) {
	for _, node := range nodes {
		sum += node.ReadMetric(prefix)
	}
	return sum
}

// waitUntilAllNodesLead waits until each node leads its share of the shards, which the preferred leaders give it.
func waitUntilAllNodesLead(cluster *harness.Cluster, shardCount int) {
	cluster.WaitUntil("every node leads its shards", func() error {
		status, err := cluster.Nodes[0].Status()
		counts := map[string]int{}
		for _, shard := range status.Shards {
			counts[shard.Leader]++
		}
		for _, node := range cluster.Nodes {
			if expected := shardCount / len(cluster.Nodes); err == nil && counts[node.Name] != expected {
				err = fmt.Errorf("leader counts are %v, expected %d each", counts, expected)
			}
		}
		return err
	})
}

// startThrottling calls stop and resume so that their subject runs for a tenth of each period. The period grows
// gradually up to maxPeriod, so that no silence is sudden enough for the failure detector.
func startThrottling(t *testing.T, maxPeriod time.Duration, stop, resume func()) (end func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var throttler sync.WaitGroup
	throttler.Go(func() {
		for period := 100 * time.Millisecond; ctx.Err() == nil; period = min(period*5/4, maxPeriod) {
			stop()
			time.Sleep(period * 9 / 10)
			resume()
			time.Sleep(period / 10)
		}
	})
	end = func() {
		cancel()
		throttler.Wait()
	}
	t.Cleanup(end)
	return end
}

// TestSlowNodeLeadsNothingUntilItIsFastAgain checks who leads. The simulation checks how soon, in simulated time.
func TestSlowNodeLeadsNothingUntilItIsFastAgain(t *testing.T) {
	t.Parallel()
	for _, resource := range []string{"cpu", "disk"} {
		t.Run(resource, func(t *testing.T) {
			runInParallel(t)
			const shardCount = 6
			stallFile := filepath.Join(t.TempDir(), "stall")
			cluster := harness.New(t, harness.Options{Shards: shardCount, Failpoints: true})
			slow := cluster.Nodes[2]
			healthy := cluster.Others(slow)
			slow.Start("SENSORLOG_FAILPOINT_STALL_FILE=" + stallFile)
			cluster.StartStoppedNodes()
			cluster.WaitUntilReady()
			w := startWorkload(t, cluster, load.Options{ReadingsPerSecond: 20_000, URLs: []string{healthy[0].URL, healthy[1].URL}})
			waitUntilAllNodesLead(cluster, shardCount)
			w.recordFault("throttle the "+resource+" of "+slow.Name, func() {
				// Neither fault silences the node for long enough to start an election, or stalls a sync until the node resigns.
				maxPeriod, stop, resume := 400*time.Millisecond, slow.Pause, slow.Resume
				if resource == "disk" {
					maxPeriod = time.Second
					stop = func() { _ = os.WriteFile(stallFile, nil, 0o600) } // After an error the node stays fast, and the test fails.
					resume = func() { _ = os.Remove(stallFile) }
				}
				defer startThrottling(t, maxPeriod, stop, resume)()
				cluster.WaitUntil("the other nodes lead every shard and the metadata group", func() error {
					if count := sumMetric(healthy, leaderCountMetric); count != shardCount+1 {
						return fmt.Errorf("they have %v leaders, expected %d", count, shardCount+1)
					}
					return nil
				})
				expected := slow.ReadMetric(leaderStartsMetric)
				time.Sleep(7 * time.Second) // Longer than the first backoff.
				if actual := slow.ReadMetric(leaderStartsMetric); actual != expected {
					t.Errorf("the slow node became a leader %v times, expected 0", actual-expected)
				}
			}, slow)
			waitUntilAllNodesLead(cluster, shardCount)
			w.finishAndVerify()
		})
	}
}

// TestDistantZonesElectNoLeaderWithoutAFault delays every byte between nodes by 30 ms, in each direction.
func TestDistantZonesElectNoLeaderWithoutAFault(t *testing.T) {
	runInParallel(t)
	const shardCount, delay = 6, 30 * time.Millisecond
	cluster := harness.Start(t, harness.Options{Shards: shardCount, Proxies: true, PeerDelay: delay})
	background := load.Start(load.Options{URLs: cluster.URLs(), ReadingsPerSecond: 20_000})
	defer background.Abort()
	waitUntilAllNodesLead(cluster, shardCount)
	sumTerms := func() (sum uint64) {
		status, err := cluster.Nodes[0].Status()
		requireNoError(t, err)
		for _, shard := range status.Shards {
			sum += shard.Term
		}
		return sum
	}
	expected := sumTerms()
	for value := range 25 {
		startTime := time.Now()
		writeUntilAcknowledged(cluster, cluster.Nodes[value%3], fmt.Sprint(value), formatFleetLines(value))
		if elapsed := time.Since(startTime); elapsed < 2*delay {
			t.Fatalf("a write took %v, expected at least the round trip of %v", elapsed, 2*delay)
		}
		requireNoError(t, checkFleetValue(cluster.Nodes[(value+1)%3], false, int64(value)))
	}
	if actual, depositionCount := sumTerms(), sumMetric(cluster.Nodes, depositionsMetric); actual != expected || depositionCount != 0 {
		t.Errorf("the terms add up to %d after %v depositions, expected %d after none", actual, depositionCount, expected)
	}
	requireNoError(t, background.Finish(harness.Timeout))
	requireNoError(t, background.Verify(cluster.Nodes[0].URL, false))
}
