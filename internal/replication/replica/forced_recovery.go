package replica

import (
	"errors"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
)

// ErrForcedRecoveryCanceled reports a forced recovery that has not taken effect, and never will.
var ErrForcedRecoveryCanceled = errors.New("the forced recovery was canceled, because the disk has not synced it in time")

// AwaitForcedRecovery returns a Condition that holds once the forced recovery that has just started has committed.
func (h *Host) AwaitForcedRecovery(shard topology.ShardID) (condition Condition, err error) {
	err = h.withGroup(shard, func(g *group) error {
		term := g.core.Term()
		condition = func() (bool, error) {
			if g.core.Term() < term {
				return false, ErrForcedRecoveryCanceled
			}
			return !g.core.IsForcedRecoveryPending(), nil
		}
		return nil
	})
	return condition, err
}

// isAtForcedRecovery reports whether the next entry to apply is the committed first one of this replica's own forced recovery.
func (g *group) isAtForcedRecovery() bool {
	if consensus.EpochOf(g.term) == 0 || g.core.Applied() >= min(g.core.Commit(), g.core.LastIndex()) {
		return false
	}
	return g.isOwnForcedRecovery(g.core.Entries(g.core.Applied())[0])
}

// isOwnForcedRecovery reports whether entry makes this replica the only voter, in a later epoch than the applied one.
func (g *group) isOwnForcedRecovery(entry consensus.Entry) bool {
	if entry.Kind != consensus.EntryMembership {
		return false
	}
	applied, _ := g.core.AppliedState()
	return consensus.EpochOf(entry.Term) > consensus.EpochOf(applied.Term) &&
		slices.Equal(consensus.UnmarshalMembership(entry.Data).Voters, []topology.ReplicaID{g.core.ID()})
}

// hasJoinedAfterLoggedRecoveries reports whether the replica joined after every forced recovery among its unapplied entries, so that
// none of them has discarded what its files reflect. A recovery removes all members but its survivor, and only one without a log is added again.
func (g *group) hasJoinedAfterLoggedRecoveries() bool {
	applied, _ := g.core.AppliedState()
	return consensus.EpochOf(g.core.LastTerm()) == consensus.EpochOf(applied.Term) ||
		applied.Index > 0 && !slices.ContainsFunc(g.core.Entries(applied.Index), g.isOwnForcedRecovery)
}

// mayHaveDiscardedRollups reports whether final rollup files are ahead of a log of an earlier epoch, or in quarantine. Only prepareNextEntry may then admit an entry.
func (g *group) mayHaveDiscardedRollups() bool {
	applied, _ := g.core.AppliedState()
	return consensus.EpochOf(applied.Term) < consensus.EpochOf(g.core.Term()) && (g.store.HasRollupsAfter(applied.Index) || g.needsRollupRestore())
}

// needsRollupRestore reports whether final rollups are missing, and the quarantine has not been searched for them before the next entry.
func (g *group) needsRollupRestore() bool {
	_, isMissing := g.store.FindMissingRollups()
	return isMissing && g.transfer.restoredIndex != g.core.Applied()+1
}

// hasOutlivedForcedRecovery reports whether the group has had other members since the forced recovery that is applied next.
// The replica then replays that entry after a loss of its disk, and has received its files from those members.
func (g *group) hasOutlivedForcedRecovery() bool {
	return g.core.Membership().Position.Index > g.core.Applied()+1 || g.core.Leader() != 0 && !g.isLeader()
}

// prepareNextEntry reports whether the next committed entry may be applied. The first entry of a forced recovery waits
// until no final rollup file reflects discarded entries. Before that entry is committed, the files are still valid,
// and a restart replays it until they are truncated.
func (m *maintenance) prepareNextEntry(g *group) (isReady bool) {
	if isChecked := m.checkRollupEpoch(g, g.core.Leader() != 0); !isChecked {
		return false
	}
	if !g.isAtForcedRecovery() || g.hasOutlivedForcedRecovery() {
		return true
	}
	if g.transfer.download != nil { // It may be installing a final rollup file.
		g.cancelTransfer()
		return false
	}
	startJob := m.startRollupTruncation
	if g.needsRollupRestore() {
		startJob = m.startRollupRestore
	} else if !g.store.HasRollupsAfter(g.core.Applied()) {
		return true
	}
	// Only its election proves that the replica is still the only voter.
	if g.isLeader() && g.core.IsEpochDurable() && !g.isMerging && m.now >= g.retryTick && m.ctx.Err() == nil {
		startJob(g)
	}
	return false
}

// checkRollupEpoch reports whether the replica may apply entries and install files. Final rollup files that are ahead of a log of an
// earlier epoch may reflect entries that a forced recovery has discarded. Unless the store's RollupTerm or the log proves the opposite, they are quarantined
// and fetched again. Unless hasSender, no peer is known to have them, and they stay for a forced recovery that keeps this replica.
func (m *maintenance) checkRollupEpoch(g *group, hasSender bool) (isChecked bool) {
	epoch := consensus.EpochOf(g.core.Term())
	if epoch == g.transfer.rollupEpoch {
		return true
	}
	if g.transfer.isInstallingRollups || g.transfer.isDroppingRollups { // The store's list of files is about to change.
		return false
	}
	applied, _ := g.core.AppliedState()
	rollupTerm := g.store.RollupTerm()
	areRollupsCurrent := rollupTerm != 0 && consensus.AreOfOneHistory(rollupTerm, g.core.Term())
	if areRollupsCurrent || consensus.EpochOf(applied.Term) == epoch || !g.store.HasRollupsAfter(applied.Index) ||
		consensus.EpochOf(g.core.LastTerm()) == epoch && g.hasJoinedAfterLoggedRecoveries() {
		g.transfer.rollupEpoch = epoch
		return true
	}
	if slices.Equal(g.core.Membership().Voters, []topology.ReplicaID{g.core.ID()}) && (g.core.Leader() == 0 || g.isLeader()) {
		return true // The survivor has no other copy, and truncates them.
	}
	if !hasSender && g.hasJoinedAfterLoggedRecoveries() {
		return false // As a survivor, it would apply only entries of their history before it truncates them.
	}
	if !g.isMerging && !g.transfer.isInstalling && m.now >= g.retryTick && m.ctx.Err() == nil {
		g.isMerging = true
		g.transfer.isDroppingRollups = true
		var err error
		m.runGroupJob(g, func() { err = g.store.DropRollupsAfter(applied.Index) }, func() {
			g.transfer.isDroppingRollups = false
			g.isMerging = false
			m.recordJobResult(g, "removal of rollups", &m.counters.Merges, err)
		})
	}
	return false
}

// startRollupRestore takes back the files that checkRollupEpoch has quarantined, because no peer will replace them.
func (m *maintenance) startRollupRestore(g *group) {
	g.transfer.isInstalling = true
	g.isMerging = true
	applied := g.appliedPosition()
	var err error
	m.runGroupJob(g, func() { err = g.store.RestoreRollups(applied) }, func() {
		g.transfer.isInstalling = false
		g.isMerging = false
		m.recordJobResult(g, "restore of rollups", &m.counters.Merges, err)
		if err == nil {
			g.transfer.restoredIndex = applied.Index + 1
		}
	})
}

func (m *maintenance) startRollupTruncation(g *group) {
	m.options.Logger.Warn("truncating final rollups to the log that the forced recovery kept", "shard", g.shard, "index", g.core.Applied())
	g.transfer.isInstalling = true
	g.isMerging = true
	applied := g.appliedPosition()
	var err error
	m.runGroupJob(g, func() { err = g.store.TruncateRollups(m.ctx, applied) }, func() {
		g.transfer.isInstalling = false
		g.isMerging = false
		m.recordJobResult(g, "rollup truncation", &m.counters.Merges, err)
		m.updateDurableIndex(g)
		g.sealedIndex = max(g.sealedIndex, g.durableIndex)
	})
}

// maxPaddingEntries bounds the empty entries that padLog appends in one tick.
const maxPaddingEntries = 8192

// padLog extends the log to the index of the discarded entries that received segments reflect. Until then,
// followers answer no read, no rollup is written, and no backup can be taken.
func (m *maintenance) padLog(g *group) {
	if consensus.EpochOf(g.term) == 0 || !g.core.IsReady() || g.transfer.isInstalling || m.isMemoryFull {
		return
	}
	target := min(g.store.MinReadableIndex(), g.core.Applied()+maxPaddingEntries)
	if g.core.LastIndex() >= target {
		return
	}
	for g.core.LastIndex() < target {
		g.core.Propose(consensus.EntryNoop, nil)
	}
	g.isSealDue = true
	m.queueAdvance(g)
}
