// Package timeout provides timers for deadlines that rarely expire. Arming a runtime timer can wake an idle
// thread, which costs more than a small query. These timers share one runtime timer, and fire up to Resolution late.
package timeout

import (
	"context"
	"sync"
	"time"
)

// Resolution is the interval at which timers are checked.
const Resolution = 50 * time.Millisecond

// idleSweepCount is the number of checks without any use after which checking stops.
const idleSweepCount = 20

// Timer calls a function in its own goroutine after a delay. It is safe for concurrent use.
type Timer struct {
	expire func()
	// timers.mutex guards the fields below.
	due   time.Duration // Since origin.
	index int           // Into timers.armed, or -1.
}

var origin = time.Now()

var timers struct {
	mutex sync.Mutex
	armed []*Timer
	// remainingSweeps is 0 while no sweep is scheduled.
	remainingSweeps int
}

// AfterFunc is like time.AfterFunc.
func AfterFunc(delay time.Duration, expire func()) *Timer {
	t := &Timer{expire: expire, index: -1}
	t.Reset(delay)
	return t
}

// WithTimeout is like context.WithTimeout, except that the context has no Deadline, and
// that context.DeadlineExceeded is its cause and not its error.
func WithTimeout(parent context.Context, delay time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	t := AfterFunc(delay, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() {
		t.Stop()
		cancel(nil)
	}
}

// Reset arms the timer, whether or not it has fired or been stopped.
func (t *Timer) Reset(delay time.Duration) {
	due := time.Since(origin) + delay
	timers.mutex.Lock()
	defer timers.mutex.Unlock()
	if t.due = due; t.index < 0 {
		t.index, timers.armed = len(timers.armed), append(timers.armed, t)
	}
	if timers.remainingSweeps == 0 {
		time.AfterFunc(Resolution, sweepTimers)
	}
	timers.remainingSweeps = idleSweepCount
}

// Stop disarms the timer. It does not wait for a call that has started.
func (t *Timer) Stop() {
	timers.mutex.Lock()
	defer timers.mutex.Unlock()
	if t.index >= 0 {
		t.disarm()
	}
}

// disarm requires timers.mutex.
func (t *Timer) disarm() {
	last := len(timers.armed) - 1
	moved := timers.armed[last]
	timers.armed[t.index], moved.index = moved, t.index
	timers.armed[last], timers.armed, t.index = nil, timers.armed[:last], -1
}

func sweepTimers() {
	now := time.Since(origin)
	timers.mutex.Lock()
	defer timers.mutex.Unlock()
	for index := len(timers.armed) - 1; index >= 0; index-- {
		if t := timers.armed[index]; t.due <= now {
			t.disarm()
			go t.expire()
		}
	}
	if len(timers.armed) == 0 {
		timers.remainingSweeps--
	}
	if timers.remainingSweeps > 0 {
		time.AfterFunc(Resolution, sweepTimers)
	}
}
