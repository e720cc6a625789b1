package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestExchangesEchoAndReuseOneConnection(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config Config) {
		first, second := startPair(t, config)
		var replies sync.Map // A connection has one Reply.
		second.HandleExchange("/echo", func(_ context.Context, request []byte, reply *Reply) {
			replies.Store(reply, true)
			_, _ = reply.Write(request[:len(request)/2])
			_, _ = reply.Write(request[len(request)/2:])
		})
		for _, size := range []int{0, 1, exchangeFlushBytes - frameHeaderBytes, 2 * exchangeFlushBytes, 7*exchangeFlushBytes + 5, 10} {
			expected := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
			if actual, err := readReply(first.Exchange(t.Context(), 2, "/echo", expected)); err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("reply has %d bytes and error %v, expected the %d bytes sent", len(actual), err, size)
			}
		}
		connectionCount := 0
		for range replies.Range {
			connectionCount++
		}
		if connectionCount != 1 {
			t.Fatalf("the exchanges used %d connections, expected 1", connectionCount)
		}

		// The rest of an abandoned reply must not reach the next exchange.
		abandoned, err := first.Exchange(t.Context(), 2, "/echo", []byte("abandoned"))
		requireNoError(t, err)
		abandoned.Close()
		if actual, err := readReply(first.Exchange(t.Context(), 2, "/echo", []byte("next"))); err != nil || string(actual) != "next" {
			t.Fatalf("reply is %q with error %v, expected \"next\"", actual, err)
		}

		second.SetIdentity("another cluster", 2)
		if _, err = readReply(first.Exchange(t.Context(), 2, "/echo", nil)); err == nil {
			t.Fatal("a pooled connection reached a node of another cluster")
		}
		_, err = readReply(first.Exchange(t.Context(), 2, "/echo", nil))
		if status, ok := errors.AsType[*StatusError](err); !ok || status.StatusCode != http.StatusMisdirectedRequest {
			t.Fatalf("Exchange = %v, expected status 421", err)
		}
	})
}

func TestInterruptedExchangeNeverReadsAsComplete(t *testing.T) {
	first, second := startPair(t, Config{})
	running := make(chan *Reply, 1)
	second.HandleExchange("/stream", func(ctx context.Context, _ []byte, reply *Reply) {
		running <- reply
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			_, _ = reply.Write([]byte("x"))
			_ = reply.Flush()
		}
		running <- nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for _, stop := range []func(*Reply){func(*Reply) { cancel() }, (*Reply).Abort, func(*Reply) { second.Close() }} {
		reply, err := first.Exchange(ctx, 2, "/stream", nil)
		requireNoError(t, err)
		_, err = io.ReadFull(reply, make([]byte, 1))
		requireNoError(t, err)
		stop(<-running)
		waitUntil(t, "the handler is canceled", func() bool { return len(running) == 1 })
		<-running
		if _, err := readReply(reply, nil); err == nil {
			t.Fatal("the reply of a canceled handler ended without an error")
		}
		ctx = t.Context()
	}
}

func countIdleExchanges(node *testNode, remoteID topology.NodeID) int {
	remote := node.findPeer(remoteID)
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	return len(remote.idleExchanges)
}

func echoRequest(_ context.Context, request []byte, reply *Reply) { _, _ = reply.Write(request) }

func TestExchangeSucceedsIfEveryHandshakeOutlastsItsCaller(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config Config) {
		first, second := startPair(t, config)
		second.HandleExchange("/echo", echoRequest)
		var cancelCaller atomic.Pointer[context.CancelFunc]
		callerReturned := make(chan struct{})
		second.routes.HandleFunc("GET /slow", func(writer http.ResponseWriter, request *http.Request) {
			(*cancelCaller.Load())()
			<-callerReturned
			request.URL.Path = "/echo"
			second.routes.ServeHTTP(writer, request)
		})
		sendRequest := func() ([]byte, error) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			cancelCaller.Store(&cancel)
			return readReply(first.Exchange(ctx, 2, "/slow", []byte("request")))
		}
		_, err := sendRequest()
		close(callerReturned)
		if !errors.Is(err, context.Canceled) {
			t.Fatalf("the first exchange returned %v, expected context.Canceled", err)
		}
		waitUntil(t, "the connection is in the pool", func() bool { return countIdleExchanges(first, 2) == 1 })
		if actual, err := sendRequest(); err != nil || string(actual) != "request" {
			t.Fatalf("the retry returned %q and error %v, expected \"request\"", actual, err)
		}
	})
}

func TestExchangeWithACanceledContextLeavesThePoolIntact(t *testing.T) {
	first, second := startPair(t, Config{})
	second.HandleExchange("/echo", echoRequest)
	_, err := readReply(first.Exchange(t.Context(), 2, "/echo", nil))
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = readReply(first.Exchange(ctx, 2, "/echo", nil))
	if idleCount := countIdleExchanges(first, 2); !errors.Is(err, context.Canceled) || idleCount != 1 {
		t.Fatalf("Exchange returned %v and left %d idle connections, expected context.Canceled and 1", err, idleCount)
	}
}

func TestDialsForOnePathDoNotBlockAnother(t *testing.T) {
	first, second := startPair(t, Config{})
	second.HandleExchange("/echo", echoRequest)
	for dialCount := range maxExchangeDials + 1 {
		_, _, changed := first.findPeer(2).takeExchangeConnection("/busy")
		if mustWait := changed != nil; mustWait != (dialCount == maxExchangeDials) {
			t.Fatalf("mustWait is %t with %d dials in progress and a limit of %d", mustWait, dialCount, maxExchangeDials)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, err := readReply(first.Exchange(ctx, 2, "/echo", nil))
	requireNoError(t, err)
}
