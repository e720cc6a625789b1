package client

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// MaxInFlight uploads share the link, and all exceed the fixed RequestTimeout together. One alone takes a quarter of it.
func TestKnownIssueBacklogNeverDrainsOverASlowLink(t *testing.T) {
	const batchCount, packetCount, packetDuration = 16, 20, 5 * time.Millisecond
	const requestTimeout = 4 * packetCount * packetDuration
	cluster, link := newFakeCluster(&ingesttest.Engine{}), make(chan struct{}, 1)
	var deliveredCount atomic.Int64
	url := startServer(t, func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			body, _ := io.ReadAll(request.Body) // The server notices a closed connection only after the body.
			request.Body = io.NopCloser(bytes.NewReader(body))
			for range packetCount {
				select {
				case link <- struct{}{}:
					time.Sleep(packetDuration)
					<-link
				case <-request.Context().Done():
					return
				}
			}
			deliveredCount.Add(1)
		}
		cluster.ServeHTTP(response, request)
	})
	client, ctx := startClient(t, Config{URLs: []string{url}, RequestTimeout: requestTimeout})
	for turbine := range batchCount {
		batch := &Batch{}
		addReading(t, batch, nil, turbine, "v", 1, 1)
		_, err := client.Send(ctx, batch)
		requireNoError(t, err)
	}
	time.Sleep(4 * requestTimeout)
	var result error
	if actual := deliveredCount.Load(); actual < batchCount/2 {
		result = fmt.Errorf("%d uploads have finished in the time that the link needs for %d, expected at least half", actual, batchCount)
	}
	knownissue.AllowFailure(t, result)
}
