package poller

import (
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Polling at intervals saves wake-ups from one event per interval on. The rate is measured over sampleIntervals.
const sampleIntervals = 32

var (
	origin = time.Now()
	// interval and phase are the arguments of SetInterval. phase is a duration since origin.
	interval, phase atomic.Int64
)

// SetInterval lets Deferrable sockets be polled only at multiples of newInterval after start, which is in the past.
// That happens while they have at least one event per interval. With zero, they wake the process at once.
func SetInterval(newInterval time.Duration, start time.Time) {
	interval.Store(int64(newInterval))
	phase.Store(int64(start.Sub(origin)))
}

// deferral belongs to the loop's goroutine.
type deferral struct {
	timer       int
	sampleStart time.Time
	eventCount  int
	isFrequent  bool
}

// updateDeferral follows each poll of the deferrable sockets, and decides what causes the next.
func (l *eventLoop) updateDeferral(eventCount int) {
	d := &l.deferral
	now := time.Now()
	period := time.Duration(interval.Load())
	d.eventCount += eventCount
	if elapsed := now.Sub(d.sampleStart); elapsed >= sampleIntervals*period {
		d.isFrequent = period > 0 && time.Duration(d.eventCount)*period >= elapsed
		d.sampleStart = now
		d.eventCount = 0
	}
	if d.isFrequent != l.isDeferring.Load() {
		l.isDeferring.Store(d.isFrequent)
		var events uint32
		if !d.isFrequent {
			events = unix.EPOLLIN
		}
		err := changeRegistration(l.immediate, unix.EPOLL_CTL_MOD, l.deferrable, events)
		if err != nil {
			panic(fmt.Sprintf("setting the events of epoll descriptor %d to %#x: %v", l.deferrable, events, err))
		}
	}
	if d.isFrequent {
		setTimer(d.timer, period-(now.Sub(origin)-time.Duration(phase.Load()))%period)
	}
}
