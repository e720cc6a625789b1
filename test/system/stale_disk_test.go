package system

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// requireRefusal runs a command that must fail with a message that contains expected.
func requireRefusal(t *testing.T, node *harness.Node, expected string, arguments ...string) {
	t.Helper()
	output, err := node.Run(arguments...)
	if err == nil || !strings.Contains(output+err.Error(), expected) {
		t.Fatalf("%v gave error %v, expected a failure that mentions %q:\n%s", arguments, err, expected, output)
	}
}

// waitForStatusText waits until the node's status contains each of the texts, and returns it.
func waitForStatusText(cluster *harness.Cluster, node *harness.Node, texts ...string) (output string) {
	cluster.WaitUntil(fmt.Sprintf("the status of %s mentions %q", node.Name, texts), func() error {
		var err error
		output, err = node.Run("status")
		if err == nil && slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(output, text) }) {
			err = errors.New(output)
		}
		return err
	})
	return output
}

func requireNoFollowerRead(t *testing.T, node *harness.Node) {
	t.Helper()
	for deadline := time.Now().Add(time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if readings, err := client.ReadReadings(node.URL, apiclient.Query{Selector: "power", IsFollower: true}); err == nil {
			t.Fatalf("%s answered a follower read with %d readings", node.Name, len(readings))
		}
	}
}

// The voter that joins later has never been polled by the rebuilt node.
func TestLaterVoterDetectsANodeOnItsFormerMachine(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{})
	moved, holder, replaced := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	requireWrite(t, holder, "", formatFleetLines(1), http.StatusNoContent)
	cluster.WaitUntilCaughtUp()
	formerMachine := moved.LeaveHost()
	moved.WipeDisk()
	moved.Start()
	waitUntilFullyReplicated(cluster)
	joined := cluster.AddNode()
	runUntilSuccess(cluster, holder, "node", "drain", replaced.Name)
	waitUntilFullyReplicated(cluster)
	replaced.Kill()
	joined.Kill()
	writeUntilAcknowledged(cluster, holder, "second", formatFleetLines(2))
	cluster.KillAll()
	moved.RestoreDisk(formerMachine)

	moved.Start()
	cluster.WaitUntil(moved.Name+" answers", func() error { _, err := moved.Status(); return err })
	requireNoFollowerRead(t, moved)
	joined.Start()
	waitForStatusText(cluster, joined, "wait for "+holder.Name)
	requireNoService(t, joined, moved)
	requireNoFollowerRead(t, moved)
	holder.Start()
	requireFleetValueOnAllNodes(cluster, 2)
}

func TestVouchIsRefusedForADiskFromAnotherMachine(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{})
	moved, dead, survivor := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	requireWrite(t, survivor, "", formatFleetLines(1), http.StatusNoContent)
	cluster.WaitUntilCaughtUp()
	dead.Kill()
	moved.LeaveHost()
	moved.Flags = []string{"--host", "second-machine"}
	for range 2 { // A start without a completed recovery does not record the machine.
		moved.Reboot()
		waitForStatusText(cluster, survivor, "last ran on another machine")
		requireRefusal(t, survivor, "last ran on another machine", "node", "vouch", moved.Name, "--confirm")
		requireRefusal(t, survivor, "last ran on another machine", "node", "vouch", "--all", "--confirm")
	}
	requireNoService(t, survivor, moved)

	dead.Start()
	waitUntilFullyReplicated(cluster)
	dead.Kill()
	moved.Reboot()
	runUntilSuccess(cluster, survivor, "node", "vouch", moved.Name, "--confirm")
	writeUntilAcknowledged(cluster, moved, "second", formatFleetLines(2))
	requireFleetValueOnAllNodes(cluster, 2)
}

func TestMajorityOfDisksBehindTheirWitnessesWaitsForOperator(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{})
	lagging := cluster.Nodes[2]
	requireWrite(t, lagging, "", formatFleetLines(1), http.StatusNoContent)
	requireFleetValueOnAllNodes(cluster, 1)
	lagging.Kill()
	diskCopies := []harness.DiskCopy{cluster.Nodes[0].CopyDisk(), cluster.Nodes[1].CopyDisk()}
	writeUntilAcknowledged(cluster, cluster.Nodes[0], "lost", formatFleetLines(2))
	cluster.KillAll()
	for index, diskCopy := range diskCopies {
		cluster.Nodes[index].RestoreDisk(diskCopy)
	}
	cluster.StartStoppedNodes()
	waitForStatusText(cluster, lagging, "majority has empty, old or damaged disks")
	for index := range diskCopies { // The evidence outlives the witness.
		cluster.Nodes[index].Reboot()
	}
	waitForStatusText(cluster, lagging, "3/3 nodes up", "majority has empty, old or damaged disks")
	requireNoService(t, cluster.Nodes...)
	requireRefusal(t, lagging, "is an old copy", "node", "vouch", cluster.Nodes[0].Name, "--confirm")
	_, err := lagging.Run("node", "force-recovery", "--confirm")
	requireNoError(t, err)
	waitUntilFullyReplicated(cluster)
	requireFleetValueOnAllNodes(cluster, 1)
}

// The founders return on disks from before the other nodes joined, while those are unreachable. No protocol prevents that.
func TestStaleSideOfASplitStops(t *testing.T) {
	t.Parallel()
	for name, drainCount := range map[string]int{"one founder is still a voter": 2, "no founder is a voter": 3} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			cluster := harness.Start(t, harness.Options{Proxies: true})
			founders := slices.Clone(cluster.Nodes)
			requireWrite(t, founders[0], "", formatFleetLines(1), http.StatusNoContent)
			cluster.KillAll()
			diskCopies := map[*harness.Node]harness.DiskCopy{}
			for _, founder := range founders {
				diskCopies[founder] = founder.CopyDisk()
			}
			cluster.StartStoppedNodes()
			var joined []*harness.Node
			for _, founder := range founders[:drainCount] {
				joined = append(joined, cluster.AddNode())
				runUntilSuccess(cluster, founders[2], "node", "drain", founder.Name)
			}
			waitUntilFullyReplicated(cluster)
			writeUntilAcknowledged(cluster, joined[0], "present", formatFleetLines(2))

			cluster.Partition(founders, joined)
			cluster.ResetConnections()
			for _, founder := range founders {
				founder.RestoreDisk(diskCopies[founder])
				founder.PowerOff()
			}
			cluster.StartStoppedNodes()
			for value := range 20 { // The stale side gets the longer log.
				writeUntilAcknowledged(cluster, founders[0], fmt.Sprint("stale", value), formatFleetLines(100+value))
			}
			for range 3 { // And the higher terms and map version.
				for _, founder := range founders {
					founder.Restart()
				}
				runUntilSuccess(cluster, founders[0], "retention", "set", "--readings", "forever", "--confirm")
			}

			cluster.Heal()
			for _, node := range cluster.Nodes {
				waitForStatusText(cluster, node, "Stale nodes, stopped after a split of the cluster: n1, n2, n3")
			}
			requireNoService(t, founders...)
			requireNoFollowerRead(t, founders[2])
			for _, node := range joined {
				cluster.WaitUntil(node.Name+" returns the present value", func() error { return checkFleetValue(node, false, 2) })
			}
			founders[2].Stop()
			founders[2].StartExpectingExit()
			cluster.WaitUntil("the stale directory is refused", func() error {
				if log := founders[2].ReadProcessLog(); founders[2].IsRunning() || !strings.Contains(log, "start it on an empty data directory") {
					return errors.New(log)
				}
				return nil
			})
			for _, founder := range founders {
				founder.WipeDisk()
				founder.Flags = []string{"--seeds", joined[0].PeerAddress}
			}
			cluster.StartStoppedNodes()
			writeUntilAcknowledged(cluster, founders[2], "rejoined", formatFleetLines(3))
			_, err := joined[0].Run("status", "--wait", "80s")
			requireNoError(t, err)
			requireFleetValueOnAllNodes(cluster, 3)
		})
	}
}

func TestSingleNodeBehindItsWitnessWaitsForOperator(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1})
	node := cluster.Nodes[0]
	requireWrite(t, node, "", formatFleetLines(1), http.StatusNoContent)
	diskCopy := node.CopyDisk()
	requireWrite(t, node, "", formatFleetLines(2), http.StatusNoContent)
	node.RestoreDisk(diskCopy)
	node.Start()
	waitForStatusText(cluster, node, "majority has empty, old or damaged disks")
	requireNoService(t, node)
	_, err := node.Run("node", "force-recovery", "--confirm")
	requireNoError(t, err)
	requireFleetValueOnAllNodes(cluster, 1)
	writeUntilAcknowledged(cluster, node, "after", formatFleetLines(3))
	_, err = node.Run("status", "--wait", "80s")
	requireNoError(t, err)
}
