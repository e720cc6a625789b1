package replica

import (
	"testing"
	"time"
)

func TestStepOfAWaveWaitsOnlyForRecentContributors(t *testing.T) {
	const maxDelay = 25 * time.Millisecond
	e := &Engine{host: &Host{}, pacer: pacer{maxDelay: maxDelay}}
	h, first, second := e.host, &peer{node: 2}, &peer{node: 3}
	now := time.Second
	check := func(description string, elapsed time.Duration, expected bool) {
		t.Helper()
		if actual := e.isStepDue(&e.pacer.send, &h.proposers, now+elapsed, stepDelay, 100, true); actual != expected {
			t.Fatalf("%s: the step is due = %v, expected %v", description, actual, expected)
		}
	}
	startWave := func(arrivals ...*peer) {
		now, h.now = now+maxDelay, h.now+1
		for _, p := range arrivals {
			h.proposers.recordArrival(p, h.now)
		}
	}
	startWave(first, second)
	check("both peers have arrived", 0, true)
	startWave(first)
	check("one peer is missing", 0, false)
	check("one peer is a little late", 2*stepDelay, false)
	h.proposers.recordArrival(second, h.now)
	check("the late peer has arrived", 2*stepDelay, true)
	check("more commands follow at once", 3*stepDelay, false)
	check("they have waited one step", 4*stepDelay, true)
	for range contributionTicks {
		startWave(first)
		check("one peer has stopped", 0, false)
		check("its time is up", lateStepFactor*stepDelay, true)
	}
	startWave(first)
	check("the stopped peer is no longer expected", 0, true)
}
