package ingest

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
)

const (
	// Clients repeat a refused write within milliseconds, and each repetition costs the receipt of its body. So only
	// refusalsPerWrite refusals are answered for each write that starts, after a burst of refusalBurstPerCore.
	refusalsPerWrite    = 3
	refusalBurstPerCore = 256
	maxRefusalDelay     = 3500 * time.Millisecond
	// More refusals than that show clients that retry. A refusal then sheds no load, and only moves it to a node that has not cached
	// its sources. So while refusals wait, a write permits just one, and requests join the queue up to a delay of retriedQueueDelay.
	retriedQueueDelay = 500 * time.Millisecond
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

// hasRetryingClients reports whether refusals wait for a permit.
func (f *flowControl) hasRetryingClients() bool { return f.waitingRefusalCount.Load() > 0 }

// recordStartedWrite follows the admission of a write.
func (f *flowControl) recordStartedWrite() {
	if f.hasRetryingClients() {
		f.addRefusalPermits(1)
	} else {
		f.addRefusalPermits(refusalsPerWrite)
	}
}

// addRefusalPermits lets count more refusals be answered, oldest first.
func (f *flowControl) addRefusalPermits(count int) {
	for range count {
		select {
		case f.refusalPermits <- struct{}{}:
		default:
			return
		}
	}
}

// paceRefusal delays the refusal of a write that arrived at start, until maxRefusalDelay at most.
// It waits for a permit, or for the whole delay while commits are slow despite shedding.
func (f *flowControl) paceRefusal(start time.Time) (isCongested bool) {
	if f.writeWindow.isCongested() {
		time.Sleep(maxRefusalDelay - time.Since(start))
		return true
	}
	select {
	case <-f.refusalPermits: // This case allocates no timer.
	default:
		f.waitingRefusalCount.Add(1)
		defer f.waitingRefusalCount.Add(-1)
		select {
		case <-f.refusalPermits:
		case <-time.After(maxRefusalDelay - time.Since(start)):
		}
	}
	return false
}

// smallWriteDivisor is the ratio of the mean admitted body to the largest one that is never shed.
const smallWriteDivisor = 16

// refusesWrite reports true if the queue is too long, unless the write is much smaller than those that fill it.
// bodyBytes is negative if it is unknown. A flood of small writes lowers the mean, and so is shed too.
func (f *flowControl) refusesWrite(bodyBytes int64) bool {
	if bodyBytes >= 0 && bodyBytes < f.meanBodyBytes.Load()/smallWriteDivisor {
		return false
	}
	if f.hasRetryingClients() && f.window.EstimateDelay(admission.LiveWrite) < retriedQueueDelay {
		return false
	}
	return f.window.Refuses(admission.LiveWrite)
}

// recordBody notes the size of a body that has arrived.
func (f *flowControl) recordBody(sizeBytes int) {
	f.meanBodyBytes.Add((int64(sizeBytes) - f.meanBodyBytes.Load()) / 16)
}
