package ingest

import (
	"sync/atomic"
	"time"
)

const (
	// pollInterval is the time between two checks by the first request of a waitQueue.
	pollInterval = time.Millisecond
	// sheddingTime is how long a waitQueue stays short after a refusal.
	sheddingTime = time.Second
)

// waitQueue admits requests in order of arrival. Normally its length is unlimited, so a stall
// or a burst causes no refusal. A request that reaches its deadline shows a lasting overload:
// the queue then sheds, which means that it refuses at once beyond shedLength.
type waitQueue struct {
	shedLength int64
	length     atomic.Int64
	head       chan struct{} // Held by the first request.
	// shedUntil is the time since origin at which shedding ends, or 0.
	shedUntil atomic.Int64
	origin    time.Time
}

func newWaitQueue(shedLength int) *waitQueue {
	return &waitQueue{shedLength: int64(shedLength), head: make(chan struct{}, 1), origin: time.Now()}
}

func (q *waitQueue) startShedding(now time.Time) {
	q.shedUntil.Store(int64(now.Sub(q.origin) + sheddingTime))
}

func (q *waitQueue) isShedding() bool { return int64(time.Since(q.origin)) < q.shedUntil.Load() }

// shouldShed reports whether a new request must be refused. That prolongs the shedding.
func (q *waitQueue) shouldShed() bool {
	if q.length.Load() < q.shedLength || !q.isShedding() {
		return false
	}
	q.startShedding(time.Now())
	return true
}

// waitUntil calls admit, once the request is first, until it reports true or deadline has passed.
func (q *waitQueue) waitUntil(deadline time.Time, admit func() bool) (isAdmitted bool) {
	q.length.Add(1)
	defer q.length.Add(-1)
	if acquireSlot(q.head, deadline) {
		for isAdmitted = admit(); !isAdmitted && time.Now().Before(deadline); isAdmitted = admit() {
			time.Sleep(pollInterval)
		}
		<-q.head
	}
	if !isAdmitted {
		q.startShedding(time.Now())
	}
	return isAdmitted
}
