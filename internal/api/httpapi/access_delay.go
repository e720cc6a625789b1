package httpapi

import (
	"context"
	"net/http"
	"time"
)

// The access delay is the time for which the check of a request's token has waited for other nodes. It counts against a write's timeout.
const (
	// A delay below minAccessDelay is ignored, which saves the allocations of a context.
	minAccessDelay = 10 * time.Millisecond
	// maxAccessDelay exceeds one wait of security.TokenStore, and is below the timeout of a write.
	maxAccessDelay = 3 * time.Second
)

type accessDelayKey struct{}

// limitAccessDelay returns the context for a further wait of a check that has already waited for delay.
func limitAccessDelay(ctx context.Context, delay time.Duration) (context.Context, context.CancelFunc) {
	if delay < minAccessDelay {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, maxAccessDelay-delay)
}

func attachAccessDelay(request *http.Request, delay time.Duration) *http.Request {
	if delay < minAccessDelay {
		return request
	}
	return request.WithContext(context.WithValue(request.Context(), accessDelayKey{}, delay))
}

func getAccessDelay(request *http.Request) time.Duration {
	delay, _ := request.Context().Value(accessDelayKey{}).(time.Duration)
	return delay
}
