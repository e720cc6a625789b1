// Package system tests the promises of docs/guarantees.md on real processes.
package system

import (
	"fmt"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/history"
	"github.com/juniper-grid/sensorlog/test/load"
)

// newCompactingOptions returns the options of a cluster that seals and merges
// within seconds: little memory is divided among many shards, of which the
// workloads use at most 16.
func newCompactingOptions() harness.Options {
	return harness.Options{Shards: 60, MemoryLimit: "64MiB"}
}

// newSingleShardOptions is newCompactingOptions with all of the workloads in one shard.
func newSingleShardOptions() harness.Options {
	options := newCompactingOptions()
	options.Flags = []string{"--shard-key", "site"}
	return options
}

const (
	segmentBytesMetric    = `sensorlog_replication_received_bytes_total{kind="segment"`
	entryBytesMetric      = `sensorlog_replication_received_bytes_total{kind="entry"`
	flushBytesMetric      = `sensorlog_disk_written_bytes_total{kind="flush"`
	compactionBytesMetric = `sensorlog_disk_written_bytes_total{kind="compaction"`
)

var (
	client = apiclient.New(10 * time.Second)
	// clusterSemaphore leaves four cores for each cluster of this process, or all cores for a single one.
	clusterSemaphore = make(chan struct{}, max(1, runtime.NumCPU()/4))
)

// runInParallel is t.Parallel within clusterSemaphore.
func runInParallel(t *testing.T) {
	t.Parallel()
	clusterSemaphore <- struct{}{}
	t.Cleanup(func() { <-clusterSemaphore })
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readIntegerSetting(t testing.TB, variable string, defaultValue int) int {
	t.Helper()
	text := os.Getenv(variable)
	if text == "" {
		return defaultValue
	}
	value, err := strconv.Atoi(text)
	if err != nil {
		t.Fatalf("%s=%q is not an integer", variable, text)
	}
	return value
}

// requireWrite sends one request and requires the given status.
func requireWrite(t *testing.T, node *harness.Node, batchID, body string, expectedStatus int) apiclient.WriteResult {
	t.Helper()
	result := client.Write(node.URL, apiclient.WriteRequest{Body: []byte(body), BatchID: batchID})
	if result.Status != expectedStatus {
		t.Fatalf("write of %.80q to %s: %+v, expected status %d", body, node.Name, result, expectedStatus)
	}
	return result
}

// writeUntilAcknowledged retries a request that has a batch ID.
func writeUntilAcknowledged(cluster *harness.Cluster, node *harness.Node, batchID, body string) {
	cluster.WaitUntil("batch "+batchID+" is acknowledged", func() error {
		if result := client.Write(node.URL, apiclient.WriteRequest{Body: []byte(body), BatchID: batchID}); result.Status != http.StatusNoContent {
			return fmt.Errorf("%s answered %+v", node.Name, result)
		}
		return nil
	})
}

// formatFleetLines returns one reading of the series "power" for each of turbineCount
// turbines, which reaches many shards.
func formatFleetLines(value int) (body string) {
	for turbine := range turbineCount {
		body += fmt.Sprintf("fleet,site=test,turbine=t%d power=%di 1700000000000000000\n", turbine, value)
	}
	return body
}

const turbineCount = 100

// checkFleetValue returns nil if the node returns exactly formatFleetLines(expected).
func checkFleetValue(node *harness.Node, isFollower bool, expected int64) error {
	readings, err := client.ReadReadings(node.URL, apiclient.Query{Selector: `{_measurement="fleet"}`, IsFollower: isFollower})
	if err != nil {
		return err
	}
	for _, reading := range readings {
		if reading.Value != expected {
			return fmt.Errorf("%s returned %+v, expected value %d", node.Name, reading, expected)
		}
	}
	if len(readings) != turbineCount {
		return fmt.Errorf("%s returned %d readings, expected %d", node.Name, len(readings), turbineCount)
	}
	return nil
}

// waitForIncrease waits until a counter of the node has grown by more than amount.
func waitForIncrease(cluster *harness.Cluster, node *harness.Node, metric string, amount float64) {
	target := node.ReadMetric(metric) + amount
	cluster.WaitUntil(metric+"} grows on "+node.Name, func() error {
		if value := node.ReadMetric(metric); value <= target {
			return fmt.Errorf("value %v, expected more than %v", value, target)
		}
		return nil
	})
}

// failureCheckTimeout bounds the closing requests of a workload whose test has already failed.
const failureCheckTimeout = 20 * time.Second

// workload is the recorded workload and the background load on one cluster.
type workload struct {
	t          *testing.T
	cluster    *harness.Cluster
	recorder   *history.Recorder
	background *load.Load
	isVerified bool
}

func startWorkload(t *testing.T, cluster *harness.Cluster, loadOptions load.Options) *workload {
	if loadOptions.URLs == nil {
		loadOptions.URLs = cluster.URLs()
	}
	loadOptions.Credentials = cluster.Credentials
	scopedToken := cluster.CreateScopedToken(history.Selector)
	recorder, err := history.Start(history.Options{URLs: cluster.URLs(), Credentials: cluster.Credentials, ScopedToken: scopedToken, Seed: loadOptions.Seed, ChecksLatency: true})
	requireNoError(t, err)
	w := &workload{
		t:          t,
		cluster:    cluster,
		recorder:   recorder,
		background: load.Start(loadOptions),
	}
	t.Cleanup(func() {
		for _, node := range cluster.Nodes {
			node.Resume()
		}
		w.background.Abort()
		if t.Failed() && !w.isVerified {
			t.Logf("violations in the history of the failed test: %v", w.recorder.Finish(failureCheckTimeout).Verify())
		}
		w.recorder.Abort()
	})
	return w
}

// recordFault records the time that inject takes as a fault, during which the given nodes may be paused.
func (w *workload) recordFault(description string, inject func(), pausedNodes ...*harness.Node) {
	fault := history.Fault{Description: description, Interval: history.Interval{Call: w.recorder.Now()}}
	defer func() { // inject may end the test.
		fault.Return = w.recorder.Now()
		for _, node := range pausedNodes {
			fault.PausedURLs = append(fault.PausedURLs, node.URL)
		}
		w.recorder.RecordFault(fault)
		w.t.Logf("%7.2fs to %7.2fs: %s", fault.Call.Seconds(), fault.Return.Seconds(), description)
	}()
	inject()
}

// finishAndVerify ends the workload on a cluster without faults, and checks every promise.
func (w *workload) finishAndVerify() {
	t := w.t
	t.Helper()
	w.cluster.WaitUntilReady()
	requireNoError(t, w.background.Finish(harness.Timeout))
	record := w.recorder.Finish(harness.Timeout)
	w.isVerified = true
	counts := record.CountOperations()
	t.Logf("operations: %v; background readings: %d", counts, w.background.ReadingCount())
	if err := record.Verify(); err != nil {
		t.Error(err)
	}
	for _, kind := range []string{"write_204", "write_repeated", "read_leader", "read_follower", "of_writes_binary", "of_reads_promql"} {
		if counts[kind] < 20 {
			t.Errorf("the history has %d operations of kind %s, too few to check anything", counts[kind], kind)
		}
	}
	requireEqualReplicas(t, w.cluster, w.background)
}

// requireEqualReplicas requires every node to return the load's data, and the replicas' digests to agree.
func requireEqualReplicas(t *testing.T, cluster *harness.Cluster, finished *load.Load) {
	t.Helper()
	waitUntilFullyReplicated(cluster)
	requireNoError(t, finished.VerifyAllNodes(cluster.URLs(), harness.Timeout))
	if output, err := cluster.Nodes[0].Run("verify"); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

// waitUntilFullyReplicated waits until every shard has exactly three intact voters, and they have caught up.
func waitUntilFullyReplicated(cluster *harness.Cluster) {
	cluster.WaitUntil("every shard has three voters", func() error {
		status, err := cluster.Nodes[0].Status()
		for _, shard := range status.Shards {
			isIntact := len(shard.Replicas) == 3
			for _, replica := range shard.Replicas {
				isIntact = isIntact && slices.Contains([]string{"leader", "follower", "catching-up"}, replica.State)
			}
			if !isIntact {
				return fmt.Errorf("shard %d has replicas %+v", shard.ID, shard.Replicas)
			}
		}
		return err
	})
	cluster.WaitUntilCaughtUp()
}
