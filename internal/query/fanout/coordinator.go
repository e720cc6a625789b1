package fanout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/sys/runqueue"
)

const (
	// maxStreams bounds the nodes that one query reads from at a time.
	maxStreams = 64
	// maxOwnReadingShards is the number of shards up to which the coordinator decodes raw readings itself.
	maxOwnReadingShards = 8
	// defaultRetryTimeout is how long a shard is retried after its first failure. It spans an election.
	defaultRetryTimeout = 5 * time.Second
	// objectRetryTimeout replaces it once tiered data has failed on all replicas, each of which has retried its read already.
	// It spans two probes of the object store. Longer retries would fill the memory for queries while dashboards repeat that query.
	objectRetryTimeout = time.Second
	// maxRenewals bounds the new retry timeouts of a shard that fails each time without delivering anything new.
	maxRenewals = 12
	// fallbackCycle is the number of attempts in which a follower read without a leader asks three replicas, and the leader again.
	fallbackCycle = 4
	minBackoff    = 5 * time.Millisecond
	maxBackoff    = 200 * time.Millisecond
)

// coordinator runs one query: it assigns the shards to nodes, retries those
// that fail, and passes every shard's result to decoder, or to the parent of a relay, exactly once.
type coordinator struct {
	dispatcher *Dispatcher
	plan       *plan.Plan
	ctx        context.Context
	cancel     context.CancelCauseFunc
	account    *resources.Account
	relay      *relayOutput   // Nil on the node that received the query.
	decoder    *pages.Decoder // Nil on a relay that forwards the pages.
	session    *Session       // Nil unless the snapshots are held.
	tasks      sync.WaitGroup
	streams    chan struct{} // Semaphore of maxStreams.

	// barrier closes once every shard is reached, or streams is full. No page is
	// decoded before, so that an unreachable shard fails a query before its first byte.
	barrier        chan struct{}
	openBarrier    func()
	mutex          sync.Mutex // Guards the next two fields.
	unreachedCount int
	seriesCount    int

	outputSemaphore chan struct{} // Guards decoder and pacer; see pages.SeriesLock.
	pacer           resources.Pacer
	hasDelivered    atomic.Bool
}

// attempt is one try at some shards.
type attempt struct {
	plan.Assignment
	maySpread    bool // Any replica may answer; see spreadOverReplicas.
	failureCount int
	deadline     time.Time // Set at the first failure.
	renewalCount int       // Of deadline.
	// objectDeadline, unless zero, ends the retries of tiered data that has failed on all replicas. It is never renewed.
	objectDeadline time.Time
	fallbackCount  int     // The attempts of a follower read since its first at the leader.
	resumed        *cursor // Nil unless the attempt continues the streaming cursor of its one shard.
}

// renewDeadline starts the retry timeout again after an attempt that has done some work. If that has not advanced the answer, it counts against maxRenewals.
func (a *attempt) renewDeadline(timeout time.Duration, hasAdvanced bool) {
	if !hasAdvanced {
		a.renewalCount++
	}
	if hasAdvanced || a.renewalCount <= maxRenewals {
		a.deadline = time.Now().Add(timeout)
	}
}

// needsStreamSlot is false for a cursor that holds the output, since the streams in all slots may be waiting for that.
func (a *attempt) needsStreamSlot() bool { return a.resumed == nil || !a.resumed.output.IsHeld }

func (d *Dispatcher) newCoordinator(ctx context.Context, cancel context.CancelCauseFunc, p *plan.Plan, shardCount int) *coordinator {
	c := &coordinator{
		dispatcher: d, plan: p, ctx: ctx, cancel: cancel, account: d.budget.OpenAccount(p),
		streams: make(chan struct{}, maxStreams), barrier: make(chan struct{}), unreachedCount: shardCount,
		outputSemaphore: make(chan struct{}, 1),
	}
	c.account.Request = resources.FindRequestAccount(ctx)
	c.pacer.Account = c.account
	c.pacer.Slot.MayBlock = true
	c.openBarrier = sync.OnceFunc(func() { runqueue.KeepLocal(func() { close(c.barrier) }) })
	return c
}

// coordinate runs p to its end. finish, if not nil, runs after the last page.
func (d *Dispatcher) coordinate(ctx context.Context, p *plan.Plan, session *Session, visited directory.ReadPlan, decoder *pages.Decoder, finish Finisher) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	shards := visited.Shards
	if p.Consistency == plan.ConsistencyLeader {
		if err := d.checkLeaderlessShards(ctx, shards); err != nil {
			return err
		}
	}
	c := d.newCoordinator(ctx, cancel, p, len(shards))
	c.decoder, c.session = decoder, session
	first := attempt{Assignment: plan.Assignment{Shards: shards, Conditions: visited.Conditions, Linearizable: p.Consistency == plan.ConsistencyLeader}}
	if len(shards) > 0 && first.Linearizable && prefersOwnReplicas(p, len(shards)) && session.findBoundShard(shards) < 0 {
		first.Confirmed = d.Config.Engine.ReadWithPeers(ctx, shards)
	}
	first.maySpread = first.Linearizable && len(shards) <= maxOwnReadingShards && prefersOwnReplicas(p, len(shards))
	switch {
	case first.Confirmed != nil:
		c.streams <- struct{}{}
		(&stream{coordinator: c, attempt: first, node: d.Config.Node}).run()
	// Relays would only copy raw readings, and a refuted condition costs their whole branch, which is too often for those of turbines and farms.
	case first.Linearizable && (len(first.Conditions) == 0 || visited.CoversAllShards()) && p.Operation != plan.OperationReadings && !p.AvoidsRelays:
		c.dispatchThroughTree(first)
	default:
		c.dispatch(first)
	}
	c.tasks.Wait()
	err := context.Cause(ctx)
	if c.hasDelivered.Load() && errors.Is(err, errOutdatedPlan) { // Another plan would repeat those pages.
		return fmt.Errorf("%w: a shard reported in mid-stream that %s", plan.ErrUnavailable, err.Error())
	}
	if err != nil || finish == nil {
		return err
	}
	return finish(func(work func() error) error { return c.pacer.RunPaced(ctx, work) })
}

// prefersOwnReplicas reports whether sending the result would cost more than the work that it takes off the coordinator.
// Aggregates stay with the leaders: their results are small, and one node then holds the cached state of each shard.
func prefersOwnReplicas(p *plan.Plan, shardCount int) bool {
	if p.Operation == plan.OperationChanges {
		return !p.Feed.PrefersLeaders
	}
	return p.Operation == plan.OperationLatest || p.Operation == plan.OperationReadings && shardCount <= maxOwnReadingShards
}

// dispatch sends one request to each node that current needs. The last runs on the calling goroutine.
func (c *coordinator) dispatch(current attempt) {
	nodes := c.chooseNodes(current)
	c.bypassDamagedReplicas(current, nodes)
	shardsByNode := map[topology.NodeID][]topology.ShardID{}
	for index, shard := range current.Shards {
		node := cmp.Or(c.session.findBoundNode(shard), nodes[index])
		shardsByNode[node] = append(shardsByNode[node], shard)
	}
	remainingCount := len(shardsByNode)
	for node, shards := range shardsByNode {
		remainingCount--
		current.Shards = shards
		if node == 0 {
			c.retry(current, errNoLeader)
			continue
		}
		if current.needsStreamSlot() && !c.acquireStream() {
			return
		}
		if next := (&stream{coordinator: c, attempt: current, node: node}); remainingCount > 0 {
			runqueue.KeepLocal(func() { c.tasks.Go(next.run) })
		} else {
			next.run()
		}
	}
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
		c.refuseShards(failed.Shards, cause)
		return
	}
	failed.IsRelayed = false
	failed.maySpread = false
	failed.failureCount++
	if index := c.session.findBoundShard(failed.Shards); index >= 0 && failed.failureCount >= maxBoundAttempts {
		c.cancel(fmt.Errorf("%w: shard %d: %s", plan.ErrSnapshotLost, failed.Shards[index], cause.Error()))
		return
	}
	if failed.failureCount == 1 {
		failed.deadline = time.Now().Add(c.dispatcher.RetryTimeout)
	} else if time.Now().After(failed.deadline) {
		if errors.Is(cause, errNoLeader) {
			c.dispatcher.markLeaderless(failed.Shards)
		}
		c.cancel(fmt.Errorf("%w: shard %d, one of %d that did not answer within %v: %s",
			plan.ErrUnavailable, failed.Shards[0], len(failed.Shards), c.dispatcher.RetryTimeout, cause.Error()))
		return
	}
	// A follower read needs no majority, so it does not wait for a leader alone. But a node whose own replica
	// has refused may have an old disk, and answers for that shard only through a leader until it has caught up.
	isFallingBack := c.plan.Consistency != plan.ConsistencyLeader && failed.failureCount > 1 && (failed.Linearizable || failed.fallbackCount > 0)
	if isFallingBack && !slices.ContainsFunc(failed.Shards, c.mustCatchUp) {
		failed.fallbackCount++
		failed.Linearizable = failed.fallbackCount%fallbackCycle == 0
	}
	c.dispatcher.retries.Inc()
	c.tasks.Go(func() {
		backoff := min(maxBackoff, minBackoff<<min(failed.failureCount-1, 8))
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
			c.dispatch(failed)
		case <-c.ctx.Done():
		}
	})
}

// recordReached counts shards and their series as reached. Negative counts undo that.
func (c *coordinator) recordReached(shardCount, seriesCount int) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unreachedCount -= shardCount
	c.seriesCount += seriesCount
	if err := c.plan.CheckSeriesCount(c.seriesCount); err != nil {
		return err
	}
	if c.unreachedCount == 0 {
		c.openBarrier()
	}
	return nil
}

// failQuery ends the query with err unless that is nil, and returns it.
func (c *coordinator) failQuery(err error) error {
	if err != nil {
		c.cancel(err)
	}
	return err
}
