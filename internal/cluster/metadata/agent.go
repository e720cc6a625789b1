// Package metadata assembles one node's control plane from the packages beside it, each of which has one job:
//
//   - clustermap defines the map, and mapsync keeps every node's copy current.
//   - membership creates or joins a cluster.
//   - mapupdate requests changes of the map, and controller commits them. controller/rules holds its decisions.
//   - observation collects the nodes' reports, placement plans moves from them, and replicaops acts on replicas.
//   - clusterstatus and recovery serve the operator.
//   - rpc and localnode are shared by all.
package metadata

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/internal/cluster/controller"
	"github.com/juniper-grid/sensorlog/internal/cluster/localnode"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapupdate"
	"github.com/juniper-grid/sensorlog/internal/cluster/membership"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/recovery"
	"github.com/juniper-grid/sensorlog/internal/cluster/replicaops"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/engine"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// Config configures an Agent.
type Config struct {
	Self    clustermap.Node // Name, advertised addresses, zone and host.
	Seeds   []string        // Peer addresses of the founding nodes.
	Cluster membership.Config
	// HealDelay is how long a node is unreachable before its replicas are rebuilt.
	HealDelay  time.Duration
	FS         vfs.FS
	Directory  string
	Transport  *transport.Transport
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// Agent is one node's part of the control plane. Its lifecycle is NewAgent, Member.Bootstrap, Attach, Run.
type Agent struct {
	Local    *localnode.Process
	Cache    *mapsync.Cache
	Syncer   *mapsync.Syncer
	Member   *membership.Member
	Updates  *mapupdate.Client
	Replicas *replicaops.Client
	Recovery *recovery.Coordinator
	Status   *clusterstatus.Collector

	controllers *controller.Runner
	// These supply the parts of the node's report that come from outside the control plane.
	directory           atomic.Pointer[DirectoryReporter]
	getClockSkew        atomic.Pointer[func() time.Duration]
	describeStorage     atomic.Pointer[func() observation.StorageReport]
	getRetentionProblem atomic.Pointer[func() observation.RetentionProblem]
}

// NewAgent loads the data directory's identity, if it has one, and serves peers' calls.
func NewAgent(config Config) (_ *Agent, err error) {
	local := &localnode.Process{
		Self: config.Self, Seeds: slices.Compact(slices.Sorted(slices.Values(config.Seeds))), ProcessID: rand.Text(),
		FS: config.FS, Directory: config.Directory, Transport: config.Transport, Endpoint: rpc.NewEndpoint(config.Transport), Logger: config.Logger,
	}
	a := &Agent{Local: local, Cache: mapsync.NewCache(local)}
	a.Syncer = mapsync.NewSyncer(local, a.Cache)
	a.Updates = mapupdate.NewClient(local, a.Cache, a.Syncer)
	a.Member, err = membership.Open(config.Cluster, local, a.Cache, a.Syncer, a.Updates)
	if err != nil {
		return nil, err
	}
	a.Replicas = replicaops.NewClient(local, a.Cache)
	a.Recovery = recovery.NewCoordinator(local, a.Cache, a.Syncer, a.Updates, a.Replicas)
	a.Status = clusterstatus.NewCollector(local, a.Cache)
	a.controllers = controller.NewRunner(local, a.Cache, a.Syncer, a.Replicas, config.HealDelay)
	replicaops.Serve(local, a.Cache, a.Syncer)
	observation.ReportProcedure.Serve(local.Endpoint, a.handleReport)
	a.Syncer.Serve(a.Member.AnswerAsNonMember)
	a.registerMetrics(config.Registerer)
	return a, nil
}

// NodeID returns the local node's ID, or zero until it is a member of a cluster.
func (a *Agent) NodeID() topology.NodeID { return a.Local.NodeID() }

// Map returns the cached map, or nil until the node is a member of a cluster.
func (a *Agent) Map() *clustermap.Map { return a.Cache.Map() }

// Format returns the node's copy of Map.FormatVersion, for code that has no Map.
func (a *Agent) Format() *topology.ClusterFormat { return a.Local.Transport.Format() }

// ListLeaderlessShards returns the active shards that had no leader in the last observation of this node's controller, if it runs one.
func (a *Agent) ListLeaderlessShards() []topology.ShardID {
	observed := a.controllers.LatestObservation()
	if observed == nil {
		return nil
	}
	hasLeader := func(shard topology.ShardID) bool { return observed.FindLeader(shard) != nil }
	return slices.DeleteFunc(sharding.ListShards(observed.Map.CountActiveShards()), hasLeader)
}

// Attach connects the node's replicas to the agent.
func (a *Agent) Attach(replicas *engine.Engine) {
	a.Cache.Subscribe(func(current *clustermap.Map) {
		replicas.SetShards(current.Placement(), current.FoundingReplicas(a.NodeID()), current.ListPendingShards(), current.FindFirstTerm())
	})
	a.Local.SetEngine(replicas)
}

// Run keeps the map current, and runs the controller whenever this node leads the
// metadata group. It returns nil when ctx ends, and an error if the node must stop.
func (a *Agent) Run(ctx context.Context) error {
	defer a.Cache.AwaitSavedMap(context.WithoutCancel(ctx))
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	failure := make(chan error, 2)
	goroutines.Go(func() { failure <- a.Syncer.Run(ctx, a.controllers.IsActive) })
	goroutines.Go(func() { failure <- a.Member.RegisterLocation(ctx) })
	goroutines.Go(func() { a.controllers.Run(ctx) })
	select {
	case err := <-failure:
		return err
	case <-a.Cache.Removed():
		return a.Cache.CheckRemoved()
	}
}

// Records joins the parts that a service needs to keep its state in clustermap.Map.Records.
type Records struct {
	*mapsync.Cache
	*mapsync.Syncer
	*mapupdate.Client
}

// Records returns the node's access to the records of the map.
func (a *Agent) Records() Records { return Records{a.Cache, a.Syncer, a.Updates} }
