package engine

import (
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

// blockingWrite is one call of Engine.Write.
type blockingWrite struct {
	replica.Write
	engine *Engine
	// finished receives a value once the Host no longer refers to the write.
	finished chan struct{}
}

var blockingWrites = sync.Pool{New: func() any {
	write := &blockingWrite{finished: make(chan struct{}, 1)}
	write.Done = func() { write.engine.finishedWrites = append(write.engine.finishedWrites, write) }
	return write
}}

// Write blocks until every part has an outcome, or until deadline. It does not retain the commands.
func (e *Engine) Write(parts []replica.Part, deadline time.Time, isBackfill bool) {
	write := blockingWrites.Get().(*blockingWrite)
	write.engine = e
	write.Parts = parts
	write.IsBackfill = isBackfill
	write.Deadline = max(e.clock.convertTime(deadline), 1)
	// The bytes count while the write waits for the mutex, too.
	sizeBytes := int64(write.SizeBytes())
	e.startedWriteBytes.Add(sizeBytes)
	isStarted := e.update(func() { e.host.AddWrite(&write.Write, e.clock.now()) })
	if isStarted {
		<-write.finished
	} else {
		e.startedWriteBytes.Add(-sizeBytes)
		for i := range parts {
			parts[i].Outcome = replica.Rejected
			parts[i].Reason = replica.ErrStopped.Error()
		}
	}
	write.Reset()
	write.engine = nil
	blockingWrites.Put(write)
}

// reportFinishedWrites runs after the Host's input has ended, because the callers reuse their memory.
func (e *Engine) reportFinishedWrites() {
	e.finishedWriteBytes.Store(e.host.FinishedWriteBytes())
	if len(e.finishedWrites) == 0 {
		return
	}
	runqueue.KeepLocal(func() {
		for _, write := range e.finishedWrites {
			write.finished <- struct{}{}
		}
	})
	clear(e.finishedWrites)
	e.finishedWrites = e.finishedWrites[:0]
}

// PendingWriteBytes returns the size of the commands that were passed to Write and have no outcome yet. It takes no lock.
func (e *Engine) PendingWriteBytes() int64 {
	finishedBytes := e.finishedWriteBytes.Load()
	return e.startedWriteBytes.Load() - finishedBytes
}

// LoadStalls returns the shards that answer no write, and their part of PendingWriteBytes. It takes no lock.
func (e *Engine) LoadStalls() replica.Stalls { return e.host.LoadStalls() }
