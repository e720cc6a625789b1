package replica

import "time"

// Waking up for each tick is most of an idle node's CPU time (journal/scale.md). So a node that has been
// idle for idleDelayTicks wakes once per heartbeat, and then runs the ticks since the last one.
const idleDelayTicks = 2 * ticksPerSecond

// tickTolerance is how far a tick may move to share a wake-up and frames with a wave.
const tickTolerance = TickInterval / 2

// tickSchedule drives the Host's clock.
type tickSchedule struct {
	// due counts from pacer.origin.
	due time.Duration
	// idleTickCount counts the consecutive ticks at which the Host was idle.
	idleTickCount uint64
}

func (s *tickSchedule) isCoalescing() bool { return s.idleTickCount >= idleDelayTicks }

// resumeTicks returns to one wake-up per tick.
func (s *tickSchedule) resumeTicks(now time.Duration) {
	if s.isCoalescing() {
		s.due = min(s.due, now+TickInterval)
	}
	s.idleTickCount = 0
}

// tickIfDue returns the time by which it must be called again. It drops the ticks that a paused process has missed.
func (e *Engine) tickIfDue(now time.Duration, hasReleased bool) time.Duration {
	s := &e.ticks
	if e.host.hasWorkInFlight() {
		s.resumeTicks(now)
	}
	if now >= e.findLatestTickTime() || hasReleased && now >= s.due-tickTolerance {
		e.advanceClock(now)
		interval := TickInterval
		if s.isCoalescing() {
			interval *= heartbeatTicks
		}
		s.due = max(s.due+interval, now+tickTolerance)
	}
	return e.findLatestTickTime()
}

func (e *Engine) findLatestTickTime() time.Duration {
	if latest := e.ticks.due + tickTolerance; len(e.pacer.held) > 0 && e.pacer.releaseDue <= latest {
		return latest
	}
	return e.ticks.due
}

func (e *Engine) advanceClock(now time.Duration) {
	h, s := e.host, &e.ticks
	if s.isCoalescing() {
		for range heartbeatTicks - 1 {
			h.Tick()
			h.Advance()
		}
	}
	if h.Tick(); h.isIdle() {
		s.idleTickCount++
	} else {
		s.resumeTicks(now)
	}
	h.Advance()
}

// hasWorkInFlight reports whether a write, a sync or a download is waiting, or a write has just passed this node.
func (h *Host) hasWorkInFlight() bool {
	return len(h.router.writes) > 0 || len(h.syncQueue) > 0 || h.persistence.isInFlight || h.transfers.count > 0 || h.isForwarding()
}

// isIdle reports whether nothing but heartbeats depends on the clock.
func (h *Host) isIdle() bool {
	if h.hasWorkInFlight() || h.maintenance.flushCount > 0 || h.maintenance.mergeCount > 0 {
		return false
	}
	for _, g := range h.sortedGroups {
		if g.leader == 0 || g.core.IsRecovering() || h.now < g.applyTick+idleDelayTicks {
			return false
		}
	}
	return true
}
