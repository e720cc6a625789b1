package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// sendRequest returns the body of the first node's reply of status 200. It
// passes over a node that is unreachable or answers 5xx. form may be nil.
// timeout applies to each node and includes reading the body; zero means none.
func (f clientFlags) sendRequest(ctx context.Context, method, path string, form url.Values, timeout time.Duration) (io.ReadCloser, error) {
	return f.sendWatchedRequest(ctx, method, path, form, timeout, nil)
}

// sendWatchedRequest is sendRequest. Unless watch is nil, it also passes over a node that has stopped.
func (f clientFlags) sendWatchedRequest(ctx context.Context, method, path string, form url.Values, timeout time.Duration, watch *requestWatch) (io.ReadCloser, error) {
	tlsConfig, err := f.loadTLSConfig()
	if err != nil {
		return nil, err
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = tlsConfig
	transport.DisableKeepAlives = true
	transport.Protocols = new(http.Protocols)
	transport.Protocols.SetHTTP1(true) // With HTTP/2, haproxy 2.6 ends a truncated answer like a complete one.
	client := &http.Client{Transport: transport, Timeout: timeout}
	var failures error
	for _, baseURL := range f.URL {
		request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(baseURL, "/")+path, strings.NewReader(form.Encode()))
		if err != nil {
			return nil, err
		}
		if form != nil {
			request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		}
		if f.Token != "" {
			request.Header.Set("Authorization", "Bearer "+f.Token)
		}
		if watch != nil {
			client.Transport = &watchedTransport{*watch, transport, baseURL}
		}
		response, err := client.Do(request)
		if err == nil {
			if response.StatusCode == http.StatusOK {
				return takeDelimitedBody(response)
			}
			if err = readFailure(response); response.StatusCode < http.StatusInternalServerError {
				return nil, err
			}
		}
		failures = errors.Join(failures, err)
		if f.onUnresponsive != nil && (errors.Is(err, errNodeUnresponsive) || isTimeout(err) || ctx.Err() != nil) {
			f.onUnresponsive(baseURL)
		}
		if ctx.Err() != nil {
			break
		}
	}
	if failures == nil {
		return nil, errors.New("--url is empty")
	}
	return nil, failures
}

// takeDelimitedBody refuses a body that ends with its connection, because a cut one would look complete.
func takeDelimitedBody(response *http.Response) (io.ReadCloser, error) {
	if response.ContentLength < 0 && len(response.TransferEncoding) == 0 && !response.Uncompressed {
		response.Body.Close()
		return nil, fmt.Errorf("%s: the response has neither a Content-Length nor chunked encoding, so its completeness is unknown; a proxy must pass on one of them",
			response.Request.URL.Host)
	}
	return response.Body, nil
}

// responseError is a response with another status than 200.
type responseError struct {
	message string
	status  int
	header  http.Header
	// isFromNode is false for a proxy's response. isRejected means that the request had no effect.
	isFromNode, isRejected bool
}

func (e *responseError) Error() string { return e.message }

func hasStatus(err error, status int) bool {
	failure, isResponse := errors.AsType[*responseError](err)
	return isResponse && failure.status == status
}

// isRefusal reports whether err is a response that every node would give.
func isRefusal(err error) bool {
	failure, isResponse := errors.AsType[*responseError](err)
	return isResponse && failure.status < http.StatusInternalServerError
}

func readFailure(response *http.Response) error {
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, 1<<20)) // The status alone is an answer.
	var failure struct{ Message, Outcome string }
	isFromNode := json.Unmarshal(body, &failure) == nil && failure.Message != ""
	if !isFromNode {
		failure.Message = fmt.Sprintf("%s: %.100q", response.Status, strings.TrimSpace(string(body)))
	}
	return &responseError{
		message: response.Request.URL.Host + ": " + failure.Message, status: response.StatusCode, header: response.Header, isFromNode: isFromNode,
		isRejected: failure.Outcome == "rejected" || strings.HasPrefix(failure.Message, "nothing was changed:"),
	}
}
