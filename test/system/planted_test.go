package system

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/history"
)

// plantedBug misbehaves on one request. It may call node, which is the real server.
type plantedBug func(writer http.ResponseWriter, request *http.Request, node http.Handler)

// rewriteBody returns a bug that changes the bodies of uncompressed writes without a batch ID.
func rewriteBody(rewrite func(body []byte) []byte) plantedBug {
	return func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		if request.Header.Get("Content-Encoding") == "" && request.Header.Get("Idempotency-Key") == "" {
			body, _ := io.ReadAll(request.Body)
			body = rewrite(body)
			request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		}
		node.ServeHTTP(writer, request)
	}
}

// TestCheckerFindsPlantedBugs puts a faulty HTTP proxy in front of a correct
// cluster, which exercises the recorder and the checker together.
func TestCheckerFindsPlantedBugs(t *testing.T) {
	runInParallel(t)
	target, err := url.Parse(harness.Start(t, harness.Options{}).Nodes[0].URL)
	requireNoError(t, err)
	var cachedResponses sync.Map
	for index, test := range []struct {
		name, method string
		expected     history.Promise
		bug          plantedBug
	}{
		{"write is acknowledged and dropped", http.MethodPost, history.PromiseDurable, func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			writer.WriteHeader(http.StatusNoContent)
		}},
		{"rejected write is applied", http.MethodPost, history.PromiseNoEffect, func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
			node.ServeHTTP(httptest.NewRecorder(), request)
			http.Error(writer, `{"outcome":"rejected"}`, http.StatusServiceUnavailable)
		}},
		{"batch ID is ignored", http.MethodPost, history.PromiseLinearizable, func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
			request.Header.Del("Idempotency-Key")
			node.ServeHTTP(writer, request)
		}},
		{"batch is applied in part", http.MethodPost, history.PromiseLinearizable, rewriteBody(func(body []byte) []byte {
			lines := slices.DeleteFunc(slices.Collect(bytes.Lines(body)), func(line []byte) bool { return bytes.Contains(line, []byte("unit=b")) })
			return bytes.Join(lines, nil)
		})},
		{"unsigned values lose their type", http.MethodPost, history.PromiseExactValues, rewriteBody(func(body []byte) []byte {
			return bytes.ReplaceAll(body, []byte("u "), []byte(" "))
		})},
		{"leader read is stale", http.MethodGet, history.PromiseFresh, func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
			response := httptest.NewRecorder()
			node.ServeHTTP(response, request)
			cached, _ := cachedResponses.LoadOrStore(request.URL.String(), response.Body.Bytes())
			_, _ = writer.Write(cached.([]byte))
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			node := httputil.NewSingleHostReverseProxy(target)
			var requestCount atomic.Int64
			var isFinishing atomic.Bool
			proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Method == test.method && requestCount.Add(1)%2 == 0 && !isFinishing.Load() {
					test.bug(writer, request, node)
				} else {
					node.ServeHTTP(writer, request)
				}
			}))
			defer proxy.Close()
			recorder, err := history.Start(history.Options{URLs: []string{proxy.URL}, Seed: uint64(index), GroupCount: 4, OperationsPerSecond: 900})
			requireNoError(t, err)
			for requestCount.Load() < 1000 && recorder.Now() < harness.Timeout {
				time.Sleep(10 * time.Millisecond)
			}
			isFinishing.Store(true)
			violations := history.Check(recorder.Finish(harness.Timeout))
			if !slices.ContainsFunc(violations, func(violation history.Violation) bool { return violation.Promise == test.expected }) {
				t.Errorf("violations = %v, expected one of promise %q", violations, test.expected)
			}
		})
	}
}
