package query

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// maxQueries bounds the queries that a node coordinates, plus those that it executes for its peers.
	maxQueries = 4096
	// maxHeavyQueries bounds the queries of a node that have outrun lightBudget.
	maxHeavyQueries = 128
	// lightBudget is how long a query computes before it moves to the heavy lane.
	lightBudget = 10 * time.Millisecond
	// sliceDuration is how long a heavy query computes before the next one takes its slot.
	sliceDuration = 2 * time.Millisecond
	// leaseDuration is how long a visitor, which may block on its client, keeps a slot.
	leaseDuration = 10 * time.Millisecond
)

// heavyLane limits long queries to half of the cores, in round-robin slices.
// No cost is estimated: a query is heavy once it has computed for lightBudget.
type heavyLane struct {
	slots      chan struct{}
	queryCount atomic.Int64
}

func newHeavyLane() *heavyLane {
	return &heavyLane{slots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))}
}

// account is the computing time of one query on one node.
type account struct {
	lane    *heavyLane
	elapsed atomic.Int64
	isHeavy atomic.Bool
}

func (a *account) close() {
	if a.isHeavy.Load() {
		a.lane.queryCount.Add(-1)
	}
}

// pacer charges the time of one goroutine to an account. The goroutine computes
// between resume and pause, and never waits for another query or node there:
// waiting with a slot could deadlock two queries across two nodes.
type pacer struct {
	account    *account
	sliceStart time.Time // Zero while paused.
	hasSlot    atomic.Bool
}

func (p *pacer) resume(ctx context.Context) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if lane := p.account.lane; time.Duration(p.account.elapsed.Load()) > lightBudget {
		if !p.account.isHeavy.Swap(true) && lane.queryCount.Add(1) > maxHeavyQueries {
			return fmt.Errorf("%w: the limit of %d heavy queries per node is reached", ErrOverloaded, maxHeavyQueries)
		}
		select {
		case lane.slots <- struct{}{}:
			p.hasSlot.Store(true)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	p.sliceStart = time.Now()
	return nil
}

func (p *pacer) pause() {
	if p.sliceStart.IsZero() {
		return
	}
	elapsed := time.Since(p.sliceStart)
	p.account.elapsed.Add(int64(elapsed))
	p.sliceStart = time.Time{}
	if p.hasSlot.Load() && runtime.GOMAXPROCS(0) == 1 {
		// Half of one core: the scheduler polls the network promptly only when it is idle.
		time.Sleep(min(elapsed, sliceDuration) / 2)
	}
	p.releaseSlot()
}

func (p *pacer) releaseSlot() {
	if p.hasSlot.Swap(false) {
		<-p.account.lane.slots
	}
}

// runLeased paces work that may block. Its slot is taken away after leaseDuration.
func (p *pacer) runLeased(ctx context.Context, work func() error) error {
	if err := p.resume(ctx); err != nil {
		return err
	}
	defer p.pause()
	if p.hasSlot.Load() {
		defer time.AfterFunc(leaseDuration, p.releaseSlot).Stop()
	}
	return work()
}

// memoryBudget bounds what a node's queries retain: groups and label sets. Streaming buffers have fixed sizes.
type memoryBudget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// reservation is one query's share of a memoryBudget, at most half of it.
type reservation struct {
	budget *memoryBudget
	bytes  int64
}

// unreservedBytes is what a reservation may hold while the budget is exhausted, so that small queries always run.
const unreservedBytes = 256 << 10

// grow records an allocation, and reports whether it is past a limit.
func (r *reservation) grow(bytes int) error {
	if bytes == 0 {
		return nil
	}
	r.bytes += int64(bytes)
	switch usedBytes, limitBytes := r.budget.usedBytes.Add(int64(bytes)), r.budget.limitBytes; {
	case r.bytes <= unreservedBytes:
		return nil
	case r.bytes > limitBytes/2:
		return fmt.Errorf("%w: the result needs more than the memory limit of %d bytes per query; use a longer step, a shorter range or fewer groups, or raise --memory-limit",
			ErrLimit, limitBytes/2)
	case usedBytes > limitBytes:
		return fmt.Errorf("%w: the memory limit of %d bytes for all queries of a node is reached", ErrOverloaded, limitBytes)
	}
	return nil
}

func (r *reservation) release() {
	r.budget.usedBytes.Add(-r.bytes)
	r.bytes = 0
}
