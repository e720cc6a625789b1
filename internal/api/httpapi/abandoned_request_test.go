package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/retention"
	"github.com/juniper-grid/sensorlog/internal/node"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// delayedListener accepts no connection until started is closed.
type delayedListener struct {
	net.Listener
	started chan struct{}
}

func (l delayedListener) Accept() (net.Conn, error) {
	<-l.started
	return l.Listener.Accept()
}

// A paused node finds such requests in its sockets when it resumes.
func TestChangeWhoseClientHasDisconnectedIsNotApplied(t *testing.T) {
	n := startSingleNode(t)
	period := retention.Forever
	if _, err := n.Retention.Update(t.Context(), retention.Change{Readings: &period}, true); err != nil {
		t.Fatal(err)
	}
	expectedRecord := n.Agent.Map().Records[retention.RecordKey]
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	sockets := map[string]net.Conn{}
	for _, target := range []string{"retention?readings=30d&confirm=true", "delete?match[]=power&confirm=true"} {
		for _, connection := range []string{"keep-alive", "close"} {
			socket, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			defer socket.Close()
			if _, err := fmt.Fprintf(socket, "POST /api/v1/%s HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: %s\r\nContent-Length: 0\r\n\r\n", target, connection); err != nil {
				t.Fatal(err)
			}
			if err := socket.(*net.TCPConn).CloseWrite(); err != nil {
				t.Fatal(err)
			}
			sockets[target+" with "+connection] = socket
		}
	}
	started := make(chan struct{})
	server := Serve(delayedListener{listener, started}, n, node.Config{Memory: memory.NewBudget(256 << 20), Logger: slog.New(slog.DiscardHandler)})
	defer server.Shutdown(context.Background())
	server.Activate()
	close(started)
	for name, socket := range sockets {
		response, err := io.ReadAll(socket)
		if err != nil || !strings.HasPrefix(string(response), "HTTP/1.1 503") || !strings.Contains(string(response), context.Canceled.Error()) {
			t.Errorf("%s: actual %q and error %v, expected 503 for a canceled request", name, response, err)
		}
	}
	if actual := n.Agent.Map().Records[retention.RecordKey]; actual != expectedRecord {
		t.Errorf("the retention record is %s, expected %s", actual, expectedRecord)
	}
}

// A paused proxy, or a lossy link, delivers a request after its client has reported an unknown outcome, and the disconnect later still.
func TestKnownIssueAbandonedChangeAppliesBeforeItsDisconnect(t *testing.T) {
	n := startSingleNode(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := Serve(listener, n, node.Config{Memory: memory.NewBudget(256 << 20), Logger: slog.New(slog.DiscardHandler)})
	defer server.Shutdown(context.Background())
	server.Activate()

	clientSocket, proxySocket := net.Pipe()
	go func() {
		defer clientSocket.Close()
		fmt.Fprint(clientSocket, "POST /api/v1/retention?readings=30d&confirm=true HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 0\r\n\r\n")
	}()
	abandonedRequest, err := io.ReadAll(proxySocket) // This returns once the client has disconnected.
	if err != nil {
		t.Fatal(err)
	}
	expectedPeriod := retention.Forever
	if _, err := n.Retention.Update(t.Context(), retention.Change{Readings: &expectedPeriod}, true); err != nil {
		t.Fatal(err)
	}

	nodeSocket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer nodeSocket.Close()
	if _, err := nodeSocket.Write(abandonedRequest); err != nil {
		t.Fatal(err)
	}
	if _, err := bufio.NewReader(nodeSocket).ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	if period := n.Retention.Describe(t.Context()).Readings.Period; period != expectedPeriod {
		err = fmt.Errorf("the readings period is %v, expected %v from the later change", period, expectedPeriod)
	}
	knownissue.ExpectFailure(t, err)
}
