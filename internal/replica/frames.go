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

// The bits of a frame number from levelShift up hold the sender's level, which says what record kinds it understands.
const (
	levelShift = 48
	levelRelay = 1
	localLevel = levelRelay
)

// Frame record kinds.
const (
	recordMessage byte = iota
	recordProposal
	recordResult
	recordLeaderQuery
	recordLeaderAnswer
	recordForward
	recordForwarded
	recordRelayNotice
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
	// sequence is the number of frame.
	sequence uint64
	// incarnation is that of the last frame from the node.
	incarnation uint64
	// level is that of the last frame from the node, or zero after a failure of the connection.
	level uint64
	// sent identifies the proposals in frame.
	sent                     []sender
	isQueued, isRemoteQueued bool
	relayState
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
	// queue holds the other nodes that have a frame, except for those in remoteQueue: these share no
	// group with this node, and get only requests and replies. loopback is this node.
	queue, remoteQueue []*peer
	loopback           peer
	spareLoopback      []byte
	lastSequence       uint64
	// receivedSequences has the highest number of a frame with proposals on each path, and resendSequences that of a
	// frame with resends from each process. Proposals in earlier frames are dropped, so a resend never precedes its original.
	receivedSequences map[framePath]uint64
	resendSequences   map[uint64]uint64
	// remotePartCount counts the proposals and results for nodes that are not neighbors.
	remotePartCount int
	scratchMessage  consensus.Message
}

// framePath identifies a sending process, and the relay that its frames pass or nil.
type framePath struct {
	incarnation uint64
	relay       *peer
}

func newPeerTable(self topology.NodeID) peerTable {
	return peerTable{
		byNode: map[topology.NodeID]*peer{}, loopback: peer{node: self}, lastSequence: localLevel << levelShift,
		receivedSequences: map[framePath]uint64{}, resendSequences: map[uint64]uint64{},
	}
}

func (table *peerTable) countQueuedFrames() int { return len(table.queue) + len(table.remoteQueue) }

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
	return h.beginOrderedRecord(node, kind, shard, 0)
}

// beginOrderedRecord is beginRecord in a frame whose number is at least minSequence. A frame gets its
// number with its first record, so one on another path may be older than a frame that has already left.
func (h *Host) beginOrderedRecord(node topology.NodeID, kind byte, shard topology.ShardID, minSequence uint64) *peer {
	p := h.findPeer(node)
	switch kind {
	case recordProposal, recordLeaderQuery:
		if p.requests != nil {
			p = h.chooseRequestFrame(p, shard)
		}
	case recordResult, recordLeaderAnswer:
		if p.isReplyRelayed {
			p = p.replies
		}
	}
	if (kind == recordProposal || kind == recordResult) && !p.isNeighbor {
		h.peers.remotePartCount++
	}
	if p.sequence < minSequence && p != &h.peers.loopback {
		h.sendFrame(p)
	}
	h.appendRecordHeader(p, kind, uint64(shard))
	return p
}

// appendRecordHeader starts a record in p's frame. subject is a shard, or a node in the records of relays.
func (h *Host) appendRecordHeader(p *peer, kind byte, subject uint64) {
	if p != &h.peers.loopback {
		h.queueFrame(p, kind)
		if len(p.frame) >= maxFrameBytes {
			h.sendFrame(p)
		}
	}
	if len(p.frame) == 0 {
		h.peers.lastSequence++
		p.sequence = h.peers.lastSequence
		p.frame = binary.LittleEndian.AppendUint64(append(p.frame, frameVersion, 0), h.options.WAL.Incarnation)
		p.frame = binary.AppendUvarint(p.frame, h.peers.lastSequence)
	}
	p.frame = binary.AppendUvarint(append(p.frame, kind), subject)
}

func (h *Host) queueFrame(p *peer, kind byte) {
	switch {
	case p.isQueued:
	case p.via != nil:
		p.isQueued, h.relays.queue = true, append(h.relays.queue, p)
		h.queueFrame(p.via, kind)
	case p.isNeighbor || kind == recordMessage:
		p.isQueued, h.peers.queue = true, append(h.peers.queue, p)
	case !p.isRemoteQueued:
		p.isRemoteQueued, h.peers.remoteQueue = true, append(h.peers.remoteQueue, p)
	}
}

func (h *Host) queueMessage(shard topology.ShardID, message *consensus.Message) {
	p := h.beginRecord(message.To.Node(), recordMessage, shard)
	p.frame = message.Append(p.frame)
}

// HasFrames reports whether SendFrames has anything to send.
func (h *Host) HasFrames() bool { return h.hasGroupFrames() || len(h.peers.remoteQueue) > 0 }

func (h *Host) hasGroupFrames() bool { return len(h.sendQueue) > 0 || len(h.peers.queue) > 0 }

// SendFrames sends one frame to each node that has messages, proposals or results waiting.
func (h *Host) SendFrames() {
	h.sendGroupFrames()
	h.sendRemoteFrames()
}

// sendGroupFrames is SendFrames for the nodes that share a group with this one.
func (h *Host) sendGroupFrames() {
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
	h.wrapQueuedFrames()
	for _, p := range h.peers.queue {
		p.isQueued = false
		h.sendFrame(p)
	}
	h.peers.queue = h.peers.queue[:0]
}

// sendRemoteFrames is SendFrames for the nodes that share no group with this one.
func (h *Host) sendRemoteFrames() {
	h.wrapQueuedFrames()
	for _, p := range h.peers.remoteQueue {
		p.isRemoteQueued = false
		h.sendFrame(p)
	}
	h.peers.remoteQueue = h.peers.remoteQueue[:0]
}

func (h *Host) sendFrame(p *peer) {
	if len(p.frame) == 0 {
		return
	}
	p.frame[1] = byte(min(h.router.callerCount, math.MaxUint8))
	if p.via != nil {
		h.wrapFrame(p)
	} else if h.counters.SentFrames++; !h.env.Send(p.node, p.frame) {
		for _, sent := range p.sent {
			h.handleUnsent(sent)
		}
		if p.level > 0 { // Otherwise nothing has been relayed since the last failure.
			p.level, h.relays.refused = 0, append(h.relays.refused, p)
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
	return h.handleFrame(h.findPeer(from), nil, frame)
}

// recordFrameHeader notes what a frame says about its sender p.
func (h *Host) recordFrameHeader(p *peer, writeCount int, incarnation uint64) {
	h.recordWriteCount(p, writeCount)
	for _, frame := range [...]*peer{p, p.requests, p.replies} {
		if frame != nil {
			frame.incarnation = incarnation
		}
	}
}

// handleFrame processes a frame from origin that has passed relay, or none if that is nil.
func (h *Host) handleFrame(origin, relay *peer, frame []byte) error {
	decoder := wire.NewDecoder(frame)
	if version := decoder.Byte(); version != frameVersion {
		return fmt.Errorf("frame has version %d, expected %d", version, frameVersion)
	}
	writeCount, incarnation, sequence := int(decoder.Byte()), decoder.Uint64(), decoder.Uvarint()
	h.recordFrameHeader(origin, writeCount, incarnation)
	if relay == nil {
		origin.level, origin.isAwaited = sequence>>levelShift, false
	}
	from, path := origin.node, framePath{incarnation, relay}
	isInOrder := sequence > h.peers.receivedSequences[path]
	isSuperseded := sequence < h.peers.resendSequences[incarnation]
	hasProposals, hasEntries := false, false
	for decoder.Len() > 0 {
		kind, shard := decoder.Byte(), topology.ShardID(decoder.Uvarint())
		switch kind {
		case recordMessage:
			message := &h.peers.scratchMessage
			message.Decode(&decoder, from, h.options.Node)
			if validateCommands(&decoder, message.Entries); decoder.Err() == nil {
				h.handleMessage(shard, message)
				hasEntries = hasEntries || len(message.Entries) > 0
			}
			clear(message.Entries)
		case recordProposal:
			if p := decodeProposal(&decoder, from, shard); decoder.Err() == nil && isInOrder {
				if !hasProposals {
					hasProposals, h.peers.receivedSequences[path] = true, sequence
					h.setReplyPath(origin, relay)
				}
				if isSuperseded { // A resend on another path has overtaken it.
					h.sendResult(p.sender, shard, routeInfo{}, verdictDeposed, nil)
					continue
				}
				if p.isResend {
					h.peers.resendSequences[incarnation] = sequence
				}
				h.handleProposal(&p)
			}
		case recordResult:
			if r := decodeResult(&decoder); decoder.Err() == nil {
				h.handleResult(from, shard, &r)
			}
		case recordLeaderQuery:
			h.setReplyPath(origin, relay)
			h.answerLeaderQuery(from, shard)
		case recordLeaderAnswer:
			if info := decodeRouteInfo(&decoder); decoder.Err() == nil {
				h.handleRouteInfo(from, shard, info)
			}
		case recordForward, recordForwarded, recordRelayNotice:
			if relay != nil { // A frame passes at most one relay.
				decoder.Fail()
			} else if err := h.handleRelayRecord(origin, kind, topology.NodeID(shard), &decoder); err != nil {
				return err
			}
		default:
			decoder.Fail()
		}
	}
	if hasProposals && from != h.options.Node {
		h.hasPeerProposals = true
		h.proposers.recordArrival(origin, h.now)
	}
	if hasEntries {
		h.appenders.recordArrival(origin, h.now)
	}
	return decoder.Err()
}

func (h *Host) handleMessage(shard topology.ShardID, message *consensus.Message) {
	g := h.groups.find(shard)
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
	h.handleLinkFailure(h.findPeer(node))
}
