package replica

import (
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// HasFrames reports whether SendFrames has anything to send.
func (h *Host) HasFrames() bool { return len(h.sendQueue) > 0 || h.outbox.QueuedCount() > 0 }

// SendFrames sends one frame to each node that has messages, proposals or results waiting, whatever the batching.
func (h *Host) SendFrames() {
	h.collectMessages()
	h.outbox.Flush(frame.Unbatched)
}

// collectMessages moves the messages of all groups, appends included, into the outbox.
func (h *Host) collectMessages() {
	for _, g := range h.sendQueue {
		g.isQueuedForSend = false
		if !g.isDropped {
			h.linkWindows.sendingGroup = g
			g.core.TakeMessages(func(message *consensus.Message) {
				h.outbox.AddMessage(g.shard, message)
				if len(message.Entries) > 0 {
					h.linkWindows.recordAppend(message)
				}
				if isHeartbeatOrResponse(message) {
					h.latency.probe(message.To.Node())
				}
			})
			if len(g.reads) > 0 { // A sole voter confirms its reads by starting the round.
				g.serveConfirmedReads()
			}
		}
	}
	h.sendQueue = h.sendQueue[:0]
	h.unsentBytes = 0
}

func (h *Host) handleLoopbackFrame(data []byte) {
	err := h.HandleFrame(h.options.Node, data)
	if err != nil {
		panic(fmt.Sprintf("loopback frame of %d bytes: %v", len(data), err))
	}
}

// HandleFrame processes a frame from another node. It retains nothing of data.
func (h *Host) HandleFrame(from topology.NodeID, data []byte) error {
	decoder := wire.NewDecoder(data)
	header, err := frame.DecodeHeader(&decoder)
	if err != nil {
		return err
	}
	h.detector.recordFrame(from, h.now)
	h.latency.recordFrame(from)
	h.router.RecordIncarnation(from, header.Incarnation)
	isInOrder := header.Sequence > h.proposalSequences[header.Incarnation]
	hasProposals := false
	hasEntries := false
	hasHeartbeat := false
	for decoder.Len() > 0 {
		kind, shard := frame.DecodeRecordHeader(&decoder)
		switch kind {
		case frame.KindMessage:
			messageHasEntries := h.receiveMessage(from, shard, &decoder)
			hasEntries = hasEntries || messageHasEntries
			hasHeartbeat = hasHeartbeat || isHeartbeatOrResponse(&h.scratchMessage)
		case frame.KindProposal:
			p := proposal{origin: from, shard: shard}
			p.Proposal, p.data = frame.DecodeProposal(&decoder)
			if decoder.Err() == nil && isInOrder {
				hasProposals = true
				h.recordLoad(p.data[RequestIDBytes:])
				h.proposals.handleProposal(&p)
			}
		case frame.KindResult:
			result := frame.DecodeResult(&decoder)
			if decoder.Err() == nil {
				h.router.HandleResult(from, shard, &result)
			}
		case frame.KindLeaderQuery:
			route, _ := h.findLocalRoute(shard)
			h.outbox.AddLeaderAnswer(from, shard, route)
		case frame.KindLeaderAnswer:
			route := frame.DecodeRoute(&decoder)
			if decoder.Err() == nil {
				h.router.HandleRoute(from, shard, route)
			}
		case frame.KindReadStateQuery:
			queryID := decoder.Uint64()
			if decoder.Err() == nil {
				state := h.ReadState(shard)
				h.outbox.AddReadState(from, shard, queryID, &state)
			}
		case frame.KindReadState:
			queryID, state := frame.DecodeReadState(&decoder)
			if decoder.Err() == nil {
				h.peerReads.handleState(from, shard, queryID, &state)
			}
		case frame.KindLagNotice:
			h.health.caughtUpTick = h.now + settleTicks
		case frame.KindFlushBacklogNotice:
			h.health.backlog.handleNotice()
		case frame.KindReceiptRequest:
			offset := decoder.Uvarint()
			if decoder.Err() == nil {
				h.outbox.AddReceipt(from, offset)
			}
		case frame.KindReceipt:
			offset := decoder.Uvarint()
			if decoder.Err() == nil {
				h.linkWindows.handleReceipt(from, offset)
			}
		case frame.KindLatencyProbe:
			probe := frame.DecodeLatencyProbe(&decoder)
			if decoder.Err() == nil {
				h.latency.handleProbe(from, &probe)
			}
		case frame.KindSeriesMemory:
			freeBytes := decoder.Uvarint()
			if decoder.Err() == nil {
				h.seriesMemory.handleSeriesMemory(from, freeBytes)
			}
		default:
			decoder.Fail()
		}
	}
	if hasHeartbeat {
		h.recordHeartbeat(from)
	}
	if hasProposals {
		h.proposalSequences[header.Incarnation] = header.Sequence
	}
	if hasProposals && header.Batching >= frame.Batched {
		h.scheduler.RecordProposals(from, header.Batching >= frame.Aligned)
	}
	if hasEntries && header.Batching >= frame.Batched {
		h.scheduler.RecordEntries(from)
	}
	return decoder.Err()
}

// findLocalRoute returns what this node's replica of shard knows of its leader, if there is a replica.
func (h *Host) findLocalRoute(shard topology.ShardID) (frame.Route, bool) {
	if g := h.groups.find(shard); g != nil {
		return g.route(), true
	}
	return frame.Route{}, false
}

func (g *group) route() frame.Route {
	if g.isDropped || g.core.IsForcedRecoveryPending() {
		return frame.Route{}
	}
	return frame.Route{Leader: g.core.Leader().Node(), Term: g.core.Term(), Commit: g.core.Commit()}
}

// receiveMessage decodes and processes a consensus message, and reports whether it has entries.
func (h *Host) receiveMessage(from topology.NodeID, shard topology.ShardID, decoder *wire.Decoder) bool {
	message := &h.scratchMessage
	message.Decode(decoder, from, h.options.Node)
	validateCommands(decoder, message.Entries)
	if decoder.Err() == nil {
		h.handleMessage(shard, message)
	}
	clear(message.Entries)
	return len(message.Entries) > 0
}

func (h *Host) handleMessage(shard topology.ShardID, message *consensus.Message) {
	g := h.groups.find(shard)
	if g == nil {
		g = h.lifecycle.recreateGroup(shard, message.To)
	}
	if g == nil {
		return
	}
	if g.core.ID() != message.To {
		g.core.HandleMisaddressed(message.From)
		return
	}
	if g.deposition.ignores(message, h.now) {
		return
	}
	if shard != topology.MetadataShard { // Its entries are control records.
		g.core.DropExcessBatches(message)
	}
	for i := range message.Entries {
		entry := &message.Entries[i]
		h.counters.ReceivedEntryBytes += int64(len(entry.Data))
		h.unsyncedBytes += len(entry.Data)
		if entry.Kind == consensus.EntryCommand {
			h.recordLoad(entry.Data[RequestIDBytes:])
		}
	}
	// Dropping the entries bounds memory while flushes fail or fall behind; the leader resends them.
	if h.maintenance.isMemoryFull && len(message.Entries) > 0 && g.store.FrozenCount() > 0 {
		return
	}
	g.core.HandleMessage(message)
	h.queueAdvance(g)
}

// HandleDisconnect reacts to a lost connection, which usually means that node has crashed.
func (h *Host) HandleDisconnect(node topology.NodeID) {
	// While all nodes are slow, they let connections time out without having failed.
	h.suspectNode(node, h.latency.computeCommonExtraTicks() < ElectionTicks)
	h.latency.handleDisconnect(node)
	h.linkWindows.handleDisconnect(node)
	h.router.HandleDisconnect(node)
}

// handleSilence reacts to the failure detector. While all nodes are slow, they fall silent without having failed.
func (h *Host) handleSilence(node topology.NodeID) {
	h.suspectNode(node, h.config.ExtraElectionTicks < ElectionTicks)
}

// suspectNode confirms reads without node. With startsElections it starts early elections in the shards that node leads.
func (h *Host) suspectNode(node topology.NodeID, startsElections bool) {
	if startsElections {
		for _, g := range h.sortedGroups {
			g.suspectLeader(node)
			h.queueAdvance(g)
		}
	}
	h.peerReads.handleDisconnect(node)
}
