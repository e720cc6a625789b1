package batching

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	testDelay  = 25 * time.Millisecond
	resolution = 100 * time.Microsecond
	commitTime = 1500 * time.Microsecond
	startTime  = 1000*time.Hour + 7*time.Millisecond
)

// addWrite adds a write at one of three nodes with equal loads.
func addWrite(scheduler *Scheduler, now time.Duration, concurrentCount int) {
	for index := range uint64(3) {
		scheduler.RecordLoad(uint64(now)*3 + index)
	}
	scheduler.AddWrite(now, 1000, concurrentCount)
}

// loadResult describes a run of one node whose writes commit commitTime after their release.
type loadResult struct {
	// waits holds each write's time until its release, ascending.
	waits        []time.Duration
	releaseCount int
}

// runLoad offers openRate writes a second, and those of clientCount clients that wait for each answer and then for thinkTime.
func runLoad(duration time.Duration, openRate float64, clientCount int, thinkTime time.Duration) loadResult {
	type write struct {
		arrival, end time.Duration
		hasClient    bool
	}
	scheduler := NewScheduler(testDelay)
	random := rand.New(rand.NewPCG(1, 0))
	var result loadResult
	var held, inFlight []write
	clientTimes := slices.Repeat([]time.Duration{startTime}, clientCount)
	for now := startTime; now < startTime+duration; now += resolution {
		add := func(hasClient bool) {
			held = append(held, write{arrival: now, hasClient: hasClient})
			addWrite(&scheduler, now, len(held)+len(inFlight))
		}
		for len(inFlight) > 0 && inFlight[0].end <= now {
			if inFlight[0].hasClient {
				clientTimes = append(clientTimes, now+thinkTime)
			}
			inFlight = inFlight[1:]
		}
		for len(clientTimes) > 0 && clientTimes[0] <= now {
			clientTimes = clientTimes[1:]
			add(true)
		}
		if random.Float64() < openRate*resolution.Seconds() {
			add(false)
		}
		isDue, _ := scheduler.TakeRelease(now)
		if isDue {
			result.releaseCount++
			for _, w := range held {
				result.waits = append(result.waits, now-w.arrival)
				inFlight = append(inFlight, write{end: now + commitTime, hasClient: w.hasClient})
			}
			held = nil
		}
		scheduler.PlanOutputs(now, Backlog{CanSync: isDue, WriteCount: len(held) + len(inFlight)})
	}
	slices.Sort(result.waits)
	return result
}

func TestOpenLoopLoadIsReleasedOncePerDelay(t *testing.T) {
	const duration = time.Minute
	for _, rate := range []float64{150, 1000, 8000} {
		result := runLoad(duration, rate, 0, 0)
		if limit := int(duration/testDelay) * 5 / 4; result.releaseCount > limit {
			t.Errorf("%v writes a second took %d releases, expected at most %d", rate, result.releaseCount, limit)
		}
		if longest := slices.Max(result.waits); longest > testDelay {
			t.Errorf("at %v writes a second one waited for %v, expected at most %v", rate, longest, testDelay)
		}
	}
}

// The arrivals repeat every 500 ms, and some periods have none in their last quarter.
func TestEvenlySpacedLoadIsHeldAtEveryPhase(t *testing.T) {
	const interval, duration = 500 * time.Millisecond / 61, 10 * time.Second
	for phase := time.Duration(0); phase < interval; phase += 500 * time.Microsecond {
		scheduler := NewScheduler(testDelay)
		releaseCount := 0
		nextArrival := startTime + phase
		for now := startTime; now < startTime+duration; now += resolution {
			if now >= nextArrival {
				addWrite(&scheduler, now, 1)
				nextArrival += interval
			}
			isDue, _ := scheduler.TakeRelease(now)
			if isDue {
				releaseCount++
			}
			scheduler.PlanOutputs(now, Backlog{CanSync: isDue})
		}
		if limit := int(duration/testDelay) * 5 / 4; releaseCount > limit {
			t.Errorf("phase %v: %d releases, expected at most %d", phase, releaseCount, limit)
		}
	}
}

func TestSparseWritesAreNotHeld(t *testing.T) {
	if longest := slices.Max(runLoad(time.Minute, 20, 0, 0).waits); longest != 0 {
		t.Errorf("a write waited for %v, expected none to wait", longest)
	}
}

func TestSequentialClientsAreRarelyHeld(t *testing.T) {
	for _, duration := range []time.Duration{300 * time.Millisecond, time.Second, time.Minute} {
		for _, clientCount := range []int{1, 2, 16} {
			for _, thinkTime := range []time.Duration{0, time.Millisecond, 8 * time.Millisecond} {
				waits := runLoad(duration, 0, clientCount, thinkTime).waits
				var limit time.Duration
				if clientCount >= minConcurrentWrites {
					limit = commitTime + shortDelay
				}
				if actual := waits[len(waits)*3/4]; actual > limit {
					t.Errorf("%d clients that pause for %v: a quarter of the writes in %v waited for %v or longer", clientCount, thinkTime, duration, actual)
				}
			}
		}
	}
}

func TestFastSequentialClientsAreHeldForOnePeriodPerTrial(t *testing.T) {
	const clientCount, duration = 2, 10 * time.Second
	waits := runLoad(duration, 0, clientCount, 0).waits
	heldCount := len(waits) - slices.IndexFunc(waits, func(wait time.Duration) bool { return wait > 0 })
	if limit := clientCount * int(2+duration/(maxSuspensionPeriods*testDelay)); heldCount > limit {
		t.Errorf("%d writes were held, expected at most %d", heldCount, limit)
	}
}

func newHoldingScheduler() Scheduler {
	scheduler := NewScheduler(testDelay)
	scheduler.policy = holdPolicy{period: testDelay, load: loadMeter{period: testDelay, isBusy: true, sampleEnd: 2 * startTime}, credit: maxCredit}
	return scheduler
}

func TestShortStallOfOpenLoopClientsDoesNotSuspendHolding(t *testing.T) {
	scheduler := newHoldingScheduler()
	now := findNextMultiple(startTime, testDelay)
	scheduler.policy.heldPeriodCount = minTrialPeriods
	for range maxCredit/maxPeriodCredit - 1 {
		for range 100 {
			scheduler.AddWrite(now+time.Millisecond, 1, 1)
		}
		now += testDelay
		scheduler.TakeRelease(now)
	}
	scheduler.AddWrite(now, 1, 1)
	if actual := scheduler.ReleaseDue() - now; actual != testDelay {
		t.Errorf("the next write waits for %v, expected %v", actual, testDelay)
	}
}

func TestNodeJoinsThePeerWhoseClockIsAheadOncePerDelay(t *testing.T) {
	scheduler := newHoldingScheduler()
	scheduler.AddWrite(startTime, 1, 1)
	boundary := scheduler.ReleaseDue()
	for _, test := range []struct {
		lead     time.Duration
		expected bool
	}{{15 * time.Millisecond, false}, {5 * time.Millisecond, true}, {4 * time.Millisecond, false}} {
		scheduler.AddWrite(boundary-test.lead, 1, 1)
		scheduler.RecordProposals(2, true)
		if actual, _ := scheduler.TakeRelease(boundary - test.lead); actual != test.expected {
			t.Errorf("%v before the boundary: isDue = %t, expected %t", test.lead, actual, test.expected)
		}
	}
	if actual := scheduler.ReleaseDue(); actual != boundary+testDelay {
		t.Errorf("the next release is %v after the boundary, expected %v", actual-boundary, testDelay)
	}
}

func TestHoldingNodeJoinsNoUnalignedBatch(t *testing.T) {
	scheduler := newHoldingScheduler()
	scheduler.AddWrite(startTime, 1, 1)
	scheduler.RecordProposals(2, false)
	isDue, _ := scheduler.TakeRelease(scheduler.ReleaseDue() - time.Millisecond)
	if isDue {
		t.Error("the writes were released with the peer's batch, expected them to wait")
	}
}

func TestLargeBatchLeavesAtOnce(t *testing.T) {
	scheduler := newHoldingScheduler()
	scheduler.AddWrite(startTime, maxBatchBytes, 1)
	if isDue, isBatched := scheduler.TakeRelease(startTime); !isDue || isBatched {
		t.Errorf("isDue = %t and isBatched = %t, expected true and false", isDue, isBatched)
	}
}

func TestRepliesToABatchWaitOnlyForTheNextInput(t *testing.T) {
	scheduler := NewScheduler(testDelay)
	scheduler.RecordEntries(2)
	if plan := scheduler.PlanOutputs(startTime, Backlog{CanSync: true, UnsyncedBytes: 1}); plan.SendAppends || !plan.StartSync {
		t.Errorf("plan = %+v, expected only a sync", plan)
	}
	if plan := scheduler.PlanOutputs(startTime, Backlog{}); !plan.SendAppends {
		t.Errorf("plan = %+v while the sync is stalled, expected that messages leave", plan)
	}
}

func TestAStreamOfBatchesDoesNotStarveReplies(t *testing.T) {
	scheduler := NewScheduler(testDelay)
	for range maxReplyDelays + 1 {
		scheduler.RecordEntries(2)
		if scheduler.PlanOutputs(startTime, Backlog{CanSync: true}).SendAppends {
			return
		}
	}
	t.Errorf("no message left during %d inputs", maxReplyDelays+1)
}

func TestOutputsWaitForExpectedPeersUntilTheTimeout(t *testing.T) {
	scheduler := NewScheduler(testDelay)
	now := startTime
	backlog := Backlog{CanSync: true, UnsentBytes: 1, UnsyncedBytes: 1}
	requirePlan := func(description string, sendAppends, startSync bool) Plan {
		t.Helper()
		plan := scheduler.PlanOutputs(now, backlog)
		if plan.SendAppends != sendAppends || plan.StartSync != startSync {
			t.Fatalf("%s: plan = %+v, expected SendAppends %t and StartSync %t", description, plan, sendAppends, startSync)
		}
		return plan
	}
	requirePlan("without a batch", true, true)
	scheduler.RecordProposals(2, true)
	scheduler.RecordProposals(3, true)
	scheduler.RecordEntries(2)
	requirePlan("no peer is expected", true, true)

	now += testDelay
	scheduler.RecordProposals(2, true)
	requirePlan("node 3 has not proposed", false, false)
	scheduler.RecordProposals(3, true)
	requirePlan("node 2 has sent no entries", true, false)
	scheduler.RecordEntries(2)
	requirePlan("all have arrived", true, true)

	for range maxMissedBatches {
		now += testDelay
		scheduler.RecordProposals(2, true)
		scheduler.RecordEntries(2)
		now = requirePlan("node 3 has failed", false, false).Due
		requirePlan("after the timeout", true, true)
	}
	now += testDelay
	scheduler.RecordProposals(2, true)
	scheduler.RecordEntries(2)
	requirePlan("node 3 is no longer expected", true, true)
}

// runPolledLoad offers 400 writes a second, which a holding node sees at three polls per delay. A peer's clock is ahead by peerLead.
func runPolledLoad(peerLead time.Duration) Counts {
	const writeInterval = 2500 * time.Microsecond
	const pollInterval = 8400 * time.Microsecond
	const pollLead = 2 * time.Millisecond
	scheduler := NewScheduler(testDelay)
	waitingCount := 0
	for now := startTime; now < startTime+20*time.Second; now += resolution {
		if now%writeInterval == 0 {
			waitingCount++
		}
		if !scheduler.IsHolding(now) || (now+pollLead-scheduler.LastAlignedRelease())%testDelay%pollInterval < resolution {
			for ; waitingCount > 0; waitingCount-- {
				addWrite(&scheduler, now, minConcurrentWrites)
			}
		}
		if (now+peerLead)%testDelay == 0 {
			scheduler.RecordProposals(2, true)
		}
		isDue, _ := scheduler.TakeRelease(now)
		scheduler.PlanOutputs(now, Backlog{CanSync: isDue})
	}
	return scheduler.Counts()
}

func TestPolledArrivalsAreHeldAtEveryClockOffset(t *testing.T) {
	for peerLead := time.Duration(0); peerLead < testDelay; peerLead += time.Millisecond {
		counts := runPolledLoad(peerLead)
		if counts.Aligned < 4*(counts.Concurrent+counts.Immediate) {
			t.Errorf("peerLead %v: batches = %+v, expected at least four fifths to be aligned", peerLead, counts)
		}
	}
}
