package httpapi

import (
	"bufio"
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/api/http1"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// fullEngine fills the write window for good.
type fullEngine struct{ ingesttest.Engine }

func (*fullEngine) PendingWriteBytes() int64 { return 1 << 40 }

// fillWriteQueue makes writer refuse live writes until the synctest clock advances.
func fillWriteQueue(t *testing.T, writer *ingest.Writer) {
	var waiters sync.WaitGroup
	t.Cleanup(waiters.Wait)
	body := strings.Repeat("m v=1\n", 1000)
	write := func() {
		_ = writer.WriteLines(&ingest.Request{Body: strings.NewReader(body), ContentLength: int64(len(body))})
	}
	waiters.Go(func() {
		time.Sleep(time.Second)
		for range 20 {
			waiters.Go(write)
		}
	})
	write() // Its timeout starts the overload, while the others still wait.
}

// pipeListener accepts in-memory connections, which a synctest bubble requires.
type pipeListener struct {
	accepted  chan net.Conn
	closeOnce sync.Once
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.accepted; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.accepted) })
	return nil
}

// postLines returns the status, the content type and the body of the response.
func (l *pipeListener) postLines(t *testing.T, path string) string {
	clientEnd, serverEnd := net.Pipe()
	defer clientEnd.Close()
	l.accepted <- serverEnd
	request := httptest.NewRequest(http.MethodPost, path, strings.NewReader(strings.Repeat("m v=1 1\n", 100_000)))
	go func() { _ = request.Write(clientEnd) }() // The response may precede the end of the body.
	response, err := http.ReadResponse(bufio.NewReader(clientEnd), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // The comparison shows a failure.
	return response.Status + " " + response.Header.Get("Content-Type") + " " + string(body)
}

func TestEarlyRefusalOfAWriteEqualsThatOfItsHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := ingest.NewWriter(ingest.Config{ShardCount: 1, Engine: &fullEngine{}, Queue: admission.NewQueue(1), Memory: memory.NewBudget(64 << 20)})
		fillWriteQueue(t, writer)
		listener := &pipeListener{accepted: make(chan net.Conn)}
		var handledCount atomic.Int64
		server := http1.NewServer(listener, &http.Server{
			Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				handledCount.Add(1)
				newWriteHandler(writer.WriteLines)(response, request)
			}),
			ReadHeaderTimeout: time.Minute, IdleTimeout: time.Minute, ErrorLog: log.Default(),
		}, nil)
		server.SetRefuser(newRefuser(nil, writer))
		go func() { _ = server.Serve() }()
		defer server.Shutdown(context.Background())
		actual := listener.postLines(t, "/write?db=a")
		expected := listener.postLines(t, "/other")
		if actual != expected || !strings.Contains(actual, `"outcome":"rejected"`) || handledCount.Load() != 1 {
			t.Errorf("the early refusal is %q, expected %q; the handler ran %d times, expected once", actual, expected, handledCount.Load())
		}
	})
}
