package replica

import (
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/store"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

const (
	// maxSealBytes limits a memtable however much memory there is: it bounds restart time and the pause of a flush.
	maxSealBytes = 8 << 20
	// peerWindowBytes is the unacknowledged entries that all of a node's leaders may have sent to one peer.
	peerWindowBytes = 24 << 20
	idleSealTicks   = 15 * ticksPerSecond
	// idleMergeTicks outlasts the usual absence of a follower, which needs only unmerged segments.
	idleMergeTicks = 120 * ticksPerSecond
	// scrubBytesPerSecond paces the background verification of segment files.
	scrubBytesPerSecond = 4 << 20
)

// maintenance schedules seals, flushes, merges and the scrub within the memory budget.
type maintenance struct {
	sealBytes, maxWALBytes, maxUncommittedBytes int64
	// usedBytes is the memory of all memtables and unapplied entries.
	usedBytes                   int64
	isMemoryFull, isFlushBehind bool
	flushCount, mergeCount      int
	hasFlushFailed, isScrubbing bool
	// The cursors make flushes, merges and scrubs visit the groups in turn.
	flushCursor, mergeCursor, scrubCursor int
}

// scatterShard maps consecutive shards to evenly scattered values in [0, 1).
func scatterShard(shard topology.ShardID) float64 {
	_, fraction := math.Modf(float64(shard) * math.Phi)
	return fraction
}

// updateLimits divides the node's budgets among its replicas.
func (h *Host) updateLimits() {
	m, count := &h.maintenance, int64(max(len(h.sortedGroups), 2))
	// Staggered memtables are half full on average, which leaves half of the budget for frozen ones and bursts.
	m.sealBytes = h.options.SealBytes
	if m.sealBytes == 0 {
		m.sealBytes = min(h.options.MemoryBytes/count, maxSealBytes)
	}
	m.maxWALBytes = m.sealBytes * count * 5 / 4
	m.maxUncommittedBytes = max(m.sealBytes, h.options.MemoryBytes/32)
	h.config.WindowBytes = min(peerWindowBytes/count, m.sealBytes)
	if h.options.CatchUp == CatchUpAuto {
		h.config.SegmentGapBytes = m.sealBytes / 4
	}
}

func (g *group) unsealedBytes() int64 {
	return g.store.MemtableBytes() + int64(g.core.Applied()-g.sealedIndex)*consensus.EntryOverheadBytes
}

func (h *Host) tickMaintenance() {
	h.updateLimits()
	m := &h.maintenance
	var frozenBytes, largestBytes int64
	var largest *group
	m.usedBytes = 0
	for _, g := range h.sortedGroups {
		unsealedBytes := g.unsealedBytes()
		m.usedBytes += unsealedBytes + g.core.BytesAfter(g.core.Applied())
		frozenBytes += g.store.FrozenBytes()
		if unsealedBytes > largestBytes {
			largest, largestBytes = g, unsealedBytes
		}
		h.sealIfDue(g, unsealedBytes)
	}
	if m.usedBytes > h.options.MemoryBytes*3/4 && largest != nil && m.flushCount == 0 {
		h.sealGroup(largest)
	}
	m.usedBytes += frozenBytes
	m.isMemoryFull = m.usedBytes > h.options.MemoryBytes
	m.isFlushBehind = frozenBytes > h.options.MemoryBytes/4
	h.startFlushes()
	if h.now%heartbeatTicks == 0 {
		h.startMerges()
		h.reportSeriesMemory()
	}
	if h.now%ticksPerSecond == 0 {
		h.startScrub()
		for _, g := range h.sortedGroups {
			h.compactLog(g)
			h.expireDigestSnapshot(g)
		}
	}
}

// sealIfDue lets the leader choose where all replicas cut. A follower cuts by
// itself only if the leader's memory budget is much larger than its own.
func (h *Host) sealIfDue(g *group, unsealedBytes int64) {
	threshold := h.maintenance.sealBytes
	if g.isLeader() {
		if g.sealedIndex == g.unstaggeredIndex { // Shards fill at the same rate, so different first seals keep them apart.
			threshold = int64(float64(threshold) * (0.1 + 0.9*scatterShard(g.shard)))
		}
		// Rows in a memtable have no rollups and hold back the WAL, so a shard that has gone quiet writes them out.
		isIdle := h.now-g.applyTick >= idleSealTicks && unsealedBytes >= h.maintenance.sealBytes/32
		if unsealedBytes >= threshold || g.isSealDue || isIdle {
			g.core.ProposeSeal()
		}
	} else if unsealedBytes >= 2*threshold {
		h.sealGroup(g)
	}
}

// sealGroup freezes the applied entries as the next segment.
func (h *Host) sealGroup(g *group) {
	if g.transfer.isInstalling || g.core.Applied() == g.sealedIndex {
		return
	}
	g.store.Seal(g.appliedPosition())
	g.sealedIndex, g.isSealDue = g.core.Applied(), false
}

// findNextGroup returns the first group after *cursor, cyclically, that satisfies isEligible.
func (h *Host) findNextGroup(cursor *int, isEligible func(*group) bool) *group {
	for range h.sortedGroups {
		*cursor = (*cursor + 1) % len(h.sortedGroups)
		if g := h.sortedGroups[*cursor]; h.now >= g.retryTick && isEligible(g) {
			return g
		}
	}
	return nil
}

func (h *Host) startFlushes() {
	m := &h.maintenance
	for m.flushCount < h.options.WorkerCount && h.ctx.Err() == nil {
		g := h.findNextGroup(&m.flushCursor, func(g *group) bool {
			return g.sealedIndex > g.durableIndex && !g.isFlushing && !g.transfer.isInstalling
		})
		if g == nil {
			return
		}
		m.flushCount++
		g.isFlushing = true
		var err error
		h.runGroupJob(g, func() { err = g.store.Flush() }, func() {
			m.flushCount--
			g.isFlushing, m.hasFlushFailed = false, err != nil
			h.recordJobResult(g, "flush", &h.counters.Flushes, err)
			h.updateDurableIndex(g)
			h.startFlushes()
		})
	}
}

func (h *Host) startMerges() {
	m := &h.maintenance
	for m.mergeCount < h.options.WorkerCount && h.ctx.Err() == nil {
		g := h.findNextGroup(&m.mergeCursor, func(g *group) bool { return !g.isMerging && g.store.NeedsMerge() })
		merge := (*store.Store).Merge
		if g == nil && m.mergeCount == 0 { // Idle merges are optional, so they run one at a time.
			merge, g = (*store.Store).MergeIdle, h.findNextGroup(&m.mergeCursor, func(g *group) bool {
				return h.now-g.applyTick >= idleMergeTicks && g.store.NeedsIdleMerge()
			})
		}
		if g == nil {
			return
		}
		m.mergeCount++
		g.isMerging = true
		var err error
		h.runGroupJob(g, func() { err = merge(g.store, h.ctx) }, func() {
			m.mergeCount--
			g.isMerging = false
			h.recordJobResult(g, "merge", &h.counters.Merges, err)
		})
	}
}

func (h *Host) recordJobResult(g *group, job string, successCount *int64, err error) {
	if err == nil {
		*successCount++
	} else if h.ctx.Err() == nil {
		g.retryTick = h.now + ticksPerSecond
		h.options.Logger.Error("background job failed and is retried", "job", job, "shard", g.shard, "error", err)
	}
}

func (h *Host) startScrub() {
	m := &h.maintenance
	if m.isScrubbing {
		return
	}
	if g := h.findNextGroup(&m.scrubCursor, func(g *group) bool { return g.durableIndex > 0 }); g != nil {
		m.isScrubbing = true
		var err error
		h.runGroupJob(g, func() { err = g.store.Scrub(scrubBytesPerSecond) }, func() {
			m.isScrubbing = false
			if err != nil {
				h.options.Logger.Error("scrub failed", "shard", g.shard, "error", err)
			}
		})
	}
}

func (h *Host) updateDurableIndex(g *group) {
	// While an install runs, the manifest may be ahead of the log.
	g.durableIndex = min(topology.LogIndex(g.store.Durable().Index), g.core.Applied())
	h.compactLog(g)
}

// compactLog frees the entries that segments cover. A short tail stays for
// followers that are slightly behind and for resent proposals.
func (h *Host) compactLog(g *group) {
	index := g.durableIndex
	if h.options.CatchUp == CatchUpEntries && g.isLeader() {
		leaderCount := len(slices.DeleteFunc(slices.Clone(h.sortedGroups), func(other *group) bool { return !other.isLeader() }))
		g.core.Compact(index, h.options.EntryRetentionBytes/int64(max(leaderCount, 1)))
		index = min(index, g.core.SlowestMatch())
	}
	g.core.Compact(index, h.maintenance.sealBytes/16)
}
