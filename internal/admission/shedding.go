package admission

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// SheddingDuration is how long a priority keeps its queue short after a refusal.
	SheddingDuration = time.Second
	// nominalQueryTime is about the CPU time of a panel.
	nominalQueryTime = time.Millisecond
	// Queries that all wait for longer than standingDelay, for a whole burstDelay, show an overload too.
	// Their clients have a limit on the queries in flight, so the delay may never grow further.
	standingDelay = 500 * time.Millisecond
)

// ErrOverloaded is wrapped by every refusal of a Queue.
var ErrOverloaded = errors.New("overloaded")

// policy holds the constants of one priority.
type policy struct {
	name string
	// Up to burstDelay of queueing causes no refusal, so a stall or a burst costs only time.
	// A longer delay shows an overload, and until that ends the limit is targetDelay.
	burstDelay, targetDelay time.Duration
	// The priority gets one of guaranteeDivisor parts of a core's time, however busy the higher ones are.
	guaranteeDivisor int
	// lease is the time after which a slot no longer counts as held, or zero.
	lease time.Duration
	// isAdaptive means that adjustQueryLimit sets the slot count.
	isAdaptive   bool
	isRoundRobin bool
	refusal      error
}

var policies = func() [priorityCount]policy {
	all := [priorityCount]policy{
		LiveWrite:   {name: "live_write", burstDelay: 1700 * time.Millisecond, targetDelay: 30 * time.Millisecond},
		Dashboard:   {name: "dashboard", guaranteeDivisor: 8, lease: leaseDuration},
		Scan:        {name: "scan", burstDelay: 2 * time.Second, targetDelay: 500 * time.Millisecond, guaranteeDivisor: 16, lease: leaseDuration, isRoundRobin: true},
		Maintenance: {name: "maintenance", guaranteeDivisor: 4, lease: leaseDuration, isRoundRobin: true},
		Backfill:    {name: "backfill", burstDelay: 1700 * time.Millisecond, targetDelay: 100 * time.Millisecond, guaranteeDivisor: 16, lease: leaseDuration},
		Evaluation:  {name: "evaluation", burstDelay: 30 * time.Second, targetDelay: 5 * time.Second, isRoundRobin: true},
		Query:       {name: "query", burstDelay: 2 * time.Second, targetDelay: 50 * time.Millisecond, lease: queryLeaseDuration, isAdaptive: true},
		PeerQuery:   {name: "peer_query", burstDelay: 2 * time.Second, targetDelay: 200 * time.Millisecond, lease: queryLeaseDuration, isAdaptive: true},
		LongQuery:   {name: "long_query", burstDelay: 2 * time.Second, targetDelay: 500 * time.Millisecond, lease: 50 * time.Millisecond},
	}
	for index := range all {
		current := &all[index]
		current.refusal = fmt.Errorf("%w: %s requests arrive faster than this node serves them, and have queued for longer than the limit of %v",
			ErrOverloaded, current.name, current.burstDelay)
	}
	return all
}()

// Refusal returns the error with which Admit refuses a request of p.
func (p Priority) Refusal() error { return policies[p].refusal }

// MaxDelay returns how long a request of p may queue.
func (p Priority) MaxDelay() time.Duration { return policies[p].burstDelay }

func (p Priority) String() string { return policies[p].name }

// overload is what a priority needs to estimate its queueing delay.
type overload struct {
	shedUntil    atomic.Int64 // A time of the Queue.
	refusalCount atomic.Int64
	// meanService is the moving average of the service between the starts of two requests.
	meanService, unattributedService time.Duration
	// meanInterval is the moving average of the time between the starts of two requests, while the later one waited.
	meanInterval, lastStart time.Duration
	// standingSince is the start of the first of the consecutive requests that waited for longer than standingDelay, or zero.
	standingSince time.Duration
}

// recordRequest notes the first slice of a request, which has waited for it from arrival until now.
func (o *overload) recordRequest(arrival, now time.Duration) {
	o.meanService += (o.unattributedService - o.meanService) / 64
	o.unattributedService = 0
	o.meanInterval += (now - max(arrival, o.lastStart) - o.meanInterval) / 64
	o.lastStart = now
	if now-arrival <= standingDelay {
		o.standingSince = 0
	} else if o.standingSince == 0 {
		o.standingSince = now
	}
}

// Admit refuses a new request of priority if the queueing delay is too long. It does not wait or allocate.
func (q *Queue) Admit(priority Priority) error {
	c := &q.classes[priority]
	// A short queue keeps the slots busy, and is no evidence of an overload even after a pause of the process.
	if c.waiterCount.Load() < int64(4+2*q.coreCount) {
		return nil
	}
	limit := c.burstDelay
	if q.IsShedding(priority) {
		limit = c.targetDelay
	}
	if q.estimateDelay(priority) <= limit {
		return nil
	}
	q.StartShedding(priority)
	return c.refusal
}

// estimateDelay returns the queueing delay of a new request of priority. The first waiter's delay lags, so the length of the queue
// counts too: at the recent rate of service during an overload, and otherwise at full speed, because a stall would distort that rate.
func (q *Queue) estimateDelay(priority Priority) time.Duration {
	c := &q.classes[priority]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(c.waiters) == 0 {
		return 0
	}
	delay := q.readClock() - c.waiters[0].order
	if c.isRoundRobin {
		return delay
	}
	interval := c.meanService / time.Duration(c.slotCount)
	switch isShedding := q.IsShedding(priority); {
	case c.isAdaptive && isShedding:
		interval = c.meanInterval
	case c.isAdaptive: // A stall also distorts its service time and its slot count.
		interval = nominalQueryTime / time.Duration(q.coreCount)
	case isShedding:
		interval = max(interval, c.meanInterval)
	}
	return max(delay, interval*time.Duration(len(c.waiters)))
}

// StartShedding records that a request of priority was refused.
func (q *Queue) StartShedding(priority Priority) {
	q.classes[priority].refusalCount.Add(1)
	q.classes[priority].shedUntil.Store(int64(q.readClock() + SheddingDuration))
}

// IsShedding reports whether a request of priority was refused within SheddingDuration.
func (q *Queue) IsShedding(priority Priority) bool {
	shedUntil := q.classes[priority].shedUntil.Load()
	return shedUntil != 0 && int64(q.readClock()) < shedUntil
}

// Shedding normally brings the latency of writes far below congestedLatency. If it does not, the refused bodies themselves
// fill the network, and clients send them again at once. A refusal then comes maxRefusalDelay after the request.
const (
	congestedLatency = 500 * time.Millisecond
	maxRefusalDelay  = 3500 * time.Millisecond
)

// congestion is the moving share of the live writes that took longer than congestedLatency, without their wait in the queue.
type congestion struct {
	share     float64
	lastWrite time.Duration
	// Slow writes have ended from firstSlowWrite to lastSlowWrite, at most SheddingDuration apart.
	firstSlowWrite, lastSlowWrite time.Duration
}

func (c *congestion) recordWrite(latency, now time.Duration) {
	c.lastWrite = now
	c.share *= 15.0 / 16
	if latency <= congestedLatency {
		return
	}
	c.share += 1.0 / 16
	if now-c.lastSlowWrite > SheddingDuration {
		c.firstSlowWrite = now
	}
	c.lastSlowWrite = now
}

// isLasting reports whether a tenth of the writes are slow, and not just those that one stall has ended together.
func (c *congestion) isLasting(now time.Duration) bool {
	return c.share > 0.1 && c.lastSlowWrite-c.firstSlowWrite > congestedLatency && now-c.lastSlowWrite < SheddingDuration
}

func (c *congestion) isPresent(now time.Duration) bool {
	return c.share > 0.5 && now-c.lastWrite < maxRefusalDelay
}

// Clients repeat a refused write within milliseconds, and each repetition costs the receipt of its body. So only
// refusalsPerWrite refusals are answered for each write that starts, after a burst of refusalBurstPerCore.
const (
	refusalsPerWrite    = 3
	refusalBurstPerCore = 256
)

// addRefusalPermits lets count more refusals be answered, oldest first.
func (q *Queue) addRefusalPermits(count int) {
	for range count {
		select {
		case q.refusalPermits <- struct{}{}:
		default:
			return
		}
	}
}

// PaceWriteRefusal delays the refusal of a write that arrived at start, until maxRefusalDelay at most.
// It waits for a permit, or for the whole delay while most live writes are slow despite shedding.
func (q *Queue) PaceWriteRefusal(start time.Time) (isCongested bool) {
	q.mutex.Lock()
	isCongested = q.congestion.isPresent(q.readClock())
	q.mutex.Unlock()
	if isCongested {
		time.Sleep(maxRefusalDelay - time.Since(start))
		return true
	}
	select {
	case <-q.refusalPermits: // This case allocates no timer.
	default:
		select {
		case <-q.refusalPermits:
		case <-time.After(maxRefusalDelay - time.Since(start)):
		}
	}
	return false
}
