package fanout

import (
	"errors"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
)

// A node divides its answer into parts, and the coordinator has one cursor for each. A part is one shard, unless the node merges
// the results of its shards (groups, label lists) or is of release 0.5.0. After the node's failure, each cursor is in one of three states:
//
//   - Complete: its pages have been delivered, and its shard is not read again.
//   - Holding: no page has been delivered. The pages are dropped, and the shard is read again from a new snapshot.
//   - Streaming: the part outgrew what may be held back. The shard is read again, and a prefixFilter skips what has been delivered.
//
// So the result of a shard always equals that of one snapshot, and a part that is held back costs only a copy of its pages.
// The latest readings of the node's own replica need no pages: the worker holds them back itself, and passes them as one complete batch.

const (
	// maxSmallAnswerBytes is how much of a node's answer is held back in memory in any case.
	maxSmallAnswerBytes = 128 << 10
	// maxSpareHeldBytes bounds the further pages that a cursor holds in spare memory. It covers a shard's part of a farm's panel.
	maxSpareHeldBytes = 4 << 20
	// defaultMaxHeldBytes bounds the pages that a cursor holds in memory and in a temporary file.
	// It applies only where a prefixFilter can take over, and the client gains from an earlier start.
	defaultMaxHeldBytes = 32 << 20
	// batchSliceReadings is how much of a pages.LatestBatch the consumer gets in one turn on a core, as one pages.LatestRun.
	batchSliceReadings = 8192
)

var errNotResumable = errors.New("a part that cannot be resumed was too large to hold back")

// cursor is the coordinator's position in one part of the answer. One goroutine owns it at a time.
type cursor struct {
	shards []topology.ShardID
	held   heldPages
	// output stays locked while the last delivered series is unfinished, also from a failure to the end of its retry.
	output      pages.SeriesLock
	isStreaming bool
	isComplete  bool // The node has sent the whole part.
	isDelivered bool // The consumer has received the whole part.
	// filter is nil unless the cursor is streaming and can be resumed.
	filter *prefixFilter
	// countAtFailure is the number of elements that filter had delivered when the last read failed.
	countAtFailure int
}

func (s *stream) openCursor(shards []topology.ShardID) *cursor {
	opened := &cursor{shards: shards, output: pages.SeriesLock{Semaphore: s.outputSemaphore}}
	opened.held.memory.Budget = s.dispatcher.budget
	s.cursors = append(s.cursors, opened)
	return opened
}

// isComparable reports whether a second read of the part yields the same elements in the same order.
func (s *stream) isComparable(part *cursor) bool {
	return len(part.shards) == 1 && s.plan.SeparatesShards()
}

// holdPage adds a page to those that part holds back, and reports whether there was room.
func (s *stream) holdPage(part *cursor, page []byte, unfinished bool) bool {
	if part.isStreaming {
		return false
	}
	if s.receivedBytes <= maxSmallAnswerBytes {
		part.held.addPage(page, unfinished)
		return true
	}
	if s.plan.Operation == plan.OperationChanges { // Its next round continues after the pages that have arrived.
		return false
	}
	sizeBytes := part.held.sizeBytes + len(page)
	mustHold := !s.isComparable(part) || s.plan.IsPromQL()
	if s.relay != nil || !mustHold && sizeBytes > s.dispatcher.MaxHeldBytes { // The parent of a relay holds the pages back.
		return false
	}
	if sizeBytes <= maxSpareHeldBytes && part.held.memory.TryGrow(len(page)) {
		part.held.addPage(page, unfinished)
		return true
	}
	// The node's own replica fails only by damage, and a digest of readings costs less than a file. Sums may differ in rounding between replicas.
	maySpool := mustHold || s.node != s.dispatcher.Config.Node || s.plan.Operation == plan.OperationAggregate
	return maySpool && part.held.spoolPage(page, unfinished, s.dispatcher.budget.LimitBytes)
}

// streamPage delivers a page of an incomplete part, after those that the part holds.
func (s *stream) streamPage(part *cursor, page []byte, unfinished bool) error {
	if !part.isStreaming && s.relay == nil {
		s.dispatcher.StreamedPartCount.Add(1)
		if s.isComparable(part) {
			part.filter = newPrefixFilter(s.decoder)
		}
	}
	if err := s.deliverHeldPages(part); err != nil {
		return err
	}
	return s.deliverPage(part, page, unfinished)
}

func (s *stream) deliverHeldPages(part *cursor) error {
	part.isStreaming = true
	return part.held.drainPages(func(page []byte, unfinished bool) error { return s.deliverPage(part, page, unfinished) })
}

// deliverPage passes a page to the consumer. Any failure in it ends the query.
func (s *stream) deliverPage(part *cursor, page []byte, unfinished bool) error {
	wasUnfinished := part.output.IsHeld
	err := s.runConsumer(part, func() (err error) {
		switch {
		case part.filter != nil:
			unfinished, err = part.filter.decodePage(page, wasUnfinished, unfinished)
			return err
		case s.decoder != nil:
			return s.decoder.DecodePage(page)
		}
		return s.forwardPage(part, page, unfinished)
	})
	if err == nil && !unfinished {
		part.output.Unlock()
	}
	return err
}

// finishPart delivers the rest of a complete part.
func (s *stream) finishPart(part *cursor) error {
	err := s.deliverHeldPages(part)
	if err == nil && part.filter != nil {
		err = s.failQuery(part.filter.checkEnd())
	} else if err == nil && s.decoder == nil {
		err = s.runConsumer(part, func() error { return s.forwardMark(part, true) })
	}
	if err == nil {
		part.isDelivered = true
		part.output.Unlock()
	}
	return err
}

// runConsumer runs consume once every shard has been reached. It leaves part.output locked.
func (s *stream) runConsumer(part *cursor, consume func() error) error {
	select {
	case <-s.barrier:
	case <-s.ctx.Done():
	}
	if err := part.output.Lock(s.ctx); err != nil { // After a cancellation, the decoder may serve another plan.
		return err
	}
	s.hasDelivered.Store(true)
	err := s.pacer.RunPaced(s.ctx, consume)
	// A node reports one count for all its shards, so the coordinator cannot keep that of the delivered ones when it retries the others.
	// The ordinal of partial groups counts their chunks, of which one series can have many.
	if err == nil && s.decoder != nil && s.plan.Operation < plan.OperationSeries && s.plan.Aggregation.Grouping == nil {
		err = s.plan.CheckSeriesCount(s.decoder.Series.Ordinal)
	}
	return s.failQuery(err)
}
