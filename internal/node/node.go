// Package node assembles one server process: its data directory, its membership
// in the cluster, its replicas, and the write and read paths.
package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/backup"
	"github.com/juniper-grid/sensorlog/internal/cluster/clock"
	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/membership"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata"
	"github.com/juniper-grid/sensorlog/internal/cluster/readiness"
	"github.com/juniper-grid/sensorlog/internal/cluster/retention"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/security"
	"github.com/juniper-grid/sensorlog/internal/cluster/tiering"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/engine"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/replication/wal"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore"
	"github.com/juniper-grid/sensorlog/internal/sys/spool"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// Config configures a Node. docs/reference/cluster.md describes the corresponding flags.
type Config struct {
	Name, Zone, Host                string
	DataDirectory, WitnessDirectory string
	// PeerAddress and HTTPAddress are listen addresses. Empty advertised addresses derive from them.
	PeerAddress, AdvertisedPeerAddress string
	HTTPAddress, AdvertisedHTTPAddress string
	Seeds                              []string
	// PeerTLS and HTTPTLS are both nil on a node without certificates.
	PeerTLS, HTTPTLS *tls.Config
	// Restore is nil unless the cluster is created from a backup.
	Restore *Restore
	// ObjectStore locates the S3 server of tiering.
	ObjectStore objectstore.Config
	// ShardCount and ShardKey are zero for the cluster's values, or the defaults in a new cluster.
	ShardCount int
	ShardKey   string
	// LocalityKey is nil for the cluster's value, or the default. GroupSize and DirectoryLimit are zero for the defaults.
	LocalityKey               *string
	GroupSize, DirectoryLimit int
	HealDelay                 time.Duration
	CatchUp                   replica.CatchUp
	EntryRetentionBytes       int64
	SealBytes                 int64
	ScaleDown                 int // See store.SharedOptions.
	TransferBytesPerSecond    int64
	MaxBatchDelay             time.Duration
	SeriesLimitPerShard       int
	Memory                    *memory.Budget
	Logger                    *slog.Logger
}

// Node is one server. Its lifecycle is Open, Start, Run, Stop and Close.
type Node struct {
	Registry *prometheus.Registry
	Agent    *metadata.Agent
	Tokens   *security.TokenStore
	// Start sets the remaining exported fields.
	Engine    *engine.Engine
	Router    *directory.Router
	Writer    *ingest.Writer
	Queries   *query.Service
	Retention *retention.Service
	Tiering   *tiering.Service
	Backups   *backup.Source

	config      Config
	disk        *diskspace.Allocator
	forecast    diskspace.Forecast
	objects     *objectstore.Client
	transport   *transport.Transport
	readClock   clock.Reader
	clock       *clock.Clock
	diskSeconds int64
	witness     *wal.FileWitness
	closers     []io.Closer
	isStarted   atomic.Bool
	prober      *readiness.Prober

	directoryServer   *directory.Server
	isFoundingProcess bool
	// awaitsController is set in a founding member of the metadata group until the first controller has answered.
	awaitsController atomic.Bool
}

// Open locks the data directory, checks its identity, and listens on the peer address.
func Open(config Config) (_ *Node, err error) {
	n := &Node{config: config, Registry: prometheus.NewRegistry(), disk: diskspace.NewAllocator(vfs.OS, config.DataDirectory)}
	defer func() {
		if err != nil {
			n.Close()
		}
	}()
	self, err := describeSelf(config)
	if err != nil {
		return nil, err
	}
	if err := checkWitnessDirectory(config.WitnessDirectory, config.DataDirectory); err != nil {
		return nil, err
	}
	lock, err := LockDirectory(config.DataDirectory, "data directory")
	if err != nil {
		return nil, err
	}
	n.closers = append(n.closers, lock)
	if vfs.IsSameVolume(os.TempDir(), config.DataDirectory) {
		spool.Disk.Store(n.disk)
	}
	n.transport, err = transport.Listen(transport.Config{Address: config.PeerAddress, TLS: config.PeerTLS, Logger: config.Logger})
	if err != nil {
		return nil, err
	}
	n.closers = append(n.closers, n.transport)
	n.objects = objectstore.NewClient(config.ObjectStore, config.Memory, n.Registry)
	origin := config.Restore.describeOrigin()
	n.Agent, err = metadata.NewAgent(metadata.Config{
		Self: self, Seeds: config.Seeds, HealDelay: config.HealDelay,
		FS: n.disk.FS(), Directory: config.DataDirectory, Transport: n.transport, Registerer: n.Registry, Logger: config.Logger,
		Cluster: membership.Config{
			ShardCount: config.ShardCount, ShardKey: config.ShardKey, LocalityKey: config.LocalityKey,
			Origin: origin, CreationDelay: membership.DefaultCreationDelay, MemberRecordPath: locateMemberRecord(config),
		},
	})
	if err == nil && n.Agent.Map() == nil {
		err = checkNoReplicaData(config.DataDirectory)
	}
	if err == nil {
		err = n.prepareRestore(origin)
	}
	if err != nil {
		return nil, err
	}
	if stored := n.Agent.Map(); stored != nil {
		n.diskSeconds = loadDiskSeconds(config, stored, n.Agent.NodeID())
	} else {
		n.diskSeconds = math.MaxInt64
	}
	n.readClock = clock.Serve(n.transport)
	n.clock = clock.New(clock.Config{Read: n.readClock, ListNodes: n.listMetadataNodes, GetNodeID: n.Agent.NodeID})
	n.Agent.AttachClock(n.clock.GetSkew)
	n.Tokens = security.NewTokenStore(n.Agent.Records(), config.PeerTLS != nil)
	n.Tokens.AttachClock(n.clock)
	n.Tokens.MaxScopedBytes = config.Memory.LimitBytes(memory.Series)
	n.Tokens.AttachScopedTokens(n.Agent.Local, n.Agent.Map)
	n.registerCertificateMetrics()
	n.Registry.MustRegister(config.Memory, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return n, nil
}

func (n *Node) listMetadataNodes() []topology.NodeID {
	if clusterMap := n.Agent.Map(); clusterMap != nil {
		return clusterMap.ShardNodes(topology.MetadataShard)
	}
	return nil
}

// locateMemberRecord returns a path beside the witness that the node finds again without its data directory.
func locateMemberRecord(config Config) string {
	dataPath, _ := filepath.Abs(config.DataDirectory) // checkWitnessDirectory has reported the error.
	return filepath.Join(config.WitnessDirectory, fmt.Sprintf("sensorlog-%016x.members", xxh3.HashString(config.Name+"\x00"+dataPath)))
}

func describeSelf(config Config) (self clustermap.Node, err error) {
	self = clustermap.Node{
		Name: config.Name, Zone: config.Zone, Host: config.Host,
		PeerAddress: config.AdvertisedPeerAddress, HTTPAddress: config.AdvertisedHTTPAddress,
	}
	if self.PeerAddress == "" {
		self.PeerAddress, err = findAdvertisedAddress(config.PeerAddress, config.Seeds)
	}
	if self.HTTPAddress == "" && err == nil {
		self.HTTPAddress, err = findAdvertisedAddress(config.HTTPAddress, config.Seeds)
	}
	return self, err
}

// Start waits until the node is a member of a cluster, and opens its replicas.
func (n *Node) Start(ctx context.Context) error {
	if err := n.probeRestoreTiering(ctx); err != nil {
		return err
	}
	if err := n.Agent.Member.Bootstrap(ctx); err != nil {
		return err
	}
	if err := n.completeRestore(ctx); err != nil {
		return err
	}
	config, clusterMap, id := n.config, n.Agent.Map(), n.Agent.NodeID()
	n.isFoundingProcess = n.Agent.Member.IsFoundingProcess()
	if n.isFoundingProcess {
		n.Tokens.TrustFoundingDisk()
		_, isMetadataMember := clusterMap.FoundingReplicas(id)[topology.MetadataShard]
		n.awaitsController.Store(isMetadataMember)
	}
	var err error
	n.witness, err = openWitness(config.WitnessDirectory, clusterMap.ClusterID, id)
	if err != nil {
		return err
	}
	queue := admission.NewQueue(admission.CountCores())
	queue.MeasureRoundTrip = n.transport.MeasureRoundTrip
	queue.CountBusyGoroutines = admission.NewGoroutineCounter()
	n.Registry.MustRegister(queue)
	restoredClusterID := ""
	if clusterMap.RestoredBackup != "" {
		restoredClusterID = clusterMap.ClusterID
	}
	n.Engine, err = engine.Start(engine.Config{
		ClusterID: clusterMap.ClusterID, Objects: n.objects, Now: n.clock.Now, GetTimeBounds: n.clock.GetBounds,
		ReadPlacement: n.Agent.Syncer.ReadPlacement, Format: n.Agent.Format(), Layout: clusterMap.Layout(), RestoredClusterID: restoredClusterID,
		Node: id, Disk: n.disk, Directory: filepath.Join(config.DataDirectory, replicaDirectoryName), Witness: n.witness, DiskSeconds: n.diskSeconds,
		Machine: identifyMachine(config.Host), IsFoundingOver: !n.Agent.Member.IsFoundingDisk(), RestoredTerm: clusterMap.RestoredTerm, PendingShards: clusterMap.ListPendingShards(),
		FirstTerm:         clusterMap.FindFirstTerm(),
		IsFoundingProcess: n.isFoundingProcess, Transport: n.transport, Placement: clusterMap.Placement(), FoundingReplicas: clusterMap.FoundingReplicas(id), HasCompleteOmissions: clusterMap.HasCompleteOmissions,
		CatchUp: config.CatchUp, EntryRetentionBytes: config.EntryRetentionBytes, SeriesLimitPerShard: config.SeriesLimitPerShard,
		SealBytes: config.SealBytes, ScaleDown: config.ScaleDown, TransferBytesPerSecond: config.TransferBytesPerSecond, MaxBatchDelay: config.MaxBatchDelay,
		Memory: config.Memory, Queue: queue, Logger: config.Logger, Registerer: n.Registry,
	})
	if err != nil {
		return err
	}
	n.Agent.Attach(n.Engine)
	n.startProber()
	findShardNodes := func(shard topology.ShardID) []topology.NodeID { return n.Agent.Map().ShardNodes(shard) }
	listNodeIDs := func() []topology.NodeID { return n.Agent.Map().ListNodeIDs() }
	n.Router, n.directoryServer = directory.Start(directory.Config{
		Layout: clusterMap.Layout(), Node: id, RestoredClusterID: restoredClusterID,
		EntryLimit: cmp.Or(config.DirectoryLimit, directory.ChooseEntryLimit(config.Memory)), GroupSize: config.GroupSize, Memory: config.Memory, Logger: config.Logger,
		ListLeaderlessShards: n.Agent.ListLeaderlessShards,
		PrepareShards: func(shards []topology.ShardID) error {
			if !n.isStarted.Load() {
				return rpc.ErrStarting
			}
			return n.Retention.PrepareShards(shards)
		},
	}, directory.NodeConfig{
		Engine: n.Engine, Transport: n.transport, Placement: findShardNodes, Nodes: listNodeIDs, Registerer: n.Registry,
	})
	n.Agent.Cache.Subscribe(func(current *clustermap.Map) { n.Router.ObserveShardCount(current.CountActiveShards()) })
	n.Agent.AttachDirectory(n.directoryServer)
	n.Writer = ingest.NewWriter(ingest.Config{
		ClusterID: clusterMap.ClusterID, ShardCount: clusterMap.Layout().ShardCount, ShardKey: clusterMap.ShardKey, Router: n.Router, Engine: n.Engine,
		Queue: queue, Memory: config.Memory, Registerer: n.Registry, Format: n.Agent.Format(), RestoredFrom: clusterMap.Records[clustermap.RestoredFromRecordKey],
		BatchDelay: config.MaxBatchDelay, Now: n.clock.Now,
		RetentionFloor: func() int64 { return n.Retention.WriteFloor() },
	})
	n.Queries = query.NewService(query.Config{
		Router: n.Router, Node: id, Engine: n.Engine, Transport: n.transport,
		Placement: findShardNodes, Now: n.clock.Now,
		IsMoveTarget: func(shard topology.ShardID) bool {
			group := n.Agent.Map().Group(shard)
			return group != nil && group.Move.Add.Node() == id
		},
		Queue: queue, Memory: config.Memory, Registerer: n.Registry, Format: n.Agent.Format(),
	})
	n.Queries.AttachWatcher(n.Engine, n.transport)
	n.Retention = retention.NewService(retention.Config{
		Cluster: n.Agent.Records(), Engine: n.Engine, Queries: n.Queries, Shards: n.Router, ReadClock: n.readClock, Logger: config.Logger,
		Format: n.Agent.Format(), ReadUptime: wal.ReadUptime, FS: n.disk.FS(), ClockPath: filepath.Join(config.DataDirectory, "retention-clock"),
		ReadKeepVersion: n.Queries.ReadKeepVersion,
	})
	n.Agent.AttachRetention(n.Retention.GetProblem)
	n.Tiering = tiering.NewService(tiering.Config{
		Cluster: n.Agent.Records(), Engine: n.Engine, Objects: n.objects, Endpoint: n.Agent.Local.Endpoint, Format: n.Agent.Format(),
		Registerer: n.Registry, Logger: config.Logger,
	})
	n.reportStorage()
	n.Backups = backup.NewSource(n.Engine, n.transport, config.Memory)
	n.isStarted.Store(true)
	return nil
}

// Run returns nil when ctx ends, and an error such as mapsync.ErrRemoved if the node must stop earlier.
func (n *Node) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go n.runClock(ctx)
	go n.awaitFirstController(ctx)
	go n.Retention.Run(ctx)
	go n.Tiering.Run(ctx)
	go n.forecast.Run(ctx, n.disk)
	go n.Tokens.Run(ctx)
	go n.directoryServer.Run(ctx)
	return n.Agent.Run(ctx)
}

// runClock spreads the first readings of a large cluster's founders. They would otherwise all reach the metadata group during its first election.
func (n *Node) runClock(ctx context.Context) {
	const unspreadNodeCount, delayPerNode = 48, 3 * time.Millisecond
	clusterMap := n.Agent.Map()
	if count := len(clusterMap.Nodes); n.isFoundingProcess && count > unspreadNodeCount {
		rpc.Sleep(ctx, rand.N(delayPerNode*time.Duration(count)))
	}
	n.clock.Run(ctx, clusterMap.ScaleInterval(time.Second, 10*time.Millisecond))
}

// Stop hands over the node's leaderships and closes its replicas.
func (n *Node) Stop(ctx context.Context) error {
	if err := n.Engine.Stop(ctx); err != nil {
		return err // A sync may still be running, and needs the witness.
	}
	return n.witness.Close()
}

// Close releases the peer address and the data directory.
func (n *Node) Close() error {
	spool.Disk.CompareAndSwap(n.disk, nil)
	var err error
	for _, closer := range slices.Backward(n.closers) {
		err = errors.Join(err, closer.Close())
	}
	return err
}
