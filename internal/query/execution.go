package query

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

const (
	// confirmationTimeout bounds the wait for a read confirmation, which a cut-off leader never gets.
	confirmationTimeout = 750 * time.Millisecond
	// parallelThreshold is how long an execution runs on one goroutine.
	parallelThreshold = 2 * time.Millisecond
	// latestParallelThreshold replaces it for latest readings, which take longer to format, on one goroutine, than to read.
	latestParallelThreshold = 20 * time.Millisecond
	maxWorkers              = 8
)

// header is the first part of a node's answer.
type header struct {
	refusedShards []topology.ShardID // The node does not answer for these.
	reason        string             // Why it refused the first of them.
	seriesCount   int                // The matching series of the other shards.
	// refuted lists the conditions that do not hold. If there is one, no page follows.
	refuted []directory.Condition
}

// resultSink receives a node's answer: one header, then pages. Calls never overlap.
type resultSink interface {
	writeHeader(header) error
	writePage(page []byte, unfinished bool) error
	// markPart makes the part with the results of shards current: the following pages belong to it or, if isComplete,
	// no further one does. The pages of an answer without marks form one part. No mark follows an unfinished page.
	markPart(shards []topology.ShardID, isComplete bool) error
}

// seriesLock is one producer's hold on a shared output. A producer keeps it
// from page to page while a series is unfinished.
type seriesLock struct {
	semaphore chan struct{} // Has capacity 1.
	isHeld    bool
}

// lock returns the cause of ctx if that has ended, whether or not it has got the lock.
func (l *seriesLock) lock(ctx context.Context) error {
	if !l.isHeld {
		select {
		case l.semaphore <- struct{}{}:
			l.isHeld = true
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return nil
}

func (l *seriesLock) unlock() {
	if l.isHeld {
		l.isHeld = false
		<-l.semaphore
	}
}

// shardTask is the work on one shard.
type shardTask struct {
	shard      topology.ShardID
	snapshot   *store.Snapshot
	selections []catalog.Selection // Nil if countSeries did not retain them.
	version    catalogVersion      // Of selections.
}

// execution runs a plan on the local replicas of some shards.
type execution struct {
	service     *Service
	plan        *plan
	account     *account
	sink        resultSink
	ctx         context.Context
	cancel      context.CancelCauseFunc
	seriesCount int // Of all tasks, once the header is known.

	// taskMutex guards nextTask, the tasks from that index on, and pins.
	taskMutex sync.Mutex
	tasks     []shardTask
	nextTask  int
	pins      pinWatch

	// marksParts means that each shard is a part of the answer.
	marksParts      bool
	outputSemaphore chan struct{} // Guards sink and markedTask; see seriesLock.
	markedTask      *shardTask    // Its shard is the current part.

	hasHelpers atomic.Bool
	helpers    sync.WaitGroup
}

// readShards returns the local replicas' snapshots.
func (s *Service) readShards(ctx context.Context, assigned assignment) []replica.ReadResult {
	if assigned.confirmed != nil {
		return assigned.confirmed
	}
	if assigned.linearizable {
		if results := s.config.Engine.ReadWithPeers(ctx, assigned.shards); results != nil {
			return results
		}
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	return s.config.Engine.Read(ctx, assigned.shards, assigned.linearizable)
}

func (s *Service) execute(ctx context.Context, p *plan, assigned assignment, usage *account, sink resultSink) error {
	results := s.readShards(ctx, assigned)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	e := &execution{service: s, plan: p, account: usage, sink: sink, ctx: ctx, cancel: cancel, tasks: make([]shardTask, 0, len(results))}
	e.marksParts, e.outputSemaphore = len(assigned.shards) > 1 && p.separatesShards(), make(chan struct{}, 1)
	defer e.releaseSnapshots()
	var answer header
	for index, result := range results {
		if result.Err == nil {
			e.tasks = append(e.tasks, shardTask{shard: assigned.shards[index], snapshot: result.Snapshot})
			continue
		}
		answer.refusedShards = append(answer.refusedShards, assigned.shards[index])
		if answer.reason == "" {
			answer.reason = result.Err.Error()
		}
	}
	if refuted := checkConditions(assigned, results); len(refuted) > 0 {
		return sink.writeHeader(header{refuted: refuted})
	}
	list := selectionListPool.Get().(*selectionList)
	defer list.release()
	first := newWorker(ctx, e)
	var err error
	answer.seriesCount, err = e.countSeries(first, list)
	if err != nil {
		return err
	}
	e.seriesCount = answer.seriesCount
	// A refusal before the header reaches the client as a status, not as an aborted answer.
	defer first.buffers.release()
	if len(e.tasks) > 0 {
		if err = first.reserveBuffers(); err != nil {
			return err
		}
	}
	if err = sink.writeHeader(answer); err != nil {
		return err
	}
	_ = first.run() // A worker's error is the cause of ctx.
	e.helpers.Wait()
	if err = context.Cause(ctx); errors.Is(err, store.ErrSplitsRollup) {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return err
}

func (p *plan) checkSeriesCount(count int) error {
	if count > p.MaxSeries {
		return fmt.Errorf("%w: the selectors match more than max_series = %d series", ErrLimit, p.MaxSeries)
	}
	return nil
}

// takeTask returns a shard that no worker has processed, or nil.
func (e *execution) takeTask() *shardTask {
	e.taskMutex.Lock()
	defer e.taskMutex.Unlock()
	if e.nextTask == len(e.tasks) {
		return nil
	}
	task := &e.tasks[e.nextTask]
	e.nextTask++
	if task.snapshot.IsOutdated() {
		task.renewSnapshot()
	}
	return task
}

// renewSnapshot moves a task that has not begun to the shard's current state, and reports whether it could.
// That is linearizable, because the new snapshot is taken during the query.
func (t *shardTask) renewSnapshot() bool {
	renewed := t.snapshot.Renew()
	if renewed == nil {
		return false
	}
	t.snapshot = renewed
	if readCatalogVersion(renewed) != t.version {
		t.selections = nil
	}
	return true
}

// releaseTask recycles the task's readers for the next shard, and drops its memtables.
func (e *execution) releaseTask(task *shardTask) {
	e.taskMutex.Lock()
	defer e.taskMutex.Unlock()
	task.snapshot.Release()
	task.snapshot = nil
	task.selections = nil
}

func (e *execution) releaseSnapshots() {
	e.taskMutex.Lock()
	defer e.taskMutex.Unlock()
	for _, task := range e.tasks {
		if task.snapshot != nil {
			task.snapshot.Release()
		}
	}
	e.tasks = nil
	e.nextTask = 0
	e.stopPinWatch()
}

// startHelpers adds workers for the remaining shards, once. Each is expected to need workerBytes.
func (e *execution) startHelpers(ctx context.Context, workerBytes int64) {
	affordableCount := e.service.memory.countAffordableWorkers(workerBytes)
	if affordableCount <= 0 || e.hasHelpers.Swap(true) {
		return
	}
	e.taskMutex.Lock()
	defer e.taskMutex.Unlock()
	for range min(len(e.tasks)-e.nextTask, e.account.queue.SlotCount(admission.Scan)-1, maxWorkers-1, affordableCount) {
		e.helpers.Go(func() { _ = newWorker(ctx, e).run() }) // A worker's error is the cause of ctx.
	}
}

// reportPanic confines a defect to its query, which would otherwise stop every node that it reaches.
func reportPanic(recovered any) error {
	slog.Error("query panicked", "panic", recovered, "stack", string(debug.Stack()))
	return fmt.Errorf("query panicked: %v", recovered)
}

// RecoverPanic must be deferred. It turns a panic of a query's goroutine, which would end the process, into *err.
func RecoverPanic(err *error) {
	if recovered := recover(); recovered != nil {
		*err = reportPanic(recovered)
	}
}
