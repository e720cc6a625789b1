package admission

import (
	"runtime"
	"runtime/metrics"
	"time"
)

const (
	// SliceDuration is how long a goroutine should compute before it releases its core and acquires it again.
	SliceDuration = 2 * time.Millisecond
	// leaseDuration is how long a goroutine that blocks on a disk keeps others from its core.
	leaseDuration = 3 * SliceDuration
	// sendLeaseDuration replaces it for a slice that may send. Its work is one page, so a longer one is waiting for the network.
	sendLeaseDuration = SliceDuration
	// starvedLeaseDuration replaces both while goroutines wait for a processor. A long slice has then been preempted
	// rather than blocked, and each further one would delay the frames of writes.
	starvedLeaseDuration = 100 * time.Millisecond
	// maxGuaranteeSkew bounds both the unused guaranteed share that a priority saves up, and its debt.
	maxGuaranteeSkew = 30 * time.Millisecond
)

// computeGuarantee returns the cores that priority gets however busy the higher ones are.
func (q *Queue) computeGuarantee(priority Priority) float64 {
	switch priority {
	case Dashboard:
		return 1.0 / 8
	case Maintenance: // Merges must keep up with ingest, which grows with the cores.
		return min(float64(q.coreCount)/4, 1)
	default:
		return 1.0 / 16
	}
}

func (q *Queue) newCores() *Resource {
	cores := q.NewResource(Options{Limit: max(1, q.coreCount/2), Lease: sendLeaseDuration, MaxDelay: 1700 * time.Millisecond, OverloadDelay: 100 * time.Millisecond})
	cores.lanes[LiveWrite].limit = q.coreCount
	cores.lanes[LiveWrite].lease = 0
	// All priorities but LiveWrite together stay within this limit, which leaves a processor that polls the network.
	cores.lanes[Dashboard].limit = max(1, min(q.coreCount-q.coreCount/4, runtime.GOMAXPROCS(0)-1))
	return cores
}

// hasFreeCore applies to all priorities but LiveWrite. A write does not wait for the slice of a query, which will not get its next one.
func (q *Queue) hasFreeCore() bool {
	lanes := &q.Cores.lanes
	readCount := 0
	for priority := Dashboard; priority < priorityCount; priority++ {
		readCount += len(lanes[priority].holders)
	}
	return readCount < lanes[Dashboard].limit && readCount+len(lanes[LiveWrite].holders) < q.coreCount
}

// NewGoroutineCounter returns a function for Queue.CountBusyGoroutines.
func NewGoroutineCounter() func() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	return func() int {
		metrics.Read(samples)
		return int(samples[0].Value.Uint64() + samples[1].Value.Uint64())
	}
}

// isStarved reports whether more goroutines are ready to compute than the cores, the overdue slices and the caller account for.
func (q *Queue) isStarved(now time.Duration) bool {
	if now >= q.nextStarvationCheck {
		q.nextStarvationCheck = now + SliceDuration/2
		q.wasStarved = q.CountBusyGoroutines() > q.coreCount+q.computeOverdueLimit()+1
	}
	return q.wasStarved
}

func (q *Queue) computeOverdueLimit() int { return max(2, q.coreCount/2) }

// markOverdue reports whether a long slice loses its core. Its goroutine may be computing, so only a few at a time do.
func (q *Queue) markOverdue(held *Slot, now time.Duration) bool {
	if now-held.since < leaseDuration || q.overdueCount >= q.computeOverdueLimit() {
		return false
	}
	held.state = stateOverdue
	q.overdueCount++
	return true
}

// endSlice charges a slice to its request and its priority.
func (q *Queue) endSlice(slot *Slot, now time.Duration) {
	l := slot.lane
	service := now - slot.since
	if slot.MayBlock {
		service = min(service, leaseDuration)
	}
	slot.ticket.service.Add(int64(service))
	guarantee := q.computeGuarantee(l.priority)
	l.guaranteedFrom = min(max(l.guaranteedFrom, now-maxGuaranteeSkew)+time.Duration(float64(service)/guarantee), now+maxGuaranteeSkew)
	if share := max(q.computeCoreShare(l, now), guarantee); share < float64(l.limit) {
		// A much longer slice than planned was preempted or blocked, and is not charged in full.
		l.pausedUntil = max(l.pausedUntil, now-service-leaseDuration) + time.Duration(float64(min(service, 2*SliceDuration))/share)
	}
}
