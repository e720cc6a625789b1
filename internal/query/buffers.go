package query

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// Estimates of the buffers of a query's parts. A worker also measures its store.Reader.
const (
	baseBufferBytes        = 32 << 10
	exchangeBufferBytes    = 256 << 10 // At each end of a request to another node.
	streamingBufferBytes   = 1 << 20   // The held pages of a stream, and the output of its coordinator.
	initialLongWorkerBytes = 4 << 20
	aggregatorBytes        = 512 << 10
)

const (
	// minBufferLimitBytes is the least memory in which a few queries can run together.
	minBufferLimitBytes = 24 << 20
	// A query with at most smallBufferBytes may exceed the limit by three quarters, so that scans cannot keep dashboards out.
	smallBufferBytes = 1280 << 10
	// Up to maxUnrefusedQueries queries that have begun are never aborted, however large their sources are for the node.
	maxUnrefusedQueries = 4
	// A worker that reads a long range waits for its memory.
	maxWorkerWait      = 2 * time.Second
	workerPollInterval = 5 * time.Millisecond
)

// bufferCharge is the memory of one part of a query, which one goroutine owns. The owner must release it.
type bufferCharge struct {
	account   *account
	sizeBytes int64
	// isRunning lets the part exceed the limit by half. Aborting it would waste its work, and its answer may have begun.
	isRunning bool
}

// resize records the part's current size. It refuses growth beyond the limit, unless this query is what fills it.
func (c *bufferCharge) resize(sizeBytes int) error {
	growthBytes := int64(sizeBytes) - c.sizeBytes
	if growthBytes == 0 {
		return nil
	}
	c.sizeBytes += growthBytes
	budget := c.account.memory
	queryBytes := c.account.bufferBytes.Add(growthBytes)
	budget.bufferBytes.Add(growthBytes)
	budget.node.ForceCharge(memory.Queries, growthBytes)
	usedBytes := budget.node.UsedBytes(memory.Queries)
	limitBytes := max(budget.limitBytes, minBufferLimitBytes)
	if queryBytes <= smallBufferBytes {
		limitBytes += limitBytes * 3 / 4
	} else if c.isRunning {
		limitBytes += limitBytes / 2
	}
	if growthBytes < 0 || usedBytes <= limitBytes || usedBytes-queryBytes <= limitBytes/2 {
		return nil
	}
	if c.isRunning && budget.queryCount.Load() <= maxUnrefusedQueries {
		return nil
	}
	return fmt.Errorf("%w: running queries fill their memory limit of %s on a node, a share of --memory-limit", ErrOverloaded, humanize.IBytes(uint64(budget.limitBytes)))
}

// grow is resize for a part that has begun its work.
func (c *bufferCharge) grow(growthBytes int) error {
	c.isRunning = true
	return c.resize(int(c.sizeBytes) + growthBytes)
}

func (c *bufferCharge) release() { _ = c.resize(0) } // Shrinking never fails.

// hasSpareMemory reports whether more long queries may start. One may always run.
func (b *memoryBudget) hasSpareMemory() bool {
	usedBytes := b.node.UsedBytes(memory.Queries)
	return usedBytes < minBufferLimitBytes/2 || usedBytes < b.limitBytes/2 && !b.node.IsNearlyFull()
}

// countAffordableWorkers returns the helpers of workerBytes each that fit in half of the spare memory.
func (b *memoryBudget) countAffordableWorkers(workerBytes int64) int {
	if b.node.IsNearlyFull() {
		return 0
	}
	return int((b.limitBytes/2 - b.node.UsedBytes(memory.Queries)) / 2 / max(workerBytes, aggregatorBytes))
}

// reserveBuffers charges what recent workers needed for a long range, before this one allocates it.
func (w *worker) reserveBuffers() error {
	if !w.plan.hasLongRange() || w.plan.operation == operationLatest || w.plan.operation >= operationSeries {
		return nil
	}
	w.hasEstimate = true
	deadline := time.Now().Add(maxWorkerWait)
	for {
		err := w.buffers.resize(int(w.service.memory.longWorkerBytes.Load()))
		if err == nil || w.ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
		w.buffers.release()
		time.Sleep(workerPollInterval)
	}
}

// measureBuffers charges the worker's current buffers. Reading the latest values needs none.
func (w *worker) measureBuffers() error {
	if w.snapshot == nil || w.reader == nil || w.plan.operation == operationLatest {
		return nil
	}
	sizeBytes := w.reader.EstimateBytes()
	if w.aggregator != nil {
		sizeBytes += aggregatorBytes
	}
	if w.hasEstimate {
		w.hasEstimate = false
		average := &w.service.memory.longWorkerBytes
		average.Store((3*average.Load() + int64(sizeBytes)) / 4) // A lost update is harmless.
	}
	w.buffers.isRunning = true
	return w.buffers.resize(sizeBytes)
}

// estimatePeerBytes returns the memory of executing p for another node, apart from the workers.
func (p *plan) estimatePeerBytes() int {
	var patterns RegexpMeter
	for _, matchers := range p.Selectors {
		for _, matcher := range matchers {
			if matcher.Type == labels.MatchRegexp || matcher.Type == labels.MatchNotRegexp {
				_ = patterns.AddMatcher(matcher.Value) // The coordinator has checked the limit.
			}
		}
	}
	return exchangeBufferBytes + patterns.MemoryBytes()
}
