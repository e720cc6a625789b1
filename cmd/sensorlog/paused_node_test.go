package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// startPausedAndRunningNodes returns flags that list the paused node first. It answers its first answerCount requests.
// The counters hold each node's POST requests, except those for a nonce.
func startPausedAndRunningNodes(t *testing.T, answerCount int32) (context.Context, clientFlags, *[2]atomic.Int32) {
	t.Parallel()
	var flags clientFlags
	var postCounts [2]atomic.Int32
	var requestCount atomic.Int32
	for index := range postCounts {
		flags.URL = append(flags.URL, startTestServer(t, func(response http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost && request.URL.Path != deletionPath+"/nonce" {
				postCounts[index].Add(1)
			}
			_, _ = io.Copy(io.Discard, request.Body) // The server notices a closed connection only after the body.
			if index == 0 && requestCount.Add(1) > answerCount {
				<-request.Context().Done()
				return
			}
			_, _ = io.WriteString(response, `{"replicas":[{"node":"n2","digest":"d"}]}`) // The client reports a failure.
		}))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
	t.Cleanup(cancel)
	return ctx, flags, &postCounts
}

func TestVerifyPassesOverANodeThatPauses(t *testing.T) {
	ctx, flags, postCounts := startPausedAndRunningNodes(t, 1)
	const concurrency = 2
	if err := (&verifyCommand{clientFlags: flags, Shard: []uint32{0, 1, 2, 3}, Concurrency: concurrency}).Run(ctx); err != nil {
		t.Error(err)
	}
	if count := postCounts[0].Load(); count > concurrency {
		t.Errorf("the paused node received %d shards, expected at most the first %d", count, concurrency)
	}
}

// The kernel accepts connections for a paused process, so the probe ends at the transport's TLSHandshakeTimeout.
func TestTLSHandshakeTimeoutCountsAsUnresponsive(t *testing.T) {
	server := httptest.NewUnstartedServer(nil)
	defer server.Close()
	transport := watchedTransport{*newRequestWatch(0), &http.Transport{TLSHandshakeTimeout: time.Millisecond}, "https://" + server.Listener.Addr().String()}
	if !transport.isUnresponsive(t.Context()) {
		t.Error("isUnresponsive is false after a TLS handshake timeout, expected true")
	}
}

func TestDeletionIsNotSentToAPausedNode(t *testing.T) {
	ctx, flags, postCounts := startPausedAndRunningNodes(t, 0)
	if err := (&deleteCommand{clientFlags: flags, Confirm: true}).Run(ctx); err != nil || postCounts[0].Load() != 0 {
		t.Errorf("actual %v after %d deletions on the paused node, expected a success after none", err, postCounts[0].Load())
	}
}

func TestBackupDefersAURLThatHasStalled(t *testing.T) {
	stalledContext, endStall := context.WithCancel(t.Context())
	defer endStall()
	var requestCount atomic.Int32
	command := backupCreateCommand{clientFlags: clientFlags{URL: []string{
		startTestServer(t, func(_ http.ResponseWriter, request *http.Request) {
			if requestCount.Add(1) == 1 {
				endStall()
				<-request.Context().Done()
			}
		}),
		startTestServer(t, func(http.ResponseWriter, *http.Request) {}),
	}}}
	if _, err := command.requestShard(stalledContext, 0, 0, nil); err == nil {
		t.Fatal("the stalled request succeeded, expected an error")
	}
	stream, err := command.requestShard(t.Context(), 2, 0, nil)
	if err != nil || requestCount.Load() != 1 {
		t.Fatalf("actual %v after %d requests to the stalled URL, expected a success after 1", err, requestCount.Load())
	}
	stream.Close()
}
