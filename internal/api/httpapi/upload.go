package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// The limits on how long a client can hold the memory of its write request.
const (
	uploadTimeout      = 5 * time.Minute
	uploadStallTimeout = 30 * time.Second // Without any data.
	// uploadTimePerByte extends uploadTimeout, so that a body of any legal size passes a link of 128 kbit/s.
	uploadTimePerByte = time.Second / 16_000
)

// uploadReader is a request body that fails after stallTimeout without data, or at deadline, which each received byte postpones.
type uploadReader struct {
	io.ReadCloser
	controller   *http.ResponseController
	deadline     time.Time
	stallTimeout time.Duration
	err          error // Retained, so that discarding the rest does not wait again.

	owner     *slowClients // May be nil.
	wait      clientWait
	isAborted atomic.Bool
}

func newUploadReader(response http.ResponseWriter, body io.ReadCloser, stallTimeout time.Duration) *uploadReader {
	return &uploadReader{
		ReadCloser: body, controller: http.NewResponseController(response),
		deadline: time.Now().Add(uploadTimeout), stallTimeout: stallTimeout,
	}
}

func (r *uploadReader) Read(buffer []byte) (count int, err error) {
	if r.err == nil {
		now := time.Now()
		// Only a test recorder or a closed connection refuses a deadline.
		_ = r.controller.SetReadDeadline(now.Add(min(r.stallTimeout, r.deadline.Sub(now))))
		if r.isAborted.Load() {
			r.err = errUploadAborted
		} else {
			count, r.err = r.ReadCloser.Read(buffer)
			r.deadline = r.deadline.Add(time.Duration(count) * uploadTimePerByte)
		}
		if r.err != nil {
			r.endWait()
		}
	}
	return count, r.err
}

var errUploadAborted = fmt.Errorf("the upload has taken longer than the limit of %v while memory is short", minAbortedWait)

// abort makes the current or the next Read fail. Any goroutine may call it before endWait.
func (r *uploadReader) abort() {
	r.isAborted.Store(true)
	_ = r.controller.SetReadDeadline(time.Unix(1, 0)) // It fails only on a closed connection.
}

func (r *uploadReader) endWait() {
	if r.owner != nil {
		r.owner.endWait(&r.wait)
		r.owner = nil
	}
}
