// Package runqueue lets a batch of short goroutines run on one thread.
//
// Whenever a goroutine becomes runnable or starts a timer, the Go runtime wakes an idle thread to look for work. On a
// virtual machine that costs more than most requests, and the thread usually finds nothing: journal/event-loop.md.
// Nothing here affects correctness. At worst a goroutine waits until the current one blocks or is preempted.
package runqueue

import (
	"sync/atomic"
	"time"
)

// maxLocalDelay is how long a batch may run before ShareIfDelayed wakes another thread.
const maxLocalDelay = time.Millisecond

var (
	origin = time.Now()
	// shareDue is the time since origin from which ShareIfDelayed wakes a thread, or zero once it has.
	shareDue atomic.Int64
)

// IsSupported reports whether this build knows the layout of its runtime. Otherwise KeepLocal only calls its action.
func IsSupported() bool { return spinningThreadCount != nil }

// BeginBatch records that the calling thread is about to run the goroutines of new events.
func BeginBatch() { shareDue.Store(int64(time.Since(origin) + maxLocalDelay)) }

// KeepLocal calls action, which must not block. The goroutines that it makes runnable and the timers
// that it starts wake no other thread. The caller should block or finish soon afterwards.
func KeepLocal(action func()) {
	if shareDue.Load() == 0 { // The thread that shared the last batch may be idle again.
		BeginBatch()
	}
	if spinningThreadCount != nil {
		// The runtime wakes no thread while it believes that one is already looking for work.
		spinningThreadCount.Add(1)
		defer spinningThreadCount.Add(-1)
	}
	action()
}

// ShareIfDelayed wakes one more thread, once per batch, if the batch has run for maxLocalDelay. That thread runs the queued
// goroutines, wakes further threads while it finds any, and polls the network. Code that may compute for milliseconds calls it regularly.
func ShareIfDelayed() {
	due := shareDue.Load()
	if due == 0 || time.Since(origin) < time.Duration(due) {
		return
	}
	shareDue.Store(0)
	wakeThread()
}

// AfterFunc is time.AfterFunc within KeepLocal.
func AfterFunc(delay time.Duration, action func()) (timer *time.Timer) {
	KeepLocal(func() { timer = time.AfterFunc(delay, action) })
	return timer
}

// ResetTimer is timer.Reset within KeepLocal.
func ResetTimer(timer *time.Timer, delay time.Duration) {
	KeepLocal(func() { timer.Reset(delay) })
}
