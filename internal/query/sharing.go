package query

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// Equal queries that arrive while one of them computes share one later execution. That execution
// starts after every member has arrived, so its answer is linearizable for each. No query joins a running execution.

const (
	// maxSharingDelay bounds how long a shared execution waits for the executions before it.
	maxSharingDelay = 100 * time.Millisecond
	// streamingBytes is the output from which an execution may be waiting for its client, and so delays no shared execution.
	streamingBytes = 64 << 10
	// maxSharedBytes bounds a recorded answer. The members of a shared execution with a longer one run separately.
	maxSharedBytes = 32 << 20
)

// A pieceSink receives the consecutive pieces of an answer. data is valid only during the call.
type pieceSink[Tag any] = func(data []byte, tag Tag) error

// PieceFlags describes a piece of a client's answer.
type PieceFlags struct{ IsLast, IsCompressed bool }

// An AnswerSink receives the consecutive pieces of a client's answer. data is valid only during the call.
type AnswerSink = pieceSink[PieceFlags]

// sharingTable holds the running executions by the encoding of their query.
type sharingTable[Tag any] struct {
	mutex   sync.Mutex
	queries map[string]*sharedQuery[Tag]
}

type sharedQuery[Tag any] struct {
	computingCount int
	next           *sharedExecution[Tag] // Nil unless a query waits.
}

// sharedExecution is one execution for several queries. Its first member runs it.
type sharedExecution[Tag any] struct {
	mayStart    chan struct{} // Has capacity 1.
	memberCount atomic.Int64  // Of those that may still read pieces.

	finished chan struct{} // Closed once the fields below are final.
	// isRecorded means that pieces and err are the outcome for all members.
	isRecorded bool
	pieces     []answerPiece[Tag]
	err        error
	memory     memory.Reservation
}

type answerPiece[Tag any] struct {
	data []byte
	tag  Tag
}

// ShareAnswer passes to sink what produce writes, either in this call or in a later one with an equal key.
// So key and the scope of ctx must determine the answer, and produce must read the clock itself.
func (s *Service) ShareAnswer(ctx context.Context, key string, sink AnswerSink, produce func(AnswerSink) error) error {
	if permitted := scope.FromContext(ctx); permitted != nil {
		key = "\x00" + permitted.Key() + key // A scope's key is self-delimiting, and no other key starts with a zero.
	}
	return s.sharedAnswers.run(ctx, s, key, sink, produce)
}

func (t *sharingTable[Tag]) run(ctx context.Context, service *Service, key string, sink pieceSink[Tag], produce func(pieceSink[Tag]) error) error {
	shared, execution, isFirst := t.joinQuery(key)
	if execution == nil {
		return t.runAlone(key, shared, sink, produce)
	}
	defer execution.leave()
	if isFirst {
		t.waitForStart(ctx, shared, execution)
		if execution.memberCount.Load() == 1 {
			return t.runAlone(key, shared, sink, produce)
		}
		execution.memory = service.config.Memory.NewReservation(memory.Queries)
		if err := t.recordAnswer(ctx, service, key, shared, execution, sink, produce); !execution.isRecorded {
			return err
		}
	}
	select {
	case <-execution.finished:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if !execution.isRecorded {
		return produce(sink)
	}
	if execution.err != nil {
		return execution.err
	}
	service.metrics.sharedAnswers.Inc()
	output := service.NewOutputPacer()
	for _, piece := range execution.pieces {
		if err := output.pacer.RunPaced(ctx, func() error { return sink(piece.data, piece.tag) }); err != nil {
			return err
		}
	}
	return nil
}

// joinQuery returns no execution if the caller computes at once.
func (t *sharingTable[Tag]) joinQuery(key string) (shared *sharedQuery[Tag], execution *sharedExecution[Tag], isFirst bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	shared = t.queries[key]
	if shared == nil {
		if t.queries == nil {
			t.queries = map[string]*sharedQuery[Tag]{}
		}
		shared = &sharedQuery[Tag]{computingCount: 1}
		t.queries[key] = shared
		return shared, nil, true
	}
	isFirst = shared.next == nil
	if isFirst {
		shared.next = &sharedExecution[Tag]{mayStart: make(chan struct{}, 1), finished: make(chan struct{})}
	}
	shared.next.memberCount.Add(1)
	return shared, shared.next, isFirst
}

// waitForStart closes execution to new members, and counts it as computing.
func (t *sharingTable[Tag]) waitForStart(ctx context.Context, shared *sharedQuery[Tag], execution *sharedExecution[Tag]) {
	timer := time.NewTimer(maxSharingDelay)
	defer timer.Stop()
	select {
	case <-execution.mayStart:
	case <-timer.C:
	case <-ctx.Done():
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	shared.next = nil
	shared.computingCount++
}

func (t *sharingTable[Tag]) endComputing(key string, shared *sharedQuery[Tag]) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	shared.computingCount--
	switch {
	case shared.computingCount > 0:
	case shared.next == nil:
		delete(t.queries, key)
	default:
		shared.next.mayStart <- struct{}{} // No other execution starts before the shared one does.
	}
}

// runAlone streams the answer.
func (t *sharingTable[Tag]) runAlone(key string, shared *sharedQuery[Tag], sink pieceSink[Tag], produce func(pieceSink[Tag]) error) error {
	var sentBytes int
	defer func() {
		if sentBytes < streamingBytes {
			t.endComputing(key, shared)
		}
	}()
	return produce(func(data []byte, tag Tag) error {
		if sentBytes < streamingBytes && sentBytes+len(data) >= streamingBytes {
			t.endComputing(key, shared)
		}
		sentBytes += len(data)
		return sink(data, tag)
	})
}

// recordAnswer runs execution. If the answer does not fit, it dismisses the other members and streams to sink.
func (t *sharingTable[Tag]) recordAnswer(ctx context.Context, service *Service, key string, shared *sharedQuery[Tag], execution *sharedExecution[Tag],
	sink pieceSink[Tag], produce func(pieceSink[Tag]) error,
) error {
	isRecording := true
	endRecording := func() {
		if isRecording {
			isRecording = false
			close(execution.finished)
			t.endComputing(key, shared)
		}
	}
	defer endRecording()
	err := produce(func(data []byte, tag Tag) error {
		// Slow clients keep recorded answers, which must leave memory for other queries.
		if isRecording && execution.memory.SizeBytes()+int64(len(data)) <= maxSharedBytes &&
			service.budget.ReadUsedBytes()+int64(len(data)) <= service.budget.LimitBytes/4 {
			execution.memory.Resize(execution.memory.SizeBytes() + int64(len(data)))
			execution.pieces = append(execution.pieces, answerPiece[Tag]{bytes.Clone(data), tag})
			return nil
		}
		endRecording()
		for _, piece := range execution.pieces {
			if err := sink(piece.data, piece.tag); err != nil {
				return err
			}
		}
		execution.pieces = nil
		execution.memory.Release()
		return sink(data, tag)
	})
	if isRecording && ctx.Err() == nil {
		execution.isRecorded = true
		execution.err = err
	} else if isRecording {
		return context.Cause(ctx)
	}
	return err
}

func (e *sharedExecution[Tag]) leave() {
	if e.memberCount.Add(-1) == 0 && e.memory.SizeBytes() > 0 {
		e.memory.Release()
	}
}
