package admission

import (
	"syscall"
	"time"
)

// Much of a query's cost is outside its slices: parsing, read confirmations, requests to peers and system calls. That
// work competes with consensus, and only the number of queries in flight bounds it. While the cores have time to
// spare the number must be high, or queries that wait for an election or a distant peer would keep others out.
const (
	minQueriesPerCore = 4
	maxQueriesPerCore = 256
	// saturatedUtilization is the part of the cores' time from which the limit falls.
	saturatedUtilization = 0.9
	utilizationInterval  = 50 * time.Millisecond
)

// cpuSample is the CPU time of the process at a time of the Queue.
type cpuSample struct{ clock, cpuTime time.Duration }

func readProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// adjustQueryLimit sets the slot count of Query, once per utilizationInterval.
func (q *Queue) adjustQueryLimit(now time.Duration) {
	previous := q.lastSample
	if now-previous.clock < utilizationInterval {
		return
	}
	q.lastSample = cpuSample{now, q.readCPUTime()}
	utilization := float64(q.lastSample.cpuTime-previous.cpuTime) / float64(now-previous.clock) / float64(q.coreCount)
	c := &q.classes[Query]
	if utilization >= saturatedUtilization || len(q.classes[Dashboard].waiters) > minQueriesPerCore*q.coreCount {
		c.slotCount = max(c.slotCount/2, minQueriesPerCore*q.coreCount)
	} else {
		c.slotCount = min(c.slotCount+c.slotCount/4, maxQueriesPerCore*q.coreCount)
	}
}
