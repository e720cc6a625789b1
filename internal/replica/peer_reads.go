package replica

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// A read state exchange fetches the consensus.ReadState of some replicas: docs/formats/replication.md.
const (
	readStatePath    = "/replica/read-state"
	readStateVersion = 1
	readStateBytes   = 48
)

// readStateTable holds the ReadState of each local replica, in contiguous memory and outside the Host's lock.
//
// Invariant: a replica's entry is updated before the replica applies an entry or sends a message.
type readStateTable struct {
	mutex  sync.Mutex
	states []publishedState // By shard.
}

type publishedState struct {
	consensus.ReadState
	leader topology.NodeID
}

func (t *readStateTable) publish(g *group) {
	if g.shard >= denseShardCount { // The metadata shard, whose reads heartbeat rounds confirm, or a number that no cluster has.
		return
	}
	var state publishedState
	if !g.isDropped {
		state = publishedState{g.core.ReadState(), g.core.Leader().Node()}
	}
	t.mutex.Lock()
	if missing := int(g.shard) + 1 - len(t.states); missing > 0 {
		t.states = append(t.states, make([]publishedState, missing)...)
	}
	t.states[g.shard] = state
	t.mutex.Unlock()
}

// findState requires the mutex.
func (t *readStateTable) findState(shard topology.ShardID) publishedState {
	if uint64(shard) < uint64(len(t.states)) {
		return t.states[shard]
	}
	return publishedState{}
}

// AnswerReadStates appends the reply to a request from EncodeReadStateRequest. It may run concurrently with the Host.
func (h *Host) AnswerReadStates(dst, request []byte) ([]byte, error) {
	decoder := wire.NewDecoder(request)
	if version := decoder.Byte(); version != readStateVersion {
		return nil, fmt.Errorf("read state request has version %d, expected %d", version, readStateVersion)
	}
	table := &h.readStates
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if count := decoder.Count(); count > len(table.states) {
		decoder.Fail()
	} else {
		for range count {
			state := table.findState(topology.ShardID(decoder.Uvarint()))
			dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, uint64(state.Term)), uint64(state.Commit))
			for _, voter := range &state.Voters {
				dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, uint64(voter.Replica)), voter.Number)
			}
		}
	}
	return dst, decoder.Err()
}

// EncodeReadStateRequest appends a request for the states of shards.
func EncodeReadStateRequest(dst []byte, shards []topology.ShardID) []byte {
	dst = binary.AppendUvarint(append(dst, readStateVersion), uint64(len(shards)))
	for _, shard := range shards {
		dst = binary.AppendUvarint(dst, uint64(shard))
	}
	return dst
}

// DecodeReadState returns the state with the given ordinal in a complete reply.
func DecodeReadState(reply []byte, ordinal int) consensus.ReadState {
	encoded := (*[readStateBytes]byte)(reply[ordinal*readStateBytes:])
	state := consensus.ReadState{Term: topology.Term(binary.LittleEndian.Uint64(encoded[:])), Commit: topology.LogIndex(binary.LittleEndian.Uint64(encoded[8:]))}
	for i := range state.Voters {
		state.Voters[i].Replica = topology.ReplicaID(binary.LittleEndian.Uint64(encoded[16+16*i:]))
		state.Voters[i].Number = binary.LittleEndian.Uint64(encoded[24+16*i:])
	}
	return state
}
