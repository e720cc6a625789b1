package admission

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// SheddingDuration is how long a queue stays short after a refusal.
	SheddingDuration = time.Second
	// The capacity of an adaptive resource varies, so its overload may soon return. For relapseDuration afterwards, standingDelay is its limit.
	relapseDuration = 4 * time.Second
	// maxWaitersPerCore is about 2 s of panels. It bounds the goroutines that wait before the first refusal.
	maxWaitersPerCore = 2000
	// Queries that all wait for longer than standingDelay, for a whole MaxDelay, show an overload too.
	// Their clients have a limit on the queries in flight, so the delay may never grow further.
	standingDelay = 500 * time.Millisecond
	// serviceWeight is how much waiting makes up for one unit of service in the order of a priority's waiters.
	serviceWeight = 4
	// provisionalLease suffices to receive a body that has arrived. So slow uploads do not keep a resource idle.
	provisionalLease = 10 * time.Millisecond
)

// ErrOverloaded is wrapped by every refusal.
var ErrOverloaded = errors.New("overloaded")

// Options describes a Resource.
type Options struct {
	// Name labels its metrics and refusals. Default: the name of the priority.
	Name string
	// Limit, unless zero, is the most slots that one priority may hold.
	Limit int
	// HasRoom, unless nil, must report true for a slot to be granted. It must be quick and take no lock.
	// The queue calls it again after any Release, after Queue.Wake, and every pollInterval.
	HasRoom func(Priority) bool
	// Lease, unless zero, is the time after which a slot no longer counts as held.
	Lease time.Duration
	// Up to MaxDelay of queueing causes no refusal, so a stall or a burst costs only time.
	// A longer delay shows an overload, and until that ends the limit is OverloadDelay.
	MaxDelay, OverloadDelay time.Duration
	// IsAdaptive lowers Limit while live writes or the holders themselves are delayed.
	// IsPaced spaces the grants while both are, down to a small fraction of one holder on average. Each requires a Lease.
	IsAdaptive, IsPaced bool
}

// Resource is something of which requests hold slots. It is safe for concurrent use.
type Resource struct {
	queue   *Queue
	options Options
	lanes   [priorityCount]lane
	latency latencyMeter // Of the holders, if it is adaptive or paced.
}

// lane holds the requests of one priority for one resource. Queue.mutex guards all but the atomic fields.
type lane struct {
	resource *Resource
	priority Priority
	limit    int
	lease    time.Duration
	// adaptedLimit replaces limit if the resource is adaptive.
	adaptedLimit float64

	holders                           []*Slot // Oldest first.
	provisionalHolders                []*Slot // Those of holders with Slot.IsProvisional.
	waiters                           waiterHeap
	heldCount, heldBytes, waiterCount atomic.Int64
	// guaranteedFrom is the time from which one request may take a slot ahead of higher priorities.
	guaranteedFrom, pausedUntil time.Duration
	lastPause                   time.Duration // The one that preceded lastGrant, if the resource is paced.

	shedUntil, refusalCount atomic.Int64
	// meanInterval is the moving average of the time between two grants, while the later one waited.
	meanInterval, lastGrant time.Duration
	meanWait                time.Duration // A moving average too.
	// standingSince is the grant of the first of the consecutive requests that waited for longer than standingDelay, or zero.
	standingSince time.Duration
}

// NewResource returns a resource whose requests wait in q.
func (q *Queue) NewResource(options Options) *Resource {
	r := &Resource{queue: q, options: options}
	for priority := range priorityCount {
		r.lanes[priority] = lane{resource: r, priority: priority, limit: options.Limit, lease: options.Lease, adaptedLimit: float64(idleSlotsPerCore * q.coreCount)}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.resources = append(q.resources, r)
	if options.IsAdaptive && options.IsPaced {
		q.queries = r
	}
	return r
}

// CountSlots returns the requests of priority that hold a slot, and those that wait for one. It takes no lock.
func (r *Resource) CountSlots(priority Priority) (heldCount, waiterCount int) {
	return int(r.lanes[priority].heldCount.Load()), int(r.lanes[priority].waiterCount.Load())
}

// LoadHeldBytes returns the sum of the SizeBytes of the held slots of priority. It takes no lock.
func (r *Resource) LoadHeldBytes(priority Priority) int64 { return r.lanes[priority].heldBytes.Load() }

// MaxSlotCount returns the most slots that priority may ever hold.
func (r *Resource) MaxSlotCount(priority Priority) int { return r.lanes[priority].limit }

// Acquire waits for a slot. It fails with the cause of ctx, or with ErrOverloaded at deadline, unless that is zero.
//
// Within a priority, the request that has waited longest in all goes first, so that work in progress ends before new
// work begins. Its computing time counts against that, so that a large request does not delay small ones. Scans and jobs take turns.
func (r *Resource) Acquire(ctx context.Context, ticket *Ticket, slot *Slot, deadline time.Time) error {
	q, l := r.queue, &r.lanes[ticket.findPriority()]
	q.mutex.Lock()
	now := q.readClock()
	slot.lane = l
	slot.ticket = ticket
	slot.since = now
	if len(l.waiters) == 0 && l.canGrant(now) {
		l.grantSlot(slot, now)
		q.mutex.Unlock()
		return nil
	}
	if slot.granted == nil {
		slot.granted = make(chan struct{}, 1)
	}
	slot.state = stateWaiting
	slot.order = now
	if l.priority != Scan && l.priority != Maintenance {
		slot.order -= max(0, ticket.waited-serviceWeight*ticket.ServiceTime())
	}
	heap.Push(&l.waiters, slot)
	l.waiterCount.Add(1)
	q.addWaitingLane(l)
	q.dispatch(now)
	q.mutex.Unlock()
	return l.waitForGrant(ctx, slot, deadline)
}

// Expedite puts the request of ticket ahead of the others of its priority, as if it had waited for longer than any may.
func (q *Queue) Expedite(ticket *Ticket) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ticket.waited += time.Minute
}

// Admit is Refuses, and then Acquire with a timeout of MaxDelay.
func (r *Resource) Admit(ctx context.Context, ticket *Ticket, slot *Slot) error {
	if priority := ticket.findPriority(); r.Refuses(priority) {
		return r.lanes[priority].describeRefusal()
	}
	return r.Acquire(ctx, ticket, slot, time.Now().Add(r.options.MaxDelay))
}

func (l *lane) waitForGrant(ctx context.Context, slot *Slot, deadline time.Time) (err error) {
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
		l.resource.StartShedding(l.priority)
		err = l.describeRefusal()
	}
	q := l.resource.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if slot.state != stateWaiting {
		<-slot.granted
		return nil
	}
	heap.Remove(&l.waiters, slot.index)
	l.waiterCount.Add(-1)
	slot.state = stateFree
	slot.lane = nil
	return err
}

// canGrant reports whether the first waiter may take a slot. No priority starves: each may hold one slot ahead of higher ones.
func (l *lane) canGrant(now time.Duration) bool {
	r := l.resource
	if r.options.IsPaced {
		l.pausedUntil = l.lastGrant + l.computePause(now)
	}
	if l.limit > 0 && len(l.holders) >= l.findLimit() || now < l.pausedUntil || r.options.HasRoom != nil && !r.options.HasRoom(l.priority) {
		return false
	}
	if l.priority == LiveWrite || len(l.holders) == 0 && now >= l.guaranteedFrom {
		return true
	}
	for higher := range l.priority {
		if len(r.lanes[higher].waiters) > 0 && now >= r.lanes[higher].pausedUntil {
			return false
		}
	}
	return r != r.queue.Cores || r.queue.hasFreeCore()
}

// findLimit returns the slots that l may hold now, or zero for any number.
func (l *lane) findLimit() int {
	if l.resource.options.IsAdaptive {
		return int(l.adaptedLimit)
	}
	return l.limit
}

func (l *lane) grantSlot(slot *Slot, now time.Duration) {
	options := &l.resource.options
	l.meanInterval += (now - max(slot.since, l.lastGrant) - l.meanInterval) / 32
	l.meanWait += (now - slot.since - l.meanWait) / 8
	l.lastPause = max(0, l.pausedUntil-l.lastGrant)
	l.lastGrant = now
	switch {
	case !options.IsAdaptive || now-slot.since <= standingDelay:
		l.standingSince = 0
	case l.standingSince == 0:
		l.standingSince = now
	case now-l.standingSince > options.MaxDelay:
		l.shedUntil.Store(int64(now + SheddingDuration))
	}
	slot.ticket.waited += now - slot.since
	slot.state = stateHeld
	slot.since = now
	l.holders = append(l.holders, slot)
	if slot.IsProvisional {
		l.provisionalHolders = append(l.provisionalHolders, slot)
	}
	l.heldCount.Add(1)
	l.heldBytes.Add(slot.SizeBytes)
}

func (l *lane) removeProvisional(slot *Slot) {
	if index := slices.Index(l.provisionalHolders, slot); index >= 0 {
		l.provisionalHolders = slices.Delete(l.provisionalHolders, index, index+1)
	}
}

func (l *lane) removeHolder(slot *Slot) {
	l.removeProvisional(slot)
	index := slices.Index(l.holders, slot)
	l.holders = slices.Delete(l.holders, index, index+1)
	l.heldCount.Add(-1)
	l.heldBytes.Add(-slot.SizeBytes)
}

// Refuses reports whether a new request of priority would wait for too long, and then counts a refusal. It does not allocate.
func (r *Resource) Refuses(priority Priority) bool {
	l, coreCount := &r.lanes[priority], int64(r.queue.coreCount)
	// A short queue keeps the slots busy, and is no evidence of an overload even after a pause of the process.
	waiterCount := l.waiterCount.Load()
	if waiterCount < 4+2*coreCount {
		return false
	}
	limit := r.options.MaxDelay
	if r.IsShedding(priority) {
		limit = r.options.OverloadDelay
	} else if shedUntil := time.Duration(l.shedUntil.Load()); r.options.IsAdaptive && shedUntil != 0 && r.queue.readClock() < shedUntil+relapseDuration {
		limit = standingDelay
	}
	isRefused := r.EstimateDelay(priority) > limit || r.options.IsAdaptive && waiterCount > maxWaitersPerCore*coreCount
	if isRefused {
		r.StartShedding(priority)
	}
	return isRefused
}

// EstimateDelay returns the queueing delay of a new request of priority.
func (r *Resource) EstimateDelay(priority Priority) time.Duration {
	r.queue.mutex.Lock()
	defer r.queue.mutex.Unlock()
	return r.lanes[priority].estimateDelay(r.queue.readClock())
}

// estimateDelay implements EstimateDelay. The first waiter's delay lags, so during an overload
// the length of the queue counts too. At other times a stall would distort the rate of the grants.
func (l *lane) estimateDelay(now time.Duration) time.Duration {
	if len(l.waiters) == 0 {
		return 0
	}
	delay := now - l.waiters[0].since
	if l.resource.IsShedding(l.priority) {
		return max(delay, l.meanInterval*time.Duration(len(l.waiters)))
	}
	return delay
}

// StartShedding records that a request of priority was refused.
func (r *Resource) StartShedding(priority Priority) {
	r.lanes[priority].refusalCount.Add(1)
	r.lanes[priority].shedUntil.Store(int64(r.queue.readClock() + SheddingDuration))
}

// IsShedding reports whether a request of priority was refused within SheddingDuration.
func (r *Resource) IsShedding(priority Priority) bool {
	shedUntil := r.lanes[priority].shedUntil.Load()
	return shedUntil != 0 && int64(r.queue.readClock()) < shedUntil
}

// DescribeRefusal returns the error of a resource or priority with the given name and Options.MaxDelay.
func DescribeRefusal(name string, maxDelay time.Duration) error {
	return fmt.Errorf("%w: %s requests arrive faster than this node serves them, and have queued for longer than the limit of %v", ErrOverloaded, name, maxDelay)
}

func (l *lane) describeRefusal() error {
	return DescribeRefusal(l.formatName(), l.resource.options.MaxDelay)
}

func (l *lane) formatName() string { return cmp.Or(l.resource.options.Name, l.priority.String()) }
