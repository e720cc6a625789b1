package operations_test

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// buildUniqueTagBatch returns lines that each have a new value of the tag request.
func buildUniqueTagBatch(sequence int) apiclient.WriteRequest {
	const lineCount = 2000
	var body []byte
	for line := range lineCount {
		body = fmt.Appendf(body, "turbine,turbine=t%d,request=%032d power=1,wind=2 1\n", line%turbineCount, sequence*lineCount+line)
	}
	return apiclient.WriteRequest{Body: body}
}

func requireStoredOnce(t *testing.T, node *harness.Node, body string) {
	t.Helper()
	if result := apiclient.New(harness.Timeout).Write(node.URL, apiclient.WriteRequest{Body: []byte(body)}); result.Status != http.StatusNoContent {
		t.Fatalf("%q to %s: %+v", body, node.Name, result)
	}
}

func TestUniqueTagIsRefusedNamedAndDeleted(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Nodes: 3, Shards: 4, MemoryLimit: "128MiB"})
	first, api := cluster.Nodes[0], apiclient.New(harness.Timeout)
	writeBatch(t, cluster, first, 0)
	writer := startStrictWriter(t, cluster.URLs()...)
	for sequence := 0; ; sequence++ {
		result := api.Write(cluster.Nodes[sequence%3].URL, buildUniqueTagBatch(sequence))
		if result.Status == http.StatusBadRequest && strings.Contains(result.Message, "--memory-limit") {
			break
		}
		if result.Status != http.StatusNoContent && result.Status != http.StatusServiceUnavailable || sequence == 200 {
			t.Fatalf("batch %d of new series: %+v", sequence, result)
		}
	}
	if output := requireSuccess(t, first, "status"); !strings.Contains(output, `the tag "request"`) {
		t.Fatalf("status does not name the tag:\n%s", output)
	}
	writer.finishAndCheck(first)

	cluster.KillAll()
	cluster.StartStoppedNodes()
	cluster.WaitUntilReady()
	absent := cluster.Nodes[2]
	absent.Stop()
	cluster.WaitUntil("the series are deleted", func() error {
		_, err := first.Run("delete", "--confirm", `{request!=""}`)
		return err
	})
	absent.Start()
	cluster.WaitUntilCaughtUp()
	waitForStatus(cluster, first, "only the real series remain", func(status clusterstatus.Status) error {
		for _, node := range cluster.Nodes {
			if sizeBytes := node.ReadMetric(`sensorlog_memory_used_bytes{class="series"}`); sizeBytes == 0 || sizeBytes > 1<<20 {
				return fmt.Errorf("the series of %s take %.0f bytes", node.Name, sizeBytes)
			}
		}
		if problems := status.FindProblems(); len(problems) > 0 || !strings.HasSuffix(status.Summarize(), fmt.Sprint(" ", turbineCount, " series")) {
			return fmt.Errorf("%s, with problems %+v", status.Summarize(), problems)
		}
		return nil
	})
	if values, err := absent.Get("/api/v1/label/request/values?consistency=follower"); err != nil || strings.Contains(values, "000") {
		t.Fatalf("the deleted tag has the values %.200s and error %v", values, err)
	}
	requireStoredOnce(t, first, string(buildUniqueTagBatch(0).Body))
	requireBatches(t, absent, writer.batchCount)
	requireSuccess(t, first, "verify")
}

// Every node has cached the IDs of the series that a deletion drops. No write may fail or be lost because of that.
func TestDeletedSeriesCanBeWrittenAgainAtOnce(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Nodes: 3, Shards: 4})
	api := apiclient.New(harness.Timeout)
	writeBatch(t, cluster, cluster.Nodes[0], 0)
	writer := startStrictWriter(t, cluster.URLs()...)
	for round, selector := range []string{`{_measurement="mast"}`, `{_measurement="mast",__name__="a b"}`, `{_measurement="mast"}`} {
		for _, node := range cluster.Nodes {
			requireStoredOnce(t, node, `mast,turbine=t1 a\ b=0,c=0 1`)
		}
		requireSuccess(t, cluster.Nodes[0], "delete", "--confirm", selector)
		// The first node learns the new IDs from a new field. The others send the dropped ones.
		requireStoredOnce(t, cluster.Nodes[0], fmt.Sprintf(`mast,turbine=t1 new%d=1 9`, round))
		for index, node := range cluster.Nodes {
			requireStoredOnce(t, node, fmt.Sprintf(`mast,turbine=t1 a\ b=%d,c=%d %d`, round, round+10, 2+index))
		}
		readings, err := api.ReadReadings(cluster.Nodes[1].URL, apiclient.Query{Selector: `{__name__="a b"}`})
		if err != nil || len(readings) != 3 || readings[0].Timestamp != 2 || readings[0].Value != float64(round) || readings[2].Value != float64(round) {
			t.Fatalf("after deleting %s: readings %+v and error %v, expected the value %d at 2, 3 and 4", selector, readings, err, round)
		}
	}
	writer.finishAndCheck(cluster.Nodes[0])
}

func TestGoClientWritesADeletedSeriesAgain(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Nodes: 3, Shards: 4})
	connection, err := client.New(client.Config{URLs: cluster.URLs()})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	source, err := client.NewSource("", "mast", map[string]string{"farm": "f1", "turbine": "t1"})
	if err != nil {
		t.Fatal(err)
	}
	for round := range int64(4) {
		var batch client.Batch
		if err := errors.Join(batch.Add(source, time.Unix(round, 0), client.Int("round", round)), connection.Write(t.Context(), &batch)); err != nil {
			t.Fatal(err)
		}
		readings, err := apiclient.New(harness.Timeout).ReadReadings(cluster.Nodes[1].URL, apiclient.Query{Selector: "round"})
		if err != nil || len(readings) != 1 || readings[0].Value != round {
			t.Fatalf("readings %+v and error %v, expected only the value %d", readings, err, round)
		}
		requireSuccess(t, cluster.Nodes[0], "delete", "--confirm", "round")
	}
}
