package ingest

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// targetDelay is the commit latency above which a queue counts as standing.
	targetDelay = 200 * time.Millisecond
	// adjustInterval is the least time between two changes of the limit.
	adjustInterval = 100 * time.Millisecond
	// maxSchedulerDelay is the wait for a processor above which the node counts as saturated.
	maxSchedulerDelay = 50 * time.Millisecond
	// probeInterval is the least time between two measurements of that wait.
	probeInterval = 20 * time.Millisecond
	// limitLifetime is the time without commits after which a limit is forgotten.
	limitLifetime = 5 * time.Second
	// minLimitBytesPerProcessor is about 50 ms of work. It keeps a slow disk or
	// network from reducing the limit to nothing.
	minLimitBytesPerProcessor = 512 << 10
	// A refusal costs about 0.15 ms, mostly to receive the body. Beyond refusalsPerProcessor
	// per second, refusals wait for up to maxRefusalDelay, which slows a storm of retries.
	refusalsPerProcessor = 1000
	maxRefusalDelay      = time.Second
	noLimit              = math.MaxInt64 / 4
	// transientDuration is how long after the start of an overload by new series requests wait for admission instead of a refusal.
	transientDuration = 3 * time.Second
	// minCommitTime is the part of a request's timeout that it does not spend on that wait.
	minCommitTime = 2 * time.Second
	// admissionPollInterval is the time between two checks of the limit by the first waiting request.
	admissionPollInterval = time.Millisecond
)

// commitLimiter bounds the bytes of commands that wait for their commit, so that
// overload gives quick refusals. The memory limit alone admits several seconds of
// work, and then every request times out (journal/overload.md).
//
// Overload shows as a standing queue: even the fastest commit of an interval is slow,
// and the queue is not draining. An election differs, because nothing commits and
// then the queue drains. So it sets no limit, and requests wait for its end.
// Request handlers can also starve replication so that nothing commits. That shows
// as a long wait for a processor.
type commitLimiter struct {
	minLimitBytes int64
	refusals      *rate.Limiter
	pendingBytes  atomic.Int64
	limitBytes    atomic.Int64
	hasRefused    atomic.Bool  // In this interval.
	nextProbe     atomic.Int64 // Unix nanoseconds.

	// The current overload, in Unix nanoseconds. It ends limitLifetime after the limit was last reached.
	transientEnd, lastReached atomic.Int64
	// pendingNamedBytes is the part of pendingBytes in commands with named rows.
	pendingNamedBytes atomic.Int64
	// admissionQueue is held by the first waiting request.
	admissionQueue chan struct{}

	mutex           sync.Mutex
	intervalStart   time.Time
	minLatency      time.Duration // In this interval.
	previousPending int64         // At its start.
}

func newCommitLimiter(processorCount int) *commitLimiter {
	limiter := &commitLimiter{
		minLimitBytes:  int64(processorCount) * minLimitBytesPerProcessor,
		admissionQueue: make(chan struct{}, 1),
		refusals:       rate.NewLimiter(rate.Limit(processorCount*refusalsPerProcessor), processorCount*refusalsPerProcessor/4),
	}
	limiter.limitBytes.Store(noLimit)
	return limiter
}

// admitRequest refuses a request while pendingBytes is at the limit, or for backfill at half of it.
func (l *commitLimiter) admitRequest(isBackfill bool) error {
	limit := l.limitBytes.Load()
	if isBackfill {
		limit /= 2
	}
	if l.pendingBytes.Load() < limit {
		return nil
	}
	l.hasRefused.Store(true)
	return newError(Rejected, "overloaded: writes arrive faster than they commit")
}

// findTransientRemainder returns how long after now an overload still counts as a transient, if positive.
// That is only an overload that begins with many named rows, as at a cold start: requests are several times cheaper
// once their names are cached. In any other overload, waiting costs goodput (journal/series-creation.md).
func (l *commitLimiter) findTransientRemainder(now time.Time) time.Duration {
	pending := l.pendingBytes.Load()
	isStart := pending >= l.limitBytes.Load() && now.UnixNano()-l.lastReached.Swap(now.UnixNano()) > int64(limitLifetime)
	if isStart && l.pendingNamedBytes.Load() >= pending/4 {
		l.transientEnd.Store(now.Add(transientDuration).UnixNano())
	}
	return time.Duration(l.transientEnd.Load() - now.UnixNano())
}

// paceRefusal delays the refusal of a request that arrived at start, if there are many.
func (l *commitLimiter) paceRefusal(start time.Time) {
	now, turn := time.Now(), l.refusals.Reserve()
	delay, limit := turn.DelayFrom(now), maxRefusalDelay-now.Sub(start)
	if delay > limit {
		turn.CancelAt(now)
	}
	time.Sleep(min(delay, limit))
}

// probeScheduler occasionally measures how long a runnable goroutine waits.
func (l *commitLimiter) probeScheduler(now time.Time) {
	next := l.nextProbe.Load()
	if now.UnixNano() >= next && l.nextProbe.CompareAndSwap(next, now.Add(probeInterval).UnixNano()) {
		runtime.Gosched()
		l.recordSchedulerDelay(time.Since(now))
	}
}

func (l *commitLimiter) recordSchedulerDelay(delay time.Duration) {
	if delay > maxSchedulerDelay {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.limitBytes.Store(min(l.limitBytes.Load(), max(l.pendingBytes.Load()/2, l.minLimitBytes)))
	}
}

// recordCommit accounts for a request whose parts have all committed, latency after their submission.
func (l *commitLimiter) recordCommit(now time.Time, latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.minLatency = min(l.minLatency, latency)
	elapsed := now.Sub(l.intervalStart)
	if elapsed < adjustInterval {
		return
	}
	limit, pending := l.limitBytes.Load(), l.pendingBytes.Load()
	switch hasRefused := l.hasRefused.Swap(false); {
	case elapsed > limitLifetime && !hasRefused:
		limit = noLimit
	case l.minLatency <= targetDelay && hasRefused:
		limit += limit / 16
	case l.minLatency <= targetDelay:
		limit = min(limit+limit/4, noLimit)
	case pending >= l.previousPending-l.previousPending/16:
		// By Little's law, this many bytes would have waited for targetDelay.
		limit = min(limit, max(int64(float64(pending)*float64(targetDelay)/float64(l.minLatency)), l.minLimitBytes))
	}
	l.limitBytes.Store(limit)
	l.intervalStart, l.minLatency, l.previousPending = now, math.MaxInt64, pending
}
