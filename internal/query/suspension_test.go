package query

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/query/fanout"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// slowRouter fails each read after lookupDuration, so that it needs no shard.
type slowRouter struct {
	Router
	lookupDuration time.Duration
}

func (r slowRouter) PlanRead(_ [][]*labels.Matcher, _ bool, beforeWait func()) (directory.ReadPlan, error) {
	beforeWait()
	time.Sleep(r.lookupDuration)
	return directory.ReadPlan{}, context.DeadlineExceeded
}

// countRefusedQueries sends queryCount queries, one per interval, to a node of one core whose writes wait for the directory too.
func countRefusedQueries(t *testing.T, queryCount int, interval, lookupDuration time.Duration) int {
	var refusedCount atomic.Int32
	synctest.Test(t, func(t *testing.T) {
		queue := admission.NewQueue(1)
		service := &Service{budget: resources.NewBudget(queue, memory.NewBudget(64<<20))}
		service.metrics.refusals = prometheus.NewCounter(prometheus.CounterOpts{})
		dispatcher := &fanout.Dispatcher{Config: Config{Router: slowRouter{lookupDuration: lookupDuration}}}
		var queries sync.WaitGroup
		for range queryCount {
			queue.RecordLiveWrite(4*lookupDuration, 0)
			queries.Go(func() {
				ticket, err := service.Admit(t.Context())
				if err != nil {
					refusedCount.Add(1)
					return
				}
				defer ticket.Release()
				_ = dispatcher.VisitShards(ticket.Bind(t.Context()), &plan.Plan{Request: Request{Timeout: time.Hour}}, nil, nil)
			})
			time.Sleep(interval)
		}
		queries.Wait()
		if heldCount, _ := service.budget.Queries.CountSlots(admission.Dashboard); heldCount != 0 || service.suspendedCount.Load() != 0 {
			t.Errorf("%d slots are held and %d suspended, expected none", heldCount, service.suspendedCount.Load())
		}
	})
	return int(refusedCount.Load())
}

func TestSlowDirectoryCausesNoRefusedQuery(t *testing.T) {
	for _, lookupDuration := range []time.Duration{55 * time.Millisecond, 3 * time.Second} {
		if actual := countRefusedQueries(t, 500, 10*time.Millisecond, lookupDuration); actual != 0 {
			t.Errorf("%d queries were refused with lookups of %v, expected 0", actual, lookupDuration)
		}
	}
}

func TestQueriesThatWaitForTheDirectoryAreBounded(t *testing.T) {
	const queryCount = 3 * maxSuspendedQueries
	if actual := queryCount - countRefusedQueries(t, queryCount, time.Millisecond, time.Minute); actual > maxSuspendedQueries*3/2 {
		t.Errorf("%d queries were admitted, expected little more than %d", actual, maxSuspendedQueries)
	}
}

// burstRouter answers all lookups together, once isAnswered is closed.
type burstRouter struct {
	Router
	isAnswered chan struct{}
}

func (r burstRouter) PlanRead(_ [][]*labels.Matcher, _ bool, beforeWait func()) (directory.ReadPlan, error) {
	beforeWait()
	<-r.isAnswered
	return directory.ReadPlan{}, context.DeadlineExceeded
}

// runBurst sends queryCount queries that wait for one lookup, and returns the most slots that were held after it.
func runBurst(t *testing.T, queryCount int, timeout time.Duration) (maxHeldCount int) {
	synctest.Test(t, func(t *testing.T) {
		service := &Service{budget: resources.NewBudget(admission.NewQueue(1), memory.NewBudget(64<<20))}
		router := burstRouter{isAnswered: make(chan struct{})}
		dispatcher := &fanout.Dispatcher{Config: Config{Router: router}}
		var queries sync.WaitGroup
		var mutex sync.Mutex
		for range queryCount {
			queries.Go(func() {
				ticket, err := service.Admit(t.Context())
				if err != nil {
					t.Errorf("Admit returned %v, expected nil", err)
					return
				}
				defer ticket.Release()
				startTime := time.Now()
				_ = dispatcher.VisitShards(ticket.Bind(t.Context()), &plan.Plan{Request: Request{Timeout: timeout}}, nil, nil)
				if elapsed := time.Since(startTime); elapsed > timeout {
					t.Errorf("the query took %v, expected at most its timeout of %v", elapsed, timeout)
				}
				heldCount, _ := service.budget.Queries.CountSlots(admission.Dashboard)
				mutex.Lock()
				maxHeldCount = max(maxHeldCount, heldCount)
				mutex.Unlock()
				time.Sleep(10 * time.Millisecond)
			})
		}
		time.Sleep(100 * time.Millisecond)
		close(router.isAnswered)
		queries.Wait()
		synctest.Wait()
		for _, resource := range []*admission.Resource{service.budget.Queries, service.budget.ResumedQueries} {
			if heldCount, waiterCount := resource.CountSlots(admission.Dashboard); heldCount+waiterCount != 0 || service.suspendedCount.Load() != 0 {
				t.Errorf("%d slots are held, %d awaited and %d suspended, expected none", heldCount, waiterCount, service.suspendedCount.Load())
			}
		}
	})
	return maxHeldCount
}

func TestQueriesResumeWithinTheLimitAfterASharedLookup(t *testing.T) {
	const maxSlotsPerCore = 128
	// The shorter timeouts end during the lookup, and during the wait for a slot.
	for _, timeout := range []time.Duration{time.Hour, 50 * time.Millisecond, 125 * time.Millisecond} {
		if actual := runBurst(t, 900, timeout); actual > maxSlotsPerCore {
			t.Errorf("%d queries with a timeout of %v held a slot at once, expected at most %d", actual, timeout, maxSlotsPerCore)
		}
	}
}

// measureResumedQueries sends 200 queries per second for 10 s to a node of one core. Each waits for the directory, and then
// for its peers, for 60 ms each. It returns the refused queries, and the most slots of ResumedQueries that were held at once.
func measureResumedQueries(t *testing.T, memoryLimitBytes int64, isMemoryInUse bool) (refusedCount, maxHeldCount int) {
	const roundTrip = 60 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		service := &Service{budget: resources.NewBudget(admission.NewQueue(1), memory.NewBudget(memoryLimitBytes))}
		service.metrics.refusals = prometheus.NewCounter(prometheus.CounterOpts{})
		if isMemoryInUse {
			service.budget.AddBytes(service.budget.LimitBytes / 2)
		}
		dispatcher := &fanout.Dispatcher{Config: Config{Router: slowRouter{lookupDuration: roundTrip}}}
		var queries sync.WaitGroup
		var mutex sync.Mutex
		for range 2000 {
			queries.Go(func() {
				ticket, err := service.Admit(t.Context())
				if err == nil {
					defer ticket.Release()
					_ = dispatcher.VisitShards(ticket.Bind(t.Context()), &plan.Plan{Request: Request{Timeout: time.Hour}}, nil, nil)
					time.Sleep(roundTrip)
				}
				heldCount, _ := service.budget.ResumedQueries.CountSlots(admission.Dashboard)
				mutex.Lock()
				defer mutex.Unlock()
				maxHeldCount = max(maxHeldCount, heldCount)
				if err != nil {
					refusedCount++
				}
			})
			time.Sleep(5 * time.Millisecond)
		}
		queries.Wait()
	})
	return refusedCount, maxHeldCount
}

func TestDistantPeersCauseNoRefusalOfResumedQueries(t *testing.T) {
	if actual, _ := measureResumedQueries(t, 512<<20, false); actual != 0 {
		t.Errorf("%d queries were refused, expected 0", actual)
	}
}

func TestFewQueriesResumeWhileMemoryIsScarce(t *testing.T) {
	for memoryLimitBytes, isMemoryInUse := range map[int64]bool{64 << 20: false, 512 << 20: true} {
		if _, actual := measureResumedQueries(t, memoryLimitBytes, isMemoryInUse); actual > 8 {
			t.Errorf("%d resumed queries held a slot at once with a memory limit of %d bytes, expected at most 8", actual, memoryLimitBytes)
		}
	}
}
