// Package fanout sends a plan to the nodes that hold its shards, and delivers the result of each shard once, whichever node fails.
package fanout

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/exec"
	"github.com/juniper-grid/sensorlog/internal/query/resources"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// Config holds the dependencies of a node's queries.
type Config struct {
	Router    Router
	Node      topology.NodeID
	Engine    Engine
	Transport Transport
	// Placement returns the nodes that hold a replica of shard.
	Placement func(shard topology.ShardID) []topology.NodeID
	// IsMoveTarget reports whether a move in progress adds this node to shard. It may be nil.
	IsMoveTarget func(shard topology.ShardID) bool
	Queue        *admission.Queue
	// Memory is the node's budget. One query may use half of the class memory.Queries.
	Memory     *memory.Budget
	Registerer prometheus.Registerer   // May be nil.
	Format     *topology.ClusterFormat // Nil allows every format.
	Now        func() time.Time        // The cluster's time. Default: time.Now.
}

// Engine is the part of engine.Engine that queries use.
type Engine interface {
	exec.Replicas
	FindLeaders(ctx context.Context, shards []topology.ShardID, refresh bool) []topology.NodeID
}

// Transport is the part of transport.Transport that queries use.
type Transport interface {
	HandleExchange(path string, handler transport.ExchangeHandler)
	Exchange(ctx context.Context, node topology.NodeID, path string, body []byte) (io.ReadCloser, error)
	NewWatch(node topology.NodeID, expire func()) *transport.Watch
}

// Router selects the shards of a query. *directory.Router implements it.
type Router interface {
	Layout() sharding.Layout
	DirectoryEpoch() sharding.DirectoryEpoch
	PlanRead(selectors [][]*labels.Matcher, isLinearizable bool, beforeWait func()) (directory.ReadPlan, error)
	PlanAllShards() directory.ReadPlan
	DiscardCondition(failed directory.Condition)
	ListCurrentShards(selectors [][]*labels.Matcher) []topology.ShardID
}

// Dispatcher coordinates the queries of one node, and remembers which replicas have failed them. It is safe for concurrent use.
type Dispatcher struct {
	// Tests may change these fields before a query.
	Config       Config
	Executor     *exec.Executor
	RetryTimeout time.Duration
	MaxHeldBytes int

	budget             *resources.Budget
	health             healthTable
	isSearchingLeaders atomic.Bool // searchLeaders is running.
	retries            prometheus.Counter
	StreamedPartCount  atomic.Int64
}

// NewDispatcher returns a Dispatcher that has an Executor for the replicas of config.Engine.
func NewDispatcher(config Config, budget *resources.Budget) *Dispatcher {
	d := &Dispatcher{
		Config: config, Executor: exec.NewExecutor(config.Engine, budget), budget: budget,
		RetryTimeout: defaultRetryTimeout, MaxHeldBytes: defaultMaxHeldBytes,
	}
	factory := promauto.With(config.Registerer)
	d.retries = factory.NewCounter(prometheus.CounterOpts{
		Name: "sensorlog_query_retries_total", Help: "Repeated requests for shards that did not answer.",
	})
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "sensorlog_query_streamed_parts_total", Help: "Results of shards that were too large to hold back until their end.",
	}, func() float64 { return float64(d.StreamedPartCount.Load()) })
	return d
}

// Finisher runs after the last page of a query. It must do its work through runPaced, which shares the cores.
type Finisher func(runPaced func(work func() error) error) error
