package ingest

import (
	"bytes"
	"io"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
)

// headBytes is the start of a body in which deferUncachedRequest looks for the source of the first line.
const headBytes = 1 << 10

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
	if r.isDeferred {
		r.ticket.Priority = admission.Backfill
	} else if _, waiterCount := f.window.CountSlots(admission.LiveWrite); waiterCount == 0 {
		return body, 0, nil
	}
	bodyBytes := request.ContentLength
	if bodyBytes < 0 {
		bodyBytes = f.meanBodyBytes.Load()
	}
	r.windowSlot.SizeBytes = f.estimateWindowBytes(bodyBytes)
	r.windowSlot.IsProvisional = true
	if f.isSmallWrite(request.ContentLength) && f.window.IsShedding(admission.LiveWrite) { // In a long queue it would be refused too.
		f.queue.Expedite(&r.ticket)
	}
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
