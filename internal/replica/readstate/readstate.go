// Package readstate publishes the consensus.ReadState of a node's replicas, and encodes the exchange
// that fetches those of a peer to confirm a read: docs/formats/replication.md.
package readstate

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

const (
	version = 1
	// EncodedBytes is the size of one state in a reply.
	EncodedBytes = 48
	// maxShardCount excludes the metadata shard, whose reads heartbeat rounds confirm, and numbers that no cluster has.
	maxShardCount = 1 << 14
	// maxPeers bounds the exchanges of one read. Past it, heartbeat rounds are cheaper, since they share frames.
	maxPeers = 3
)

// Table holds the ReadState of each local replica, in contiguous memory and outside the Host's lock. It is safe for concurrent use.
//
// Invariant: a replica's entry is updated before the replica applies an entry or sends a message.
type Table struct {
	mutex  sync.Mutex
	states []publishedState // By shard.
}

type publishedState struct {
	consensus.ReadState
	leader topology.NodeID
}

// Publish replaces the state of shard's replica. A dropped replica has the zero state.
func (t *Table) Publish(shard topology.ShardID, state consensus.ReadState, leader topology.NodeID) {
	if shard >= maxShardCount {
		return
	}
	t.mutex.Lock()
	if missing := int(shard) + 1 - len(t.states); missing > 0 {
		t.states = append(t.states, make([]publishedState, missing)...)
	}
	t.states[shard] = publishedState{state, leader}
	t.mutex.Unlock()
}

// findState requires the mutex.
func (t *Table) findState(shard topology.ShardID) publishedState {
	if uint64(shard) < uint64(len(t.states)) {
		return t.states[shard]
	}
	return publishedState{}
}

// AppendReply appends the reply to a request from AppendRequest.
func (t *Table) AppendReply(dst, request []byte) ([]byte, error) {
	decoder := wire.NewDecoder(request)
	if actual := decoder.Byte(); actual != version {
		return nil, fmt.Errorf("read state request has version %d, expected %d", actual, version)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if count := decoder.Count(); count > len(t.states) {
		decoder.Fail()
	} else {
		for range count {
			state := t.findState(topology.ShardID(decoder.Uvarint()))
			dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, uint64(state.Term)), uint64(state.Commit))
			for _, voter := range &state.Voters {
				dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, uint64(voter.Replica)), voter.Number)
			}
		}
	}
	return dst, decoder.Err()
}

// AppendRequest appends a request for the states of shards.
func AppendRequest(dst []byte, shards []topology.ShardID) []byte {
	dst = binary.AppendUvarint(append(dst, version), uint64(len(shards)))
	for _, shard := range shards {
		dst = binary.AppendUvarint(dst, uint64(shard))
	}
	return dst
}

// Decode returns the state with the given ordinal in a complete reply.
func Decode(reply []byte, ordinal int) consensus.ReadState {
	encoded := (*[EncodedBytes]byte)(reply[ordinal*EncodedBytes:])
	state := consensus.ReadState{Term: topology.Term(binary.LittleEndian.Uint64(encoded[:])), Commit: topology.LogIndex(binary.LittleEndian.Uint64(encoded[8:]))}
	for i := range state.Voters {
		state.Voters[i].Replica = topology.ReplicaID(binary.LittleEndian.Uint64(encoded[16+16*i:]))
		state.Voters[i].Number = binary.LittleEndian.Uint64(encoded[24+16*i:])
	}
	return state
}

// ChoosePeers returns, for each shard, the leader, or a voter where the local replica leads. It also returns the distinct nodes, or nil if no exchange can confirm the read.
func (t *Table) ChoosePeers(shards []topology.ShardID) (nodeBySlot, nodes []topology.NodeID) {
	nodeBySlot = make([]topology.NodeID, len(shards))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, isLed := range [...]bool{false, true} { // The leaders go first, since they leave no choice.
		for slot, shard := range shards {
			state := t.findState(shard)
			if (state.Commit != 0) != isLed {
				continue
			}
			node := state.leader
			if isLed {
				node = state.Voters[0].Replica.Node()
				if other := state.Voters[1].Replica.Node(); slices.Contains(nodes, other) {
					node = other
				}
			}
			if !slices.Contains(nodes, node) {
				nodes = append(nodes, node)
			}
			if state.Term == 0 || node == 0 || len(nodes) > maxPeers {
				return nil, nil
			}
			nodeBySlot[slot] = node
		}
	}
	return nodeBySlot, nodes
}
