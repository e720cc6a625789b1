// Package admission shares a node's resources among its requests by priority, and refuses the excess by queueing delay.
//
// A request has one Ticket, which states its Priority. It holds a Slot while it uses a Resource, and waits for one in the
// node's Queue. The Go scheduler has no priorities, so the cores are a Resource too: a request computes in slices of about
// SliceDuration. Consensus, the WAL and flushes take no slot. docs/scheduling.md has the rules.
package admission

import (
	"sync/atomic"
	"time"
)

// Priority orders the requests that wait for a Resource. A lower value is served first.
type Priority uint8

// The priorities.
const (
	LiveWrite   Priority = iota
	Dashboard            // A query that has computed little so far.
	Scan                 // Any other query, and other reads that a client waits for.
	Maintenance          // Merges, rollups and other work of the node itself.
	Backfill
	priorityCount
)

var priorityNames = [priorityCount]string{"live_write", "dashboard", "scan", "maintenance", "backfill"}

func (p Priority) String() string { return priorityNames[p] }

// Ticket is the priority and the history of one request on this node. Its goroutines share it.
type Ticket struct {
	// Priority may change only while the request waits for no slot.
	Priority Priority
	// DashboardTime, unless zero, is the computing time after which the priority Dashboard becomes Scan.
	DashboardTime time.Duration

	service atomic.Int64
	waited  time.Duration // Guarded by Queue.mutex.
}

// ServiceTime returns the duration of the request's finished slices.
func (t *Ticket) ServiceTime() time.Duration { return time.Duration(t.service.Load()) }

func (t *Ticket) findPriority() Priority {
	if t.Priority == Dashboard && t.DashboardTime > 0 && t.ServiceTime() > t.DashboardTime {
		return Scan
	}
	return t.Priority
}

// Slot is one goroutine's claim on a Resource. The zero value is ready for Acquire, and so is a released one.
// A goroutine must not wait for another request or node while it holds a core, or both would lose their turn.
type Slot struct {
	// MayBlock marks a holder of a core that sends to a client: past its lease it is taken to be blocked, not computing.
	MayBlock bool
	// SizeBytes counts in Resource.LoadHeldBytes. It must not change from Acquire to Release.
	SizeBytes int64
	// IsProvisional marks a holder that first waits for its client. Its slot expires after provisionalLease, unless it calls Confirm.
	IsProvisional bool

	lane    *lane // Not nil from Acquire to Release. Only the owner changes it.
	ticket  *Ticket
	state   slotState
	since   time.Duration // When it began to wait, or to hold.
	order   time.Duration // Waiters with the least go first.
	index   int           // In lane.waiters.
	granted chan struct{}
}

type slotState uint8

const (
	stateFree slotState = iota
	stateWaiting
	stateHeld
	stateOverdue // It computes after its lease.
	stateSuspended
)

// IsHeld reports whether Acquire has succeeded since the last Release.
func (s *Slot) IsHeld() bool { return s.lane != nil }

// Elapsed returns the time for which the slot has been held, or zero.
func (s *Slot) Elapsed() time.Duration {
	if s.lane == nil {
		return 0
	}
	return s.lane.resource.queue.readClock() - s.since
}

// Confirm gives a provisional slot the lease of its resource. If the slot has expired, it releases it and reports false.
func (s *Slot) Confirm() (isHeld bool) {
	q := s.lane.resource.queue
	q.mutex.Lock()
	isHeld = s.state == stateHeld
	if isHeld {
		s.lane.removeProvisional(s)
	}
	s.IsProvisional = false
	q.mutex.Unlock()
	if !isHeld {
		s.Release()
	}
	return isHeld
}

// Release ends the use of the resource, if there is one.
func (s *Slot) Release() {
	l := s.lane
	if l == nil {
		return
	}
	q := l.resource.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.readClock()
	if l.resource == q.Cores {
		q.endSlice(s, now)
	} else if s.state == stateHeld {
		l.recordHolder(min(now-s.since, l.lease), now)
	}
	switch s.state {
	case stateHeld:
		l.removeHolder(s)
	case stateOverdue:
		q.overdueCount--
	default: // Its lease has expired, or it is suspended.
	}
	s.state = stateFree
	s.lane = nil
	q.dispatch(now)
}
