package exec

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

// PinCheckInterval is how often a long execution looks for flushed memtables that its snapshots keep in memory.
const PinCheckInterval = 250 * time.Millisecond

// pinnedMemtables charges each flushed memtable that queries still hold to their memory budget, once.
type pinnedMemtables struct {
	mutex        sync.Mutex
	holderCounts map[store.FlushedMemtable]int
}

// exchangePins releases one list of memtables and acquires another. It returns the budget's used bytes.
func (x *Executor) exchangePins(released, acquired []store.FlushedMemtable) int64 {
	pinned := &x.pinned
	pinned.mutex.Lock()
	defer pinned.mutex.Unlock()
	if pinned.holderCounts == nil {
		pinned.holderCounts = map[store.FlushedMemtable]int{}
	}
	var addedBytes int64
	for _, table := range acquired {
		pinned.holderCounts[table]++
		if pinned.holderCounts[table] == 1 {
			addedBytes += table.SizeBytes
		}
	}
	for _, table := range released {
		pinned.holderCounts[table]--
		if pinned.holderCounts[table] == 0 {
			delete(pinned.holderCounts, table)
			addedBytes -= table.SizeBytes
		}
	}
	return x.budget.AddBytes(addedBytes)
}

type interruptionKey struct{}

// WithInterruption returns a context whose queries call interrupt if they have been canceled, but a blocked write
// of their answer keeps flushed memtables in memory. interrupt must make that write fail, and must not block.
func WithInterruption(ctx context.Context, interrupt func()) context.Context {
	return context.WithValue(ctx, interruptionKey{}, interrupt)
}

// pinWatch is the state of an execution's periodic checkPins.
type pinWatch struct {
	timer *time.Timer // Nil until the execution turns out to be long.
	held  []store.FlushedMemtable
}

func (e *execution) startPinWatch() {
	e.taskMutex.Lock()
	defer e.taskMutex.Unlock()
	if e.pins.timer == nil {
		e.pins.timer = runqueue.AfterFunc(PinCheckInterval, e.checkPins)
	}
}

// stopPinWatch requires taskMutex.
func (e *execution) stopPinWatch() {
	if e.pins.timer != nil {
		e.pins.timer.Stop()
		e.executor.exchangePins(e.pins.held, nil)
		e.pins = pinWatch{}
	}
}

// checkPins moves the shards that no worker has begun to newer snapshots.
// It charges the rest to the budget, and cancels the query if that is exhausted.
func (e *execution) checkPins() {
	e.taskMutex.Lock()
	defer e.taskMutex.Unlock()
	if e.pins.timer == nil {
		return
	}
	var held []store.FlushedMemtable
	for index := range e.tasks {
		task := &e.tasks[index]
		if task.snapshot == nil {
			continue
		}
		previousCount := len(held)
		held = task.snapshot.AppendFlushedMemtables(held)
		if len(held) > previousCount && index >= e.nextTask && task.renewSnapshot() {
			held = held[:previousCount]
		}
	}
	usedBytes := e.executor.exchangePins(e.pins.held, held)
	limitBytes := e.executor.budget.LimitBytes
	e.pins.held = held
	// After a failure of the replica, in contrast, the coordinator continues the answer.
	if cause := context.Cause(e.ctx); len(held) > 0 && (errors.Is(cause, plan.ErrOverloaded) || errors.Is(cause, plan.ErrTimeout)) {
		if interrupt, ok := e.ctx.Value(interruptionKey{}).(func()); ok {
			interrupt()
		}
	}
	if len(held) > 0 && usedBytes > e.executor.budget.GetLargeLimitBytes() {
		e.cancel(fmt.Errorf("%w: the memory limit of %d bytes for all queries of a node is reached, and this one holds %d flushed memtables",
			plan.ErrOverloaded, limitBytes, len(held)))
	}
	e.pins.timer.Reset(PinCheckInterval)
}
