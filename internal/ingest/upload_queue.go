package ingest

import (
	"bytes"
	"io"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
)

const (
	// headBytes is the start of a body in which deferUncachedRequest looks for the source of the first line.
	headBytes = 1 << 10
	// One deferred request at a time proceeds for each coresPerDeferredRequest cores.
	coresPerDeferredRequest = 2
)

// waitBeforeUpload joins the queue of the write window, if there is one, while the body stays in its socket. So a queued request
// holds no memory (journal/retry-avalanche.md). It returns the body, and the time in the queue. The caller confirms windowSlot.
func (r *requestState) waitBeforeUpload(protocol Protocol, request *Request) (body io.Reader, waited time.Duration, err error) {
	f := r.flow
	body = request.Body
	if f.hasRetryingClients() && protocol == LineProtocol && decompressors[request.Encoding] == nil {
		if body, err = r.deferUncachedRequest(body); err != nil {
			return nil, 0, err
		}
	}
	_, waiterCount := f.window.CountSlots(admission.LiveWrite)
	switch {
	case r.isDeferred:
		r.ticket.Priority = admission.Backfill
		r.windowSlot.SizeBytes = f.writeWindow.backfillBytes.Load() * coresPerDeferredRequest / int64(f.queue.CoreCount())
	case waiterCount == 0:
		return body, 0, nil
	case request.ContentLength < 0:
		r.windowSlot.SizeBytes = f.estimateWindowBytes(f.meanBodyBytes.Load())
	default:
		r.windowSlot.SizeBytes = f.estimateWindowBytes(request.ContentLength)
	}
	r.windowSlot.IsProvisional = !r.isDeferred
	start := time.Now()
	err = r.acquire(f.window, &r.windowSlot, start.Add(max(maxQueueDelay-request.AccessDelay, minQueueTime)))
	return body, time.Since(start), err
}

// deferUncachedRequest sets isDeferred if the source of the first line is not cached, and returns the whole body.
// Such a request is usually a retry from another node, and its lookups would displace several cached requests.
func (r *requestState) deferUncachedRequest(body io.Reader) (io.Reader, error) {
	head, err := io.ReadAll(io.LimitReader(body, headBytes))
	if err != nil {
		return nil, classifyUploadError(err)
	}
	text := padText(slices.Grow(head, paddingBytes))
	if _, isIgnored := text.skipIgnoredLine(0); !isIgnored {
		r.isDeferred = r.cache.findNumber(r.buildNamespace(LineProtocol).hashSource(text[:text.findPrefixEnd(0)])) == 0
	}
	return io.MultiReader(bytes.NewReader(head), body), nil
}
