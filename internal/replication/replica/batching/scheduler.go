// Package batching decides when a node releases held writes, sends appends and starts a sync.
//
// A frame or a sync costs as much CPU time as thousands of readings. So a busy node holds new writes until
// its clock reaches a multiple of the batch delay, and all nodes release theirs at the same time. A leader then
// waits briefly for the proposals of its peers, and a follower for their entries, so that one frame per peer and
// one sync serve the whole cluster's batch. journal/batching.md has the measurements.
//
// The package does no I/O and reads no clock. Nothing in it affects correctness.
package batching

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// Commands of maxBatchBytes repay their frames and syncs, so they wait for nothing.
	maxBatchBytes = 1 << 20
	// maxBarrierBytes opens a barrier early.
	maxBarrierBytes = 4 * maxBatchBytes
	// Writes that are not held for the batch delay still form batches if minConcurrentWrites are in progress. A batch leaves
	// shortDelay after the previous one has finished, when its clients have returned, and after maxDelay/4 at the latest.
	minConcurrentWrites = 4
	shortDelay          = time.Millisecond
	// maxReplyDelays is the number of consecutive inputs for which replies may wait: those of two leaders, and a timeout.
	maxReplyDelays = 3
)

// Scheduler is one node's batching state. Its methods must not be called concurrently.
//
// Times are durations since an origin that the nodes of a cluster share, such as the Unix epoch, and are positive.
// A difference between the nodes' clocks costs additional frames and syncs at most.
type Scheduler struct {
	maxDelay time.Duration
	policy   holdPolicy

	// releaseDue is zero while no write is held.
	releaseDue           time.Duration
	heldCount, heldBytes int
	// isBatched means that the held writes wait for others. isAligned means that they wait for a multiple of maxDelay.
	isBatched, isAligned bool
	// isPeerAligned describes the last batch of proposals that has arrived.
	isPeerAligned bool
	// lastBoundary is the releaseDue of the last aligned batch, which a peer's batch may have released earlier.
	lastBoundary time.Duration
	// concurrentUntil is maxDelay after the last time that minConcurrentWrites were in progress.
	concurrentUntil time.Duration

	appends, sync     barrier
	delayedReplyCount int
	counts            Counts
}

// Counts are the numbers of released batches, by what their writes waited for.
type Counts struct {
	Immediate  int64 // Nothing, or only until the batch was full.
	Concurrent int64 // The previous batch.
	Aligned    int64 // A multiple of the batch delay.
}

// Counts returns the totals so far.
func (s *Scheduler) Counts() Counts { return s.counts }

// NewScheduler returns a Scheduler that holds a write for up to maxDelay. With zero it never starts a delay.
func NewScheduler(maxDelay time.Duration) Scheduler {
	return Scheduler{
		maxDelay: maxDelay, policy: newHoldPolicy(maxDelay),
		appends: newBarrier(min(shortDelay, maxDelay), maxDelay), sync: newBarrier(min(2*shortDelay, maxDelay), maxDelay),
	}
}

// RecordLoad counts a write of which this node has received a part, from a client or a peer. id is random, and common to its parts.
func (s *Scheduler) RecordLoad(id uint64) { s.policy.load.recordWrite(id) }

// AddWrite records a new write that is held. concurrentCount is the number of this node's unfinished writes, with the new one.
func (s *Scheduler) AddWrite(now time.Duration, sizeBytes, concurrentCount int) {
	arrival := now
	if s.releaseDue != 0 { // The writes of the last poll belong to the end of their period, even if parsing has overrun it.
		arrival = min(now, s.releaseDue-1)
	}
	isHolding := s.policy.recordArrival(arrival)
	s.heldCount++
	s.heldBytes += sizeBytes
	if concurrentCount >= minConcurrentWrites {
		s.concurrentUntil = now + s.maxDelay
	}
	switch {
	case s.releaseDue != 0:
	case isHolding:
		s.releaseDue = findNextMultiple(max(now, s.lastBoundary), s.maxDelay)
		s.isBatched = true
		s.isAligned = true
	case now < s.concurrentUntil:
		s.releaseDue = now + max(min(shortDelay, s.maxDelay), s.maxDelay/4)
		s.isBatched = true
		s.isAligned = false
	default:
		s.releaseDue = now
		s.isBatched = false
		s.isAligned = false
	}
}

func findNextMultiple(after, period time.Duration) time.Duration {
	return after - after%period + period
}

// ReleaseDue returns when the held writes leave at the latest, or zero if there are none.
func (s *Scheduler) ReleaseDue() time.Duration { return s.releaseDue }

// ExpectsBatch reports whether a batch will probably pass this node within the batch delay.
func (s *Scheduler) ExpectsBatch(now time.Duration) bool {
	return s.releaseDue != 0 || now < s.sync.lastPass+2*s.maxDelay
}

// IsHolding reports whether this node's clients are many and independent, so that their writes wait for the batch delay.
func (s *Scheduler) IsHolding(now time.Duration) bool {
	p := &s.policy
	return p.load.isBusy && p.heldPeriodCount >= minTrialPeriods && now < p.lastRelease+loadPeriods*p.period
}

// HoldsNewWrites reports whether a write that arrives now waits for a multiple of the batch delay, also on trial.
func (s *Scheduler) HoldsNewWrites(now time.Duration) bool { return s.policy.isActive(now) }

// LastAlignedRelease returns when the last aligned batch left, which a peer whose clock is ahead may have caused.
// A node that polls its clients must do so in the last quarter of each batch delay from then on, or it stops holding.
func (s *Scheduler) LastAlignedRelease() time.Duration { return s.policy.lastRelease }

// IsBatchPassing reports whether a batch is about to leave this node, or has just reached it. Other work can share its wake-up and frames.
func (s *Scheduler) IsBatchPassing(now time.Duration) bool {
	return s.isReleaseDue(now) || s.appends.hasArrival || s.sync.hasArrival
}

func (s *Scheduler) isReleaseDue(now time.Duration) bool {
	// Joining a peer's batch aligns nodes whose clocks differ. Joining the frequent batches of a peer that
	// is not aligned would cut many periods short, so that few arrivals are late and this node stops holding too.
	isJoining := s.appends.hasArrival && (s.isPeerAligned || !s.isAligned) && now >= s.releaseDue-s.maxDelay/2
	return s.releaseDue != 0 && (now >= s.releaseDue || isJoining || s.heldBytes >= maxBatchBytes)
}

// TakeRelease reports whether the held writes must start now, and whether other nodes should expect further proposals with them.
func (s *Scheduler) TakeRelease(now time.Duration) (isDue, isBatched bool) {
	isDue = s.isReleaseDue(now)
	s.appends.hasArrival = false
	if !isDue {
		return false, false
	}
	isBatched = s.isBatched && s.heldBytes < maxBatchBytes
	if isBatched {
		s.appends.arm()
	}
	switch {
	case !isBatched:
		s.counts.Immediate++
	case s.isAligned:
		s.counts.Aligned++
		s.lastBoundary = s.releaseDue
		s.policy.recordAlignedRelease(now, s.heldCount)
	default:
		s.counts.Concurrent++
	}
	s.releaseDue = 0
	s.heldCount = 0
	s.heldBytes = 0
	return true, isBatched
}

// RecordProposals records a frame with batched proposals from a peer.
func (s *Scheduler) RecordProposals(from topology.NodeID, isAligned bool) {
	s.appends.recordArrival(from)
	s.isPeerAligned = isAligned
}

// IsAligned reports whether the held writes, or else the last released ones, wait for a multiple of the batch delay.
func (s *Scheduler) IsAligned() bool { return s.isAligned }

// RecordEntries records a frame with batched log entries from a peer.
func (s *Scheduler) RecordEntries(from topology.NodeID) { s.sync.recordArrival(from) }

// Backlog describes the outputs that a node could emit.
type Backlog struct {
	// CanSync means that there is something to write, and that no sync is in flight.
	CanSync bool
	// WriteCount is the number of this node's unfinished writes, held ones included.
	WriteCount int
	// UnsentBytes and UnsyncedBytes are the sizes of the commands that wait.
	UnsentBytes, UnsyncedBytes int
}

// Plan says which outputs to emit now.
type Plan struct {
	// SendAppends lets all messages leave. IsBatched means that their receivers should expect further entries with them.
	SendAppends, IsBatched bool
	StartSync              bool
	// Due is when TakeRelease and PlanOutputs must be called again, or zero if nothing waits.
	Due time.Duration
}

// PlanOutputs follows every input of the node, after TakeRelease.
func (s *Scheduler) PlanOutputs(now time.Duration, backlog Backlog) Plan {
	s.policy.updateLoad(now)
	if s.releaseDue != 0 && !s.isAligned && backlog.WriteCount <= s.heldCount {
		s.releaseDue = min(s.releaseDue, now+shortDelay)
	}
	var plan Plan
	wasArmed := s.appends.isArmed
	plan.SendAppends = s.appends.pass(now, backlog.UnsentBytes, true)
	plan.IsBatched = wasArmed && plan.SendAppends
	if plan.IsBatched && backlog.UnsentBytes > 0 {
		s.sync.arm()
	}
	// This node's own entries are part of the sync, unless it has already waited for too long.
	wasSyncArmed := s.sync.isArmed
	if backlog.CanSync && (plan.SendAppends || wasSyncArmed) {
		plan.StartSync = s.sync.pass(now, backlog.UnsyncedBytes, plan.SendAppends)
	}
	// The replies to heartbeats in a batch wait for the next input, which is usually the end of its sync.
	mayDelayReplies := backlog.UnsentBytes == 0 && (s.sync.hasArrival || wasSyncArmed && plan.StartSync)
	if plan.SendAppends && mayDelayReplies && s.delayedReplyCount < maxReplyDelays {
		plan.SendAppends = false
		s.delayedReplyCount++
	} else if plan.SendAppends {
		s.delayedReplyCount = 0
	}
	s.sync.hasArrival = false
	for _, due := range [...]time.Duration{s.releaseDue, s.appends.due, s.sync.due} {
		if due > now && (plan.Due == 0 || due < plan.Due) {
			plan.Due = due
		}
	}
	return plan
}
