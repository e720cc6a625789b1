package query

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// lightBudget is how long a query computes on a node before it is heavy.
	lightBudget = 10 * time.Millisecond
	// sliceDuration is how long a goroutine computes before the next one takes its slot.
	sliceDuration = 2 * time.Millisecond
	// leaseDuration is how long a goroutine that blocks, on a disk or a client, keeps its slot.
	leaseDuration = 10 * time.Millisecond
)

// scheduler shares cores among a node's queries in round-robin slices, so that
// writes never queue behind many runnable queries. No cost is estimated: a query
// is heavy once it has computed for lightBudget.
type scheduler struct {
	slots      chan struct{} // Every query needs one: three quarters of the cores.
	heavySlots chan struct{} // A heavy query needs one of these first: half of the cores.
	// isSingleCore makes heavy queries idle between slices, since no core is left over.
	isSingleCore bool
}

func newScheduler() *scheduler {
	coreCount := runtime.GOMAXPROCS(0)
	return &scheduler{
		slots: make(chan struct{}, max(1, coreCount*3/4)), heavySlots: make(chan struct{}, max(1, coreCount/2)),
		isSingleCore: coreCount == 1,
	}
}

// account is the computing time of one query on one node.
type account struct {
	scheduler *scheduler
	elapsed   atomic.Int64
}

// pacer charges the time of one goroutine to an account. The goroutine computes
// between resume and pause, and never waits for another query or node there:
// waiting with a slot could deadlock two queries across two nodes.
type pacer struct {
	account    *account
	sliceStart time.Time // Zero while paused.
	// isVisitor marks a goroutine that may block on a client. Its lease also covers the heavy slot.
	isVisitor             bool
	lease                 *time.Timer
	hasSlot, hasHeavySlot atomic.Bool
}

func (p *pacer) resume(ctx context.Context) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	shared, isHeavy := p.account.scheduler, time.Duration(p.account.elapsed.Load()) > lightBudget
	if isHeavy && !acquireSlot(ctx, shared.heavySlots) {
		return context.Cause(ctx)
	}
	hasSlot := acquireSlot(ctx, shared.slots)
	p.hasHeavySlot.Store(isHeavy)
	p.hasSlot.Store(hasSlot)
	if !hasSlot {
		p.releaseSlots(true)
		return context.Cause(ctx)
	}
	if p.sliceStart = time.Now(); p.lease == nil {
		p.lease = time.AfterFunc(leaseDuration, func() { p.releaseSlots(p.isVisitor) })
	} else {
		p.lease.Reset(leaseDuration)
	}
	return nil
}

func acquireSlot(ctx context.Context, slots chan<- struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (p *pacer) pause() {
	if p.sliceStart.IsZero() {
		return
	}
	elapsed := time.Since(p.sliceStart)
	p.account.elapsed.Add(int64(elapsed))
	p.sliceStart = time.Time{}
	p.lease.Stop()
	p.releaseSlots(false)
	if p.account.scheduler.isSingleCore && p.hasHeavySlot.Load() && elapsed >= sliceDuration {
		time.Sleep(sliceDuration / 2) // The runtime polls the network promptly only when it is idle.
	}
	p.releaseSlots(true)
}

func (p *pacer) releaseSlots(includesHeavy bool) {
	if p.hasSlot.Swap(false) {
		<-p.account.scheduler.slots
	}
	if includesHeavy && p.hasHeavySlot.Swap(false) {
		<-p.account.scheduler.heavySlots
	}
}

// runPaced runs work as one slice.
func (p *pacer) runPaced(ctx context.Context, work func() error) error {
	if err := p.resume(ctx); err != nil {
		return err
	}
	defer p.pause()
	return work()
}
