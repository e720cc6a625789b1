package ingest

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestWriteRefusalsAreHeldOnlyWhileMostCommitsAreSlow(t *testing.T) {
	for slowInterval, expectedDelay := range map[int]time.Duration{4: 0, 1: maxRefusalDelay} {
		runModel(t, 0, func(t *testing.T, writer *Writer, engine *queueEngine) {
			for index := range 100 {
				engine.latency = 200 * time.Millisecond
				if index%slowInterval == 0 {
					engine.latency = time.Second
				}
				if err := writer.WriteLines(newRequest("m,turbine=a v=1")); err != nil {
					t.Fatal(err)
				}
			}
			start := time.Now()
			writer.flow.paceRefusal(start)
			if delay := time.Since(start); delay != expectedDelay {
				t.Errorf("with one slow commit in %d, a refusal took %v, expected %v", slowInterval, delay, expectedDelay)
			}
		})
	}
}

func TestRefusalsOfWritesKeepPaceWithStartedWrites(t *testing.T) {
	runModel(t, 0, func(t *testing.T, writer *Writer, _ *queueEngine) {
		burstCount := refusalBurstPerCore * writer.flow.queue.CoreCount()
		var answeredCount atomic.Int64
		var refusals sync.WaitGroup
		start := time.Now()
		for range 2 * burstCount {
			refusals.Go(func() {
				writer.flow.paceRefusal(start)
				answeredCount.Add(1)
			})
		}
		for writeCount := range 3 {
			synctest.Wait()
			if actual, expected := int(answeredCount.Load()), burstCount+writeCount; actual != expected {
				t.Errorf("%d refusals were answered after %d writes, expected %d", actual, writeCount, expected)
			}
			if err := writer.WriteLines(newRequest("m,turbine=a v=1")); err != nil {
				t.Fatal(err)
			}
		}
		refusals.Wait()
		if elapsed := time.Since(start); elapsed != maxRefusalDelay {
			t.Errorf("the last refusal took %v, expected %v", elapsed, maxRefusalDelay)
		}
	})
}

func TestWriteThatItsClientAbandonedInTheQueueIsNotSubmitted(t *testing.T) {
	for _, isAbandoned := range []bool{false, true} {
		runModel(t, 0, func(t *testing.T, writer *Writer, engine *queueEngine) {
			engine.pendingBytes.Add(1 << 30)
			time.AfterFunc(time.Second, func() { engine.pendingBytes.Add(-1 << 30) })
			request := newRequest("m,turbine=a v=1")
			request.IsAbandoned = func() bool { return isAbandoned }
			err := writer.WriteLines(request)
			if isSubmitted := !engine.busyUntil.IsZero(); isSubmitted == isAbandoned || errors.Is(err, errAbandoned) != isAbandoned {
				t.Errorf("with isAbandoned = %v, the error is %v and isSubmitted = %v", isAbandoned, err, isSubmitted)
			}
		})
	}
}
