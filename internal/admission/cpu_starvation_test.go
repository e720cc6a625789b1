package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// starvationCase describes a node that receives 10 writes and 10 queries a second. Its queries are fast, and so is its median write.
type starvationCase struct {
	// runningShare and waitingShare are the CPU times per second.
	runningShare, waitingShare float64
	// tailLatency is that of every tenth write.
	tailLatency time.Duration
}

// countServedQueries offers each of phases for loadDuration, and returns the queries of each that were served, of 200.
func countServedQueries(t *testing.T, phases ...starvationCase) (servedCounts []int, sampleCount int) {
	counts := make([]atomic.Int32, len(phases))
	synctest.Test(t, func(t *testing.T) {
		const interval = 100 * time.Millisecond
		q := newTestNode()
		var mutex sync.Mutex
		var times CPUTimes
		q.ReadCPUTimes = func() CPUTimes {
			mutex.Lock()
			defer mutex.Unlock()
			sampleCount++
			return times
		}
		var requests sync.WaitGroup
		for phaseIndex, phase := range phases {
			for index := range loadDuration / interval {
				time.Sleep(interval)
				mutex.Lock()
				times.Running += time.Duration(phase.runningShare * float64(interval))
				times.Waiting += time.Duration(phase.waitingShare * float64(interval))
				mutex.Unlock()
				requests.Go(func() {
					latency := 20 * time.Millisecond
					if index%10 == 0 {
						latency = max(latency, phase.tailLatency)
					}
					var ticket Ticket
					q.BeginLiveWrite(&ticket, 0)
					defer q.EndLiveWrite(&ticket)
					time.Sleep(latency)
				})
				requests.Go(func() {
					var slot Slot
					if q.queries.Admit(t.Context(), &Ticket{Priority: Dashboard}, &slot) == nil {
						counts[phaseIndex].Add(1)
						slot.Release()
					}
				})
			}
		}
		requests.Wait()
		requireIdle(t, q.Queue)
	})
	for index := range counts {
		servedCounts = append(servedCounts, int(counts[index].Load()))
	}
	return servedCounts, sampleCount
}

var starvedCase = starvationCase{runningShare: 0.04, waitingShare: 3, tailLatency: 2950 * time.Millisecond}

func TestCPUStarvedNodeWithLateWritesServesFewQueries(t *testing.T) {
	for _, phase := range []starvationCase{starvedCase, {runningShare: 0.04, waitingShare: 3, tailLatency: 1650 * time.Millisecond}} {
		servedCounts, sampleCount := countServedQueries(t, phase)
		if servedCounts[0] < 2 || servedCounts[0] > 40 || sampleCount > 25 {
			t.Errorf("%+v: %d queries were served with %d samples, expected 2 to 40 with at most 25", phase, servedCounts[0], sampleCount)
		}
	}
}

func TestQueriesAreServedUnlessTheNodeIsCPUStarvedAndWritesAreLate(t *testing.T) {
	for name, phase := range map[string]starvationCase{
		"a slow disk or an election": {runningShare: 0.3, waitingShare: 0.1, tailLatency: 2950 * time.Millisecond},
		"a saturated core":           {runningShare: 1, waitingShare: 3, tailLatency: 2950 * time.Millisecond},
		"an idle node, a busy host":  {runningShare: 0.001, waitingShare: 0.1, tailLatency: 2950 * time.Millisecond},
		"no late write":              {runningShare: 0.04, waitingShare: 3, tailLatency: 480 * time.Millisecond},
	} {
		if servedCounts, _ := countServedQueries(t, phase); servedCounts[0] != 200 {
			t.Errorf("%s: %d queries were served, expected 200", name, servedCounts[0])
		}
		if servedCounts, _ := countServedQueries(t, starvedCase, phase); servedCounts[1] < 130 {
			t.Errorf("%s, after CPU starvation: %d queries were served, expected at least 130", name, servedCounts[1])
		}
	}
}

func TestCPUTimesAreNotReadWithoutALateWrite(t *testing.T) {
	if _, sampleCount := countServedQueries(t, starvationCase{runningShare: 0.5}); sampleCount != 0 {
		t.Errorf("ReadCPUTimes was called %d times, expected 0", sampleCount)
	}
}

func TestShortStallsOfACPUStarvedNodeRefuseNoQuery(t *testing.T) {
	phase := starvedCase
	phase.tailLatency = 680 * time.Millisecond
	if servedCounts, _ := countServedQueries(t, phase); servedCounts[0] != 200 {
		t.Errorf("%d queries were served, expected 200", servedCounts[0])
	}
}
