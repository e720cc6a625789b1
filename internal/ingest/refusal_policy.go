package ingest

import (
	"sync"
	"time"
)

// A quick refusal sheds load only if its client gives up. One that retries sends the body again within milliseconds, to a node that
// has not cached its sources, so each refusal adds work. Holding the refusal slows that client instead (journal/retry-avalanche.md).

const (
	// A started write earns refusalsPerWrite quick refusals, up to refusalBurstPerCore. More refusals show that they are retried.
	refusalsPerWrite    = 3
	refusalBurstPerCore = 256
	// overloadEndDelay is the time without a refusal that ends an overload. It exceeds the time until a held refusal is retried.
	overloadEndDelay = 5 * time.Second
	// maxRefusalDelay is the time from the arrival of a write to a held refusal, with its waits for a thread.
	maxRefusalDelay = 3500 * time.Millisecond
	// schedulingWaitCount is the number of those waits outside the hold: to read the header, to end the hold, and to discard the body.
	schedulingWaitCount = 3
)

// refusalPolicy decides whether a refusal is quick or held. It is safe for concurrent use.
type refusalPolicy struct {
	maxPermitCount int

	mutex       sync.Mutex
	permitCount int
	// retryTime is that of the last evidence of clients that retry, and overloadTime that of the last refusal by the write window.
	retryTime, overloadTime time.Time
	// schedulingDelay is the longest one of a held refusal within overloadEndDelay, measured at schedulingDelayTime.
	schedulingDelay     time.Duration
	schedulingDelayTime time.Time
}

func newRefusalPolicy(coreCount int) *refusalPolicy {
	return &refusalPolicy{maxPermitCount: refusalBurstPerCore * coreCount, permitCount: refusalBurstPerCore * coreCount}
}

func (p *refusalPolicy) recordStartedWrite() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.permitCount = min(p.permitCount+refusalsPerWrite, p.maxPermitCount)
}

// recordRetryEvidence follows the commit of a write that its client would retry, or has retried.
// A node that commits nothing has no such evidence, so its quick refusals send the clients to another.
func (p *refusalPolicy) recordRetryEvidence() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.retryTime = time.Now()
}

// expectsRetries reports whether refusals by the write window are held.
func (p *refusalPolicy) expectsRetries() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.retryTime) < overloadEndDelay
}

// isOverloaded reports whether the write window has refused a write within overloadEndDelay.
func (p *refusalPolicy) isOverloaded() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Since(p.overloadTime) < overloadEndDelay
}

// recordRefusal reports whether the refusal is held. Unless isWindowShedding, its cause is one shard or backfill.
func (p *refusalPolicy) recordRefusal(isWindowShedding bool) (isHeld bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if isWindowShedding {
		p.overloadTime = now
	}
	isHeld = p.permitCount == 0 || now.Sub(p.retryTime) < overloadEndDelay && now.Sub(p.overloadTime) < overloadEndDelay
	if !isHeld {
		p.permitCount--
	} else if isWindowShedding { // Holding hides the retries, so it lasts until the overload ends.
		p.retryTime = now
	}
	return isHeld
}

// recordSchedulingDelay notes by how much a sleep has overrun. It returns for how long after the start of its request a refusal is held.
// With thousands of runnable goroutines the delay exceeds a second, and no clock of the request shows the part before its start.
func (p *refusalPolicy) recordSchedulingDelay(delay time.Duration) (holdDuration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); delay >= p.schedulingDelay || now.Sub(p.schedulingDelayTime) >= overloadEndDelay {
		p.schedulingDelay, p.schedulingDelayTime = delay, now
	}
	return max(maxQueueDelay, maxRefusalDelay-schedulingWaitCount*p.schedulingDelay)
}
