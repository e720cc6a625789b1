package replica

import (
	"errors"
	"math"
	"slices"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/failpoint"
)

const (
	// MaxSealBytes limits a memtable however much memory there is: it bounds restart time and the pause of a flush.
	MaxSealBytes = 8 << 20
	// peerWindowBytes is the unacknowledged entries that all of a node's leaders may have sent to one peer.
	peerWindowBytes = 24 << 20
	idleSealTicks   = 15 * ticksPerSecond
	// dueSealTicks is the least time between seals for deletions and floors. A new replica downloads each segment by itself.
	dueSealTicks = 3 * ticksPerSecond
	// idleMergeTicks outlasts the usual absence of a follower, which needs only unmerged segments.
	idleMergeTicks = 120 * ticksPerSecond
	// spaceLogTicks is the least time between two logged merges that have lacked space.
	spaceLogTicks = 600 * ticksPerSecond
	// scrubBytesPerSecond paces the background verification of segment files.
	scrubBytesPerSecond = 4 << 20
)

// maintenance schedules seals, flushes, merges and the scrub within the memory budget.
type maintenance struct {
	*groupSet
	sealBytes, maxWALBytes, maxUncommittedBytes int64
	// retainedBytes is the memory of the flushed entries that CatchUpEntries keeps. They get what usedBytes leaves free.
	retainedBytes int64
	// usedBytes is the memory of all memtables and unapplied entries.
	usedBytes                   int64
	isMemoryFull, isFlushBehind bool
	flushCount, mergeCount      int
	hasFlushFailed, isScrubbing bool
	// flushProgressTick is the last tick at which a flush ended, or none was running.
	flushProgressTick uint64
	// isDiskExhausted means that the last measurement left no space for a catch-up.
	isDiskExhausted bool
	// isDiskFull is DiskStatus.IsExhausted.
	isDiskFull       bool
	nextDiskSealTick uint64
	nextSpaceLogTick uint64
	// The cursors make flushes, merges and scrubs visit the groups in turn.
	flushCursor, mergeCursor, scrubCursor int
	// startTieringJobs fetches the next stub after an install.
	startTieringJobs func()
}

// scatterShard maps consecutive shards to evenly scattered values in [0, 1).
func scatterShard(shard topology.ShardID) float64 {
	_, fraction := math.Modf(float64(shard) * math.Phi)
	return fraction
}

// updateLimits divides the node's budgets among its replicas.
func (m *maintenance) updateLimits() {
	count := int64(max(len(m.sortedGroups), 2))
	// Staggered memtables are half full on average, which leaves half of the budget for frozen ones and bursts.
	m.sealBytes = m.options.SealBytes
	if m.sealBytes == 0 {
		m.sealBytes = min(m.options.MemoryBytes/count, MaxSealBytes)
	}
	m.maxWALBytes = m.sealBytes * count * 5 / 4
	m.maxUncommittedBytes = max(m.sealBytes, m.options.MemoryBytes/32)
	m.config.WindowBytes = min(peerWindowBytes/count, m.sealBytes)
	if m.options.CatchUp == CatchUpAuto {
		m.config.SegmentGapBytes = m.sealBytes / 4
	}
}

func (g *group) unsealedBytes() int64 {
	return g.store.MemtableBytes() + int64(g.core.Applied()-g.sealedIndex)*consensus.EntryOverheadBytes
}

func (m *maintenance) tick() {
	m.updateLimits()
	var frozenBytes, largestBytes int64
	var largest *group
	m.usedBytes, m.retainedBytes = 0, 0
	for _, g := range m.sortedGroups {
		unsealedBytes := g.unsealedBytes()
		m.usedBytes += unsealedBytes + g.core.BytesAfter(g.core.Applied())
		frozenBytes += g.store.FrozenBytes()
		if m.options.CatchUp == CatchUpEntries && g.core.Base().Index < g.durableIndex {
			m.retainedBytes += g.core.BytesAfter(g.core.Base().Index) - g.core.BytesAfter(g.durableIndex)
		}
		if unsealedBytes > largestBytes {
			largest = g
			largestBytes = unsealedBytes
		}
		m.padLog(g)
		m.sealIfDue(g, unsealedBytes)
	}
	if m.usedBytes > m.options.MemoryBytes*3/4 && largest != nil && m.flushCount == 0 {
		largest.sealMemtable()
	}
	m.usedBytes += frozenBytes
	m.isMemoryFull = m.usedBytes > m.options.MemoryBytes
	m.isFlushBehind = frozenBytes > m.options.MemoryBytes/4
	if m.flushCount == 0 {
		m.flushProgressTick = m.now
	}
	m.startFlushes()
	if m.now%HeartbeatTicks == 0 {
		m.startMerges()
	}
	if m.now%ticksPerSecond == 0 {
		m.startScrub()
		for _, g := range m.sortedGroups {
			m.compactLog(g)
		}
	}
}

// sealIfDue lets the leader choose where all replicas cut. A follower cuts by
// itself only if the leader's memory budget is much larger than its own.
func (m *maintenance) sealIfDue(g *group, unsealedBytes int64) {
	threshold := m.sealBytes
	if g.isLeader() {
		if g.sealedIndex == g.unstaggeredIndex { // Shards fill at the same rate, so different first seals keep them apart.
			threshold = int64(float64(threshold) * (0.1 + 0.9*scatterShard(g.shard)))
		}
		// Rows in a memtable have no rollups and hold back the WAL, so a shard that has gone quiet writes them out.
		isIdle := m.now-g.applyTick >= idleSealTicks && unsealedBytes >= m.sealBytes/32
		isDue := g.isSealDue && m.now >= g.nextDueSealTick
		if isDue && g.core.IsReady() {
			g.nextDueSealTick = m.now + dueSealTicks
		}
		if unsealedBytes >= threshold || isDue || isIdle {
			g.core.ProposeSeal()
		}
	} else if unsealedBytes >= 2*threshold {
		g.sealMemtable()
	}
}

// isFlushStalled reports whether memtables accumulate, and no flush has ended for diskProblemTicks.
func (m *maintenance) isFlushStalled() bool {
	return (m.isFlushBehind || m.isMemoryFull) && m.now-m.flushProgressTick >= diskProblemTicks
}

func (m *maintenance) startFlushes() {
	for m.flushCount < m.options.WorkerCount && m.ctx.Err() == nil {
		g := m.findNextGroup(&m.flushCursor, func(g *group) bool {
			return g.sealedIndex > g.durableIndex && !g.isFlushing && !g.transfer.isInstalling
		})
		if g == nil {
			return
		}
		m.flushCount++
		g.isFlushing = true
		var err error
		m.runGroupJob(g, func() {
			failpoint.StallFlush()
			err = g.store.Flush()
		}, func() {
			m.flushCount--
			m.flushProgressTick = m.now
			g.isFlushing = false
			m.hasFlushFailed = err != nil
			g.flushFailure.record(err, m.now)
			if errors.Is(err, syscall.ENOSPC) { // A rewrite may make room, and the delay of the next flush would apply to it too.
				m.startMerges()
			}
			m.recordJobResult(g, "flush", &m.counters.Flushes, err)
			m.updateDurableIndex(g)
			m.startFlushes()
		})
	}
}

func (m *maintenance) startMerges() {
	for m.mergeCount < m.options.WorkerCount && m.ctx.Err() == nil {
		g := m.findNextGroup(&m.mergeCursor, func(g *group) bool { return !g.isMerging && m.now >= g.mergeRetryTick && g.store.NeedsMerge() })
		merge := (*store.Store).Merge
		if g == nil && m.mergeCount == 0 { // Idle merges are optional, so they run one at a time.
			merge = (*store.Store).MergeIdle
			g = m.findNextGroup(&m.mergeCursor, func(g *group) bool {
				return m.now-g.applyTick >= idleMergeTicks && m.now >= g.mergeRetryTick && g.store.NeedsIdleMerge()
			})
		}
		if g == nil {
			return
		}
		m.mergeCount++
		g.isMerging = true
		isInstall := g.store.CanInstallStub()
		var err error
		m.runGroupJob(g, func() { err = merge(g.store, m.ctx) }, func() {
			m.mergeCount--
			g.isMerging = false
			g.mergeFailure.record(err, m.now)
			m.recordJobResultWithRetryTick(g, "merge", &m.counters.Merges, &g.mergeRetryTick, err)
			if isInstall && err == nil { // Each stub takes several jobs, and a replica must install them as fast as its leader lists them.
				m.startMerges()
				m.startTieringJobs()
			}
		})
	}
}

func (m *maintenance) recordJobResult(g *group, job string, successCount *int64, err error) {
	m.recordJobResultWithRetryTick(g, job, successCount, &g.retryTick, err)
}

func (m *maintenance) recordJobResultWithRetryTick(g *group, job string, successCount *int64, retryTick *uint64, err error) {
	if err == nil {
		*successCount++
	} else if m.ctx.Err() == nil {
		*retryTick = m.now + ticksPerSecond
		if job == "merge" && errors.Is(err, syscall.ENOSPC) { // That recurs for as long as the disk is nearly full, and the status reports it.
			if m.now < m.nextSpaceLogTick {
				return
			}
			m.nextSpaceLogTick = m.now + spaceLogTicks
		}
		m.options.Logger.Error("background job failed and is retried", "job", job, "shard", g.shard, "error", err)
	}
}

func (m *maintenance) startScrub() {
	if m.isScrubbing {
		return
	}
	g := m.findNextGroup(&m.scrubCursor, func(g *group) bool { return g.durableIndex > 0 })
	if g != nil {
		m.isScrubbing = true
		var err error
		m.runGroupJob(g, func() { err = g.store.Scrub(scrubBytesPerSecond) }, func() {
			m.isScrubbing = false
			if err != nil {
				m.options.Logger.Error("scrub failed", "shard", g.shard, "error", err)
			}
		})
	}
}

func (m *maintenance) updateDurableIndex(g *group) {
	// While an install runs, the manifest may be ahead of the log.
	g.durableIndex = min(g.store.Durable().Index, g.core.Applied())
	m.compactLog(g)
}

// compactLog frees the entries that segments cover. A short tail stays for
// followers that are slightly behind and for resent proposals.
func (m *maintenance) compactLog(g *group) {
	index := g.durableIndex
	if m.options.CatchUp == CatchUpEntries && g.isLeader() {
		leaderCount := len(slices.DeleteFunc(slices.Clone(m.sortedGroups), func(other *group) bool { return !other.isLeader() }))
		// The other half is for the memtables that grow until the next flush.
		retentionBytes := min(m.options.EntryRetentionBytes, (m.options.MemoryBytes-m.usedBytes)/2)
		g.core.Compact(index, max(retentionBytes/int64(max(leaderCount, 1)), m.sealBytes/16))
		index = min(index, g.core.SlowestMatch())
	}
	g.core.Compact(index, m.sealBytes/16)
}
