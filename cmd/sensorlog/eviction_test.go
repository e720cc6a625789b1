package main

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/httpapi"
	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/replication/transport/transporttest"
)

func TestEvictionIgnoresAMapFromBeforeTheRequest(t *testing.T) {
	for _, test := range []struct {
		action     string
		finalState clustermap.NodeState
		finalNodes string
	}{{"remove", "", ""}, {"drain", clusterstatus.NodeDrained, `{"name":"n5","state":"drained"}`}} {
		staleStatus := fmt.Sprintf(`{"map_version":3,"nodes":[%s]}`, test.finalNodes)
		partitionedURL := startTestServer(t, func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/api/v1/cluster" {
				response.WriteHeader(http.StatusServiceUnavailable)
			}
			fmt.Fprint(response, staleStatus)
		})
		// The first status after the request is stale, as behind a proxy.
		statuses := []string{staleStatus, `{"map_version":7,"nodes":[{"name":"n5","state":"draining"}]}`, fmt.Sprintf(`{"map_version":8,"nodes":[%s]}`, test.finalNodes)}
		var isRequested atomic.Bool
		var pollCount atomic.Int32
		proxyURL := startTestServer(t, func(response http.ResponseWriter, request *http.Request) {
			switch {
			case request.Method == http.MethodPost:
				isRequested.Store(true)
				fmt.Fprint(response, `{"map_version":7}`)
			case isRequested.Load():
				fmt.Fprint(response, statuses[min(int(pollCount.Add(1)), len(statuses))-1])
			default:
				fmt.Fprint(response, `{}`)
			}
		})
		flags := evictionFlags{nodeFlags{clientFlags{URL: []string{partitionedURL, proxyURL}}, "n5"}, true}
		if err := flags.evict(t.Context(), test.action, test.finalState); err != nil || int(pollCount.Load()) != len(statuses) {
			t.Errorf("%s returned %v after %d polls of the second URL, expected nil after %d", test.action, err, pollCount.Load(), len(statuses))
		}
	}
}

// The first node is cut off after it has learned of the request.
func TestEvictionPassesOverAURLThatShowsNoProgress(t *testing.T) {
	var flags clientFlags
	for _, status := range []string{`{"map_version":7,"nodes":[{"name":"n5","state":"draining"}]}`, `{"map_version":9,"nodes":[{"name":"n5","state":"drained"}]}`} {
		flags.URL = append(flags.URL, startTestServer(t, func(response http.ResponseWriter, _ *http.Request) { fmt.Fprint(response, status) }))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := (evictionFlags{nodeFlags{flags, "n5"}, true}).evict(ctx, "drain", clusterstatus.NodeDrained); err != nil {
		t.Error(err)
	}
}

func TestRemovalIsFollowedWhenOtherAddressesAreUncertified(t *testing.T) {
	listener, err := net.Listen("tcp", transporttest.ChooseAddress()) // The certificate has only 127.0.0.1.
	if err != nil {
		t.Fatal(err)
	}
	nodes := []clusterstatus.NodeStatus{{Name: "n1", State: clusterstatus.NodeUp}, {Name: "n2", State: clusterstatus.NodeUp, HTTPAddress: listener.Addr().String()}}
	remaining := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(response).Encode(clusterstatus.Status{Nodes: nodes[1:]}) // The client reports a failure.
	})}}
	remaining.StartTLS()
	defer remaining.Close()
	var isRemoved atomic.Bool
	removed := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if isRemoved.Load() {
			response.Header().Set(httpapi.RemovedNodeHeader, "n1")
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		isRemoved.Store(request.Method == http.MethodPost)
		_ = json.NewEncoder(response).Encode(clusterstatus.Status{Nodes: nodes}) // The client reports a failure.
	}))
	defer removed.Close()
	flags := clientFlags{URL: []string{removed.URL}, CAFile: filepath.Join(t.TempDir(), "ca.pem")}
	if err := os.WriteFile(flags.CAFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: removed.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	err = (&nodeRemoveCommand{evictionFlags{nodeFlags{flags, "n1"}, true}}).Run(t.Context())
	if err != nil || !isRemoved.Load() {
		t.Fatalf("actual error %v and a removal request: %t, expected a success after one", err, isRemoved.Load())
	}
}

func TestEvictionEndsWhenTheNodeIsActivated(t *testing.T) {
	for _, state := range []string{"up", "down", "dead"} {
		url := startTestServer(t, func(response http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(response, `{"map_version":7,"nodes":[{"name":"n5","state":%q}]}`, state)
		})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		err := (evictionFlags{nodeFlags{clientFlags{URL: []string{url}}, "n5"}, true}).evict(ctx, "remove", "")
		cancel()
		if err == nil || !strings.Contains(err.Error(), "was canceled: the node is active again") {
			t.Errorf("state %s: error = %v, expected the cancellation", state, err)
		}
	}
}
