package admission

import (
	"math"
	"time"
)

// Much of the cost of a request is outside its slices: system calls, other nodes, flushes, the network. Whichever of those
// is the bottleneck, a queue forms in front of it, and live writes take longer than their baseline. So one rule covers
// them all: what a lower priority may use halves with each step of that delay. journal/one-queue.md has the measurements.
const (
	queryDelayStep    = 6 * time.Millisecond
	scanDelayStep     = 50 * time.Millisecond
	backfillDelayStep = 6 * time.Millisecond

	// An adaptive limit moves by adaptiveLimitStep after each holder, and returns to idleSlotsPerCore while it holds none back.
	// It stays at minSlotsPerCore or more. Pauses between the grants leave minPacedSlotsPerCore on average.
	adaptiveLimitStep = 0.25
	leaseExpiryFactor = 15.0 / 16
	idleSlotsPerCore  = 16
	// While slices wait for the cores, more than busySlotsPerCore would only wait too, whatever the baseline says.
	busySlotsPerCore     = 8
	minSlotsPerCore      = 2
	minPacedSlotsPerCore = 1.0 / 64
	// A pause is at most twice the previous one plus minPauseGrowth, so that the few slow queries of an election cause no long one.
	minPauseGrowth = 50 * time.Millisecond
	maxPause       = 2 * time.Second
	// A query that ends within promptLatency has met no bottleneck, so it is not what delays the writes.
	promptLatency = 10 * time.Millisecond

	// latencyTolerance is part of every threshold. A write that takes longer than maxUndelayedLatency is delayed whatever the baseline.
	latencyTolerance    = 5 * time.Millisecond
	maxUndelayedLatency = 400 * time.Millisecond
	// The recent latency doubles or halves within recentChangeTime at most. So it settles near the
	// median, and the requests that one election ends together move it by one step.
	recentChangeTime = 150 * time.Millisecond
	// The baseline of writes starts at nominalSyncTime and two round trips at most, in case the node starts into an overload.
	nominalSyncTime = 15 * time.Millisecond
	// The baseline is the least recent latency. It doubles within baselineRiseTime, in case the network or a disk has become slower.
	baselineRiseTime = 30 * time.Second
	// Without a sample for latencyLifetime, the node has no such requests.
	latencyLifetime = 2 * time.Second
)

// latencyMeter compares the recent latency of one kind of request with its latency without load.
// The latencies include promptLatency, so that their relative changes are not too slow near zero.
type latencyMeter struct {
	recent, baseline, last time.Duration
	lastSample             time.Duration
	// threshold is the greatest latency that is no delay.
	threshold time.Duration
}

func scaleDuration(duration, elapsed, doublingTime time.Duration) time.Duration {
	return time.Duration(float64(duration) * math.Exp2(float64(elapsed)/float64(doublingTime)))
}

func (m *latencyMeter) recordLatency(latency, now time.Duration) {
	latency += promptLatency
	if m.recent == 0 {
		*m = latencyMeter{recent: latency, baseline: latency}
	}
	m.last = latency
	elapsed := min(now-m.lastSample, recentChangeTime)
	m.lastSample = now
	m.recent = min(max(latency, scaleDuration(m.recent, -elapsed, recentChangeTime)), scaleDuration(m.recent, elapsed, recentChangeTime), m.recent+elapsed/2)
	m.baseline = min(m.recent, scaleDuration(m.baseline, elapsed, baselineRiseTime))
	m.threshold = m.baseline + m.baseline/8 + latencyTolerance
}

// computeDelay returns by how much the load has delayed the recent requests.
func (m *latencyMeter) computeDelay(now time.Duration) time.Duration {
	if now-m.lastSample > latencyLifetime {
		return 0
	}
	return max(0, m.recent-m.threshold)
}

// RecordLiveWrite notes the latency of a write that is not backfill and has not timed out. It may include a wait of up to batchDelay.
// The fastest writes meet almost no queue even under load. So they lower the baseline, and the others may take twice as long.
func (q *Queue) RecordLiveWrite(latency, batchDelay time.Duration) {
	initialBaseline := q.computeInitialBaseline()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now, meter := q.readClock(), &q.writeLatency
	isFirst := meter.recent == 0
	meter.recordLatency(latency, now)
	meter.baseline = min(meter.baseline, max(latency+promptLatency, meter.baseline*2/3))
	if isFirst {
		meter.baseline = min(meter.baseline, initialBaseline)
	}
	meter.threshold = min(2*meter.baseline-promptLatency+latencyTolerance, maxUndelayedLatency) + batchDelay/2
	q.dispatch(now)
}

// reduceLimit halves the limit of l for each step of delay.
func (l *lane) reduceLimit(delay, step time.Duration) float64 {
	limit := l.limit
	if l.resource != l.resource.queue.Cores {
		limit = idleSlotsPerCore * l.resource.queue.coreCount
	}
	if delay == 0 {
		return float64(max(limit, l.limit))
	}
	step += min(l.resource.queue.writeLatency.baseline, maxUndelayedLatency/2) / 8 // A longer latency also varies more.
	return float64(limit) * math.Exp2(-float64(delay)/float64(step))
}

// recordHolder follows the end of a slot or of its lease. It moves an adaptive limit toward the one at which
// half of the holders are delayed themselves, which also works on a node without writes.
func (l *lane) recordHolder(latency, now time.Duration) {
	r := l.resource
	if !r.options.IsAdaptive && !r.options.IsPaced {
		return
	}
	coreCount := float64(r.queue.coreCount)
	r.latency.recordLatency(latency, now)
	switch {
	case latency >= l.lease: // The holder goes on beside the next one, so the limit must fall before many have done that.
		l.adaptedLimit *= leaseExpiryFactor
	case len(r.queue.Cores.lanes[Dashboard].waiters) > r.queue.coreCount && l.adaptedLimit > busySlotsPerCore*coreCount,
		latency+promptLatency > r.latency.threshold:
		l.adaptedLimit -= adaptiveLimitStep
	case len(l.waiters) > 0 && len(l.holders) >= int(l.adaptedLimit) || l.adaptedLimit < idleSlotsPerCore*coreCount:
		l.adaptedLimit += adaptiveLimitStep
	}
	l.adaptedLimit = max(min(l.adaptedLimit, l.reduceLimit(r.queue.writeLatency.computeDelay(now), queryDelayStep)), minSlotsPerCore*coreCount)
}

// computePause returns the time from one grant to the next. By Little's law it gives a limit on the slots
// that may be less than one, which a node needs if it has a fraction of a core or of a network link.
func (l *lane) computePause(now time.Duration) time.Duration {
	q := l.resource.queue
	// A write waits for this node's cores only behind other writes, so pauses would not shorten that part of its delay.
	delay := max(0, q.writeLatency.computeDelay(now)-q.Cores.lanes[LiveWrite].meanWait)
	slotCount := max(l.reduceLimit(delay, queryDelayStep), minPacedSlotsPerCore*float64(q.coreCount))
	if slotCount >= float64(minSlotsPerCore*q.coreCount) {
		return 0
	}
	latency := min(l.resource.latency.recent, l.resource.latency.last) - promptLatency
	return min(time.Duration(float64(max(0, latency-promptLatency))/slotCount), maxPause, 2*l.lastPause+minPauseGrowth)
}

// computeCoreShare returns the cores that the slices of l may take on average. It is their limit unless they yield to a delay.
func (q *Queue) computeCoreShare(l *lane, now time.Duration) float64 {
	switch l.priority {
	case Scan:
		return l.reduceLimit(q.writeLatency.computeDelay(now), scanDelayStep)
	case Backfill:
		delay := q.writeLatency.computeDelay(now)
		if q.queries != nil {
			delay = max(delay, q.queries.latency.computeDelay(now)+q.queries.lanes[Dashboard].estimateDelay(now))
		}
		return l.reduceLimit(delay, backfillDelayStep)
	default:
		return float64(l.limit)
	}
}
