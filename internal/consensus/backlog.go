package consensus

// Entries that a follower receives more slowly than they are written only take bandwidth
// from the segments that replace them: journal/catch-up.md.
const (
	// minLagElections is the time over which a lagging follower's progress is judged, in election timeouts.
	minLagElections = 2
	// The first suspension ends at a gap of Config.SegmentGapBytes >> maxGapShift, and each further one
	// at twice the gap, so a follower that stays slow does not cut every replica's segments small.
	maxGapShift = 3
	// suspensionElections bounds a suspension, in election timeouts. Twice as long after its start, their count is reset.
	suspensionElections = 50
)

// backlog samples the lag of a follower that receives entries.
type backlog struct {
	// The sample is taken at startTick, and is void once the follower has reached commit.
	startTick, commit uint64
	lagBytes          int64
	// match is sampled an election timeout later, so that a stall does not count as slow progress.
	match uint64

	suspensionCount int
	resumeTick      uint64
}

// areEntriesTooSlow reports whether the follower acknowledges entries, but stays
// minLagElections behind and does not lose a quarter of its lag in that time.
func (r *Replica) areEntriesTooSlow(p *progress) bool {
	b := &p.backlog
	lagBytes, elapsed := r.log.sizeBytes(max(p.match, r.log.base.Index), r.commit), r.now-b.startTick
	switch {
	case p.state != stateStreaming || p.match >= b.commit || lagBytes < b.lagBytes*3/4:
		b.startTick, b.commit, b.lagBytes, b.match = r.now, r.commit, lagBytes, r.commit
	case elapsed < r.config.ElectionTicks:
	case b.match == b.commit:
		b.match = p.match
	default:
		return elapsed >= minLagElections*r.config.ElectionTicks && p.match > b.match
	}
	return false
}

func (r *Replica) suspendEntries(p *progress) {
	b, ticks := &p.backlog, suspensionElections*r.config.ElectionTicks
	if r.now >= b.resumeTick+ticks {
		b.suspensionCount = 0
	}
	b.suspensionCount++
	p.state, b.resumeTick = stateSuspended, r.now+ticks
}

// computeSegmentGapBytes returns the size of the unsent entries from which segments are considered.
func (r *Replica) computeSegmentGapBytes(p *progress) int64 {
	if p.state == stateSuspended || p.state == stateSealing && r.now < p.backlog.resumeTick {
		// The segment also holds the unsealed entries that the follower already has.
		heldBytes := r.log.sizeBytes(max(r.leadership.sealIndex, r.log.base.Index), p.next-1)
		return min(r.config.SegmentGapBytes, max(heldBytes, r.config.SegmentGapBytes>>max(0, maxGapShift+1-p.backlog.suspensionCount)))
	}
	return r.config.SegmentGapBytes
}
