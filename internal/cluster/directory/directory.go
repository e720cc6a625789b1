// Package directory assigns turbines (values of the shard key) to shards so that a farm (a value of the locality key)
// stays on few of them. docs/reference/directory.md has the protocol and its safety argument.
//
// Every node has a Router, which caches the assignments, and a Server, which makes them while the node leads the
// metadata group. All blocking goes through an Environment, so that the simulation runs the same code under a seed.
package directory

import (
	"errors"
	"log/slog"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

// DefaultEntryLimit is the default of Config.EntryLimit.
const DefaultEntryLimit = 2_000_000

// ChooseEntryLimit returns the Config.EntryLimit at which the table takes an eighth of the node's memory, or DefaultEntryLimit
// if that is less. Turbines without a weight and the second table of a rebuild need a multiple of that.
func ChooseEntryLimit(budget *memory.Budget) int {
	const entryBytes = routeBytes + nameBytes
	return int(min(DefaultEntryLimit, budget.LimitBytes(memory.Series)/2/entryBytes)) // That class has a quarter.
}

// Errors of the Router. After any of them the same call may succeed later.
var (
	errNoLeader   = errors.New("the metadata group has no reachable leader")
	errRebuilding = errors.New("the directory is being rebuilt, which needs a leader for every shard")
	errStaleEpoch = errors.New("a shard is in a later epoch")
	errLoading    = errors.New("the directory is being loaded")
)

// Environment is the node on which a Router and a Server run.
type Environment interface {
	Now() time.Time
	Sleep(duration time.Duration)
	// Go starts task concurrently.
	Go(task func())
	// Acquire sends to semaphore, and reports false if that is not possible before deadline.
	Acquire(semaphore chan<- struct{}, deadline time.Time) bool
	// Wait reports whether done is closed before deadline.
	Wait(done <-chan struct{}, deadline time.Time) bool
	// Write and Read are those of engine.Engine.
	Write(parts []replica.Part, deadline time.Time)
	Read(shard topology.ShardID, isLinearizable bool, deadline time.Time) replica.ReadResult
	// FindLeader returns zero if no leader answers before deadline. With refresh it ignores the cached leader.
	FindLeader(shard topology.ShardID, refresh bool, deadline time.Time) topology.NodeID
	// Call returns the result of Server.HandleCall on node, which may be this one.
	// The deadline of an inventory moves on while node shows that it works on it.
	Call(node topology.NodeID, request []byte, deadline time.Time) ([]byte, error)
	// ListReplicaNodes returns the nodes that hold shard.
	ListReplicaNodes(shard topology.ShardID) []topology.NodeID
	// ListNodes returns the cluster's nodes, ascending.
	ListNodes() []topology.NodeID
}

// Config configures a Router and a Server.
type Config struct {
	sharding.Layout
	// Environment is unused without a directory.
	Environment Environment
	Node        topology.NodeID
	// MaxDirectNodes, unless zero, replaces maxDirectNodes. Tests use it.
	MaxDirectNodes int
	// RestoredClusterID is that of store.SharedOptions. Unless it is empty, the cluster's shards were never empty.
	RestoredClusterID string
	// PrepareShards, unless nil, gives added shards the cluster's settings before the directory assigns a turbine to them.
	PrepareShards func(shards []topology.ShardID) error
	// ListLeaderlessShards, unless nil, returns the shards that the controller has last seen without a leader. It does no I/O.
	ListLeaderlessShards func() []topology.ShardID
	// EntryLimit bounds the number of turbines plus the lengths of all farms' lists. Zero means DefaultEntryLimit.
	EntryLimit int
	// GroupSize is the number of turbines of one farm that are placed together. Zero means DefaultGroupSize.
	GroupSize int
	// Format is the cluster's. Nil means the newest.
	Format *topology.ClusterFormat
	// Memory is charged for the cached routes, and for the table on the leader. Nil means no budget.
	Memory *memory.Budget
	Logger *slog.Logger
}

// maxConcurrentShards bounds the calls of one operation on all shards, or on many nodes.
const maxConcurrentShards = 32

// runConcurrently calls visit for each index below count, and returns when all calls have.
func (c *Config) runConcurrently(count int, visit func(index int)) {
	acquire := func(semaphore chan struct{}) {
		for isAcquired := false; !isAcquired; {
			isAcquired = c.Environment.Acquire(semaphore, c.Environment.Now().Add(time.Minute))
		}
	}
	semaphore := make(chan struct{}, maxConcurrentShards)
	for index := range count {
		acquire(semaphore)
		c.Environment.Go(func() {
			visit(index)
			<-semaphore
		})
	}
	for range maxConcurrentShards {
		acquire(semaphore)
	}
}

// forEachShard calls visit for each shard below shardCount, concurrently, and returns the error of the least shard that has one.
func (c *Config) forEachShard(shardCount int, visit func(shard topology.ShardID) error) error {
	failures := make([]error, shardCount)
	c.runConcurrently(shardCount, func(shard int) { failures[shard] = visit(topology.ShardID(shard)) })
	for _, err := range failures {
		if err != nil {
			return err
		}
	}
	return nil
}

// limitDeadline returns the earlier of deadline and the end of timeout.
func (c *Config) limitDeadline(deadline time.Time, timeout time.Duration) time.Time {
	if limit := c.Environment.Now().Add(timeout); limit.Before(deadline) {
		return limit
	}
	return deadline
}
