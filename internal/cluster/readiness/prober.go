// Package readiness finds out whether every shard has a leader, at a cost per node that does not grow with the cluster.
//
// In a small cluster each node asks all leaders. In a large one that would connect all pairs of nodes, so the nodes share one probe: tree.go.
package readiness

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	checkTimeout = 800 * time.Millisecond
	// Each node beyond smallClusterSize extends the validity of a probe by probeValidityPerNode.
	smallClusterSize     = 16
	probeValidityPerNode = 50 * time.Millisecond
	// maxDirectProbeNodeCount is the size of the largest cluster in which a node asks all leaders itself.
	maxDirectProbeNodeCount = 48
	// maxSuspectCount bounds the leaders that a check in a larger cluster asks directly.
	maxSuspectCount = 8
)

// Config configures a Prober.
type Config struct {
	Endpoint *rpc.Endpoint
	LoadMap  func() *clustermap.Map
	// ConfirmLeaders returns each shard's leader once that has answered, or zero if ctx ends first.
	ConfirmLeaders func(context.Context, []topology.ShardID) []topology.NodeID
}

// Prober is safe for concurrent use.
type Prober struct {
	config    Config
	lastProbe atomic.Pointer[directProbe]
	// relayFailureCount selects the next relay after a failed call.
	relayFailureCount atomic.Uint32

	// mutex guards probes and their fields.
	mutex  sync.Mutex
	probes map[probeRequest]*sharedProbe
}

// directProbe is the immutable result of asking the shards' leaders to answer.
type directProbe struct {
	// Until expiry, only unconfirmedShards are probed again.
	expiry            time.Time
	unconfirmedShards []topology.ShardID
}

// NewProber returns a Prober, and serves the probes of other nodes.
func NewProber(config Config) *Prober {
	p := &Prober{config: config, probes: map[probeRequest]*sharedProbe{}}
	probeProcedure.Serve(config.Endpoint, p.handleProbe)
	return p
}

func computeValidity(clusterMap *clustermap.Map) time.Duration {
	return probeValidityPerNode * time.Duration(len(clusterMap.Nodes)-smallClusterSize)
}

// CheckLeaders returns nil if every active shard has a reachable leader, and otherwise the reason. suspects are the shards
// that this node has cause to doubt. A shared probe says nothing about this node's own links, so it asks their leaders itself.
func (p *Prober) CheckLeaders(ctx context.Context, suspects []topology.ShardID) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	clusterMap := p.config.LoadMap()
	if len(clusterMap.Nodes) <= maxDirectProbeNodeCount || clusterMap.FormatVersion < topology.Format7 {
		return describeUnconfirmed(p.probeDirectly(ctx, clusterMap))
	}
	if err := describeUnconfirmed(p.listUnconfirmed(ctx, suspects[:min(len(suspects), maxSuspectCount)])); err != nil {
		return err
	}
	validity := computeValidity(clusterMap)
	reply, err := p.awaitProbe(ctx, probeRequest{Level: levelNode, ShardCount: clusterMap.CountActiveShards()}, validity/2, validity)
	if err != nil {
		return fmt.Errorf("the leaders of the shards are not confirmed: %w", err)
	}
	return describeUnconfirmed(reply.UnconfirmedShards)
}

func describeUnconfirmed(shards []topology.ShardID) error {
	if len(shards) > 0 {
		return fmt.Errorf("%d shards have no reachable leader, among them shard %d", len(shards), shards[0])
	}
	return nil
}

// probeDirectly returns the shards whose leaders have not answered this node.
func (p *Prober) probeDirectly(ctx context.Context, clusterMap *clustermap.Map) []topology.ShardID {
	probe := p.lastProbe.Load()
	if now := time.Now(); probe == nil || !now.Before(probe.expiry) {
		probe = &directProbe{now.Add(computeValidity(clusterMap)), sharding.ListShards(clusterMap.CountActiveShards())}
	}
	result := &directProbe{probe.expiry, p.listUnconfirmed(ctx, probe.unconfirmedShards)}
	p.lastProbe.Store(result)
	return result.unconfirmedShards
}

// listUnconfirmed returns those of shards whose leaders do not answer before ctx ends.
func (p *Prober) listUnconfirmed(ctx context.Context, shards []topology.ShardID) (unconfirmed []topology.ShardID) {
	if len(shards) == 0 {
		return nil
	}
	for index, leader := range p.config.ConfirmLeaders(ctx, shards) {
		if leader == 0 {
			unconfirmed = append(unconfirmed, shards[index])
		}
	}
	return unconfirmed
}
