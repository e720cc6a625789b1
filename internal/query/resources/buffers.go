package resources

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// Estimates of the buffers of a query's parts. A worker also measures its store.Reader.
const (
	BaseBufferBytes        = 32 << 10
	ExchangeBufferBytes    = 256 << 10 // At each end of a request to another node.
	StreamingBufferBytes   = 1 << 20   // The held pages of a stream, and the output of its coordinator.
	initialLongWorkerBytes = 4 << 20
	AggregatorBytes        = 512 << 10
)

const (
	// minBufferLimitBytes is the least memory in which a few queries can run together.
	minBufferLimitBytes = 24 << 20
	// A query with at most smallBufferBytes may exceed the limit by three quarters, so that scans cannot keep dashboards out.
	smallBufferBytes = 1280 << 10
	// MaxUnrefusedQueries is the number of queries up to which none that has begun is aborted, however large their sources are for the node.
	MaxUnrefusedQueries = 4
)

// BufferCharge is the memory of one part of a query, which one goroutine owns. The owner must release it.
type BufferCharge struct {
	Account   *Account
	SizeBytes int64
	// IsRunning lets the part exceed the limit by half. Aborting it would waste its work, and its answer may have begun.
	IsRunning bool
}

// Resize records the part's current size. It refuses growth beyond the limit, unless this query is what fills it.
func (c *BufferCharge) Resize(sizeBytes int) error {
	growthBytes := int64(sizeBytes) - c.SizeBytes
	if growthBytes == 0 {
		return nil
	}
	c.SizeBytes += growthBytes
	budget := c.Account.Budget
	queryBytes := c.Account.bufferBytes.Add(growthBytes)
	budget.BufferBytes.Add(growthBytes)
	budget.Node.ForceCharge(memory.Queries, growthBytes)
	usedBytes := budget.Node.UsedBytes(memory.Queries)
	limitBytes := max(budget.LimitBytes, minBufferLimitBytes)
	if queryBytes <= smallBufferBytes {
		limitBytes += limitBytes * 3 / 4
	} else if c.IsRunning {
		limitBytes += limitBytes / 2
	}
	if growthBytes < 0 || usedBytes <= limitBytes {
		return nil
	}
	if c.Account.Request != nil {
		queryBytes += c.Account.Request.bufferBytes.Load()
	}
	if usedBytes-queryBytes <= limitBytes/2 {
		return nil
	}
	if c.IsRunning && budget.QueryCount.Load() <= MaxUnrefusedQueries {
		return nil
	}
	return fmt.Errorf("%w: running queries fill their memory limit of %s on a node, a share of --memory-limit", plan.ErrOverloaded, humanize.IBytes(uint64(budget.LimitBytes)))
}

// CheckRequestBytes returns an ErrLimit if the patterns and buffers of one request exceed what all queries may use together.
func (b *Budget) CheckRequestBytes(sizeBytes int64) error {
	if limitBytes := max(b.LimitBytes, minBufferLimitBytes) * 7 / 4; sizeBytes > limitBytes {
		return fmt.Errorf("%w: the request and its regular expressions need %s of memory, expected at most %s, a share of --memory-limit; divide the query, or use plain lists such as a|b|c",
			plan.ErrLimit, humanize.IBytes(uint64(sizeBytes)), humanize.IBytes(uint64(limitBytes)))
	}
	return nil
}

// Grow is resize for a part that has begun its work.
func (c *BufferCharge) Grow(growthBytes int) error {
	c.IsRunning = true
	return c.Resize(int(c.SizeBytes) + growthBytes)
}

func (c *BufferCharge) Release() { _ = c.Resize(0) } // Shrinking never fails.

// AddSubscriberBytes records growth or shrinkage of SubscriberBytes, also if it returns an error. Subscriptions never
// end by themselves, so they get only half of the memory that would stop long queries from starting.
func (b *Budget) AddSubscriberBytes(growthBytes int64) error {
	limitBytes := max(b.LimitBytes, minBufferLimitBytes) / 4
	if b.SubscriberBytes.Add(growthBytes) > limitBytes && growthBytes > 0 {
		return fmt.Errorf("%w: the subscribers of this node fill their memory limit of %s; use another node, or raise --memory-limit",
			plan.ErrOverloaded, humanize.IBytes(uint64(limitBytes)))
	}
	return nil
}

// hasSpareMemory reports whether more long queries may start. One may always run, so the memory of those that wait is no obstacle.
func (b *Budget) hasSpareMemory() bool {
	usedBytes := b.Node.UsedBytes(memory.Queries)
	return usedBytes-b.WaitingBytes.Load() < minBufferLimitBytes/2 || usedBytes < b.LimitBytes/2 && !b.Node.IsNearlyFull()
}

// CountAffordableWorkers returns the helpers of workerBytes each that fit in half of the spare memory.
func (b *Budget) CountAffordableWorkers(workerBytes int64) int {
	if b.Node.IsNearlyFull() {
		return 0
	}
	return int((b.LimitBytes/2 - b.Node.UsedBytes(memory.Queries)) / 2 / max(workerBytes, AggregatorBytes))
}

// SpareCharge is the memory of buffers that a query can do without. One goroutine owns it, and must release it.
type SpareCharge struct {
	Budget    *Budget
	sizeBytes int64
}

// TryGrow records an allocation unless queries would then use more than a quarter of the budget, and reports whether it did.
func (c *SpareCharge) TryGrow(growthBytes int) bool {
	if c.Budget.Node.UsedBytes(memory.Queries)+int64(growthBytes) > c.Budget.LimitBytes/4 {
		return false
	}
	c.addBytes(int64(growthBytes))
	return true
}

// Release returns all recorded bytes.
func (c *SpareCharge) Release() {
	if c.sizeBytes > 0 {
		c.addBytes(-c.sizeBytes)
	}
}

func (c *SpareCharge) addBytes(growthBytes int64) {
	c.sizeBytes += growthBytes
	c.Budget.BufferBytes.Add(growthBytes)
	c.Budget.Node.ForceCharge(memory.Queries, growthBytes)
}
