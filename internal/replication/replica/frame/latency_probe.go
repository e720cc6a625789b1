package frame

import (
	"encoding/binary"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// LatencyProbe measures how long a node takes to receive a frame, sync its WAL and answer. It needs topology.Format6.
type LatencyProbe struct {
	// ID is the sender's unanswered probe, and EchoID the receiver's probe that this record answers. Zero means none.
	ID, EchoID uint64
	// HoldTicks is how long the answer to EchoID was ready, and waited for a frame.
	HoldTicks uint64
	// IsReceivingLargeFrame means that a frame of the receiver is taking long to arrive at the sender, and delays its probe.
	IsReceivingLargeFrame bool
	// SlowNodes lists the nodes that the sender finds slow.
	SlowNodes []topology.NodeID
}

// AddLatencyProbe adds probe to the frame for node.
func (o *Outbox) AddLatencyProbe(node topology.NodeID, probe *LatencyProbe) {
	f := o.beginRecord(node, KindLatencyProbe, 0)
	f.data = wire.AppendBool(wire.AppendUvarints(f.data, probe.ID, probe.EchoID, probe.HoldTicks), probe.IsReceivingLargeFrame)
	f.data = binary.AppendUvarint(f.data, uint64(len(probe.SlowNodes)))
	for _, slowNode := range probe.SlowNodes {
		f.data = binary.AppendUvarint(f.data, uint64(slowNode))
	}
}

// DecodeLatencyProbe reads the body of a KindLatencyProbe record.
func DecodeLatencyProbe(decoder *wire.Decoder) LatencyProbe {
	probe := LatencyProbe{ID: decoder.Uvarint(), EchoID: decoder.Uvarint(), HoldTicks: decoder.Uvarint(), IsReceivingLargeFrame: decoder.Bool()}
	for count := decoder.Count(); count > 0 && decoder.Err() == nil; count-- {
		probe.SlowNodes = append(probe.SlowNodes, topology.NodeID(decoder.Uvarint()))
	}
	return probe
}
