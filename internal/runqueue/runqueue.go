// Package runqueue lets a lightly loaded process run its goroutines on one thread.
//
// Whenever a goroutine becomes runnable or starts a timer, the Go runtime wakes an idle thread to look for work. On a
// virtual machine that costs more than most requests, and the thread usually finds nothing: journal/event-loop.md.
// Nothing here affects correctness. At worst a goroutine waits until the current one blocks or is preempted.
package runqueue

import (
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxLocalDelay is how long a thread may run before ShareIfDelayed starts another.
	maxLocalDelay = 500 * time.Microsecond
	// Above maxLocalLoad cores, measured over loadSampleInterval, one thread would limit the throughput.
	maxLocalLoad       = 0.9
	loadSampleInterval = 100 * time.Millisecond
)

var (
	origin = time.Now()
	// shareDue is the time since origin from which ShareIfDelayed starts a thread, or zero once it has.
	shareDue     atomic.Int64
	isOverloaded atomic.Bool
	// sampleStart and sampleCPUTime belong to the caller of BeginBatch.
	sampleStart, sampleCPUTime time.Duration
)

// BeginBatch records that the calling thread is about to run the goroutines of new events. Calls must not overlap.
func BeginBatch() {
	now := time.Since(origin)
	shareDue.Store(int64(now + maxLocalDelay))
	if now-sampleStart < loadSampleInterval {
		return
	}
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	cpuTime := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	isOverloaded.Store(float64(cpuTime-sampleCPUTime) > maxLocalLoad*float64(now-sampleStart))
	sampleStart = now
	sampleCPUTime = cpuTime
}

// KeepLocal calls action, which must not block. The goroutines that it makes runnable and the timers that it starts
// wake no other thread, unless the process is too busy for one. The caller should block or finish soon afterwards.
func KeepLocal(action func()) {
	if spinningThreadCount == nil || isOverloaded.Load() {
		action()
		return
	}
	// The runtime wakes no thread while it believes that one is already looking for work.
	spinningThreadCount.Add(1)
	defer spinningThreadCount.Add(-1)
	action()
}

// ShareIfDelayed wakes one more thread, once per batch, if the batch has run for maxLocalDelay. That thread runs the
// queued goroutines and polls the network. Code that may compute for milliseconds calls it regularly.
func ShareIfDelayed() {
	due := shareDue.Load()
	if due == 0 || time.Since(origin) < time.Duration(due) {
		return
	}
	shareDue.Store(0)
	go func() {}() // A new goroutine wakes an idle thread.
}

// AfterFunc is time.AfterFunc within KeepLocal.
func AfterFunc(delay time.Duration, action func()) (timer *time.Timer) {
	KeepLocal(func() { timer = time.AfterFunc(delay, action) })
	return timer
}
