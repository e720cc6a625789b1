package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/retention"
	"github.com/juniper-grid/sensorlog/internal/node"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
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

// adminFixture sends requests to the routes of a single node.
type adminFixture struct {
	t       *testing.T
	node    *node.Node
	handler http.Handler
}

func newAdminFixture(t *testing.T) adminFixture {
	n := startSingleNode(t)
	access := &accessControl{tokens: n.Tokens, logger: slog.New(slog.DiscardHandler)}
	return adminFixture{t, n, access.buildHandler((&Server{node: n}).buildRoutes())}
}

// requireResponse returns the JSON object that answers request, such as "GET /api/v1/retention".
func (f adminFixture) requireResponse(expectedStatus int, request string) (reply map[string]any) {
	f.t.Helper()
	method, target, _ := strings.Cut(request, " ")
	response := httptest.NewRecorder()
	f.handler.ServeHTTP(response, httptest.NewRequest(method, target, nil))
	if err := json.Unmarshal(response.Body.Bytes(), &reply); err != nil || response.Code != expectedStatus {
		f.t.Fatalf("%s: actual status %d and body %s, expected status %d", request, response.Code, response.Body, expectedStatus)
	}
	return reply
}

// fetchPrecondition returns a new precondition as a query parameter.
func (f adminFixture) fetchPrecondition() string {
	return "precondition=" + f.requireResponse(http.StatusOK, "GET /api/v1/precondition")["precondition"].(string)
}

func (f adminFixture) requireReadingsPeriod(expected string) {
	f.t.Helper()
	if actual := f.node.Retention.Describe(f.t.Context()).Readings.Period.String(); actual != expected {
		f.t.Fatalf("the readings period is %s, expected %s", actual, expected)
	}
}

// A paused proxy, or a lossy link, delivers a request after its client has reported an unknown outcome, and the disconnect later still.
func TestAbandonedChangeDoesNotUndoALaterOne(t *testing.T) {
	f := newAdminFixture(t)
	abandoned := "POST /api/v1/retention?readings=30d&confirm=true&" + f.fetchPrecondition()
	f.requireResponse(http.StatusOK, "POST /api/v1/retention?readings=forever") // It has no effect on the settings.
	f.requireResponse(http.StatusConflict, abandoned)
	f.requireReadingsPeriod("forever")

	abandoned = "POST /api/v1/nodes/n1/activate?" + f.fetchPrecondition()
	f.requireResponse(http.StatusOK, "POST /api/v1/nodes/n1/activate")
	f.requireResponse(http.StatusConflict, abandoned)
}

func TestRepeatedChangeAppliesOnce(t *testing.T) {
	f := newAdminFixture(t)
	precondition := f.fetchPrecondition()
	f.requireResponse(http.StatusOK, "POST /api/v1/nodes/n1/activate") // Another subject does not conflict.
	change := "POST /api/v1/retention?readings=30d&confirm=true&" + precondition
	f.requireResponse(http.StatusOK, change)
	f.requireReadingsPeriod("30d")
	f.requireResponse(http.StatusOK, "POST /api/v1/retention?readings=90d&confirm=true")
	if reply := f.requireResponse(http.StatusOK, change); reply["readings"].(map[string]any)["period"] != "90d" {
		t.Errorf("the reply to a copy is %v, expected the present period 90d", reply)
	}
	f.requireReadingsPeriod("90d")
	f.requireResponse(http.StatusConflict, "POST /api/v1/retention?readings=7d&confirm=true&"+precondition)
	f.requireResponse(http.StatusBadRequest, "POST /api/v1/nodes/n1/activate?precondition=")
}

// A request without a precondition has the bytes of a new one, however long it was delayed.
func TestChangeWithoutPreconditionAppliesInTheOrderOfArrival(t *testing.T) {
	f := newAdminFixture(t)
	for _, period := range []string{"30d", "forever", "30d"} {
		f.requireResponse(http.StatusOK, "POST /api/v1/retention?confirm=true&readings="+period)
		f.requireReadingsPeriod(period)
	}
}

func TestDelayedCopyOfADeletionKeepsALaterWrite(t *testing.T) {
	f := newAdminFixture(t)
	const parameters = "?match[]=power&start=now-1h"
	writeReading := func() {
		response := httptest.NewRecorder()
		f.handler.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/write", strings.NewReader("meter,turbine=t1 power=1")))
		if response.Code != http.StatusNoContent {
			t.Fatalf("the write has status %d: %s", response.Code, response.Body)
		}
	}
	requireReadingCount := func(expected float64) {
		t.Helper()
		if reply := f.requireResponse(http.StatusOK, "POST /api/v1/delete"+parameters); reply["numeric_reading_count"] != expected {
			t.Fatalf("the preview is %v, expected %v readings", reply, expected)
		}
	}
	fetchNonce := func(previous string) string {
		return "&nonce=" + f.requireResponse(http.StatusOK, "POST /api/v1/delete/nonce"+parameters+previous)["nonce"].(string)
	}
	writeReading()
	requireReadingCount(1)
	nonce := fetchNonce("")
	f.requireResponse(http.StatusBadRequest, "POST /api/v1/delete?match[]=power&confirm=true"+nonce)
	f.requireResponse(http.StatusBadRequest, "POST /api/v1/delete"+parameters+"&confirm=true&nonce=invalid")
	if reply := f.requireResponse(http.StatusOK, "POST /api/v1/delete"+parameters+"&confirm=true"+nonce); reply["numeric_reading_count"] != 1.0 {
		t.Fatalf("the reply is %v, expected 1 deleted reading", reply)
	}
	requireReadingCount(0)
	writeReading()
	for _, repeated := range []string{nonce, fetchNonce(nonce)} {
		reply := f.requireResponse(http.StatusOK, "POST /api/v1/delete"+parameters+"&confirm=true"+repeated)
		if reply["numeric_reading_count"] != nil || reply["warning"] == nil {
			t.Fatalf("the reply to a copy is %v, expected a warning instead of the counts of data that was not deleted", reply)
		}
		requireReadingCount(1)
	}
	f.requireResponse(http.StatusOK, "POST /api/v1/delete"+parameters+"&confirm=true")
	requireReadingCount(0)
}
