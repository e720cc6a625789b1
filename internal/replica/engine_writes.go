package replica

import (
	"sync"
	"time"
)

// callerWrite is one call of Engine.Write.
type callerWrite struct {
	Write
	deadline  time.Time
	sizeBytes int
	// isCombinable is the result of canCombine. combined is set if the parts travel in that write instead of this one.
	isCombinable bool
	combined     *combinedWrite
	// remainingCount is the number of parts in combined without an outcome.
	remainingCount int
	// finished receives a value once the Host no longer refers to the write.
	finished chan struct{}
	timer    *time.Timer
}

var callerWrites = sync.Pool{New: func() any {
	return &callerWrite{finished: make(chan struct{}, 1), timer: time.NewTimer(time.Hour)}
}}

// Write blocks until every part has an outcome, or until deadline. It does not retain the commands.
func (e *Engine) Write(parts []Part, deadline time.Time, isBackfill bool) {
	if wasCombined := e.writeParts(parts, deadline, isBackfill, !isBackfill); !wasCombined {
		return
	}
	// These refusals may be due to the rows of another write. They appended nothing, so the parts go again, alone.
	var retries []Part
	var indexes []int
	for i := range parts {
		if outcome := parts[i].Outcome; outcome == Expired || outcome == Invalid || outcome == SeriesLimit {
			retries, indexes = append(retries, parts[i]), append(indexes, i)
		}
	}
	if len(retries) > 0 {
		e.writeParts(retries, deadline, isBackfill, false)
		for i, index := range indexes {
			parts[index] = retries[i]
		}
	}
}

func (e *Engine) writeParts(parts []Part, deadline time.Time, isBackfill, mayCombine bool) (wasCombined bool) {
	write := callerWrites.Get().(*callerWrite)
	defer func() {
		clear(write.attempts)
		write.Write, write.combined = Write{attempts: write.attempts[:0]}, nil
		callerWrites.Put(write)
	}()
	write.Parts, write.IsBackfill, write.deadline, write.sizeBytes = parts, isBackfill, deadline, 0
	write.Done = func() { e.finishedWrites = append(e.finishedWrites, write) }
	for i := range parts {
		write.sizeBytes += len(parts[i].Command)
	}
	write.isCombinable = mayCombine && canCombine(parts, write.sizeBytes)
	// The bytes count while the write waits for the mutex, too.
	e.pendingWriteBytes.Add(int64(write.sizeBytes))
	if !e.update(func() { e.holdWrite(write) }) {
		e.pendingWriteBytes.Add(-int64(write.sizeBytes))
		for i := range parts {
			parts[i].Outcome, parts[i].Reason = Rejected, ErrStopped.Error()
		}
		return false
	}
	write.timer.Reset(time.Until(deadline))
	defer write.timer.Stop()
	select {
	case <-write.finished:
	case <-write.timer.C:
		e.update(func() { e.cancelWrite(write) })
		<-write.finished
	}
	return write.combined != nil
}

func (e *Engine) cancelWrite(write *callerWrite) {
	e.startHeldWrites()
	switch {
	case write.combined == nil:
		e.host.CancelWrite(&write.Write)
	case write.remainingCount > 0: // Otherwise write.combined may serve another wave by now.
		e.host.CancelWrite(&write.combined.Write)
	}
}

// reportFinishedWrites runs after the Host's input has ended, because the callers reuse their memory.
func (e *Engine) reportFinishedWrites() {
	if finished := &e.host.router.finishedBytes; *finished != 0 {
		e.pendingWriteBytes.Add(-*finished)
		*finished = 0
	}
	for _, write := range e.finishedWrites {
		write.finished <- struct{}{}
	}
	clear(e.finishedWrites)
	e.finishedWrites = e.finishedWrites[:0]
	e.combiner.recycleFinished()
}

// PendingWriteBytes returns the size of the commands that were passed to Write and have no outcome yet. It takes no lock.
func (e *Engine) PendingWriteBytes() int64 { return e.pendingWriteBytes.Load() }
