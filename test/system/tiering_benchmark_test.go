package system

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/harness"
)

const (
	objectReadsMetric     = `sensorlog_object_store_operations_total{operation="read"`
	objectReadBytesMetric = `sensorlog_object_store_bytes_total{operation="read"`
)

// BenchmarkTieredHistory loads SENSORLOG_TEST_DAYS of SENSORLOG_TEST_TURBINES at the real rates, in as many segments per day as a full shard has.
// It times cold queries before and after their move to the object store, and then the creation of a further replica.
func BenchmarkTieredHistory(b *testing.B) {
	const fullShardTurbines, roundCount = 250, 3
	dayCount, turbineCount := readIntegerSetting(b, "SENSORLOG_TEST_DAYS", 30), readIntegerSetting(b, "SENSORLOG_TEST_TURBINES", 1)
	objects := harness.NewObjectStore(b)
	scaleDown := fullShardTurbines / turbineCount
	cluster := harness.Start(b, harness.Options{
		Nodes: 1, Shards: 1, MemoryLimit: "4GiB", Environment: objects.Environment(),
		Flags: []string{"--scale-down", strconv.Itoa(scaleDown), "--seal-size", strconv.Itoa(256 * (8 << 20) / scaleDown)},
	})
	objects.Start(b, cluster)
	node, end := cluster.Nodes[0], time.Now().UTC().Truncate(24*time.Hour)
	output, err := exec.CommandContext(b.Context(), harness.Binary(b), "bench", "--url", node.URL, "--profile", "shard", "--rate-divisor", "1", "--start", end.Format(time.RFC3339),
		"--turbines", strconv.Itoa(turbineCount), "--history-days", strconv.Itoa(dayCount), "--no-check", "--no-replica-lag", "--quiet", "--warm-up", "0s").CombinedOutput()
	if err != nil {
		b.Fatalf("loading the history: %v: %s", err, output)
	}
	const sensor, turbine = `wind_speed{turbine="t00000"}`, `{turbine="t00000"}`
	oneDay := fmt.Sprintf("&start=%d&end=%d", end.AddDate(0, 0, -2).Unix(), end.AddDate(0, 0, -1).Unix())
	allDays := fmt.Sprintf("&start=%d&end=%d", end.AddDate(0, 0, -dayCount).Unix(), end.Unix())
	measureQueries := func(placement string) {
		for _, query := range []struct{ name, path, selector string }{
			{"sensor's raw day", "readings?format=csv" + oneDay, sensor},
			{"turbine's raw day", "readings?format=csv" + oneDay, turbine},
			{"sensor's raw history", "readings?format=csv" + allDays, sensor},
			{"turbine's means by day", "aggregate?step=1d&functions=mean" + allDays, turbine},
			{"turbine's means by hour", "aggregate?step=1h&functions=mean" + allDays, turbine},
		} {
			for range roundCount {
				node.Restart()
				cluster.WaitUntilReady()
				fmt.Printf("%-6s %-24s %s\n", placement, query.name, measureQuery(b, node, query.path+"&match[]="+url.QueryEscape(query.selector)))
			}
		}
	}
	measureQueries("local")
	runUntilSuccess(cluster, node, "tiering", "set", harness.TieringURL, "--after", "0s")
	if output, err := exec.CommandContext(b.Context(), harness.Binary(b), "tiering", "run", "--url", node.URL).CombinedOutput(); err != nil {
		b.Fatalf("uploading the history: %v: %s", err, output)
	}
	fmt.Printf("%.0f objects of %.0f bytes; %.0f bytes of stubs and %.0f of rollups; %.0f puts and %.0f reads\n", waitForMetric(cluster, node, "sensorlog_tiering_objects"),
		node.ReadMetric(tieredBytesMetric), node.ReadMetric("sensorlog_tiering_stub_bytes"), node.ReadMetric("sensorlog_rollup_bytes"),
		node.ReadMetric(`sensorlog_object_store_operations_total{operation="put"`), node.ReadMetric(objectReadsMetric))
	measureQueries("tiered")

	start, added := time.Now(), cluster.AddNode()
	cluster.WaitUntil(added.Name+" is ready", added.CheckReady)
	rollupBytes := waitForMetric(cluster, added, "sensorlog_rollup_bytes")
	fmt.Printf("a new replica has %.0f bytes of rollups after %v, with %.0f reads of objects\n", rollupBytes, time.Since(start), added.ReadMetric(objectReadsMetric))
}

// waitForMetric returns the first positive value.
func waitForMetric(cluster *harness.Cluster, node *harness.Node, name string) (value float64) {
	cluster.WaitUntil(node.Name+" reports "+name, func() error {
		if value = node.ReadMetric(name); value <= 0 {
			return fmt.Errorf("its value is %v", value)
		}
		return nil
	})
	return value
}

func measureQuery(b *testing.B, node *harness.Node, path string) string {
	const cpuMetric = "process_cpu_seconds_total"
	readCount, readBytes, cpuSeconds := node.ReadMetric(objectReadsMetric), node.ReadMetric(objectReadBytesMetric), node.ReadMetric(cpuMetric)
	start := time.Now()
	response, err := (&http.Client{Transport: &http.Transport{DisableCompression: true}}).Get(node.URL + "/api/v1/" + path)
	if err != nil {
		b.Fatal(err)
	}
	defer response.Body.Close()
	sizeBytes, err := io.Copy(io.Discard, response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		b.Fatalf("%s: status %d, error %v", path, response.StatusCode, err)
	}
	return fmt.Sprintf("%6d ms, %5.2f CPU s, %7.1f MB answered, %4.0f requests, %7.1f MB fetched", time.Since(start).Milliseconds(), node.ReadMetric(cpuMetric)-cpuSeconds,
		float64(sizeBytes)/1e6, node.ReadMetric(objectReadsMetric)-readCount, (node.ReadMetric(objectReadBytesMetric)-readBytes)/1e6)
}
