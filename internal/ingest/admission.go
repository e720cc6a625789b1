package ingest

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// backfillAge is the age of its newest reading from which a request is backfill.
	backfillAge = 5 * time.Minute
	// minCommitTime is the part of a request's timeout that it does not spend in a queue. It suffices for an election.
	minCommitTime = 2 * time.Second
	// minQueueTime is how long a request may wait in a queue even after a slow upload.
	minQueueTime = 250 * time.Millisecond
	// Up to maxSmallRequests uncompressed requests of maxSmallRequestBytes bypass the queue. They add little
	// to the window, and would otherwise wait while large requests for a shard that has just failed fill it.
	maxSmallRequests, maxSmallRequestBytes = 256, 1 << 10
	// A refusal costs about 0.15 ms, mostly to receive the body. Beyond refusalsPerProcessor
	// per second, refusals wait for up to maxRefusalDelay, which slows a storm of retries.
	refusalsPerProcessor = 1000
	maxRefusalDelay      = time.Second
)

// admission bounds the memory of requests in flight, the number that parse at once, and
// the bytes that wait for their commit. journal/overload.md has the measurements.
type admission struct {
	engine                      Engine
	limitBytes                  int64
	usedBytes, lowPriorityBytes atomic.Int64
	window                      *commitWindow
	// Every request passes live before it is parsed. Backfill also passes backfill before it is submitted.
	live, backfill            *waitQueue
	backfillWriteCount        atomic.Int64 // In the engine.
	smallRequestCount         atomic.Int64
	parseSlots, backfillSlots chan struct{}
	refusals                  *rate.Limiter
}

func newAdmission(engine Engine, limitBytes int64) *admission {
	processorCount := runtime.GOMAXPROCS(0)
	return &admission{
		engine:        engine,
		limitBytes:    limitBytes,
		window:        newCommitWindow(processorCount),
		live:          newWaitQueue(2 * processorCount),
		backfill:      newWaitQueue(2 * processorCount),
		parseSlots:    make(chan struct{}, processorCount),
		backfillSlots: make(chan struct{}, max(1, processorCount/2)),
		refusals:      rate.NewLimiter(rate.Limit(processorCount*refusalsPerProcessor), processorCount*refusalsPerProcessor/4),
	}
}

var (
	errOverloaded         = newError(Rejected, "overloaded: writes arrive faster than they commit")
	errBackfillOverloaded = newError(Rejected, "overloaded: writes of readings older than %v arrive faster than they commit", backfillAge)
)

// paceRefusal delays the refusal of a request that arrived at start, if there are many.
func (a *admission) paceRefusal(start time.Time) {
	now, turn := time.Now(), a.refusals.Reserve()
	delay, limit := turn.DelayFrom(now), maxRefusalDelay-now.Sub(start)
	if delay > limit {
		turn.CancelAt(now)
	}
	time.Sleep(min(delay, limit))
}

// findQueueDeadline returns when the request stops waiting in a queue that it enters at now.
func (r *reservation) findQueueDeadline(now time.Time) time.Time {
	remaining := r.deadline.Sub(now)
	return now.Add(max(remaining-minCommitTime, min(minQueueTime, remaining/2)))
}

func (r *reservation) acquireSmallSlot() bool {
	if r.hasSmallSlot = r.admission.smallRequestCount.Add(1) <= maxSmallRequests; !r.hasSmallSlot {
		r.admission.smallRequestCount.Add(-1)
	}
	return r.hasSmallSlot
}

// waitForAdmission acquires a parse slot once the window has room.
func (r *reservation) waitForAdmission(now time.Time) error {
	a, deadline := r.admission, r.findQueueDeadline(now)
	isAdmitted := a.live.waitUntil(deadline, func() bool {
		if r.hasParseSlot = acquireSlot(a.parseSlots, deadline); r.hasParseSlot && a.engine.PendingWriteBytes() >= a.window.sizeBytes.Load() {
			r.releaseSlots()
		}
		return r.hasParseSlot
	})
	if !isAdmitted {
		return errOverloaded
	}
	return nil
}

// setBackfill classifies a request that is being parsed. It refuses backfill that is being shed.
func (r *reservation) setBackfill(isBackfill bool) error {
	r.isBackfill = isBackfill
	if isBackfill && r.admission.backfill.shouldShed() {
		return errBackfillOverloaded
	}
	err := r.setLowPriority(isBackfill)
	if err != nil {
		r.admission.backfill.startShedding(time.Now())
	}
	return err
}

// waitForBackfillTurn increments backfillWriteCount once the window has room for backfill. One
// backfill write at a time proceeds in any case, so that live writes cannot starve it.
func (r *reservation) waitForBackfillTurn() error {
	a := r.admission
	isAdmitted := a.backfill.waitUntil(r.findQueueDeadline(time.Now()), func() bool {
		if a.engine.PendingWriteBytes() >= a.window.backfillBytes.Load() {
			return a.backfillWriteCount.CompareAndSwap(0, 1)
		}
		a.backfillWriteCount.Add(1)
		return true
	})
	if !isAdmitted {
		return errBackfillOverloaded
	}
	return nil
}

// acquireSlots waits until the request may parse, at most until deadline.
func (r *reservation) acquireSlots(deadline time.Time) error {
	if r.isBackfill {
		r.hasBackfillSlot = acquireSlot(r.admission.backfillSlots, deadline)
	}
	if !r.isBackfill || r.hasBackfillSlot {
		r.hasParseSlot = acquireSlot(r.admission.parseSlots, deadline)
	}
	if !r.hasParseSlot {
		return newError(Rejected, "overloaded: all %d parsers are busy", cap(r.admission.parseSlots))
	}
	return nil
}

func acquireSlot(slots chan<- struct{}, deadline time.Time) bool {
	select {
	case slots <- struct{}{}:
		return true
	default:
	}
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case slots <- struct{}{}:
		return true
	case <-timer.C:
		return false
	}
}

// yieldSlots lets waiting requests parse, so that a large request does not delay small ones.
func (r *reservation) yieldSlots() error {
	r.releaseSlots()
	if r.isBackfill {
		runtime.Gosched()
	}
	return r.acquireSlots(r.deadline)
}

func (r *reservation) releaseSlots() {
	if r.hasParseSlot {
		<-r.admission.parseSlots
	}
	if r.hasBackfillSlot {
		<-r.admission.backfillSlots
	}
	r.hasParseSlot, r.hasBackfillSlot = false, false
}
