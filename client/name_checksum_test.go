package client

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
)

// checkWriteAfterRollback lets client cache IDs, gives those to other series in the same epoch, and writes again.
func checkWriteAfterRollback(t *testing.T, engine *ingesttest.Engine, config Config, client *Client) {
	t.Helper()
	other, ctx := startClient(t, config)
	for range 2 {
		requireNoError(t, client.Write(ctx, buildBatch(t, nil, 10, 1, 1)))
	}
	engine.RollBackIDs()
	engine.ClearReadings()
	expected := readings{}
	var batch Batch
	for turbine := range 100 {
		addReading(t, &batch, expected, 100+turbine, "v", 2, 2)
	}
	requireNoError(t, other.Write(ctx, &batch))
	requireNoError(t, client.Write(ctx, buildBatch(t, expected, 10, 2, 3)))
	requireReadings(t, engine, expected)
}

func requireNumberedRows(t *testing.T, engine *ingesttest.Engine, client *Client) {
	t.Helper()
	expected := engine.NamedRowCount()
	requireNoError(t, client.Write(t.Context(), buildBatch(t, nil, 10, 3, 4)))
	if actual := engine.NamedRowCount(); actual != expected {
		t.Fatalf("%d rows were named, expected cached IDs", actual-expected)
	}
}

func TestRowsKeepTheirSeriesAfterUnnoticedRollback(t *testing.T) {
	engine := &ingesttest.Engine{}
	config := Config{URLs: []string{startServer(t, newFakeCluster(engine).ServeHTTP)}}
	client, _ := startClient(t, config)
	checkWriteAfterRollback(t, engine, config, client)
	requireNumberedRows(t, engine, client)
}

func TestRequestsOfVersion1KeepTheirSeriesAfterUnnoticedRollback(t *testing.T) {
	engine := &ingesttest.Engine{}
	cluster := newFakeCluster(engine)
	config := Config{URLs: []string{startServer(t, func(response http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		var decoded binarywrite.Request
		if binarywrite.DecodeRequest(&decoded, body) == nil {
			decoded.HasNameChecksums = false
			body = binarywrite.AppendRequest(nil, &decoded)
		}
		request.Body = io.NopCloser(bytes.NewReader(body))
		cluster.ServeHTTP(response, request)
	})}}
	client, _ := startClient(t, config)
	checkWriteAfterRollback(t, engine, config, client)
}

func TestExpiredRowWithCachedIDsIsRefusedAlone(t *testing.T) {
	engine := &ingesttest.Engine{Floor: 2}
	cluster := &fakeCluster{}
	cluster.replace(ingest.Config{Engine: engine, ShardCount: 1})
	client, ctx := startClient(t, Config{URLs: []string{startServer(t, cluster.ServeHTTP)}})
	expected := readings{}
	requireNoError(t, client.Write(ctx, buildBatch(t, expected, 10, 2, 1)))
	batch := buildBatch(t, expected, 9, 3, 2)
	addReading(t, batch, nil, 9, "v", 1, 2)
	refusal, ok := errors.AsType[*RefusedRowsError](client.Write(ctx, batch))
	if !ok || len(refusal.Rows) != 1 || refusal.Rows[0].Index != 9 {
		t.Fatalf("error = %+v, expected the refusal of row 9", refusal)
	}
	requireReadings(t, engine, expected)
	requireNumberedRows(t, engine, client)
}

func TestClientNamesTheUpgradeThatAnOlderClusterNeeds(t *testing.T) {
	url := startServer(t, func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, `{"cluster_id": "old", "shard_count": 1}`)
	})
	client, ctx := startClient(t, Config{URLs: []string{url}})
	if _, err := client.cluster.openSession(ctx); err == nil || !strings.Contains(err.Error(), "a release before 0.5.0; upgrade them") {
		t.Fatalf("error = %v, expected one that names the upgrade", err)
	}
}
