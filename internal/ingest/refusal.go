package ingest

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
)

// ErrQueueFull is the error of a write that finds the admission queue too long.
var ErrQueueFull = rejectRequest(admission.LiveWrite.Refusal())

// NewQueueCheck returns a function that reports whether a new write of protocol gets ErrQueueFull, and then counts it.
// With isCongested it has waited, and the body should not be received. The function does not allocate.
func (w *Writer) NewQueueCheck(protocol Protocol) func() (isRefused, isCongested bool) {
	refusals := w.metrics.requests.WithLabelValues(protocolNames[protocol], Rejected.String())
	queue := w.flow.queue
	return func() (isRefused, isCongested bool) {
		if queue.Admit(admission.LiveWrite) == nil {
			return false, false
		}
		refusals.Inc()
		return true, queue.PaceWriteRefusal(time.Now())
	}
}
