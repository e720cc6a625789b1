package system

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	goclient "github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// The retries stand for delayed attempts, which a shard cannot tell from them.
func TestRefusalOfEveryRowOfAShardIsFinal(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Flags: []string{"--series-limit", "1"}})
	node := cluster.Nodes[0]
	requireWrite(t, node, "", "junk,turbine=t9 a=0i 1", http.StatusNoContent)
	requireBothRefusals := func() {
		t.Helper()
		requireInvalidLines(t, cluster, node, "lines", formatFarmLines("north", 0, 2, 1), 1, 2)
		requireRefusedRows(t, cluster, "binary", 2, 0, 1)
	}
	requireBothRefusals()
	node.Stop()
	node.Flags = []string{"--series-limit", "100"}
	node.Start()
	cluster.WaitUntilReady()
	requireBothRefusals()
	writeUntilAcknowledged(cluster, node, "", formatFarmLines("north", 0, 2, 2))
	requireBothRefusals()
	requireValues(t, cluster, node, `{farm="north"}`, 2, 2)
}

func TestRefusalByTheDirectoryIsFinal(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 2, Flags: []string{"--directory-limit", "5"}})
	node := cluster.Nodes[0]
	requireWrite(t, node, "", formatFarmLines("west", 10, 14, 0), http.StatusNoContent)
	requireRefusals := func(suffix string) {
		t.Helper()
		requireInvalidLines(t, cluster, node, "lines"+suffix, formatFarmLines("south", 4, 5, 1), 1)
		requireInvalidLines(t, cluster, node, "no farm"+suffix, "scada,turbine=t5 power=1i 1700000000000000000", 1)
		requireRefusedRows(t, cluster, "binary"+suffix, 2, 0, 1)
	}
	const selector = `{turbine=~"t0|t1|t4|t5"}`
	for _, suffix := range []string{"1", "2"} { // The first refusal exempts no turbine from the limit.
		requireRefusals(suffix)
		requireValues(t, cluster, node, selector, 0, 0)
	}
	node.Stop()
	node.Flags = []string{"--directory-limit", "100"}
	node.Start()
	cluster.WaitUntilReady()
	writeUntilAcknowledged(cluster, node, "", formatFarmLines("north", 0, 2, 2)+formatFarmLines("south", 4, 5, 2)+"scada,turbine=t5 power=2i 1700000000000000000")
	requireRefusals("1")
	requireValues(t, cluster, node, selector, 4, 2)
}

// Each case has more turbines without rows than a rebuild takes from the previous table.
func TestRefusalsAreFinalAfterARebuild(t *testing.T) {
	for name, flags := range map[string][]string{
		"series limit":    {"--series-limit", "1", "--directory-limit", "12"},
		"directory limit": {"--directory-limit", "1"},
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Flags: append(flags, "--locality-key", "farm")})
			node := cluster.Nodes[0]
			requireWrite(t, node, "", "junk,turbine=t9 a=0i 1", http.StatusNoContent)
			requireRefusals := func() {
				t.Helper()
				requireRefusedRows(t, cluster, "binary", 4, 0, 1, 2, 3)
				requireInvalidLines(t, cluster, node, "lines", formatFarmLines("north", 4, 8, 1), 1, 2, 3, 4)
			}
			requireRefusals()
			requireCommand(t, node, "directory", "rebuild")
			node.Stop()
			node.Flags = []string{"--locality-key", "farm", "--series-limit", "100", "--directory-limit", "100"}
			node.Start()
			cluster.WaitUntilReady()
			writeUntilAcknowledged(cluster, node, "", formatFarmLines("north", 0, 8, 2))
			requireRefusals()
			requireValues(t, cluster, node, `{farm="north"}`, 8, 2)
		})
	}
}

// The directory is rebuilt between the cancellation of a batch and its successors. A second client then repeats the batch undivided.
func TestCancellationIsFinalAfterARebuild(t *testing.T) {
	const turbineCount, batchID = 300, "divided"
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Flags: []string{"--locality-key", "farm", "--directory-limit", "400"}})
	node := cluster.Nodes[0]
	target, err := url.Parse(node.URL)
	requireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	successorArrival, reportSuccessor := context.WithCancel(ctx)
	rebuild, endRebuild := context.WithCancel(ctx)
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch id := request.Header.Get("Idempotency-Key"); {
		case request.URL.Path == "/api/v1/cluster": // The client would bypass the proxy.
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		case id == batchID && request.ContentLength > 10_000:
			response.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		case id != batchID && id != "":
			reportSuccessor()
			<-rebuild.Done()
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, request)
	}))
	t.Cleanup(proxy.Close)
	batch := goclient.Batch{ID: batchID}
	for turbine := range turbineCount {
		source, err := goclient.NewSource("", "scada", map[string]string{"farm": "north", "turbine": fmt.Sprint("t", turbine)})
		requireNoError(t, err)
		requireNoError(t, batch.Add(source, time.Unix(1700000000, 0), goclient.Int("power", 1)))
	}
	sendBatch := func(address string) *goclient.Receipt {
		writer, err := goclient.New(goclient.Config{URLs: []string{address}, SplitLargeBatches: true})
		requireNoError(t, err)
		t.Cleanup(func() { writer.Close() })
		receipt, err := writer.Send(ctx, &batch)
		requireNoError(t, err)
		return receipt
	}
	receipt := sendBatch(proxy.URL)
	<-successorArrival.Done()
	requireCommand(t, node, "directory", "rebuild")
	endRebuild()
	requireNoError(t, receipt.Wait(ctx))
	writeUntilAcknowledged(cluster, node, "", formatFarmLines("north", 0, turbineCount, 2))
	requireNoError(t, sendBatch(node.URL).Wait(ctx))
	requireValues(t, cluster, node, `{farm="north"}`, turbineCount, 2)
}
