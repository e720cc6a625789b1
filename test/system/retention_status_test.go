package system

import (
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestStatusReportsSuspendedRetention(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 2, Shards: 1}) // Both logs have each committed entry.
	survivor, lost := cluster.Nodes[0], cluster.Nodes[1]
	writeUntilAcknowledged(cluster, survivor, "first", formatFleetLines(1))
	runUntilSuccess(cluster, survivor, "retention", "set", "--readings", "30d", "--confirm")
	lost.WipeDisk()
	waitForListing(cluster, survivor, 2)
	runUntilSuccess(cluster, survivor, "node", "force-recovery", "--confirm")
	lost.Start()
	joined := cluster.AddNode()
	waitUntilFullyReplicated(cluster)
	waitUntilStatusFails(cluster, joined, "retention set --confirm", "--check")
	runUntilSuccess(cluster, joined, "status", "--wait", "1ms") // As in a rolling restart.
	waitUntilStatusFails(cluster, joined, "retention set --confirm", "--check")
	runUntilSuccess(cluster, survivor, "retention", "set", "--confirm")
	runUntilSuccess(cluster, joined, "status", "--check")
}
