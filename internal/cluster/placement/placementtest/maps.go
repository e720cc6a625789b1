package placementtest

import (
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// NewNode returns node number index of a cluster with zoneCount zones and nodesPerHost nodes on each host.
func NewNode(index, zoneCount, nodesPerHost int) clustermap.Node {
	host := index / nodesPerHost
	return clustermap.Node{Name: fmt.Sprint("n", index+1), Zone: fmt.Sprint("zone", host%zoneCount), Host: fmt.Sprint("host", host)}
}

// NewMap returns the first map of a cluster whose founders come from NewNode.
func NewMap(nodeCount, zoneCount, nodesPerHost, shardCount int) *clustermap.Map {
	var founders []clustermap.Node
	for index := range nodeCount {
		founders = append(founders, NewNode(index, zoneCount, nodesPerHost))
	}
	return placement.BuildFirstMap("test", founders, shardCount, "turbine")
}

// ManyElections exceeds the number of timelines that a handshake carries.
const ManyElections = 600

// ExtendMap returns m after versionCount further versions. With a startSecond above 0, a new controller writes them.
func ExtendMap(m *clustermap.Map, startSecond int64, versionCount uint64) *clustermap.Map {
	next := m.Clone()
	next.Version++
	if startSecond > 0 {
		next.BeginTimeline(0, time.Unix(startSecond, 0))
	}
	next.Version += versionCount - 1
	next.BaseVersion = next.Version - 1
	return next
}

// ForceMap returns m after a forced recovery of the metadata group.
func ForceMap(m *clustermap.Map, startSecond int64) *clustermap.Map {
	next := m.Clone()
	next.Version++
	next.BeginTimeline(1, time.Unix(startSecond, 0))
	next.BaseVersion = m.Version
	return next
}

// RetryUpdate returns the update of m that follows two whose outcome is unknown.
func RetryUpdate(m *clustermap.Map) *clustermap.Map {
	next := ExtendMap(m, 0, 3)
	next.BaseVersion = m.Version
	return next
}

// HoldElections returns m after electionCount further controllers.
func HoldElections(m *clustermap.Map, electionCount int) *clustermap.Map {
	for range electionCount {
		m = ExtendMap(m, 50, 2)
	}
	return m
}

// ObserveFounders gives the founders n1, n2 and so on their replicas of shard 0. The other nodes do not answer.
func ObserveFounders(replicas ...observation.ReplicaReport) *observation.Snapshot {
	reports := map[topology.NodeID]*observation.NodeReport{}
	for index, report := range replicas {
		report.ID = topology.NewReplicaID(topology.NodeID(index+1), 0)
		reports[report.ID.Node()] = &observation.NodeReport{Replicas: []observation.ReplicaReport{report}}
	}
	return observation.NewSnapshot(NewMap(3, 1, 1, 1), reports)
}

// ObserveHealing returns the observation of one shard of 494 MiB whose third node is dead, beside a spare node.
func ObserveHealing(spareFreeBytes int64, zones ...string) *observation.Snapshot {
	var nodes []clustermap.Node
	for index, name := range []string{"n1", "n2", "n3", "n4"} {
		nodes = append(nodes, clustermap.Node{Name: name, Host: name, Zone: zones[index]})
	}
	clusterMap := placement.BuildFirstMap("cluster", nodes[:3], 1, "turbine")
	clusterMap.AddNode(nodes[3])
	clusterMap.Node(3).Dead = true
	reports := map[topology.NodeID]*observation.NodeReport{1: {FreeBytes: 1 << 40}, 2: {FreeBytes: 1 << 40}, 4: {FreeBytes: spareFreeBytes}}
	for _, group := range clusterMap.Groups {
		for id := topology.NodeID(1); id <= 2; id++ {
			report := observation.ReplicaReport{Shard: group.Shard, ID: topology.NewReplicaID(id, 0), IsLeader: id == 1, Voters: group.Replicas, CommitIndex: 2500}
			report.Progress = []observation.MemberProgress{{ID: topology.NewReplicaID(1, 0), MatchIndex: 2500}, {ID: topology.NewReplicaID(2, 0), MatchIndex: 2490}}
			if group.Shard == 0 {
				report.DiskBytes = 494 << 20
			}
			reports[id].Replicas = append(reports[id].Replicas, report)
		}
	}
	return observation.NewSnapshot(clusterMap, reports)
}
