package client

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
)

func TestStalledAnswerEndsOnlyIfItsNodeIsUnreachable(t *testing.T) {
	for _, test := range []struct {
		name string
		// isReachable gives the state of the serving node in each status. Another node is always unreachable.
		isReachable func(statusCount int32) bool
		expected    error
	}{
		{"paused", func(int32) bool { return false }, errNodeUnreachable},
		{"slow", func(int32) bool { return true }, nil},
		{"paused briefly and often", func(statusCount int32) bool { return statusCount%unreachableLimit == 0 }, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			var statusCount atomic.Int32
			resumed := make(chan struct{})
			// One URL serves everything, as a proxy does.
			proxyURL := startServer(t, func(response http.ResponseWriter, request *http.Request) {
				switch request.URL.Path {
				case "/api/v1/cluster":
					count := statusCount.Add(1)
					if count == 4*unreachableLimit {
						close(resumed)
					}
					fmt.Fprintf(response, `{"nodes":[{"name":"n 2"},{"name":"n 1","reachable":%t}]}`, test.isReachable(count))
				case "/api/v1/readings":
					response.Header().Set(binarywrite.NodeHeader, "n%201")
					fmt.Fprintln(response, "first line")
					response.(http.Flusher).Flush()
					select {
					case <-request.Context().Done():
					case <-resumed:
					}
				}
			})
			client, ctx := startClient(t, Config{URLs: []string{proxyURL}})
			client.cluster.stallCheckInterval = time.Millisecond
			err := client.cluster.call(ctx, client.cluster.seeds[0], call{path: "/api/v1/readings", isRead: true}, func(body io.Reader) error {
				_, err := io.Copy(io.Discard, body)
				return err
			})
			if !errors.Is(err, test.expected) {
				t.Errorf("call returned %v, expected %v", err, test.expected)
			}
		})
	}
}
