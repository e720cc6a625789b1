// Package memory accounts for everything on a node that grows with input.
//
// Each Class has a limit of its own, and the limits sum to the node's memory limit, so one class
// never causes a refusal in another. Caches use what the classes leave free, and are evicted when a class grows.
package memory

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/dustin/go-humanize"
)

// Class is a use of memory.
type Class uint8

// The classes.
const (
	Memtables   Class = iota // Log entries and memtables.
	Series                   // What shards keep per series or batch: definitions, batch IDs and tombstones.
	Routes                   // The IDs and shards of the sources that this node receives.
	Writes                   // Write requests in flight.
	Queries                  // Buffers, compiled selectors and results of running queries, also those of peers.
	Connections              // Client connections and their request headers.
	Maintenance              // Buffers of merges, rollups and backups. They are never refused.
	Caches                   // Only Evictors use it, through AddCacheBytes.
	classCount
)

var classNames = [classCount]string{"memtables", "series", "routes", "writes", "queries", "connections", "maintenance", "caches"}

func (c Class) String() string { return classNames[c] }

// classPercents are the limits of the classes. Without Caches they sum to 100.
var classPercents = [classCount]int64{Memtables: 35, Series: 25, Routes: 5, Writes: 15, Queries: 10, Connections: 7, Maintenance: 3, Caches: 20}

// targetPercent is the part of the memory limit up to which caches fill it. The rest is the garbage collector's headroom.
const targetPercent = 70

// ErrExhausted is wrapped by every refusal of a Budget.
var ErrExhausted = errors.New("memory limit reached")

// Budget is the memory of one node. It is safe for concurrent use. A nil Budget has no limits and counts nothing.
type Budget struct {
	targetBytes int64
	limitBytes  [classCount]int64
	usedBytes   [classCount]paddedCounter
	refusals    [classCount]error
	evictors    evictorSet
	// unchargedBytes is the live heap that no class accounts for.
	unchargedBytes atomic.Int64
}

// paddedCounter has a cache line of its own.
type paddedCounter struct {
	atomic.Int64
	_ [56]byte
}

// NewBudget divides limitBytes among the classes.
func NewBudget(limitBytes int64) *Budget { return NewBudgetWithBuffers(limitBytes, limitBytes) }

// NewBudgetWithBuffers is NewBudget, but sizes the classes of buffers and caches as for a limit of bufferBytes.
func NewBudgetWithBuffers(limitBytes, bufferBytes int64) *Budget {
	budget := &Budget{targetBytes: limitBytes / 100 * targetPercent}
	for class := range classCount {
		budget.SetLimitBytes(class, bufferBytes*classPercents[class]/100)
	}
	for _, class := range []Class{Series, Routes, Connections} {
		budget.SetLimitBytes(class, limitBytes*classPercents[class]/100)
	}
	return budget
}

// SetLimitBytes replaces the limit of class. It must precede every other use of the budget.
func (b *Budget) SetLimitBytes(class Class, limitBytes int64) {
	b.limitBytes[class] = limitBytes
	b.refusals[class] = fmt.Errorf("%w: %s may use %s on this node, a share of --memory-limit", ErrExhausted, class, humanize.IBytes(uint64(limitBytes)))
}

// LimitBytes returns the most that Charge grants to class.
func (b *Budget) LimitBytes(class Class) int64 {
	if b == nil {
		return math.MaxInt64
	}
	return b.limitBytes[class]
}

// UsedBytes returns what class holds. After ForceCharge it may exceed LimitBytes.
func (b *Budget) UsedBytes(class Class) int64 {
	if b == nil {
		return 0
	}
	return b.usedBytes[class].Load()
}

// Charge accounts for sizeBytes that the caller is about to allocate. If class would
// exceed its limit, it charges nothing and returns an error that names the limit.
func (b *Budget) Charge(class Class, sizeBytes int64) error {
	if b == nil {
		return nil
	}
	if b.usedBytes[class].Add(sizeBytes) > b.limitBytes[class] && sizeBytes > 0 {
		b.usedBytes[class].Add(-sizeBytes)
		return b.refusals[class]
	}
	b.evictUnlessBusy()
	return nil
}

// ForceCharge accounts for sizeBytes that cannot be refused, such as those of a committed entry.
func (b *Budget) ForceCharge(class Class, sizeBytes int64) {
	if b != nil {
		b.usedBytes[class].Add(sizeBytes)
		b.evictUnlessBusy()
	}
}

// Release returns sizeBytes of an earlier charge.
func (b *Budget) Release(class Class, sizeBytes int64) {
	if b != nil {
		b.usedBytes[class].Add(-sizeBytes)
	}
}

// RecordLiveHeap tells the budget the true size of the heap. Caches then also yield to what its estimates miss.
func (b *Budget) RecordLiveHeap(liveBytes int64) {
	for class := range classCount {
		liveBytes -= b.usedBytes[class].Load()
	}
	b.unchargedBytes.Store(max(0, liveBytes))
	b.evictUnlessBusy()
}

// IsNearlyFull reports whether the heap is past its target even without caches.
func (b *Budget) IsNearlyFull() bool { return b != nil && b.computeFreeBytes() < 0 }

// computeFreeBytes returns what is left for caches.
func (b *Budget) computeFreeBytes() int64 {
	freeBytes := b.targetBytes - b.unchargedBytes.Load()
	for class := range Caches {
		freeBytes -= b.usedBytes[class].Load()
	}
	return freeBytes
}

// Reservation is what one owner has charged to one class. It is not safe for concurrent use. The zero value has no limit.
type Reservation struct {
	budget    *Budget
	class     Class
	sizeBytes int64
}

// NewReservation returns an empty Reservation, which the caller must release.
func (b *Budget) NewReservation(class Class) Reservation { return Reservation{budget: b, class: class} }

// SizeBytes returns what r holds.
func (r *Reservation) SizeBytes() int64 { return r.sizeBytes }

// Grow is Budget.Charge.
func (r *Reservation) Grow(sizeBytes int64) error {
	err := r.budget.Charge(r.class, sizeBytes)
	if err == nil {
		r.sizeBytes += sizeBytes
	}
	return err
}

// Resize makes r hold sizeBytes, also beyond the limit of its class.
func (r *Reservation) Resize(sizeBytes int64) {
	if sizeBytes > r.sizeBytes {
		r.budget.ForceCharge(r.class, sizeBytes-r.sizeBytes)
	} else if sizeBytes < r.sizeBytes {
		r.budget.Release(r.class, r.sizeBytes-sizeBytes)
	}
	r.sizeBytes = sizeBytes
}

// Release returns all that r holds. It may grow again afterward.
func (r *Reservation) Release() { r.Resize(0) }
