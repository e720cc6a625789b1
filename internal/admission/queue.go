// Package admission shares a node's cores among its requests by priority, and refuses the excess by queueing delay.
//
// The Go scheduler has no priorities, so a request computes in slices of about SliceDuration and holds a Slot for each.
// While there is a free slot that costs one uncontended mutex, and no other goroutine is involved. Consensus, the WAL
// and flushes take no slot: they compete only with the few goroutines that hold one. journal/admission.md has the reasons.
package admission

import (
	"container/heap"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Priority is the class of a slice. A lower value is served first.
type Priority uint8

// The priorities.
const (
	LiveWrite   Priority = iota
	Dashboard            // A query that has computed little so far.
	Scan                 // Any other query.
	Maintenance          // Merges and rollups.
	Backfill
	// Evaluation is work that cannot be sliced. It has slots of its own, so it blocks no other priority.
	Evaluation
	// Query is not a slice: the node that receives a query holds one of these slots until it has answered.
	Query
	// PeerQuery is the same for a part of a query that another node has admitted.
	PeerQuery
	// LongQuery replaces Query for a long range. Its few slots let the memory of each show before more start.
	LongQuery
	priorityCount
)

const (
	// SliceDuration is how long a goroutine should compute before it releases its slot and acquires it again.
	SliceDuration = 2 * time.Millisecond
	// leaseDuration is how long a goroutine that blocks, on a disk or a client, keeps others from its slot.
	leaseDuration = 3 * SliceDuration
	// sendLeaseDuration replaces it for a slice that may send. Its work is one page, so a longer one is waiting for the network.
	sendLeaseDuration = SliceDuration
	// queryLeaseDuration is how long a query counts as in flight. A longer one is a scan, or waits for its client or an election.
	queryLeaseDuration = 200 * time.Millisecond
	// gatePollInterval is the time between two checks of a closed gate.
	gatePollInterval = time.Millisecond
	// serviceWeight is how much waiting makes up for one unit of service in the order of a priority's waiters.
	serviceWeight = 4
	// maxGuaranteeSkew bounds both the unused guaranteed share that a priority saves up, and its debt.
	maxGuaranteeSkew = 30 * time.Millisecond
)

// Queue is the admission queue of a node. It is safe for concurrent use.
type Queue struct {
	origin    time.Time // All other times are durations since origin.
	coreCount int
	// readSlotCount bounds the slots of all priorities but LiveWrite. It leaves a processor that polls the network.
	readSlotCount int
	// refusalPermits holds one element for each refusal of a write that may be answered at once.
	refusalPermits chan struct{}

	mutex   sync.Mutex
	classes [priorityCount]class
	// overdueCount is the number of goroutines that still compute after their lease.
	overdueCount int
	backfill     backfillPace
	usage        sliceUsage
	congestion   congestion
	timer        *time.Timer
	timerDue     time.Duration // Zero while timer is stopped.
}

// class is the state of one priority.
type class struct {
	policy
	slotCount, heldCount int
	isOpen               func() bool
	leases               []*Slot // The held slots, oldest first, if they can expire.
	waiters              waiterHeap
	waiterCount          atomic.Int64
	// guaranteedFrom is the time from which the priority may take a slot ahead of higher ones.
	guaranteedFrom time.Duration
	pausedUntil    time.Duration
	delays         delayMeter
	queryLimit     float64 // slotCount with its fraction, if isAdaptive.
	promptCount    int64   // The queries since the last delayed one.
	overload
}

// NewQueue returns a queue for coreCount cores. It starts no goroutine.
func NewQueue(coreCount int) *Queue {
	q := &Queue{
		origin: time.Now(), coreCount: coreCount, readSlotCount: max(1, min(coreCount-coreCount/4, runtime.GOMAXPROCS(0)-1)),
	}
	q.refusalPermits = make(chan struct{}, refusalBurstPerCore*coreCount)
	q.addRefusalPermits(cap(q.refusalPermits))
	halfCount := max(1, coreCount/2)
	slotCounts := [priorityCount]int{
		LiveWrite: coreCount, Dashboard: q.readSlotCount, Scan: halfCount, Maintenance: halfCount, Backfill: halfCount, Evaluation: max(1, coreCount/4),
		Query: idleQueriesPerCore * coreCount, PeerQuery: idleQueriesPerCore * coreCount, LongQuery: min(4+2*coreCount, 16),
	}
	for priority := range priorityCount {
		c := &q.classes[priority]
		c.policy = policies[priority]
		c.slotCount = slotCounts[priority]
		c.queryLimit = float64(c.slotCount)
	}
	q.classes[Maintenance].guaranteeDivisor /= coreCount // Merges must keep up with ingest, which grows with the cores.
	q.backfill = backfillPace{coreCount: minBackfillCores, wasIdle: true}
	return q
}

// CoreCount returns the argument of NewQueue.
func (q *Queue) CoreCount() int { return q.coreCount }

// SlotCount returns the most slots of priority that may be held now.
func (q *Queue) SlotCount(priority Priority) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.classes[priority].slotCount
}

// SetGate makes the slices of priority also wait until isOpen, which must be quick and take no lock, reports true.
func (q *Queue) SetGate(priority Priority, isOpen func() bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.classes[priority].isOpen = isOpen
}

// CountSlots returns the goroutines that hold a slot of priority, and those that wait for one.
func (q *Queue) CountSlots(priority Priority) (heldCount, waiterCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.classes[priority].heldCount, len(q.classes[priority].waiters)
}

func (q *Queue) readClock() time.Duration { return time.Since(q.origin) }

// Account is the history of one request on this node, shared by its goroutines. The zero value is a new request.
type Account struct {
	service    atomic.Int64
	waited     time.Duration // Guarded by Queue.mutex, like hasStarted.
	hasStarted [priorityCount]bool
}

// ServiceTime returns the duration of the request's finished slices.
func (a *Account) ServiceTime() time.Duration { return time.Duration(a.service.Load()) }

// Slot is one goroutine's place in a Queue. The zero value is ready for Acquire, and so is a released one.
// A goroutine must not wait for another request or node while it holds a slot, or both would lose their turn.
type Slot struct {
	// MayBlock marks a holder that sends to a client: past its lease it is taken to be blocked, not computing.
	MayBlock bool

	queue       *Queue // Not nil from Acquire to Release. Only the owner uses it.
	account     *Account
	priority    Priority
	state       slotState
	since       time.Duration // When it began to wait, or to hold.
	order       time.Duration // Waiters with the least go first.
	concurrency int           // The held slots of its priority when it was granted, itself included.
	index       int           // In class.waiters.
	granted     chan struct{}
}

type slotState uint8

const (
	stateFree slotState = iota
	stateWaiting
	stateHeld
	stateOverdue
)

// IsHeld reports whether Acquire has succeeded since the last Release.
func (s *Slot) IsHeld() bool { return s.queue != nil }

// Elapsed returns the duration of the current slice, if there is one.
func (s *Slot) Elapsed() time.Duration {
	if s.queue == nil {
		return 0
	}
	return s.queue.readClock() - s.since
}

// Acquire waits until the request of account may compute. It fails with the cause of ctx,
// or with ErrOverloaded at deadline, unless that is zero.
//
// Within a priority, the request that has waited longest in all goes first, so that work in progress ends before new
// work begins. Its service counts against that, so that a large request does not delay small ones.
func (q *Queue) Acquire(ctx context.Context, slot *Slot, account *Account, priority Priority, deadline time.Time) error {
	c := &q.classes[priority]
	q.mutex.Lock()
	now := q.readClock()
	slot.queue = q
	slot.account = account
	slot.priority = priority
	slot.since = now
	if len(c.waiters) == 0 && q.canStart(priority, now) {
		q.grantSlot(slot, now)
		q.mutex.Unlock()
		return nil
	}
	if slot.granted == nil {
		slot.granted = make(chan struct{}, 1)
	}
	slot.state = stateWaiting
	slot.order = now
	if !c.isRoundRobin {
		slot.order -= max(0, account.waited-serviceWeight*account.ServiceTime())
	}
	heap.Push(&c.waiters, slot)
	c.waiterCount.Add(1)
	q.dispatch(now)
	q.mutex.Unlock()
	return q.waitForGrant(ctx, slot, deadline)
}

func (q *Queue) waitForGrant(ctx context.Context, slot *Slot, deadline time.Time) (err error) {
	c := &q.classes[slot.priority]
	var expired <-chan time.Time
	if !deadline.IsZero() {
		timer := time.NewTimer(time.Until(deadline))
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-slot.granted:
		return nil
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-expired:
		q.StartShedding(slot.priority)
		err = c.refusal
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if slot.state != stateWaiting {
		<-slot.granted
		return nil
	}
	heap.Remove(&c.waiters, slot.index)
	c.waiterCount.Add(-1)
	slot.state = stateFree
	slot.queue = nil
	return err
}

// Release ends the slice, if there is one.
func (s *Slot) Release() {
	q := s.queue
	if q == nil {
		return
	}
	s.queue = nil
	c := &q.classes[s.priority]
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.readClock()
	service := now - s.since
	if s.MayBlock {
		service = min(service, c.lease)
	}
	s.account.service.Add(int64(service))
	c.unattributedService += service
	c.guaranteedFrom = min(max(c.guaranteedFrom, now-maxGuaranteeSkew)+time.Duration(c.guaranteeDivisor)*service, now+maxGuaranteeSkew)
	switch {
	case s.priority <= Dashboard:
		q.usage.recordSlice(service, now, q.coreCount)
	case s.priority == Backfill:
		q.paceBackfill(service, now)
	case c.isAdaptive:
		q.endQuery(c, s, service, now)
	}
	switch s.state {
	case stateHeld:
		c.heldCount--
		c.leases = slices.DeleteFunc(c.leases, func(held *Slot) bool { return held == s })
	case stateOverdue:
		q.overdueCount--
	default: // Its lease has expired.
	}
	s.state = stateFree
	q.dispatch(now)
}

// canStart reports whether the first waiter of priority may take a slot.
func (q *Queue) canStart(priority Priority, now time.Duration) bool {
	c := &q.classes[priority]
	if c.heldCount >= c.slotCount || now < c.pausedUntil || c.isOpen != nil && !c.isOpen() {
		return false
	}
	if c.isAdaptive {
		return q.canStartQuery(c, now)
	}
	// A write does not wait for the slice of a query, which will not get its next one.
	if priority == LiveWrite || priority >= Evaluation || c.heldCount == 0 && now >= c.guaranteedFrom {
		return true
	}
	for higher := range priority {
		if len(q.classes[higher].waiters) > 0 && now >= q.classes[higher].pausedUntil {
			return false
		}
	}
	readCount := q.classes[Dashboard].heldCount + q.classes[Scan].heldCount + q.classes[Maintenance].heldCount + q.classes[Backfill].heldCount
	return readCount < q.readSlotCount && readCount+q.classes[LiveWrite].heldCount < q.coreCount
}

func (q *Queue) grantSlot(slot *Slot, now time.Duration) {
	c := &q.classes[slot.priority]
	if !slot.account.hasStarted[slot.priority] {
		slot.account.hasStarted[slot.priority] = true
		c.recordRequest(slot.since, now)
		if slot.priority == LiveWrite {
			q.addRefusalPermits(refusalsPerWrite)
		}
		if c.isAdaptive && c.standingSince != 0 && now-c.standingSince > c.burstDelay {
			c.shedUntil.Store(int64(now + SheddingDuration))
		}
	}
	slot.state = stateHeld
	slot.since = now
	c.heldCount++
	slot.concurrency = c.heldCount
	if c.lease > 0 {
		c.leases = append(c.leases, slot)
	}
}

// dispatch grants slots to waiters for as long as it can. While any remain, it also runs from a timer.
func (q *Queue) dispatch(now time.Duration) {
	var delay time.Duration
	for priority := range priorityCount {
		c := &q.classes[priority]
		if len(c.waiters) == 0 {
			continue
		}
		for index := range q.classes {
			q.expireLeases(&q.classes[index], now)
		}
		for len(c.waiters) > 0 && q.canStart(priority, now) {
			slot := heap.Pop(&c.waiters).(*Slot)
			c.waiterCount.Add(-1)
			slot.account.waited += now - slot.since
			q.grantSlot(slot, now)
			slot.granted <- struct{}{}
		}
		switch {
		case len(c.waiters) == 0:
		case c.isOpen != nil && c.heldCount < c.slotCount:
			delay = gatePollInterval
		case delay == 0:
			delay = sendLeaseDuration
		}
	}
	// Arming a timer can wake an idle thread, so one that is due soon enough is left alone.
	if delay == 0 || q.timerDue != 0 && q.timerDue <= now+delay {
		return
	}
	q.timerDue = now + delay
	if q.timer == nil {
		q.timer = time.AfterFunc(delay, q.handleTimer)
	} else {
		q.timer.Reset(delay)
	}
}

func (q *Queue) handleTimer() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.timerDue = 0
	q.dispatch(q.readClock())
}

// expireLeases frees the slots of long slices. Their holders may be computing, so only a few at a time lose theirs.
func (q *Queue) expireLeases(c *class, now time.Duration) {
	blockedLease := c.lease
	if c.lease == leaseDuration {
		blockedLease = sendLeaseDuration
	}
	if len(c.leases) == 0 || now-c.leases[0].since < blockedLease {
		return
	}
	c.leases = slices.DeleteFunc(c.leases, func(held *Slot) bool {
		switch {
		case now-held.since < blockedLease || !held.MayBlock && now-held.since < c.lease:
			return false
		case held.MayBlock:
			held.state = stateFree
		case q.overdueCount < max(2, q.coreCount/2):
			held.state = stateOverdue
			q.overdueCount++
		default:
			return false
		}
		if c.isAdaptive {
			q.adjustQueryLimit(c, held, c.lease)
		}
		c.heldCount--
		return true
	})
}

// waiterHeap implements heap.Interface, by Slot.order.
type waiterHeap []*Slot

func (h waiterHeap) Len() int           { return len(h) }
func (h waiterHeap) Less(i, j int) bool { return h[i].order < h[j].order }

func (h waiterHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index = i
	h[j].index = j
}

func (h *waiterHeap) Push(value any) {
	slot := value.(*Slot)
	slot.index = len(*h)
	*h = append(*h, slot)
}

func (h *waiterHeap) Pop() any {
	last := len(*h) - 1
	slot := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return slot
}
