package ingest

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
)

const (
	// holdStep is the interval at which a held refusal measures the scheduling delay.
	holdStep = 500 * time.Millisecond
	// backlogQueueDelay is the estimated delay up to which writes join a long queue. It exceeds maxQueueDelay,
	// because each pause of the commits inflates the estimate, and the refusals would then empty the queue.
	backlogQueueDelay = 2 * maxQueueDelay
)

// ErrQueueFull is the error of a write that finds the admission queue too long.
var ErrQueueFull = rejectRequest(admission.DescribeRefusal(admission.LiveWrite.String(), maxQueueDelay))

// NewQueueCheck returns a function that reports whether a new write of protocol gets ErrQueueFull, and then counts it.
// With isCongested it has waited, and the body should not be received. The function does not allocate.
func (w *Writer) NewQueueCheck(protocol Protocol) func(bodyBytes int64) (isRefused, isCongested bool) {
	refusals := w.metrics.requests.WithLabelValues(protocolNames[protocol], Rejected.String())
	return func(bodyBytes int64) (isRefused, isCongested bool) {
		if !w.flow.refusesWrite(bodyBytes) {
			return false, false
		}
		refusals.Inc()
		return true, w.flow.paceRefusal(time.Now())
	}
}

// hasRetryingClients reports whether refusals are being held.
func (f *flowControl) hasRetryingClients() bool { return f.waitingRefusalCount.Load() > 0 }

// hasBacklog reports whether live writes are being refused while their clients retry. The queue then stays long.
func (f *flowControl) hasBacklog() bool {
	return f.window.IsShedding(admission.LiveWrite) && f.refusals.expectsRetries()
}

// recordStartedWrite follows the admission of a write. Outside an overload it ends the oldest held refusal.
func (f *flowControl) recordStartedWrite() {
	f.refusals.recordStartedWrite()
	if f.hasRetryingClients() && !f.refusals.isOverloaded() {
		select {
		case f.refusalRelease <- struct{}{}:
		default:
		}
	}
}

// recordRetryEvidence follows a stored write. A batch ID serves only retries, and one with looked-up sources is usually a retry.
func (r *requestState) recordRetryEvidence() {
	if r.hasID || r.prefetchedSourceCount+r.numberedRowCount > 0 {
		r.flow.refusals.recordRetryEvidence()
	}
}

// paceRefusal delays the refusal of a write that arrived at start, until maxRefusalDelay at most.
// It does so if refusalPolicy holds it, and for the whole delay while commits are slow despite shedding.
func (f *flowControl) paceRefusal(start time.Time) (isCongested bool) {
	isHeld := f.refusals.recordRefusal(f.window.IsShedding(admission.LiveWrite))
	if f.writeWindow.isCongested() {
		f.holdRefusal(start, nil)
		return true
	}
	if isHeld {
		f.waitingRefusalCount.Add(1)
		defer f.waitingRefusalCount.Add(-1)
		f.holdRefusal(start, f.refusalRelease)
	}
	return false
}

// holdRefusal waits until the refusal of a write that arrived at start is due, or for a value from release.
func (f *flowControl) holdRefusal(start time.Time, release <-chan struct{}) {
	for schedulingDelay := time.Duration(0); ; {
		step := min(holdStep, f.refusals.recordSchedulingDelay(schedulingDelay)-time.Since(start))
		if step <= 0 {
			return
		}
		due := time.Now().Add(step)
		select {
		case <-release:
			return
		case <-time.After(step):
			schedulingDelay = time.Since(due)
		}
	}
}

// smallWriteDivisor is the ratio of the mean admitted body to the largest one that is never shed.
const smallWriteDivisor = 16

// isSmallWrite reports whether a write is much smaller than those that fill the queue. bodyBytes is negative if it is unknown.
// A flood of small writes lowers the mean, and so is shed too.
func (f *flowControl) isSmallWrite(bodyBytes int64) bool {
	return bodyBytes >= 0 && bodyBytes < f.meanBodyBytes.Load()/smallWriteDivisor
}

// refusesWrite reports true if the queue is too long, unless the write is small.
func (f *flowControl) refusesWrite(bodyBytes int64) bool {
	if f.isSmallWrite(bodyBytes) || f.hasBacklog() && f.window.EstimateDelay(admission.LiveWrite) < backlogQueueDelay {
		return false
	}
	return f.window.Refuses(admission.LiveWrite)
}

// recordBody notes the size of a body that has arrived.
func (f *flowControl) recordBody(sizeBytes int) {
	f.meanBodyBytes.Add((int64(sizeBytes) - f.meanBodyBytes.Load()) / 16)
}
