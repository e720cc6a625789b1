package batching

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const patternDuration = 20 * time.Second

// generateRandomArrivals returns independent arrivals between start and end, at rate per second.
func generateRandomArrivals(start, end time.Duration, rate float64) (arrivals []time.Duration) {
	random := rand.New(rand.NewPCG(uint64(start), uint64(rate)))
	for now := start; now < end; now += time.Duration(random.ExpFloat64() / rate * float64(time.Second)) {
		arrivals = append(arrivals, now)
	}
	return arrivals
}

// generateSpikes returns count arrivals within length, once per interval.
func generateSpikes(interval, length time.Duration, count int) (arrivals []time.Duration) {
	for start := time.Duration(0); start < patternDuration; start += interval {
		for index := range count {
			arrivals = append(arrivals, start+length*time.Duration(index)/time.Duration(count))
		}
	}
	return arrivals
}

// measureHeldShare returns the share of a node's own writes from measurementStart on that wait for a multiple of the delay.
// arrivals are the writes of nodeCount nodes in turn. The node receives partCount parts of each.
func measureHeldShare(arrivals []time.Duration, measurementStart time.Duration, nodeCount, partCount int) float64 {
	slices.Sort(arrivals)
	scheduler := NewScheduler(testDelay)
	random := rand.New(rand.NewPCG(2, 0))
	heldCount, writeCount := 0, 0
	for elapsed := time.Duration(0); len(arrivals) > 0; elapsed += resolution {
		now := startTime + elapsed
		hasPeerWrite := false
		for ; len(arrivals) > 0 && arrivals[0] <= elapsed; arrivals = arrivals[1:] {
			id := random.Uint64()
			for range partCount {
				scheduler.RecordLoad(id)
			}
			if random.IntN(nodeCount) > 0 {
				hasPeerWrite = true
				continue
			}
			scheduler.AddWrite(now, 1000, 1)
			if elapsed >= measurementStart {
				writeCount++
				if scheduler.IsAligned() {
					heldCount++
				}
			}
		}
		isDue, _ := scheduler.TakeRelease(now)
		scheduler.PlanOutputs(now, Backlog{CanSync: isDue || hasPeerWrite})
	}
	return float64(heldCount) / float64(writeCount)
}

func TestWritesAreHeldOnlyWhileThatSavesEnoughCommits(t *testing.T) {
	const burstEnd, reactionTime = 5 * time.Second, 2 * loadPeriods * testDelay
	steady := func(rate float64) []time.Duration { return generateRandomArrivals(0, patternDuration, rate) }
	burstThen := func(start time.Duration, rate float64) []time.Duration {
		return slices.Concat(generateRandomArrivals(0, burstEnd, 1000), generateRandomArrivals(start, patternDuration, rate))
	}
	for _, test := range []struct {
		name                 string
		arrivals             []time.Duration
		measurementStart     time.Duration
		nodeCount, partCount int
		expectsHolding       bool
	}{
		{"sparse", steady(50), 0, 3, 1, false},
		{"moderate", steady(120), 0, 3, 2, false},
		{"sparse with many parts", steady(50), 0, 3, 70, false},
		{"sparse after a burst", burstThen(burstEnd, 50), burstEnd + reactionTime, 3, 1, false},
		{"moderate after a burst", burstThen(burstEnd, 120), burstEnd + reactionTime, 3, 1, false},
		{"sparse with spikes", slices.Concat(steady(50), generateSpikes(1010*time.Millisecond, 20*time.Millisecond, 200)), 0, 3, 1, false},
		{"clients that share a tick", generateSpikes(500*time.Millisecond, 10*time.Millisecond, 300), 0, 3, 1, false},
		{"dense", steady(500), time.Second, 3, 2, true},
		{"dense at the only node with clients", steady(500), time.Second, 1, 1, true},
		{"dense in every other period", generateSpikes(2*testDelay+time.Millisecond, testDelay, 60), time.Second, 3, 1, true},
		{"dense after a pause", burstThen(2*burstEnd, 500), 2*burstEnd + reactionTime, 3, 1, true},
		{"overload", steady(50000), time.Second, 3, 1, true},
	} {
		actual := measureHeldShare(test.arrivals, test.measurementStart, test.nodeCount, test.partCount)
		if test.expectsHolding && actual < 0.9 || !test.expectsHolding && actual > 0.02 {
			t.Errorf("%s: %.0f%% of the writes were held; expectsHolding is %t", test.name, 100*actual, test.expectsHolding)
		}
	}
}

func TestIndependentClientsAreNotMistakenForSequentialOnes(t *testing.T) {
	// For 200 ms of each second, a busy machine delays the arrivals of the last quarter of each period.
	arrivals := generateRandomArrivals(0, patternDuration, 500)
	for index, arrival := range arrivals {
		if phase := (startTime + arrival) % testDelay; arrival > time.Second && arrival%time.Second < 200*time.Millisecond && phase >= testDelay/2 {
			arrivals[index] += testDelay - phase + time.Millisecond
		}
	}
	if actual := measureHeldShare(arrivals, 2*time.Second, 3, 1); actual < 0.98 {
		t.Errorf("%.0f%% of the writes were held, expected at least 98%%", 100*actual)
	}
}

func TestOneSparsePeriodDoesNotEndATrial(t *testing.T) {
	policy := newHoldPolicy(testDelay)
	policy.lastArrivalCount = 5 * loadPeriods
	policy.periodCredit = -1
	policy.recordAlignedRelease(startTime, 1)
	if policy.suspension != 0 {
		t.Errorf("one write instead of five suspended the holding for %v, expected the trial to continue", policy.suspension)
	}
}
