package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

const (
	// maxStreams bounds the nodes that one query reads from at a time.
	maxStreams = 64
	// maxHeldBytes is how much of a node's answer is held back in memory, so that a failure can still be retried.
	maxHeldBytes = 128 << 10
	// maxSpareHeldBytes replaces maxHeldBytes while the node has spare memory. It covers the panel of a large farm.
	maxSpareHeldBytes = 8 << 20
	// defaultMaxSpooledBytes is the same with a temporary file. A longer answer is resumed; see resumption.go.
	defaultMaxSpooledBytes = 32 << 20
	// maxOwnReadingShards is the number of shards up to which the coordinator decodes raw readings itself.
	maxOwnReadingShards = 8
	// defaultRetryTimeout is how long a shard is retried after its first failure. It spans an election.
	defaultRetryTimeout = 5 * time.Second
	// maxRenewals bounds how often a shard that has answered for a while gets a new retry timeout, since it may fail each time.
	maxRenewals = 4
	// fallbackCycle is the number of attempts in which a follower read without a leader asks three replicas, and the leader again.
	fallbackCycle       = 4
	leaderSearchTimeout = time.Second
	minBackoff          = 5 * time.Millisecond
	maxBackoff          = 200 * time.Millisecond
)

// coordinator runs one query: it assigns the shards to nodes, retries those
// that fail, and passes every shard's pages to consumePage exactly once.
type coordinator struct {
	service *Service
	plan    *plan
	ctx     context.Context
	cancel  context.CancelCauseFunc
	account *account
	relay   *relayOutput // Nil on the node that received the query.
	// decoder is set if the visitors cannot discard what they have received.
	decoder *pageDecoder
	tasks   sync.WaitGroup
	streams chan struct{} // Semaphore of maxStreams.

	// barrier closes once every shard is reached, or streams is full. No page is
	// decoded before, so that an unreachable shard fails a query before its first byte.
	barrier        chan struct{}
	openBarrier    func()
	mutex          sync.Mutex // Guards the next two fields.
	unreachedCount int
	seriesCount    int

	outputMutex sync.Mutex // Guards the next three fields.
	hasDecoded  bool
	consumePage func(page []byte, unfinished bool) error
	pacer       pacer
}

// attempt is one try at some shards.
type attempt struct {
	assignment
	maySpread     bool // Any replica may answer; see spreadOverReplicas.
	failureCount  int
	deadline      time.Time // Set at the first failure.
	renewalCount  int       // Of deadline.
	fallbackCount int       // The attempts of a follower read since its first at the leader.
}

func (s *Service) newCoordinator(ctx context.Context, cancel context.CancelCauseFunc, p *plan, shardCount int) *coordinator {
	c := &coordinator{
		service: s, plan: p, ctx: ctx, cancel: cancel, account: s.openAccount(p),
		streams: make(chan struct{}, maxStreams), barrier: make(chan struct{}), unreachedCount: shardCount,
	}
	c.pacer.account = c.account
	c.pacer.slot.MayBlock = true
	c.openBarrier = sync.OnceFunc(func() { runqueue.KeepLocal(func() { close(c.barrier) }) })
	return c
}

// coordinate runs p to its end. finish, if not nil, runs after the last page.
func (s *Service) coordinate(ctx context.Context, p *plan, visited directory.ReadPlan, decoder *pageDecoder, finish func(*coordinator) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	shards := visited.Shards
	if p.Consistency == ConsistencyLeader {
		if err := s.checkLeaderlessShards(ctx, shards); err != nil {
			return err
		}
	}
	c := s.newCoordinator(ctx, cancel, p, len(shards))
	if !p.isRepeatable {
		c.decoder = decoder
	}
	c.consumePage = func(page []byte, _ bool) error { return decoder.decodePage(page) }
	first := attempt{assignment: assignment{shards: shards, conditions: visited.Conditions, linearizable: p.Consistency == ConsistencyLeader || p.avoidsOwnReplicas}}
	if len(shards) > 0 && first.linearizable && p.prefersOwnReplicas(len(shards)) {
		first.confirmed = s.config.Engine.ReadWithPeers(ctx, shards)
	}
	first.maySpread = first.linearizable && len(shards) <= maxOwnReadingShards && p.prefersOwnReplicas(len(shards))
	switch {
	case first.confirmed != nil:
		c.streams <- struct{}{}
		(&stream{coordinator: c, attempt: first, node: s.config.Node}).run()
	// Relays would only copy raw readings, and they check no conditions.
	case first.linearizable && len(first.conditions) == 0 && p.operation != operationReadings && !p.avoidsRelays:
		c.dispatchThroughTree(first)
	default:
		c.dispatch(first)
	}
	c.tasks.Wait()
	err := context.Cause(ctx)
	if c.hasDecoded && errors.Is(err, errOutdatedPlan) { // Another plan would repeat those pages.
		return fmt.Errorf("%w: a shard reported in mid-stream that %s", ErrUnavailable, err.Error())
	}
	if err != nil || finish == nil {
		return err
	}
	return finish(c)
}

// prefersOwnReplicas reports whether sending the result would cost more than the work that it takes off the coordinator.
// Aggregates stay with the leaders: their results are small, and one node then holds the cached state of each shard.
func (p *plan) prefersOwnReplicas(shardCount int) bool {
	return !p.avoidsOwnReplicas && (p.operation == operationLatest || p.operation == operationReadings && shardCount <= maxOwnReadingShards)
}

// dispatch sends one request to each node that current needs. The last runs on the calling goroutine.
func (c *coordinator) dispatch(current attempt) {
	nodes := c.chooseNodes(current)
	c.bypassDamagedReplicas(current, nodes)
	shardsByNode := map[topology.NodeID][]topology.ShardID{}
	for index, shard := range current.shards {
		shardsByNode[nodes[index]] = append(shardsByNode[nodes[index]], shard)
	}
	remainingCount := len(shardsByNode)
	for node, shards := range shardsByNode {
		remainingCount--
		current.shards = shards
		if node == 0 {
			c.retry(current, errNoLeader)
			continue
		}
		if !c.acquireStream() {
			return
		}
		if next := (&stream{coordinator: c, attempt: current, node: node}); remainingCount > 0 {
			runqueue.KeepLocal(func() { c.tasks.Go(next.run) })
		} else {
			next.run()
		}
	}
}

// chooseNodes returns the node to ask for each shard of current, or 0.
func (c *coordinator) chooseNodes(current attempt) []topology.NodeID {
	config := &c.service.config
	if current.maySpread {
		if nodes := c.service.spreadOverReplicas(current.shards); nodes != nil {
			return nodes
		}
	}
	if current.linearizable {
		ctx, cancel := context.WithTimeout(c.ctx, leaderSearchTimeout)
		defer cancel()
		return config.Engine.FindLeaders(ctx, current.shards, current.failureCount > 0)
	}
	nodes := make([]topology.NodeID, len(current.shards))
	for index, shard := range current.shards {
		if replicas := config.Placement(shard); current.fallbackCount > 0 && len(replicas) > 0 {
			nodes[index] = replicas[(current.fallbackCount-current.fallbackCount/fallbackCycle)%len(replicas)]
		} else if slices.Contains(replicas, config.Node) {
			nodes[index] = config.Node
		} else if len(replicas) > 0 {
			// The rotation differs by node to spread the load, and by attempt to pass a failed replica.
			nodes[index] = replicas[(int(config.Node)+current.failureCount)%len(replicas)]
		}
	}
	return nodes
}

func (c *coordinator) acquireStream() bool {
	select {
	case c.streams <- struct{}{}:
		return true
	default:
		c.openBarrier()
	}
	select {
	case c.streams <- struct{}{}:
		return true
	case <-c.ctx.Done():
		return false
	}
}

// retry dispatches the shards of failed again, or fails the query once their time is up.
func (c *coordinator) retry(failed attempt, cause error) {
	if c.relay != nil {
		c.refuseShards(failed.shards, cause)
		return
	}
	failed.isRelayed = false
	failed.maySpread = false
	failed.failureCount++
	if failed.failureCount == 1 {
		failed.deadline = time.Now().Add(c.service.retryTimeout)
	} else if time.Now().After(failed.deadline) {
		if errors.Is(cause, errNoLeader) {
			c.service.markLeaderless(failed.shards)
		}
		c.cancel(fmt.Errorf("%w: shard %d, one of %d that did not answer within %v: %s",
			ErrUnavailable, failed.shards[0], len(failed.shards), c.service.retryTimeout, cause.Error()))
		return
	}
	// A follower read needs no majority, so it does not wait for a leader alone. But a node whose own replica
	// has refused may have an old disk, and answers for that shard only through a leader until it has caught up.
	isFallingBack := c.plan.Consistency != ConsistencyLeader && failed.failureCount > 1 && (failed.linearizable || failed.fallbackCount > 0)
	if isFallingBack && !slices.ContainsFunc(failed.shards, c.mustCatchUp) {
		failed.fallbackCount++
		failed.linearizable = failed.fallbackCount%fallbackCycle == 0
	}
	c.service.metrics.retries.Inc()
	c.tasks.Go(func() {
		backoff := min(maxBackoff, minBackoff<<min(failed.failureCount-1, 8))
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
			c.dispatch(failed)
		case <-c.ctx.Done():
		}
	})
}

// mustCatchUp reports whether this node is a voter of shard whose replica refuses follower reads.
// A replica with a damaged segment grants the snapshot, and fails only on the damaged page.
func (c *coordinator) mustCatchUp(shard topology.ShardID) bool {
	config := &c.service.config
	if !slices.Contains(config.Placement(shard), config.Node) || config.IsMoveTarget != nil && config.IsMoveTarget(shard) {
		return false
	}
	result := config.Engine.Read(c.ctx, []topology.ShardID{shard}, false)[0]
	if result.Err == nil {
		result.Snapshot.Release()
	}
	return result.Err != nil
}

// recordReached counts shards and their series as reached. Negative counts undo that.
func (c *coordinator) recordReached(shardCount, seriesCount int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unreachedCount -= shardCount
	c.seriesCount += seriesCount
	if err := c.plan.checkSeriesCount(c.seriesCount); err != nil {
		return err
	}
	if c.unreachedCount == 0 {
		c.openBarrier()
	}
	return nil
}

// stream is the answer of one node. It implements resultSink.
type stream struct {
	*coordinator
	attempt
	node topology.NodeID

	hasHeader, hasDelivered bool
	matchedCount            int
	held                    heldPages
	delivered               *deliveryLog // Nil unless pages have reached decoder before the end of the answer.
	heldBytes               int
	output                  seriesLock
	buffers                 bufferCharge
}

func (s *stream) run() {
	s.output.mutex = &s.outputMutex
	s.buffers.account = s.account
	s.held.memory.budget = &s.service.memory
	defer func() {
		if recovered := recover(); recovered != nil {
			s.cancel(reportPanic(recovered))
		}
		s.output.unlock()
		s.buffers.release()
		s.held.discardPages()
		if s.delivered != nil {
			s.delivered.memory.release()
		}
		<-s.streams
	}()
	isLocal := s.node == s.service.config.Node
	startTime := time.Now()
	err := s.readAnswer(isLocal)
	if err == nil {
		err = s.held.drainPages(s.deliverPage)
	}
	switch {
	case err == nil || s.ctx.Err() != nil:
	case errors.Is(err, ErrInvalid) || errors.Is(err, ErrLimit) || errors.Is(err, ErrOverloaded) || errors.Is(err, ErrTimeout):
		s.cancel(err)
	case s.hasDelivered:
		if err = s.resumeAnswer(err); err != nil {
			s.cancel(err)
		}
	default:
		s.service.recordFailure(s.node, err)
		if s.hasHeader {
			_ = s.recordReached(-len(s.shards), -s.matchedCount) // Lowering the count exceeds no limit.
		}
		if s.hasHeader && time.Since(startTime) >= s.service.retryTimeout/5 && s.renewalCount < maxRenewals {
			s.renewalCount++
			s.deadline = time.Now().Add(s.service.retryTimeout)
		}
		// Asking the node's own damaged replica again would not help.
		s.linearizable = s.linearizable || isLocal
		s.confirmed = nil
		if len(s.shards) > 0 {
			s.retry(s.attempt, fmt.Errorf("node %d: %w", s.node, err))
		}
	}
}

func (s *stream) readAnswer(isLocal bool) error {
	if isLocal {
		// The execution owns the snapshots of s.confirmed, so it must run. A refusal ends it through the context.
		if err := s.buffers.resize(baseBufferBytes); err != nil {
			s.cancel(err)
		}
		return s.service.execute(s.ctx, s.plan, s.assignment, s.account, s)
	}
	if err := s.buffers.resize(baseBufferBytes + exchangeBufferBytes); err != nil {
		return err
	}
	return s.service.callPeer(s.ctx, s.node, s.plan, s.assignment, s)
}

func (s *stream) writeHeader(answer header) error {
	if len(answer.refuted) > 0 {
		return s.discardPlan(answer.refuted)
	}
	if len(answer.refusedShards) > 0 {
		// A replica that is recovering or gone is bypassed through a leader read.
		s.service.avoided.avoidNode(s.node, refusalAvoidance)
		refused := s.attempt
		refused.assignment = assignment{linearizable: true, conditions: s.conditions}
		var accepted []topology.ShardID
		for _, shard := range s.shards {
			if slices.Contains(answer.refusedShards, shard) {
				refused.shards = append(refused.shards, shard)
			} else {
				accepted = append(accepted, shard)
			}
		}
		s.shards = accepted
		if len(refused.shards) > 0 {
			s.retry(refused, fmt.Errorf("node %d: %s", s.node, cmp.Or(answer.reason, "refused")))
		}
	}
	s.hasHeader = true
	s.matchedCount = answer.seriesCount
	return s.recordReached(len(s.shards), answer.seriesCount)
}

func (s *stream) writePage(page []byte, unfinished bool) error {
	previousBytes := s.heldBytes
	s.heldBytes += len(page)
	if s.heldBytes <= maxHeldBytes {
		s.held.addPage(page, unfinished)
		return nil
	}
	if previousBytes <= maxHeldBytes {
		if err := s.buffers.grow(streamingBufferBytes); err != nil {
			return err
		}
	}
	if s.decoder != nil && s.delivered == nil {
		isSmall := len(s.shards) <= maxFanOut && s.heldBytes <= min(maxSpareHeldBytes, s.service.maxSpooledBytes)
		if isSmall && s.held.memory.growIfSpare(len(page)) {
			s.held.addPage(page, unfinished)
			return nil
		}
		// The node's own replica fails only by damage, and its readings resume well. Sums may differ in rounding between replicas.
		maySpool := s.heldBytes <= s.service.maxSpooledBytes && (s.node != s.service.config.Node || s.plan.operation == operationAggregate)
		if maySpool && s.held.spoolPage(page, unfinished, s.service.memory.limitBytes) {
			return nil
		}
		s.delivered = newDeliveryLog(s.decoder, &s.service.memory)
	}
	if err := s.held.drainPages(s.deliverPage); err != nil {
		return err
	}
	return s.deliverPage(page, unfinished)
}

// deliverPage decodes a page. Any failure in it ends the query.
func (s *stream) deliverPage(page []byte, unfinished bool) error {
	select {
	case <-s.barrier:
	case <-s.ctx.Done():
	}
	if s.ctx.Err() != nil { // The decoder may serve another plan.
		return context.Cause(s.ctx)
	}
	s.hasDelivered = true
	s.output.lock()
	s.hasDecoded = true
	err := s.pacer.runPaced(s.ctx, func() error {
		if s.delivered != nil {
			return s.delivered.decoder.decodePage(page)
		}
		return s.consumePage(page, unfinished)
	})
	if err != nil {
		s.cancel(err)
		return err
	}
	if !unfinished {
		s.output.unlock()
	}
	return nil
}
