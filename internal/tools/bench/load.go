package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/juniper-grid/sensorlog/internal/tools/generator"
)

const (
	// encodingLead is how long before its due time an open-loop batch is
	// generated, so that generation is not part of its latency.
	encodingLead = 200 * time.Millisecond

	// maximumGenerators suffice for about 100 million readings per second. Each holds a batch's memory.
	maximumGenerators = 12

	preloadConcurrency = 64

	// These limits bound an open loop's memory and connections while the server is stalled.
	maximumBatchesInFlight  = 4096
	maximumReadingsInFlight = 1 << 25
)

// load sends the fleet's batches.
type load struct {
	config   *Config
	client   *httpClient
	recorder *recorder
	ledgers  []ledger // Per gateway.
	abort    context.CancelCauseFunc

	live, backfill *generator.Schedule
	// launchDataTime is the data time of Config.Launch, in Unix nanoseconds.
	launchDataTime int64

	batches      chan *generator.Batch // Also limits concurrent generation, to leave a thread for I/O.
	idleRequests []chan Request        // Per gateway, so that buffers fit their next use.
	dataTime     atomic.Int64          // Due time of the newest live batch that was sent.
	inFlight     sync.WaitGroup
}

func newLoad(config *Config, client *httpClient, abort context.CancelCauseFunc) *load {
	l := &load{config: config, client: client, abort: abort, ledgers: newLedgers(config.Fleet)}
	l.batches = make(chan *generator.Batch, min(max(1, runtime.GOMAXPROCS(0)-1), maximumGenerators))
	for range cap(l.batches) {
		l.batches <- &generator.Batch{}
	}
	var live, backfill []*generator.Gateway
	for _, gateway := range config.Fleet.Gateways {
		l.idleRequests = append(l.idleRequests, make(chan Request, 2))
		if gateway.IsBackfill() {
			backfill = append(backfill, gateway)
		} else {
			live = append(live, gateway)
		}
	}
	l.live, l.backfill, l.launchDataTime = generator.NewSchedule(live), generator.NewSchedule(backfill), config.Fleet.Config.Start.UnixNano()
	l.dataTime.Store(l.launchDataTime)
	return l
}

// preload sends live batches in a closed loop until their data time has caught up with the wall clock.
func (l *load) preload(ctx context.Context) (*PreloadSummary, error) {
	began := time.Now()
	dataStart := l.launchDataTime
	l.recorder = newRecorder(began)
	dispatchCtx, cancel := context.WithTimeout(ctx, max(2*l.config.Preload, time.Minute))
	defer cancel()
	slots := semaphore.NewWeighted(preloadConcurrency)
	lastProgress := began
	for slots.Acquire(dispatchCtx, 1) == nil {
		remaining := l.config.Preload + time.Since(began) - time.Duration(l.launchDataTime-dataStart)
		if remaining <= 0 {
			break
		}
		if l.config.OnPreload != nil && time.Since(lastProgress) >= time.Second {
			l.config.OnPreload(remaining)
			lastProgress = time.Now()
		}
		slot, _ := l.live.Next() // Live gateways have no last batch.
		l.launchDataTime = slot.DueTime()
		l.dispatch(ctx, slot, time.Time{}, func() { slots.Release(1) })
	}
	hasTimedOut := dispatchCtx.Err() != nil
	l.inFlight.Wait()
	totals := l.recorder.totals
	summary := &PreloadSummary{totals.AcknowledgedReadings, time.Duration(l.launchDataTime - dataStart).Seconds(), time.Since(began).Seconds()}
	switch {
	case ctx.Err() != nil:
		return nil, fmt.Errorf("preload: %w", context.Cause(ctx))
	case totals.FailedBatches > 0:
		return nil, fmt.Errorf("preload: %d batches failed, the last attempt with: %s", totals.FailedBatches, totals.LastError)
	case hasTimedOut:
		return nil, fmt.Errorf("preload: %.0f s of data took %.0f s, which is too slow to reach the present", summary.DataSeconds, summary.Seconds)
	}
	return summary, nil
}

// run dispatches batches until dispatchCtx ends or none is left, and returns
// when all of them have finished. The end of ctx cancels those in flight.
func (l *load) run(ctx, dispatchCtx context.Context) {
	var dispatchers sync.WaitGroup
	dispatchers.Go(func() {
		if sleepUntil(dispatchCtx, l.config.Launch.Add(l.config.WarmUp)) {
			l.runClosedLoop(ctx, dispatchCtx, l.backfill, l.config.BackfillConcurrency)
		}
	})
	if l.config.Concurrency == 0 {
		l.runOpenLoop(ctx, dispatchCtx)
	} else if sleepUntil(dispatchCtx, l.config.Launch) {
		l.runClosedLoop(ctx, dispatchCtx, l.live, l.config.Concurrency)
	}
	dispatchers.Wait()
	l.inFlight.Wait()
}

func (l *load) runClosedLoop(ctx, dispatchCtx context.Context, schedule *generator.Schedule, concurrency int) {
	slots := semaphore.NewWeighted(int64(concurrency))
	for slot, ok := schedule.Next(); ok && slots.Acquire(dispatchCtx, 1) == nil; slot, ok = schedule.Next() {
		l.dispatch(ctx, slot, time.Time{}, func() { slots.Release(1) })
	}
}

func (l *load) runOpenLoop(ctx, dispatchCtx context.Context) {
	fleet := l.config.Fleet
	weights := make([]int64, len(fleet.Gateways))
	for _, gateway := range fleet.Gateways {
		readingCount := int64(gateway.ComputeRate() * gateway.Interval.Seconds())
		weights[gateway.Index] = min(max(readingCount, maximumReadingsInFlight/maximumBatchesInFlight), maximumReadingsInFlight)
	}
	capacity := semaphore.NewWeighted(maximumReadingsInFlight)
	end, hasEnd := dispatchCtx.Deadline()
	for slot, ok := l.live.Next(); ok && ctx.Err() == nil; slot, ok = l.live.Next() {
		dataSeconds := float64(slot.DueTime()-l.launchDataTime) / 1e9
		due := l.config.Launch.Add(l.config.Pace.computeElapsed(dataSeconds * fleet.TotalRate))
		if hasEnd && !due.Before(end) {
			sleepUntil(ctx, end)
			return
		}
		weight := weights[slot.Gateway.Index]
		if sleepUntil(dispatchCtx, due.Add(-encodingLead)) && capacity.Acquire(dispatchCtx, weight) == nil {
			l.dispatch(ctx, slot, due, func() { capacity.Release(weight) })
		} else if ctx.Err() == nil {
			l.recorder.recordUnsent(due)
		}
	}
}

// dispatch starts one batch. A zero due means that it is due once it may be sent.
func (l *load) dispatch(ctx context.Context, slot generator.Slot, due time.Time, release func()) {
	ledger := &l.ledgers[slot.Gateway.Index]
	ledger.beginNext()
	l.inFlight.Go(func() {
		defer release()
		ledger.finish(slot.Tick, l.processBatch(ctx, slot, due))
	})
}

func (l *load) processBatch(ctx context.Context, slot generator.Slot, due time.Time) batchState {
	gateway := slot.Gateway
	var request Request
	select {
	case request = <-l.idleRequests[gateway.Index]:
	default:
		request = l.config.Protocol.NewRequest()
	}
	var batchID string
	if l.config.Fleet.BatchIDs {
		batchID = gateway.FormatBatchID(slot.Tick)
	}
	batch := <-l.batches
	gateway.Fill(batch, slot.Tick)
	result := writeResult{backfill: gateway.IsBackfill(), readingCount: batch.ReadingCount, byteCount: request.Encode(batch, batchID)}
	correctedTicks := slices.Clone(batch.CorrectedTicks)
	l.batches <- batch
	if result.readingCount == 0 {
		return stateAcknowledged
	}
	result.generatedLate = !due.IsZero() && time.Now().After(due)
	if !sleepUntil(ctx, due) {
		return stateAbsent
	}
	l.ledgers[gateway.Index].waitForTicks(correctedTicks)
	result.due = due
	if due.IsZero() {
		result.due = time.Now()
	}
	if !gateway.IsBackfill() && slot.DueTime() > l.dataTime.Load() {
		l.dataTime.Store(slot.DueTime())
	}
	state, attemptCount := l.sendWithRetries(ctx, request, gateway.Index, result.due)
	result.acknowledged = state.isAcknowledged()
	if result.acknowledged || ctx.Err() == nil {
		l.recorder.recordWrite(result)
	}
	if attemptCount == 1 && result.acknowledged { // After a failed attempt the transport may still read the buffer.
		select {
		case l.idleRequests[gateway.Index] <- request:
		default:
		}
	}
	return state
}

// sendWithRetries sends the same request to one URL after another, until it is
// acknowledged or RetryTimeout has passed since due.
func (l *load) sendWithRetries(ctx context.Context, request Request, urlIndex int, due time.Time) (state batchState, attemptCount int) {
	ctx, cancel := context.WithDeadline(ctx, due.Add(l.config.RetryTimeout))
	defer cancel()
	for backoff := 10 * time.Millisecond; ctx.Err() == nil; backoff = min(2*backoff, time.Second) {
		urlIndex = l.client.selectURL(urlIndex)
		attemptStart := time.Now()
		attemptCtx, cancelAttempt := context.WithTimeout(ctx, l.config.RequestTimeout)
		err := request.Send(attemptCtx, urlIndex)
		cancelAttempt()
		attemptCount++
		switch {
		case err == nil && state == stateUnknown && !l.config.Fleet.BatchIDs:
			return stateReplayable, attemptCount
		case err == nil:
			return stateAcknowledged, attemptCount
		case !errors.Is(err, ErrRejected):
			state = stateUnknown
		}
		if isPermanent(err) {
			l.abort(fmt.Errorf("write: %w", err))
		}
		if !errors.Is(ctx.Err(), context.Canceled) {
			l.recorder.recordFailedAttempt(attemptStart, err)
			l.client.reportFailure(urlIndex, err)
		}
		if attemptCount == l.config.MaxAttempts {
			break
		}
		urlIndex++
		sleepUntil(ctx, time.Now().Add(backoff/2+rand.N(backoff/2)))
	}
	return state, attemptCount
}
