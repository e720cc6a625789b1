package fanout

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
)

// stream receives the answer of one node, and passes each part of it to a cursor. It implements pages.BatchSink.
type stream struct {
	*coordinator
	attempt
	node topology.NodeID

	hasHeader     bool
	matchedCount  int
	receivedBytes int
	buffers       resources.BufferCharge
	cursors       []*cursor
	current       *cursor // It receives the next page. Nil until the node names a part or sends a page.
}

// run takes over the slot that acquireStream has taken for s.attempt.
func (s *stream) run() {
	s.buffers.Account = s.account
	hasSlot := s.needsStreamSlot()
	defer func() {
		if recovered := recover(); recovered != nil {
			s.cancel(plan.ReportPanic(recovered))
		}
		s.buffers.Release()
		for _, part := range s.cursors {
			part.held.discardPages()
		}
		if hasSlot {
			<-s.streams
		}
	}()
	// A shard has confirmed the shard count since the query began, so an addition after that must not end a long answer.
	if s.hasDelivered.Load() && (directory.ReadPlan{Conditions: s.Conditions}).CoversAllShards() {
		s.Conditions = nil
	}
	startTime := time.Now()
	err := s.readAnswer()
	if err == nil {
		err = s.finishAnswer()
	}
	switch {
	case err == nil || s.ctx.Err() != nil:
	case errors.Is(err, plan.ErrInvalid) || errors.Is(err, plan.ErrLimit) || errors.Is(err, plan.ErrOverloaded) || errors.Is(err, plan.ErrTimeout):
		s.cancel(err)
	default:
		s.retryUndeliveredShards(err, time.Since(startTime))
	}
}

func (s *stream) readAnswer() error {
	s.session.recordNode(s.node, nil)
	if s.node == s.dispatcher.Config.Node {
		// The execution owns the snapshots of s.confirmed, so it must run. A refusal ends it through the context.
		_ = s.failQuery(s.buffers.Resize(resources.BaseBufferBytes))
		return s.dispatcher.Executor.Execute(s.ctx, s.plan, s.Assignment, s.account, s)
	}
	if err := s.buffers.Resize(resources.BaseBufferBytes + resources.ExchangeBufferBytes); err != nil {
		return err
	}
	return s.dispatcher.callPeer(s.ctx, s.node, s.plan, s.Assignment, s)
}

func (s *stream) WriteHeader(answer pages.Header) error {
	if len(answer.Refuted) > 0 {
		return s.discardPlan(answer.Refuted)
	}
	if len(answer.RefusedShards) > 0 {
		s.retryRefusedShards(answer)
	}
	if s.resumed != nil {
		s.resumed.filter.restartRead()
		s.current, s.cursors = s.resumed, []*cursor{s.resumed}
	}
	s.session.recordNode(s.node, s.Shards)
	s.hasHeader = true
	s.matchedCount = answer.SeriesCount
	return s.recordReached(len(s.Shards), answer.SeriesCount)
}

// retryRefusedShards bypasses a replica that is recovering or gone through a leader read.
func (s *stream) retryRefusedShards(answer pages.Header) {
	s.dispatcher.health.recordFault(fault{kind: faultNode, node: s.node}, refusalAvoidance)
	refused := s.attempt
	refused.Assignment = plan.Assignment{Linearizable: true, Conditions: s.Conditions}
	var accepted []topology.ShardID
	for _, shard := range s.Shards {
		if slices.Contains(answer.RefusedShards, shard) {
			refused.Shards = append(refused.Shards, shard)
		} else {
			accepted = append(accepted, shard)
		}
	}
	s.Shards = accepted
	if len(refused.Shards) > 0 {
		s.resumed = nil
		s.retry(refused, fmt.Errorf("node %d: %s", s.node, cmp.Or(answer.Reason, "refused")))
	}
}

func (s *stream) MarkPart(shards []topology.ShardID, isComplete bool) error {
	if len(shards) == 0 || !slices.Contains(s.Shards, shards[0]) {
		return fmt.Errorf("the answer has a part with the shards %v, expected some of %v", shards, s.Shards)
	}
	if index := slices.IndexFunc(s.cursors, func(part *cursor) bool { return part.shards[0] == shards[0] }); index >= 0 {
		s.current = s.cursors[index]
	} else {
		s.current = s.openCursor(shards)
	}
	if !isComplete {
		return nil
	}
	s.current.isComplete = true
	if s.receivedBytes <= maxSmallAnswerBytes { // A small answer is read to its end before it waits for the other nodes and the client.
		return nil
	}
	return s.finishPart(s.current)
}

func (s *stream) WritePage(page []byte, unfinished bool) error {
	if s.current == nil { // The whole answer is one part.
		if err := s.MarkPart(s.Shards, false); err != nil {
			return err
		}
	}
	if err := s.recordReceived(len(page)); err != nil {
		return err
	}
	if s.holdPage(s.current, page, unfinished) {
		return nil
	}
	return s.streamPage(s.current, page, unfinished)
}

// AcceptsBatches is false for the retry of a streaming cursor, whose filter takes only pages.
func (s *stream) AcceptsBatches() bool { return s.relay == nil && s.resumed == nil }

func (s *stream) WriteBatch(shard topology.ShardID, batch *pages.LatestBatch) error {
	if err := s.recordReceived(batch.SizeBytes()); err != nil {
		return err
	}
	part := s.openCursor([]topology.ShardID{shard})
	part.isStreaming, part.isComplete = true, true
	for next := 0; next < batch.CountSources(); {
		if err := s.runConsumer(part, func() (err error) {
			next, err = s.decoder.VisitBatch(batch, next, batchSliceReadings)
			return err
		}); err != nil {
			return err
		}
		part.output.Unlock()
	}
	part.isDelivered = true
	return nil
}

// recordReceived charges the buffers of an answer once it is no longer small, and delivers the parts that waited for its end.
func (s *stream) recordReceived(sizeBytes int) error {
	wasSmall := s.receivedBytes <= maxSmallAnswerBytes
	s.receivedBytes += sizeBytes
	if !wasSmall || s.receivedBytes <= maxSmallAnswerBytes {
		return nil
	}
	if err := s.buffers.Grow(resources.StreamingBufferBytes); err != nil {
		return err
	}
	return s.finishCompleteParts()
}

func (s *stream) finishCompleteParts() error {
	for _, part := range s.cursors {
		if part.isComplete && !part.isDelivered {
			if err := s.finishPart(part); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *stream) finishAnswer() error {
	for _, part := range s.cursors {
		part.isComplete = true
	}
	return s.finishCompleteParts()
}

// retryUndeliveredShards continues an answer that has failed with cause after the time elapsed.
func (s *stream) retryUndeliveredShards(cause error, elapsed time.Duration) {
	isNewDamage := s.dispatcher.health.recordFailure(s.node, cause)
	objectShard, isObjectFailure := plan.FindShardOfFailedObject(cause)
	cause = fmt.Errorf("node %d: %w", s.node, cause)
	next := s.attempt
	next.Shards, next.Confirmed = slices.Clone(s.Shards), nil
	next.Linearizable = s.Linearizable || s.node == s.dispatcher.Config.Node // Asking the node's own damaged replica again would not help.
	var resumable []*cursor
	hasAdvanced := false
	for _, part := range s.cursors {
		switch {
		case !part.isStreaming:
			continue
		case part.isDelivered:
			hasAdvanced = true
		case part.filter == nil:
			s.cancel(fmt.Errorf("%w: shard %d: %s; %s", plan.ErrUnavailable, part.shards[0], cause.Error(), errNotResumable.Error()))
			return
		default:
			hasAdvanced = hasAdvanced || part.filter.delivered.count > part.countAtFailure
			part.countAtFailure, part.isComplete = part.filter.delivered.count, false
			resumable = append(resumable, part)
		}
		next.Shards = slices.DeleteFunc(next.Shards, func(shard topology.ShardID) bool { return slices.Contains(part.shards, shard) })
	}
	s.cursors = slices.DeleteFunc(s.cursors, func(part *cursor) bool { return slices.Contains(resumable, part) }) // Their retries own them.
	if s.hasHeader {
		_ = s.recordReached(-len(next.Shards)-len(resumable), -s.matchedCount) // Lowering the count exceeds no limit.
	}
	switch {
	case hasAdvanced || !isObjectFailure || !s.dispatcher.health.isDamagedOnAll(s.dispatcher.Config.Placement(objectShard), objectShard):
		next.objectDeadline = time.Time{}
	case next.objectDeadline.IsZero():
		next.objectDeadline = time.Now().Add(objectRetryTimeout)
	case time.Now().After(next.objectDeadline) && s.relay == nil:
		s.cancel(fmt.Errorf("%w: no replica of shard %d can read its tiered data: %s", plan.ErrUnavailable, objectShard, cause.Error()))
		return
	}
	if hasAdvanced || isNewDamage || s.hasHeader && elapsed >= s.dispatcher.RetryTimeout/5 {
		next.renewDeadline(s.dispatcher.RetryTimeout, hasAdvanced)
	}
	if len(next.Shards) > 0 {
		s.retry(next, cause)
	}
	for _, part := range resumable {
		next.Shards, next.resumed = part.shards, part
		s.retry(next, cause)
	}
}
