package replica

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
)

// Batches do not call the node's diskspace.Allocator, which would cost each a lock. The Host's driver measures instead,
// more often as the spare bytes shrink, and diskAccount covers the batches between two measurements.
const (
	// Log entries, manifests and the segments of tombstones get HostOptions.ControlBytes, plus a share of it for each replica.
	defaultControlBytes   = 1 << 20
	replicaControlDivisor = 32
	// The files of the log and the cluster map get controlFileCount inodes, and each replica those of a segment and a manifest.
	controlFileCount = 16
	replicaFileCount = 2
	// The space for a rewrite is at most the stored bytes over rewriteReserveDivisor, so that most of a small disk stays usable.
	rewriteReserveDivisor = 4
	reserveMarginDivisor  = 32
	maxReserveMarginBytes = 256 << 20

	diskReserveRefusal = "the disks of a majority are nearly full, and their free space is reserved for deletions and retention"
)

// ComputeDiskDemand returns the free space that the node needs in order to free more. It precedes each measurement for RecordSpareBytes.
func (h *Host) ComputeDiskDemand() diskspace.Demand {
	h.disk.demandBytes, h.disk.unappliedBytes = h.disk.tickBytes, 0
	var storedBytes, largestBytes int64
	isFlushBlocked := false
	for _, g := range h.sortedGroups {
		isFlushBlocked = isFlushBlocked || g.isFlushFailing(h.now) && errors.Is(g.flushFailure.err, syscall.ENOSPC)
		totalBytes, fileBytes := g.store.MeasureFiles()
		storedBytes += totalBytes
		h.disk.unappliedBytes += g.core.SumUnappliedBytes()
		largestBytes = max(largestBytes, fileBytes)
	}
	demand := ComputeIdleDiskDemand(h.options.ControlBytes, len(h.sortedGroups), storedBytes, largestBytes)
	demand.FlushBytes, demand.IsFlushBlocked = h.maintenance.usedBytes, isFlushBlocked
	// A follower that resumes receives its leaders' windows at once, which need space in the log and for a flush.
	demand.MarginBytes = max(min(storedBytes/reserveMarginDivisor, maxReserveMarginBytes), h.computeBurstBytes(storedBytes))
	return demand
}

// ComputeIdleDiskDemand returns the demand of a node without writes, whose files have storedBytes, and at most largestBytes each.
// controlBytes is HostOptions.ControlBytes.
func ComputeIdleDiskDemand(controlBytes int64, replicaCount int, storedBytes, largestBytes int64) diskspace.Demand {
	controlBytes = cmp.Or(controlBytes, defaultControlBytes)
	return diskspace.Demand{
		ControlBytes: controlBytes + controlBytes/replicaControlDivisor*int64(replicaCount),
		RewriteBytes: min(largestBytes, storedBytes/rewriteReserveDivisor),
		FileCount:    controlFileCount + replicaFileCount*int64(replicaCount),
	}
}

// computeBurstBytes returns the least margin of a node with peers. It matters on disks of up to a few GiB.
func (h *Host) computeBurstBytes(storedBytes int64) int64 {
	if !slices.ContainsFunc(h.sortedGroups, func(g *group) bool { return len(g.core.Membership().Voters) > 1 }) {
		return 0
	}
	return min(4*peerWindowBytes, (storedBytes+h.maintenance.usedBytes)/2)
}

// RecordSpareBytes takes a measurement of the node's volume. A node without room for batches hands its shards to nodes
// that have some, because a leader cannot withhold entries from itself.
func (h *Host) RecordSpareBytes(spare diskspace.SpareBytes) {
	// An exhausted follower resumes only with its whole margin. Until then it catches up by segments, which reserve their space.
	h.maintenance.isDiskExhausted = spare[diskspace.Backlog] < 0
	// Reclaim may use half of the space for control, so this compares the free space with that for control and flushes.
	controlBytes := ComputeIdleDiskDemand(h.options.ControlBytes, len(h.sortedGroups), 0, 0).ControlBytes
	h.maintenance.isDiskFull = h.maintenance.isDiskExhausted && spare[diskspace.Reclaim] <= controlBytes-controlBytes/2
	wasExhausted := h.config.DiskLevel == consensus.DiskExhausted
	h.maintenance.sealOnExhaustedDisk()
	h.recordEntrySpace(spare[diskspace.Backlog])
	h.disk.flushableBytes = max(spare[diskspace.Reclaim], spare[diskspace.Backlog])
	h.persistence.trimLog(spare[diskspace.Batch] < 0 || !isWithinCredit(scarceCreditBytes, h.disk.computeCredit(0)))
	switch {
	case spare[diskspace.Batch] >= 0:
		h.config.DiskLevel = consensus.DiskAmple
		return
	case (spare[diskspace.Backlog] < 0 || wasExhausted) && h.options.Format.Allows(topology.Format6):
		h.config.DiskLevel = consensus.DiskExhausted
	default:
		h.config.DiskLevel = consensus.DiskLow
	}
	for _, g := range h.sortedGroups {
		if h.needsSuccessor(g) {
			h.leadership.handOver(g)
		}
	}
}

// needsSuccessor reports whether a node without room for batches gives up g. That cancels an upload, which is about to free space,
// so the handover waits for it while the node would take batches as a follower too. The metadata group has no batches.
func (h *Host) needsSuccessor(g *group) bool {
	isUploading := g.tiering.cancel != nil && g.tiering.term != 0
	return g.isLeader() && g.shard != topology.MetadataShard && (!isUploading || h.config.DiskLevel == consensus.DiskExhausted)
}

// sealOnExhaustedDisk flushes the followers' memtables, whose segments take less than the space that is reserved for them.
// A paused follower receives no seal, and would keep that space from the rewrites that let it catch up.
func (m *maintenance) sealOnExhaustedDisk() {
	if !m.isDiskExhausted || m.now < m.nextDiskSealTick {
		return
	}
	m.nextDiskSealTick = m.now + dueSealTicks
	for _, g := range m.sortedGroups {
		if !g.isLeader() && g.store.MemtableBytes() > 0 && m.now-g.applyTick >= IdleDelayTicks {
			g.sealMemtable()
		}
	}
}

// trimLog deletes the released files of the write-ahead log while the disk has no room for batches. Only an append does that,
// and there may be none, so it writes one group's state again after each release.
func (p *persistence) trimLog(isScarce bool) {
	p.log.SetSpaceScarce(isScarce)
	p.isSpaceScarce = isScarce
	if !isScarce {
		p.trimmedFile = 0
	} else if p.trimmedFile < p.releasedFile && len(p.sortedGroups) > 0 {
		p.trimmedFile = p.releasedFile
		g := p.sortedGroups[0]
		g.core.RewriteAfter(g.core.LastIndex())
		p.queueAdvance(g)
	}
}

func isBatchEntry(entry *consensus.Entry) bool {
	return entry.Kind == consensus.EntryCommand && row.IsBatch(entry.Data[RequestIDBytes:])
}

// isAtDiskReserve reports whether g leads, and refuses batches. The metadata group stores the retention settings, so it never does.
func (g *group) isAtDiskReserve() bool {
	return g.shard != topology.MetadataShard && g.core.NeedsDiskReserve()
}
