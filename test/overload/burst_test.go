package overload

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

const (
	burstGatewayCount       = 30
	burstTurbinesPerGateway = 50
	burstBatchesPerGateway  = 90
)

// formatBurstBatch returns one line per turbine of gateway. Every field has the value tick.
func formatBurstBatch(gateway, tick int, start time.Time) (body []byte) {
	var fields []byte
	for field := range fieldCount {
		fields = fmt.Appendf(fields, ",sensor_with_a_long_name_%d=%di", field, tick)
	}
	for turbine := range burstTurbinesPerGateway {
		body = fmt.Appendf(body, "burst,farm=f%d,turbine=t%d-%d %s %d\n", gateway, gateway, turbine, fields[1:], start.UnixNano()+int64(tick))
	}
	return body
}

// All batches of the burst are due at once, and a gateway sends each attempt to the next node, which has not cached its sources.
// The test has no bound on a rate, so its outcome does not depend on the core's speed.
func TestStarvedNodesDrainABurstWithoutLoggingNames(t *testing.T) {
	const namedRowsMetric, lookedUpRowsMetric = "sensorlog_ingest_named_rows_total", "sensorlog_ingest_looked_up_rows_total"
	cluster := harness.Start(t, harness.Options{Nodes: 5, Shards: 10, MemoryLimit: "1GiB"})
	client, start := apiclient.New(harness.Timeout), time.Now()
	var retryCount atomic.Int64
	sendBatch := func(gateway, tick int) {
		request := apiclient.WriteRequest{Body: formatBurstBatch(gateway, tick, start), BatchID: fmt.Sprint(gateway, "-", tick)}
		for attempt, backoff := 0, 10*time.Millisecond; ; attempt, backoff = attempt+1, min(2*backoff, time.Second) {
			result := client.Write(cluster.Nodes[(gateway+tick+attempt)%len(cluster.Nodes)].URL, request)
			if result.Status == http.StatusNoContent {
				return
			} else if result.Status != http.StatusServiceUnavailable || time.Since(start) > 3*time.Minute {
				t.Errorf("attempt %d of batch %s failed: %+v", attempt, request.BatchID, result)
				return
			}
			retryCount.Add(1)
			time.Sleep(backoff)
		}
	}
	for gateway := range burstGatewayCount {
		sendBatch(gateway, 0)
	}
	namedRowsBefore := sumMetric(cluster, namedRowsMetric)
	moveToOneCore(t, cluster.Nodes)
	var batches sync.WaitGroup
	for index := range burstGatewayCount * burstBatchesPerGateway {
		batches.Go(func() { sendBatch(index%burstGatewayCount, 1+index/burstGatewayCount) })
	}
	batches.Wait()

	const lineCount = burstGatewayCount * burstBatchesPerGateway * burstTurbinesPerGateway
	namedRowCount, lookedUpRowCount := sumMetric(cluster, namedRowsMetric)-namedRowsBefore, sumMetric(cluster, lookedUpRowsMetric)
	t.Logf("%v after the start: %d retries, %v lines looked up and %v logged with names", time.Since(start), retryCount.Load(), lookedUpRowCount, namedRowCount)
	// A shard that answers nothing for a second gets no lookup, so a slow core leaves some rows with names.
	if namedRowCount > lineCount/50 || lookedUpRowCount == 0 {
		t.Errorf("%v of %d lines were logged with names and %v looked up, expected at most 2%% and at least 1", namedRowCount, lineCount, lookedUpRowCount)
	}
	form := url.Values{"match[]": {`{_measurement="burst"}`}, "functions": {"count,sum"}, "group_by": {""}, "format": {"csv"}}
	form.Set("start", start.UTC().Format(time.RFC3339Nano))
	const seriesCount = burstGatewayCount * burstTurbinesPerGateway * fieldCount
	expected := fmt.Sprintf(",%d,%d", seriesCount*(burstBatchesPerGateway+1), seriesCount*burstBatchesPerGateway*(burstBatchesPerGateway+1)/2)
	var actual string
	cluster.WaitUntil("the readings are counted", func() (err error) {
		actual, err = cluster.Nodes[0].Get("/api/v1/aggregate?" + form.Encode())
		return err
	})
	if !strings.HasSuffix(strings.TrimSpace(actual), expected) {
		t.Errorf("the count and sum are %q, expected %q", actual, expected)
	}
}
