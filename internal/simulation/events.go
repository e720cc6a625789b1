package simulation

import "time"

// event is an action at a simulated time. The sequence number orders simultaneous ones.
type event struct {
	time     time.Duration
	sequence uint64
	// process, if set, makes action an input of that process.
	process *process
	action  func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// eventQueue is a binary heap. It avoids the allocation per element that container/heap causes.
type eventQueue []event

func (q *eventQueue) push(e event) {
	*q = append(*q, e)
	events := *q
	i := len(*q) - 1
	for ; i > 0 && e.isBefore(&events[(i-1)/2]); i = (i - 1) / 2 {
		events[i] = events[(i-1)/2]
	}
	events[i] = e
}

func (q *eventQueue) pop() event {
	events := *q
	count := len(*q) - 1
	first := events[0]
	last := events[count]
	i := 0
	for child := 1; child < count; child = 2*i + 1 {
		if child+1 < count && events[child+1].isBefore(&events[child]) {
			child++
		}
		if !events[child].isBefore(&last) {
			break
		}
		events[i] = events[child]
		i = child
	}
	events[i] = last
	*q = events[:count]
	return first
}

func (s *simulation) schedule(delay time.Duration, action func()) { s.scheduleOn(nil, delay, action) }

func (s *simulation) scheduleOn(p *process, delay time.Duration, action func()) {
	s.sequence++
	s.events.push(event{s.now + delay, s.sequence, p, action})
}

// repeat runs action at random intervals of the given mean until the faults stop.
func (s *simulation) repeat(mean time.Duration, action func()) {
	s.schedule(s.delay(2*mean), func() {
		if !s.isHealed {
			action()
			s.repeat(mean, action)
		}
	})
}

// runFor runs the events of the next duration.
func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= end {
		next := s.events.pop()
		s.now = next.time
		switch p := next.process; {
		case p == nil:
			next.action()
		case !p.isRunning():
		case s.now < p.node.pausedUntil:
			p.deliver(p.node.pausedUntil-s.now+s.delay(time.Millisecond), next.action)
		default:
			p.apply(next.action)
		}
	}
	s.now = max(s.now, end)
}

// runUntil runs events until isDone, which it checks every 100 ms. It reports false after timeout.
func (s *simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := s.now + timeout; s.now < deadline; s.runFor(100 * time.Millisecond) {
		if isDone() {
			return true
		}
	}
	return false
}
