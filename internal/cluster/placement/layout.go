package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// The metadata group has largeMetadataGroupSize voters from largeClusterSize active nodes up.
	largeMetadataGroupSize = 5
	largeClusterSize       = 10
	// hostConflict is the cost of two replicas on one host, where two in one zone cost 1. A host can have nodes of several zones.
	hostConflict = 8
)

// layout tracks the load of every node while replicas are placed.
type layout struct {
	nodes       []*nodeLoad // Ascending by ID.
	nodesByID   map[topology.NodeID]*nodeLoad
	activeCount int
	// zoneLeaderCounts counts the leaders that foundGroup has chosen.
	zoneLeaderCounts map[string]int
}

func newLayout(nodes []clustermap.Node) *layout {
	l := &layout{nodesByID: make(map[topology.NodeID]*nodeLoad, len(nodes)), zoneLeaderCounts: map[string]int{}}
	indexes := map[string]int{}
	intern := func(key string) int {
		if _, found := indexes[key]; !found {
			indexes[key] = len(indexes)
		}
		return indexes[key]
	}
	for index := range nodes {
		node := &nodes[index]
		load := &nodeLoad{Node: node, coreCount: 1, zoneIndex: intern("zone " + node.Zone), hostIndex: intern("host " + node.Host)}
		l.nodes = append(l.nodes, load)
		l.nodesByID[node.ID] = load
		if node.State == clustermap.NodeActive {
			l.activeCount++
		}
	}
	return l
}

// expectedSize returns the number of voters that a shard has when enough nodes exist.
func (l *layout) expectedSize(shard topology.ShardID) int {
	if shard == topology.MetadataShard && l.activeCount >= largeClusterSize {
		return largeMetadataGroupSize
	}
	return clustermap.ReplicationFactor
}

// findHosts returns the nodes of all replicas but the excluded one.
func (l *layout) findHosts(replicas []topology.ReplicaID, excluded topology.ReplicaID) []*nodeLoad {
	hosts := make([]*nodeLoad, 0, len(replicas))
	for _, id := range replicas {
		if id != excluded {
			hosts = append(hosts, l.nodesByID[id.Node()])
		}
	}
	return hosts
}

// countConflicts scores the failure domains that node shares with others.
func countConflicts(node *nodeLoad, others []*nodeLoad) int {
	conflicts := 0
	for _, other := range others {
		if other.hostIndex == node.hostIndex {
			conflicts += hostConflict
		}
		if other.zoneIndex == node.zoneIndex {
			conflicts++
		}
	}
	return conflicts
}

// chooseNode returns the candidate outside others with the fewest conflicts, and
// among those the one that suits demand best, or nil. Ties go to the first candidate, so equal
// nodes form a few fixed sets that share all their shards: each node then has few
// peers, and its frames carry more shards.
func chooseNode(candidates, others []*nodeLoad, demand replicaDemand) *nodeLoad {
	var best *nodeLoad
	bestConflicts := 0
	for _, node := range candidates {
		conflicts := countConflicts(node, others)
		isBetter := best == nil || conflicts < bestConflicts || conflicts == bestConflicts && compareTargets(node, best, demand) < 0
		if isBetter && !slices.Contains(others, node) {
			best = node
			bestConflicts = conflicts
		}
	}
	return best
}

// BuildFirstMap returns the first map of a cluster. It assigns the founders' IDs.
func BuildFirstMap(clusterID string, founders []clustermap.Node, shardCount int, shardKey string) *clustermap.Map {
	m := &clustermap.Map{ClusterID: clusterID, Version: 1, ShardCount: shardCount, ShardKey: shardKey, NextNodeID: 1, FormatVersion: topology.NewestFormat}
	for _, founder := range founders {
		m.AddNode(founder)
	}
	l := newLayout(m.Nodes)
	for index := range shardCount + 1 {
		shard := topology.ShardID(index)
		if index == shardCount {
			shard = topology.MetadataShard
		}
		group := l.foundGroup(l.nodes, l.expectedSize(shard))
		group.Shard, group.Version = shard, m.Version
		m.Groups = append(m.Groups, group)
	}
	m.Encode()
	return m
}

// foundGroup returns a group with up to size founders among candidates, and adds it to their loads.
func (l *layout) foundGroup(candidates []*nodeLoad, size int) (group clustermap.Group) {
	var hosts []*nodeLoad
	for range min(size, len(candidates)) {
		hosts = append(hosts, chooseNode(candidates, hosts, replicaDemand{weight: 1}))
	}
	leader := hosts[0]
	for _, host := range hosts {
		host.replicaLoad++
		// Without the second criterion, one zone leads every shard when each node holds one replica.
		if cmp.Or(cmp.Compare(host.leaderLoad, leader.leaderLoad), l.zoneLeaderCounts[host.Zone]-l.zoneLeaderCounts[leader.Zone]) < 0 {
			leader = host
		}
		group.Founders = append(group.Founders, host.ID)
		group.Replicas = append(group.Replicas, topology.NewReplicaID(host.ID, 0))
	}
	leader.leaderLoad++
	l.zoneLeaderCounts[leader.Zone]++
	group.Replicas = clustermap.PreferLeader(group.Replicas, topology.NewReplicaID(leader.ID, 0))
	return group
}

// PlaceAddedShards appends count pending shards to next. Their first election needs every founder, so those are active nodes
// that have reported a working disk. It returns an error, and leaves next unchanged, if there are too few of them.
func PlaceAddedShards(next *clustermap.Map, observed *observation.Snapshot, count int) error {
	p := newPlanner(&observation.Snapshot{Map: next, Reports: observed.Reports, Replicas: observed.Replicas}, Constraints{})
	candidates := slices.DeleteFunc(p.targets, func(node *nodeLoad) bool { return observed.HasDiskFailure(node.ID) || !node.disk.canHold(0) })
	if size := min(clustermap.ReplicationFactor, len(next.Nodes)); len(candidates) < size {
		return fmt.Errorf("%d active nodes are reachable and have a working disk with free space, and a new shard needs %d", len(candidates), size)
	}
	for range count {
		next.AddPendingShard(p.foundGroup(candidates, clustermap.ReplicationFactor))
	}
	return nil
}
