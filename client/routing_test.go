package client

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestWriteAfterAPauseGoesToTheRestoredClusterThatTheURLNames(t *testing.T) {
	leader := startReusableAddress(t, nil)
	old, restored := newNamedCluster("old", "", leader), newNamedCluster("restored", "old")
	leader.setHandler(old)
	proxy := startReusableAddress(t, old)
	client, ctx := startClient(t, Config{URLs: []string{proxy.url}})
	writeUntilRouted(ctx, t, client, readings{}, leader)

	proxy.setHandler(restored)
	time.Sleep(maxSelectionAge)
	expected := readings{}
	requireNoError(t, client.Write(ctx, buildBatch(t, expected, 1, 2, 2)))
	requireReadings(t, &restored.engine, expected)
}

func TestWritesContinueWhileTheURLIsSilent(t *testing.T) {
	leader := startReusableAddress(t, nil)
	cluster := newNamedCluster("own", "", leader)
	leader.setHandler(cluster)
	proxy := startReusableAddress(t, cluster)
	client, ctx := startClient(t, Config{URLs: []string{proxy.url}, RequestTimeout: time.Hour})
	expected := readings{}
	writeUntilRouted(ctx, t, client, expected, leader)

	proxy.setHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-ctx.Done() }))
	client.cluster.polledAt.Store(nil)
	for timestamp := range int64(100) { // A wait of maxPollWait for each would exceed the timeout of ctx.
		requireNoError(t, client.Write(ctx, buildBatch(t, expected, 1, timestamp, 2)))
	}
	requireReadings(t, &cluster.engine, expected)
}

func TestClientLeavesAURLThatIsCutOffFromItsPeers(t *testing.T) {
	isolated, peer := startReusableAddress(t, nil), startReusableAddress(t, nil)
	cluster := newNamedCluster("own", "")
	status, err := json.Marshal(map[string]any{"cluster_id": "own", "shards": []any{map[string]string{"leader": "isolated"}}, "nodes": []map[string]string{
		{"name": "isolated", "http_address": strings.TrimPrefix(isolated.url, "http://")}, {"name": "peer", "http_address": strings.TrimPrefix(peer.url, "http://")},
	}})
	requireNoError(t, err)
	cluster.status.Store(new(string(status)))
	peer.setHandler(cluster)
	var isCutOff atomic.Bool
	isolated.setHandler(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isCutOff.Load() && request.Method == http.MethodPost {
			http.Error(response, `{"code":"unavailable"}`, http.StatusServiceUnavailable)
			return
		}
		cluster.ServeHTTP(response, request)
	}))
	client, ctx := startClient(t, Config{URLs: []string{isolated.url}})
	expected := readings{}
	requireNoError(t, client.Write(ctx, buildBatch(t, expected, 1, 1, 1)))
	waitUntil(ctx, t, "the client knows the peer", func() bool { return len(client.cluster.view.Load().nodes) == 2 })

	isCutOff.Store(true)
	requireNoError(t, client.Write(ctx, buildBatch(t, expected, 1, 2, 2)))
	requireReadings(t, &cluster.engine, expected)
}
