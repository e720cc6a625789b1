package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// requestWatch limits how long a request without a deadline waits for its node.
type requestWatch struct {
	// probeInterval is the time without an answer after which the node must answer a ping within probeTimeout.
	probeInterval, probeTimeout time.Duration
	// maxWait bounds each wait, because a proxy may pass the ping to another node.
	maxWait time.Duration
}

// maxOperationTime exceeds the time that a node allows for any operation.
const maxOperationTime = 7 * 24 * time.Hour

var errNodeUnresponsive = errors.New("does not respond")

// newRequestWatch returns the watch of a query that its node ends after timeout.
func newRequestWatch(timeout time.Duration) *requestWatch {
	return &requestWatch{probeInterval: 5 * time.Second, probeTimeout: 20 * time.Second, maxWait: timeout + 10*time.Second}
}

// watchedTransport cancels a request whose node has stopped. The time that the caller spends between reads does not count.
type watchedTransport struct {
	requestWatch
	next    http.RoundTripper
	baseURL string
}

// startWait returns the function that ends one wait for the node.
func (t *watchedTransport) startWait(ctx context.Context, cancel context.CancelCauseFunc) (endWait func()) {
	waitCtx, end := context.WithCancel(ctx)
	limit := time.AfterFunc(t.maxWait, func() { cancel(fmt.Errorf("%s has sent nothing for %v", t.baseURL, t.maxWait)) })
	probe := time.AfterFunc(t.probeInterval, func() {
		for waitCtx.Err() == nil {
			if t.isUnresponsive(waitCtx) {
				cancel(fmt.Errorf("%s %w", t.baseURL, errNodeUnresponsive))
			}
			select {
			case <-waitCtx.Done():
			case <-time.After(t.probeInterval):
			}
		}
	})
	return func() {
		limit.Stop()
		probe.Stop()
		end()
	}
}

// isUnresponsive is false for a refused connection, since a node that shuts down finishes its queries.
func (t *watchedTransport) isUnresponsive(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, t.probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(t.baseURL, "/")+"/ping", nil)
	if err != nil {
		return false
	}
	response, err := t.next.RoundTrip(request)
	if err == nil {
		response.Body.Close()
	}
	return err != nil && (isTimeout(err) || isTimeout(ctx.Err()))
}

// isTimeout includes the transport's TLSHandshakeTimeout, which is not a context.DeadlineExceeded.
func isTimeout(err error) bool {
	var networkError net.Error
	return errors.Is(err, context.DeadlineExceeded) || errors.As(err, &networkError) && networkError.Timeout()
}

func (t *watchedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	endWait := t.startWait(ctx, cancel)
	response, err := t.next.RoundTrip(request.WithContext(ctx))
	endWait()
	if err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = &watchedBody{response.Body, t.baseURL, func() func() { return t.startWait(ctx, cancel) }, cancel}
	return response, nil
}

type watchedBody struct {
	io.ReadCloser
	baseURL   string
	startWait func() (endWait func())
	cancel    context.CancelCauseFunc
}

func (b *watchedBody) Read(buffer []byte) (int, error) {
	defer b.startWait()()
	count, err := b.ReadCloser.Read(buffer)
	if err != nil && err != io.EOF {
		err = &interruptedAnswerError{err, b.baseURL}
	}
	return count, err
}

// interruptedAnswerError is any failure to read the body of an answer from baseURL.
type interruptedAnswerError struct {
	error
	baseURL string
}

func (e *interruptedAnswerError) Unwrap() error { return e.error }

func (b *watchedBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// postWatched decodes the reply to an operation without a deadline into result. form may be nil.
func (f clientFlags) postWatched(ctx context.Context, path string, form url.Values, result any) error {
	body, err := f.sendWatchedRequest(ctx, http.MethodPost, path, form, 0, newRequestWatch(maxOperationTime))
	if err != nil {
		return err
	}
	defer body.Close()
	return json.NewDecoder(body).Decode(result)
}
