package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func startTestServer(t *testing.T, handle http.HandlerFunc) string {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return server.URL
}

func readWatched(t *testing.T, watch requestWatch, urls ...string) (string, error) {
	body, err := clientFlags{URL: urls}.sendWatchedRequest(t.Context(), http.MethodGet, "/", nil, 0, &watch)
	if err != nil {
		return "", err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	return string(text), err
}

func TestStoppedNodeEndsARequest(t *testing.T) {
	stoppedInBody := startTestServer(t, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/ping" {
			response.(http.Flusher).Flush()
		}
		<-request.Context().Done()
	})
	_, err := readWatched(t, requestWatch{probeInterval: time.Second, probeTimeout: time.Millisecond, maxWait: time.Hour}, stoppedInBody)
	if err == nil || !strings.Contains(err.Error(), "does not respond") {
		t.Errorf("a node that stops in the body gave %v", err)
	}
	stopped := startTestServer(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	_, err = readWatched(t, requestWatch{probeInterval: time.Hour, maxWait: time.Millisecond}, stopped)
	if err == nil || !strings.Contains(err.Error(), "has sent nothing") {
		t.Errorf("a node beyond maxWait gave %v", err)
	}
}

func TestSlowNodeThatAnswersPingsIsAwaited(t *testing.T) {
	pings := make(chan struct{})
	slow := startTestServer(t, func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/ping" {
			select {
			case pings <- struct{}{}:
			case <-request.Context().Done():
			}
			return
		}
		for range 3 {
			<-pings
		}
		_, _ = io.WriteString(response, "rows") // The client reports a failure.
	})
	if actual, err := readWatched(t, requestWatch{probeInterval: time.Millisecond, probeTimeout: time.Hour, maxWait: time.Hour}, slow); actual != "rows" {
		t.Errorf("actual %q, %v; expected the rows", actual, err)
	}
}
