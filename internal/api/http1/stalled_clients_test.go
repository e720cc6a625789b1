package http1

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/transport"
)

// newEndlessHandler answers /endless until the connection fails, and then sends on ended.
func newEndlessHandler(started, ended chan struct{}) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/endless" {
			return
		}
		started <- struct{}{}
		chunk := make([]byte, 64<<10)
		for err := error(nil); err == nil; {
			_, err = response.Write(chunk)
		}
		ended <- struct{}{}
	}
}

// The second request is served by net/http.
var endlessRequests = []string{"GET /endless HTTP/1.1\r\nHost: h\r\n\r\n", "GET /endless HTTP/1.0\r\n\r\n"}

func TestUnreadResponsesMakeRoomForNewConnections(t *testing.T) {
	for _, request := range endlessRequests {
		t.Run(strings.Fields(request)[2], func(t *testing.T) {
			t.Parallel()
			const connectionCount = 4
			started, ended := make(chan struct{}, connectionCount), make(chan struct{}, connectionCount)
			listener, _ := startLimitedServer(t, connectionCount*plainConnectionBytes, newEndlessHandler(started, ended))
			for range connectionCount {
				defer sendText(t, listener, request).Close()
				<-started
			}
			waitUntil(t, "a new client is served", func() bool {
				socket := sendText(t, listener, plainRequest)
				defer socket.Close()
				return readStatus(socket) == http.StatusOK
			})
		})
	}
}

func TestUnreadResponseTimesOut(t *testing.T) {
	for _, request := range endlessRequests {
		started, ended := make(chan struct{}, 1), make(chan struct{}, 1)
		listener := listen(t)
		server := startServer(t, listener, newStandardServer(newEndlessHandler(started, ended)))
		socket := sendText(t, listener, request)
		<-started
		server.closeStalledConnections(time.Now().Add(writeStallTimeout / 2))
		if _, err := io.CopyN(io.Discard, socket, 32<<20); err != nil {
			t.Fatalf("%q: reading before the timeout: %v", request, err)
		}
		waitUntil(t, "the handler ends", func() bool {
			server.closeStalledConnections(time.Now().Add(writeStallTimeout))
			return len(ended) > 0
		})
	}
}

func TestPlainWriteToTLSPortIsATemporaryFailure(t *testing.T) {
	certificates := httptest.NewTLSServer(nil)
	defer certificates.Close()
	listener := listen(t)
	startServer(t, transport.NewTLSListener(listener, certificates.TLS), newStandardServer(serveTestRoutes))
	for request, expected := range map[string]int{
		"POST /write HTTP/1.1\r\nHost: h\r\nContent-Length: 5\r\n\r\nm v=1": http.StatusServiceUnavailable,
		plainRequest: http.StatusBadRequest,
	} {
		if actual := readStatus(sendText(t, listener, request)); actual != expected {
			t.Errorf("%q got the status %d, expected %d", request, actual, expected)
		}
	}
}
