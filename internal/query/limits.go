package query

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// memoryBudget is the memory of a node's queries: the results that they retain, such as groups and label sets, and their buffers.
type memoryBudget struct {
	node        *memory.Budget
	limitBytes  int64
	bufferBytes atomic.Int64
	queryCount  atomic.Int64 // Those that the node coordinates or executes for its peers.
	// longWorkerBytes is the moving average of the buffers of a worker that reads a long range.
	longWorkerBytes atomic.Int64
}

// readUsedBytes returns what results must reckon with. Buffers count only up to 3/8 of the limit, so a lone query can always have its half.
func (b *memoryBudget) readUsedBytes() int64 {
	return b.node.UsedBytes(memory.Queries) - max(0, b.bufferBytes.Load()-b.limitBytes*3/8)
}

// getLargeLimitBytes returns the limit for all but small results. Those get the last eighth, so that a dashboard works beside large queries.
func (b *memoryBudget) getLargeLimitBytes() int64 { return b.limitBytes - b.limitBytes/8 }

// addBytes records growth or shrinkage, and returns the used bytes.
func (b *memoryBudget) addBytes(growthBytes int64) int64 {
	b.node.ForceCharge(memory.Queries, growthBytes)
	return b.readUsedBytes()
}

// reservation is one query's share of a memoryBudget, at most half of it.
type reservation struct {
	budget *memoryBudget
	bytes  int64
}

// smallResultBytes is the size up to which a reservation may use the part of the budget above getLargeLimitBytes.
const smallResultBytes = 256 << 10

// grow records an allocation, and reports whether it is past a limit.
func (r *reservation) grow(bytes int) error {
	if bytes == 0 {
		return nil
	}
	r.bytes += int64(bytes)
	isSmall := r.bytes <= smallResultBytes
	switch usedBytes, limitBytes := r.budget.addBytes(int64(bytes)), r.budget.limitBytes; {
	case !isSmall && r.bytes > limitBytes/2:
		return fmt.Errorf("%w: the result needs more than the memory limit of %d bytes per query; use a longer step, a shorter range or fewer groups, or raise --memory-limit",
			ErrLimit, limitBytes/2)
	case usedBytes > limitBytes || !isSmall && usedBytes > r.budget.getLargeLimitBytes():
		return fmt.Errorf("%w: the memory limit of %d bytes for all queries of a node is reached", ErrOverloaded, limitBytes)
	}
	return nil
}

// growIfSpare records an optional allocation, and reports whether it did. Such allocations leave three quarters of the budget to others.
func (r *reservation) growIfSpare(bytes int) bool {
	if r.budget.readUsedBytes()+int64(bytes) > r.budget.limitBytes/4 {
		return false
	}
	r.bytes += int64(bytes)
	r.budget.node.ForceCharge(memory.Queries, int64(bytes))
	return true
}

func (r *reservation) release() {
	if r.bytes == 0 {
		return
	}
	r.budget.node.Release(memory.Queries, r.bytes)
	r.bytes = 0
}

// Reservation accounts for a result that the caller of a Service retains. It is safe for concurrent use.
type Reservation struct {
	mutex       sync.Mutex
	reservation reservation
}

// NewReservation returns an empty share of the memory for queries. The caller must release it.
func (s *Service) NewReservation() *Reservation {
	return &Reservation{reservation: reservation{budget: &s.memory}}
}

// QueryMemoryBytes returns the most memory that one query may retain.
func (s *Service) QueryMemoryBytes() int64 { return s.memory.limitBytes / 2 }

// Grow records an allocation, and returns ErrLimit or ErrOverloaded if it is past a limit.
func (r *Reservation) Grow(bytes int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.reservation.grow(bytes)
}

// Release returns all recorded bytes.
func (r *Reservation) Release() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reservation.release()
}
