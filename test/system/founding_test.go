package system

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// listGroupNodes returns the nodes that hold a replica of group, and the other nodes.
func listGroupNodes(cluster *harness.Cluster, group harness.ShardStatus) (members, others []*harness.Node) {
	for _, replica := range group.Replicas {
		members = append(members, cluster.Node(replica.Node))
	}
	return members, slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *harness.Node) bool { return slices.Contains(members, node) })
}

// replaceDisks restarts the nodes on empty disks, without their witnesses.
func replaceDisks(nodes ...*harness.Node) {
	for _, node := range nodes {
		node.PowerOff()
	}
	for _, node := range nodes {
		node.WipeDisk()
		node.Start()
	}
}

// requireLaterWrites defines the series in reverse through one node, and then writes through another that has cached their former IDs.
func requireLaterWrites(t *testing.T, cluster *harness.Cluster, uncached, cached *harness.Node, round int) {
	t.Helper()
	var lines []string
	for turbine := range turbineCount {
		lines = append(lines, fmt.Sprintf("fleet,site=test,turbine=t%d power=%di 1700000000000000000\n", turbine, round*turbineCount+turbine))
	}
	reversed := slices.Collect(strings.Lines(formatFleetLines(-1)))
	slices.Reverse(reversed)
	writeUntilAcknowledged(cluster, uncached, fmt.Sprint("reversed-", round), strings.Join(reversed, ""))
	writeUntilAcknowledged(cluster, cached, fmt.Sprint("cached-", round), strings.Join(lines, ""))
	for turbine := 0; turbine < turbineCount; turbine += 9 {
		query := apiclient.Query{Selector: fmt.Sprintf(`power{turbine="t%d"}`, turbine)}
		var readings []apiclient.Reading
		cluster.WaitUntil("the turbine can be read", func() (err error) {
			readings, err = client.ReadReadings(cached.URL, query)
			return err
		})
		if expected := int64(round*turbineCount + turbine); len(readings) != 1 || readings[0].Value != expected {
			t.Fatalf("turbine t%d has readings %+v, expected one of value %d", turbine, readings, expected)
		}
	}
}

func forceRecoveryOf(cluster *harness.Cluster, node *harness.Node, shard string) {
	cluster.WaitUntil("a forced recovery covers shard "+shard, func() error {
		output, err := node.Run("node", "force-recovery", "--confirm")
		if err == nil && !strings.Contains(output, "shard "+shard+": keeps") {
			err = fmt.Errorf("the output lacks the shard:\n%s", output)
		}
		return err
	})
}

// The second loss hits replicas that are no founders, so their nodes do not recreate them.
func TestEmptiedShardWaitsForForcedRecoveryTwice(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 7, Shards: 1})
	status, err := cluster.Nodes[0].Status()
	requireNoError(t, err)
	members, others := listGroupNodes(cluster, status.Shards[0])
	gateway := others[0]
	requireWrite(t, gateway, "", formatFleetLines(1), http.StatusNoContent)
	replaceDisks(members...)
	waitForStatusText(cluster, gateway, "7/7 nodes up", "majority has empty, old or damaged disks")
	requireWrite(t, gateway, "", formatFleetLines(2), http.StatusServiceUnavailable)
	forceRecoveryOf(cluster, gateway, "0")
	requireLaterWrites(t, cluster, members[1], gateway, 1)

	waitUntilFullyReplicated(cluster)
	status, err = gateway.Status()
	requireNoError(t, err)
	members, others = listGroupNodes(cluster, status.Shards[0])
	gateway = others[0]
	writeUntilAcknowledged(cluster, gateway, "between", formatFleetLines(3))
	replaceDisks(members...)
	waitForStatusText(cluster, gateway, "7/7 nodes up")
	forceRecoveryOf(cluster, gateway, "0")
	requireLaterWrites(t, cluster, members[1], gateway, 2)
}

// All seeds lose their disks. Only the node that has joined them knows the cluster.
func TestEmptiedSeedsWaitForForcedRecovery(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 2})
	seeds := slices.Clone(cluster.Nodes)
	joined := cluster.AddNode()
	waitUntilFullyReplicated(cluster)
	writeUntilAcknowledged(cluster, joined, "first", formatFleetLines(1))
	replaceDisks(seeds...)
	waitForStatusText(cluster, joined, "4/4 nodes up", "Groups without a leader")
	requireWrite(t, seeds[0], "", formatFleetLines(2), http.StatusServiceUnavailable)
	forceRecoveryOf(cluster, joined, "metadata")
	requireLaterWrites(t, cluster, seeds[0], joined, 1)
}

func TestOldDiskOfASingleNodeFormsNoSecondCluster(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 2, Flags: []string{"--heal-delay", "2s"}})
	founder := cluster.Nodes[0]
	requireWrite(t, founder, "", formatFleetLines(1), http.StatusNoContent)
	diskCopy := founder.CopyDisk()
	for range 3 {
		cluster.AddNode()
	}
	present := cluster.Nodes[1]
	waitUntilFullyReplicated(cluster)
	// Healing needs the metadata group, which must outlive the founder.
	cluster.WaitUntil("the metadata group has three voters", func() error {
		status, err := present.Status()
		voterCount := 0
		for _, replica := range status.Metadata.Replicas {
			if replica.State == "leader" || replica.State == "follower" {
				voterCount++
			}
		}
		if err == nil && (voterCount < 3 || status.Metadata.Leader == "" || status.Metadata.MovingTo != "") {
			return fmt.Errorf("its status is %+v", status.Metadata)
		}
		return err
	})
	founder.PowerOff()
	writeUntilAcknowledged(cluster, present, "second", formatFleetLines(2))
	cluster.WaitUntil("the founder is in no group", func() error {
		status, err := present.Status()
		for _, group := range append(status.Shards, status.Metadata) {
			if members, _ := listGroupNodes(cluster, group); slices.Contains(members, founder) {
				return fmt.Errorf("group %d has a replica on %s", group.ID, founder.Name)
			}
		}
		return err
	})
	requireOldDiskRejoins(t, cluster, diskCopy)
}

// The founder is lost while every group has two voters, so that nothing can replace it.
func TestOldDiskOfASingleNodeFormsNoSecondClusterBesideOneVoter(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 2, Flags: []string{"--heal-delay", "2s"}})
	founder := cluster.Nodes[0]
	requireWrite(t, founder, "", formatFleetLines(1), http.StatusNoContent)
	diskCopy := founder.CopyDisk()
	cluster.AddNode()
	cluster.WaitUntil("every group has two voters", func() error {
		status, err := founder.Status()
		for _, group := range append(status.Shards, status.Metadata) {
			if err == nil && (len(group.Replicas) != 2 || group.MovingTo != "") {
				return fmt.Errorf("a group has the status %+v", group)
			}
		}
		return err
	})
	writeUntilAcknowledged(cluster, founder, "second", formatFleetLines(2))
	founder.PowerOff()
	requireOldDiskRejoins(t, cluster, diskCopy)
}

// requireOldDiskRejoins starts the first node on diskCopy, and requires that it continues from the acknowledged value 2.
func requireOldDiskRejoins(t *testing.T, cluster *harness.Cluster, diskCopy harness.DiskCopy) {
	founder, present := cluster.Nodes[0], cluster.Nodes[1]
	founder.RestoreDisk(diskCopy)
	founder.Start()
	cluster.WaitUntil("the founder answers a leader read", func() error {
		readings, err := client.ReadReadings(founder.URL, apiclient.Query{Selector: `power{turbine="t0"}`})
		if err == nil && (len(readings) != 1 || readings[0].Value != int64(2)) {
			t.Fatalf("%s returned %+v, expected the acknowledged value 2", founder.Name, readings)
		}
		return err
	})
	writeUntilAcknowledged(cluster, founder, "third", formatFleetLines(3))
	requireNoError(t, checkFleetValue(present, false, 3))
}
