package client

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
)

func TestStopOnFailureCompletesEarlierBatches(t *testing.T) {
	engine, cluster := &ingesttest.Engine{}, &fakeCluster{}
	cluster.replace(ingest.Config{Engine: engine, ShardCount: 1})
	var isAvailable atomic.Bool
	allSent := make(chan struct{})
	url := startServer(t, func(response http.ResponseWriter, request *http.Request) {
		switch batchID := request.Header.Get("Idempotency-Key"); {
		case batchID == "failing":
			<-allSent
			http.Error(response, `{"code":"invalid","message":"invalid"}`, http.StatusBadRequest)
		case batchID == "later", batchID == "earlier" && !isAvailable.Load():
			response.WriteHeader(http.StatusServiceUnavailable)
		default:
			cluster.ServeHTTP(response, request)
		}
	})
	client, ctx := startClient(t, Config{URLs: []string{url}, StopOnFailure: true})
	expected := readings{}
	sendBatch := func(batch *Batch, batchID string) *Receipt {
		batch.ID = batchID
		receipt, err := client.Send(ctx, batch)
		requireNoError(t, err)
		return receipt
	}
	earlier := sendBatch(buildBatch(t, expected, 1, 1, 1), "earlier")
	failing := sendBatch(buildBatch(t, nil, 1, 2, 1), "failing")
	later := sendBatch(buildBatch(t, nil, 1, 3, 1), "later")
	close(allSent)
	requireStatus(t, failing.Wait(ctx), http.StatusBadRequest)
	if _, err := client.Send(ctx, buildBatch(t, nil, 1, 4, 1)); !errors.Is(err, ErrClosed) {
		t.Errorf("Send = %v, expected %v", err, ErrClosed)
	}
	isAvailable.Store(true)
	requireNoError(t, earlier.Wait(ctx))
	if err := later.Wait(ctx); !errors.Is(err, ErrClosed) {
		t.Errorf("Wait = %v for the later batch, expected %v", err, ErrClosed)
	}
	requireReadings(t, engine, expected)
	if err := client.Close(); !errors.Is(err, ErrClosed) {
		t.Errorf("Close = %v, expected an error that counts the later batch", err)
	}
}
