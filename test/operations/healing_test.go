package operations_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestStalledMoveIsCanceledAndRetried(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Shards: 12, Proxies: true, Flags: []string{"--heal-delay", "1s"}})
	founders := slices.Clone(cluster.Nodes)
	writer := startStrictWriter(t, founders[0].URL)
	target := cluster.AddNode()
	waitUntilBalanced(cluster, founders[0], 4)
	requireSuccess(t, founders[0], "node", "drain", target.Name)
	status := waitForStatus(cluster, founders[0], "the new node is empty", func(status clusterstatus.Status) error { return checkRebuilt(status, target.Name) })
	// The target answers the controller, and no other leader.
	controller := cluster.Node(status.Metadata.Leader)
	cluster.Partition([]*harness.Node{target}, slices.DeleteFunc(slices.Clone(founders), func(node *harness.Node) bool { return node == controller }))
	requireSuccess(t, controller, "node", "activate", target.Name)
	cluster.WaitUntil("a stalled move is canceled", func() error {
		if !slices.ContainsFunc(founders, func(node *harness.Node) bool { return strings.Contains(node.ReadLog(), "is_stalled=true") }) {
			return errors.New("no founder has logged it")
		}
		return nil
	})
	cluster.Heal()
	waitUntilBalanced(cluster, controller, 4)
	writer.finishAndCheck(target)
}

func TestDrainFinishesWhileAnotherVoterIsDead(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Nodes: 5, Shards: 12, Flags: []string{"--heal-delay", "3s"}})
	drained, dead, client := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[4]
	writer := startStrictWriter(t, client.URL)
	dead.Kill()
	cluster.WaitUntil("the drain is accepted", func() error {
		_, err := client.Run("node", "drain", drained.Name)
		return err
	})
	waitForStatus(cluster, client, "both nodes hold no replica", func(status clusterstatus.Status) error {
		return errors.Join(checkRebuilt(status, drained.Name), checkRebuilt(status, dead.Name))
	})
	writer.finishAndCheck(client)
}

func TestNearlyFullNodeMovesItsReplicasAndReceivesThemAgain(t *testing.T) {
	cluster := harness.New(t, harness.Options{Nodes: 4, Shards: 12, Flags: []string{"--heal-delay", "1s"}})
	small, client := cluster.Nodes[0], cluster.Nodes[3]
	if err := errors.Join(os.MkdirAll(small.DataDirectory, 0o700), syscall.Mount("tmpfs", small.DataDirectory, "tmpfs", 0, "size=640m")); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(small.DataDirectory, syscall.MNT_DETACH) })
	cluster.StartStoppedNodes()
	waitUntilBalanced(cluster, client, 4)
	writer := startStrictWriter(t, client.URL)
	fillerPath := filepath.Join(small.DataDirectory, "filler")
	if err := os.WriteFile(fillerPath, make([]byte, 384<<20), 0o600); err != nil {
		t.Fatal(err)
	}
	waitForStatus(cluster, client, "the nearly full node holds no replica", func(status clusterstatus.Status) error { return checkRebuilt(status, small.Name) })
	if err := os.Remove(fillerPath); err != nil {
		t.Fatal(err)
	}
	waitUntilBalanced(cluster, client, 4)
	writer.finishAndCheck(small)
}

func TestNodeWithMoreCoresReceivesMoreReplicas(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("the test needs 2 cores")
	}
	cluster := harness.New(t, harness.Options{Nodes: 5, Shards: 12})
	cluster.Nodes[0].Start("GOMAXPROCS=2")
	for _, node := range cluster.Nodes[1:] {
		node.Start("GOMAXPROCS=1")
	}
	waitForStatus(cluster, cluster.Nodes[0], "replicas follow cores", func(status clusterstatus.Status) error {
		if len(status.Nodes) != 5 || status.Nodes[0].ReplicaCount < 11 {
			return fmt.Errorf("nodes %+v, expected a third of the 36 replicas on the first", status.Nodes)
		}
		return checkRebuilt(status, "")
	})
}
