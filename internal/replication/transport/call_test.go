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
)

func readReply(reply io.ReadCloser, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	return io.ReadAll(reply)
}

func TestCallsEchoAndReuseOneConnection(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config Config) {
		first, second := startPair(t, config)
		var clientAddresses sync.Map
		second.Handle("/echo", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			clientAddresses.Store(request.RemoteAddr, true)
			_, _ = io.Copy(writer, request.Body)
		}))
		for _, size := range []int{0, 1, replyBufferBytes, replyBufferBytes + 1, 3*maxReplyFrameBytes + 5, 10} {
			expected := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
			if actual, err := readReply(first.Call(t.Context(), 2, "/echo", expected)); err != nil || !bytes.Equal(actual, expected) {
				t.Fatalf("reply has %d bytes and error %v, expected the %d bytes sent", len(actual), err, size)
			}
		}
		connectionCount := 0
		for range clientAddresses.Range {
			connectionCount++
		}
		if connectionCount != 1 {
			t.Fatalf("the calls used %d connections, expected 1", connectionCount)
		}
	})
}

func TestFailedHandlerNeverReadsAsComplete(t *testing.T) {
	first, second := startPair(t, Config{})
	second.Handle("/status", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "overloaded", http.StatusServiceUnavailable)
	}))
	second.Handle("/abort", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(make([]byte, 1<<20))
		panic(http.ErrAbortHandler)
	}))
	second.Handle("/late-status", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write([]byte("partial"))
		http.Error(writer, "failed", http.StatusInternalServerError)
	}))
	for _, path := range []string{"/abort", "/late-status", "/missing"} {
		if reply, err := readReply(first.Call(t.Context(), 2, path, nil)); err == nil {
			t.Fatalf("%s: read %d bytes without an error", path, len(reply))
		}
	}
	_, err := readReply(first.Call(t.Context(), 2, "/status", nil))
	if status, ok := errors.AsType[*StatusError](err); !ok || *status != (StatusError{http.StatusServiceUnavailable, "overloaded"}) {
		t.Fatalf("Call = %v, expected status 503 with its message", err)
	}
}

func TestFlushStreamsAndCancelReachesHandler(t *testing.T) {
	first, second := startPair(t, Config{})
	canceled := make(chan struct{}, 1)
	second.Handle("/stream", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = writer.Write([]byte("x"))
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
		canceled <- struct{}{}
	}))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for _, stop := range []func(){cancel, func() { second.Close() }} {
		reply, err := first.Call(ctx, 2, "/stream", nil)
		requireNoError(t, err)
		_, err = io.ReadFull(reply, make([]byte, 1))
		requireNoError(t, err)
		stop()
		waitUntil(t, "the handler is canceled", func() bool { return len(canceled) == 1 })
		<-canceled
		if _, err := readReply(reply, nil); err == nil {
			t.Fatal("the reply of a canceled handler ended without an error")
		}
		ctx = t.Context()
	}
}
