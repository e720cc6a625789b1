package httpapi

import (
	"io"
	"net/http"
	"time"
)

// The limits on how long a client can hold the memory of its write request.
const (
	uploadTimeout      = 5 * time.Minute
	uploadStallTimeout = 30 * time.Second // Without any data.
)

// uploadReader is a request body that fails after stallTimeout without data, or at deadline.
type uploadReader struct {
	io.ReadCloser
	controller   *http.ResponseController
	deadline     time.Time
	stallTimeout time.Duration
	err          error // Retained, so that discarding the rest does not wait again.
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
		count, r.err = r.ReadCloser.Read(buffer)
	}
	return count, r.err
}
