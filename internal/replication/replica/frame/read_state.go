package frame

import (
	"encoding/binary"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// AddReadStateQuery asks node for the state of its replica of shard. The answer repeats queryID.
func (o *Outbox) AddReadStateQuery(node topology.NodeID, shard topology.ShardID, queryID uint64) {
	f := o.beginRecord(node, KindReadStateQuery, shard)
	f.data = binary.LittleEndian.AppendUint64(f.data, queryID)
}

// AddReadState answers a query of node.
func (o *Outbox) AddReadState(node topology.NodeID, shard topology.ShardID, queryID uint64, state *consensus.ReadState) {
	f := o.beginRecord(node, KindReadState, shard)
	f.data = binary.LittleEndian.AppendUint64(f.data, queryID)
	f.data = wire.AppendUvarints(f.data, uint64(state.Term), uint64(state.Commit))
	for _, voter := range &state.Voters {
		f.data = wire.AppendUvarints(f.data, uint64(voter.Replica), voter.Number)
	}
}

// DecodeReadState reads the body of a KindReadState record.
func DecodeReadState(decoder *wire.Decoder) (queryID uint64, state consensus.ReadState) {
	queryID = decoder.Uint64()
	state.Term = topology.Term(decoder.Uvarint())
	state.Commit = topology.LogIndex(decoder.Uvarint())
	for i := range state.Voters {
		state.Voters[i].Replica = topology.ReplicaID(decoder.Uvarint())
		state.Voters[i].Number = decoder.Uvarint()
	}
	return queryID, state
}
