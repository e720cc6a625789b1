// Package querytest runs query services over real stores and transports, with
// scripted leadership in place of consensus.
package querytest

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// ShardKey is the shard key of every Cluster.
const ShardKey = "turbine"

// Options shapes a Cluster.
type Options struct {
	// AllowsPeerReads lets any replica serve a linearizable read.
	AllowsPeerReads       bool
	NodeCount, ShardCount int
	MemoryBytes           int64                   // Default: 256 MiB.
	Format                *topology.ClusterFormat // Nil allows every format.
	// WrapTransport, if set, lets a test intercept the calls of a node.
	WrapTransport func(node topology.NodeID, base query.Transport) query.Transport
	// WrapRouter, if set, lets a test change the plans of all nodes.
	WrapRouter func(base query.Router) query.Router
}

// Cluster has one store per shard, which up to three nodes share as their replica.
type Cluster struct {
	Services []*query.Service // Services[i] is node i+1.

	t               testing.TB
	allowsPeerReads bool
	mutex           sync.Mutex
	fileSystem      *memfs.FS
	stores          []*store.Store
	index           topology.LogIndex
	term            topology.Term
	leaders         []topology.NodeID
	refuse          func(node topology.NodeID, shard topology.ShardID) error

	buildRacingCommand func() []byte
}

// NewCluster starts a cluster that ends with the test.
func NewCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, allowsPeerReads: options.AllowsPeerReads, Services: make([]*query.Service, options.NodeCount)}
	c.fileSystem = memfs.New()
	shared := store.NewShared(store.SharedOptions{})
	for shard := range options.ShardCount {
		opened, _, err := store.Open(c.fileSystem, fmt.Sprint("/shard", shard), shared)
		c.requireNoError(err)
		t.Cleanup(opened.Close)
		c.stores, c.leaders = append(c.stores, opened), append(c.leaders, c.ListReplicas(topology.ShardID(shard))[0])
	}
	if options.MemoryBytes == 0 {
		options.MemoryBytes = 256 << 20
	}
	transports := make([]*transport.Transport, options.NodeCount)
	for index := range transports {
		listener, err := transport.Listen(transport.Config{Address: "127.0.0.1:0", Logger: slog.New(slog.DiscardHandler)})
		c.requireNoError(err)
		t.Cleanup(func() { listener.Close() })
		node := topology.NodeID(index + 1)
		listener.SetIdentity("test", node)
		transports[index] = listener
		budget := memory.NewBudget(8 * options.MemoryBytes)
		budget.SetLimitBytes(memory.Queries, options.MemoryBytes)
		config := query.Config{
			Router: directory.NewRouter(directory.Config{Layout: sharding.Layout{ShardCount: options.ShardCount, ShardKey: ShardKey}}),
			Node:   node, Engine: engine{c, node}, Transport: listener,
			Placement: c.ListReplicas, Queue: admission.NewQueue(admission.CountCores()), Memory: budget, Format: options.Format,
		}
		if options.WrapTransport != nil {
			config.Transport = options.WrapTransport(node, listener)
		}
		if options.WrapRouter != nil {
			config.Router = options.WrapRouter(config.Router)
		}
		c.Services[index] = query.NewService(config)
		c.Services[index].AttachWatcher(engine{c, node}, listener)
	}
	for _, from := range transports {
		for index, to := range transports {
			from.SetAddress(topology.NodeID(index+1), to.Address())
		}
	}
	return c
}

func (c *Cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// ListReplicas returns the nodes of a shard, its initial leader first.
func (c *Cluster) ListReplicas(shard topology.ShardID) (nodes []topology.NodeID) {
	for offset := range min(3, len(c.Services)) {
		nodes = append(nodes, topology.NodeID((int(shard)+offset)%len(c.Services)+1))
	}
	return nodes
}

// FailDiskReads makes every later read of a segment file fail.
func (c *Cluster) FailDiskReads() {
	c.fileSystem.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationRead {
			return fmt.Errorf("%s: %w", path, store.ErrCorruption)
		}
		return nil
	})
}

// DamageSegments flips a bit in the middle of each segment of shard 0.
func (c *Cluster) DamageSegments(t testing.TB) {
	for _, file := range c.fileSystem.ListFiles("/shard0") {
		if !strings.HasSuffix(file.Path, ".segment") {
			continue
		}
		if err := c.fileSystem.FlipBits(file.Path, file.Size/2, 1); err != nil {
			t.Fatal(err)
		}
	}
}

// FailSegmentAccess makes every operation on a segment file return err.
func (c *Cluster) FailSegmentAccess(err error) {
	c.fileSystem.SetHook(func(_ memfs.Operation, path string) error {
		if strings.HasSuffix(path, ".segment") {
			return err
		}
		return nil
	})
}

// ListDamagedRanges returns the log ranges that the store of shard has recorded as damaged.
func (c *Cluster) ListDamagedRanges(shard topology.ShardID) []store.IndexRange {
	return c.stores[shard].DamagedRanges()
}

// MakeKey returns the source key of alternating label names and values.
func MakeKey(namesAndValues ...string) []byte {
	var labels []row.Label
	for pair := range slices.Chunk(namesAndValues, 2) {
		labels = append(labels, row.Label{Name: pair[0], Value: pair[1]})
	}
	slices.SortFunc(labels, func(a, b row.Label) int { return strings.Compare(a.Name, b.Name) })
	return row.AppendSourceKey(nil, labels)
}

// Write applies one row.
func (c *Cluster) Write(key []byte, timestamp int64, fields ...row.NamedField) {
	c.WriteToShard(row.ShardOf(key, ShardKey, len(c.stores)), 0, key, timestamp, fields...)
}

// WriteToShard is Write for a source that a directory in the given epoch has assigned.
func (c *Cluster) WriteToShard(shard topology.ShardID, epoch sharding.DirectoryEpoch, key []byte, timestamp int64, fields ...row.NamedField) {
	command := row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true, Epoch: sharding.JoinEpochs(epoch, 0)}), key, timestamp, fields...)
	c.ApplyToShard(shard, command)
}

// ApplyToShard applies a command to one shard.
func (c *Cluster) ApplyToShard(shard topology.ShardID, command []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.index++
	c.stores[shard].Apply(c.index, command)
}

// ApplyEverywhere applies a deletion or retention command to every shard.
func (c *Cluster) ApplyEverywhere(command []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.index++
	for _, shard := range c.stores {
		shard.Apply(c.index, command)
	}
}

// Delete resolves and applies a deletion on every shard, as its leader does.
func (c *Cluster) Delete(selector string, times row.TimeRange) {
	command, err := store.EncodeDeletion([]string{selector}, times)
	c.requireNoError(err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.index++
	for _, shard := range c.stores {
		deletion := shard.NewDeletion(command)
		c.requireNoError(deletion.Resolve(context.Background()))
		shard.Apply(c.index, deletion.Command())
	}
}

// ExamineKeptSeries finishes the next examination of a selector on every shard, as its leader does.
func (c *Cluster) ExamineKeptSeries() {
	for index, shard := range c.stores {
		snapshot := shard.Snapshot()
		command := snapshot.ExamineKeptSeries(context.Background())
		snapshot.Release()
		c.ApplyToShard(topology.ShardID(index), command)
	}
}

// Compact moves all readings to merged segments with rollups.
func (c *Cluster) Compact() {
	c.Flush()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shard := range c.stores {
		c.requireNoError(shard.Compact(context.Background()))
	}
}

// Flush moves the readings of each memtable to a segment.
func (c *Cluster) Flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.index++
	for _, shard := range c.stores {
		shard.Seal(store.Position{Index: c.index, Term: 1})
		c.requireNoError(shard.Flush())
	}
}

// SetEpoch makes every replica report a term of the given shard epoch.
func (c *Cluster) SetEpoch(epoch uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.term = consensus.NewEpochTerm(epoch, 1)
}

// WaitForReleasedSnapshots fails the test unless all snapshots are released sooner than the default lease of a session ends.
func (c *Cluster) WaitForReleasedSnapshots() {
	c.t.Helper()
	for deadline := time.Now().Add(plan.SessionLease - time.Second); slices.ContainsFunc(c.stores, (*store.Store).HasSnapshots); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatal("a store has snapshots, expected none")
		}
	}
}

// ReplaceLeader gives each shard that node leads to its next replica.
func (c *Cluster) ReplaceLeader(node topology.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for shard, leader := range c.leaders {
		if replicas := c.ListReplicas(topology.ShardID(shard)); leader == node {
			c.leaders[shard] = replicas[(slices.Index(replicas, node)+1)%len(replicas)]
		}
	}
}

// SetLeader sets the leader of shard. Zero means none.
func (c *Cluster) SetLeader(shard topology.ShardID, node topology.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leaders[shard] = node
}

// SetRefusal installs a function that sees every read of a replica, and may fail it.
func (c *Cluster) SetRefusal(refuse func(node topology.NodeID, shard topology.ShardID) error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refuse = refuse
}

// SetRacingCommand makes each shard apply a result of buildCommand just after a read has taken its snapshot.
func (c *Cluster) SetRacingCommand(buildCommand func() []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.buildRacingCommand = buildCommand
}

type engine struct {
	*Cluster
	node topology.NodeID
}

func (e engine) Read(_ context.Context, shards []topology.ShardID, linearizable bool) []replica.ReadResult {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	results := make([]replica.ReadResult, len(shards))
	for index, shard := range shards {
		result := &results[index]
		switch {
		case linearizable && e.leaders[shard] != e.node:
			result.Err = replica.ErrNotLeader
		case !slices.Contains(e.ListReplicas(shard), e.node):
			result.Err = replica.ErrNoReplica
		case e.refuse != nil:
			result.Err = e.refuse(e.node, shard)
		}
		if result.Err == nil {
			result.Snapshot, result.Index, result.Term = e.stores[shard].Snapshot(), e.index, e.term
			if e.buildRacingCommand != nil {
				e.index++
				e.stores[shard].Apply(e.index, e.buildRacingCommand())
			}
		}
	}
	return results
}

func (e engine) ReadWithPeers(ctx context.Context, shards []topology.ShardID) []replica.ReadResult {
	if !e.allowsPeerReads {
		return nil
	}
	results := e.Read(ctx, shards, false)
	if !slices.ContainsFunc(results, func(result replica.ReadResult) bool { return result.Err != nil }) {
		return results
	}
	for _, result := range results {
		if result.Err == nil {
			result.Snapshot.Release()
		}
	}
	return nil
}

func (e engine) FindLeaders(_ context.Context, shards []topology.ShardID, _ bool) (leaders []topology.NodeID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, shard := range shards {
		leaders = append(leaders, e.leaders[shard])
	}
	return leaders
}
