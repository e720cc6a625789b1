package system

import (
	"net/http"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/load"
)

func TestRetryNeverUndoesCorrection(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, newSingleShardOptions())
	first, second, third := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	requireWrite(t, first, "original", formatFleetLines(1), http.StatusNoContent)
	requireWrite(t, second, "", formatFleetLines(2), http.StatusNoContent)
	retryOnEachNode := func(event string) {
		t.Helper()
		t.Log("retry after", event)
		for _, node := range cluster.Nodes {
			if node.IsRunning() {
				writeUntilAcknowledged(cluster, node, "original", formatFleetLines(1))
				requireWrite(t, node, "original", formatFleetLines(3), http.StatusUnprocessableEntity)
				requireNoError(t, checkFleetValue(node, false, 2))
			}
		}
	}
	retryWithEachNodeDown := func(event string) {
		t.Helper()
		for _, node := range cluster.Nodes {
			node.Kill()
			retryOnEachNode(event + " and the loss of " + node.Name)
			node.Start()
			cluster.WaitUntilCaughtUp()
		}
	}
	retryOnEachNode("a correction")
	retryWithEachNodeDown("a correction")

	background := load.Start(load.Options{URLs: cluster.URLs()})
	defer background.Abort()
	waitForIncrease(cluster, third, compactionBytesMetric, 0)
	requireNoError(t, background.Finish(harness.Timeout))
	retryOnEachNode("a merge")

	cluster.KillAll()
	cluster.StartStoppedNodes()
	cluster.WaitUntilReady()
	retryOnEachNode("a restart of all nodes")

	for _, node := range cluster.Nodes {
		node.WipeDisk()
		node.Start()
		cluster.WaitUntilCaughtUp()
	}
	retryWithEachNodeDown("every replica was rebuilt from segments")
}

func TestEqualRequestsWithoutBatchIDAllApply(t *testing.T) {
	runInParallel(t)
	node := harness.Start(t, harness.Options{}).Nodes[0]
	for _, value := range []int{1, 2, 1} {
		requireWrite(t, node, "", formatFleetLines(value), http.StatusNoContent)
		requireNoError(t, checkFleetValue(node, false, int64(value)))
	}
}
