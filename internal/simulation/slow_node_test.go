package simulation

import (
	"testing"
	"time"
)

// writeFor sends a write to c every 50 ms during duration, and then calls check. It returns the longest time until a commit.
func (s *scenario) writeFor(duration time.Duration, check func()) (worst time.Duration) {
	const interval = 50 * time.Millisecond
	type pendingWrite struct {
		request   *request
		startTime time.Duration
	}
	var pending []pendingWrite
	for end := s.now + duration; s.now < end; {
		b := s.newReading(1)
		s.send(b, s.c)
		pending = append(pending, pendingWrite{b.requests[0], s.now})
		s.runFor(interval)
		for len(pending) > 0 && pending[0].request.appliedIndex != 0 {
			pending = pending[1:]
		}
		if len(pending) > 0 {
			worst = max(worst, s.now-pending[0].startTime)
		}
		check()
	}
	return worst
}

// forbidElections returns a check that fails once another term has a leader.
func (s *scenario) forbidElections() func() {
	term := s.model.lastLeaderTerm
	return func() {
		if s.model.lastLeaderTerm != term {
			s.fail("a leader of term %d was elected, expected that of term %d to stay", s.model.lastLeaderTerm, term)
		}
	}
}

// slowFaults start a fault that leaves a node running, but slow.
var slowFaults = map[string]func(n *node, duration time.Duration){
	"CPU":  func(n *node, duration time.Duration) { n.throttle(&n.pausedUntil, 100*time.Millisecond, duration) },
	"disk": func(n *node, duration time.Duration) { n.throttle(&n.stalledUntil, 500*time.Millisecond, duration) },
}

func TestSlowLeaderIsReplacedUntilItIsFastAgain(t *testing.T) {
	const faultDuration = 30 * time.Second
	for name, startFault := range slowFaults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.writeFor(time.Second, s.forbidElections())
				startFault(s.a, faultDuration)
				s.writeFor(2*time.Second, func() {})
				if s.findLeader(0) == s.a {
					s.fail("the slow node %d still leads after 2s", s.a.id)
				}
				if worst := s.writeFor(faultDuration-2*time.Second, s.forbidElections()); worst > 100*time.Millisecond {
					s.fail("a write took %v beside the slow follower, expected at most 100ms", worst)
				}
				s.writeFor(10*time.Second, func() {})
				if s.findLeader(0) != s.a {
					s.fail("node %d does not lead 10s after its fault has ended", s.a.id)
				}
				s.writeFor(5*time.Second, s.forbidElections())
			})
		})
	}
}

func TestNodeThatIsSlowOnlyAsALeaderLeadsLessAndLessOften(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var returnTimes []time.Duration
		wasLeader := true
		s.writeFor(time.Minute, func() {
			isLeader := s.findLeader(0) == s.a
			if isLeader && !wasLeader {
				returnTimes = append(returnTimes, s.now)
			}
			if wasLeader = isLeader; isLeader && s.now > s.a.pausedUntil {
				s.a.pausedUntil = s.now + 90*time.Millisecond
			}
		})
		// The backoffs of 5, 10 and 20 s fit into a minute, and that of 40 s does not.
		if len(returnTimes) != 3 {
			s.fail("the node took leadership back at %v, expected 3 times", returnTimes)
		}
	})
}

func TestSlownessOfAllNodesMovesNoLeader(t *testing.T) {
	for name, startFault := range slowFaults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				check := s.forbidElections()
				s.writeFor(10*time.Second, check)
				for _, n := range s.nodes {
					startFault(n, 20*time.Second)
					s.writeFor(time.Millisecond, check) // The nodes run at different times.
					s.runFor(17 * time.Millisecond)
				}
				s.writeFor(25*time.Second, check)
			})
		})
	}
}

func TestDistantZonesMoveNoLeader(t *testing.T) {
	for _, oneWayDelay := range []time.Duration{15 * time.Millisecond, 30 * time.Millisecond, 80 * time.Millisecond} {
		runScenario(t, func(s *scenario) {
			s.network.fixedDelay = oneWayDelay
			// One trip takes the write to its leader, and two take its entry to a follower and back.
			if worst, limit := s.writeFor(20*time.Second, s.forbidElections()), 3*oneWayDelay+20*time.Millisecond; worst > limit {
				s.fail("a write took %v with a delay of %v, expected at most %v", worst, oneWayDelay, limit)
			}
		})
	}
}

func TestStarvedNodesKeepTheirLeaderUntilItFails(t *testing.T) {
	for _, test := range []struct {
		delays               []time.Duration
		pauseCount           int
		pause, pauseInterval time.Duration
	}{
		{[]time.Duration{100 * time.Millisecond, 200 * time.Millisecond}, 3, 2 * time.Second, 6 * time.Second},
		{[]time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond}, 5, 1200 * time.Millisecond, 4 * time.Second},
	} {
		runScenario(t, func(s *scenario) {
			check := s.forbidElections()
			// As input queues up on all nodes, frames take longer and longer. Then the leader stalls for several election timeouts.
			for _, delay := range test.delays {
				s.network.fixedDelay = delay
				s.writeFor(4*time.Second, check)
			}
			for range test.pauseCount {
				s.a.pausedUntil = s.now + test.pause
				s.writeFor(test.pauseInterval, check)
			}
			s.network.fixedDelay = 100 * time.Millisecond
			s.setIsolated(s.a, true)
			s.writeFor(6*time.Second, func() {})
			if leader := s.findLeader(0); leader == nil || leader == s.a {
				s.fail("no other node leads 6s after node %d was cut off", s.a.id)
			}
			s.setIsolated(s.a, false)
		})
	}
}

// A burst delays the frames of all nodes at once, and the first node stalls before any mean latency has risen.
func TestStallAtTheStartOfAnOverloadMovesNoLeader(t *testing.T) {
	for _, test := range []struct{ oneWayDelay, stallDuration time.Duration }{
		{30 * time.Millisecond, 550 * time.Millisecond},
		{60 * time.Millisecond, 1400 * time.Millisecond},
	} {
		t.Run(test.oneWayDelay.String(), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				check := s.forbidElections()
				s.writeFor(10*time.Second, check)
				s.network.fixedDelay = test.oneWayDelay
				s.writeFor(700*time.Millisecond, check)
				s.a.pausedUntil = s.now + test.stallDuration
				s.writeFor(3*time.Second, check)
			})
		})
	}
}
