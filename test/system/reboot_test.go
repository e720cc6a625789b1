package system

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestCleanRebootsBesideADeadPeerNeedNoOperator(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{})
	first, second, dead := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	requireWrite(t, first, "", formatFleetLines(0), http.StatusNoContent)
	cluster.WaitUntilCaughtUp()
	dead.Kill()
	for round, node := range []*harness.Node{first, second, first} {
		node.Stop()
		if round == 2 {
			node.Flags = []string{"--host", "second-machine"}
		}
		node.Reboot()
		writeUntilAcknowledged(cluster, node, "", formatFleetLines(round+1))
		requireFleetValueOnAllNodes(cluster, int64(round+1))
		cluster.WaitUntilReady()
	}
}

// In a cluster of ten nodes, the metadata group has five voters.
func TestCleanRebootsBesideADeadMetadataVoterNeedNoOperator(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 10, Shards: 3, MemoryLimit: "128MiB"})
	_, err := cluster.Nodes[0].Run("status", "--wait", "80s")
	requireNoError(t, err)
	status, err := cluster.Nodes[0].Status()
	requireNoError(t, err)
	var voters []*harness.Node
	for _, replica := range status.Metadata.Replicas {
		voters = append(voters, cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *harness.Node) bool { return node.Name == replica.Node })])
	}
	if len(voters) != 5 {
		t.Fatalf("the metadata group has replicas %+v, expected five", status.Metadata.Replicas)
	}
	voters[4].Kill()
	for _, node := range voters[:3] { // Without tokens, the second reboot would cost the majority.
		node.Stop()
		node.Reboot()
		cluster.WaitUntilReady()
		runUntilSuccess(cluster, node, "retention", "set", "--readings", "forever", "--confirm")
	}
}

// A copy of the disk holds the token too. It must not count once the node has run again, even with its witness.
func TestShutdownTokenIsRedeemedOnce(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{})
	holder, restarted, lagging := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	requireWrite(t, holder, "", formatFleetLines(1), http.StatusNoContent)
	cluster.WaitUntilCaughtUp()
	lagging.Kill()
	restarted.Stop()
	diskCopy := restarted.CopyDisk()
	holder.Kill()
	lagging.Start()
	restarted.Start()
	waitForStatusText(cluster, lagging, "wait for "+holder.Name, "shutdown token")
	requireNoService(t, lagging, restarted)
	requireRefusal(t, lagging, "shutdown token", "node", "vouch", restarted.Name, "--confirm")

	lagging.Kill()
	holder.Start()
	writeUntilAcknowledged(cluster, holder, "second", formatFleetLines(2))
	cluster.WaitUntilReady()
	restarted.RestoreDisk(diskCopy)
	restarted.Reboot()
	waitForStatusText(cluster, holder, "wait for "+lagging.Name)
	requireNoService(t, holder, restarted)
	lagging.Start()
	requireFleetValueOnAllNodes(cluster, 2)
}

func TestOneVouchRestoresServiceAfterAPowerLoss(t *testing.T) {
	runInParallel(t)
	cluster := harness.New(t, harness.Options{Nodes: 12, Shards: 24, MemoryLimit: "128MiB"})
	for index, node := range cluster.Nodes {
		node.Flags = []string{"--zone", string(rune('a' + index/4))}
	}
	cluster.StartStoppedNodes()
	observer := cluster.Nodes[0]
	_, err := observer.Run("status", "--wait", "80s")
	requireNoError(t, err)
	writeUntilAcknowledged(cluster, observer, "first", formatFleetLines(1))
	cluster.KillAll()
	for _, node := range cluster.Nodes[:9] { // The missing nodes share a zone, so every group keeps its majority.
		node.Reboot()
	}
	output := waitForStatusText(cluster, observer, "9/12 nodes up", "node vouch --all", "unknown number of series")
	if strings.Index(output, "vouch --all") > strings.Index(output, "force-recovery") {
		t.Errorf("status names force-recovery first:\n%s", output)
	}
	requireRefusal(t, observer, "the cluster is unavailable", "status", "--allow-degraded")
	requireRefusal(t, observer, "You affirm", "node", "vouch", "--all")
	requireNoService(t, observer)
	requireUnknownFigures(t, observer)

	_, err = observer.Run("node", "vouch", "--all", "--confirm")
	requireNoError(t, err)
	_, err = observer.Run("status", "--allow-degraded", "--wait", "80s")
	requireNoError(t, err)
	requireRefusal(t, observer, "the cluster is degraded", "status", "--check")
	writeUntilAcknowledged(cluster, observer, "second", formatFleetLines(2))
	requireFleetValueOnAllNodes(cluster, 2)
}

// requireUnknownFigures requires the JSON status of a cluster without leaders.
func requireUnknownFigures(t *testing.T, node *harness.Node) {
	t.Helper()
	output, err := node.Run("status", "--json")
	requireNoError(t, err)
	var status struct {
		Health   string
		Problems []struct{ Severity, Condition, Remedy string }
		Shards   []struct {
			SeriesCount *int64 `json:"series_count"`
			Replicas    []struct{ Lag *uint64 }
		}
	}
	requireNoError(t, json.Unmarshal([]byte(output), &status))
	if shard := status.Shards[0]; status.Health != "unavailable" || len(status.Problems) == 0 || shard.SeriesCount != nil || shard.Replicas[0].Lag != nil {
		t.Errorf("expected an unavailable cluster with problems and unknown figures:\n%.2000s", output)
	}
}
