package admission

import "time"

// Much of the cost of a query or of backfill is outside its slices: system calls, read confirmations, replication, flushes,
// the network. Whichever of those is the bottleneck, a queue forms in front of it, and requests take longer than they
// do without load. So that queueing delay sets both limits in this file. journal/queueing-delay.md has the measurements.
const (
	// The limit on the queries in flight stays between these, and returns to idleQueriesPerCore while it holds none back.
	minQueriesPerCore  = 2
	idleQueriesPerCore = 16
	maxQueriesPerCore  = 256
	// Queries that start with at most this many in flight measure the baseline. With fewer, a link to distant peers would idle meanwhile.
	baselineQueriesPerCore = 2 * minQueriesPerCore
	// queryLimitStep is its change after each query.
	queryLimitStep = 0.25
	// After fastGrowthCount queries in a row without a delay the change is 1, which doubles the limit per round trip.
	fastGrowthCount = 64
	// A request is delayed if it takes this much longer than the baseline and an eighth.
	queryDelayTarget = 5 * time.Millisecond
	writeDelayTarget = 25 * time.Millisecond
	// While slices fill busyShare of the cores' time, more than busyQueriesPerCore would only wait, whatever the baseline says.
	busyShare          = 0.5
	busyQueriesPerCore = 8
	// With more slices waiting for a core, no query starts.
	maxSliceWaitersPerCore = 4
	// A baseline starts as the mean of initialSampleCount latencies, and then moves by an eighth and minBaselineStep at most.
	initialSampleCount = 8
	minBaselineStep    = 500 * time.Microsecond
	baselineDecayTime  = 10 * time.Second

	// Backfill slows down after a paceInterval in which over 1/delayedWriteDivisor of the live writes, or half of the queries, were delayed.
	paceInterval        = 100 * time.Millisecond
	delayedWriteDivisor = 20
	paceDecrease        = 0.7
	paceIncrease        = 1.08
	// minBackfillCores is the least time of the slices of Backfill, in cores.
	minBackfillCores = 1.0 / 16
)

// delayMeter tells which requests of one kind were delayed by the load.
type delayMeter struct {
	// baseline estimates the median latency at a light load. It covers distant peers and slow disks.
	baseline    time.Duration
	sampleCount int64
	lastRecord  time.Duration
	// The requests of the current paceInterval.
	totalCount, delayedCount int
}

// loadLevel is how much a limit has let in when a request is measured.
type loadLevel uint8

const (
	loadLeast loadLevel = iota
	loadOrdinary
	// loadExcessive means that the load would never fall by itself. A baseline from a slow period would then last
	// as long, so it decays until the limit has fallen far enough to measure it again.
	loadExcessive
)

func (m *delayMeter) isDelayed(latency, target time.Duration) bool {
	return latency > m.baseline+m.baseline/8+target
}

func (m *delayMeter) recordLatency(latency, target, now time.Duration, load loadLevel) {
	m.totalCount++
	if m.isDelayed(latency, target) {
		m.delayedCount++
	}
	if load == loadLeast {
		m.sampleCount++
		step := m.baseline/8 + minBaselineStep
		if m.sampleCount <= initialSampleCount {
			step = max(step, (latency-m.baseline).Abs()/time.Duration(m.sampleCount))
		}
		m.baseline += min(max(latency-m.baseline, -step), step)
	} else if load == loadExcessive && m.baseline > target {
		m.baseline -= time.Duration(float64(m.baseline-target) * min(now-m.lastRecord, time.Second).Seconds() / baselineDecayTime.Seconds())
	}
	m.lastRecord = now
}

// takeCounts starts the next interval.
func (m *delayMeter) takeCounts() (totalCount, delayedCount int) {
	totalCount, delayedCount = m.totalCount, m.delayedCount
	m.totalCount = 0
	m.delayedCount = 0
	return totalCount, delayedCount
}

// sliceUsage is the part of the cores' time that the slices of live writes and panels took in the last paceInterval.
type sliceUsage struct {
	share                  float64
	service, intervalStart time.Duration
}

func (u *sliceUsage) recordSlice(service, now time.Duration, coreCount int) {
	u.service += service
	if elapsed := now - u.intervalStart; elapsed >= paceInterval {
		*u = sliceUsage{share: float64(u.service) / float64(elapsed) / float64(coreCount), intervalStart: now}
	}
}

// canStartQuery lets the queries that have begun go first, here or on another node. While those of
// other nodes or live writes are held up, it leaves one query per core.
func (q *Queue) canStartQuery(c *class, now time.Duration) bool {
	if len(q.classes[Dashboard].waiters) > maxSliceWaitersPerCore*q.coreCount {
		return false
	}
	peers := &q.classes[PeerQuery]
	// If writes and a single query are both slow, they share a bottleneck on which an answer lingers after its query has ended.
	if c != peers && q.congestion.isLasting(now) && c.delays.baseline > 2*queryDelayTarget && now-c.lastStart < queryLeaseDuration/time.Duration(q.coreCount) {
		return false
	}
	if c.heldCount < q.coreCount {
		return true
	}
	if c != peers && len(peers.waiters) > 0 {
		return false
	}
	writes := q.classes[LiveWrite].waiters
	return !q.congestion.isPresent(now) && (len(writes) == 0 || now-writes[0].since < writeDelayTarget)
}

// endQuery records that slot has been released after latency.
func (q *Queue) endQuery(c *class, slot *Slot, latency, now time.Duration) {
	load := loadOrdinary
	if slot.concurrency <= baselineQueriesPerCore*q.coreCount {
		load = loadLeast
	} else if int64(now) < c.shedUntil.Load() {
		load = loadExcessive
	}
	if slot.state == stateHeld { // Otherwise the end of its lease has done that.
		q.adjustQueryLimit(c, slot, latency)
	}
	c.delays.recordLatency(latency, queryDelayTarget, now, load)
}

// adjustQueryLimit moves the slot count of c toward the one at which half of its queries are delayed.
func (q *Queue) adjustQueryLimit(c *class, slot *Slot, latency time.Duration) {
	minLimit := minQueriesPerCore * q.coreCount
	c.promptCount++
	isBinding := len(c.waiters) > 0 && c.heldCount >= c.slotCount
	switch {
	case c.delays.isDelayed(latency, queryDelayTarget), q.usage.share > busyShare && c.slotCount > busyQueriesPerCore*q.coreCount:
		c.promptCount = 0
		if slot.concurrency > minLimit {
			c.queryLimit -= queryLimitStep
		}
	case isBinding && c.promptCount > fastGrowthCount:
		c.queryLimit++
	case isBinding || c.slotCount < idleQueriesPerCore*q.coreCount:
		c.queryLimit += queryLimitStep
	case c.slotCount > max(idleQueriesPerCore*q.coreCount, 4*slot.concurrency):
		c.queryLimit -= queryLimitStep
	}
	c.queryLimit = min(max(c.queryLimit, float64(minLimit)), float64(maxQueriesPerCore*q.coreCount))
	c.slotCount = int(c.queryLimit)
}

// backfillPace bounds the time of the slices of Backfill.
type backfillPace struct {
	coreCount     float64
	intervalStart time.Duration
	hasSlices     bool // In the current interval.
	wasIdle       bool // In the previous one.
}

// RecordLiveWrite notes a write that is not backfill and has not timed out, and the time since its body arrived.
func (q *Queue) RecordLiveWrite(account *Account, latency time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	pace := &q.backfill
	load := loadExcessive
	if pace.wasIdle || pace.coreCount <= minBackfillCores {
		load = loadLeast
	}
	now := q.readClock()
	q.classes[LiveWrite].delays.recordLatency(latency, writeDelayTarget, now, load)
	q.congestion.recordWrite(latency-account.waited, now)
	q.adjustBackfillPace(now)
}

// adjustBackfillPace acts once per paceInterval. Beside live requests, backfill starts at its least pace.
func (q *Queue) adjustBackfillPace(now time.Duration) {
	pace := &q.backfill
	if now-pace.intervalStart < paceInterval {
		return
	}
	writeCount, delayedWriteCount := q.classes[LiveWrite].delays.takeCounts()
	queryCount, delayedQueryCount := q.classes[Query].delays.takeCounts()
	backfill := &q.classes[Backfill]
	pace.wasIdle = !pace.hasSlices && len(backfill.waiters) == 0
	switch {
	case writeCount+queryCount == 0:
		pace.coreCount *= 2
	case pace.wasIdle || delayedWriteCount*delayedWriteDivisor > writeCount || 2*delayedQueryCount > queryCount:
		pace.coreCount *= paceDecrease
	default:
		pace.coreCount *= paceIncrease
	}
	pace.coreCount = min(max(pace.coreCount, minBackfillCores), float64(backfill.slotCount))
	pace.intervalStart = now
	pace.hasSlices = false
}

// paceBackfill delays the next slice of Backfill after one that has taken service.
// A much longer slice than planned was preempted or blocked, and is not charged in full.
func (q *Queue) paceBackfill(service, now time.Duration) {
	c := &q.classes[Backfill]
	q.backfill.hasSlices = true
	q.adjustBackfillPace(now)
	if q.backfill.coreCount < float64(c.slotCount) {
		c.pausedUntil = max(c.pausedUntil, now-service-leaseDuration) + time.Duration(float64(min(service, 2*SliceDuration))/q.backfill.coreCount)
	}
}
