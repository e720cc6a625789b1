package system

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	goclient "github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// requireInvalidLines writes body until the result is final, and requires status 400 for exactly expectedLines.
func requireInvalidLines(t *testing.T, cluster *harness.Cluster, node *harness.Node, batchID, body string, expectedLines ...int) {
	t.Helper()
	var result apiclient.WriteResult
	cluster.WaitUntil("the write has a final result", func() error {
		result = apiclient.New(harness.Timeout).Write(node.URL, apiclient.WriteRequest{Body: []byte(body), BatchID: batchID})
		if result.Status == 0 || result.Status == http.StatusServiceUnavailable {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
	if result.Status != http.StatusBadRequest || !slices.Equal(result.InvalidLines, expectedLines) {
		t.Fatalf("batch %q to %s: %+v, expected status 400 for the lines %v", batchID, node.Name, result, expectedLines)
	}
}

func TestRetryReportsLinesThatTheSeriesLimitRefused(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 3, Shards: 1, Flags: []string{"--series-limit", "4"}})
	first := cluster.Nodes[0]
	requireWrite(t, first, "", "m,turbine=t1 known=0i 1\njunk,turbine=t1 a=0i,b=0i,c=0i 1", http.StatusNoContent)
	// Lines 1 and 2 differ only in their field.
	const body = "m,turbine=t1 known=1i 1\nm,turbine=t1 new=1i 1\ninvalid\nm,turbine=t2 x=1i,y=1i 1\n"
	requireInvalidLines(t, cluster, first, "partial", body, 2, 3, 4)
	requireValues(t, cluster, first, "known", 1, 1)
	requireWrite(t, first, "", "m,turbine=t1 known=2i 1", http.StatusNoContent)
	retryOnEachNode := func(event string) {
		t.Helper()
		t.Log("retry after", event)
		for _, node := range cluster.Nodes {
			requireInvalidLines(t, cluster, node, "partial", body, 2, 3, 4)
			requireValues(t, cluster, node, "known", 1, 2)
		}
	}
	retryOnEachNode("a correction")
	requireCommand(t, first, "delete", "--confirm", `{_measurement="junk",__name__="a"}`)
	retryOnEachNode("room for one of the lines")
	requireCommand(t, first, "delete", "--confirm", `{_measurement="junk"}`)
	retryOnEachNode("room for both lines")
	for _, node := range cluster.Nodes {
		writeUntilAcknowledged(cluster, node, "", "m,turbine=t1 known=2i,new=2i 1\nm,turbine=t2 y=2i,x=2i 1")
	}
	retryOnEachNode("later batches have defined the series")

	for _, node := range cluster.Nodes {
		node.Stop()
	}
	cluster.StartStoppedNodes()
	cluster.WaitUntilReady()
	retryOnEachNode("a restart of all nodes")
	for _, node := range cluster.Nodes {
		node.WipeDisk()
		node.Start()
		cluster.WaitUntilCaughtUp()
	}
	retryOnEachNode("every replica was rebuilt")
	requireValues(t, cluster, first, `{_measurement="m"}`, 4, 2)
	requireCommand(t, first, "verify")
}

// Once its series are defined and cached, the retry is sent as one joined row, which matches no omission.
func TestRetryOfJoinedLinesReportsRefusedLines(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Flags: []string{"--series-limit", "3"}})
	node := cluster.Nodes[0]
	requireWrite(t, node, "", "m a=0i,b=0i,c=0i 1", http.StatusNoContent)
	const body = "m a=1i 1\nm b=1i 1\nm c=1i 1\nm d=1i 1\n"
	requireInvalidLines(t, cluster, node, "partial", body, 4)
	node.Stop()
	node.Flags = []string{"--series-limit", "100"}
	node.Start()
	cluster.WaitUntilReady()
	writeUntilAcknowledged(cluster, node, "", "m a=2i,b=2i,c=2i,d=2i 1")
	requireInvalidLines(t, cluster, node, "partial", body, 4)
	requireValues(t, cluster, node, `{_measurement="m"}`, 4, 2)
}

func TestRetryReportsLinesThatAFullDirectoryRefused(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 2, Flags: []string{"--directory-limit", "5"}})
	node := cluster.Nodes[0]
	requireWrite(t, node, "", formatFarmLines("north", 0, 4, 0), http.StatusNoContent)
	body := formatFarmLines("north", 0, 5, 1)
	requireInvalidLines(t, cluster, node, "partial", body, 5)
	requireValues(t, cluster, node, `{farm="north"}`, 4, 1)
	node.Stop()
	node.Flags = []string{"--directory-limit", "100"}
	node.Start()
	cluster.WaitUntilReady()
	writeUntilAcknowledged(cluster, node, "", formatFarmLines("north", 0, 5, 2))
	requireInvalidLines(t, cluster, node, "partial", body, 5)
	requireValues(t, cluster, node, `{farm="north"}`, 5, 2)
}

// Only the part of its own destination lists a line that the directory has refused, however many parts the batch has.
func TestManyRefusedLinesDoNotHoldABatchOfManyShards(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 40, Flags: []string{"--directory-limit", "5"}})
	node := cluster.Nodes[0]
	requireWrite(t, node, "", formatFarmLines("north", 0, 4, 0), http.StatusNoContent)
	var body strings.Builder
	body.WriteString(formatFarmLines("north", 0, 4, 1) + strings.Repeat(formatFarmLines("north", 4, 5, 1), 8192))
	for index := range 400 { // These sources are hashed over the shards.
		fmt.Fprintf(&body, "mast%d speed=1i 1700000000000000000\n", index)
	}
	result := requireWrite(t, node, "excessive", body.String(), http.StatusBadRequest)
	if !strings.Contains(result.Message, "8192 invalid lines") {
		t.Errorf("a full directory gave %+v, expected 8192 invalid lines", result)
	}
	requireValues(t, cluster, node, `{farm="north"}`, 4, 1)
	requireValues(t, cluster, node, "speed", 400, 1)
}

// The batch takes most of the memory that one request may have.
func TestRefusedLineDoesNotHoldALargeBatch(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 2, Flags: []string{"--directory-limit", "2", "--memory-limit", "256MiB"}})
	const line = "m,farm=f,turbine=known a=1i 1000000000000000000\n"
	writeUntilAcknowledged(cluster, cluster.Nodes[0], "", line)
	requireInvalidLines(t, cluster, cluster.Nodes[0], "large", "m,farm=f,turbine=new a=1i 1\n"+strings.Repeat(line, 140_000), 1)
}

// requireRefusedRows writes one reading of each turbine of a farm through a new Go client, and requires that exactly expectedRows are refused.
func writeBinaryBatch(t *testing.T, cluster *harness.Cluster, batchID string, turbineCount int) error {
	t.Helper()
	writer, err := goclient.New(goclient.Config{URLs: cluster.URLs()})
	requireNoError(t, err)
	defer writer.Close()
	batch := goclient.Batch{ID: batchID}
	for turbine := range turbineCount {
		source, err := goclient.NewSource("", "scada", map[string]string{"farm": "north", "turbine": fmt.Sprint("t", turbine)})
		requireNoError(t, err)
		requireNoError(t, batch.Add(source, time.Unix(1700000000, 0), goclient.Int("power", 1)))
	}
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	return writer.Write(ctx, &batch)
}

func requireRefusedRows(t *testing.T, cluster *harness.Cluster, batchID string, turbineCount int, expectedRows ...int) {
	t.Helper()
	err := writeBinaryBatch(t, cluster, batchID, turbineCount)
	refusal, isRefused := errors.AsType[*goclient.RefusedRowsError](err)
	if !isRefused || !slices.EqualFunc(refusal.Rows, expectedRows, func(refused goclient.RefusedRow, index int) bool { return refused.Index == index }) {
		t.Fatalf("batch %q: error = %v, expected the refusal of the rows %v", batchID, err, expectedRows)
	}
}

// The second client stands for one that completes the spool of a client which crashed before it reported the refusal.
func TestGoClientRetryReportsRefusedRows(t *testing.T) {
	for flag, limit := range map[string]string{"--series-limit": "4", "--directory-limit": "5"} {
		t.Run(flag, func(t *testing.T) {
			runInParallel(t)
			cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Flags: []string{"--locality-key", "farm", flag, limit}})
			node := cluster.Nodes[0]
			requireWrite(t, node, "", formatFarmLines("north", 0, 4, 0), http.StatusNoContent)
			requireRefusedRows(t, cluster, "partial", 6, 4, 5)
			requireValues(t, cluster, node, `{farm="north"}`, 4, 1)
			node.Stop()
			node.Flags = []string{flag, "100"}
			node.Start()
			cluster.WaitUntilReady()
			writeUntilAcknowledged(cluster, node, "", formatFarmLines("north", 0, 5, 2))
			requireRefusedRows(t, cluster, "partial", 6, 4, 5)
			requireValues(t, cluster, node, `{farm="north"}`, 5, 2)
		})
	}
}

// A client would send refused rows under a new ID, and so bring the deleted readings back.
func TestRetryOfAStoredBatchIsNotRefusedAfterADeletion(t *testing.T) {
	for name, flags := range map[string][]string{
		"series limit":    {"--locality-key", "farm", "--series-limit", "4"},
		"directory limit": {"--locality-key", "farm", "--directory-limit", "5"},
		"no directory":    {"--series-limit", "4"},
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Flags: flags})
			node := cluster.Nodes[0]
			sendBatches := func() {
				t.Helper()
				writeUntilAcknowledged(cluster, node, "lines", formatFarmLines("north", 0, 4, 1))
				writeUntilAcknowledged(cluster, node, "deleted lines", formatFarmLines("north", 0, 2, 1))
				requireNoError(t, writeBinaryBatch(t, cluster, "rows", 4))
				requireNoError(t, writeBinaryBatch(t, cluster, "deleted-rows", 2))
			}
			sendBatches()
			requireCommand(t, node, "delete", `{turbine=~"t0|t1"}`, "--confirm")
			if slices.Contains(flags, "--locality-key") {
				requireCommand(t, node, "directory", "rebuild")
			}
			writeUntilAcknowledged(cluster, node, "", formatFarmLines("north", 2, 6, 2))
			sendBatches()
			requireInvalidLines(t, cluster, node, "new", formatFarmLines("north", 0, 3, 2), 1, 2)
			requireRefusedRows(t, cluster, "new-rows", 2, 0, 1)
			requireValues(t, cluster, node, `{farm="north"}`, 4, 2)
		})
	}
}

func TestRetryOfATrimmedBatchReportsNoDeletedTurbine(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Flags: []string{"--locality-key", "farm", "--directory-limit", "5"}})
	node := cluster.Nodes[0]
	requireRefusals := func() {
		t.Helper()
		requireInvalidLines(t, cluster, node, "lines", formatFarmLines("north", 0, 6, 1), 5, 6)
		requireRefusedRows(t, cluster, "rows", 6, 4, 5)
	}
	requireRefusals()
	// The entry of t0 goes to t6, and then that of t1 to t4, whose rows the directory no longer refuses.
	for deleted, added := range []int{6, 4} {
		requireCommand(t, node, "delete", fmt.Sprintf(`{turbine="t%d"}`, deleted), "--confirm")
		requireCommand(t, node, "directory", "rebuild")
		writeUntilAcknowledged(cluster, node, "", formatFarmLines("north", 2, 4, 2)+formatFarmLines("north", added, added+1, 2))
		requireRefusals()
	}
	requireValues(t, cluster, node, `{farm="north"}`, 4, 2)
}
