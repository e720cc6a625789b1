//go:build linux

package collectors

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

const (
	backlogFieldCount  = 67
	linkBytesPerSecond = 2_000_000 / 8
	maxAnswerTime      = 4 * time.Second
	farmLinesPerSecond = 100
)

// formatBacklog returns lines with long field names, and values of full precision, which gzip cannot shorten.
func formatBacklog(lineCount int) (body []byte) {
	random := rand.New(rand.NewPCG(1, 0))
	start := time.Now().Add(-time.Hour).UnixNano()
	for line := range lineCount {
		body = fmt.Appendf(body, "turbine,farm=f003,turbine=t%05d", line%turbineCount)
		separator := ' '
		for field := range backlogFieldCount {
			body = fmt.Appendf(body, "%cgearbox_bearing_temperature_%02d=%v", separator, field, 100*random.Float64())
			separator = ','
		}
		body = fmt.Appendf(body, " %d\n", start+int64(line))
	}
	return body
}

// readBatchSettings returns the batch size and the timeout of a sample configuration of Telegraf.
func readBatchSettings(t *testing.T, output string) (batchSize int, timeout time.Duration) {
	config, err := os.ReadFile("../../deploy/telegraf/" + output + ".conf")
	if err != nil {
		t.Fatal(err)
	}
	findSetting := func(name, defaultValue string) string {
		if match := regexp.MustCompile(`(?m)^ *` + name + ` = "?(\w+)`).FindSubmatch(config); match != nil {
			return string(match[1])
		}
		return defaultValue
	}
	if encoding := findSetting("content_encoding", "gzip"); encoding != "gzip" {
		t.Fatalf("content_encoding is %q, expected gzip", encoding)
	}
	batchSize, err = strconv.Atoi(findSetting("metric_batch_size", "1000"))
	if err == nil {
		timeout, err = time.ParseDuration(findSetting("timeout", "5s"))
	}
	if err != nil {
		t.Fatal(err)
	}
	return batchSize, timeout
}

// After an outage Telegraf sends full batches. It discards one that gets 413, and repeats forever one that times out.
func TestFullTelegrafBatchFitsASmallNodeAndASlowLink(t *testing.T) {
	if testing.Short() {
		t.Skip("starts server processes")
	}
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	for index, output := range []string{"influxdb", "influxdb_v2"} {
		batchSize, timeout := readBatchSettings(t, output)
		body := formatBacklog(batchSize)
		var compressed bytes.Buffer
		compressor := gzip.NewWriter(&compressed)
		_, _ = compressor.Write(body) // A bytes.Buffer does not fail.
		compressor.Close()
		uploadTime := time.Duration(compressed.Len()) * time.Second / linkBytesPerSecond
		if uploadTime+maxAnswerTime > timeout {
			t.Errorf("%s: %d lines take %v to upload and up to %v to store, expected at most the timeout of %v", output, batchSize, uploadTime, maxAnswerTime, timeout)
		}
		// With one of three nodes paused, a third of the batches first time out.
		if rate := float64(batchSize) / (uploadTime + timeout/3).Seconds(); rate < 1.5*farmLinesPerSecond {
			t.Errorf("%s: beside a paused node the rate is %.0f lines per second, expected 1.5 times a farm's %d", output, rate, farmLinesPerSecond)
		}
		var result apiclient.WriteResult
		cluster.WaitUntil("the batch gets a final answer", func() error {
			result = apiclient.New(timeout).Write(cluster.Nodes[index].URL, apiclient.WriteRequest{Body: body}) // This node has cached no series.
			if result.Status == 0 || result.Status == http.StatusServiceUnavailable {
				return fmt.Errorf("write: %+v", result)
			}
			return nil
		})
		if result.Status != http.StatusNoContent {
			t.Errorf("%s: a batch of %d lines got %+v, expected 204", output, batchSize, result)
		}
	}
}
