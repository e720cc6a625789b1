package ingest

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
)

// offerRetriedLoad runs clientCount clients for duration. Each sends its next request or its retry after about 10 ms.
func offerRetriedLoad(writer *Writer, clientCount int, duration time.Duration) (acknowledgedCount, failureCount int64) {
	var acknowledged, failures atomic.Int64
	var clients sync.WaitGroup
	body, end := formatModelBody(fmt.Sprint(" ", time.Now().UnixNano()), listTurbines()...), time.Now().Add(duration)
	for index := range clientCount {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(uint64(index), 0))
			time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
			for ; time.Now().Before(end); time.Sleep(time.Duration(5+random.IntN(10)) * time.Millisecond) {
				if writer.WriteLines(newRequestWithID("batch", body)) == nil {
					acknowledged.Add(1)
				} else {
					failures.Add(1)
				}
			}
		})
	}
	clients.Wait()
	return acknowledged.Load(), failures.Load()
}

// The queue holds about half of the clients, and each other one needs a refusal per maxRefusalDelay. Quick refusals cause over 7,000.
func TestRetryingClientsAreRefusedAsRarelyAsTheTimeoutAllows(t *testing.T) {
	runModel(t, 25*time.Millisecond, func(t *testing.T, writer *Writer, _ *queueEngine) {
		acknowledgedCount, failureCount := offerRetriedLoad(writer, 600, 12*time.Second)
		if acknowledgedCount < 2600 || failureCount > 3000 {
			t.Errorf("%d requests were acknowledged and %d failed, expected at least 2600 and at most 3000", acknowledgedCount, failureCount)
		}
	})
}

func TestSmallWritesOvertakeALongQueue(t *testing.T) {
	runModel(t, 25*time.Millisecond, func(t *testing.T, writer *Writer, _ *queueEngine) {
		var overload sync.WaitGroup
		overload.Go(func() { offerRetriedLoad(writer, 1000, 9*time.Second) })
		time.Sleep(5 * time.Second)
		result := offerLoad(writer, "m,turbine=a v=1\n", 20, 3*time.Second)
		overload.Wait()
		requireAllAcknowledged(t, result)
		if len(result.acknowledged) == 0 {
			t.FailNow()
		}
		if median := result.acknowledged[len(result.acknowledged)/2]; median > time.Second {
			t.Errorf("the median small write took %v, expected only its commit", median)
		}
	})
}

func TestRefusalsAreHeldWhileRetriesAreExpected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy := newRefusalPolicy(1)
		requireRefusals := func(stage string, count int, isWindowShedding, expectsHeld bool) {
			t.Helper()
			for index := range count {
				if isHeld := policy.recordRefusal(isWindowShedding); isHeld != expectsHeld {
					t.Fatalf("%s, refusal %d: isHeld = %v, expected %v", stage, index, isHeld, expectsHeld)
				}
			}
		}
		policy.recordRetryEvidence()
		requireRefusals("one failed shard", 6, false, false)
		requireRefusals("an overload by clients that retry", 1000, true, true)
		requireRefusals("backfill during that overload", 1, false, true)
		time.Sleep(overloadEndDelay)
		requireRefusals("an overload without evidence", refusalBurstPerCore-6, true, false)
		for range 3 {
			requireRefusals("more refusals than permits", 1, true, true)
			policy.recordStartedWrite()
			time.Sleep(maxRefusalDelay)
		}
		time.Sleep(overloadEndDelay)
		requireRefusals("the next overload", 3*refusalsPerWrite, true, false)
	})
}

func TestHeldRefusalCountsTheTokenCheck(t *testing.T) {
	runModel(t, 0, func(t *testing.T, writer *Writer, engine *queueEngine) {
		writer.flow.refusals.recordRetryEvidence()
		engine.pendingBytes.Add(1 << 30)
		request := newRequest("m,turbine=a v=1")
		request.AccessDelay = time.Second
		start := time.Now()
		err := writer.WriteLines(request)
		if elapsed := request.AccessDelay + time.Since(start); err == nil || elapsed != maxRefusalDelay {
			t.Errorf("the error is %v after %v, expected a refusal after %v", err, elapsed, maxRefusalDelay)
		}
	})
}

func TestHeldRefusalLeavesTimeForTheSchedulingDelay(t *testing.T) {
	for _, schedulingDelay := range []time.Duration{500 * time.Millisecond, 10 * time.Second} {
		runModel(t, 0, func(t *testing.T, writer *Writer, _ *queueEngine) {
			measureHold := func() time.Duration {
				writer.flow.refusals.recordRetryEvidence()
				writer.flow.window.StartShedding(admission.LiveWrite)
				start := time.Now()
				writer.flow.paceRefusal(start)
				return time.Since(start)
			}
			time.AfterFunc(time.Second, func() { writer.flow.refusals.recordSchedulingDelay(schedulingDelay) })
			maxHold := max(maxQueueDelay, maxRefusalDelay-2*schedulingDelay)
			if hold := measureHold(); hold < maxQueueDelay || hold > maxHold {
				t.Errorf("with a scheduling delay of %v the refusal was held for %v, expected %v to %v", schedulingDelay, hold, maxQueueDelay, maxHold)
			}
			time.Sleep(overloadEndDelay)
			if hold := measureHold(); hold != maxRefusalDelay {
				t.Errorf("after a scheduling delay of %v has ended, the refusal was held for %v, expected %v", schedulingDelay, hold, maxRefusalDelay)
			}
		})
	}
}
