// Package exec runs a plan on the replicas of one node, and writes the result as pages.
package exec

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/cache"
)

const (
	// confirmationTimeout bounds the wait of a leader whose followers answer, but late. A cut-off leader steps down sooner, which ends its reads.
	confirmationTimeout = 3 * time.Second
	// parallelThreshold is how long an execution runs on one goroutine.
	parallelThreshold = 2 * time.Millisecond
	// latestParallelThreshold replaces it for latest readings, which take longer to format, on one goroutine, than to read.
	latestParallelThreshold = 20 * time.Millisecond
	maxWorkers              = 8
)

// Replicas is the part of engine.Engine that takes snapshots of the node's replicas.
type Replicas interface {
	Read(ctx context.Context, shards []topology.ShardID, linearizable bool) []replica.ReadResult
	ReadWithPeers(ctx context.Context, shards []topology.ShardID) []replica.ReadResult
}

// Executor runs plans on the replicas of one node. It is safe for concurrent use.
type Executor struct {
	// Tests may change these fields before a query.
	SessionLease, MemtableRetention time.Duration

	held       sessionTable
	replicas   Replicas
	budget     *resources.Budget
	pinned     pinnedMemtables
	results    *resultCache
	selections *selectionCache

	feedSelections *cache.Cache[selectionKey, *feedSelections]
	feedMemtables  feedMemtables
}

// NewExecutor returns an Executor whose caches are part of the memory of the node that budget belongs to.
func NewExecutor(replicas Replicas, budget *resources.Budget) *Executor {
	const partitionCount = 16
	return &Executor{
		SessionLease: plan.SessionLease, held: sessionTable{sessions: map[uint64]*heldSession{}},
		replicas: replicas, budget: budget, results: cache.New[resultKey, *shardResult](budget.Node, partitionCount),
		selections:        cache.New[selectionKey, cachedSelections](budget.Node, partitionCount),
		MemtableRetention: defaultMemtableRetention, feedMemtables: feedMemtables{budget: budget},
		feedSelections: cache.New[selectionKey, *feedSelections](budget.Node, partitionCount),
	}
}

// shardTask is the work on one shard.
type shardTask struct {
	shard      topology.ShardID
	snapshot   *store.Snapshot
	selections []catalog.Selection // Nil if countSeries did not retain them. They must not be modified.
	version    catalogVersion      // Of selections.
	isHeld     bool                // The snapshot is that of a session, so no other may replace it.
	// index and term are those of the replica at the task's first snapshot.
	index topology.LogIndex
	term  topology.Term
}

// execution runs a plan on the local replicas of some shards.
type execution struct {
	executor    *Executor
	plan        *plan.Plan
	account     *resources.Account
	sink        pages.Sink
	ctx         context.Context
	cancel      context.CancelCauseFunc
	seriesCount int // Of all tasks, once the header is known.
	// encodedSelectors identifies the plan's selectors in caches.
	encodedSelectors string

	// taskMutex guards nextTask, the tasks from that index on, and pins.
	taskMutex sync.Mutex
	tasks     []shardTask
	nextTask  int
	pins      pinWatch

	// marksParts means that each shard is a part of the answer.
	marksParts      bool
	outputSemaphore chan struct{} // Guards sink and markedTask; see pages.SeriesLock.
	markedTask      *shardTask    // Its shard is the current part.

	hasHelpers atomic.Bool
	helpers    sync.WaitGroup
}

// readShards returns the local replicas' snapshots.
func (x *Executor) readShards(ctx context.Context, assigned plan.Assignment) []replica.ReadResult {
	if assigned.Confirmed != nil {
		return assigned.Confirmed
	}
	if assigned.Linearizable {
		if results := x.replicas.ReadWithPeers(ctx, assigned.Shards); results != nil {
			return results
		}
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	return x.replicas.Read(ctx, assigned.Shards, assigned.Linearizable)
}

// Execute passes the result of p on the assigned shards to sink, and charges usage.
func (x *Executor) Execute(ctx context.Context, p *plan.Plan, assigned plan.Assignment, usage *resources.Account, sink pages.Sink) error {
	var results []replica.ReadResult
	if p.Session.ID != 0 {
		results = x.readSessionShards(ctx, p, assigned)
	} else {
		results = x.readShards(ctx, assigned)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	e := &execution{executor: x, plan: p, account: usage, sink: sink, ctx: ctx, cancel: cancel, tasks: make([]shardTask, 0, len(results))}
	e.marksParts, e.outputSemaphore = len(assigned.Shards) > 1 && p.SeparatesShards(), make(chan struct{}, 1)
	e.encodedSelectors = string(plan.AppendSelectors(make([]byte, 0, 128), p.Selectors))
	defer e.releaseSnapshots()
	var answer pages.Header
	for index, result := range results {
		if result.Err == nil {
			e.tasks = append(e.tasks, shardTask{shard: assigned.Shards[index], snapshot: result.Snapshot, isHeld: p.Session.ID != 0, index: result.Index, term: result.Term})
			continue
		}
		answer.RefusedShards = append(answer.RefusedShards, assigned.Shards[index])
		if answer.Reason == "" {
			answer.Reason = result.Err.Error()
		}
	}
	if refuted := checkConditions(assigned, results); len(refuted) > 0 {
		return sink.WriteHeader(pages.Header{Refuted: refuted})
	}
	list := selectionListPool.Get().(*selectionList)
	defer list.release()
	first := newWorker(ctx, e)
	var err error
	answer.SeriesCount, err = e.countSeries(first, list)
	if err != nil {
		return err
	}
	e.seriesCount = answer.SeriesCount
	// A refusal before the header reaches the client as a status, not as an aborted answer.
	defer first.buffers.Release()
	if len(e.tasks) > 0 {
		if err = first.reserveBuffers(); err != nil {
			return err
		}
	}
	if err = sink.WriteHeader(answer); err != nil {
		return err
	}
	_ = first.run() // A worker's error is the cause of ctx.
	e.helpers.Wait()
	if err = context.Cause(ctx); errors.Is(err, store.ErrSplitsRollup) {
		return fmt.Errorf("%w: %w", plan.ErrInvalid, err)
	}
	return err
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
	if t.isHeld {
		return false
	}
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
	affordableCount := e.executor.budget.CountAffordableWorkers(workerBytes)
	if affordableCount <= 0 || e.hasHelpers.Swap(true) {
		return
	}
	e.taskMutex.Lock()
	defer e.taskMutex.Unlock()
	for range min(len(e.tasks)-e.nextTask, e.executor.budget.Queue.Cores.MaxSlotCount(admission.Scan)-1, maxWorkers-1, affordableCount) {
		e.helpers.Go(func() { _ = newWorker(ctx, e).run() }) // A worker's error is the cause of ctx.
	}
}

// checkConditions returns the conditions of assigned that results refute.
func checkConditions(assigned plan.Assignment, results []replica.ReadResult) (refuted []directory.Condition) {
	for _, condition := range assigned.Conditions {
		for index, shard := range assigned.Shards {
			if !condition.AppliesTo(shard) || results[index].Err != nil {
				continue
			}
			if failed, ok := condition.Check(&results[index]); !ok {
				refuted = append(refuted, failed)
				break
			}
		}
	}
	return refuted
}
