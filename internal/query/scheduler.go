package query

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// lightBudget is how long a query computes on a node before it is heavy.
	lightBudget = 10 * time.Millisecond
	// latestLightBudget replaces it for latest readings: a large farm's live panel must not queue behind scans.
	latestLightBudget = 500 * time.Millisecond
	// shortBudget is how long a query of one shard may use scheduler.shortSlots.
	shortBudget = time.Millisecond
	// sliceDuration is how long a goroutine computes before the next one takes its slot.
	sliceDuration = 2 * time.Millisecond
	// leaseDuration is how long a goroutine that blocks, on a disk or a client, keeps its slot.
	leaseDuration = 10 * time.Millisecond
)

// scheduler shares cores among a node's queries in round-robin slices, so that
// writes never queue behind many runnable queries. No cost is estimated: a query
// is heavy once it has computed for lightBudget.
type scheduler struct {
	slots      *slotPool // Every query needs one: three quarters of the cores.
	heavySlots *slotPool // A heavy query needs one of these first: half of the cores.
	// shortSlots serves the start of a query of one shard while slots is empty, so that it does not wait
	// for the slices and the blocked writes of large answers. It is a quarter of the cores, or slots itself.
	shortSlots *slotPool
	// isSingleCore makes heavy queries idle between slices, since no core is left over.
	isSingleCore bool
}

func newScheduler() *scheduler {
	coreCount := runtime.GOMAXPROCS(0)
	s := &scheduler{slots: newSlotPool(max(1, coreCount*3/4)), heavySlots: newSlotPool(max(1, coreCount/2)), isSingleCore: coreCount == 1}
	if s.shortSlots = s.slots; coreCount >= 4 {
		s.shortSlots = newSlotPool(coreCount / 4)
	}
	return s
}

// slotPool is a fair semaphore whose slots are leased. Expired leases are revoked
// only while a goroutine waits, because arming a timer can wake an idle thread.
type slotPool struct {
	free        chan int       // Indexes of expiries.
	expiries    []atomic.Int64 // Nanoseconds since poolEpoch; 0 while the slot is free.
	waiterCount atomic.Int64
	revoker     *time.Timer
}

// lease is a hold on a slot. The zero value holds none.
type lease struct {
	pool   *slotPool
	index  int
	expiry int64
}

var poolEpoch = time.Now()

func newSlotPool(count int) *slotPool {
	pool := &slotPool{free: make(chan int, count), expiries: make([]atomic.Int64, count)}
	for index := range count {
		pool.free <- index
	}
	pool.revoker = time.AfterFunc(math.MaxInt64, pool.revokeExpired)
	pool.revoker.Stop()
	return pool
}

// acquire returns the zero lease if ctx ends first.
func (p *slotPool) acquire(ctx context.Context, duration time.Duration) (acquired lease) {
	select {
	case acquired.index = <-p.free:
	default:
		if p.waiterCount.Add(1) == 1 {
			p.revoker.Reset(leaseDuration / 2)
		}
		defer p.waiterCount.Add(-1)
		select {
		case acquired.index = <-p.free:
		case <-ctx.Done():
			return lease{}
		}
	}
	// A revoked holder's expiry has passed, so it differs from that of any later holder.
	acquired.pool = p
	acquired.expiry = int64(time.Since(poolEpoch) + duration)
	p.expiries[acquired.index].Store(acquired.expiry)
	return acquired
}

func (l lease) release() {
	if l.expiry != 0 && l.pool.expiries[l.index].CompareAndSwap(l.expiry, 0) {
		l.pool.free <- l.index
	}
}

func (p *slotPool) revokeExpired() {
	for index := range p.expiries {
		if expiry := p.expiries[index].Load(); expiry < int64(time.Since(poolEpoch)) {
			lease{p, index, expiry}.release()
		}
	}
	if p.waiterCount.Load() > 0 {
		p.revoker.Reset(leaseDuration / 2)
	}
}

// account is the computing time of one query on one node.
type account struct {
	scheduler     *scheduler
	budget        time.Duration
	isSingleShard bool
	elapsed       atomic.Int64
}

func (s *scheduler) openAccount(p *plan, shardCount int) *account {
	opened := &account{scheduler: s, budget: lightBudget, isSingleShard: shardCount == 1}
	if p.operation == operationLatest {
		opened.budget = latestLightBudget
	}
	return opened
}

// pacer charges the time of one goroutine to an account. The goroutine computes
// between resume and pause, and never waits for another query or node there:
// waiting with a slot could deadlock two queries across two nodes.
type pacer struct {
	account    *account
	sliceStart time.Time // Zero while paused.
	// isVisitor marks a goroutine that may block on a client. Its lease also covers the heavy slot.
	isVisitor       bool
	slot, heavySlot lease
}

func (p *pacer) resume(ctx context.Context) error {
	shared, elapsed := p.account.scheduler, time.Duration(p.account.elapsed.Load())
	slots := shared.slots
	if p.account.isSingleShard && elapsed < shortBudget && len(slots.free) == 0 {
		slots = shared.shortSlots
	}
	if elapsed > p.account.budget {
		duration := MaxTimeout
		if p.isVisitor {
			duration = leaseDuration
		}
		p.heavySlot = shared.heavySlots.acquire(ctx, duration)
	}
	p.slot, p.sliceStart = slots.acquire(ctx, leaseDuration), time.Now()
	if ctx.Err() != nil {
		p.pause()
		return context.Cause(ctx)
	}
	return nil
}

func (p *pacer) pause() {
	if p.sliceStart.IsZero() {
		return
	}
	shared, elapsed := p.account.scheduler, time.Since(p.sliceStart)
	p.account.elapsed.Add(int64(elapsed))
	p.slot.release()
	if shared.isSingleCore && p.heavySlot.expiry != 0 && elapsed >= sliceDuration {
		time.Sleep(sliceDuration / 2) // The runtime polls the network promptly only when it is idle.
	}
	p.heavySlot.release()
	p.sliceStart, p.slot, p.heavySlot = time.Time{}, lease{}, lease{}
}

// runPaced runs work as one slice.
func (p *pacer) runPaced(ctx context.Context, work func() error) error {
	if err := p.resume(ctx); err != nil {
		return err
	}
	defer p.pause()
	return work()
}
