package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// simulatedLink is an uplink that its requests share fairly, in the simulated time of synctest.
type simulatedLink struct {
	handler       http.Handler
	bitsPerSecond atomic.Int64 // With 0, a write gets no answer.
	roundTrip     time.Duration
	// isBuffered makes it accept a whole body at once, as a tunnel does.
	isBuffered bool
	wire       chan struct{}
	// intercept, if set, receives each request after its upload. It may block.
	intercept func(ctx context.Context, body []byte)
}

func (l *simulatedLink) RoundTrip(request *http.Request) (*http.Response, error) {
	const packetBytes = 16 << 10
	ctx := request.Context()
	var source io.Reader = http.NoBody
	if request.Body != nil {
		source = request.Body
	}
	if l.isBuffered {
		buffered, _ := io.ReadAll(source) // It is in memory.
		source = bytes.NewReader(buffered)
	}
	if l.bitsPerSecond.Load() == 0 && request.Method == http.MethodPost && request.URL.Path == binarywrite.Path {
		<-ctx.Done()
	}
	var received bytes.Buffer
	for count := int64(packetBytes); count == packetBytes && ctx.Err() == nil; {
		count, _ = io.CopyN(&received, source, packetBytes)
		if rate := l.bitsPerSecond.Load(); rate > 0 {
			l.wire <- struct{}{}
			time.Sleep(time.Duration(8 * count * int64(time.Second) / rate))
			<-l.wire
		}
	}
	if l.intercept != nil {
		l.intercept(ctx, received.Bytes())
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	time.Sleep(l.roundTrip)
	forwarded, recorder := request.Clone(ctx), httptest.NewRecorder()
	forwarded.Body = io.NopCloser(&received)
	l.handler.ServeHTTP(recorder, forwarded)
	response := recorder.Result()
	response.ContentLength = int64(recorder.Body.Len())
	return response, nil
}

// linkTest is a Client with default timeouts behind a simulatedLink.
type linkTest struct {
	*testing.T
	link         *simulatedLink
	engine       *ingesttest.Engine
	client       *Client
	timeoutCount atomic.Int32
	// isNodeDown is the node's state at the last timeout.
	isNodeDown atomic.Bool
	batchCount int
}

func runLinkTest(t *testing.T, name string, bitsPerSecond int64, run func(*linkTest)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			engine := &ingesttest.Engine{}
			test := &linkTest{T: t, engine: engine, link: &simulatedLink{handler: newFakeCluster(engine), wire: make(chan struct{}, 1)}}
			test.link.bitsPerSecond.Store(bitsPerSecond)
			test.client, _ = startClient(t, Config{URLs: []string{"http://node"}, DisableRouting: true, OnError: func(err error) {
				if errors.Is(err, context.DeadlineExceeded) {
					test.timeoutCount.Add(1)
					test.isNodeDown.Store(!test.client.cluster.seeds[0].isUp.Load())
				}
			}})
			test.client.cluster.httpClient.Transport = test.link
			run(test)
			_ = test.client.Close() // A test may abandon batches.
			time.Sleep(time.Minute) // The pings and probes end.
		})
	})
}

// sendBatches queues count batches of about sizeBytes that do not overlap.
func (test *linkTest) sendBatches(count, sizeBytes int) {
	test.sendTurbineBatches("t1", count, sizeBytes)
}

func (test *linkTest) sendTurbineBatches(turbine string, count, sizeBytes int) (receipts []*Receipt) {
	source, err := NewSource("", "m", map[string]string{"turbine": turbine})
	requireNoError(test, err)
	field := String("spectrum", strings.Repeat("x", min(sizeBytes, 32<<10)))
	for range count {
		var batch Batch
		test.batchCount++
		for batch.SizeBytes() < sizeBytes {
			requireNoError(test, batch.Add(source, time.Unix(int64(test.batchCount), int64(batch.Len())), field))
		}
		receipt, err := test.client.Send(test.Context(), &batch)
		requireNoError(test, err)
		receipts = append(receipts, receipt)
	}
	synctest.Wait()
	return receipts
}

// requirePromptWrites fails unless each of 20 batches of sizeBytes, a second apart, takes under 100 ms of simulated time.
func (test *linkTest) requirePromptWrites(sizeBytes int) {
	test.Helper()
	for range 20 {
		ctx, cancel := context.WithTimeout(test.Context(), 100*time.Millisecond)
		err := test.sendTurbineBatches("t1", 1, sizeBytes)[0].Wait(ctx)
		cancel()
		if err != nil {
			test.Errorf("a batch of %d bytes: %v", sizeBytes, err)
			return
		}
		time.Sleep(time.Second)
	}
}

// requireDrain fails unless all batches are acknowledged within timeout of simulated time.
func (test *linkTest) requireDrain(timeout time.Duration, expectedTimeoutCount int32) {
	test.Helper()
	ctx, cancel := context.WithTimeout(test.Context(), timeout)
	defer cancel()
	requireNoError(test, test.client.Flush(ctx))
	if actual := test.timeoutCount.Load(); actual != expectedTimeoutCount {
		test.Errorf("%d attempts have timed out, expected %d", actual, expectedTimeoutCount)
	}
}

// computeDrainTimeout returns the time for sizeBytes at 70% of bitsPerSecond.
func computeDrainTimeout(sizeBytes, bitsPerSecond int) time.Duration {
	return time.Duration(8 * float64(sizeBytes) / (0.7 * float64(bitsPerSecond)) * float64(time.Second))
}

func TestBacklogDrainsOverASlowLink(t *testing.T) {
	const largeBytes = 2 << 20 // At 256 kbit/s it takes longer than RequestTimeout.
	runLinkTest(t, "uploads finish in turn", 2_000_000, func(test *linkTest) {
		test.link.isBuffered = true
		test.sendBatches(16, 1<<20)
		test.requireDrain(computeDrainTimeout(16<<20, 2_000_000), 0)
	})
	runLinkTest(t, "progress restarts the timeout", 256_000, func(test *linkTest) {
		test.sendBatches(2, largeBytes)
		test.requireDrain(computeDrainTimeout(2*largeBytes, 256_000), 0)
	})
	runLinkTest(t, "a buffer hides the progress", 256_000, func(test *linkTest) {
		test.link.isBuffered = true
		test.sendBatches(3, largeBytes)
		test.requireDrain(computeDrainTimeout(3*largeBytes, 256_000), 1)
	})
	runLinkTest(t, "the link returns slower after an outage", 1e9, func(test *linkTest) {
		test.link.isBuffered = true
		test.sendBatches(4, 1<<20)
		test.requireDrain(time.Second, 0)
		time.Sleep(2 * time.Minute)
		test.link.bitsPerSecond.Store(256_000)
		test.sendBatches(8, 512<<10)
		test.requireDrain(computeDrainTimeout(4<<20, 256_000), 0)
	})
}

func TestUploadWindowOpensOnAFastLink(t *testing.T) {
	runLinkTest(t, "long round trip", 1e10, func(test *linkTest) {
		test.link.roundTrip = time.Second
		test.sendBatches(16, 512<<10)
		test.requireDrain(7*test.link.roundTrip, 0)
	})
}

func TestSilentNodeTimesOutAfterRequestTimeout(t *testing.T) {
	runLinkTest(t, "buffered upload", 0, func(test *linkTest) {
		test.link.isBuffered = true
		test.sendBatches(1, 1<<20)
		time.Sleep(time.Minute + time.Millisecond)
		if actual := test.timeoutCount.Load(); actual != 1 || !test.isNodeDown.Load() {
			test.Errorf("%d attempts have timed out, expected 1 that marks the node as down", actual)
		}
	})
}

func TestWaitingAttemptsDoNotBlockOthers(t *testing.T) {
	const smallBytes, mediumBytes, largeBytes = 1000, 200_000, 900_000
	runLinkTest(t, "failed shard", 1e9, func(test *linkTest) {
		test.engine.Intercept = func(part *replica.Part, _ bool, apply func()) {
			if bytes.Contains(part.Command, []byte("failed")) {
				part.Outcome = replica.Unknown
				return
			}
			apply()
		}
		test.link.intercept = func(_ context.Context, body []byte) {
			if bytes.Contains(body, []byte("failed")) {
				time.Sleep(4 * time.Second)
			}
		}
		test.sendTurbineBatches("failed", 8, largeBytes)
		test.requirePromptWrites(smallBytes)
		test.requirePromptWrites(largeBytes)
	})
	for name, healthySizes := range map[string][]int{"silent connection": {smallBytes}, "growth beside a silent connection": {mediumBytes, largeBytes}} {
		runLinkTest(t, name, 1e9, func(test *linkTest) {
			test.link.intercept = func(ctx context.Context, body []byte) {
				if bytes.Contains(body, []byte("silent")) {
					<-ctx.Done()
				}
			}
			test.sendTurbineBatches("silent", 1, largeBytes)
			time.Sleep(16 * time.Second)
			for _, sizeBytes := range healthySizes {
				test.requirePromptWrites(sizeBytes)
			}
		})
	}
}

func TestSmallBatchesDoNotStarveALargeOne(t *testing.T) {
	runLinkTest(t, "backlog", 256_000, func(test *linkTest) {
		test.sendBatches(4, 200_000)
		large := test.sendTurbineBatches("t2", 1, 1<<20)[0]
		test.sendBatches(100, 200_000)
		ctx, cancel := context.WithTimeout(test.Context(), 4*time.Minute) // The whole backlog takes 12 minutes.
		defer cancel()
		requireNoError(test, large.Wait(ctx))
		test.requireDrain(computeDrainTimeout(22_000_000, 256_000), 0)
	})
}

func TestKnownIssueSmallBatchesDelayALargeOneBehindABufferingProxy(t *testing.T) {
	runLinkTest(t, "backlog", 2_000_000, func(test *linkTest) {
		test.link.isBuffered = true
		test.sendBatches(4, 200_000)
		large := test.sendTurbineBatches("t2", 1, 1<<20)[0]
		test.sendBatches(100, 200_000)
		ctx, cancel := context.WithTimeout(test.Context(), time.Minute) // Its own transfer takes 4 s.
		defer cancel()
		knownissue.AllowFailure(test, large.Wait(ctx)) // The order of the attempts varies.
	})
}
