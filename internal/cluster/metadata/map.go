// Package metadata forms a cluster and maintains its map: the nodes, the
// placement of replicas, and named records.
//
// Every node runs an Agent, which caches the map in memory and on disk. The agent
// on the leader of the metadata group also runs the controller, the only writer
// of the map. Reads, writes and elections use the cached map and never wait for
// the controller.
package metadata

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// maxDocumentBytes bounds a decompressed map and every control message.
	maxDocumentBytes = 64 << 20
	// MaxShardCount is the largest supported value of Map.ShardCount.
	MaxShardCount = 16384
)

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

// withLocation returns the node with the addresses, zone and host of other.
func (n Node) withLocation(other Node) Node {
	n.PeerAddress = other.PeerAddress
	n.HTTPAddress = other.HTTPAddress
	n.Zone = other.Zone
	n.Host = other.Host
	return n
}

// isLost reports whether the node is not expected to return, given whether it missed the last request for its report.
func (n Node) isLost(isDown bool) bool { return isDown && (n.Dead || n.State != NodeActive) }

// Move is a membership change in progress. Add becomes a voter before Remove
// leaves the group. Either may be zero; the zero Move means no change.
type Move struct {
	Add    topology.ReplicaID `json:"add,omitempty"`
	Remove topology.ReplicaID `json:"remove,omitempty"`
}

// Group is the placement of one shard. Its slices are never modified in place.
type Group struct {
	Shard topology.ShardID `json:"shard"`
	// Version is the map version of the group's last change. It fences membership operations.
	Version uint64 `json:"version"`
	// Replicas lists the voters as of the last finished move. The first is the preferred leader.
	Replicas []topology.ReplicaID `json:"replicas"`
	// Founders is the membership at log index 0.
	Founders []topology.NodeID `json:"founders"`
	Move     Move              `json:"move,omitzero"`
	// Epoch rises with each forced recovery. A leader of an older epoch is ignored.
	Epoch uint32 `json:"epoch,omitempty"`
	// Weight is the shard's load relative to the mean; zero means 1. A change leaves Version as it is.
	Weight float64 `json:"weight,omitempty"`
}

// computeWeight returns the load of one replica. The metadata group has none.
func (g *Group) computeWeight() float64 {
	if g.Shard == topology.MetadataShard {
		return 0
	}
	return cmp.Or(g.Weight, 1)
}

// members returns the voters and the replica that is being added.
func (g *Group) members() []topology.ReplicaID {
	if g.Move.Add == 0 {
		return g.Replicas
	}
	return append(slices.Clip(g.Replicas), g.Move.Add)
}

// replicaOn returns the member on the node, or zero.
func (g *Group) replicaOn(node topology.NodeID) topology.ReplicaID {
	for _, id := range g.members() {
		if id.Node() == node {
			return id
		}
	}
	return 0
}

// RestoredFromRecordKey names the record that holds the ID of the backed-up cluster.
const RestoredFromRecordKey = "restored_from"

// Map is one version of the cluster's metadata. A published Map is immutable.
type Map struct {
	ClusterID  string `json:"cluster_id"`
	Version    uint64 `json:"version"`
	ShardCount int    `json:"shard_count"`
	ShardKey   string `json:"shard_key"`
	// LocalityKey is empty in a cluster that hashes the shard key.
	LocalityKey string          `json:"locality_key,omitempty"`
	NextNodeID  topology.NodeID `json:"next_node_id"`
	Nodes       []Node          `json:"nodes"` // Ascending by ID.
	// Groups holds the data shards in order, then the metadata group.
	Groups []Group `json:"groups"`
	// Records holds small named values that every node needs. See Agent.UpdateRecord.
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
	return sharding.Layout{ShardCount: m.ShardCount, ShardKey: m.ShardKey, LocalityKey: m.LocalityKey}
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

// nodeName returns the name of a node, or its ID if it has left the cluster.
func (m *Map) nodeName(id topology.NodeID) string {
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

// ShardNodes returns the nodes that hold a shard, the preferred leader first.
func (m *Map) ShardNodes(shard topology.ShardID) []topology.NodeID {
	group := m.Group(shard)
	members := group.members()
	if members[0] == group.Move.Remove {
		// Leadership must not drift back to a replica that is leaving.
		members = preferLeader(members, members[len(members)-1])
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

// FormatShard returns a shard's number, or "metadata".
func FormatShard(shard topology.ShardID) string {
	if shard == topology.MetadataShard {
		return "metadata"
	}
	return fmt.Sprint(uint32(shard))
}

// clone returns a copy to modify.
func (m *Map) clone() *Map {
	copied := *m
	copied.Nodes = slices.Clone(m.Nodes)
	copied.Groups = slices.Clone(m.Groups)
	copied.Records = maps.Clone(m.Records)
	copied.encoded = nil
	return &copied
}

// encode stores the encoded form. It is the last step before a map is published.
func (m *Map) encode() {
	buffer := bytes.NewBuffer([]byte{byte(m.FormatVersion)})
	writer := gzip.NewWriter(buffer)
	err := errors.Join(json.NewEncoder(writer).Encode(m), writer.Close())
	if err != nil {
		panic(fmt.Sprintf("encoding cluster map version %d: %v", m.Version, err))
	}
	m.encoded = buffer.Bytes()
}

// decodeMap parses and validates the output of encode. It retains encoded.
func decodeMap(encoded []byte) (*Map, error) {
	if len(encoded) == 0 || encoded[0] == 0 {
		return nil, errors.New("cluster map does not start with a format version")
	}
	version := topology.FormatVersion(encoded[0])
	if version > topology.NewestFormat {
		return nil, &newerFormatError{version}
	}
	reader, err := gzip.NewReader(bytes.NewReader(encoded[1:]))
	if err != nil {
		return nil, fmt.Errorf("decompressing cluster map: %w", err)
	}
	document, err := io.ReadAll(io.LimitReader(reader, maxDocumentBytes))
	if err != nil {
		return nil, fmt.Errorf("decompressing cluster map: %w", err)
	}
	decoded := &Map{FormatVersion: version, encoded: encoded}
	err = json.Unmarshal(document, decoded)
	if err != nil {
		return nil, fmt.Errorf("parsing cluster map: %w", err)
	}
	if err := decoded.validate(); err != nil {
		return nil, err
	}
	return decoded, nil
}

func (m *Map) validate() error {
	if m.ClusterID == "" || m.ShardCount < 1 || len(m.Groups) != m.ShardCount+1 {
		return fmt.Errorf("cluster map has cluster ID %q, shard count %d and %d groups", m.ClusterID, m.ShardCount, len(m.Groups))
	}
	var previous topology.NodeID
	for _, node := range m.Nodes {
		if node.ID <= previous || node.ID >= m.NextNodeID {
			return fmt.Errorf("cluster map has node ID %d after %d, with next node ID %d", node.ID, previous, m.NextNodeID)
		}
		previous = node.ID
	}
	for index := range m.Groups {
		group := &m.Groups[index]
		if m.Group(group.Shard) != group || len(group.Replicas) == 0 {
			return fmt.Errorf("cluster map has shard %d with %d replicas at index %d", group.Shard, len(group.Replicas), index)
		}
		for _, id := range group.members() {
			if m.Node(id.Node()) == nil {
				return fmt.Errorf("cluster map places shard %s on unknown node %d", FormatShard(group.Shard), id.Node())
			}
		}
	}
	return nil
}
