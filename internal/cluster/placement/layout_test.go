package placement_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement/placementtest"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// measureSpread returns the differences between the greatest and least replica
// and preferred leader counts of the given nodes.
func measureSpread(m *clustermap.Map, nodes []topology.NodeID) (replicaSpread, leaderSpread int) {
	replicaCounts := map[topology.NodeID]int{}
	leaderCounts := map[topology.NodeID]int{}
	for _, id := range nodes {
		replicaCounts[id] = 0
		leaderCounts[id] = 0
	}
	for _, group := range m.Groups[:m.ShardCount] {
		leaderCounts[group.Replicas[0].Node()]++
		for _, id := range group.Replicas {
			replicaCounts[id.Node()]++
		}
	}
	computeSpread := func(counts map[topology.NodeID]int) int {
		sorted := slices.Sorted(maps.Values(counts))
		return sorted[len(sorted)-1] - sorted[0]
	}
	return computeSpread(replicaCounts), computeSpread(leaderCounts)
}

func requireSeparateDomains(t *testing.T, m *clustermap.Map, expectedZoneCount int) {
	t.Helper()
	for _, group := range m.Groups[:m.ShardCount] {
		zones := map[string]bool{}
		hosts := map[string]bool{}
		for _, id := range group.Replicas {
			zones[m.Node(id.Node()).Zone] = true
			hosts[m.Node(id.Node()).Host] = true
		}
		if len(group.Replicas) != clustermap.ReplicationFactor || len(hosts) != clustermap.ReplicationFactor || len(zones) != expectedZoneCount {
			t.Fatalf("shard %d has replicas %v on %d hosts in %d zones, expected %d zones", group.Shard, group.Replicas, len(hosts), len(zones), expectedZoneCount)
		}
	}
}

func TestFirstMapIsEvenAndSeparatesFailureDomains(t *testing.T) {
	for _, test := range []struct{ nodeCount, zoneCount, nodesPerHost, shardCount int }{
		{3, 1, 1, 120}, {3, 3, 1, 120}, {4, 1, 1, 120}, {5, 1, 1, 120}, {7, 1, 1, 120}, {6, 2, 1, 120}, {12, 3, 1, 120},
		{12, 1, 4, 120}, {48, 3, 2, 120}, {50, 5, 1, 120}, {360, 3, 1, 120}, {999, 3, 1, 1000}, {1000, 1, 1, 1000},
	} {
		m := placementtest.NewMap(test.nodeCount, test.zoneCount, test.nodesPerHost, test.shardCount)
		requireSeparateDomains(t, m, min(test.zoneCount, clustermap.ReplicationFactor))
		if replicaSpread, leaderSpread := measureSpread(m, m.ListNodeIDs()); replicaSpread > 1 || leaderSpread > 1 {
			t.Errorf("%+v: replica counts differ by %d and leader counts by %d, expected at most 1", test, replicaSpread, leaderSpread)
		}
	}
}

func TestFirstMapSpreadsLeadersOverZones(t *testing.T) {
	clusterMap := placementtest.NewMap(360, 3, 1, 120)
	leaderCounts := map[string]int{}
	for shard := range topology.ShardID(clusterMap.ShardCount) {
		leaderCounts[clusterMap.Node(clusterMap.Group(shard).Replicas[0].Node()).Zone]++
	}
	for zone, count := range leaderCounts {
		if count != 40 {
			t.Errorf("zone %q leads %d of 120 shards, expected 40", zone, count)
		}
	}
}

func requireEven(model *placementtest.Model, t *testing.T, nodes []topology.NodeID) {
	t.Helper()
	if replicaSpread, leaderSpread := measureSpread(model.ClusterMap, nodes); replicaSpread > 1 || leaderSpread > 2 {
		t.Fatalf("replica counts differ by %d and leader counts by %d, expected at most 1 and 2", replicaSpread, leaderSpread)
	}
}

// Each host has one node of each zone, as when zones name disks.
func TestHostWithSeveralZonesIsOneFailureDomain(t *testing.T) {
	buildMap := func(nameHost func(index int) string) *clustermap.Map {
		var founders []clustermap.Node
		for index := range 9 {
			founders = append(founders, clustermap.Node{Name: fmt.Sprint("n", index+1), Zone: fmt.Sprint("zone", index%3), Host: nameHost(index)})
		}
		return placement.BuildFirstMap("test", founders, 12, "turbine")
	}
	nameHost := func(index int) string { return fmt.Sprint("host", index/3) }
	requireSeparateDomains(t, buildMap(nameHost), 3)

	// On a single host the zones still separate, which puts each shard on one of the three hosts that then replace it.
	model := placementtest.NewModel(t, buildMap(func(int) string { return "host" }))
	for _, group := range model.ClusterMap.Groups {
		zones := map[string]bool{}
		for _, id := range group.Replicas {
			zones[model.ClusterMap.Node(id.Node()).Zone] = true
		}
		if len(zones) != 3 {
			t.Fatalf("on a single host, shard %d is in the zones %v, expected 3", group.Shard, zones)
		}
	}
	for index := range model.ClusterMap.Nodes {
		model.ClusterMap.Nodes[index].Host = nameHost(index)
	}
	model.Converge()
	requireSeparateDomains(t, model.ClusterMap, 3)
}
