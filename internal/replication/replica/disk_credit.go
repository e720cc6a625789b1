package replica

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// entryCopyCount is the number of times that an entry takes its size on disk: in the write-ahead log, and in a segment.
	entryCopyCount = 2
	// maxLimitedCreditBytes exceeds what the leaders on one node can send between two heartbeats. A larger credit counts as unlimited.
	maxLimitedCreditBytes = 128 << 20
	// scarceCreditBytes is the credit below which the log keeps no spare files, since their space could decide about a large batch.
	scarceCreditBytes = 32 << 20
	// creditRefusalTicks is how long the status shows that a batch has exceeded the credits.
	creditRefusalTicks = 10 * ticksPerSecond
)

// diskAccount subtracts the entries that a node has logged from the last measurement of its volume.
// A batch thus has its space before it is accepted, without a call of the diskspace.Allocator.
type diskAccount struct {
	// spareBytes is the measured space for entries, which the leaders on senderCount nodes share. senderCount is 0 before the first measurement.
	spareBytes, senderCount int64
	// flushableBytes is the measured space beyond that of flushes. Of it, the entries that were unapplied at the last
	// ComputeDiskDemand need unappliedBytes for their segments.
	flushableBytes, unappliedBytes int64
	// These are totals of the log's frames. startedBytes and syncedBytes are current. The frames of tickBytes were synced before
	// the last tick, so that maintenance.usedBytes has their entries. demandBytes and measuredBytes are the values of tickBytes
	// at the last ComputeDiskDemand, and at the one that preceded the measurement.
	startedBytes, syncedBytes, tickBytes, demandBytes, measuredBytes int64
}

// computeCredit returns one sender's share of the spare bytes that remain after entries of unmeasuredBytes.
func (a *diskAccount) computeCredit(unmeasuredBytes int64) int64 {
	if a.senderCount == 0 {
		return consensus.UnlimitedCredit
	}
	creditBytes := (a.spareBytes/entryCopyCount - unmeasuredBytes) / a.senderCount
	if creditBytes > maxLimitedCreditBytes {
		return consensus.UnlimitedCredit
	}
	return max(creditBytes, 1)
}

func isWithinCredit(sizeBytes, creditBytes int64) bool {
	return creditBytes == consensus.UnlimitedCredit || sizeBytes <= creditBytes
}

// measureDiskCredit implements consensus.Config.MeasureDiskCredit. It also limits the node's own leaders.
func (s *groupSet) measureDiskCredit() int64 {
	return s.disk.computeCredit(s.sumUnmeasuredBytes())
}

func (s *groupSet) sumUnmeasuredBytes() int64 {
	return s.disk.startedBytes - s.disk.measuredBytes + int64(s.unsyncedBytes)
}

// measureDiskLimit implements consensus.Config.MeasureDiskLimit.
func (s *groupSet) measureDiskLimit() int64 {
	if s.measureDiskCredit() == consensus.UnlimitedCredit {
		return consensus.UnlimitedCredit
	}
	return max((s.disk.flushableBytes-s.disk.unappliedBytes)/entryCopyCount-s.sumUnmeasuredBytes(), 1)
}

// recordEntrySpace takes the spare bytes for entries, which were measured after the last ComputeDiskDemand.
func (s *groupSet) recordEntrySpace(spareBytes int64) {
	if s.disk.senderCount == 0 { // Before the first measurement, no limit is known.
		s.config.MeasureDiskLimit = s.measureDiskLimit
	}
	senders := make([]topology.NodeID, 0, 16)
	for _, g := range s.sortedGroups {
		if g.shard != topology.MetadataShard && g.leader != 0 && !slices.Contains(senders, g.leader.Node()) {
			senders = append(senders, g.leader.Node())
		}
	}
	s.disk.spareBytes, s.disk.senderCount, s.disk.measuredBytes = spareBytes, max(int64(len(senders)), 1), s.disk.demandBytes
}

// tickDiskCredits follows the tick of maintenance, and divides the credits of the followers anew.
func (s *groupSet) tickDiskCredits() {
	s.disk.tickBytes = s.disk.syncedBytes
	s.config.DiskCredits.Reset()
	for _, g := range s.sortedGroups {
		g.core.CollectCredits()
	}
	if !s.config.DiskCredits.IsEmpty() {
		for _, g := range s.sortedGroups {
			g.core.GrantCredits()
		}
	}
}

// checkDiskCredit reports whether this node and a majority have the space for p. If not, the outcome is
// frame.NotReady where the next measurement or another leader may help, and otherwise Rejected.
func (h *proposalHandler) checkDiskCredit(g *group, p *proposal) (refusal Outcome, hasSpace bool) {
	ownBytes := h.measureDiskCredit()
	isUnlimited := ownBytes == consensus.UnlimitedCredit && h.config.DiskCredits.IsEmpty()
	if isUnlimited || g.shard == topology.MetadataShard || !row.IsBatch(p.data[RequestIDBytes:]) {
		return 0, true
	}
	sizeBytes := int64(len(p.data)) + consensus.EntryOverheadBytes
	switch {
	case isWithinCredit(sizeBytes, ownBytes) && !g.core.LacksCredit(sizeBytes, consensus.CreditCheck{CountsUsedBytes: true}):
		return 0, true
	case isWithinCredit(sizeBytes, h.disk.computeCredit(0)) && !g.core.LacksCredit(sizeBytes, consensus.CreditCheck{}):
		return frame.NotReady, false
	case !g.core.LacksCredit(sizeBytes, consensus.CreditCheck{ExcludesLeader: true}):
		h.handOver(g)
		return frame.NotReady, false
	}
	g.creditRefusalExpiry = h.now + creditRefusalTicks
	return Rejected, false
}
