package ingest

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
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

// blockableEngine counts pendingBytes as in flight, and answers after latency.
type blockableEngine struct {
	ingesttest.Engine
	pendingBytes atomic.Int64
	latency      time.Duration
}

func (e *blockableEngine) PendingWriteBytes() int64 { return e.pendingBytes.Load() }

func (e *blockableEngine) Write(parts []replica.Part, deadline time.Time, isBackfill bool) {
	time.Sleep(e.latency)
	e.Engine.Write(parts, deadline, isBackfill)
}

func TestUncachedWritesYieldOnlyToABusyWindowWhileClientsRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := &blockableEngine{latency: 25 * time.Millisecond}
		writer := NewWriter(Config{ShardCount: 1, ShardKey: "turbine", Engine: engine, Queue: admission.NewQueue(1), Memory: newTestBudget(64 << 20)})
		requireWritten(t, writer, newRequest("m,turbine=a v=1"))
		writer.flow.waitingRefusalCount.Add(1)
		// measureWrites returns the time that count concurrent writes take.
		measureWrites := func(count int, formatLine func(index int) string) time.Duration {
			var requests sync.WaitGroup
			start := time.Now()
			for index := range count {
				requests.Go(func() { requireNoError(t, writer.WriteLines(newRequest(formatLine(index)))) })
			}
			requests.Wait()
			return time.Since(start)
		}
		if elapsed := measureWrites(20, func(index int) string { return fmt.Sprint("m,turbine=idle", index, " v=1") }); elapsed != 2*engine.latency {
			t.Errorf("20 uncached writes to an idle node took %v, expected one lookup and one commit", elapsed)
		}

		engine.pendingBytes.Store(writer.flow.writeWindow.sizeBytes.Load() * 3 / 4)
		cached := measureWrites(20, func(int) string { return "m,turbine=a v=2" })
		uncached := measureWrites(20, func(index int) string { return fmt.Sprint("m,turbine=busy", index, " v=1") })
		if cached != engine.latency || uncached < 20*engine.latency {
			t.Errorf("beside a busy window, 20 cached writes took %v and 20 uncached ones %v; expected one commit, and one lookup at a time", cached, uncached)
		}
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
