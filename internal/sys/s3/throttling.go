package s3

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// throttlingTimeout bounds the repetitions of one signed request. The client signs a request 10 times, with the present
	// credentials, so an operation waits for 10 times as long. The client's own delays end after about 5 s in all.
	throttlingTimeout  = time.Minute
	maxThrottlingDelay = 5 * time.Second
)

// throttlingRetrier repeats a request that gets status 429 or 503, with exponential backoff. It is safe for concurrent use.
type throttlingRetrier struct {
	transport http.RoundTripper
	// throttledCount is the number of such responses.
	throttledCount atomic.Int64
}

func (r *throttlingRetrier) RoundTrip(request *http.Request) (*http.Response, error) {
	var body []byte
	if request.Body != nil {
		body = make([]byte, request.ContentLength) // The client states the length of every body, which is at most one part.
		_, err := io.ReadFull(request.Body, body)
		request.Body.Close()
		if err != nil {
			return nil, err
		}
	}
	deadline := time.Now().Add(throttlingTimeout)
	for delay := retryDelay; ; delay = min(2*delay, maxThrottlingDelay) {
		attempt := request.Clone(request.Context())
		if len(body) > 0 {
			attempt.Body = io.NopCloser(reportProgress(request.Context(), bytes.NewReader(body)))
		} else if request.Body != nil {
			attempt.Body = http.NoBody
		}
		response, err := r.transport.RoundTrip(attempt)
		if err != nil || response.StatusCode != http.StatusServiceUnavailable && response.StatusCode != http.StatusTooManyRequests {
			return response, err
		}
		r.throttledCount.Add(1)
		if time.Now().After(deadline) {
			slog.Warn("the S3 server is throttling", "method", request.Method, "path", request.URL.Path, "status", response.StatusCode)
			return response, nil
		}
		response.Body.Close()
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-request.Context().Done():
			return nil, context.Cause(request.Context())
		}
	}
}

// watchStall calls onStall after a timeout in which the server has throttled no request, unless stop is called first.
func (r *throttlingRetrier) watchStall(timeout time.Duration, onStall func()) (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		for {
			previousCount := r.throttledCount.Load()
			select {
			case <-ctx.Done():
				return
			case <-time.After(timeout):
			}
			if r.throttledCount.Load() == previousCount {
				onStall()
				return
			}
		}
	}()
	return stop
}
