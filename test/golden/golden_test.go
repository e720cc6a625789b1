// Package golden checks this version against the data directories, backups and parser decisions of earlier ones.
package golden

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// An archive holds the data directory of a one-node cluster, with this file added to it.
const expectationFile = "expectation.json"

// allSeries omits the ended series, whose staleness markers line protocol cannot express.
const allSeries = `{__name__!="",turbine!="ended"}`

var client = apiclient.New(harness.Timeout)

// expectation is computed from what was written, not from what the node returned.
type expectation struct {
	Token string `json:"token"`
	// Series maps "turbine/field" to the summary of its readings.
	Series map[string]seriesSummary `json:"series"`
	// Batches maps batch IDs to their bodies. A later write has corrected each batch.
	Batches map[string]string `json:"batches"`
	// HasExpiredSeries means that the directory holds the rollups of the expired series.
	HasExpiredSeries bool `json:"has_expired_series"`
	// ExpiredCounts maps a name of Series to the number of its numeric readings that only rollups hold.
	ExpiredCounts map[string]int `json:"expired_counts,omitempty"`

	// Retries and CursorReadingCount are set in the replicated archives. Their Cursor follows that many readings of longSelector.
	Retries            []retry `json:"retries,omitempty"`
	CursorReadingCount int     `json:"cursor_reading_count,omitempty"`

	// The remaining fields are set in the tiered archives, and ScopedToken and Cursor also in the replicated ones.
	ScopedToken  string `json:"scoped_token,omitempty"`
	RevokedToken string `json:"revoked_token,omitempty"`
	// ScopedBatch is the body that ScopedToken has written with scopedBatchID, and then corrected.
	ScopedBatch string `json:"scoped_batch,omitempty"`
	// Cursor is a cursor of the change feed from before the write of changedValue.
	Cursor string `json:"cursor,omitempty"`
}

type seriesSummary struct {
	ReadingCount int    `json:"reading_count"`
	NumberCount  int    `json:"number_count"`
	Digest       string `json:"digest"`
}

// summarizeSeries expects the readings of each series in ascending order.
func summarizeSeries(readings []apiclient.Reading) map[string]seriesSummary {
	summaries := map[string]seriesSummary{}
	for _, reading := range readings {
		name := reading.Tags["turbine"] + "/" + reading.Field
		summary := summaries[name]
		summary.ReadingCount++
		if _, isString := reading.Value.(string); !isString {
			summary.NumberCount++
		}
		summary.Digest = fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s %d %#v %[3]T", summary.Digest, reading.Timestamp, reading.Value)))
		summaries[name] = summary
	}
	return summaries
}

func newCluster(t *testing.T) (*harness.Cluster, *harness.Node) {
	cluster := harness.New(t, harness.Options{Nodes: 1, Shards: 1})
	return cluster, cluster.Nodes[0]
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func runTar(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := exec.Command("tar", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("tar: %v: %s", err, output)
	}
}

func writeLines(t *testing.T, baseURL, batchID, lines string) {
	t.Helper()
	if result := client.Write(baseURL, apiclient.WriteRequest{Body: []byte(lines), BatchID: batchID}); result.Status != http.StatusNoContent {
		t.Fatalf("write: %+v", result)
	}
}

func (e expectation) requireReadings(t *testing.T, baseURL string) {
	t.Helper()
	readings, err := client.ReadReadings(baseURL, apiclient.Query{Selector: allSeries})
	requireNoError(t, err)
	if actual := summarizeSeries(readings); len(actual) == 0 || !reflect.DeepEqual(actual, e.Series) {
		t.Fatalf("series = %v, expected %v", actual, e.Series)
	}
	e.requireCounts(t, baseURL, "1h")
	e.requireCounts(t, baseURL, "10m")
	if e.HasExpiredSeries {
		requireExpiredAggregates(t, baseURL)
	}
}

// requireCounts reads the rollups of the segments that have them.
func (e expectation) requireCounts(t *testing.T, baseURL, step string) {
	t.Helper()
	aggregates, err := client.ReadAggregate(baseURL, apiclient.Query{Selector: allSeries, Parameters: url.Values{"step": {step}, "functions": {"count"}}})
	requireNoError(t, err)
	counts := map[string]int{}
	for _, series := range aggregates {
		for _, count := range series.Count {
			counts[series.Labels["turbine"]+"/"+series.Labels["__name__"]] += int(count)
		}
	}
	for name, summary := range e.Series {
		if expectedCount := summary.NumberCount + e.ExpiredCounts[name]; counts[name] != expectedCount {
			t.Errorf("%s: count by %s = %d, expected %d", name, step, counts[name], expectedCount)
		}
	}
}

// requireBatchesApplyOnce repeats each batch, which must not undo its correction.
func (e expectation) requireBatchesApplyOnce(t *testing.T, baseURL string) {
	t.Helper()
	for batchID, lines := range e.Batches {
		writeLines(t, baseURL, batchID, lines)
	}
	e.requireReadings(t, baseURL)
}

// extractArchive unpacks archive into directory, and returns its expectation.
func extractArchive(t *testing.T, archive, directory string) (expected expectation) {
	t.Helper()
	requireNoError(t, os.MkdirAll(directory, 0o755))
	runTar(t, "-xzf", archive, "-C", directory)
	encoded, err := os.ReadFile(filepath.Join(directory, expectationFile))
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(encoded, &expected))
	return expected
}

func addToken(baseURL, token string) string {
	return strings.Replace(baseURL, "://", "://user:"+token+"@", 1)
}

func listArchives(t *testing.T, pattern string) []string {
	archives, err := filepath.Glob(filepath.Join("testdata", pattern))
	if len(archives) == 0 {
		t.Fatalf("testdata holds no %s (error: %v)", pattern, err)
	}
	return archives
}

// forEachArchive runs a subtest for each file of testdata that matches pattern.
func forEachArchive(t *testing.T, pattern string, run func(t *testing.T, archive string)) {
	for _, archive := range listArchives(t, pattern) {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			t.Parallel()
			run(t, archive)
		})
	}
}

func TestEarlierDataDirectoriesOpen(t *testing.T) {
	forEachArchive(t, "format-*.tar.gz", func(t *testing.T, archive string) {
		cluster, node := newCluster(t)
		expected := extractArchive(t, archive, node.DataDirectory)
		baseURL := addToken(node.URL, expected.Token)

		// The second start reads what this version has added to the directory.
		for range 2 {
			node.Start()
			cluster.WaitUntilReady()
			if result := client.Write(node.URL, apiclient.WriteRequest{}); result.Status != http.StatusUnauthorized {
				t.Fatalf("write without the token: %+v, expected status 401", result)
			}
			expected.requireReadings(t, baseURL)
			expected.requireBatchesApplyOnce(t, baseURL)
			runCommand(t, node, "verify", "--token", expected.Token)
			node.Stop()
		}
	})
}
