package replica

import (
	"fmt"
	"math"
	"path/filepath"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/failpoint"
)

// group is this node's replica of one shard.
type group struct {
	shard topology.ShardID
	core  *consensus.Replica
	store *store.Store
	// founding is the membership before the first entry; empty on a replica that joined later.
	founding consensus.Membership

	isQueuedForAdvance, isQueuedForSend, isQueuedForSync bool
	isDropped                                            bool
	// isNew means that CreateReplica has made the replica in this process.
	isNew bool
	// dropSyncCount is the WAL frame that holds the drop record.
	dropSyncCount uint64
	jobCount      int

	// leader and term are the values that Advance last saw.
	leader topology.ReplicaID
	term   topology.Term
	// startTick is the last tick before the replica could first campaign.
	startTick uint64
	// earlierCommit is the commit index at the last check of the followers' lag.
	earlierCommit topology.LogIndex
	waiters       []waiter
	deferral      deferral
	diskProbe     diskProbe
	deposition    deposition
	deletions     deletionQueue
	// reservedSeriesCount is at least the number of series that the entries of waiters define.
	reservedSeriesCount int
	// creditRefusalExpiry is the tick until which the status shows that a batch has lacked disk space.
	creditRefusalExpiry uint64
	// seriesRefusalExpiry is the tick until which the status shows that new series were refused.
	seriesRefusalExpiry uint64
	expiredSeries       expiredSeries
	reads               []pendingRead
	// logWatches end once the applied index differs from watchedIndex.
	logWatches   []*LogWatch
	watchedIndex topology.LogIndex
	retention    retentionBarrier
	// proposedDirectoryEpoch is the greatest directory epoch of any command that this replica has appended.
	proposedDirectoryEpoch sharding.DirectoryEpoch

	// sealedIndex ends the last frozen memtable or segment; durableIndex ends the last segment.
	sealedIndex, durableIndex topology.LogIndex
	// unstaggeredIndex ends the last segment that a catch-up has cut, at about the same time in all shards.
	unstaggeredIndex      topology.LogIndex
	isSealDue             bool
	nextDueSealTick       uint64
	isFlushing, isMerging bool
	// retryTick delays flushes and merges after an error.
	retryTick uint64
	// mergeRetryTick delays only merges. One that does not fit on the disk fails at each retry, while flushes must go on.
	mergeRetryTick             uint64
	flushFailure, mergeFailure jobFailure

	appliedBytes int64
	applyTick    uint64
	walUse       walUse
	transfer     groupTransfer
	tiering      groupTiering
	digest       digestSnapshot
}

const (
	shardsDirectory    = "shards"
	groupDirectoryName = "%d-%x" // The shard and the generation of the replica ID.
)

// LocateDirectory returns the directory of a replica's store under hostDirectory, which is Options.Directory.
func LocateDirectory(hostDirectory string, shard topology.ShardID, id topology.ReplicaID) string {
	return filepath.Join(hostDirectory, shardsDirectory, fmt.Sprintf(groupDirectoryName, shard, uint64(id>>32)))
}

// FindSegment implements consensus.SegmentIndex.
func (g *group) FindSegment(index topology.LogIndex) (last topology.LogIndex, sizeBytes int64, ok bool) {
	pinned := g.store.PinSegment(index)
	if pinned == nil {
		return 0, 0, false
	}
	defer pinned.Release()
	descriptor := pinned.Descriptor()
	return descriptor.Last.Index, descriptor.Bytes(), true
}

func (g *group) isLeader() bool { return g.core.Role() == consensus.Leader }

// suspectLeader starts an early election if node leads g.
func (g *group) suspectLeader(node topology.NodeID) {
	g.core.HandleDisconnect(node, uint64(scatterShard(g.shard)*256))
}

func (h *Host) advanceGroup(g *group) {
	if g.core.Leader() != g.leader || g.core.Term() != g.term {
		g.leader = g.core.Leader()
		g.term = g.core.Term()
		h.handleLeaderChange(g)
	}
	if !g.transfer.isInstalling {
		g.prefetchCommitted()
		for {
			isReady := h.maintenance.prepareNextEntry(g)
			if !isReady {
				break
			}
			entry := g.core.NextCommitted()
			if entry == nil {
				break
			}
			h.applyEntry(g, entry)
		}
	}
	if len(g.deferral.proposals) > 0 {
		h.proposals.resumeProposals(g)
	}
	h.deletions.advanceDeletions(g)
	if len(g.reads) > 0 {
		g.serveConfirmedReads()
	}
	if len(g.logWatches) > 0 {
		h.checkLogWatches(g)
	}
	offer, hasOffer := g.core.TakeSegmentOffer()
	if hasOffer {
		h.receiver.acceptOffer(g, offer)
	}
	if !g.isQueuedForSend && g.core.HasMessages() {
		g.isQueuedForSend = true
		h.sendQueue = append(h.sendQueue, g)
	}
	h.persistence.queueSync(g)
}

// prefetchCommitted overlaps the cache misses of the entries that are applied next.
func (g *group) prefetchCommitted() {
	const maxCount = 16
	if applied := g.core.Applied(); g.core.Commit() > applied {
		entries := g.core.Entries(applied)
		for i := range min(len(entries), int(min(g.core.Commit()-applied, maxCount))) {
			store.PrefetchCommand(entries[i].Data)
		}
	}
}

// handleLeaderChange runs before further entries are applied, because another
// leader may have replaced the entries that the waiters refer to.
func (h *Host) handleLeaderChange(g *group) {
	g.retention = retentionBarrier{floor: math.MinInt64}
	h.proposals.failWaiters(g)
	g.failReads(ErrNotLeader)
	g.cancelLeaderTiering()
	if g.leader != 0 {
		h.router.UpdateRoute(g.shard, g.route(), true)
	}
	if g.leader != 0 && !g.isLeader() {
		h.detector.watch(g.leader.Node(), h.now)
	}
	if g.isLeader() {
		h.counters.LeaderStarts++
		h.options.Logger.Debug("became leader", "shard", g.shard, "term", g.term)
	}
}

func (h *Host) applyEntry(g *group, entry *consensus.Entry) {
	if h.options.ObserveEntry != nil {
		h.options.ObserveEntry(g.shard, g.core.Applied(), entry)
	}
	var resolution []byte
	switch entry.Kind {
	case consensus.EntryCommand:
		command := entry.Data[RequestIDBytes:]
		g.appliedBytes += int64(len(command))
		g.applyTick = h.now
		resolution = g.store.Apply(g.core.Applied(), command)
		// A listing takes effect, and a deletion or retention floor frees disk space, only once it is in a segment.
		if store.IsListing(command) {
			g.sealMemtable()
		} else if !store.IsWrite(command) {
			g.isSealDue = true
			g.seriesRefusalExpiry, g.creditRefusalExpiry = 0, 0
			g.invalidateExpiredCount()
		}
	case consensus.EntrySeal:
		g.sealMemtable()
		failpoint.Reach(failpoint.SealApplied)
	case consensus.EntryDigest:
		h.keepDigestSnapshot(g)
	}
	if len(g.waiters) > 0 {
		h.proposals.answerWaiters(g, resolution)
	}
}

func (g *group) appliedPosition() store.Position {
	position, membership := g.core.AppliedState()
	return store.Position{Index: position.Index, Term: position.Term, Membership: membership.Marshal()}
}

func (g *group) status() Status {
	core := g.core
	return Status{
		Shard: g.shard, ID: core.ID(), IsLeader: g.isLeader(), Leader: core.Leader(), Term: core.Term(),
		CommitIndex: core.Commit(), AppliedIndex: core.Applied(), LastIndex: core.LastIndex(), DurableIndex: g.durableIndex,
		LastTerm: core.LastTerm(), AppliedBytes: g.appliedBytes,
		IsRecovering: !core.IsRecoveryDurable(), AwaitedPeers: core.AwaitedPeers(), IsMajorityLost: core.IsMajorityLost(),
		IsPolling: core.IsPolling(), HasLostData: core.DataLoss() != consensus.LossUnproven, VouchRefusal: core.CheckVouch(), HasDiverged: core.HasDiverged(),
		IsDamaged: g.store.NeedsRepair(), LacksDownloadSpace: g.transfer.lacksSpace,
		Membership: core.Membership(), IsMembershipSettled: core.IsMembershipSettled(),
		Followers: core.Followers(), Store: g.store.Stats(),
	}
}

// sealMemtable freezes the applied entries as the next segment.
func (g *group) sealMemtable() {
	if g.transfer.isInstalling || g.core.Applied() == g.sealedIndex {
		return
	}
	g.store.Seal(g.appliedPosition())
	g.sealedIndex = g.core.Applied()
	g.isSealDue = false
}
