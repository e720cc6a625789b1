package main

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
)

func TestEvictionIgnoresAMapFromBeforeTheRequest(t *testing.T) {
	for _, test := range []struct {
		action     string
		finalState metadata.NodeState
		finalNodes string
	}{{"remove", "", ""}, {"drain", metadata.NodeDrained, `{"name":"n5","state":"drained"}`}} {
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

func TestWaitForMapVersionPassesOverAStaleURL(t *testing.T) {
	var flags clientFlags
	for _, version := range []int{3, 7} {
		flags.URL = append(flags.URL, startTestServer(t, func(response http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(response, `{"map_version":%d}`, version)
		}))
	}
	currentURL := flags.URL[1]
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if status, err := flags.waitForMapVersion(ctx, 7); err != nil || status.MapVersion != 7 || flags.URL[0] != currentURL {
		t.Errorf("actual version %d, error %v and URLs %v, expected version 7 with %s first", status.MapVersion, err, flags.URL, currentURL)
	}
}
