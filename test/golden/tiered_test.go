package golden

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

const (
	// objectURL resolves to "objects" in the node's working directory. Listings store the URL, so a fixed path would not be portable.
	objectURL = "file:///proc/self/cwd/objects"

	// foundingShardCount is the least count with a directory, which an added shard needs.
	foundingShardCount = 2

	scopedBatchID = "scoped"
	changedValue  = 12345

	endedRowsPerBucket = 20
	endedBucketCount   = 144 // Of 10 minutes.
	endedRowCount      = endedBucketCount * endedRowsPerBucket
)

// endedStartSeconds has a midnight below the readings floor, and one above it.
var endedStartSeconds = []int64{firstExpiredSecond, 1_699_920_000}

func newTieredCluster(t *testing.T) (*harness.Cluster, *harness.Node) {
	cluster := harness.New(t, harness.Options{Nodes: 1, Shards: foundingShardCount})
	return cluster, cluster.Nodes[0]
}

// getEndedOffset returns the seconds from the first reading. They are irregular, so that rollups store integrals, but each bucket starts with a reading.
func getEndedOffset(index int64) int64 {
	return index*600/endedRowsPerBucket + index%endedRowsPerBucket*index%7
}

func getEndedPower(index int64) int64 { return index * 7919 % 1009 }

func getTokenID(token string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(token)))[:12] }

func createScopedToken(t *testing.T, node *harness.Node, adminToken string) string {
	t.Helper()
	return runCommand(t, node, "token", "create", "--role", "read,write", "--match", `{turbine="scoped"}`, "--token", adminToken)
}

func getJSON(t *testing.T, requestURL string, result any) {
	t.Helper()
	body, err := client.Get(requestURL)
	requireNoError(t, err)
	requireNoError(t, json.Unmarshal(body, result))
}

// readChanges returns the values of the turbine t4 that the change feed sends after cursor, and the last cursor.
func readChanges(t *testing.T, baseURL, cursor string) (values []float64, lastCursor string) {
	t.Helper()
	body, err := client.Get(baseURL + "/api/v1/changes?" + url.Values{"match[]": {`{turbine="t4"}`}, "cursor": {cursor}}.Encode())
	requireNoError(t, err)
	for line := range bytes.Lines(body) {
		event := struct {
			Values []float64
			Cursor string
		}{Cursor: lastCursor}
		requireNoError(t, json.Unmarshal(line, &event))
		values, lastCursor = append(values, event.Values...), event.Cursor
	}
	return values, lastCursor
}

// requireEndedSeries checks that the old owner's last value holds until its successor's first reading, and not for max_gap.
func requireEndedSeries(t *testing.T, baseURL string) {
	t.Helper()
	energies := make([]float64, endedBucketCount)
	for index := range int64(endedRowCount) {
		energies[index/endedRowsPerBucket] += float64(getEndedPower(index)*(getEndedOffset(index+1)-getEndedOffset(index))) / 3600
	}
	for _, start := range endedStartSeconds {
		for _, check := range []struct {
			field, function string
			expected        []float64
		}{{"power", "integral", energies}, {"wind_direction", "circular_mean", slices.Repeat([]float64{5}, endedBucketCount)}} {
			var result struct{ Series []map[string]json.RawMessage }
			getJSON(t, baseURL+"/api/v1/aggregate?"+url.Values{
				"match[]": {fmt.Sprintf(`%s{owner="old",start="%d"}`, check.field, start)}, "functions": {check.function + ",coverage"}, "step": {"10m"}, "max_gap": {"1h"},
			}.Encode(), &result)
			var actual []float64
			if len(result.Series) == 1 {
				requireNoError(t, json.Unmarshal(result.Series[0][check.function], &actual))
			}
			if !slices.EqualFunc(actual, check.expected, func(left, right float64) bool { return math.Abs(left-right) <= 1e-9*right }) {
				t.Errorf("%s of %s from %d: %s, expected %v", check.function, check.field, start, result.Series, check.expected)
			}
		}
	}
}

// requireTieredState checks what a tiered directory and its backup have in common.
func (e expectation) requireTieredState(t *testing.T, node *harness.Node, adminToken, scopedToken string, hasObjects bool) {
	t.Helper()
	baseURL, scopedURL := addToken(node.URL, adminToken), addToken(node.URL, scopedToken)
	var tiering struct {
		ObjectCount int `json:"object_count"`
	}
	var status harness.ClusterStatus
	getJSON(t, baseURL+"/api/v1/tiering", &tiering)
	getJSON(t, baseURL+"/api/v1/cluster", &status)
	if len(status.Shards) != foundingShardCount+1 || hasObjects && tiering.ObjectCount == 0 {
		t.Fatalf("%d shards and %d objects, expected %d shards, and objects: %t", len(status.Shards), tiering.ObjectCount, foundingShardCount+1, hasObjects)
	}
	e.requireReadings(t, baseURL)
	requireEndedSeries(t, baseURL)
	writeLines(t, scopedURL, scopedBatchID, e.ScopedBatch)
	e.requireBatchesApplyOnce(t, baseURL)

	readings, err := client.ReadReadings(scopedURL, apiclient.Query{Selector: allSeries})
	requireNoError(t, err)
	if len(readings) == 0 || slices.ContainsFunc(readings, func(reading apiclient.Reading) bool { return reading.Tags["turbine"] != "scoped" }) {
		t.Fatalf("the scoped token reads %v, expected only the turbine \"scoped\"", summarizeSeries(readings))
	}
	runCommand(t, node, "verify", "--token", adminToken)
}

// The subtests are sequential, because each changes the working directory.
func TestTieredDataDirectoriesOpen(t *testing.T) {
	if *tieredArchivePath != "" {
		t.Run("generate", generateTieredArchives)
	}
	for _, archive := range listArchives(t, "tiered-directory-*.tar.gz") {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			cluster, node := newTieredCluster(t)
			expected := extractArchive(t, archive, node.DataDirectory)
			t.Chdir(node.DataDirectory)
			for range 2 {
				node.Start()
				cluster.WaitUntilReady()
				expected.requireTieredState(t, node, expected.Token, expected.ScopedToken, true)
				if result := client.Write(addToken(node.URL, expected.RevokedToken), apiclient.WriteRequest{}); result.Status != http.StatusUnauthorized {
					t.Fatalf("write with the revoked token: %+v, expected status 401", result)
				}
				if values, _ := readChanges(t, addToken(node.URL, expected.Token), expected.Cursor); !slices.Contains(values, changedValue) {
					t.Fatalf("the change feed sends %v after the stored cursor, expected %d among them", values, changedValue)
				}
				node.Stop()
			}
		})
	}
}

func TestTieredBackupsRestore(t *testing.T) {
	forEachArchive(t, "tiered-backup-*.tar.gz", func(t *testing.T, archive string) {
		directory := t.TempDir()
		expected := extractArchive(t, archive, directory)
		for _, flags := range [][]string{nil, {"--tiering", "file://" + t.TempDir()}} {
			node := harness.Start(t, harness.Options{Nodes: 1, Shards: foundingShardCount, Backup: directory, Flags: flags}).Nodes[0]
			content, err := os.ReadFile(filepath.Join(node.DataDirectory, "admin-token"))
			requireNoError(t, err)
			adminToken := strings.TrimSpace(string(content))
			// A restored cluster lists its objects in the background, so their count is not checked.
			expected.requireTieredState(t, node, adminToken, createScopedToken(t, node, adminToken), false)
			node.Stop()
		}
	})
}
