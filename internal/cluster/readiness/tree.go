package readiness

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// The shards form about √n blocks of √n. The leader of a block's first shard probes that block, and the leader of shard 0
// is the root, which collects the blocks. The former also relay the root's result to the other nodes.
// The tree needs no repair and no metadata group: while one of its leaders is missing, the answer is negative anyway.

// probeLevel is a step of the shared probe. Each asks the next one.
type probeLevel string

const (
	levelNode  probeLevel = "node"
	levelRelay probeLevel = "relay"
	levelRoot  probeLevel = "root"
	levelBlock probeLevel = "block"
)

const (
	// leaderTimeout bounds the wait for a leader's answer. A probe outlives the check that starts it, so it covers a slow first connection.
	leaderTimeout = 2 * time.Second
	// minProbeInterval bounds the rate of probes that fail at once.
	minProbeInterval = 100 * time.Millisecond
	// leaderCheckInterval is how often a waiting caller checks that its callee still leads.
	leaderCheckInterval = 250 * time.Millisecond
)

// callTimeouts covers, for each level, the levels that it asks.
var callTimeouts = map[probeLevel]time.Duration{levelBlock: 2 * leaderTimeout, levelRoot: 4 * leaderTimeout, levelRelay: 5 * leaderTimeout}

var errNoResult = errors.New("the probe has not finished")

// probeProcedure needs topology.Format7.
var probeProcedure = rpc.Procedure[probeRequest, probeReply]{Path: "/cluster/v1/leaders"}

type probeRequest struct {
	Level      probeLevel `json:"level"`
	ShardCount int        `json:"shard_count"`
	// FirstShard selects the block at levelBlock.
	FirstShard topology.ShardID `json:"first_shard,omitempty"`
}

type probeReply struct {
	// Age is at least the time since the oldest answer of a leader.
	Age               time.Duration      `json:"age"`
	UnconfirmedShards []topology.ShardID `json:"unconfirmed_shards,omitempty"`
}

// sharedProbe runs one probe at a time for all callers of a probeRequest.
type sharedProbe struct {
	// All leaders have answered since confirmationTime.
	confirmationTime, startTime time.Time
	// unconfirmedShards and err are the result of the last finished probe.
	unconfirmedShards []topology.ShardID
	err               error
	// done is nil unless a probe runs, whose end closes it.
	done chan struct{}
}

func (p *Prober) handleProbe(ctx context.Context, request probeRequest) (probeReply, error) {
	if callTimeouts[request.Level] == 0 || request.ShardCount <= int(request.FirstShard) || request.ShardCount > sharding.MaxShardCount {
		return probeReply{}, rpc.Refusef("invalid probe of leaders: %+v", request)
	}
	maxAge := computeValidity(p.config.LoadMap()) / 4
	return p.awaitProbe(ctx, request, maxAge, maxAge)
}

// awaitProbe starts a probe if the last confirmation is older than refreshAge, and waits for it if that is older than maxAge.
// If ctx ends first, it returns the previous failure.
func (p *Prober) awaitProbe(ctx context.Context, request probeRequest, refreshAge, maxAge time.Duration) (probeReply, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	probe := p.probes[request]
	if probe == nil {
		maps.DeleteFunc(p.probes, func(other probeRequest, _ *sharedProbe) bool { return other.ShardCount < request.ShardCount })
		probe = &sharedProbe{}
		p.probes[request] = probe
	}
	age := time.Since(probe.confirmationTime)
	if age >= refreshAge && probe.done == nil {
		probe.done = make(chan struct{})
		time.AfterFunc(time.Until(probe.startTime.Add(minProbeInterval)), func() { p.refreshProbe(request, probe) })
	}
	if age >= maxAge {
		done := probe.done
		p.mutex.Unlock()
		select {
		case <-done:
		case <-ctx.Done():
		}
		p.mutex.Lock()
		if probe.err != nil || len(probe.unconfirmedShards) > 0 {
			return probeReply{UnconfirmedShards: probe.unconfirmedShards}, probe.err
		}
		if probe.done == done {
			return probeReply{}, errNoResult
		}
	}
	return probeReply{Age: time.Since(probe.confirmationTime)}, nil
}

func (p *Prober) refreshProbe(request probeRequest, probe *sharedProbe) {
	startTime := time.Now()
	reply, err := p.runProbe(request)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	probe.startTime, probe.unconfirmedShards, probe.err = startTime, reply.UnconfirmedShards, err
	if err == nil && len(reply.UnconfirmedShards) == 0 {
		probe.confirmationTime = startTime.Add(-reply.Age)
	}
	close(probe.done)
	probe.done = nil
}

func (p *Prober) runProbe(request probeRequest) (probeReply, error) {
	blockSize := int(math.Ceil(math.Sqrt(float64(request.ShardCount))))
	blocks := slices.Collect(slices.Chunk(sharding.ListShards(request.ShardCount), blockSize))
	switch request.Level {
	case levelNode:
		relayShard := blocks[(uint32(p.config.Endpoint.NodeID())+p.relayFailureCount.Load())%uint32(len(blocks))][0]
		reply, err := p.callLeader(relayShard, probeRequest{Level: levelRelay, ShardCount: request.ShardCount})
		if err != nil {
			p.relayFailureCount.Add(1)
		}
		return reply, err
	case levelRelay:
		return p.callLeader(0, probeRequest{Level: levelRoot, ShardCount: request.ShardCount})
	case levelRoot:
		return p.collectBlocks(blocks, request.ShardCount), nil
	}
	return probeReply{UnconfirmedShards: p.probeShards(blocks[int(request.FirstShard)/blockSize])}, nil
}

func (p *Prober) probeShards(shards []topology.ShardID) (unconfirmed []topology.ShardID) {
	ctx, cancel := context.WithTimeout(context.Background(), leaderTimeout)
	defer cancel()
	return p.listUnconfirmed(ctx, shards)
}

// collectBlocks repeats a few failed probes itself, so that one broken link does not make every node unready.
func (p *Prober) collectBlocks(blocks [][]topology.ShardID, shardCount int) (result probeReply) {
	replies := make([]probeReply, len(blocks))
	rpc.ForEachConcurrently(blocks, func(index int, block []topology.ShardID) {
		var err error
		if replies[index], err = p.callLeader(block[0], probeRequest{levelBlock, shardCount, block[0]}); err != nil {
			replies[index].UnconfirmedShards = block
		}
	})
	for _, reply := range replies {
		result.Age = max(result.Age, reply.Age)
		result.UnconfirmedShards = append(result.UnconfirmedShards, reply.UnconfirmedShards...)
	}
	if len(result.UnconfirmedShards) <= 2*len(blocks[0]) {
		result.UnconfirmedShards = p.probeShards(result.UnconfirmedShards)
	}
	return result
}

// callLeader repeats the call on each new leader of shard. The probe is shared, so a paused leader would delay all checks until the timeout.
func (p *Prober) callLeader(shard topology.ShardID, request probeRequest) (probeReply, error) {
	leader := p.confirmLeader(context.Background(), shard)
	if leader == 0 {
		return probeReply{}, fmt.Errorf("shard %d has no reachable leader", shard)
	}
	timeout := callTimeouts[request.Level]
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	for {
		callCtx, cancelCall := context.WithCancel(ctx)
		successor := make(chan topology.NodeID, 1)
		go func() {
			successor <- p.awaitSuccessor(callCtx, shard, leader)
			cancelCall()
		}()
		reply, err := probeProcedure.Call(callCtx, p.config.Endpoint, leader, timeout, request)
		cancelCall()
		if leader = <-successor; err == nil || leader == 0 {
			return reply, err
		}
	}
}

// confirmLeader returns the leader of shard, or zero if none answers within leaderTimeout.
func (p *Prober) confirmLeader(ctx context.Context, shard topology.ShardID) topology.NodeID {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	return p.config.ConfirmLeaders(ctx, []topology.ShardID{shard})[0]
}

// awaitSuccessor returns the first node other than leader that answers as the leader of shard, or zero once ctx ends.
func (p *Prober) awaitSuccessor(ctx context.Context, shard topology.ShardID, leader topology.NodeID) topology.NodeID {
	for rpc.Sleep(ctx, leaderCheckInterval) {
		if current := p.confirmLeader(ctx, shard); current != 0 && current != leader {
			return current
		}
	}
	return 0
}
