package replica

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

// A frame holds everything that one node has for another: docs/formats/replication.md.
const frameVersion = 1

// Frame record kinds.
const (
	recordMessage byte = iota
	recordProposal
	recordResult
	recordLeaderQuery
	recordLeaderAnswer
)

const (
	// A frame that reaches maxFrameBytes is sent before it takes another record.
	maxFrameBytes = 4 << 20
	// peerBufferBytes limits the capacity that all peers' frame buffers keep between frames.
	peerBufferBytes = 16 << 20
)

// peer is the frame under construction for one node.
type peer struct {
	node  topology.NodeID
	frame []byte
	// incarnation is that of the last frame from the node.
	incarnation uint64
	// sent identifies the proposals in frame.
	sent     []sender
	isQueued bool
	// writeCount is the number of writes in flight on the node when it built its last frame, which arrived at frameTick.
	writeCount int
	// lagTick is the last tick at which a voter on the node was behind a local leader.
	lagTick   uint64
	isWriter  bool
	frameTick uint64
}

type peerTable struct {
	byNode    map[topology.NodeID]*peer
	lastFound *peer
	// writers are the peers with a writeCount, and writeCount is their sum.
	writers    []*peer
	writeCount int
	// queue holds the other nodes that have a frame; loopback is this node.
	queue         []*peer
	loopback      peer
	spareLoopback []byte
	lastSequence  uint64
	// receivedSequences has the highest frame number of each sending process.
	// Proposals in an earlier frame are dropped, so a resend never precedes its original.
	receivedSequences map[uint64]uint64
	scratchMessage    consensus.Message
}

func (h *Host) findPeer(node topology.NodeID) *peer {
	if node == h.options.Node {
		return &h.peers.loopback
	}
	if p := h.peers.lastFound; p != nil && p.node == node {
		return p
	}
	p := h.peers.byNode[node]
	if p == nil {
		p = &peer{node: node}
		h.peers.byNode[node] = p
	}
	h.peers.lastFound = p
	return p
}

// beginRecord returns the peer whose frame now ends in the record's header.
func (h *Host) beginRecord(node topology.NodeID, kind byte, shard topology.ShardID) *peer {
	p := h.findPeer(node)
	if node != h.options.Node {
		if !p.isQueued {
			p.isQueued = true
			h.peers.queue = append(h.peers.queue, p)
		}
		if len(p.frame) >= maxFrameBytes {
			h.sendFrame(p)
		}
	}
	if len(p.frame) == 0 {
		h.peers.lastSequence++
		p.frame = binary.LittleEndian.AppendUint64(append(p.frame, frameVersion, 0), h.options.WAL.Incarnation)
		p.frame = binary.AppendUvarint(p.frame, h.peers.lastSequence)
	}
	p.frame = binary.AppendUvarint(append(p.frame, kind), uint64(shard))
	return p
}

func (h *Host) queueMessage(shard topology.ShardID, message *consensus.Message) {
	p := h.beginRecord(message.To.Node(), recordMessage, shard)
	p.frame = message.Append(p.frame)
}

// HasFrames reports whether SendFrames has anything to send.
func (h *Host) HasFrames() bool { return len(h.sendQueue) > 0 || len(h.peers.queue) > 0 }

// SendFrames sends one frame to each node that has messages, proposals or results waiting.
func (h *Host) SendFrames() {
	for _, g := range h.sendQueue {
		g.isQueuedForSend = false
		if !g.isDropped {
			g.core.TakeMessages(func(message *consensus.Message) { h.queueMessage(g.shard, message) })
			if len(g.reads) > 0 { // A sole voter confirms its reads by starting the round.
				g.serveConfirmedReads()
			}
		}
	}
	h.sendQueue, h.unsentBytes = h.sendQueue[:0], 0
	h.sendQueuedFrames()
}

// sendQueuedFrames sends the proposals, results and acknowledgments that are waiting, but starts no append.
func (h *Host) sendQueuedFrames() {
	for _, p := range h.peers.queue {
		p.isQueued = false
		h.sendFrame(p)
	}
	h.peers.queue = h.peers.queue[:0]
}

func (h *Host) sendFrame(p *peer) {
	h.counters.SentFrames++
	p.frame[1] = byte(min(len(h.router.writes), math.MaxUint8))
	if !h.env.Send(p.node, p.frame) {
		for _, sent := range p.sent {
			h.handleUnsent(sent)
		}
	}
	p.frame, p.sent = p.frame[:0], p.sent[:0]
	if cap(p.frame) > peerBufferBytes/len(h.peers.byNode) {
		p.frame = nil
	}
}

func (h *Host) hasLoopbackFrame() bool { return len(h.peers.loopback.frame) > 0 }

func (h *Host) deliverLoopbackFrame() {
	frame := h.peers.loopback.frame
	if len(frame) == 0 {
		return
	}
	h.peers.loopback.frame, h.peers.spareLoopback = h.peers.spareLoopback, nil
	if err := h.HandleFrame(h.options.Node, frame); err != nil {
		panic(fmt.Sprintf("loopback frame of %d bytes: %v", len(frame), err))
	}
	if cap(frame) <= maxFrameBytes {
		h.peers.spareLoopback = frame[:0]
	}
}

// HandleFrame processes a frame from another node. It retains nothing of frame.
func (h *Host) HandleFrame(from topology.NodeID, frame []byte) error {
	decoder := wire.NewDecoder(frame)
	if version := decoder.Byte(); version != frameVersion {
		return fmt.Errorf("frame has version %d, expected %d", version, frameVersion)
	}
	h.recordWriteCount(h.findPeer(from), int(decoder.Byte()))
	incarnation, sequence := decoder.Uint64(), decoder.Uvarint()
	h.findPeer(from).incarnation = incarnation
	isInOrder := sequence > h.peers.receivedSequences[incarnation]
	if isInOrder {
		h.peers.receivedSequences[incarnation] = sequence
	}
	for decoder.Len() > 0 {
		kind, shard := decoder.Byte(), topology.ShardID(decoder.Uvarint())
		switch kind {
		case recordMessage:
			message := &h.peers.scratchMessage
			message.Decode(&decoder, from, h.options.Node)
			if validateCommands(&decoder, message.Entries); decoder.Err() == nil {
				h.handleMessage(shard, message)
			}
			clear(message.Entries)
		case recordProposal:
			if p := decodeProposal(&decoder, from, shard); decoder.Err() == nil && isInOrder {
				h.hasPeerProposals = h.hasPeerProposals || from != h.options.Node
				h.handleProposal(&p)
			}
		case recordResult:
			if r := decodeResult(&decoder); decoder.Err() == nil {
				h.handleResult(from, shard, &r)
			}
		case recordLeaderQuery:
			h.answerLeaderQuery(from, shard)
		case recordLeaderAnswer:
			if info := decodeRouteInfo(&decoder); decoder.Err() == nil {
				h.handleRouteInfo(from, shard, info)
			}
		default:
			decoder.Fail()
		}
	}
	return decoder.Err()
}

func (h *Host) handleMessage(shard topology.ShardID, message *consensus.Message) {
	g := h.groups[shard]
	if g == nil {
		g = h.recreateGroup(shard, message.To)
	}
	if g == nil {
		return
	}
	if g.core.ID() != message.To {
		g.core.HandleMisaddressed(message.From)
		return
	}
	for i := range message.Entries {
		entry := &message.Entries[i]
		h.counters.ReceivedEntryBytes += int64(len(entry.Data))
		h.unsyncedBytes += len(entry.Data)
	}
	// Dropping the entries bounds memory while flushes fail or fall behind; the leader resends them.
	if h.maintenance.isMemoryFull && len(message.Entries) > 0 && g.store.FrozenCount() > 0 {
		return
	}
	g.core.HandleMessage(message)
	h.touch(g)
}

// HandleDisconnect reacts to a lost connection, which usually means that node has crashed.
func (h *Host) HandleDisconnect(node topology.NodeID) {
	for _, g := range h.sortedGroups {
		g.core.HandleDisconnect(node, uint64(scatterShard(g.shard)*256))
		h.touch(g)
	}
	h.forgetLeaderNode(node)
}
