package client

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
)

// proxyAction is a status that the proxy answers by itself, or one of the constants.
type proxyAction int

const (
	forwardRequest proxyAction = iota
	delayRequest               // Answers 504, and forwards the request in releaseDelayed.
	dropResponse               // Forwards the request, and answers 504.
)

// faultyProxy applies selectAction to each request that has a batch ID.
type faultyProxy struct {
	cluster http.Handler
	mutex   sync.Mutex
	// selectAction runs under mutex.
	selectAction func(bodyBytes int) proxyAction
	delayed      []*http.Request
}

func (p *faultyProxy) setPolicy(selectAction func(bodyBytes int) proxyAction) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.selectAction = selectAction
}

// limitBodies applies firstActions to the first requests, and then answers 413 above limitBytes.
func (p *faultyProxy) limitBodies(limitBytes int, firstActions ...proxyAction) {
	p.setPolicy(func(bodyBytes int) (action proxyAction) {
		if len(firstActions) > 0 {
			action, firstActions = firstActions[0], firstActions[1:]
		} else if bodyBytes > limitBytes {
			action = http.StatusRequestEntityTooLarge
		}
		return action
	})
}

func (p *faultyProxy) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	batchID := request.Header.Get("Idempotency-Key")
	body, err := io.ReadAll(request.Body)
	if batchID == "" || err != nil {
		p.cluster.ServeHTTP(response, request)
		return
	}
	copied := httptest.NewRequest(http.MethodPost, binarywrite.Path, bytes.NewReader(body))
	copied.Header.Set("Idempotency-Key", batchID)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch action := p.selectAction(len(body)); action {
	case forwardRequest:
		p.cluster.ServeHTTP(response, copied)
	case delayRequest:
		p.delayed = append(p.delayed, copied)
		response.WriteHeader(http.StatusGatewayTimeout)
	case dropResponse:
		p.cluster.ServeHTTP(httptest.NewRecorder(), copied)
		response.WriteHeader(http.StatusGatewayTimeout)
	default:
		response.WriteHeader(int(action))
	}
}

func (p *faultyProxy) releaseDelayed() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, request := range p.delayed {
		p.cluster.ServeHTTP(httptest.NewRecorder(), request)
	}
	p.delayed = nil
}

func startFaultyProxy(t *testing.T) (*faultyProxy, *ingesttest.Engine, Config) {
	engine := &ingesttest.Engine{}
	cluster := &fakeCluster{}
	cluster.replace(ingest.Config{Engine: engine, ShardCount: 4})
	proxy := &faultyProxy{cluster: cluster}
	return proxy, engine, Config{URLs: []string{startServer(t, proxy.ServeHTTP)}}
}

const unlimitedBytes = 1 << 30

func requireStatus(t *testing.T, err error, expected int) {
	t.Helper()
	if refusal, isRefused := errors.AsType[*StatusError](err); !isRefused || refusal.StatusCode != expected {
		t.Fatalf("error = %v, expected status %d", err, expected)
	}
}

func TestDelayedAttemptOfAFailedBatchHasNoEffect(t *testing.T) {
	proxy, engine, config := startFaultyProxy(t)
	client, ctx := startClient(t, config)
	proxy.limitBodies(1000, delayRequest)
	failed := buildBatch(t, nil, 500, 1, 1)
	failed.ID = "failed"
	requireStatus(t, client.Write(ctx, failed), http.StatusRequestEntityTooLarge)
	expected := readings{}
	requireNoError(t, client.Write(ctx, buildBatch(t, expected, 5, 1, 2)))
	proxy.releaseDelayed()
	requireReadings(t, engine, expected)

	// The program can still write the batch under its ID, and only once.
	proxy.limitBodies(unlimitedBytes)
	buildBatch(t, expected, 500, 1, 1)
	requireNoError(t, client.Write(ctx, failed))
	requireNoError(t, client.Write(ctx, buildBatch(t, expected, 5, 1, 3)))
	requireNoError(t, client.Write(ctx, failed))
	requireReadings(t, engine, expected)
}

func TestAppliedBatchSucceedsAlthoughItsRetryIsTooLarge(t *testing.T) {
	proxy, engine, config := startFaultyProxy(t)
	client, ctx := startClient(t, config)
	proxy.limitBodies(2*minSplitBytes, dropResponse)
	expected := readings{}
	requireNoError(t, client.Write(ctx, buildBatch(t, expected, 2000, 1, 1)))
	requireReadings(t, engine, expected)
}

func TestRefusalDoesNotEndABatchWithAnUnknownAttempt(t *testing.T) {
	const status = http.StatusUnauthorized
	proxy, engine, config := startFaultyProxy(t)
	client, ctx := startClient(t, config)
	proxy.limitBodies(unlimitedBytes, status)
	requireStatus(t, client.Write(ctx, buildBatch(t, nil, 1, 0, 1)), status)
	proxy.limitBodies(unlimitedBytes, delayRequest, status, status)
	expected := readings{}
	requireNoError(t, client.Write(ctx, buildBatch(t, expected, 1, 1, 1)))
	requireReadings(t, engine, expected)
}

// A second client repeats the batches under other limits, as a resumed import does.
func TestDividedBatchesApplyOnceAndInOrder(t *testing.T) {
	for seed := range uint64(6) {
		proxy, engine, config := startFaultyProxy(t)
		config.SplitLargeBatches = true
		random := rand.New(rand.NewPCG(seed, 0))
		expected := readings{}
		var batches []*Batch
		for _, rowCount := range []int{1500, 20, 700, 1} {
			batch := &Batch{ID: strings.Repeat("b", len(batches)+1)}
			for range rowCount {
				addReading(t, batch, expected, random.IntN(12), "v", random.Int64N(40), random.Int64N(1<<30))
			}
			batches = append(batches, batch)
		}
		limits := []int{2 * minSplitBytes, 6 * minSplitBytes, unlimitedBytes}
		for run := range limits {
			limitBytes := limits[(int(seed)+run)%len(limits)]
			proxy.setPolicy(func(bodyBytes int) proxyAction {
				if fault := random.IntN(12); fault < 2 {
					return delayRequest + proxyAction(fault)
				}
				if bodyBytes > limitBytes {
					return http.StatusRequestEntityTooLarge
				}
				return forwardRequest
			})
			client, ctx := startClient(t, config)
			for _, batch := range batches {
				_, err := client.Send(ctx, batch)
				requireNoError(t, err)
			}
			requireNoError(t, client.Flush(ctx))
			requireReadings(t, engine, expected)
			engine.ClearReadings() // Whatever is applied again reappears.
			clear(expected)
			proxy.releaseDelayed()
			requireReadings(t, engine, nil)
		}
	}
}

func TestStopOnFailureSendsNoLaterBatch(t *testing.T) {
	proxy, engine, config := startFaultyProxy(t)
	config.StopOnFailure, config.MaxInFlight = true, 2
	var isQueued atomic.Bool
	proxy.setPolicy(func(bodyBytes int) proxyAction {
		switch {
		case bodyBytes < 1000:
			return forwardRequest
		case !isQueued.Load():
			return http.StatusTooManyRequests
		}
		return http.StatusRequestEntityTooLarge
	})
	client, ctx := startClient(t, config)
	var receipts []*Receipt
	for _, turbineCount := range []int{500, 1, 1, 1} {
		receipt, err := client.Send(ctx, buildBatch(t, nil, turbineCount, 1, 1))
		requireNoError(t, err)
		receipts = append(receipts, receipt)
	}
	isQueued.Store(true)
	for index, receipt := range receipts {
		err := receipt.Wait(ctx)
		requireStatus(t, err, http.StatusRequestEntityTooLarge)
		if errors.Is(err, ErrClosed) != (index > 0) {
			t.Errorf("batch %d: error = %v, expected ErrClosed for all but the first", index, err)
		}
	}
	requireReadings(t, engine, nil)
}

func TestRequestThatIsTooLargeIsDividedByShard(t *testing.T) {
	proxy, engine, config := startFaultyProxy(t)
	client, ctx := startClient(t, config)
	expected := readings{}
	batch := buildBatch(t, expected, 400, 1, 1)
	proxy.limitBodies(batch.SizeBytes() / 2)
	requireNoError(t, client.Write(ctx, batch))
	requireReadings(t, engine, expected)
}
