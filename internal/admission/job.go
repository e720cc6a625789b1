package admission

import (
	"context"
	"time"
)

// job is the state of one call of BeginJob.
type job struct {
	queue  *Queue
	slot   Slot
	ticket Ticket
}

type jobKey struct{}

// BeginJob returns a context for background work of priority, such as a merge or an export. One goroutine passes it to Yield
// about every SliceDuration, and then calls end. With a nil Queue, Yield never waits.
func (q *Queue) BeginJob(ctx context.Context, priority Priority) (jobCtx context.Context, end func()) {
	if q == nil {
		return ctx, func() {}
	}
	current := &job{queue: q, slot: Slot{MayBlock: true}, ticket: Ticket{Priority: priority}}
	return context.WithValue(ctx, jobKey{}, current), current.slot.Release
}

// Yield returns the error of ctx. With a context of BeginJob it first lets higher priorities compute, once per slice.
func Yield(ctx context.Context) error {
	current, isJob := ctx.Value(jobKey{}).(*job)
	if isJob && (!current.slot.IsHeld() || current.slot.Elapsed() >= SliceDuration) {
		current.slot.Release()
		_ = current.queue.Cores.Acquire(ctx, &current.ticket, &current.slot, time.Time{}) // It fails only when ctx ends.
	}
	return ctx.Err()
}
