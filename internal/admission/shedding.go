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
	// peerFactor lets a queue grow further before it refuses work that other nodes have already begun.
	peerFactor = 4
	// A refusal costs up to 0.15 ms, mostly to receive the body. Beyond refusalsPerCore per second, refusals wait for up to maxRefusalDelay.
	refusalsPerCore = 4000
	maxRefusalDelay = 50 * time.Millisecond
)

// ErrOverloaded is wrapped by every refusal of a Queue.
var ErrOverloaded = errors.New("overloaded")

var errWritesFirst = fmt.Errorf("%w: a node has no idle time and its live writes take longer than the limit of %v, so it serves fewer queries", ErrOverloaded, slowWriteLatency)

// policy holds the constants of one priority.
type policy struct {
	name string
	// Up to burstDelay of queueing causes no refusal, so a stall or a burst costs only time.
	// A longer delay shows an overload, and until that ends the limit is targetDelay.
	burstDelay, targetDelay time.Duration
	// The priority gets one of guaranteeDivisor parts of a core's time, however busy the higher ones are.
	guaranteeDivisor int
	// lease is the time after which a slot no longer counts as held, or zero.
	lease        time.Duration
	isBackground bool
	isRoundRobin bool
	refusal      error
}

var policies = func() [priorityCount]policy {
	all := [priorityCount]policy{
		LiveWrite:  {name: "live_write", burstDelay: 1700 * time.Millisecond, targetDelay: 30 * time.Millisecond},
		Dashboard:  {name: "dashboard", burstDelay: time.Second, targetDelay: 50 * time.Millisecond, guaranteeDivisor: 8, lease: leaseDuration},
		Scan:       {name: "scan", burstDelay: 2 * time.Second, targetDelay: 500 * time.Millisecond, guaranteeDivisor: 16, lease: leaseDuration, isBackground: true, isRoundRobin: true},
		Backfill:   {name: "backfill", burstDelay: 1700 * time.Millisecond, targetDelay: 100 * time.Millisecond, guaranteeDivisor: 16, lease: leaseDuration, isBackground: true},
		Evaluation: {name: "evaluation", burstDelay: 30 * time.Second, targetDelay: 5 * time.Second, isRoundRobin: true},
		Query:      {name: "query", burstDelay: time.Second, targetDelay: 50 * time.Millisecond, lease: 200 * time.Millisecond},
		LongQuery:  {name: "long_query", burstDelay: 2 * time.Second, targetDelay: 500 * time.Millisecond, lease: 50 * time.Millisecond},
	}
	for index := range all {
		current := &all[index]
		current.refusal = fmt.Errorf("%w: %s requests arrive faster than this node serves them, and have queued for longer than the limit of %v",
			ErrOverloaded, current.name, current.burstDelay)
	}
	return all
}()

func (p Priority) String() string { return policies[p].name }

// overload is what a priority needs to estimate its queueing delay.
type overload struct {
	shedUntil    atomic.Int64 // A time of the Queue.
	refusalCount atomic.Int64
	// meanService is the moving average of the service between the starts of two requests.
	meanService, unattributedService time.Duration
	// meanInterval is the moving average of the time between the starts of two requests, while the later one waited.
	meanInterval, lastStart time.Duration
}

// recordRequest notes the first slice of a request, which has waited for it from arrival until now.
func (o *overload) recordRequest(arrival, now time.Duration) {
	o.meanService += (o.unattributedService - o.meanService) / 64
	o.unattributedService = 0
	o.meanInterval += (now - max(arrival, o.lastStart) - o.meanInterval) / 64
	o.lastStart = now
}

// Admit refuses a new request of priority if the queueing delay is too long. It does not wait.
func (q *Queue) Admit(priority Priority) error { return q.checkDelay(priority, 1) }

// AdmitForPeer is Admit for a part of a query that another node has admitted already, while runningCount others run here.
// While the rate of queries is limited, it waits for its turn.
func (q *Queue) AdmitForPeer(priority Priority, runningCount int) error {
	if err := q.checkDelay(priority, peerFactor); err != nil {
		return err
	}
	delay, isAllowed := q.reservePeerQuery(runningCount)
	if !isAllowed {
		q.classes[priority].refusalCount.Add(1)
		return errWritesFirst
	}
	time.Sleep(delay)
	return nil
}

func (q *Queue) checkDelay(priority Priority, targetFactor int) error {
	c := &q.classes[priority]
	// A short queue keeps the slots busy, and is no evidence of an overload even after a pause of the process.
	if c.waiterCount.Load() < int64(4+2*q.coreCount) {
		return nil
	}
	limit := c.burstDelay
	if q.IsShedding(priority) {
		limit = min(limit, time.Duration(targetFactor)*c.targetDelay)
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
	if q.IsShedding(priority) {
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

// paceRefusal sleeps for up to maxDelay if there are many refusals, which slows clients that retry at once.
func (q *Queue) paceRefusal(maxDelay time.Duration) {
	now := time.Now()
	turn := q.refusals.ReserveN(now, 1)
	delay := turn.DelayFrom(now)
	if delay > maxDelay {
		turn.CancelAt(now)
	}
	time.Sleep(min(delay, maxDelay))
}
