package admission

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// load is an open-loop stream of equal requests, on the fake clock.
type load struct {
	priority          Priority
	requestsPerSecond float64
	sliceCount        int
	sliceDuration     time.Duration // Default: a millisecond.
	cpuPerSlice       time.Duration // What the process reports, inside and outside the slice.

	mutex        sync.Mutex
	latencies    []time.Duration // Of the requests that finished while the load was offered.
	refusalCount int
}

const loadDuration = 20 * time.Second

func (l *load) serveRequest(q *Queue, end time.Time) {
	start := time.Now()
	var slot Slot
	var account Account
	err := q.Admit(l.priority)
	for index := 0; index < l.sliceCount && err == nil; index++ {
		err = q.Acquire(context.Background(), &slot, &account, l.priority, time.Time{})
		time.Sleep(cmp.Or(l.sliceDuration, time.Millisecond))
		slot.Release()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.refusalCount++
	} else if time.Now().Before(end) {
		l.latencies = append(l.latencies, time.Since(start))
	}
}

// offerLoads runs loads against one core, and sorts their latencies.
func offerLoads(t *testing.T, loads ...*load) {
	synctest.Test(t, func(t *testing.T) {
		q := NewUnmeteredQueue(1)
		q.lastSample = loadSample{}
		q.readCPUTime = func() (total time.Duration) {
			for _, current := range loads {
				total += time.Duration(q.classes[current.priority].sliceCount) * current.cpuPerSlice
			}
			return total
		}
		end := time.Now().Add(loadDuration)
		var requests sync.WaitGroup
		for index, current := range loads {
			requests.Go(func() {
				random := rand.New(rand.NewPCG(uint64(index), 0))
				for time.Now().Before(end) {
					requests.Go(func() { current.serveRequest(q, end) })
					time.Sleep(time.Duration(random.ExpFloat64() / current.requestsPerSecond * 1e9))
				}
			})
		}
		requests.Wait()
		requireIdle(t, q)
	})
	for _, current := range loads {
		slices.Sort(current.latencies)
	}
}

func requireIdle(t *testing.T, q *Queue) {
	t.Helper()
	for priority := range priorityCount {
		if heldCount, waiterCount := q.CountSlots(priority); heldCount != 0 || waiterCount != 0 {
			t.Errorf("an idle queue has %d holders and %d waiters of priority %s", heldCount, waiterCount, priority)
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.overdueCount != 0 || len(q.classes[Dashboard].leases) != 0 {
		t.Errorf("an idle queue has %d overdue slots and %d leases", q.overdueCount, len(q.classes[Dashboard].leases))
	}
}

func (l *load) findPercentile(percent int) time.Duration {
	return l.latencies[len(l.latencies)*percent/100]
}

// computeShare returns the part of the time that went to the finished requests.
func (l *load) computeShare() float64 {
	return float64(len(l.latencies)*l.sliceCount) / float64(loadDuration.Milliseconds())
}

func TestQueriesDoNotDelayWrites(t *testing.T) {
	alone := &load{priority: LiveWrite, requestsPerSecond: 500, sliceCount: 1}
	offerLoads(t, alone)
	writes := &load{priority: LiveWrite, requestsPerSecond: 500, sliceCount: 1}
	dashboards := &load{priority: Dashboard, requestsPerSecond: 3000, sliceCount: 3}
	offerLoads(t, writes, dashboards)
	if writes.refusalCount > 0 || !slices.Equal(writes.latencies, alone.latencies) {
		t.Errorf("%d writes were refused, with a p99 of %v against %v alone", writes.refusalCount, writes.findPercentile(99), alone.findPercentile(99))
	}
	if dashboards.computeShare() < 0.45 || dashboards.findPercentile(75) > 200*time.Millisecond {
		t.Errorf("dashboards got %.2f of the time, with a third quartile of %v", dashboards.computeShare(), dashboards.findPercentile(75))
	}
}

func TestOfferingMoreDoesNotLowerGoodput(t *testing.T) {
	for _, factor := range []float64{0.9, 1.2, 3, 10} {
		dashboards := &load{priority: Dashboard, requestsPerSecond: 250 * factor, sliceCount: 4}
		offerLoads(t, dashboards)
		if dashboards.computeShare() < 0.95*min(factor, 1) || (dashboards.refusalCount > 0) != (factor > 1) {
			t.Errorf("at %v times the capacity, goodput is %.2f of it, with %d refusals", factor, dashboards.computeShare(), dashboards.refusalCount)
		}
	}
}

func TestNoPriorityStarves(t *testing.T) {
	var loads []*load
	for priority := range Evaluation {
		loads = append(loads, &load{priority: priority, requestsPerSecond: 2000, sliceCount: 1})
	}
	offerLoads(t, loads...)
	for priority, expected := range []float64{0.95, 0.1, 0.05, 0.05} {
		if actual := loads[priority].computeShare(); actual < expected || priority > 0 && actual > 2*expected {
			t.Errorf("%s got %.3f of the time, expected about %.2f", Priority(priority), actual, expected)
		}
	}
}

func TestLargeRequestsDoNotDelaySmallOnes(t *testing.T) {
	small := &load{priority: Dashboard, requestsPerSecond: 200, sliceCount: 1}
	offerLoads(t, small, &load{priority: Dashboard, requestsPerSecond: 2, sliceCount: 200})
	if small.refusalCount > 0 || small.findPercentile(99) > 20*time.Millisecond {
		t.Errorf("%d small requests were refused, and their p99 is %v", small.refusalCount, small.findPercentile(99))
	}
}

func TestClosedGateHoldsRequestsUntilTheirDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewUnmeteredQueue(1)
		var isOpen atomic.Bool
		q.SetGate(LiveWrite, isOpen.Load)
		var slot Slot
		err := q.Acquire(t.Context(), &slot, new(Account), LiveWrite, time.Now().Add(time.Second))
		if !errors.Is(err, ErrOverloaded) || slot.IsHeld() || !q.IsShedding(LiveWrite) {
			t.Errorf("Acquire at a closed gate returned %v, expected ErrOverloaded and shedding", err)
		}
		time.AfterFunc(time.Second, func() { isOpen.Store(true) })
		if err := q.Acquire(t.Context(), &slot, new(Account), LiveWrite, time.Now().Add(2*time.Second)); err != nil {
			t.Errorf("Acquire at a gate that opens returned %v", err)
		}
		slot.Release()
		requireIdle(t, q)
	})
}

func TestOnlyBlockedHoldersLoseTheirSlotsWithoutLimit(t *testing.T) {
	for mayBlock, expectedCount := range map[bool]int{true: 20, false: 3} {
		synctest.Test(t, func(t *testing.T) {
			q := NewUnmeteredQueue(1)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			slots := make([]Slot, 20)
			acquiredCount := 0
			for index := range slots {
				slots[index].MayBlock = mayBlock
				if q.Acquire(ctx, &slots[index], new(Account), Dashboard, time.Time{}) == nil {
					acquiredCount++
				}
			}
			if acquiredCount != expectedCount {
				t.Errorf("with MayBlock = %v, %d slots were acquired and none released, expected %d", mayBlock, acquiredCount, expectedCount)
			}
			for index := range slots {
				slots[index].Release()
			}
			requireIdle(t, q)
		})
	}
}

func BenchmarkUncontendedSlice(b *testing.B) {
	q := NewQueue(4)
	var slot Slot
	var account Account
	b.ReportAllocs()
	for b.Loop() {
		_ = q.Acquire(context.Background(), &slot, &account, Dashboard, time.Time{})
		slot.Release()
	}
}

func TestQueriesInFlightAreFewOnlyWhileTheCoreIsSaturated(t *testing.T) {
	for utilization, expectedLimit := range map[float64]int{0.5: maxQueriesPerCore, 1: minQueriesPerCore} {
		synctest.Test(t, func(t *testing.T) {
			q := NewUnmeteredQueue(1)
			q.lastSample = loadSample{}
			q.readCPUTime = func() time.Duration { return time.Duration(utilization * float64(q.readClock())) }
			// Each query waits for 100 ms, as if for a distant peer.
			queries := &load{priority: Query, requestsPerSecond: 1000, sliceCount: 1, sliceDuration: 100 * time.Millisecond}
			var requests sync.WaitGroup
			for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
				requests.Go(func() { queries.serveRequest(q, end) })
			}
			requests.Wait()
			if limit := q.SlotCount(Query); limit != expectedLimit || (queries.refusalCount > 0) != (utilization == 1) {
				t.Errorf("at a utilization of %v the limit is %d, expected %d, with %d refusals", utilization, limit, expectedLimit, queries.refusalCount)
			}
			requireIdle(t, q)
		})
	}
}

func TestBackfillLeavesIdleTimeOnlyForOtherWork(t *testing.T) {
	for _, queryRate := range []float64{0.1, 100} {
		backfill := &load{priority: Backfill, requestsPerSecond: 2000, sliceCount: 1, cpuPerSlice: 3 * time.Millisecond}
		queries := &load{priority: Query, requestsPerSecond: queryRate, sliceCount: 1}
		offerLoads(t, backfill, queries)
		utilization := 3 * backfill.computeShare()
		if queries.refusalCount > 0 || queryRate < 1 && utilization < 1 || queryRate > 1 && (utilization < 0.5 || utilization > busyUtilization) {
			t.Errorf("beside %v queries per second, of which %d were refused, backfill used %.2f of the core", queryRate, queries.refusalCount, utilization)
		}
	}
}

// The process uses little of its core, and each query costs the machine 10 ms. Writes are slow once that leaves no idle time.
func TestQueriesAreThrottledOnlyWhileTheyStarveWrites(t *testing.T) {
	for _, test := range []struct {
		name                       string
		querySeconds, kernelShare  float64
		isPeer, hasElection        bool
		minPerSecond, maxPerSecond int
	}{
		{"own queries", 0.01, 0.7, false, false, 25, 65},
		{"queries of peers", 0.01, 0.7, true, false, 25, 65},
		{"slow writes on an idle machine", 0.0001, 0.7, false, true, 199, 200},
		{"other programs fill the machine", 0.00301, 0.2, false, true, 199, 200},
	} {
		synctest.Test(t, func(t *testing.T) {
			q := NewUnmeteredQueue(1)
			q.lastSample = loadSample{}
			q.readCPUTime = func() time.Duration { return q.readClock() / 4 }
			var machine machineTimes
			q.throttle.readMachineTimes = func() machineTimes { return machine }
			var servedCount atomic.Int64
			var requests sync.WaitGroup
			var backlogSeconds float64
			var chargedCount int64
			const step = 5 * time.Millisecond
			for range loadDuration / step {
				requests.Go(func() {
					var slot Slot
					defer slot.Release()
					if test.isPeer && q.AdmitForPeer(Dashboard, 0) == nil ||
						!test.isPeer && q.Admit(Query) == nil && q.Acquire(t.Context(), &slot, new(Account), Query, time.Time{}) == nil {
						servedCount.Add(1)
					}
				})
				time.Sleep(step)
				count := servedCount.Load()
				backlogSeconds += 0.4*step.Seconds() + float64(count-chargedCount)*test.querySeconds
				chargedCount = count
				busySeconds := min(backlogSeconds, step.Seconds())
				backlogSeconds -= busySeconds
				q.mutex.Lock()
				machine = machineTimes{machine.busySeconds + busySeconds, machine.idleSeconds + step.Seconds() - busySeconds, machine.kernelSeconds + test.kernelShare*busySeconds}
				q.mutex.Unlock()
				latency := time.Duration(backlogSeconds * float64(time.Second))
				if test.hasElection {
					latency = time.Second
				}
				q.RecordLiveWrite(latency)
			}
			perSecond := int(servedCount.Load()) / int(loadDuration.Seconds())
			if perSecond < test.minPerSecond || perSecond > test.maxPerSecond || backlogSeconds > 0.3 {
				t.Errorf("%s: %d of 200 queries per second were served, and writes take %.2f s in the end", test.name, perSecond, backlogSeconds)
			}
			requests.Wait()
		})
	}
}

func TestWriteRefusalsAreHeldOnlyWhileTheKernelFillsTheMachine(t *testing.T) {
	for kernelShare, expectedDelay := range map[float64]time.Duration{0.3: 0, 0.7: maxHeldRefusal} {
		synctest.Test(t, func(t *testing.T) {
			q := NewUnmeteredQueue(1)
			q.lastSample = loadSample{}
			q.readCPUTime = func() time.Duration { return q.readClock() / 4 }
			q.throttle.readMachineTimes = func() machineTimes {
				return machineTimes{busySeconds: q.readClock().Seconds(), kernelSeconds: kernelShare * q.readClock().Seconds()}
			}
			time.Sleep(machineInterval)
			q.StartShedding(LiveWrite)
			start := time.Now()
			q.PaceWriteRefusal(start)
			if delay := time.Since(start); delay != expectedDelay {
				t.Errorf("with %v of the time in the kernel, a refusal took %v, expected %v", kernelShare, delay, expectedDelay)
			}
		})
	}
}
