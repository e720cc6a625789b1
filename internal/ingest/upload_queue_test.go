package ingest

import (
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// blockWindow fills the write window for a second, and queues one request behind it.
func blockWindow(t *testing.T, writer *Writer, pendingBytes *atomic.Int64, requests *sync.WaitGroup) {
	pendingBytes.Add(1 << 30)
	time.AfterFunc(time.Second, func() { pendingBytes.Add(-1 << 30) })
	requests.Go(func() { requireNoError(t, writer.WriteLines(newRequest("m,turbine=a v=1"))) })
	synctest.Wait()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Error(err)
	}
}

func TestQueuedWritesHoldNoMemory(t *testing.T) {
	runModel(t, 0, func(t *testing.T, writer *Writer, engine *queueEngine) {
		var requests sync.WaitGroup
		blockWindow(t, writer, &engine.pendingBytes, &requests)
		usedBytes := writer.flow.memory.UsedBytes(memory.Writes)
		for range 50 {
			requests.Go(func() { requireNoError(t, writer.WriteLines(newRequest(formatModelBody("", "a")))) })
		}
		synctest.Wait()
		if actual := writer.flow.memory.UsedBytes(memory.Writes) - usedBytes; actual != 0 {
			t.Errorf("50 queued requests hold %d bytes, expected 0", actual)
		}
		requests.Wait()
	})
}

// delayedReader blocks for delay in its first Read.
type delayedReader struct {
	io.Reader
	delay time.Duration
}

func (r *delayedReader) Read(dst []byte) (int, error) {
	time.Sleep(r.delay)
	r.delay = 0
	return r.Reader.Read(dst)
}

func TestSlowUploadsDoNotKeepTheWindowIdle(t *testing.T) {
	runModel(t, 0, func(t *testing.T, writer *Writer, engine *queueEngine) {
		var requests sync.WaitGroup
		blockWindow(t, writer, &engine.pendingBytes, &requests)
		for index := range 200 { // Together they count for several windows.
			request := newRequest(formatModelBody("", "a"))
			request.Body = &delayedReader{request.Body, 5*time.Second + time.Duration(index)*10*time.Millisecond}
			requests.Go(func() { requireNoError(t, writer.WriteLines(request)) })
		}
		time.Sleep(time.Millisecond)
		start := time.Now()
		requireWritten(t, writer, newRequest("m,turbine=a v=1"))
		if elapsed := time.Since(start); elapsed > 1200*time.Millisecond {
			t.Errorf("a write behind slow uploads took %v, expected little more than the 1 s for which the window was full", elapsed)
		}
		requests.Wait()
	})
}

func TestCachedWritesPrecedeUncachedOnesWhileClientsRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := &ingesttest.Engine{}
		config := Config{ShardCount: 1, ShardKey: "turbine", Engine: engine, Queue: admission.NewQueue(1), Memory: newTestBudget(64 << 20)}
		requireWritten(t, NewWriter(config), newRequest(formatTurbineLines(10, 1, 1)))
		writer := NewWriter(config)
		requireWritten(t, writer, newRequest("m,turbine=a v=1"))
		writer.flow.waitingRefusalCount.Add(1)

		var requests sync.WaitGroup
		var uncachedCount atomic.Int64
		for line := range strings.Lines(formatTurbineLines(10, 2, time.Now().UnixNano())) {
			request := newRequest(line + "#" + strings.Repeat(" ", headBytes))
			request.Body = io.MultiReader(io.LimitReader(request.Body, headBytes), &delayedReader{request.Body, 100 * time.Millisecond})
			requests.Go(func() {
				requireNoError(t, writer.WriteLines(request))
				uncachedCount.Add(1)
			})
		}
		time.Sleep(250 * time.Millisecond)
		start := time.Now()
		requireWritten(t, writer, newRequest("m,turbine=a v=2"))
		if elapsed, count := time.Since(start), uncachedCount.Load(); elapsed > 0 || count != 2 {
			t.Errorf("a cached write took %v, after %d uncached ones of 100 ms each; expected no wait, and 2", elapsed, count)
		}
		requests.Wait()
		requireNoMemoryHeld(t, writer)
	})
}

// The body of net/http reports a truncation only once.
func TestTruncatedHeadIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := &ingesttest.Engine{}
		writer := newTestWriter(engine)
		writer.flow.waitingRefusalCount.Add(1)
		request := newRequest("m,turbine=a v=1")
		request.Body = iotest.TimeoutReader(request.Body)
		if err := writer.WriteLines(request); err == nil || classifyError(err, Unknown, "").Class != Rejected || len(engine.Readings()) > 0 {
			t.Errorf("the error is %v and %d readings are stored, expected a refusal and none", err, len(engine.Readings()))
		}
	})
}
