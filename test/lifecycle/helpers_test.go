// Package lifecycle_test runs retention, deletion, backup and restore on real processes.
package lifecycle_test

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

const (
	day          = 24 * time.Hour
	turbineCount = 16
	// A day's batch has one reading per turbine and readingInterval, from its midnight on.
	readingInterval    = time.Second
	readingsPerDay     = 3000
	dayBytes           = 4 * turbineCount * readingsPerDay // The size of its random values.
	segmentBytesMetric = `sensorlog_replication_received_bytes_total{kind="segment"`
)

var (
	client = apiclient.New(harness.Timeout)
	today  = time.Now().UTC().Truncate(day)
	// smallSegments makes a follower that misses a few batches catch up by segments.
	smallSegments = []string{"--seal-size", "256KiB"}
)

func computeMidnight(ageDays int) time.Time { return today.Add(-time.Duration(ageDays) * day) }

func formatMidnight(ageDays int) string { return computeMidnight(ageDays).Format(time.RFC3339) }

// formatPeriod returns the retention period that keeps the day of age ageDays, even if the test passes midnight.
func formatPeriod(ageDays int) string {
	return fmt.Sprintf("%dd", time.Since(computeMidnight(ageDays))/day)
}

// buildDay returns a batch of incompressible values of one field.
func buildDay(field string, ageDays int) apiclient.WriteRequest {
	random := rand.New(rand.NewPCG(uint64(ageDays), 0))
	var body []byte
	for index := range readingsPerDay {
		timestamp := computeMidnight(ageDays).Add(time.Duration(index) * readingInterval).UnixNano()
		for turbine := range turbineCount {
			body = fmt.Appendf(body, "turbine,turbine=t%d %s=%di %d\n", turbine, field, random.Int32(), timestamp)
		}
	}
	return apiclient.WriteRequest{Body: body, BatchID: fmt.Sprint(field, ageDays)}
}

// buildLine returns one reading of turbine t0, at the midnight of the given age.
func buildLine(field string, value, ageDays int) []byte {
	return fmt.Appendf(nil, "turbine,turbine=t0 %s=%di %d\n", field, value, computeMidnight(ageDays).UnixNano())
}

// sendWrite repeats request while it is answered with 503.
func sendWrite(cluster *harness.Cluster, node *harness.Node, request apiclient.WriteRequest) (result apiclient.WriteResult) {
	cluster.WaitUntil("a write is answered", func() error {
		result = client.Write(node.URL, request)
		if result.Status == http.StatusServiceUnavailable {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	return result
}

func requireWrite(t *testing.T, cluster *harness.Cluster, node *harness.Node, request apiclient.WriteRequest) {
	t.Helper()
	if result := sendWrite(cluster, node, request); result.Status != http.StatusNoContent {
		t.Fatalf("write to %s: %+v, expected status 204", node.Name, result)
	}
}

// readLocally returns the readings of the node's own replicas, where it has them.
func readLocally(cluster *harness.Cluster, node *harness.Node, selector string) (readings []apiclient.Reading) {
	cluster.WaitUntil(node.Name+" answers a read", func() (err error) {
		readings, err = client.ReadReadings(node.URL, apiclient.Query{Selector: selector, IsFollower: true})
		return err
	})
	return readings
}

// countAggregated returns the number of readings that daily aggregates of selector count on the node.
func countAggregated(t *testing.T, node *harness.Node, selector string) (total int) {
	t.Helper()
	series, err := client.ReadAggregate(node.URL, apiclient.Query{
		Selector: selector, IsFollower: true, Parameters: map[string][]string{"step": {"1d"}, "functions": {"count"}},
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, one := range series {
		for _, count := range one.Count {
			total += int(count)
		}
	}
	return total
}

func requireOutput(t *testing.T, node *harness.Node, expected string, arguments ...string) string {
	t.Helper()
	output, err := node.Run(arguments...)
	if err != nil || !strings.Contains(output, expected) {
		t.Fatalf("sensorlog %v: output %q, error %v; expected success with %q", arguments, output, err, expected)
	}
	return output
}

func requireFailure(t *testing.T, node *harness.Node, expected string, arguments ...string) {
	t.Helper()
	if output, err := node.Run(arguments...); err == nil || !strings.Contains(output+err.Error(), expected) {
		t.Fatalf("sensorlog %v: output %q, error %v; expected a failure with %q", arguments, output, err, expected)
	}
}

// listSegmentFiles returns the size of each segment file below directory.
func listSegmentFiles(directory string) map[string]int64 {
	sizes := map[string]int64{}
	// A merge may remove a file during the walk.
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, ".segment") {
			if info, err := entry.Info(); err == nil {
				sizes[path] = info.Size()
			}
		}
		return nil
	})
	return sizes
}

func sumSegmentBytes(directory string) (total int64) {
	for _, size := range listSegmentFiles(directory) {
		total += size
	}
	return total
}

func waitForSegmentBytes(t *testing.T, cluster *harness.Cluster, minBytes, maxBytes int64) {
	t.Helper()
	for _, node := range cluster.Nodes {
		cluster.WaitUntil(node.Name+" has segments of the expected size", func() error {
			if actual := sumSegmentBytes(node.DataDirectory); actual < minBytes || actual > maxBytes {
				return fmt.Errorf("segments take %d bytes, expected %d to %d", actual, minBytes, maxBytes)
			}
			return nil
		})
		t.Logf("%s has %d bytes of segments", node.Name, sumSegmentBytes(node.DataDirectory))
	}
}

func restartAndCatchUpBySegments(t *testing.T, cluster *harness.Cluster, node *harness.Node) {
	t.Helper()
	node.Start()
	cluster.WaitUntilReady()
	cluster.WaitUntilCaughtUp()
	if node.ReadMetric(segmentBytesMetric) == 0 {
		t.Fatalf("%s received no segment", node.Name)
	}
}
