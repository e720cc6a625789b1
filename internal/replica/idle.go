package replica

import "time"

// Waking up for each tick is most of an idle node's CPU time (journal/scale.md). So a node that has been
// idle for idleDelayTicks wakes once per heartbeat, and then runs the ticks since the last one.
const idleDelayTicks = 2 * ticksPerSecond

// tickSchedule drives the Host's clock.
type tickSchedule struct {
	// ticker drops the ticks that a paused process misses.
	ticker *time.Ticker
	// idleTickCount counts the consecutive ticks at which the Host was idle.
	idleTickCount uint64
}

func (s *tickSchedule) isCoalescing() bool { return s.idleTickCount >= idleDelayTicks }

// resumeTicks returns to one wake-up per tick.
func (s *tickSchedule) resumeTicks() {
	if s.isCoalescing() {
		s.ticker.Reset(TickInterval)
	}
	s.idleTickCount = 0
}

func (e *Engine) runTicks() {
	defer e.ticks.ticker.Stop()
	for {
		select {
		case <-e.ticks.ticker.C:
			e.update(e.advanceClock)
		case <-e.stopped:
			return
		}
	}
}

func (e *Engine) advanceClock() {
	h, s := e.host, &e.ticks
	if s.isCoalescing() {
		for range heartbeatTicks - 1 {
			h.Tick()
			h.Advance()
		}
	}
	if h.Tick(); !h.isIdle() {
		s.resumeTicks()
	} else if s.idleTickCount++; s.idleTickCount == idleDelayTicks {
		s.ticker.Reset(heartbeatTicks * TickInterval)
	}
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
