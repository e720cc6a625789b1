package admission

import (
	"container/heap"
	"slices"
	"sync"
	"time"
)

// pollInterval bounds the time until the queue notices a change of Options.HasRoom that no event has announced.
const pollInterval = 10 * time.Millisecond

// Queue is the one place where the requests of a node wait. It is safe for concurrent use.
type Queue struct {
	// Cores has a slot for each slice of computing.
	Cores *Resource
	// MeasureRoundTrip returns the distance of the other nodes. Its default returns zero. Set it before the first write.
	MeasureRoundTrip func() time.Duration
	// CountBusyGoroutines returns those that compute or wait for a processor. Its default returns zero. Set it before the first request.
	CountBusyGoroutines func() int

	origin                 time.Time // All other times are durations since origin.
	coreCount              int
	computeInitialBaseline func() time.Duration

	mutex     sync.Mutex
	resources []*Resource
	// waitingLanes includes every lane with a waiter, by ascending Priority value.
	waitingLanes []*lane
	// overdueCount is the number of goroutines that still compute after their lease.
	overdueCount int
	// wasStarved is the result of isStarved until nextStarvationCheck.
	wasStarved          bool
	nextStarvationCheck time.Duration
	writeLatency        latencyMeter
	queries             *Resource // The one that is adaptive and paced, or nil.
	timer               *time.Timer
	timerDue            time.Duration // Zero while timer is stopped.
}

// NewQueue returns a queue for coreCount cores. It starts no goroutine.
func NewQueue(coreCount int) *Queue {
	q := &Queue{origin: time.Now(), coreCount: coreCount}
	q.Cores = q.newCores()
	q.MeasureRoundTrip = func() time.Duration { return 0 }
	q.CountBusyGoroutines = func() int { return 0 }
	q.computeInitialBaseline = sync.OnceValue(func() time.Duration { return promptLatency + nominalSyncTime + 2*q.MeasureRoundTrip() })
	return q
}

// CoreCount returns the argument of NewQueue.
func (q *Queue) CoreCount() int { return q.coreCount }

func (q *Queue) readClock() time.Duration { return time.Since(q.origin) }

// Wake grants the slots for which Options.HasRoom has become true.
func (q *Queue) Wake() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.dispatch(q.readClock())
}

func (q *Queue) addWaitingLane(added *lane) {
	if !slices.Contains(q.waitingLanes, added) {
		q.waitingLanes = append(q.waitingLanes, added)
		slices.SortStableFunc(q.waitingLanes, func(a, b *lane) int { return int(a.priority) - int(b.priority) })
	}
}

// dispatch grants slots to waiters for as long as it can. While any remain, it also runs from a timer.
func (q *Queue) dispatch(now time.Duration) {
	if len(q.waitingLanes) == 0 {
		return
	}
	due := now + latencyLifetime
	for _, l := range q.waitingLanes {
		l.resource.expireLeases(now)
		for len(l.waiters) > 0 && l.canGrant(now) {
			slot := heap.Pop(&l.waiters).(*Slot)
			l.waiterCount.Add(-1)
			l.grantSlot(slot, now)
			slot.granted <- struct{}{}
		}
		switch {
		case len(l.waiters) == 0:
		case now < l.pausedUntil:
			due = min(due, l.pausedUntil)
		case l.resource == q.Cores && l.priority != LiveWrite:
			due = min(due, now+sendLeaseDuration)
		default:
			due = min(due, now+pollInterval)
		}
	}
	q.waitingLanes = slices.DeleteFunc(q.waitingLanes, func(l *lane) bool { return len(l.waiters) == 0 })
	// Arming a timer can wake an idle thread, so one that is due soon enough is left alone.
	if len(q.waitingLanes) == 0 || q.timerDue != 0 && q.timerDue <= due {
		return
	}
	q.timerDue = due
	if q.timer == nil {
		q.timer = time.AfterFunc(due-now, q.handleTimer)
	} else {
		q.timer.Reset(due - now)
	}
}

func (q *Queue) handleTimer() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.timerDue = 0
	q.dispatch(q.readClock())
}

// expireLeases frees the slots that have been held for long.
func (r *Resource) expireLeases(now time.Duration) {
	for priority := range priorityCount {
		l := &r.lanes[priority]
		for len(l.provisionalHolders) > 0 && now-l.provisionalHolders[0].since >= provisionalLease {
			l.provisionalHolders[0].state = stateFree
			l.removeHolder(l.provisionalHolders[0])
		}
		for index := 0; index < len(l.holders) && l.lease > 0 && now-l.holders[index].since >= l.lease; {
			held := l.holders[index]
			if r == r.queue.Cores && now-held.since < starvedLeaseDuration && r.queue.isStarved(now) {
				break
			}
			if r != r.queue.Cores || held.MayBlock {
				held.state = stateFree
			} else if !r.queue.markOverdue(held, now) {
				index++
				continue
			}
			l.recordHolder(l.lease, now)
			l.removeHolder(held)
		}
	}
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
