package admission

import "time"

// A process with a small share of its cores cannot pace queries by latency: most of their cost falls on other nodes and on the
// directory, and its median write stays fast while the slowest take seconds. journal/retry-avalanche.md has the measurements.
const (
	// The process is CPU-starved if its threads wait for a processor minWaitRatio times as long as they run,
	// and for minWaitShare of the time of its cores. Threads that only wait for each other stay far below that ratio.
	minWaitRatio = 16
	minWaitShare = 0.5
	// A live write is late from lateWriteLatency beyond the batch delay. After its end it counts for as long
	// as it was late, up to maxLateWriteLifetime. So a short stall delays queries, and refuses none.
	lateWriteLatency     = 500 * time.Millisecond
	maxLateWriteLifetime = 3 * time.Second
	// starvedPause separates the queries of a CPU-starved process with a late write.
	starvedPause = 10 * time.Second
	// The CPU times are read only while queries follow a late write, and less often once the process is starved.
	cpuSampleInterval     = 250 * time.Millisecond
	starvedSampleInterval = 2 * time.Second
)

// cpuMeter holds the last result of Queue.ReadCPUTimes. Queue.mutex guards it.
type cpuMeter struct {
	times                 CPUTimes
	lastSample            time.Duration
	isStarved, isSampling bool
}

// BeginLiveWrite times the write of ticket until EndLiveWrite, unless another one is being timed. So it samples
// mostly slow writes, whatever their outcome, and before they end. A write may wait for batchDelay. It takes no lock.
func (q *Queue) BeginLiveWrite(ticket *Ticket, batchDelay time.Duration) {
	if q.timedWriteDue.Load() == 0 {
		ticket.isTimed = q.timedWriteDue.CompareAndSwap(0, int64(q.readClock()+batchDelay+lateWriteLatency))
	}
}

// EndLiveWrite must follow the end of the write of ticket, or its change to backfill. Further calls do nothing.
func (q *Queue) EndLiveWrite(ticket *Ticket) {
	if !ticket.isTimed {
		return
	}
	ticket.isTimed = false
	now := q.readClock()
	if lateness := now - time.Duration(q.timedWriteDue.Load()); lateness > 0 {
		q.lateWriteUntil.Store(max(q.lateWriteUntil.Load(), int64(now+min(lateness, maxLateWriteLifetime))))
	}
	q.timedWriteDue.Store(0)
}

func (q *Queue) hasLateWrite(now time.Duration) bool {
	due := q.timedWriteDue.Load()
	return due != 0 && int64(now) >= due || int64(now) < q.lateWriteUntil.Load()
}

// hasStarvedWrites reports whether queries must leave the CPU time to live writes.
func (q *Queue) hasStarvedWrites(now time.Duration) bool {
	return q.cpu.isStarved && q.hasLateWrite(now)
}

// refreshCPUMeter starts a sample if one is due. It reads files, so it runs without q.mutex.
func (q *Queue) refreshCPUMeter(now time.Duration) {
	interval := cpuSampleInterval
	if q.cpu.isStarved {
		interval = starvedSampleInterval
	}
	if q.cpu.isSampling || now-q.cpu.lastSample < interval || !q.hasLateWrite(now) {
		return
	}
	q.cpu.isSampling = true
	go q.sampleCPUTimes()
}

func (q *Queue) sampleCPUTimes() {
	times := q.ReadCPUTimes()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.readClock()
	running, waiting := times.Running-q.cpu.times.Running, times.Waiting-q.cpu.times.Waiting
	isStarved := running >= 0 && waiting > minWaitRatio*running && float64(waiting) > minWaitShare*float64(q.coreCount)*float64(now-q.cpu.lastSample)
	q.cpu = cpuMeter{times: times, lastSample: now, isStarved: isStarved}
	q.dispatch(now)
}
