// Package operations_test runs the operator's procedures on real processes.
package operations_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

const turbineCount = 64

// strictWriter sends batches that reach every shard, one after another. It never
// retries an answer: any but 204 fails the test. Only a batch whose connection
// failed goes to the next URL.
type strictWriter struct {
	t          *testing.T
	client     *apiclient.Client
	batchCount int
	stop       chan struct{}
	finish     func()
}

func buildBatch(sequence int) apiclient.WriteRequest {
	var body []byte
	for turbine := range turbineCount {
		body = fmt.Appendf(body, "turbine,turbine=t%d sequence=%di %d\n", turbine, sequence, sequence)
	}
	return apiclient.WriteRequest{Body: body, BatchID: fmt.Sprint("batch-", sequence)}
}

func startStrictWriter(t *testing.T, urls ...string) *strictWriter {
	w := &strictWriter{t: t, client: apiclient.New(harness.Timeout), stop: make(chan struct{})}
	var writer sync.WaitGroup
	writer.Go(func() {
		for urlIndex := 0; ; urlIndex++ {
			result := w.client.Write(urls[urlIndex%len(urls)], buildBatch(w.batchCount))
			if result.Status == 0 && len(urls) > 1 && t.Context().Err() == nil {
				continue
			}
			if result.Status != http.StatusNoContent {
				t.Errorf("batch %d to %s: %+v", w.batchCount, urls[urlIndex%len(urls)], result)
				return
			}
			w.batchCount++
			select {
			case <-w.stop:
				return
			case <-time.After(5 * time.Millisecond):
			}
		}
	})
	w.finish = sync.OnceFunc(func() {
		close(w.stop)
		writer.Wait()
	})
	t.Cleanup(w.finish)
	return w
}

// finishAndCheck requires every acknowledged reading, and equal replicas.
func (w *strictWriter) finishAndCheck(node *harness.Node) {
	w.t.Helper()
	w.finish()
	requireBatches(w.t, node, w.batchCount)
	requireSuccess(w.t, node, "verify")
}

func writeBatch(t *testing.T, cluster *harness.Cluster, node *harness.Node, sequence int) {
	t.Helper()
	cluster.WaitUntil(fmt.Sprintf("batch %d is acknowledged", sequence), func() error {
		if result := apiclient.New(harness.Timeout).Write(node.URL, buildBatch(sequence)); result.Status != http.StatusNoContent {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
}

// requireBatches requires exactly the readings of batches 0 to batchCount-1.
func requireBatches(t *testing.T, node *harness.Node, batchCount int) {
	t.Helper()
	readings, err := apiclient.New(harness.Timeout).ReadReadings(node.URL, apiclient.Query{Selector: "sequence"})
	if err != nil || len(readings) != batchCount*turbineCount {
		t.Fatalf("%s returned %d readings and error %v, expected %d", node.Name, len(readings), err, batchCount*turbineCount)
	}
	for index, reading := range readings {
		if expected := int64(index % batchCount); reading.Timestamp != expected || reading.Value != expected {
			t.Fatalf("reading %d = %+v, expected timestamp and value %d", index, reading, expected)
		}
	}
}

func requireSuccess(t *testing.T, node *harness.Node, arguments ...string) string {
	t.Helper()
	output, err := node.Run(arguments...)
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return output
}

// requireFailure requires a command to fail with expected in its output or error.
func requireFailure(t *testing.T, node *harness.Node, expected string, arguments ...string) {
	t.Helper()
	if output, err := node.Run(arguments...); err == nil || !strings.Contains(output+err.Error(), expected) {
		t.Fatalf("sensorlog %v: output %q, error %v; expected a failure with %q", arguments, output, err, expected)
	}
}

func waitForStatus(cluster *harness.Cluster, node *harness.Node, description string, check func(clusterstatus.Status) error) (status clusterstatus.Status) {
	cluster.WaitUntil(description, func() error {
		body, err := node.Get("/api/v1/cluster")
		if err != nil {
			return err
		}
		status = clusterstatus.Status{}
		if err := json.Unmarshal([]byte(body), &status); err != nil {
			return err
		}
		return check(status)
	})
	return status
}

// waitUntilBalanced waits for nodeCount healthy nodes with even replica counts.
func waitUntilBalanced(cluster *harness.Cluster, node *harness.Node, nodeCount int) clusterstatus.Status {
	return waitForStatus(cluster, node, fmt.Sprintf("%d nodes are balanced", nodeCount), func(status clusterstatus.Status) error {
		if problems := status.FindProblems(); len(problems) > 0 || len(status.Nodes) != nodeCount {
			return fmt.Errorf("%d nodes with problems %+v", len(status.Nodes), problems)
		}
		least := clustermap.ReplicationFactor * len(status.Shards) / nodeCount
		for _, node := range status.Nodes {
			if node.ReplicaCount < least || node.ReplicaCount > least+1 {
				return fmt.Errorf("%s has %d replicas, expected %d or %d", node.Name, node.ReplicaCount, least, least+1)
			}
		}
		return nil
	})
}

// checkRebuilt returns an error unless every group has three current replicas, none of them on excluded.
func checkRebuilt(status clusterstatus.Status, excluded string) error {
	for _, shard := range status.ListGroups() {
		currentCount := 0
		for _, replica := range shard.Replicas {
			if replica.Node != excluded && (replica.State == clusterstatus.ReplicaLeader || replica.State == clusterstatus.ReplicaFollower) {
				currentCount++
			}
		}
		if currentCount != clustermap.ReplicationFactor || len(shard.Replicas) != currentCount || shard.MovingTo != "" {
			return fmt.Errorf("shard %+v", shard)
		}
	}
	return nil
}

func waitUntilExited(t *testing.T, cluster *harness.Cluster, node *harness.Node) {
	t.Helper()
	cluster.WaitUntil(node.Name+" has exited", func() error {
		if node.IsRunning() {
			return fmt.Errorf("%s is running", node.Name)
		}
		return nil
	})
}
