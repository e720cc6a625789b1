package system

import (
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// The survivor acknowledges a write before the shard has regrown, and then loses its disk. The other two disks lack that write.
func TestKnownIssueWriteAfterAForcedRecoveryHasOneCopy(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 1})
	survivor, others := cluster.Nodes[0], cluster.Others(cluster.Nodes[0])
	writeUntilAcknowledged(cluster, survivor, "first", formatFleetLines(1))
	cluster.WaitUntilCaughtUp()
	for _, node := range others {
		node.Kill()
	}
	waitForListing(cluster, survivor, 2)
	requireCommand(t, survivor, "node", "force-recovery", "--confirm")
	writeUntilAcknowledged(cluster, survivor, "second", formatFleetLines(2))
	survivor.WipeDisk()
	for _, node := range others {
		node.Start()
	}
	cluster.WaitUntil("a leader read returns the first or the second write", func() error {
		if checkFleetValue(others[0], false, 2) == nil {
			return nil
		}
		return checkFleetValue(others[0], false, 1)
	})
	knownissue.ExpectFailure(t, checkFleetValue(others[0], false, 2))
}
