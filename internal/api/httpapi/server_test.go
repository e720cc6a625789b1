package httpapi

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/node"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

func TestServerIsNotReadyBeforeItServesTheAPI(t *testing.T) {
	n := startSingleNode(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := Serve(listener, n, node.Config{Memory: memory.NewBudget(256 << 20), Logger: slog.New(slog.DiscardHandler)})
	defer server.Shutdown(context.Background())
	getReadyStatus := func() int {
		response := httptest.NewRecorder()
		(*server.handler.Load()).ServeHTTP(response, httptest.NewRequest(http.MethodGet, "http://127.0.0.1/ready", nil))
		return response.Code
	}
	for deadline := time.Now().Add(time.Minute); n.CheckReady(t.Context()) != nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the node is not ready after one minute")
		}
	}
	if actual := getReadyStatus(); actual != http.StatusServiceUnavailable {
		t.Errorf("status of /ready before Activate = %d, expected 503", actual)
	}
	server.Activate()
	for deadline := time.Now().Add(time.Minute); getReadyStatus() != http.StatusOK; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("/ready does not answer 200 one minute after Activate")
		}
	}
}
