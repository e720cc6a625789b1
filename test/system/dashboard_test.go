package system

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"github.com/juniper-grid/sensorlog/test/dashboard"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func startDashboards(t *testing.T, cluster *harness.Cluster, options dashboard.Options) *dashboard.Workload {
	options.URLs = cluster.URLs()
	options.Credentials = cluster.Credentials
	options.SpoolDirectory = t.TempDir()
	dashboards := dashboard.Start(options)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("errors of the dashboards in the failed test: %v", dashboards.Finish(failureCheckTimeout))
		}
		dashboards.Abort()
	})
	return dashboards
}

// finishDashboards ends the workload on a cluster without faults, and requires that no answer was wrong.
// Each kind of query must be answered while the other workloads run. Their repetition on every node follows finishOthers,
// because nodes that writes saturate admit too few long queries for them.
func finishDashboards(t *testing.T, cluster *harness.Cluster, dashboards *dashboard.Workload, finishOthers func()) {
	t.Helper()
	err := dashboards.Finish(harness.Timeout)
	counts := dashboards.CountOperations()
	t.Logf("dashboard operations: %v", counts)
	requireNoError(t, err)
	for _, kind := range append(dashboards.QueryKinds(), "equal_panels", "write_line", "write_remote", "write_spooled") {
		if counts[kind] < 20 {
			t.Errorf("the dashboards made %d operations of kind %s, too few to check anything", counts[kind], kind)
		}
	}
	startTime := time.Now()
	requireNoError(t, dashboards.VerifyUnderLoad(cluster.URLs(), harness.Timeout))
	t.Logf("the last queries were answered under load in %v", time.Since(startTime))
	finishOthers()
	requireNoError(t, dashboards.VerifyAllNodes(cluster.URLs(), harness.Timeout))
}

// TestDashboardsFindPlantedBugs puts a faulty HTTP proxy in front of a correct cluster.
func TestDashboardsFindPlantedBugs(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1})
	target, err := url.Parse(cluster.Nodes[0].URL)
	requireNoError(t, err)
	var cachedResponses sync.Map
	serveStale := func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
		response := httptest.NewRecorder()
		node.ServeHTTP(response, request)
		cached, _ := cachedResponses.LoadOrStore(request.URL.String(), response.Body.Bytes())
		_, _ = writer.Write(cached.([]byte))
	}
	rewriteQuery := func(old, replacement string) plantedBug {
		return func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
			request.URL.RawQuery = strings.Replace(request.URL.RawQuery, old, replacement, 1)
			node.ServeHTTP(writer, request)
		}
	}
	for index, test := range []struct {
		name, requestPart string
		bug               plantedBug
	}{
		{"latest is stale", "/latest", serveStale},
		{"buckets of the fleet are stale", "group_by=", serveStale},
		{"range ends 1 ns late", "/readings", rewriteQuery("0&match", "0000001&match")},
		{"fleet mean omits a turbine", "avg%28avg_over_time", rewriteQuery("%7B", url.QueryEscape(`{turbine!="t0",`))},
		{"remote write is dropped", "/api/v1/write?", func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			writer.WriteHeader(http.StatusNoContent)
		}},
		{"interpolation is ignored", "interpolation=linear", rewriteQuery("=linear", "=previous")},
		{"rate is instant", "query=rate", rewriteQuery("query=rate", "query=irate")},
		{"gaps are too long", "/gaps", rewriteQuery("max_gap=", "max_gap=9")},
		{"CSV is stale", "format=csv", serveStale},
		{"CSV omits a turbine", "format=csv", rewriteQuery("%7B", url.QueryEscape(`{turbine!="t0",`))},
		{"Parquet omits a turbine", "format=parquet", rewriteQuery("%7B", url.QueryEscape(`{turbine!="t0",`))},
		{"churn: a farm's list is stale", "farm%3D", rewriteQuery("_bucket", url.QueryEscape(`turbine!~".*2",_bucket`))},
		{"churn: deletion is dropped", "/api/v1/delete", func(http.ResponseWriter, *http.Request, http.Handler) {}},
		{"churn: batch ID is ignored", "/api/v2/write", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
			request.Header.Del("Idempotency-Key")
			node.ServeHTTP(writer, request)
		}},
		{"churn: rollups expire with the readings", "/api/v1/retention", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
			if period := request.PostFormValue("readings"); period != "" {
				form := url.Values{"readings": {period}, "rollups": {period}, "confirm": {"true"}}.Encode()
				request.Body = io.NopCloser(strings.NewReader(form))
				request.ContentLength = int64(len(form))
			}
			node.ServeHTTP(writer, request)
		}},
		{"median has the wrong rank", "functions=p50", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
			response := httptest.NewRecorder()
			rewriteQuery("=p50", "=p52")(response, request, node)
			_, _ = io.WriteString(writer, strings.ReplaceAll(response.Body.String(), `"p52"`, `"p50"`))
		}},
		{"condition is ignored", "where=alarm", rewriteQuery("%21%3D+1", "%21%3D+9")},
		{"bins are of another sensor", "bin_by=power", rewriteQuery("bin_by=power", "bin_by=wind_speed")},
		{"ranking omits a turbine", "order_by=", rewriteQuery("%7B", url.QueryEscape(`{turbine!="t0",`))},
		{"ranking is reversed", "order_by=-", rewriteQuery("order_by=-", "order_by=")},
		{"states last too long", "/states", rewriteQuery("max_gap=", "max_gap=9")},
		{"remote read starts 1 ms late", "/api/v1/read?", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
			var decoded prompb.ReadRequest
			body, _ := io.ReadAll(request.Body)
			if message, err := snappy.Decode(nil, body); err == nil && decoded.Unmarshal(message) == nil && len(decoded.Queries) > 0 {
				decoded.Queries[0].StartTimestampMs++
				message, _ = decoded.Marshal() // It has just been decoded.
				body = snappy.Encode(nil, message)
			}
			request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
			node.ServeHTTP(writer, request)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			node := httputil.NewSingleHostReverseProxy(target)
			proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if strings.Contains(request.URL.Path+"?"+request.URL.RawQuery, test.requestPart) {
					test.bug(writer, request, node)
				} else {
					node.ServeHTTP(writer, request)
				}
			}))
			defer proxy.Close()
			dashboards := dashboard.Start(dashboard.Options{
				URLs: []string{proxy.URL}, Seed: uint64(index), SpoolDirectory: t.TempDir(), QueriesPerSecond: 400,
				Churn: strings.HasPrefix(test.name, "churn"),
			})
			defer dashboards.Abort()
			cluster.WaitUntil("an answer is reported as wrong", func() error {
				if counts := dashboards.CountOperations(); counts["query_wrong"] == 0 {
					return fmt.Errorf("the operations are %v", counts)
				}
				return nil
			})
			if err := dashboards.Finish(harness.Timeout); err == nil || !strings.Contains(err.Error(), "wrong answer") {
				t.Errorf("error %v, expected a wrong answer", err)
			}
		})
	}
}
