// Package resources divides a node's cores and memory among its queries.
package resources

import (
	"fmt"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// Budget holds the cores and the memory of a node's queries. That is the memory of the results that they retain, such as groups and label sets, and their buffers.
type Budget struct {
	Queue *admission.Queue
	Limits
	Node        *memory.Budget
	LimitBytes  int64
	BufferBytes atomic.Int64
	// SubscriberBytes is the part of BufferBytes that subscriptions to the change feed hold between their rounds.
	SubscriberBytes atomic.Int64
	// WaitingBytes is the part of BufferBytes whose queries wait for LongQueries.
	WaitingBytes atomic.Int64
	QueryCount   atomic.Int64 // Those that the node coordinates or executes for its peers.
	// LongWorkerBytes is the moving average of the buffers of a worker that reads a long range.
	LongWorkerBytes atomic.Int64
}

// NewBudget returns the share of queries in node and in queue.
func NewBudget(queue *admission.Queue, node *memory.Budget) *Budget {
	b := &Budget{Queue: queue, Node: node, LimitBytes: node.LimitBytes(memory.Queries)}
	b.LongWorkerBytes.Store(initialLongWorkerBytes)
	b.createLimits()
	return b
}

// ReadUsedBytes returns what results must reckon with. Buffers count only up to a quarter of the limit,
// so that a lone query can always have its half, beside the partial groups of its workers.
func (b *Budget) ReadUsedBytes() int64 {
	return b.Node.UsedBytes(memory.Queries) - max(0, b.BufferBytes.Load()-b.LimitBytes/4)
}

// GetLargeLimitBytes returns the limit for all but small results. Those get the last eighth, so that a dashboard works beside large queries.
func (b *Budget) GetLargeLimitBytes() int64 { return b.LimitBytes - b.LimitBytes/8 }

// AddBytes records growth or shrinkage, and returns the used bytes.
func (b *Budget) AddBytes(growthBytes int64) int64 {
	b.Node.ForceCharge(memory.Queries, growthBytes)
	return b.ReadUsedBytes()
}

// Reservation is one query's share of a Budget, at most half of it.
type Reservation struct {
	Budget *Budget
	Bytes  int64
}

// smallResultBytes is the size up to which a reservation may use the part of the budget above GetLargeLimitBytes.
const smallResultBytes = 256 << 10

// Grow records an allocation, and reports whether it is past a limit.
func (r *Reservation) Grow(bytes int) error {
	if bytes == 0 {
		return nil
	}
	r.Bytes += int64(bytes)
	isSmall := r.Bytes <= smallResultBytes
	switch usedBytes, limitBytes := r.Budget.AddBytes(int64(bytes)), r.Budget.LimitBytes; {
	case !isSmall && r.Bytes > limitBytes/2:
		return fmt.Errorf("%w: the result needs more than the memory limit of %d bytes per query; use a longer step, a shorter range or fewer groups, or raise --memory-limit",
			plan.ErrLimit, limitBytes/2)
	case usedBytes > limitBytes || !isSmall && usedBytes > r.Budget.GetLargeLimitBytes():
		return fmt.Errorf("%w: the memory limit of %d bytes for all queries of a node is reached", plan.ErrOverloaded, limitBytes)
	}
	return nil
}

func (r *Reservation) Release() {
	r.Budget.Node.Release(memory.Queries, r.Bytes)
	r.Bytes = 0
}
