package ingest

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
)

// ErrQueueFull is the error of a write that finds the admission queue too long.
var ErrQueueFull = rejectRequest(admission.LiveWrite.Refusal())

// NewQueueCheck returns a function that reports whether a new write of protocol gets ErrQueueFull, and then counts it.
// With isCongested it has waited, and the body should not be received. The function does not allocate.
func (w *Writer) NewQueueCheck(protocol Protocol) func(bodyBytes int64) (isRefused, isCongested bool) {
	refusals := w.metrics.requests.WithLabelValues(protocolNames[protocol], Rejected.String())
	queue := w.flow.queue
	return func(bodyBytes int64) (isRefused, isCongested bool) {
		if w.flow.admitWrite(bodyBytes) == nil {
			return false, false
		}
		refusals.Inc()
		return true, queue.PaceWriteRefusal(time.Now())
	}
}

// smallWriteDivisor is the ratio of the mean admitted body to the largest one that is never shed.
const smallWriteDivisor = 16

// admitWrite refuses a write if the queue is too long, unless it is much smaller than those that fill it.
// bodyBytes is negative if it is unknown. A flood of small writes lowers the mean, and so is shed too.
func (f *flowControl) admitWrite(bodyBytes int64) error {
	if bodyBytes >= 0 && bodyBytes < f.meanBodyBytes.Load()/smallWriteDivisor {
		return nil
	}
	return f.queue.Admit(admission.LiveWrite)
}

// recordBody notes the size of a body that has arrived.
func (f *flowControl) recordBody(sizeBytes int) {
	f.meanBodyBytes.Add((int64(sizeBytes) - f.meanBodyBytes.Load()) / 16)
}
