package system

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func runUntilSuccess(cluster *harness.Cluster, node *harness.Node, arguments ...string) {
	cluster.WaitUntil(fmt.Sprintf("%v succeeds", arguments), func() error {
		_, err := node.Run(arguments...)
		return err
	})
}

func isDrainedWithin(observer, drained *harness.Node, timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		status, _ := observer.Status() // A failed request lists no node.
		for _, node := range status.Nodes {
			if node.Name == drained.Name && node.State == "drained" {
				return true
			}
		}
	}
	return false
}

// TestOldDisksFromBeforeAMoveFormNoMajority returns a removed replica and a current voter
// on disks from before the move. With the third founder, which missed the move, they
// form the former membership, of which no member knows of the later writes.
func TestOldDisksFromBeforeAMoveFormNoMajority(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		moveCount int
		// isRebooted removes the witnesses, and areSparesDown stops the new voters while the old disks return.
		isRebooted, areSparesDown bool
	}{{1, false, false}, {1, true, false}, {2, true, false}, {1, false, true}, {2, true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runInParallel(t)
			cluster := harness.Start(t, harness.Options{})
			voter, removed, lagging := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
			founders, spares := slices.Clone(cluster.Nodes), []*harness.Node{cluster.AddNode(), cluster.AddNode()}
			for _, spare := range spares {
				runUntilSuccess(cluster, voter, "node", "drain", spare.Name)
			}
			writeUntilAcknowledged(cluster, voter, "first", formatFleetLines(1))
			waitUntilFullyReplicated(cluster)
			lagging.Kill()
			diskCopies := map[*harness.Node]harness.DiskCopy{voter: voter.CopyDisk(), removed: removed.CopyDisk()}

			for _, spare := range spares {
				runUntilSuccess(cluster, voter, "node", "activate", spare.Name)
			}
			if test.moveCount == 2 {
				runUntilSuccess(cluster, voter, "node", "drain", lagging.Name)
			}
			runUntilSuccess(cluster, voter, "node", "drain", removed.Name, "--no-wait")
			// The cluster may postpone the removal until the lagging voter has learned of the move.
			if test.moveCount == 1 && !isDrainedWithin(voter, removed, 8*time.Second) {
				lagging.Start()
			}
			runUntilSuccess(cluster, voter, "node", "drain", removed.Name)
			lagging.Kill()
			writeUntilAcknowledged(cluster, voter, "second", formatFleetLines(2))

			if test.areSparesDown {
				cluster.KillAll()
			}
			for node, diskCopy := range diskCopies {
				node.RestoreDisk(diskCopy)
				if test.isRebooted {
					node.PowerOff()
				}
			}
			for _, founder := range founders {
				founder.Start()
			}
			for deadline := time.Now().Add(6 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				for _, founder := range founders {
					if err := checkFleetValue(founder, false, 2); err != nil && !errors.Is(err, apiclient.ErrUnavailable) {
						t.Fatal(err)
					}
				}
			}
			if client.Write(lagging.URL, apiclient.WriteRequest{Body: []byte(formatFleetLines(3)), BatchID: "third"}).Status != http.StatusNoContent {
				cluster.StartStoppedNodes()
				writeUntilAcknowledged(cluster, lagging, "third", formatFleetLines(3))
			}
			cluster.StartStoppedNodes()
			requireFleetValueOnAllNodes(cluster, 3)
		})
	}
}
