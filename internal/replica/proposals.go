package replica

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/store"
	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/wire"
)

const (
	// RequestIDBytes is the prefix of a command entry that identifies the Part that proposed it.
	RequestIDBytes = 8
	// maxWaiters and maxLookups bound the proposals that wait for a commit, per shard, and for a disk lookup, per node.
	maxWaiters = 4096
	maxLookups = 4096
)

// sender identifies one attempt of a Part on its origin node.
type sender struct {
	node      topology.NodeID
	requestID uint64
	attempt   uint64
}

// proposal asks the leader of one term to append a command.
type proposal struct {
	sender
	shard topology.ShardID
	term  uint64
	// isResend means that an earlier attempt may be in the log, after searchAfter.
	isResend, isBackfill bool
	searchAfter          uint64
	// data is the request ID followed by the command.
	data []byte
	// checkedThrough is the last index of the segments that a disk lookup has searched.
	checkedThrough uint64
}

func appendProposal(dst []byte, p *proposal, command []byte) []byte {
	dst = wire.AppendBool(wire.AppendBool(dst, p.isResend), p.isBackfill)
	dst = wire.AppendUvarints(dst, p.attempt, p.term, p.searchAfter, uint64(RequestIDBytes+len(command)))
	return append(binary.LittleEndian.AppendUint64(dst, p.requestID), command...)
}

func decodeProposal(decoder *wire.Decoder, from topology.NodeID, shard topology.ShardID) proposal {
	p := proposal{shard: shard, isResend: decoder.Bool(), isBackfill: decoder.Bool()}
	p.node, p.attempt, p.term, p.searchAfter, p.data = from, decoder.Uvarint(), decoder.Uvarint(), decoder.Uvarint(), decoder.Bytes()
	if len(p.data) < RequestIDBytes {
		decoder.Fail()
		return p
	}
	p.requestID = binary.LittleEndian.Uint64(p.data)
	return p
}

// validateCommands fails decoder if a command entry lacks its request ID or its command.
func validateCommands(decoder *wire.Decoder, entries []consensus.Entry) {
	for i := range entries {
		if entries[i].Kind == consensus.EntryCommand && len(entries[i].Data) <= RequestIDBytes {
			decoder.Fail()
		}
	}
}

// verdict is a leader's answer to one attempt. The values are part of the wire format.
type verdict uint8

const (
	verdictCommitted verdict = iota
	// The attempt may be in the log: its leader was deposed, or cannot search far enough back.
	verdictDeposed
	verdictUndecidable
	// The attempt was not appended.
	verdictNotLeader
	verdictNotReady
	verdictOverloaded
	verdictConflict
	verdictStaleEpoch
	verdictSeriesLimit
	verdictInvalid
	verdictExpired
)

// result carries a verdict. detail is the resolution, the refused rows or a reason.
type result struct {
	requestID, attempt uint64
	verdict            verdict
	route              routeInfo
	detail             []byte
}

func decodeResult(decoder *wire.Decoder) result {
	return result{
		requestID: decoder.Uint64(), attempt: decoder.Uvarint(), verdict: verdict(decoder.Byte()),
		route: decodeRouteInfo(decoder), detail: decoder.Bytes(),
	}
}

func (h *Host) sendResult(to sender, shard topology.ShardID, info routeInfo, v verdict, detail []byte) {
	p := h.beginRecord(to.node, recordResult, shard)
	frame := binary.AppendUvarint(binary.LittleEndian.AppendUint64(p.frame, to.requestID), to.attempt)
	p.frame = wire.AppendBytes(info.append(append(frame, byte(v))), detail)
}

// waiter is an attempt that is answered once index has been applied.
type waiter struct {
	sender
	index, tick uint64
	// key is set if the entry at index has a batch ID.
	key    row.BatchKey
	hasKey bool
	// isOriginal is false for a copy of an entry at or before index, whose resolution is not the copy's.
	isOriginal bool
}

// handleProposal filters and appends a proposal. A ready leader has applied an entry
// of its own term, so its store and its waiters together cover its whole log.
func (h *Host) handleProposal(p *proposal) {
	g := h.groups.find(p.shard)
	if g == nil {
		h.sendResult(p.sender, p.shard, routeInfo{}, verdictNotLeader, nil)
		return
	}
	if g.core.Leader() != g.leader || g.core.Term() != g.term {
		h.advanceGroup(g)
	}
	switch {
	case !g.core.IsReady() && h.deferProposal(g, p):
	case !g.isLeader() || g.term != p.term:
		h.answer(g, p, verdictNotLeader, nil)
	case !g.core.IsReady() || g.transfer.isInstalling:
		h.answer(g, p, verdictNotReady, nil)
	case p.isResend && h.answerResend(g, p):
	case row.IsBatch(p.data[RequestIDBytes:]):
		h.handleBatch(g, p)
	case len(p.data) == RequestIDBytes:
		h.answer(g, p, verdictInvalid, []byte("the command is empty"))
	default:
		h.appendCommand(g, p, row.BatchHeader{})
	}
}

func (h *Host) answer(g *group, p *proposal, v verdict, detail []byte) {
	h.sendResult(p.sender, g.shard, g.routeInfo(), v, detail)
}

// answerResend looks for an earlier attempt in the log, and reports whether it has dealt with p.
func (h *Host) answerResend(g *group, p *proposal) bool {
	after := min(max(p.searchAfter, g.core.Base().Index), g.core.LastIndex())
	for i, entry := range g.core.Entries(after) {
		if entry.Kind == consensus.EntryCommand && binary.LittleEndian.Uint64(entry.Data) == p.requestID && !isMalformedBatch(entry.Data[RequestIDBytes:]) {
			h.answerDuplicate(g, p, after+uint64(i)+1)
			return true
		}
	}
	if after <= p.searchAfter {
		return false
	}
	if header, _, err := row.ParseBatch(p.data[RequestIDBytes:]); err == nil && header.HasID {
		return false // The batch ID filter covers the compacted entries.
	}
	h.answer(g, p, verdictUndecidable, nil)
	return true
}

// isMalformedBatch reports whether stores skip command, so that its presence in the log confirms no write.
func isMalformedBatch(command []byte) bool {
	_, _, err := row.ParseCheckedBatch(command)
	return err != nil && row.IsBatch(command)
}

// answerDuplicate confirms p once its original, at index, has committed.
func (h *Host) answerDuplicate(g *group, p *proposal, index uint64) {
	h.counters.Duplicates++
	switch {
	case index <= g.core.Applied():
		h.answer(g, p, verdictCommitted, nil)
	case len(g.waiters) >= maxWaiters:
		h.answer(g, p, verdictNotReady, nil)
	default:
		g.waiters = append(g.waiters, waiter{sender: p.sender, index: g.core.LastIndex(), tick: h.now})
	}
}

func (h *Host) handleBatch(g *group, p *proposal) {
	command := p.data[RequestIDBytes:]
	header, rows, err := row.ParseCheckedBatch(command)
	if err == nil && header.Epoch != consensus.EpochOf(g.term) {
		h.answer(g, p, verdictStaleEpoch, nil)
		return
	}
	// Retention and the series limit come first, so that the retry of a trimmed batch is told of its refused rows again.
	if expiredRows := g.store.FindExpiredRows(rows, g.proposedFloor); len(expiredRows) > 0 {
		h.answer(g, p, verdictExpired, encodeOrdinals(expiredRows))
		return
	}
	var refusedRows []int
	if err == nil && (header.HasNamedRows || header.Untrusted) {
		refusedRows, err = g.store.CheckBatch(command, h.seriesLimit(g))
	}
	switch {
	case err != nil:
		h.answer(g, p, verdictInvalid, []byte(err.Error()))
	case len(refusedRows) > 0:
		h.answer(g, p, verdictSeriesLimit, encodeOrdinals(refusedRows))
	case !header.HasID || !h.filterBatchID(g, p, header.Key):
		h.appendCommand(g, p, header)
	}
}

func encodeOrdinals(ordinals []int) (detail []byte) {
	for _, ordinal := range ordinals {
		detail = binary.AppendUvarint(detail, uint64(ordinal))
	}
	return detail
}

func decodeOrdinals(detail []byte) (ordinals []int) {
	for decoder := wire.NewDecoder(detail); decoder.Len() > 0; {
		ordinals = append(ordinals, int(decoder.Uvarint()))
	}
	return ordinals
}

func (h *Host) seriesLimit(g *group) int {
	if h.options.SeriesLimitPerShard == 0 || g.shard == topology.MetadataShard {
		return math.MaxInt32
	}
	return h.options.SeriesLimitPerShard
}

// filterBatchID reports whether it has dealt with p, because its ID is known or needs a disk lookup.
func (h *Host) filterBatchID(g *group, p *proposal, key row.BatchKey) bool {
	isConflicting := false
	for i := range g.waiters {
		if w := &g.waiters[i]; w.hasKey && w.key.ID == key.ID {
			if w.key.Content == key.Content {
				h.answerDuplicate(g, p, w.index)
				return true
			}
			isConflicting = true
		}
	}
	switch g.store.FindBatch(key, p.checkedThrough) {
	case store.BatchApplied:
		h.answerDuplicate(g, p, 0)
	case store.BatchConflict:
		h.answer(g, p, verdictConflict, nil)
	case store.BatchNeedsDisk:
		h.lookUpBatch(g, *p, key)
	default:
		if !isConflicting {
			return false
		}
		// The other batch may still be truncated, so the conflict is not final yet.
		h.answer(g, p, verdictNotReady, nil)
	}
	return true
}

// lookUpBatch searches the segments in the background, and then filters p again.
func (h *Host) lookUpBatch(g *group, p proposal, key row.BatchKey) {
	if h.lookupCount >= maxLookups {
		h.answer(g, &p, verdictOverloaded, fmt.Appendf(nil, "%d batch ID lookups are waiting for the disk", maxLookups))
		return
	}
	h.lookupCount++
	h.counters.DiskLookups++
	p.data = slices.Clone(p.data)
	var isFound bool
	var err error
	h.runGroupJob(g, func() { isFound, p.checkedThrough, err = g.store.FindBatchOnDisk(key) }, func() {
		h.lookupCount--
		switch {
		case err != nil:
			h.answer(g, &p, verdictNotReady, []byte(err.Error()))
		case isFound:
			h.answerDuplicate(g, &p, 0)
		default:
			h.handleProposal(&p)
		}
	})
}

func (h *Host) appendCommand(g *group, p *proposal, header row.BatchHeader) {
	if reason := h.checkOverload(g); reason != "" {
		h.answer(g, p, verdictOverloaded, fmt.Appendf(nil, "node %d: %s", h.options.Node, reason))
		return
	}
	// A flush soon frees memory. The sender keeps trying, so its admission window fills and it takes no more
	// work; a refusal would waste the request's other parts. Backfill waits first.
	if m := &h.maintenance; m.isMemoryFull && g.shard != topology.MetadataShard || p.isBackfill && m.isFlushBehind {
		h.answer(g, p, verdictNotReady, fmt.Appendf(nil, "node %d: memtables are waiting to be written to disk", h.options.Node))
		return
	}
	h.counters.Proposals++
	h.unsentBytes += len(p.data)
	h.unsyncedBytes += len(p.data)
	g.proposedFloor = max(g.proposedFloor, store.ParseReadingsFloor(p.data[RequestIDBytes:]))
	index := g.core.Propose(consensus.EntryCommand, p.data)
	g.waiters = append(g.waiters, waiter{sender: p.sender, index: index, tick: h.now, key: header.Key, hasKey: header.HasID, isOriginal: true})
	h.touch(g)
}

// checkOverload returns why g takes no proposal now, or "".
func (h *Host) checkOverload(g *group) string {
	switch {
	case h.persistence.failure != nil:
		return "the write-ahead log cannot be written: " + h.persistence.failure.Error()
	case h.maintenance.hasFlushFailed && h.maintenance.isFlushBehind:
		return "segments cannot be written; the disk may be full"
	case h.syncAge() > stallTicks:
		return "the disk is stalled"
	case len(g.waiters) > 0 && h.now-g.waiters[0].tick > stallTicks:
		return "a majority of the replicas is not persisting writes; their disks may be full or stalled"
	case len(g.waiters) >= maxWaiters || g.core.BytesAfter(g.core.Applied()) > h.maintenance.maxUncommittedBytes:
		return "too many writes are waiting for a majority"
	}
	return ""
}

// answerWaiters confirms the attempts that waited for the entry just applied.
func (h *Host) answerWaiters(g *group, resolution []byte) {
	count := 0
	for ; count < len(g.waiters) && g.waiters[count].index <= g.core.Applied(); count++ {
		w := &g.waiters[count]
		var detail []byte
		if w.isOriginal && w.index == g.core.Applied() {
			detail = resolution
		}
		h.sendResult(w.sender, g.shard, g.routeInfo(), verdictCommitted, detail)
	}
	if count == len(g.waiters) {
		g.waiters = g.waiters[:0]
	} else {
		g.waiters = g.waiters[count:]
	}
}

func (h *Host) failWaiters(g *group) {
	for _, w := range g.waiters {
		h.sendResult(w.sender, g.shard, g.routeInfo(), verdictDeposed, nil)
	}
	g.waiters = nil
}
