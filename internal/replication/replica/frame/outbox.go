package frame

import (
	"encoding/binary"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

const (
	// A frame that reaches maxFrameBytes is sent before it takes another record.
	maxFrameBytes = 4 << 20
	// maxBufferBytes limits the capacity that all peers' buffers keep between frames.
	maxBufferBytes = 16 << 20
)

// OutboxOptions configures an Outbox.
type OutboxOptions struct {
	Node        topology.NodeID
	Incarnation uint64
	// Send copies frame and queues it. False means that it is never delivered.
	Send func(node topology.NodeID, frame []byte) bool
	// HandleUnsent is called for each proposal in a frame that Send has refused. It must not use the Outbox.
	HandleUnsent func(Attempt)
}

// Outbox assembles one frame per node, the local node included. Its methods must not be called concurrently.
type Outbox struct {
	options   OutboxOptions
	byNode    map[topology.NodeID]*pendingFrame
	lastFound *pendingFrame
	// queue holds the frames for other nodes that have records.
	queue         []*pendingFrame
	loopback      pendingFrame
	spareLoopback []byte
	lastSequence  uint64
	sentCounts    Counts
}

// pendingFrame is the frame under construction for one node.
type pendingFrame struct {
	node     topology.NodeID
	data     []byte
	attempts []Attempt
	isQueued bool
	cause    cause
}

// NewOutbox returns an empty Outbox.
func NewOutbox(options OutboxOptions) *Outbox {
	return &Outbox{options: options, byNode: map[topology.NodeID]*pendingFrame{}, loopback: pendingFrame{node: options.Node}}
}

func (o *Outbox) findFrame(node topology.NodeID) *pendingFrame {
	if node == o.options.Node {
		return &o.loopback
	}
	if o.lastFound != nil && o.lastFound.node == node {
		return o.lastFound
	}
	f := o.byNode[node]
	if f == nil {
		f = &pendingFrame{node: node}
		o.byNode[node] = f
	}
	o.lastFound = f
	return f
}

// beginRecord returns the node's frame, which now ends in the record's header.
func (o *Outbox) beginRecord(node topology.NodeID, kind Kind, shard topology.ShardID) *pendingFrame {
	return o.beginRecordWithCause(node, kind, shard, findRecordCause(kind))
}

func (o *Outbox) beginRecordWithCause(node topology.NodeID, kind Kind, shard topology.ShardID, recordCause cause) *pendingFrame {
	f := o.findFrame(node)
	if f != &o.loopback {
		if !f.isQueued {
			f.isQueued = true
			o.queue = append(o.queue, f)
		}
		if len(f.data) >= maxFrameBytes {
			o.sendFrame(f)
		}
	}
	if len(f.data) == 0 {
		f.cause = recordCause
		o.lastSequence++
		f.data = Header{Incarnation: o.options.Incarnation, Sequence: o.lastSequence}.Append(f.data)
	}
	f.data = binary.AppendUvarint(append(f.data, byte(kind)), uint64(shard))
	return f
}

// AddMessage adds a consensus message to the frame of its receiver.
func (o *Outbox) AddMessage(shard topology.ShardID, message *consensus.Message) {
	f := o.beginRecordWithCause(message.To.Node(), KindMessage, shard, findMessageCause(message.Kind))
	f.data = message.Append(f.data)
}

// AddProposal adds a proposal of command to the frame for leader.
func (o *Outbox) AddProposal(leader topology.NodeID, shard topology.ShardID, proposal *Proposal, command []byte) {
	f := o.beginRecord(leader, KindProposal, shard)
	f.data = proposal.append(f.data, command)
	if f != &o.loopback {
		f.attempts = append(f.attempts, proposal.Attempt)
	}
}

// AddResult adds a result to the frame for node.
func (o *Outbox) AddResult(node topology.NodeID, shard topology.ShardID, result *Result) {
	f := o.beginRecord(node, KindResult, shard)
	f.data = result.append(f.data)
}

// AddLeaderQuery asks node for the leader of shard.
func (o *Outbox) AddLeaderQuery(node topology.NodeID, shard topology.ShardID) {
	o.beginRecord(node, KindLeaderQuery, shard)
}

// AddLeaderAnswer answers a leader query of node.
func (o *Outbox) AddLeaderAnswer(node topology.NodeID, shard topology.ShardID, route Route) {
	f := o.beginRecord(node, KindLeaderAnswer, shard)
	f.data = route.append(f.data)
}

// AddSeriesMemory tells node how many bytes this node has left for new series.
func (o *Outbox) AddSeriesMemory(node topology.NodeID, freeBytes uint64) {
	f := o.beginRecord(node, KindSeriesMemory, 0)
	f.data = binary.AppendUvarint(f.data, freeBytes)
}

// AddLagNotice tells node that one of its voters is behind a leader on this node.
func (o *Outbox) AddLagNotice(node topology.NodeID) { o.beginRecord(node, KindLagNotice, 0) }

// AddFlushBacklogNotice tells node that this node's flushes are behind.
func (o *Outbox) AddFlushBacklogNotice(node topology.NodeID) {
	o.beginRecord(node, KindFlushBacklogNotice, 0)
}

// AddReceiptRequest asks node to return offset once it has received the records before this one.
func (o *Outbox) AddReceiptRequest(node topology.NodeID, offset uint64) {
	f := o.beginRecord(node, KindReceiptRequest, 0)
	f.data = binary.AppendUvarint(f.data, offset)
}

// AddReceipt answers a receipt request of node.
func (o *Outbox) AddReceipt(node topology.NodeID, offset uint64) {
	f := o.beginRecord(node, KindReceipt, 0)
	f.data = binary.AppendUvarint(f.data, offset)
}

// QueuedCount returns the number of frames that Flush would send.
func (o *Outbox) QueuedCount() int { return len(o.queue) }

// HasFrame reports whether Flush has a frame for node.
func (o *Outbox) HasFrame(node topology.NodeID) bool {
	f := o.byNode[node]
	return f != nil && f.isQueued
}

// SentCounts returns the numbers of frames that were sent so far.
func (o *Outbox) SentCounts() Counts { return o.sentCounts }

// Flush sends the frames for other nodes, with batching in their headers.
func (o *Outbox) Flush(batching Batching) {
	for _, f := range o.queue {
		f.isQueued = false
		f.data[batchingOffset] = byte(batching)
		o.sendFrame(f)
	}
	o.queue = o.queue[:0]
}

func (o *Outbox) sendFrame(f *pendingFrame) {
	o.sentCounts[f.cause]++
	if !o.options.Send(f.node, f.data) {
		for _, attempt := range f.attempts {
			o.options.HandleUnsent(attempt)
		}
	}
	f.data = f.data[:0]
	f.attempts = f.attempts[:0]
	if cap(f.data) > maxBufferBytes/len(o.byNode) {
		f.data = nil
	}
}

// HasLoopbackFrame reports whether the local node has records for itself.
func (o *Outbox) HasLoopbackFrame() bool { return len(o.loopback.data) > 0 }

// DeliverLoopbackFrame passes those records, if any, to handle, which may add further ones.
func (o *Outbox) DeliverLoopbackFrame(handle func(frame []byte)) {
	frame := o.loopback.data
	if len(frame) == 0 {
		return
	}
	o.loopback.data = o.spareLoopback
	o.spareLoopback = nil
	handle(frame)
	if cap(frame) <= maxFrameBytes {
		o.spareLoopback = frame[:0]
	}
}
