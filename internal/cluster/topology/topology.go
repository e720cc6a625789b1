// Package topology defines the identifiers of nodes, shards and replicas.
package topology

import (
	"fmt"
	"math"
)

// NodeID identifies a node for the lifetime of a cluster. Zero means no node.
type NodeID uint32

// ShardID identifies a replica group. Data shards are numbered from zero.
type ShardID uint32

// MetadataShard is the group that holds membership, placement, tokens and settings.
const MetadataShard ShardID = math.MaxUint32

// ReplicaID identifies one member of a group. The low 32 bits are its node. The
// high 32 bits are zero for a founding member and random for a later one, so a
// node that leaves a group and joins it again is a different member. Zero means
// no replica.
type ReplicaID uint64

// NewReplicaID combines a node and a generation into a ReplicaID.
func NewReplicaID(node NodeID, generation uint32) ReplicaID {
	return ReplicaID(generation)<<32 | ReplicaID(node)
}

// Node returns the node that hosts the replica.
func (id ReplicaID) Node() NodeID { return NodeID(id) }

func (id ReplicaID) String() string { return fmt.Sprintf("%d/%x", id.Node(), uint64(id>>32)) }
