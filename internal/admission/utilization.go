package admission

import (
	"syscall"
	"time"
)

// Much of a request's cost is outside its slices: system calls, read confirmations, replication, flushes. That work
// competes with consensus and with live requests whatever its priority, and shows only in the process's CPU time.
// So as the cores fill, scans and backfill are slowed first, and then the queries in flight are limited. While the cores have
// time to spare that limit must be high, or queries that wait for an election or a distant peer would keep others out.
const (
	minQueriesPerCore = 4
	maxQueriesPerCore = 256
	// busyUtilization is the part of the cores' time from which the background share falls, if there is other work.
	busyUtilization = 0.75
	// saturatedUtilization is the same for the limit on queries.
	saturatedUtilization = 0.9
	utilizationInterval  = 50 * time.Millisecond
	// minBackgroundCores is the least time of the slices of Scan, and of Backfill, in cores.
	minBackgroundCores = 1.0 / 16
	// From minForegroundRate live writes and queries per second, background work leaves room for them.
	minForegroundRate = 5
)

// loadSample holds the totals of the process at a time of the Queue.
type loadSample struct {
	clock, cpuTime                   time.Duration
	foregroundCount, backgroundCount int64 // Of requests, and of slices.
	queryCount                       int64
}

func readProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (q *Queue) takeSample(now time.Duration) loadSample {
	return loadSample{
		clock: now, cpuTime: q.readCPUTime(), queryCount: q.throttle.queryCount,
		foregroundCount: q.throttle.liveWriteCount.Load() + q.classes[Query].sliceCount,
		backgroundCount: q.classes[Scan].sliceCount + q.classes[Backfill].sliceCount,
	}
}

// adjustLimits sets backgroundCores, and the rate and the slot count of Query, once per utilizationInterval.
func (q *Queue) adjustLimits(now time.Duration) {
	previous := q.lastSample
	elapsed := now - previous.clock
	if elapsed < utilizationInterval {
		return
	}
	current := q.takeSample(now)
	q.lastSample = current
	utilization := float64(current.cpuTime-previous.cpuTime) / float64(elapsed) / float64(q.coreCount)
	foregroundRate := float64(current.foregroundCount-previous.foregroundCount) / elapsed.Seconds()
	q.foregroundRate += (foregroundRate - q.foregroundRate) * min(elapsed.Seconds(), 1)

	areWritesSlow := q.areWritesSlow(now)
	isSaturated := utilization >= saturatedUtilization || areWritesSlow && q.throttle.checkMachineFull(now)
	if areWritesSlow && isSaturated {
		q.throttle.starvedUntil.Store(int64(now + slowWriteMemory))
	}
	isKernelBound := areWritesSlow && isSaturated && utilization < maxStarvedUtilization && now < q.throttle.kernelBoundUntil
	isBusy := (isKernelBound || utilization >= busyUtilization) && q.foregroundRate >= minForegroundRate
	canSlowBackground := isBusy && current.backgroundCount > previous.backgroundCount && q.backgroundCores > minBackgroundCores
	queryRate := float64(current.queryCount-previous.queryCount) / elapsed.Seconds()
	q.throttle.adjustRate(isKernelBound && !canSlowBackground, queryRate, now, elapsed, q.coreCount)
	if isBusy {
		q.backgroundCores = max(q.backgroundCores*0.7, minBackgroundCores)
	} else {
		q.backgroundCores = min(q.backgroundCores*1.1, float64(q.coreCount))
	}
	c := &q.classes[Query]
	if isSaturated && !canSlowBackground || len(q.classes[Dashboard].waiters) > minQueriesPerCore*q.coreCount {
		c.slotCount = max(c.slotCount/2, minQueriesPerCore*q.coreCount)
	} else {
		c.slotCount = min(c.slotCount+c.slotCount/4, maxQueriesPerCore*q.coreCount)
	}
}

// paceBackground delays the next slice of c after one that has taken service, to keep c within backgroundCores.
// A much longer slice than planned was preempted or blocked, and is not charged in full.
func (q *Queue) paceBackground(c *class, service, now time.Duration) {
	if q.backgroundCores < float64(c.slotCount) {
		c.pausedUntil = max(c.pausedUntil, now-service-leaseDuration) + time.Duration(float64(min(service, 2*SliceDuration))/q.backgroundCores)
	}
}

// NewUnmeteredQueue is NewQueue for a simulation: it takes the process and the machine as idle, so that their load cannot change a run.
func NewUnmeteredQueue(coreCount int) *Queue {
	q := NewQueue(coreCount)
	q.readCPUTime = func() time.Duration { return 0 }
	q.lastSample = loadSample{}
	q.throttle.readMachineTimes = func() machineTimes { return machineTimes{} }
	return q
}
