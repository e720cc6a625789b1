package httpapi

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/api/http1"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/poller"
)

// fullEngine fills the write window for good.
type fullEngine struct{ ingesttest.Engine }

func (*fullEngine) PendingWriteBytes() int64 { return 1 << 40 }

// fillWriteQueue makes writer refuse live writes until the test ends.
func fillWriteQueue(t *testing.T, writer *ingest.Writer) {
	var waiters sync.WaitGroup
	t.Cleanup(waiters.Wait)
	checkQueue := writer.NewQueueCheck(ingest.LineProtocol)
	startWaiter := func() { // Its declared length is far below the mean, so it is never shed.
		waiters.Go(func() {
			_ = writer.WriteLines(&ingest.Request{Body: strings.NewReader(strings.Repeat("m v=1\n", 1000))})
		})
	}
	waiters.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			startWaiter()
		}
	})
	for isRefused := false; !isRefused; isRefused, _ = checkQueue(-1) {
		time.Sleep(10 * time.Millisecond)
	}
}

func TestEarlyRefusalOfAWriteEqualsThatOfItsHandler(t *testing.T) {
	writer := ingest.NewWriter(ingest.Config{ShardCount: 1, Engine: &fullEngine{}, Queue: admission.NewQueue(1), Memory: memory.NewBudget(64 << 20)})
	fillWriteQueue(t, writer)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var handledCount atomic.Int64
	server := http1.NewServer(poller.NewListener(listener, poller.Deferrable), &http.Server{
		Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			handledCount.Add(1)
			newWriteHandler(writer.WriteLines)(response, request)
		}),
		ReadHeaderTimeout: time.Minute, IdleTimeout: time.Minute, ErrorLog: log.Default(),
	}, nil)
	server.SetRefuser(newRefuser(nil, writer))
	go func() { _ = server.Serve() }()
	defer server.Shutdown(context.Background())
	postLines := func(path string) string {
		response, err := http.Post("http://"+listener.Addr().String()+path, "text/plain", strings.NewReader(strings.Repeat("m v=1 1\n", 100_000)))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body) // The comparison shows a failure.
		return response.Status + " " + response.Header.Get("Content-Type") + " " + string(body)
	}
	actual := postLines("/write?db=a")
	expected := postLines("/other")
	if actual != expected || !strings.Contains(actual, `"outcome":"rejected"`) || handledCount.Load() != 1 {
		t.Errorf("the early refusal is %q, expected %q; the handler ran %d times, expected once", actual, expected, handledCount.Load())
	}
}
