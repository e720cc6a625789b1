package httpapi

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query"
)

// The access delay is the time for which the check of a request's token has waited for other nodes. It counts against the request's timeout.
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

// applyQueryTimeout returns a request that ends after the parameter timeout of a query's URL.
// One in the body is not known yet, because a node reads no body before it has checked the token.
func applyQueryTimeout(request *http.Request, target route) (*http.Request, context.CancelFunc) {
	if target.role == roleRead && strings.Contains(request.URL.RawQuery, "timeout=") {
		parameters := prometheusParameters{readParameters: &readParameters{form: request.URL.Query()}}
		if timeout := parameters.parseInterval("timeout"); parameters.err == nil && timeout > 0 { // The handler reports an invalid one.
			ctx, cancel := context.WithTimeoutCause(request.Context(), timeout, query.ErrTimeout)
			return request.WithContext(ctx), cancel
		}
	}
	return request, func() {}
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
