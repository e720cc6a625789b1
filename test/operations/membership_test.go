package operations_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/replication/wal/waltest"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestGrowAndShrinkWithoutFailedWrite(t *testing.T) {
	cluster := harness.New(t, harness.Options{Shards: 12})
	founders := slices.Clone(cluster.Nodes)
	for _, node := range founders {
		node.StartExpectingExit()
	}
	cluster.WaitUntilReady()
	requireFailure(t, founders[0], "add a node first", "node", "drain", "n1")
	writeBatch(t, cluster, founders[0], 0)
	survivor := cluster.AddNode()
	cluster.WaitUntilReady()
	writer := startStrictWriter(t, survivor.URL)
	cluster.AddNode()
	cluster.AddNode()
	waitUntilBalanced(cluster, survivor, 6)
	moveCount := 0
	for _, node := range cluster.Nodes {
		moveCount += strings.Count(node.ReadLog(), "group changed")
	}
	// Filling n4, and then n5 and n6, takes at most 9 + 12 moves.
	if moveCount < 12 || moveCount > 30 {
		t.Errorf("growing took %d moves, expected about 21", moveCount)
	}

	// Removing every founder also moves the whole metadata group.
	requireSuccess(t, survivor, "node", "drain", "n1")
	for _, node := range founders {
		requireSuccess(t, node, "node", "remove", node.Name)
		waitUntilExited(t, cluster, node)
		if !node.ExitState().Success() {
			t.Fatalf("removed node %s ended with %v", node.Name, node.ExitState())
		}
	}
	waitUntilBalanced(cluster, survivor, 3)
	writer.finishAndCheck(survivor)

	// No seed remains, and the nodes need none to restart.
	for _, node := range cluster.Nodes[3:] {
		node.Reboot()
	}
	cluster.WaitUntilReady()
	requireBatches(t, survivor, writer.batchCount)
}

func TestRollingRestartWithoutFailedWrite(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Shards: 12})
	client := cluster.AddNode()
	waitUntilBalanced(cluster, client, 4)
	writer := startStrictWriter(t, client.URL)
	for _, node := range cluster.Others(client) {
		node.Stop()
		node.Start()
		cluster.WaitUntilCaughtUp()
	}
	writer.finishAndCheck(client)
}

func TestDeadNodeIsRebuiltAndMayReturn(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Nodes: 4, Flags: []string{"--heal-delay", "1s"}})
	failedNode, client := cluster.Nodes[0], cluster.Nodes[3]
	writer := startStrictWriter(t, client.URL)
	failedNode.Kill()
	waitForStatus(cluster, client, "the replicas are rebuilt", func(status clusterstatus.Status) error { return checkRebuilt(status, failedNode.Name) })
	// The node returns with replicas that are no longer members, drops them, and receives new ones.
	failedNode.Start()
	waitUntilBalanced(cluster, client, 4)
	cluster.WaitUntilReady()

	// Its new replicas are not founding members, and survive a lost disk too.
	failedNode.WipeDisk()
	failedNode.Start()
	cluster.WaitUntilReady()
	waitUntilBalanced(cluster, client, 4)
	writer.finishAndCheck(failedNode)
}

func TestRemovedNodeIsRefusedAndJoinsAgainWhenEmpty(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Nodes: 4})
	failedNode, client := cluster.Nodes[1], cluster.Nodes[3]
	writer := startStrictWriter(t, client.URL)
	failedNode.Kill()
	requireSuccess(t, client, "node", "remove", failedNode.Name)
	waitUntilBalanced(cluster, client, 3)
	failedNode.StartExpectingExit()
	waitUntilExited(t, cluster, failedNode)
	if !strings.Contains(failedNode.ReadLog(), "was removed from the cluster") {
		t.Fatalf("log of the removed node:\n%s", failedNode.ReadLog())
	}
	failedNode.WipeDisk()
	failedNode.Start()
	waitUntilBalanced(cluster, client, 4)
	writer.finishAndCheck(failedNode)
}

func TestMovesResumeAfterControllerAndTargetFail(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Shards: 48})
	for sequence := range 20 {
		writeBatch(t, cluster, cluster.Nodes[0], sequence)
	}
	targets := []*harness.Node{cluster.AddNode(), cluster.AddNode(), cluster.AddNode()}
	for round := range 3 {
		status := waitForStatus(cluster, cluster.Nodes[0], "a move is in progress", func(status clusterstatus.Status) error {
			if status.Metadata.Leader == "" || !slices.ContainsFunc(status.Shards, func(shard clusterstatus.ShardStatus) bool { return shard.MovingTo != "" }) {
				return errors.New("no controller or no move")
			}
			return nil
		})
		controller := cluster.Node(status.Metadata.Leader)
		controller.Kill()
		if round == 0 {
			targets[0].WipeDisk()
		}
		cluster.StartStoppedNodes()
	}
	waitUntilBalanced(cluster, cluster.Nodes[0], 6)
	cluster.WaitUntilReady()
	requireBatches(t, targets[0], 20)
	requireSuccess(t, targets[0], "verify")
}

func TestDataPathWorksWithoutMetadataGroup(t *testing.T) {
	// With 6 nodes, the single shard is on n1 to n3, and the metadata group on n4 to n6.
	cluster := harness.Start(t, harness.Options{Nodes: 6, Shards: 1})
	for _, node := range cluster.Nodes[3:] {
		node.Kill()
	}
	waitForStatus(cluster, cluster.Nodes[0], "the metadata group is down", func(status clusterstatus.Status) error {
		if slices.ContainsFunc(status.Metadata.Replicas, func(replica clusterstatus.ReplicaStatus) bool { return replica.State != clusterstatus.ReplicaDown }) {
			return fmt.Errorf("metadata group %+v", status.Metadata)
		}
		return nil
	})
	writeBatch(t, cluster, cluster.Nodes[0], 0)
	leader := cluster.FindLeader(0)
	leader.Kill()
	writeBatch(t, cluster, cluster.Others(leader)[0], 1)
	leader.Start()
	cluster.WaitUntilReady()
	writeBatch(t, cluster, leader, 2)
	requireBatches(t, leader, 3)

	// A node moves to another address, and its vote is needed.
	moved := cluster.Nodes[1]
	moved.Stop()
	moveToNewPeerAddress(cluster, moved)
	cluster.Nodes[2].Kill()
	writeBatch(t, cluster, moved, 3)
	requireBatches(t, cluster.Nodes[0], 4)

	cluster.StartStoppedNodes()
	waitForStatus(cluster, cluster.Nodes[5], "the map has the new address", func(status clusterstatus.Status) error {
		if actual := status.Nodes[1].PeerAddress; actual != moved.Flags[1] {
			return fmt.Errorf("peer address is %s", actual)
		}
		return nil
	})
}

// moveToNewPeerAddress starts a stopped node on another port.
func moveToNewPeerAddress(cluster *harness.Cluster, node *harness.Node) {
	node.Flags = []string{"--peer-address", cluster.AllocateAddress()}
	node.Start()
}

func TestVouchEndsWaitForDeadPeer(t *testing.T) {
	cluster := harness.Start(t, harness.Options{})
	rebooted, client := cluster.Nodes[1], cluster.Nodes[0]
	writeBatch(t, cluster, client, 0)
	cluster.WaitUntilCaughtUp()
	cluster.Nodes[2].Kill()
	rebooted.Reboot()
	cluster.WaitUntil("status names the peer and the remedy", func() error {
		if output := requireSuccess(t, client, "status"); !strings.Contains(output, "wait for n3") || !strings.Contains(output, "sensorlog node vouch n2") {
			return errors.New(output)
		}
		return nil
	})
	requireFailure(t, client, "--confirm", "node", "vouch", "n2")
	if rebooted.CheckReady() == nil {
		t.Fatal("n2 is ready before the operator has vouched for it")
	}
	requireSuccess(t, client, "node", "vouch", "n2", "--confirm")
	writeBatch(t, cluster, rebooted, 1)
	requireBatches(t, client, 2)
	requireFailure(t, client, "could not be compared", "verify", "--shard", "0")
}

func TestForcedRecoveryAfterLostMajority(t *testing.T) {
	cluster := harness.Start(t, harness.Options{})
	survivor := cluster.Nodes[2]
	writeBatch(t, cluster, survivor, 0)
	cluster.WaitUntilCaughtUp()
	if output := requireSuccess(t, survivor, "node", "force-recovery", "--confirm"); !strings.Contains(output, "No shard") {
		t.Fatalf("output on a healthy cluster: %s", output)
	}
	cluster.Nodes[0].Kill()
	cluster.Nodes[1].Kill()
	waitForStatus(cluster, survivor, "no group has a leader", func(status clusterstatus.Status) error {
		if status.CountLeaders() > 0 || status.Metadata.Leader != "" {
			return errors.New(status.Summarize())
		}
		return nil
	})
	requireFailure(t, survivor, "is lost, even if it was acknowledged", "node", "force-recovery")
	requireSuccess(t, survivor, "node", "force-recovery", "--confirm")
	writeBatch(t, cluster, survivor, 1)
	waitForStatus(cluster, survivor, "the map shows the recovery", func(status clusterstatus.Status) error {
		if expected := uint64(1 + len(status.ListGroups())); status.MapVersion < expected {
			return fmt.Errorf("map version is %d, expected %d", status.MapVersion, expected)
		}
		return nil
	})
	// Against the advice, both given-up nodes return with their disks, and elect leaders of the old epoch.
	cluster.StartStoppedNodes()
	waitForStatus(cluster, survivor, "the replicas are rebuilt", func(status clusterstatus.Status) error { return checkRebuilt(status, "") })
	cluster.WaitUntilReady()
	survivor.Kill()
	writeBatch(t, cluster, cluster.Nodes[0], 2)
	requireBatches(t, cluster.Nodes[1], 3)
}

func TestUnusableDirectoriesAndAddressesAreRefused(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 2})
	node := cluster.Nodes[0]
	requireRefusal := func(expected string, flags ...string) {
		t.Helper()
		requireFailure(t, node, expected, append([]string{
			"server", "--name", node.Name, "--data-dir", node.DataDirectory, "--witness-dir", waltest.MakeWitnessDirectory(t),
			"--peer-address", node.PeerAddress, "--http-address", strings.TrimPrefix(node.URL, "http://"), "--seeds", node.PeerAddress,
		}, flags...)...)
	}
	requireRefusal(fmt.Sprintf("%s is in use by process %d", node.DataDirectory, node.PID()))
	requireRefusal("or --insecure to allow that", "--http-address", strings.Replace(node.PeerAddress, strings.Split(node.PeerAddress, ":")[0], "0.0.0.0", 1))
	node.Stop()
	requireRefusal(node.DataDirectory+` belongs to node "n1"`, "--name", "other")
	requireRefusal("--shards is 3", "--shards", "3")
	requireRefusal("is inside data directory", "--witness-dir", filepath.Join(node.DataDirectory, "witness"))
	requireRefusal("is not on tmpfs", "--witness-dir", ".") // The source tree; the temporary directory may be in memory.
	if err := errors.Join(os.Remove(filepath.Join(node.DataDirectory, "identity")), os.Remove(filepath.Join(node.DataDirectory, "cluster-map"))); err != nil {
		t.Fatal(err)
	}
	requireRefusal("holds replica data but no identity")
}
