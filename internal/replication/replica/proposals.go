package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

const (
	// RequestIDBytes is the prefix of a command entry that identifies the Part that proposed it.
	RequestIDBytes = frame.RequestIDBytes
	// maxWaiters and maxLookups bound the proposals that wait for a commit, per shard, and for a disk lookup, per node.
	maxWaiters = 4096
	maxLookups = 4096
)

// proposal is a request of the node origin that this node append a command.
type proposal struct {
	frame.Proposal
	origin topology.NodeID
	shard  topology.ShardID
	// data is the request ID followed by the command.
	data []byte
	// nonce is set for a deletion that has one. data then starts with the deletion's ID.
	nonce *DeletionNonce
	// checkedThrough has, for each key of filterBatchID, the last index of the segments that a disk lookup has searched.
	checkedThrough [2]topology.LogIndex
	// hasConflictOnDisk means that those segments have the ID of that key with other content.
	hasConflictOnDisk [2]bool
	// reservedBytes is the memory that the series which data defines may take, and reservedSeriesCount bounds their number.
	reservedBytes       int64
	reservedSeriesCount int
	farmClaims          store.FarmClaims
}

// countOmissions returns the number of rows that the sender has omitted from p, which is a valid batch.
func (p *proposal) countOmissions() int {
	return row.ParseOmissions(p.data[RequestIDBytes:]).Fingerprints.Len()
}

// validateCommands fails decoder if a command entry lacks its request ID or its command.
func validateCommands(decoder *wire.Decoder, entries []consensus.Entry) {
	for i := range entries {
		if entries[i].Kind == consensus.EntryCommand && len(entries[i].Data) <= RequestIDBytes {
			decoder.Fail()
		}
	}
}

// waiter is an attempt that is answered once index has been applied.
type waiter struct {
	origin  topology.NodeID
	attempt frame.Attempt
	index   topology.LogIndex
	tick    uint64
	// key is set if the entry at index has a batch ID.
	key    row.BatchKey
	hasKey bool
	// sharedContent is that of row.ParseSharedKey.
	sharedContent uint64
	// isPartial means that the entry omits rows of its batch.
	isPartial bool
	// isOriginal is false for a copy of an entry at or before index, whose resolution is not the copy's.
	isOriginal          bool
	reservedBytes       int64 // Its part of seriesMemory.reservedBytes.
	reservedSeriesCount int   // Its part of group.reservedSeriesCount.
	// farmClaims are those of the entry, which the catalog lacks until index is applied.
	farmClaims store.FarmClaims
}

// proposalHandler validates, deduplicates and appends the commands that are proposed to this node's leaders, and answers them.
type proposalHandler struct {
	*groupSet
	maintenance  *maintenance
	persistence  *persistence
	seriesMemory *seriesMemory
	deletions    *deletionResolver
	// advanceGroup is Host.advanceGroup.
	advanceGroup func(*group)
	// handOver is leadership.handOver.
	handOver func(*group) bool
	// lookupCount is the number of running disk lookups.
	lookupCount int
}

// handleProposal filters and appends a proposal. A ready leader has applied an entry
// of its own term, so its store and its waiters together cover its whole log.
func (h *proposalHandler) handleProposal(p *proposal) {
	g := h.groups.find(p.shard)
	if g == nil {
		h.outbox.AddResult(p.origin, p.shard, &frame.Result{Attempt: p.Attempt, Outcome: frame.NotLeader})
		return
	}
	if g.core.Leader() != g.leader || g.core.Term() != g.term {
		h.advanceGroup(g)
	}
	switch {
	case h.canDeferProposal(g, p):
		h.deferProposal(g, p)
	case !g.isLeader() || g.term != p.Term:
		h.answer(g, p, frame.NotLeader, nil)
	case !g.core.IsReady() || g.transfer.isInstalling:
		h.answer(g, p, frame.NotReady, nil)
	default:
		h.handleCommand(g, p)
	}
}

// handleCommand requires that g is the ready leader of p.Term.
func (h *proposalHandler) handleCommand(g *group, p *proposal) {
	if isNonceCommand(p.data[RequestIDBytes:]) {
		h.handleNonceCommand(g, p)
		return
	}
	if p.IsResend {
		isAnswered := h.answerResend(g, p)
		if isAnswered {
			return
		}
	}
	directoryEpoch, isStale := g.checkEpoch(p.data[RequestIDBytes:])
	switch {
	case isStale:
		h.answer(g, p, StaleEpoch, frame.EncodeDirectoryEpoch(directoryEpoch))
	case row.IsBatch(p.data[RequestIDBytes:]):
		h.handleBatch(g, p)
	case store.IsSourceLookup(p.data[RequestIDBytes:]):
		// A deposed leader's IDs may be outdated, but the leader that appends rows checks them.
		h.answer(g, p, Described, g.store.Catalog().DescribeSources(store.ListLookupKeys(p.data[RequestIDBytes:])).Encode())
	case len(p.data) == RequestIDBytes:
		h.answer(g, p, Invalid, []byte("the command is empty"))
	case store.IsDeletion(p.data[RequestIDBytes:]) && !store.IsEmptyDeletion(p.data[RequestIDBytes:]) && g.store.FindShardCount() > 0:
		// Only a nonce states the sender's shard count. A node sends none while its map precedes topology.Format6.
		h.answer(g, p, Invalid, []byte("the sender's cluster map lacks the added shards"))
	case store.IsDeletion(p.data[RequestIDBytes:]):
		h.deletions.queueDeletion(g, p)
	case g.overtakesDeletion(p.data[RequestIDBytes:]):
		h.answer(g, p, frame.NotReady, []byte("the floor is waiting for a deletion"))
	default:
		h.appendCommand(g, p, row.BatchHeader{})
	}
}

func (h *proposalHandler) answerWaiter(g *group, w *waiter, outcome Outcome, detail []byte) {
	h.seriesMemory.reservedBytes -= w.reservedBytes
	g.reservedSeriesCount -= w.reservedSeriesCount
	h.outbox.AddResult(w.origin, g.shard, &frame.Result{Attempt: w.attempt, Outcome: outcome, Route: g.route(), Detail: detail})
}

// answerResend looks for an earlier attempt in the log, and reports whether it has dealt with p.
func (h *proposalHandler) answerResend(g *group, p *proposal) bool {
	if store.IsSourceLookup(p.data[RequestIDBytes:]) { // It is never appended.
		return false
	}
	index, isComplete := g.findRequest(p.RequestID, p.SearchAfter)
	if index != 0 {
		h.answerDuplicate(g, p, index)
		return true
	}
	if isComplete {
		return false
	}
	if header, _, err := row.ParseBatch(p.data[RequestIDBytes:]); err == nil && header.HasID {
		return false // The batch ID filter covers the compacted entries.
	}
	h.answer(g, p, frame.Compacted, nil)
	return true
}

// findRequest returns the index after searchAfter of the entry with requestID, or zero and whether none of those entries is compacted.
func (g *group) findRequest(requestID uint64, searchAfter topology.LogIndex) (index topology.LogIndex, isComplete bool) {
	after := min(max(searchAfter, g.core.Base().Index), g.core.LastIndex())
	for i, entry := range g.core.Entries(after) {
		if entry.Kind == consensus.EntryCommand && binary.LittleEndian.Uint64(entry.Data) == requestID && !isMalformedBatch(entry.Data[RequestIDBytes:]) {
			return after + topology.LogIndex(i) + 1, true
		}
	}
	return 0, after <= searchAfter
}

// isMalformedBatch reports whether stores skip command, so that its presence in the log confirms no write.
func isMalformedBatch(command []byte) bool {
	_, _, err := row.ParseCheckedBatch(command)
	return err != nil && row.IsBatch(command)
}

// answerDuplicate confirms p once its original, at index, has committed.
func (h *proposalHandler) answerDuplicate(g *group, p *proposal, index topology.LogIndex) {
	h.counters.Duplicates++
	switch {
	case index <= g.core.Applied():
		h.answer(g, p, Committed, nil)
	case len(g.waiters) >= maxWaiters:
		h.answer(g, p, frame.NotReady, nil)
	default:
		g.waiters = append(g.waiters, waiter{origin: p.origin, attempt: p.Attempt, index: g.core.LastIndex(), tick: h.now})
	}
}

// checkEpoch reports whether command is of another shard epoch, or of an earlier directory epoch
// than the log's, which it returns. A command of a later directory epoch raises the shard's.
func (g *group) checkEpoch(command []byte) (directoryEpoch sharding.DirectoryEpoch, isStale bool) {
	epoch, hasEpoch := store.ParseEpoch(command)
	if !hasEpoch {
		return 0, false
	}
	directoryEpoch = g.store.FindDirectoryEpoch(max(sharding.DirectoryEpochOf(epoch), g.proposedDirectoryEpoch))
	if epoch == sharding.JoinEpochs(directoryEpoch, consensus.EpochOf(g.term)) {
		return directoryEpoch, false
	}
	return directoryEpoch, true
}

func (h *proposalHandler) handleBatch(g *group, p *proposal) {
	command := p.data[RequestIDBytes:]
	header, rows, err := row.ParseCheckedBatch(command)
	if err == nil && p.Scope != "" && header.IsLookup && !header.HasID {
		h.answerScopeCheck(g, p, header, rows)
		return
	}
	if g.awaitsRetentionChange(rows) {
		h.answer(g, p, frame.NotReady, []byte("old readings are waiting for a change of the retention"))
		return
	}
	if err == nil {
		err = g.store.CheckIDs(header, rows, p.NameChecksum, p.SchemaChecksum, g.deletions.pendingDrops)
	}
	if err == nil && p.Scope != "" {
		p.farmClaims, err = g.store.CheckScope(header, rows, p.Scope)
	}
	switch expiredRows := g.store.FindExpiredRows(rows); {
	case errors.Is(err, store.ErrOtherFarm):
		h.answer(g, p, Forbidden, []byte(err.Error()))
	case errors.Is(err, store.ErrDroppedSeries), errors.Is(err, store.ErrStaleIDs) && (p.NameChecksum != 0 || !header.Untrusted):
		h.answer(g, p, Dropped, nil)
	case err != nil:
		h.answer(g, p, Invalid, []byte(err.Error()))
	case len(expiredRows) > 0: // The sender omits them, and then learns which of them an earlier attempt has stored.
		h.answerExpired(g, p, expiredRows, g.store.Catalog())
	case row.ParseOmissions(command).RequiredFloor > g.store.ReadingsFloor():
		h.answer(g, p, frame.NotReady, []byte("the shard has not logged the retention floor yet"))
	case len(p.farmClaims) > 0 && slices.ContainsFunc(g.waiters, func(w waiter) bool { return w.farmClaims.Contradicts(p.farmClaims) }):
		h.answer(g, p, frame.NotReady, []byte("an uncommitted batch gives a new turbine another farm"))
	case header.HasNamedRows && g.deletions.holdsNamedRows:
		h.answer(g, p, frame.NotReady, []byte("new series are waiting for a deletion"))
	default:
		h.appendBatch(g, p, header, rows)
	}
}

// answerScopeCheck answers a lookup that asks only whether p.Scope permits its sources.
func (h *proposalHandler) answerScopeCheck(g *group, p *proposal, header row.BatchHeader, rows []byte) {
	if _, err := g.store.CheckScope(header, rows, p.Scope); err != nil {
		h.answer(g, p, Forbidden, []byte(err.Error()))
		return
	}
	h.answer(g, p, Absent, nil)
}

// appendBatch appends a valid batch, unless its series exceed a limit or its ID is known.
func (h *proposalHandler) appendBatch(g *group, p *proposal, header row.BatchHeader, rows []byte) {
	// The lookup of a refusal leaves the room of a concurrent copy, which may yet be written.
	isRefusalLookup := len(rows) == 0 && header.IsLookup && len(row.ParseOmissions(p.data[RequestIDBytes:]).Fingerprints) > 0
	if len(rows) == 0 && !isRefusalLookup { // The request is being refused as a whole.
		h.seriesMemory.releaseCheck(g, header.Key)
	}
	// A stored batch needs room only for series that were deleted since. Otherwise the limit comes
	// first, which still reports the rows that an earlier release has trimmed without a record.
	isIDFirst := h.options.Shared.RecordsOmissionsInEveryRelease(header) && len(g.store.Catalog().Dropped()) > 0
	if isIDFirst && h.filterBatchID(g, p, header.Key) {
		return
	}
	if header.HasNamedRows {
		isAdmitted := h.seriesMemory.admitSeries(g, p, header, rows)
		if !isAdmitted {
			return
		}
	}
	if header.HasID && !isIDFirst {
		isHandled := h.filterBatchID(g, p, header.Key)
		if isHandled {
			return
		}
	}
	if header.IsLookup {
		if !isRefusalLookup {
			h.seriesMemory.holdCheck(g, p, header.Key)
		}
		h.answer(g, p, Absent, nil)
		return
	}
	h.appendCommand(g, p, header)
}

// answerExpired refuses the rows of the valid batch p that have the ascending ordinals. p has passed Store.CheckIDs with names.
func (h *proposalHandler) answerExpired(g *group, p *proposal, ordinals []int, names *catalog.Catalog) {
	header, rows, _ := row.ParseBatch(p.data[RequestIDBytes:])
	// A sender that has not learned of topology.Format7 yet can read this answer once the log shows that format.
	if header.ListsExpiredRows || header.HasID && g.store.HasFixedUnlistedFloor() {
		h.answer(g, p, frame.ExpiredWithFingerprints, frame.EncodeExpiry(ordinals, dedup.FingerprintRows(rows, ordinals, names)))
		return
	}
	h.answer(g, p, Expired, frame.EncodeOrdinals(ordinals))
}

func (h *proposalHandler) appendCommand(g *group, p *proposal, header row.BatchHeader) {
	if err := g.store.CheckDeletion(p.data[RequestIDBytes:], g.retention.floor); err != nil {
		h.answer(g, p, Invalid, []byte(err.Error()))
		return
	}
	if reason := h.checkOverload(g, p); reason != "" {
		h.answer(g, p, Rejected, fmt.Appendf(nil, "node %d: %s", h.options.Node, reason))
		return
	}
	if refusal, hasSpace := h.checkDiskCredit(g, p); !hasSpace {
		h.answer(g, p, refusal, fmt.Appendf(nil, "node %d: a batch of %d bytes does not fit: %s", h.options.Node, len(p.data), diskReserveRefusal))
		return
	}
	// A flush soon frees memory. The sender keeps trying, so its admission window fills and it takes no more
	// work; a refusal would waste the request's other parts. Backfill waits first.
	m := h.maintenance
	if m.isMemoryFull && g.shard != topology.MetadataShard || p.IsBackfill && m.isFlushBehind {
		h.answer(g, p, frame.NotReady, fmt.Appendf(nil, "node %d: memtables are waiting to be written to disk", h.options.Node))
		return
	}
	h.counters.Proposals++
	h.unsentBytes += len(p.data)
	h.unsyncedBytes += len(p.data)
	epoch, _ := store.ParseEpoch(p.data[RequestIDBytes:])
	g.proposedDirectoryEpoch = max(g.proposedDirectoryEpoch, sharding.DirectoryEpochOf(epoch))
	index := g.core.Propose(consensus.EntryCommand, p.data)
	g.core.GrantCredits()
	g.retention.extend(p.data[RequestIDBytes:], index)
	h.seriesMemory.releaseCheck(g, header.Key)
	h.seriesMemory.reservedBytes += p.reservedBytes
	g.reservedSeriesCount += p.reservedSeriesCount
	var sharedKey row.BatchKey
	if header.HasID {
		sharedKey = row.ParseSharedKey(p.data[RequestIDBytes:], header.Key)
	}
	g.waiters = append(g.waiters, waiter{
		origin: p.origin, attempt: p.Attempt, index: index, tick: h.now, key: header.Key, hasKey: header.HasID, isOriginal: true, reservedBytes: p.reservedBytes,
		reservedSeriesCount: p.reservedSeriesCount,
		farmClaims:          p.farmClaims,
		sharedContent:       sharedKey.Content,
		isPartial:           header.HasID && p.countOmissions() > 0,
	})
	h.queueAdvance(g)
}

// checkOverload returns why g does not take p now, or "".
func (h *proposalHandler) checkOverload(g *group, p *proposal) string {
	switch {
	case h.persistence.failure != nil:
		return "the write-ahead log cannot be written: " + h.persistence.failure.Error()
	case h.maintenance.hasFlushFailed && h.maintenance.isFlushBehind:
		return "segments cannot be written; the disk may be full"
	case h.persistence.syncAge() > stallTicks:
		return "the disk is stalled"
	case len(g.waiters) > 0 && h.now-g.waiters[0].tick > stallTicks:
		return "a majority of the replicas is not persisting writes; their disks may be full or stalled"
	case len(g.waiters) >= maxWaiters || g.core.BytesAfter(g.core.Applied()) > h.maintenance.maxUncommittedBytes:
		return "too many writes are waiting for a majority"
	case row.IsBatch(p.data[RequestIDBytes:]) && g.isAtDiskReserve():
		return diskReserveRefusal
	}
	return ""
}

// answerWaiters confirms the attempts that waited for the entry just applied.
func (h *proposalHandler) answerWaiters(g *group, resolution []byte) {
	count := 0
	for ; count < len(g.waiters) && g.waiters[count].index <= g.core.Applied(); count++ {
		w := &g.waiters[count]
		var detail []byte
		if w.isOriginal && w.index == g.core.Applied() {
			detail = resolution
		}
		h.answerWaiter(g, w, Committed, detail)
	}
	if count == len(g.waiters) {
		g.waiters = g.waiters[:0]
	} else {
		g.waiters = g.waiters[count:]
	}
}

func (h *proposalHandler) failWaiters(g *group) {
	for i := range g.waiters {
		h.answerWaiter(g, &g.waiters[i], Unknown, nil)
	}
	g.waiters = nil
	h.deletions.failDeletions(g)
}
