package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"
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
