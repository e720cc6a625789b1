package ingest

import (
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replica"
)

// failurePollInterval is the time between two checks by a request that waits for a failed shard.
const failurePollInterval = 50 * time.Millisecond

// shardFailures lists the shards whose last write timed out. Each retry of a batch for such a
// shard repeats its other parts too, so these requests share a budget of half the window.
// The list only limits concurrency: an outdated entry refuses no lone request, and the next commit removes it.
type shardFailures struct {
	isFailed       []atomic.Bool // By shard ID.
	failedCount    atomic.Int64
	submittedBytes atomic.Int64
}

func (f *shardFailures) recordOutcomes(parts []replica.Part, hasTimedOut bool) {
	if !hasTimedOut && f.failedCount.Load() == 0 {
		return
	}
	for index := range parts {
		isFailed := &f.isFailed[parts[index].Shard]
		if outcome := parts[index].Outcome; outcome != replica.Unknown && outcome != replica.Rejected {
			if isFailed.CompareAndSwap(true, false) {
				f.failedCount.Add(-1)
			}
		} else if hasTimedOut && isFailed.CompareAndSwap(false, true) {
			f.failedCount.Add(1)
		}
	}
}

// findFailedPart returns the first of parts whose shard is listed, or nil.
func (f *shardFailures) findFailedPart(parts []replica.Part) *replica.Part {
	if f.failedCount.Load() == 0 {
		return nil
	}
	for index := range parts {
		if f.isFailed[parts[index].Shard].Load() {
			return &parts[index]
		}
	}
	return nil
}

// waitForFailedShards returns once no part is for a failed shard, or the request has a share of their budget.
func (b *batch) waitForFailedShards() error {
	failures := &b.writer.failures
	failed := failures.findFailedPart(b.parts)
	if failed == nil {
		return nil
	}
	if err := b.setLowPriority(true); err != nil {
		return err
	}
	sizeBytes := sumCommandBytes(b.parts)
	for deadline := b.findQueueDeadline(time.Now()); failed != nil; failed = failures.findFailedPart(b.parts) {
		if total := failures.submittedBytes.Add(sizeBytes); total == sizeBytes || total <= b.admission.window.sizeBytes.Load()/2 {
			b.failureBudgetBytes = sizeBytes
			return nil
		}
		failures.submittedBytes.Add(-sizeBytes)
		if time.Now().After(deadline) {
			return newError(Rejected, "shard %d: earlier writes are still waiting for a majority; nothing was stored, send the batch again", failed.Shard)
		}
		time.Sleep(failurePollInterval)
	}
	return nil
}

func (b *batch) releaseFailureBudget() {
	if b.failureBudgetBytes > 0 {
		b.writer.failures.submittedBytes.Add(-b.failureBudgetBytes)
		b.failureBudgetBytes = 0
	}
}
