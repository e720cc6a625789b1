package fanout

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/exec"
	"github.com/juniper-grid/sensorlog/internal/query/pages"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
)

// A query of more than maxFanOut nodes travels through a tree. The coordinator divides the shards into branches, and
// sends each to one relay, which coordinates that branch in turn and merges its partial groups. A relay retries
// nothing: it reports the shards that it cannot reach as refused, and the root asks for those directly.

const maxFanOut = 16

// splitIntoBranches divides shards among branches of about equally many nodes. It returns nil if they need no tree.
// The result depends only on the placement, so that all coordinators use the same relays and connections.
func (d *Dispatcher) splitIntoBranches(shards []topology.ShardID) (branches [][]topology.ShardID) {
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
		if replicas := d.Config.Placement(shard); len(replicas) > 0 {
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
	branches := c.dispatcher.splitIntoBranches(first.Shards)
	if branches == nil {
		c.dispatch(first)
		return
	}
	// The relay of a branch is the leader of its middle shard.
	heads := first
	heads.Shards = make([]topology.ShardID, len(branches))
	for index, branch := range branches {
		heads.Shards[index] = branch[len(branch)/2]
	}
	for index, relay := range c.chooseNodes(heads) {
		branch := first
		branch.Shards = branches[index]
		switch {
		case relay == 0 || relay == c.dispatcher.Config.Node:
			c.tasks.Go(func() { c.dispatchThroughTree(branch) })
		case c.acquireStream():
			branch.IsRelayed = true
			c.tasks.Go((&stream{coordinator: c, attempt: branch, node: relay}).run)
		}
	}
}

// relayOutput is the answer of a relay to its parent.
type relayOutput struct {
	sink pages.Sink
	// coordinator.mutex guards the next two fields.
	answer        pages.Header
	hasSentHeader bool
	// marked is the part that the last forwarded page belongs to. coordinator.outputSemaphore guards it.
	marked *cursor
}

// RelayBranch coordinates assigned for another node.
func (d *Dispatcher) RelayBranch(ctx context.Context, p *plan.Plan, assigned plan.Assignment, sink pages.Sink) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	c := d.newCoordinator(ctx, cancel, p, len(assigned.Shards))
	c.relay = &relayOutput{sink: sink}
	groups := exec.GroupTable{Memory: resources.Reservation{Budget: d.budget}}
	defer groups.Memory.Release()
	if p.Aggregation.Grouping != nil {
		c.decoder = &pages.Decoder{DecoderBuffers: new(pages.DecoderBuffers), VisitBuckets: func(series *pages.Series, buckets []aggregate.Bucket) error {
			return groups.Add(series.Key, series.Name, buckets, p.Evaluation.Statistics())
		}}
	}
	c.dispatchThroughTree(attempt{Assignment: assigned})
	c.tasks.Wait()
	if err := cmp.Or(context.Cause(ctx), c.sendRelayHeader()); err != nil {
		return err
	}
	if p.Aggregation.Grouping == nil {
		return nil
	}
	encoder := pages.Encoder{Emit: sink.WritePage}
	err := groups.Drain(encoder.NewGroupVisitor(p.Evaluation.Statistics()))
	if err != nil {
		return err
	}
	return encoder.EmitPage(false)
}

// forwardPage sends a page of part to the relay's parent.
func (c *coordinator) forwardPage(part *cursor, page []byte, unfinished bool) error {
	if c.relay.marked != part {
		if err := c.forwardMark(part, false); err != nil {
			return err
		}
	}
	return c.relay.sink.WritePage(page, unfinished)
}

func (c *coordinator) forwardMark(part *cursor, isComplete bool) error {
	if err := c.sendRelayHeader(); err != nil {
		return err
	}
	c.relay.marked = part
	return c.relay.sink.MarkPart(part.shards, isComplete)
}

// sendRelayHeader sends the header, once.
func (c *coordinator) sendRelayHeader() error {
	c.mutex.Lock()
	hadSentHeader := c.relay.hasSentHeader
	c.relay.hasSentHeader = true
	answer := c.relay.answer
	answer.SeriesCount = c.seriesCount
	c.mutex.Unlock()
	if hadSentHeader {
		return nil
	}
	return c.relay.sink.WriteHeader(answer)
}

// refuseShards leaves shards to the relay's parent. Once the header is sent, that is possible only by failing.
func (c *coordinator) refuseShards(shards []topology.ShardID, cause error) {
	c.mutex.Lock()
	if c.relay.hasSentHeader {
		c.cancel(fmt.Errorf("%w: shard %d: %s", plan.ErrUnavailable, shards[0], cause.Error()))
	} else {
		c.relay.answer.RefusedShards = append(c.relay.answer.RefusedShards, shards...)
		c.relay.answer.Reason = cmp.Or(c.relay.answer.Reason, cause.Error())
	}
	c.mutex.Unlock()
	_ = c.recordReached(len(shards), 0) // No series is added.
}
