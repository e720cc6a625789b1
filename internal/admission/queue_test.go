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
	// afterSlices is the request's work outside its slices.
	afterSlices func()
	// roundTrip is the distance of the peers, which is part of afterSlices.
	roundTrip time.Duration

	mutex        sync.Mutex
	latencies    []time.Duration // Of the requests that finished while the load was offered.
	refusalCount int
}

const loadDuration = 20 * time.Second

// testNode is a queue for one core, with the limit on queries in flight that package resources defines.
type testNode struct {
	*Queue
	queries *Resource
}

func newTestNode() *testNode {
	q := NewQueue(1)
	return &testNode{q, q.NewResource(Options{
		Limit: 128, Lease: 200 * time.Millisecond, MaxDelay: 2 * time.Second, OverloadDelay: 50 * time.Millisecond, IsAdaptive: true, IsPaced: true,
		HasRoom: func(Priority) bool {
			_, waiterCount := q.Cores.CountSlots(Dashboard)
			return waiterCount <= 4
		},
	})}
}

func (l *load) serveRequest(q *testNode, end time.Time) {
	start := time.Now()
	var slot, querySlot Slot
	ticket := Ticket{Priority: l.priority}
	var err error
	if l.priority == Dashboard {
		err = q.queries.Admit(context.Background(), &Ticket{Priority: Dashboard}, &querySlot)
	} else if q.Cores.Refuses(l.priority) {
		err = ErrOverloaded
	}
	for index := 0; index < l.sliceCount && err == nil; index++ {
		err = q.Cores.Acquire(context.Background(), &ticket, &slot, time.Time{})
		time.Sleep(cmp.Or(l.sliceDuration, time.Millisecond))
		slot.Release()
	}
	if err == nil && l.afterSlices != nil {
		// The runtime orders the goroutines of one instant at random. A few microseconds, different for each request, separate them.
		offset := time.Duration(start.UnixNano()%9973) + time.Duration(l.priority) + 1
		time.Sleep(offset)
		l.afterSlices()
		time.Sleep(offset)
	}
	querySlot.Release()
	if err == nil && l.priority == LiveWrite {
		q.RecordLiveWrite(time.Since(start), 0)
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
func offerLoads(t *testing.T, loads ...*load) { offerLoadsFor(t, loadDuration, loads...) }

func offerLoadsFor(t *testing.T, duration time.Duration, loads ...*load) {
	synctest.Test(t, func(t *testing.T) {
		q := newTestNode()
		q.MeasureRoundTrip = func() time.Duration { return loads[0].roundTrip }
		end := time.Now().Add(duration)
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
		requireIdle(t, q.Queue)
	})
	for _, current := range loads {
		slices.Sort(current.latencies)
	}
}

func requireIdle(t *testing.T, q *Queue) {
	t.Helper()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, resource := range q.resources {
		for priority := range priorityCount {
			if heldCount, waiterCount := resource.CountSlots(priority); heldCount != 0 || waiterCount != 0 || resource.LoadHeldBytes(priority) != 0 {
				t.Errorf("an idle queue has %d holders of %d bytes and %d waiters of priority %s", heldCount, resource.LoadHeldBytes(priority), waiterCount, priority)
			}
		}
	}
	if q.overdueCount != 0 {
		t.Errorf("an idle queue has %d overdue slots", q.overdueCount)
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
	for priority := range priorityCount {
		loads = append(loads, &load{priority: priority, requestsPerSecond: 2000, sliceCount: 1})
	}
	offerLoads(t, loads...)
	for priority, expected := range []float64{0.95, 0.1, 0.05, 0.2, 0.05} {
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
		q := NewQueue(1)
		var isOpen atomic.Bool
		gate := q.NewResource(Options{HasRoom: func(Priority) bool { return isOpen.Load() }})
		var slot Slot
		err := gate.Acquire(t.Context(), new(Ticket), &slot, time.Now().Add(time.Second))
		if !errors.Is(err, ErrOverloaded) || slot.IsHeld() || !gate.IsShedding(LiveWrite) {
			t.Errorf("Acquire at a closed gate returned %v, expected ErrOverloaded and shedding", err)
		}
		time.AfterFunc(time.Second, func() { isOpen.Store(true) })
		if err := gate.Acquire(t.Context(), new(Ticket), &slot, time.Now().Add(2*time.Second)); err != nil {
			t.Errorf("Acquire at a gate that opens returned %v", err)
		}
		slot.Release()
		requireIdle(t, q)
	})
}

func TestOnlyBlockedHoldersLoseTheirSlotsWithoutLimit(t *testing.T) {
	for mayBlock, expectedCount := range map[bool]int{true: 20, false: 3} {
		synctest.Test(t, func(t *testing.T) {
			q := NewQueue(1)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			slots := make([]Slot, 20)
			acquiredCount := 0
			for index := range slots {
				slots[index].MayBlock = mayBlock
				if q.Cores.Acquire(ctx, &Ticket{Priority: Dashboard}, &slots[index], time.Time{}) == nil {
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
	ticket := Ticket{Priority: Dashboard}
	b.ReportAllocs()
	for b.Loop() {
		_ = q.Cores.Acquire(context.Background(), &ticket, &slot, time.Time{})
		slot.Release()
	}
}

// bottleneck is a resource outside the slices that serves in order of arrival, such as a network link.
type bottleneck struct {
	mutex  sync.Mutex
	freeAt time.Time
}

// newUse returns a function that occupies the resource for serviceTime, and then waits for propagationTime.
func (b *bottleneck) newUse(serviceTime, propagationTime time.Duration) func() {
	return func() {
		b.mutex.Lock()
		b.freeAt = time.Now().Add(max(time.Until(b.freeAt), 0) + serviceTime)
		wait := time.Until(b.freeAt)
		b.mutex.Unlock()
		time.Sleep(wait + propagationTime)
	}
}

func TestQueriesAreLimitedByABottleneckOutsideTheirSlices(t *testing.T) {
	for propagationTime, minServedPercent := range map[time.Duration]int{0: 95, 50 * time.Millisecond: 85} {
		var link bottleneck
		writes := &load{priority: LiveWrite, requestsPerSecond: 100, roundTrip: propagationTime, afterSlices: link.newUse(4*time.Millisecond, propagationTime)}
		queries := &load{priority: Dashboard, requestsPerSecond: 1200, afterSlices: link.newUse(5*time.Millisecond, propagationTime)}
		offerLoads(t, writes, queries)
		capacity := int(0.6 * loadDuration.Seconds() / 0.005)
		if writes.refusalCount > 0 || writes.findPercentile(99) > propagationTime+100*time.Millisecond || len(queries.latencies) < capacity*minServedPercent/100 {
			t.Errorf("with a propagation time of %v, %d writes were refused, their p99 is %v, and %d of %d possible queries were served",
				propagationTime, writes.refusalCount, writes.findPercentile(99), len(queries.latencies), capacity)
		}
	}
}

func TestQueriesThatOnlyWaitAreNotRefused(t *testing.T) {
	for name, wait := range map[string]func(){
		"distant peers": func() { time.Sleep(100 * time.Millisecond) },
		"an election every 5 s": func() {
			time.Sleep(max(time.Millisecond, time.Second-time.Duration(time.Now().UnixNano())%(5*time.Second)))
		},
	} {
		queries := &load{priority: Dashboard, requestsPerSecond: 500, sliceCount: 1, afterSlices: wait}
		if name == "distant peers" {
			queries.roundTrip = 100 * time.Millisecond
		}
		slowWrites := &load{priority: LiveWrite, requestsPerSecond: 100, afterSlices: func() {
			wait()
			time.Sleep(200 * time.Millisecond)
		}}
		offerLoads(t, queries, slowWrites)
		if queries.refusalCount > 0 {
			t.Errorf("%s: %d queries were refused", name, queries.refusalCount)
		}
	}
}

func TestSlowWritesThrottleQueriesOnlyIfThoseAreSlowToo(t *testing.T) {
	for queryLatency, isThrottled := range map[time.Duration]bool{time.Millisecond: false, 30 * time.Millisecond: true} {
		queries := &load{priority: Dashboard, requestsPerSecond: 20, afterSlices: func() { time.Sleep(queryLatency) }}
		offerLoads(t, queries, &load{priority: LiveWrite, requestsPerSecond: 50, afterSlices: func() { time.Sleep(time.Second) }})
		if (len(queries.latencies) < 150) != isThrottled || (queries.refusalCount > 0) != isThrottled {
			t.Errorf("%d queries of %v were served and %d refused, expected throttling = %v", len(queries.latencies), queryLatency, queries.refusalCount, isThrottled)
		}
	}
}

func TestBackfillSlowsOnlyWhileItDelaysLiveRequests(t *testing.T) {
	for _, live := range []*load{{priority: LiveWrite, requestsPerSecond: 200}, {priority: Dashboard, requestsPerSecond: 200}, {priority: Scan, requestsPerSecond: 200}} {
		var link bottleneck
		live.afterSlices = link.newUse(time.Millisecond, 0)
		backfill := &load{priority: Backfill, requestsPerSecond: 2000, sliceCount: 1, afterSlices: link.newUse(3*time.Millisecond, 0)}
		if live.priority == Scan {
			backfill.afterSlices = nil
		}
		offerLoads(t, backfill, live)
		minShare := 0.15 // The link has room for 0.27.
		if live.priority == Scan {
			minShare = 0.95
		}
		if live.refusalCount > 0 || live.findPercentile(75) > 50*time.Millisecond || backfill.computeShare() < minShare {
			t.Errorf("beside %s, with %d refusals and a third quartile of %v, backfill got %.2f of the time",
				live.priority, live.refusalCount, live.findPercentile(75), backfill.computeShare())
		}
	}
}

func TestJobYieldsToQueriesAndKeepsItsGuarantee(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(1)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		var queries sync.WaitGroup
		for range 4 {
			queries.Go(func() {
				var slot Slot
				for ctx.Err() == nil && q.Cores.Acquire(ctx, &Ticket{Priority: Dashboard}, &slot, time.Time{}) == nil {
					time.Sleep(time.Millisecond)
					slot.Release()
				}
			})
		}
		jobCtx, endJob := q.BeginJob(ctx, Maintenance)
		stepCount := 0
		for ; Yield(jobCtx) == nil; stepCount++ {
			time.Sleep(time.Millisecond)
		}
		endJob()
		queries.Wait()
		if stepCount < 450 || stepCount > 550 {
			t.Errorf("the job computed for %d of 2000 ms, expected a quarter", stepCount)
		}
		requireIdle(t, q)
	})
}

func TestOnlyALongStandingQueueIsShed(t *testing.T) {
	for clientCount, isShed := range map[int]bool{200: false, 1000: true} {
		synctest.Test(t, func(t *testing.T) {
			q := newTestNode()
			queries := &load{priority: Dashboard, sliceCount: 1}
			end := time.Now().Add(5 * time.Second)
			var clients sync.WaitGroup
			for range clientCount {
				clients.Go(func() {
					for ; time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
						queries.serveRequest(q, end)
					}
				})
			}
			clients.Wait()
			if (queries.refusalCount > 0) != isShed {
				t.Errorf("%d clients in a closed loop had %d refusals, expected some = %v", clientCount, queries.refusalCount, isShed)
			}
		})
	}
}

func TestBusyCoresKeepFewQueriesInFlightAfterASlowStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newTestNode()
		start := time.Now()
		end := start.Add(5 * time.Second)
		queries := &load{priority: Dashboard, sliceCount: 1, afterSlices: func() { time.Sleep(max(time.Millisecond, time.Second-time.Since(start))) }}
		var requests sync.WaitGroup
		for ; time.Now().Before(end); time.Sleep(200 * time.Microsecond) {
			requests.Go(func() { queries.serveRequest(q, end) })
		}
		if heldCount, _ := q.queries.CountSlots(Dashboard); heldCount > 16 {
			t.Errorf("%d queries are in flight, expected at most 16", heldCount)
		}
		requests.Wait()
	})
}

// A node with a small share of a machine has one query in flight at most, so only the pauses between them can protect its writes.
func TestWritesKeepTheirGoodputIfOneQueryInFlightIsTooMany(t *testing.T) {
	var machine bottleneck
	writes := &load{priority: LiveWrite, requestsPerSecond: 20, afterSlices: machine.newUse(25*time.Millisecond, 0)}
	// The cost of a query lingers after its answer, as its traffic does on a network or its work on other nodes.
	queries := &load{priority: Dashboard, requestsPerSecond: 20, afterSlices: func() {
		machine.newUse(60*time.Millisecond, -time.Hour)()
		time.Sleep(60 * time.Millisecond)
	}}
	offerLoads(t, writes, queries)
	if writes.findPercentile(90) > time.Second || len(queries.latencies) < 40 {
		t.Errorf("the writes have a p90 of %v beside %d queries, expected at most 1 s and at least 40", writes.findPercentile(90), len(queries.latencies))
	}
}

func TestResourceServesByPriorityAndThenByArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := NewQueue(1)
		var freeCount atomic.Int64
		var resource *Resource
		resource = q.NewResource(Options{HasRoom: func(Priority) bool {
			return resource.LoadHeldBytes(LiveWrite)+resource.LoadHeldBytes(Scan) < freeCount.Load()
		}})
		slots := [4]Slot{{SizeBytes: 1}, {SizeBytes: 1}, {SizeBytes: 1}, {SizeBytes: 1}}
		granted := make(chan int, len(slots))
		for index, priority := range []Priority{Scan, Scan, LiveWrite, LiveWrite} {
			go func() {
				if resource.Acquire(t.Context(), &Ticket{Priority: priority}, &slots[index], time.Time{}) == nil {
					granted <- index
				}
			}()
			time.Sleep(time.Millisecond)
		}
		for _, expected := range []int{2, 3, 0, 1} {
			freeCount.Add(1)
			start := time.Now()
			q.Wake()
			if actual := <-granted; actual != expected || time.Since(start) != 0 {
				t.Errorf("request %d got a slot after %v, expected %d at once", actual, time.Since(start), expected)
			}
		}
		for index := range slots {
			slots[index].Release()
		}
		requireIdle(t, q)
	})
}

func TestPreemptedSlicesKeepTheirCores(t *testing.T) {
	for busyCount, expectedWait := range map[int]time.Duration{2: sendLeaseDuration, 20: starvedLeaseDuration} {
		synctest.Test(t, func(t *testing.T) {
			q := NewQueue(1)
			q.CountBusyGoroutines = func() int { return busyCount }
			start := time.Now()
			for range 2 {
				slot := Slot{MayBlock: true}
				if err := q.Cores.Acquire(t.Context(), &Ticket{Priority: Dashboard}, &slot, time.Time{}); err != nil {
					t.Fatal(err)
				}
				defer slot.Release()
			}
			if actual := time.Since(start); actual != expectedWait {
				t.Errorf("with %d busy goroutines the second slice waited for %v, expected %v", busyCount, actual, expectedWait)
			}
		})
	}
}

func TestLastingOverloadDoesNotBecomeTheBaseline(t *testing.T) {
	var link bottleneck
	writes := &load{priority: LiveWrite, requestsPerSecond: 50, afterSlices: link.newUse(2*time.Millisecond, 0)}
	queries := &load{priority: Dashboard, requestsPerSecond: 300, afterSlices: link.newUse(5*time.Millisecond, 0)}
	offerLoadsFor(t, 10*time.Minute, writes, queries)
	if actual, capacity := writes.findPercentile(75), 0.9*600/0.005; actual > 100*time.Millisecond || float64(len(queries.latencies)) < 0.85*capacity {
		t.Errorf("the third quartile of the writes is %v beside %d of %.0f possible queries, expected at most 100 ms and at least 85%%", actual, len(queries.latencies), capacity)
	}
}
