package http1

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// A status would need a handshake, whose memory and CPU time the limit is meant to save.
func TestTLSConnectionPastTheLimitIsClosedBeforeItsHandshake(t *testing.T) {
	certificates := httptest.NewTLSServer(nil)
	defer certificates.Close()
	budget := memory.NewBudget(256 << 20)
	listener := listen(t)
	server := NewServer(transport.NewTLSListener(listener, certificates.TLS), newStandardServer(func(http.ResponseWriter, *http.Request) {}), budget)
	go func() { _ = server.Serve() }()
	defer server.Shutdown(context.Background())
	checkStatus := func(expected int) error {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+listener.Addr().String(), nil)
		request.Close = true
		response, err := certificates.Client().Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != expected {
			return fmt.Errorf("status %d, expected %d", response.StatusCode, expected)
		}
		return nil
	}
	if err := checkStatus(http.StatusOK); err != nil {
		t.Fatal(err)
	}
	budget.ForceCharge(memory.Connections, budget.LimitBytes(memory.Connections))
	if err := checkStatus(http.StatusOK); !errors.Is(err, io.EOF) && !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.EPIPE) {
		t.Errorf("error = %v, expected a closed connection", err)
	}
}
