// Package clustermap defines the cluster map: the nodes, the placement of replicas, named records, and the timelines
// that tell whether two maps have forked. It does no I/O. A published Map is immutable, and so safe for concurrent use.
package clustermap

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// MaxShardCount is the largest supported value of Map.ShardCount.
const MaxShardCount = sharding.MaxShardCount

// NodeState is the operator's intent for a node.
type NodeState string

// The values of NodeState.
const (
	NodeActive   NodeState = "active"
	NodeDraining NodeState = "draining" // Its replicas move to other nodes.
	NodeLeaving  NodeState = "leaving"  // Draining; deleted from the map once it holds no replica.
)

// Node is one member of the cluster.
type Node struct {
	ID          topology.NodeID `json:"id"`
	Name        string          `json:"name"`
	PeerAddress string          `json:"peer_address"`
	HTTPAddress string          `json:"http_address"`
	Zone        string          `json:"zone,omitempty"`
	Host        string          `json:"host,omitempty"`
	State       NodeState       `json:"state,omitempty"`
	// Dead is set once the node has been unreachable for the heal delay.
	Dead bool `json:"dead,omitempty"`
	// FounderDiskID identifies the data directory with which the node created the cluster, until its groups have been founded.
	FounderDiskID string `json:"founder_disk_id,omitempty"`
}

// WithLocation returns the node with the addresses, zone and host of other.
func (n Node) WithLocation(other Node) Node {
	n.PeerAddress = other.PeerAddress
	n.HTTPAddress = other.HTTPAddress
	n.Zone = other.Zone
	n.Host = other.Host
	return n
}

// IsLost reports whether the node is not expected to return, given whether it missed the last request for its report.
func (n Node) IsLost(isDown bool) bool { return isDown && (n.Dead || n.State != NodeActive) }

// RestoredFromRecordKey names the record that holds the ID of the backed-up cluster.
const RestoredFromRecordKey = "restored_from"

// FirstTermRecordKey names the record that holds the result of FindFirstTerm.
const FirstTermRecordKey = "first_term"

// Map is one version of the cluster's metadata. A published Map is immutable.
type Map struct {
	ClusterID  string `json:"cluster_id"`
	Version    uint64 `json:"version"`
	ShardCount int    `json:"shard_count"`
	ShardKey   string `json:"shard_key"`
	// AddedShardCount is the part of ShardCount that was added to a running cluster. It needs topology.Format6.
	AddedShardCount int `json:"added_shard_count,omitempty"`
	// PendingShardCount is the number of added shards, the last ones, that await their first leaders. They hold no data, and no request uses them.
	PendingShardCount int `json:"pending_shard_count,omitempty"`
	// LocalityKey is empty in a cluster that hashes the shard key.
	LocalityKey string          `json:"locality_key,omitempty"`
	NextNodeID  topology.NodeID `json:"next_node_id"`
	Nodes       []Node          `json:"nodes"` // Ascending by ID.
	// Groups holds the data shards in order, then the metadata group.
	Groups []Group `json:"groups"`
	// Records holds small named values that every node needs. See mapupdate.Client.UpdateRecord.
	Records map[string]string `json:"records,omitempty"`
	// RestoredBackup is the Origin.Backup of the founding nodes.
	RestoredBackup string `json:"restored_backup,omitempty"`
	// RestoredTerm is consensus.Config.RestoredTerm. It is zero if a founding node ran a release without it.
	RestoredTerm topology.Term `json:"restored_term,omitempty"`
	// HasCompleteOmissions means that all batches were written in format version 5 or later, and so have recorded their refused rows. It never changes.
	HasCompleteOmissions bool `json:"complete_omissions,omitempty"`
	// BaseVersion is the committed version from which the controller derived this one. It is zero from releases before 0.5.0.
	BaseVersion uint64 `json:"base_version,omitempty"`
	// Timelines lists all controllers, oldest first. The slice is never modified in place.
	Timelines []Timeline `json:"timelines,omitempty"`
	// FormatVersion selects the formats that all nodes write. It is the first byte of the encoded map.
	FormatVersion topology.FormatVersion `json:"-"`

	encoded []byte
}

// Layout returns the settings that select a source's shard.
func (m *Map) Layout() sharding.Layout {
	return sharding.Layout{ShardCount: m.ShardCount - m.AddedShardCount, ShardKey: m.ShardKey, LocalityKey: m.LocalityKey}
}

// CountActiveShards returns the number of data shards that are not pending.
func (m *Map) CountActiveShards() int { return m.ShardCount - m.PendingShardCount }

// ListPendingShards returns the shards that PendingShardCount counts, ascending.
func (m *Map) ListPendingShards() (shards []topology.ShardID) {
	for shard := m.CountActiveShards(); shard < m.ShardCount; shard++ {
		shards = append(shards, topology.ShardID(shard))
	}
	return shards
}

// FindFirstTerm returns the term above which pending shards elect their first leaders. It is zero until a forced recovery of the metadata group.
func (m *Map) FindFirstTerm() topology.Term {
	term, _ := strconv.ParseUint(m.Records[FirstTermRecordKey], 10, 64) // An absent record gives zero.
	return topology.Term(term)
}

// MayHaveLostStart reports whether group is an added shard whose entry dates from before epoch of the metadata group.
// The forced recovery that begins epoch may have lost the map versions in which the shard was started.
func (m *Map) MayHaveLostStart(group *Group, epoch uint32) bool {
	isAdded := group.Shard != topology.MetadataShard && int(group.Shard) >= m.ShardCount-m.AddedShardCount
	return isAdded && group.Version < uint64(epoch)<<EpochVersionShift
}

// AddPendingShard appends a data shard with the members of group.
func (m *Map) AddPendingShard(group Group) {
	group.Shard, group.Version = topology.ShardID(m.ShardCount), m.Version
	m.Groups = slices.Insert(m.Groups, m.ShardCount, group)
	m.ShardCount++
	m.AddedShardCount++
	m.PendingShardCount++
}

// Node returns the node with the given ID, or nil.
func (m *Map) Node(id topology.NodeID) *Node {
	index, found := slices.BinarySearchFunc(m.Nodes, id, func(node Node, id topology.NodeID) int { return cmp.Compare(node.ID, id) })
	if !found {
		return nil
	}
	return &m.Nodes[index]
}

// FindNode returns the node with the given name, or nil.
func (m *Map) FindNode(name string) *Node {
	index := slices.IndexFunc(m.Nodes, func(node Node) bool { return node.Name == name })
	if index < 0 {
		return nil
	}
	return &m.Nodes[index]
}

// NodeName returns the name of a node, or its ID if it has left the cluster.
func (m *Map) NodeName(id topology.NodeID) string {
	if node := m.Node(id); node != nil {
		return node.Name
	}
	return fmt.Sprintf("#%d", id)
}

// Group returns the group of a shard, or nil.
func (m *Map) Group(shard topology.ShardID) *Group {
	switch {
	case shard == topology.MetadataShard:
		return &m.Groups[m.ShardCount]
	case int64(shard) < int64(m.ShardCount):
		return &m.Groups[shard]
	}
	return nil
}

// ShardNodes returns the nodes that hold a shard, the preferred leader first. It returns nil for a shard that a later map has added.
func (m *Map) ShardNodes(shard topology.ShardID) []topology.NodeID {
	group := m.Group(shard)
	if group == nil {
		return nil
	}
	members := group.Members()
	if members[0] == group.Move.Remove {
		// Leadership must not drift back to a replica that is leaving.
		members = PreferLeader(members, members[len(members)-1])
	}
	nodes := make([]topology.NodeID, len(members))
	for index, id := range members {
		nodes[index] = id.Node()
	}
	return nodes
}

// Placement returns ShardNodes of every group.
func (m *Map) Placement() map[topology.ShardID][]topology.NodeID {
	placement := make(map[topology.ShardID][]topology.NodeID, len(m.Groups))
	for _, group := range m.Groups {
		placement[group.Shard] = m.ShardNodes(group.Shard)
	}
	return placement
}

// FoundingReplicas returns the founders of each group in which node is still a founding member.
func (m *Map) FoundingReplicas(node topology.NodeID) map[topology.ShardID][]topology.NodeID {
	founding := map[topology.ShardID][]topology.NodeID{}
	for _, group := range m.Groups {
		if slices.Contains(group.Replicas, topology.NewReplicaID(node, 0)) {
			founding[group.Shard] = group.Founders
		}
	}
	return founding
}

// Clone returns a copy to modify.
func (m *Map) Clone() *Map {
	copied := *m
	copied.Nodes = slices.Clone(m.Nodes)
	copied.Groups = slices.Clone(m.Groups)
	copied.Records = maps.Clone(m.Records)
	copied.encoded = nil
	return &copied
}

// AddNode appends an active node with a never-used ID.
func (m *Map) AddNode(node Node) {
	node.ID = m.NextNodeID
	node.State = NodeActive
	node.Dead = false
	m.Nodes = append(m.Nodes, node)
	m.NextNodeID++
}

func (m *Map) ListNodeIDs() []topology.NodeID {
	ids := make([]topology.NodeID, len(m.Nodes))
	for index, node := range m.Nodes {
		ids[index] = node.ID
	}
	return ids
}

// IsFounder reports whether the node is a founder of any group but an added one.
func (m *Map) IsFounder(id topology.NodeID) bool {
	return slices.ContainsFunc(m.Groups, func(group Group) bool {
		isAdded := group.Shard != topology.MetadataShard && int(group.Shard) >= m.Layout().ShardCount
		return !isAdded && slices.Contains(group.Founders, id)
	})
}

func (m *Map) CountGroups(matches func(*Group) bool) int {
	count := 0
	for index := range m.Groups {
		if matches(&m.Groups[index]) {
			count++
		}
	}
	return count
}

// ScaleInterval returns perNode times the node count, but at least minimum. Work
// that involves every node thus has a constant rate in a cluster of any size.
func (m *Map) ScaleInterval(minimum, perNode time.Duration) time.Duration {
	return max(minimum, perNode*time.Duration(len(m.Nodes)))
}
