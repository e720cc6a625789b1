package directory

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
)

const callPath = "/directory"

// leaderCheckInterval is how often a node checks whether the leader that has not answered its lookup has been replaced.
const leaderCheckInterval = 100 * time.Millisecond

// relaySilenceTimeout is how long a relay may show no sign of life. It leaves a write time to ask the next one.
const relaySilenceTimeout = 750 * time.Millisecond

var errLeaderReplaced = errors.New("the metadata group's leader was replaced before it answered")

// Engine is the part of engine.Engine that the directory uses.
type Engine interface {
	Write(parts []replica.Part, deadline time.Time, isBackfill bool)
	Read(ctx context.Context, shards []topology.ShardID, linearizable bool) []replica.ReadResult
	FindLeaders(ctx context.Context, shards []topology.ShardID, refresh bool) []topology.NodeID
}

// Transport is the part of transport.Transport that the directory uses.
type Transport interface {
	Format() *topology.ClusterFormat
	HandleExchange(path string, handler transport.ExchangeHandler)
	Exchange(ctx context.Context, node topology.NodeID, path string, body []byte) (io.ReadCloser, error)
	WatchCall(ctx context.Context, node topology.NodeID, timeout time.Duration) (context.Context, context.CancelFunc)
}

// NodeConfig holds the parts of a real node that Start uses.
type NodeConfig struct {
	Engine    Engine
	Transport Transport
	// Placement returns the nodes that hold a shard.
	Placement func(topology.ShardID) []topology.NodeID
	// Nodes returns the cluster's nodes, ascending.
	Nodes      func() []topology.NodeID
	Registerer prometheus.Registerer
}

// Start serves other nodes' calls, and returns the node's Router and Server. It sets config.Environment and config.Format.
func Start(config Config, node NodeConfig) (*Router, *Server) {
	environment := &nodeEnvironment{NodeConfig: node, node: config.Node}
	environment.callDurations = promauto.With(node.Registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name: "sensorlog_directory_call_duration_seconds", Help: "Duration of this node's calls for turbines and farms that it has not cached.",
		Buckets: prometheus.ExponentialBuckets(0.001, 4, 7),
	}, []string{"result"})
	config.Environment = environment
	config.Format = node.Transport.Format()
	router := NewRouter(config)
	environment.server = NewServer(router)
	node.Transport.HandleExchange(callPath, func(ctx context.Context, request []byte, reply *transport.Reply) {
		environment.serveCall(ctx, request, reply)
	})
	return router, environment.server
}

// nodeEnvironment is the Environment of real goroutines, sockets and time.
type nodeEnvironment struct {
	NodeConfig
	node          topology.NodeID
	server        *Server
	callDurations *prometheus.HistogramVec
	// inventoryMutexes has a channel of capacity 1 for each request of an inventory.
	inventoryMutexes sync.Map
}

func (e *nodeEnvironment) serveCall(ctx context.Context, request []byte, stream replyStream) {
	var reply []byte
	if isInventoryCall(request) {
		reply = e.serveInventory(ctx, request, stream)
	} else {
		reply = e.server.HandleCall(request)
	}
	_, _ = stream.Write(reply) // A failed write ends the connection.
}

func (*nodeEnvironment) Now() time.Time                 { return time.Now() }
func (*nodeEnvironment) Sleep(duration time.Duration)   { time.Sleep(duration) }
func (*nodeEnvironment) Go(task func())                 { go task() }
func (e *nodeEnvironment) ListNodes() []topology.NodeID { return e.Nodes() }

func (e *nodeEnvironment) ListReplicaNodes(shard topology.ShardID) []topology.NodeID {
	return e.Placement(shard)
}

func (*nodeEnvironment) Acquire(semaphore chan<- struct{}, deadline time.Time) bool {
	select {
	case semaphore <- struct{}{}:
		return true
	case <-time.After(time.Until(deadline)):
		return false
	}
}

func (*nodeEnvironment) Wait(done <-chan struct{}, deadline time.Time) bool {
	select {
	case <-done:
		return true
	case <-time.After(time.Until(deadline)):
		return false
	}
}

func (e *nodeEnvironment) Write(parts []replica.Part, deadline time.Time) {
	e.Engine.Write(parts, deadline, false)
}

func (e *nodeEnvironment) Read(shard topology.ShardID, isLinearizable bool, deadline time.Time) replica.ReadResult {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	return e.Engine.Read(ctx, []topology.ShardID{shard}, isLinearizable)[0]
}

func (e *nodeEnvironment) FindLeader(shard topology.ShardID, refresh bool, deadline time.Time) topology.NodeID {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	return e.Engine.FindLeaders(ctx, []topology.ShardID{shard}, refresh)[0]
}

func (e *nodeEnvironment) Call(node topology.NodeID, request []byte, deadline time.Time) ([]byte, error) {
	startTime := time.Now()
	result := "ok"
	reply, err := e.sendCall(node, request, deadline)
	if err != nil || len(reply) == 0 || reply[0] != statusOK {
		result = "failed"
	}
	e.callDurations.WithLabelValues(result).Observe(time.Since(startTime).Seconds())
	return reply, err
}

func (e *nodeEnvironment) sendCall(node topology.NodeID, request []byte, deadline time.Time) ([]byte, error) {
	if isInventoryCall(request) {
		return e.requestInventory(node, request, time.Until(deadline))
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	if request[callHeaderBytes-1] == callRelayedLookup && node != e.node { // No election replaces a paused relay.
		var stopWatch context.CancelFunc
		ctx, stopWatch = e.Transport.WatchCall(ctx, node, relaySilenceTimeout)
		defer stopWatch()
	}
	if request[callHeaderBytes-1] != callLookup {
		return e.exchangeCall(ctx, node, request)
	}
	// A node has one lookup in flight, so a paused leader would delay all others until deadline.
	ctx, cancelLookup := context.WithCancelCause(ctx)
	defer cancelLookup(nil)
	watchTimer := time.AfterFunc(leaderCheckInterval, func() { cancelLookup(e.watchLeader(ctx, node)) })
	defer watchTimer.Stop()
	reply, err := e.exchangeCall(ctx, node, request)
	if err != nil && errors.Is(context.Cause(ctx), errLeaderReplaced) {
		return nil, errLeaderReplaced
	}
	return reply, err
}

// watchLeader returns errLeaderReplaced once a node other than leader answers as the metadata group's leader, or the error of ctx.
func (e *nodeEnvironment) watchLeader(ctx context.Context, leader topology.NodeID) error {
	for {
		if current := e.Engine.FindLeaders(ctx, []topology.ShardID{topology.MetadataShard}, true)[0]; current != 0 && current != leader {
			return errLeaderReplaced
		}
		select {
		case <-time.After(leaderCheckInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (e *nodeEnvironment) exchangeCall(ctx context.Context, node topology.NodeID, request []byte) ([]byte, error) {
	if node == e.node {
		reply := make(chan []byte, 1)
		go func() { reply <- e.server.HandleCall(request) }()
		select {
		case encoded := <-reply:
			return encoded, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	reply, err := e.Transport.Exchange(ctx, node, callPath, request)
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	return io.ReadAll(reply)
}
