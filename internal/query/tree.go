package query

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
)

// A query of more than maxFanOut nodes travels through a tree. The coordinator divides the shards into branches, and
// sends each to one relay, which coordinates that branch in turn and merges its partial groups. A relay retries
// nothing: it reports the shards that it cannot reach as refused, and the root asks for those directly.

const (
	relayPath = "/query/relay"
	maxFanOut = 16
)

// splitIntoBranches divides shards among branches of about equally many nodes. It returns nil if they need no tree.
// The result depends only on the placement, so that all coordinators use the same relays and connections.
func (s *Service) splitIntoBranches(shards []topology.ShardID) (branches [][]topology.ShardID) {
	if len(shards) <= maxFanOut {
		return nil
	}
	type placedShard struct {
		node  topology.NodeID // The preferred leader.
		shard topology.ShardID
	}
	placed := make([]placedShard, len(shards))
	nodes := map[topology.NodeID]struct{}{}
	for index, shard := range shards {
		placed[index].shard = shard
		if replicas := s.config.Placement(shard); len(replicas) > 0 {
			placed[index].node = replicas[0]
		}
		nodes[placed[index].node] = struct{}{}
	}
	if len(nodes) <= maxFanOut {
		return nil
	}
	levelCount := math.Ceil(math.Log(float64(len(nodes))) / math.Log(maxFanOut))
	branches = make([][]topology.ShardID, min(maxFanOut, int(math.Ceil(math.Pow(float64(len(nodes)), 1/levelCount)))))
	slices.SortFunc(placed, func(a, b placedShard) int { return cmp.Or(cmp.Compare(a.node, b.node), cmp.Compare(a.shard, b.shard)) })
	nodeIndex := 0
	for index, current := range placed {
		if index > 0 && current.node != placed[index-1].node {
			nodeIndex++
		}
		branch := &branches[nodeIndex*len(branches)/len(nodes)]
		*branch = append(*branch, current.shard)
	}
	return branches
}

// dispatchThroughTree is dispatch for the first attempt at a linearizable read.
func (c *coordinator) dispatchThroughTree(first attempt) {
	branches := c.service.splitIntoBranches(first.shards)
	if branches == nil {
		c.dispatch(first)
		return
	}
	// The relay of a branch is the leader of its middle shard.
	heads := first
	heads.shards = make([]topology.ShardID, len(branches))
	for index, branch := range branches {
		heads.shards[index] = branch[len(branch)/2]
	}
	for index, relay := range c.chooseNodes(heads) {
		branch := first
		branch.shards = branches[index]
		switch {
		case relay == 0 || relay == c.service.config.Node:
			c.tasks.Go(func() { c.dispatchThroughTree(branch) })
		case c.acquireStream():
			branch.isRelayed = true
			c.tasks.Go((&stream{coordinator: c, attempt: branch, node: relay}).run)
		}
	}
}

// relayOutput is the answer of a relay to its parent.
type relayOutput struct {
	sink resultSink
	// coordinator.mutex guards the next two fields.
	answer        header
	hasSentHeader bool
	// marked is the part that the last forwarded page belongs to. coordinator.outputSemaphore guards it.
	marked *cursor
}

// relayBranch coordinates assigned for another node.
func (s *Service) relayBranch(ctx context.Context, p *plan, assigned assignment, sink resultSink) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c := s.newCoordinator(ctx, cancel, p, len(assigned.shards))
	c.relay = &relayOutput{sink: sink}
	groups := groupTable{memory: reservation{budget: &s.memory}}
	defer groups.memory.release()
	if p.aggregation.Grouping != nil {
		c.decoder = &pageDecoder{decoderBuffers: new(decoderBuffers), visitBuckets: func(series *Series, buckets []aggregate.Bucket) error {
			return groups.add(series.Key, series.Name, buckets, p.evaluation.Statistics())
		}}
	}
	c.dispatchThroughTree(attempt{assignment: assigned})
	c.tasks.Wait()
	if err := cmp.Or(context.Cause(ctx), c.sendRelayHeader()); err != nil {
		return err
	}
	if p.aggregation.Grouping == nil {
		return nil
	}
	encoder := pageEncoder{emit: sink.writePage}
	err := groups.drain(encoder.newGroupVisitor(p.evaluation.Statistics()))
	if err != nil {
		return err
	}
	return encoder.emitPage(false)
}

// newGroupVisitor returns a visitor that encodes partial groups. Their receiver merges the chunks of one group.
func (e *pageEncoder) newGroupVisitor(needed aggregate.Statistics) BucketsVisitor {
	return func(series *Series, buckets []aggregate.Bucket) error {
		e.setSource(series.Key)
		e.setSeries(string(series.Name))
		return e.appendBuckets(buckets, needed)
	}
}

// forwardPage sends a page of part to the relay's parent.
func (c *coordinator) forwardPage(part *cursor, page []byte, unfinished bool) error {
	if c.relay.marked != part {
		if err := c.forwardMark(part, false); err != nil {
			return err
		}
	}
	return c.relay.sink.writePage(page, unfinished)
}

func (c *coordinator) forwardMark(part *cursor, isComplete bool) error {
	if err := c.sendRelayHeader(); err != nil {
		return err
	}
	c.relay.marked = part
	return c.relay.sink.markPart(part.shards, isComplete)
}

// sendRelayHeader sends the header, once.
func (c *coordinator) sendRelayHeader() error {
	c.mutex.Lock()
	hadSentHeader := c.relay.hasSentHeader
	c.relay.hasSentHeader = true
	answer := c.relay.answer
	answer.seriesCount = c.seriesCount
	c.mutex.Unlock()
	if hadSentHeader {
		return nil
	}
	return c.relay.sink.writeHeader(answer)
}

// refuseShards leaves shards to the relay's parent. Once the header is sent, that is possible only by failing.
func (c *coordinator) refuseShards(shards []topology.ShardID, cause error) {
	c.mutex.Lock()
	if c.relay.hasSentHeader {
		c.cancel(fmt.Errorf("%w: shard %d: %s", ErrUnavailable, shards[0], cause.Error()))
	} else {
		c.relay.answer.refusedShards = append(c.relay.answer.refusedShards, shards...)
		c.relay.answer.reason = cmp.Or(c.relay.answer.reason, cause.Error())
	}
	c.mutex.Unlock()
	_ = c.recordReached(len(shards), 0) // No series is added.
}
