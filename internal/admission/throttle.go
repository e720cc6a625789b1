package admission

import (
	"math"
	"sync/atomic"
	"time"
)

// On a small virtual machine, sending an answer can cost the kernel and the hypervisor several times what it cost the
// process, and after the process is done with it. No limit on concurrency sees that. So while live writes are slow and the
// kernel fills the machine, the rate of queries falls. Slow writes on an idle machine, as during an election, change
// nothing. Neither do other programs that fill it: fewer queries would only give them the time.
const (
	// Writes are slow if more than slowWriteShare of the recent ones took longer than slowWriteLatency.
	slowWriteLatency = 100 * time.Millisecond
	slowWriteShare   = 0.1
	// slowWriteMemory is how long that holds after the last write.
	slowWriteMemory = 2 * time.Second
	// Above maxStarvedUtilization the process itself fills the cores, and slots suffice to put writes first.
	maxStarvedUtilization = 0.7
	// machineInterval is ten times the resolution of the kernel's figures.
	machineInterval = 100 * time.Millisecond
	// The rate stays between these, in queries per second and core. At the upper one there is no limit.
	minQueryRate = 20
	maxQueryRate = 20_000
	// backlogQueryRate replaces minQueryRate for a second after a write has taken backlogLatency.
	backlogQueryRate = 4
	backlogLatency   = 500 * time.Millisecond
	// The kernel fills a machine without idle time if it and the hypervisor take kernelBoundShare.
	kernelBoundShare = 0.55
	// The body of a refused write then costs nearly as much as an accepted one, and clients retry
	// at once. So the refusal waits until maxHeldRefusal after the arrival.
	maxHeldRefusal = 3500 * time.Millisecond
	// maxQueryBurst is the unused rate that is saved up, and maxPeerWait how long another node's query waits for its turn.
	maxQueryBurst = 100 * time.Millisecond
	maxPeerWait   = time.Second
)

// machineTimes are totals. kernelSeconds is the part of busySeconds that the kernel and the hypervisor take.
type machineTimes struct{ busySeconds, idleSeconds, kernelSeconds float64 }

// throttle limits the rate of a node's own queries and of its peers' together. Queue.mutex guards all but the atomics.
type throttle struct {
	liveWriteCount atomic.Int64
	slowShare      atomic.Uint64 // The bits of a moving average.
	lastWrite      atomic.Int64
	starvedUntil   atomic.Int64
	backlogUntil   atomic.Int64

	readMachineTimes func() machineTimes
	machine          machineTimes
	machineClock     time.Duration
	isMachineFull    bool
	kernelBoundUntil time.Duration

	queryRate, recentRate float64 // The limit, and a moving average of the queries admitted.
	queryCount            int64
	// nextQuery is the time from which the rate allows another query.
	nextQuery time.Duration
}

// RecordLiveWrite notes the end of a write that has turned out not to be backfill, and the time since its body arrived.
func (q *Queue) RecordLiveWrite(latency time.Duration) {
	t := &q.throttle
	t.liveWriteCount.Add(1)
	t.lastWrite.Store(int64(q.readClock()))
	if latency > backlogLatency {
		t.backlogUntil.Store(t.lastWrite.Load() + int64(time.Second))
	}
	share := math.Float64frombits(t.slowShare.Load()) * 15 / 16
	if latency > slowWriteLatency {
		share += 1.0 / 16
	} else if share < slowWriteShare/100 {
		share = 0
	}
	t.slowShare.Store(math.Float64bits(share)) // A lost update is harmless.
}

func (q *Queue) areWritesSlow(now time.Duration) bool {
	waiters := q.classes[LiveWrite].waiters
	if q.IsShedding(LiveWrite) || len(waiters) > 0 && now-waiters[0].order > slowWriteLatency/2 {
		return true
	}
	t := &q.throttle
	return math.Float64frombits(t.slowShare.Load()) > slowWriteShare && now-time.Duration(t.lastWrite.Load()) < slowWriteMemory
}

// checkMachineFull reports whether the machine has had no idle time since a recent call.
func (t *throttle) checkMachineFull(now time.Duration) bool {
	elapsed := now - t.machineClock
	if elapsed >= machineInterval {
		current := t.readMachineTimes()
		busySeconds := current.busySeconds - t.machine.busySeconds
		idleSeconds := current.idleSeconds - t.machine.idleSeconds
		t.isMachineFull = elapsed < slowWriteMemory && busySeconds > 0 && busySeconds >= 0.85*(busySeconds+idleSeconds)
		if t.isMachineFull && current.kernelSeconds-t.machine.kernelSeconds >= kernelBoundShare*busySeconds {
			t.kernelBoundUntil = now + slowWriteMemory
		}
		t.machine = current
		t.machineClock = now
	}
	return t.isMachineFull
}

// adjustRate runs once per sample. areWritesStarved means that they are slow because the kernel fills the machine.
func (t *throttle) adjustRate(areWritesStarved bool, observedRate float64, now, elapsed time.Duration, coreCount int) {
	t.recentRate += (observedRate - t.recentRate) * min(2*elapsed.Seconds(), 1)
	switch {
	case areWritesStarved && int64(now) < t.backlogUntil.Load():
		t.queryRate = max(min(t.queryRate, t.recentRate)*0.5, float64(backlogQueryRate*coreCount))
	case areWritesStarved:
		t.queryRate = max(min(t.queryRate, 2*t.recentRate)*0.8, min(t.queryRate, float64(minQueryRate*coreCount)))
	default: // It triples in a second.
		t.queryRate = min(t.queryRate*math.Pow(3, min(elapsed.Seconds(), 10)), float64(maxQueryRate*coreCount))
	}
}

// PaceWriteRefusal delays the refusal of a write that arrived at start, if there are many or they are costly.
func (q *Queue) PaceWriteRefusal(start time.Time) {
	q.mutex.Lock()
	now := q.readClock()
	q.adjustLimits(now)
	isKernelBound := now < q.throttle.kernelBoundUntil
	q.mutex.Unlock()
	if isKernelBound {
		time.Sleep(maxHeldRefusal - time.Since(start))
	} else {
		q.paceRefusal(maxRefusalDelay)
	}
}

// PaceQueryRefusal delays the refusal of a query if there are many, and for longer while they take the time of writes.
func (q *Queue) PaceQueryRefusal() {
	if int64(q.readClock()) < q.throttle.starvedUntil.Load() {
		q.paceRefusal(maxHeldRefusal)
	} else {
		q.paceRefusal(maxRefusalDelay)
	}
}

// countQuery uses up one query's share of the rate.
func (q *Queue) countQuery(now time.Duration) {
	t := &q.throttle
	t.queryCount++
	if t.queryRate < float64(maxQueryRate*q.coreCount) {
		t.nextQuery = max(t.nextQuery, now-maxQueryBurst) + time.Duration(float64(time.Second)/t.queryRate)
	}
}

// reservePeerQuery returns how long a query of another node must wait for the rate. Its coordinator may have time to
// spare and send any number, so while writes are slow the limit on queries in flight applies too, with room for a fan-out.
func (q *Queue) reservePeerQuery(runningCount int) (delay time.Duration, isAllowed bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.readClock()
	q.adjustLimits(now)
	delay = q.throttle.nextQuery - now
	if delay >= maxPeerWait || runningCount >= peerFactor*q.classes[Query].slotCount && q.areWritesSlow(now) {
		return 0, false
	}
	q.countQuery(now)
	return delay, true
}
