package system

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// stopMetadataMajority kills a majority of the metadata group that leaves every data shard its own.
func stopMetadataMajority(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	status := readJSON[clusterstatus.Status](t, cluster.Nodes[0], "/api/v1/cluster")
	hasStoppedReplica := func(shard clusterstatus.ShardStatus) bool {
		return slices.ContainsFunc(shard.Replicas, func(replica clusterstatus.ReplicaStatus) bool { return !cluster.Node(replica.Node).IsRunning() })
	}
	remainingCount := len(status.Metadata.Replicas)/2 + 1
	for _, member := range status.Metadata.Replicas {
		isNeeded := slices.ContainsFunc(status.Shards, func(shard clusterstatus.ShardStatus) bool {
			return hasStoppedReplica(shard) && slices.ContainsFunc(shard.Replicas, func(replica clusterstatus.ReplicaStatus) bool { return replica.Node == member.Node })
		})
		if remainingCount > 0 && !isNeeded {
			cluster.Node(member.Node).Kill()
			remainingCount--
		}
	}
	if remainingCount > 0 {
		t.Fatalf("no majority of the metadata group can be stopped alone: %+v", status)
	}
}

// TestRelaysServeKnownTurbinesWithoutTheDirectory has more than 16 nodes, so that lookups go through relays. It repeats no read.
func TestRelaysServeKnownTurbinesWithoutTheDirectory(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 17, Shards: 2, Flags: []string{"--group-size", "4"}})
	writeUntilAcknowledged(cluster, cluster.Nodes[0], "first", formatFarmLines("north", 0, 8, 1))
	stopMetadataMajority(t, cluster)
	running := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *harness.Node) bool { return !node.IsRunning() })
	for _, node := range running[len(running)-3:] {
		node.Restart()
		cluster.WaitUntil(node.Name+" is ready", node.CheckReady)
		for selector, expectedCount := range map[string]int{`{turbine="t7"}`: 1, `{farm="north"}`: 8, `{turbine="t8"}`: 0} {
			readings, err := client.ReadReadings(node.URL, apiclient.Query{Selector: selector})
			if err != nil || len(readings) != expectedCount {
				t.Errorf("%s returned %d readings and error %v for %s, expected %d readings", node.Name, len(readings), err, selector, expectedCount)
			}
		}
		writeUntilAcknowledged(cluster, node, node.Name, formatFarmLines("north", 0, 8, 1))
	}
}

// TestNewFarmsAvoidAShardWithoutAMajority stops the least loaded shard, which alone is on the last three nodes.
func TestNewFarmsAvoidAShardWithoutAMajority(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 9, Shards: 4})
	first := cluster.Nodes[0]
	writeUntilAcknowledged(cluster, first, "known", formatFarmLines("north", 0, 4, 1)+formatFarmLines("south", 4, 8, 1))
	cluster.Nodes[7].Kill()
	cluster.Nodes[8].Kill()
	cluster.WaitUntil("the directory avoids shard 2", func() error {
		if !slices.ContainsFunc(cluster.Nodes, func(node *harness.Node) bool { return strings.Contains(node.ReadLog(), "shards=[2]") }) {
			return errors.New("no node has logged that")
		}
		return nil
	})
	var body string
	for farm := range 8 {
		body += formatFarmLines(fmt.Sprint("f", farm), 8+farm, 9+farm, 1)
	}
	writeUntilAcknowledged(cluster, first, "new", body)
	requireValues(t, cluster, first, `{farm=~"f0|f1|f2|f3|f4|f5|f6|f7"}`, 8, 1)
}
