package engine

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/poller"
)

// tickTolerance is how far a tick may move to share a wake-up and frames with a batch of writes.
const tickTolerance = replica.TickInterval / 2

// A node that holds writes for their batch polls its clients only pollsPerBatch times per batch. The last poll
// precedes the batch by pollLead, so that its writes are parsed in time.
const (
	pollsPerBatch = 3
	pollLead      = 2 * time.Millisecond
)

// clock is monotonic, and counts from the Unix epoch as the system knew it at start, so that the batches of all nodes coincide.
type clock struct{ start time.Time }

func (c clock) now() time.Duration { return time.Duration(c.start.UnixNano()) + time.Since(c.start) }

func (c clock) convertTime(t time.Time) time.Duration {
	return time.Duration(c.start.UnixNano()) + t.Sub(c.start)
}

func (c clock) convertDuration(sinceEpoch time.Duration) time.Time {
	return c.start.Add(sinceEpoch - time.Duration(c.start.UnixNano()))
}

// tickSchedule says when the Host's logical clock advances. Waking up for each tick is most of an idle node's CPU time (journal/scale.md).
// So a node that has been idle for replica.IdleDelayTicks wakes once per heartbeat, and then runs the ticks since the last one.
type tickSchedule struct {
	due time.Duration
	// idleTickCount counts the consecutive ticks at which the Host was idle.
	idleTickCount uint64
}

func (s *tickSchedule) isCoalescing() bool { return s.idleTickCount >= replica.IdleDelayTicks }

// resumeTicks returns to one wake-up per tick.
func (s *tickSchedule) resumeTicks(now time.Duration) {
	if s.isCoalescing() {
		s.due = min(s.due, now+replica.TickInterval)
	}
	s.idleTickCount = 0
}

// findLatestTime returns the time of the next tick, unless it accompanies a batch.
func (s *tickSchedule) findLatestTime(expectsBatch bool) time.Duration {
	if expectsBatch && !s.isCoalescing() {
		return s.due + tickTolerance
	}
	return s.due
}

// emitOutputs ticks, sends and syncs what is due, and sets the alarm for the rest.
func (e *Engine) emitOutputs() {
	now := e.clock.now()
	ticks := &e.ticks
	if e.host.HasWorkInFlight() {
		ticks.resumeTicks(now)
	}
	scheduler := e.host.Scheduler()
	if now >= ticks.findLatestTime(scheduler.ExpectsBatch(now)) || scheduler.IsBatchPassing(now) && now >= ticks.due-tickTolerance {
		e.advanceClock(now)
	}
	outputsDue := e.host.EmitOutputs(now)
	due := ticks.findLatestTime(scheduler.ExpectsBatch(now))
	if outputsDue != 0 {
		due = min(due, outputsDue)
	}
	if due != e.alarmDue {
		e.alarmDue = due
		e.alarm.Set(due - now)
	}
}

func (e *Engine) serveAlarms() {
	for {
		e.update(func() { e.alarmDue = 0 })
		select {
		case <-e.alarm.Expired():
		case <-e.stopped:
			return
		}
	}
}

// advanceClock drops the ticks that a paused process has missed.
func (e *Engine) advanceClock(now time.Duration) {
	h := e.host
	s := &e.ticks
	if s.isCoalescing() {
		for range replica.HeartbeatTicks - 1 {
			h.Tick()
			h.Advance()
		}
	}
	h.Tick()
	if h.IsIdle() {
		s.idleTickCount++
	} else {
		s.resumeTicks(now)
	}
	h.Advance()
	interval := replica.TickInterval
	if s.isCoalescing() {
		interval *= replica.HeartbeatTicks
	}
	s.due = max(s.due+interval, now+tickTolerance)
	e.memtableMemory.Resize(h.MemoryBytes())
	e.schedulePolls(now)
}

func (e *Engine) schedulePolls(now time.Duration) {
	if !e.host.Scheduler().IsHolding(now) {
		poller.SetInterval(0, e.clock.start)
		return
	}
	lastBatch := e.host.Scheduler().LastAlignedRelease()
	poller.SetInterval(e.batchDelay/pollsPerBatch, e.clock.convertDuration(lastBatch-min(pollLead, e.batchDelay/8)))
}
