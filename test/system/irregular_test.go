package system

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/irregular"
	"github.com/juniper-grid/sensorlog/test/load"
)

// TestIrregularLinesAtTheSeriesLimit runs package irregular under part of the random schedule, while its shards reach the series limit.
// A seed from SENSORLOG_TEST_SEED runs the whole schedule.
func TestIrregularLinesAtTheSeriesLimit(t *testing.T) {
	runInParallel(t)
	seed := uint64(readIntegerSetting(t, "SENSORLOG_TEST_SEED", 0))
	episodeCount := len(faults)
	if seed == 0 {
		episodeCount = 4
	}
	options := newCompactingOptions()
	options.Nodes = []int{3, 3, 5}[seed%3]
	options.Proxies = true
	options.TLS = seed%4 >= 2
	options.Flags = []string{"--series-limit", "400"}
	cluster := harness.Start(t, options)
	cluster.WaitUntil("the series that a forced recovery writes are defined", func() error { return writeFleetLines(cluster, cluster.Nodes[0]) })
	s := &schedule{
		workload:         startWorkload(t, cluster, load.Options{Seed: seed}),
		random:           rand.New(rand.NewPCG(seed, 2)),
		diskCopies:       map[*harness.Node]harness.DiskCopy{},
		retentionCommand: []string{"retention", "set", "--readings", "forever", "--confirm"},
	}
	gateways := irregular.Start(irregular.Options{URLs: cluster.URLs(), Credentials: cluster.Credentials, Seed: seed, ExceedsSeriesLimit: true})
	t.Cleanup(gateways.Abort)
	for _, index := range s.random.Perm(len(faults))[:episodeCount] {
		s.runEpisode(faults[index])
	}
	waitForIrregularCounts(t, cluster, gateways)
	err := gateways.Finish(harness.Timeout)
	t.Logf("irregular operations: %v", gateways.CountOperations())
	requireNoError(t, err)
	s.finishAndVerify()
	requireNoError(t, gateways.VerifyAllNodes(cluster.URLs(), harness.Timeout))
}

// waitForIrregularCounts waits until the gateways have made every kind of operation. The series limit is reached after about 1,300 writes,
// however long those take, so the number of writes bounds the wait, and the timeout applies to each step of it.
func waitForIrregularCounts(t *testing.T, cluster *harness.Cluster, gateways *irregular.Workload) {
	const maxWriteCount, writesPerStep = 4000, 200
	initialCount := gateways.CountOperations()["write"]
	for target := writesPerStep; target <= maxWriteCount; target += writesPerStep {
		cluster.WaitUntil("the gateways have made every kind of operation, or further writes", func() error {
			requireNoError(t, gateways.Err())
			counts := gateways.CountOperations()
			if counts["write"]-initialCount >= target {
				return nil
			}
			return checkIrregularCounts(counts)
		})
	}
	requireNoError(t, checkIrregularCounts(gateways.CountOperations()))
}

func checkIrregularCounts(counts map[string]int) error {
	for _, kind := range []string{"line_invalid", "line_refused", "latest_json", "latest_csv", "readings_json", "readings_line", "aggregate_json"} {
		if counts[kind] < 20 {
			return fmt.Errorf("the gateways made %d operations of kind %s, too few to check anything", counts[kind], kind)
		}
	}
	return nil
}

// TestIrregularLinesFindPlantedBugs puts a faulty HTTP proxy in front of a correct node.
func TestIrregularLinesFindPlantedBugs(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1})
	target, err := url.Parse(cluster.Nodes[0].URL)
	requireNoError(t, err)
	var writeCount atomic.Int64
	replaceInResponse := func(old, replacement string) plantedBug {
		return func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
			response := httptest.NewRecorder()
			node.ServeHTTP(response, request)
			writer.WriteHeader(response.Code)
			_, _ = writer.Write(bytes.ReplaceAll(response.Body.Bytes(), []byte(old), []byte(replacement)))
		}
	}
	for index, test := range []struct {
		name, expected string
		bug            plantedBug
	}{
		{"negative zero loses its sign", "continues with", replaceInResponse(",-0,", ",0,")},
		{"float has needless digits", "continues with", replaceInResponse(".5,", ".50000000000000000001,")},
		{"invalid line has another number", "expected the invalid lines", replaceInResponse(`"line":`, `"line":1`)},
		{"rejected write is applied", "continues with", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
			if request.Method != http.MethodPost || request.Header.Get("Content-Encoding") == "" || writeCount.Add(1)%2 == 0 {
				node.ServeHTTP(writer, request)
				return
			}
			node.ServeHTTP(httptest.NewRecorder(), request)
			http.Error(writer, `{"outcome":"rejected"}`, http.StatusServiceUnavailable)
		}},
		{"earlier line wins", "continues with", func(writer http.ResponseWriter, request *http.Request, node http.Handler) {
			body, _ := io.ReadAll(request.Body)
			request.Body = io.NopCloser(bytes.NewReader(body))
			response := httptest.NewRecorder()
			node.ServeHTTP(response, request)
			if response.Code == http.StatusNoContent && request.Header.Get("Content-Encoding") == "" {
				lines := slices.Collect(bytes.Lines(body))
				slices.Reverse(lines)
				lines = slices.DeleteFunc(lines, func(line []byte) bool { return bytes.Contains(line, []byte(`"`)) })
				node.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, target.String()+"/write", bytes.NewReader(bytes.Join(lines, nil))))
			}
			writer.WriteHeader(response.Code)
			_, _ = writer.Write(response.Body.Bytes())
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			node := httputil.NewSingleHostReverseProxy(target)
			proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { test.bug(writer, request, node) }))
			defer proxy.Close()
			gateways := irregular.Start(irregular.Options{URLs: []string{proxy.URL}, Seed: uint64(index)})
			defer gateways.Abort()
			for deadline := time.Now().Add(harness.Timeout); gateways.Err() == nil && time.Now().Before(deadline); {
				time.Sleep(10 * time.Millisecond)
			}
			err := gateways.Err()
			if err == nil || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("error = %v, expected one with %q", err, test.expected)
			}
		})
	}
}
