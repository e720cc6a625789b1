// Package localnode describes the running node to every package of the control plane: its flags, its endpoint and its replicas.
package localnode

import (
	"log/slog"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/engine"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// Process describes the running node. Its exported fields do not change once it serves calls.
type Process struct {
	Self  clustermap.Node // Name, advertised addresses, zone and host.
	Seeds []string        // Peer addresses of the founding nodes, sorted and distinct.
	// ProcessID is random, and tells this process from any other that runs under the node's name.
	ProcessID string
	FS        vfs.FS
	Directory string
	Transport *transport.Transport
	Endpoint  *rpc.Endpoint
	Logger    *slog.Logger

	engine atomic.Pointer[engine.Engine]
}

// NodeID returns the local node's ID, or zero until it is a member of a cluster.
func (p *Process) NodeID() topology.NodeID { return p.Endpoint.NodeID() }

// Engine returns the node's replicas, or nil until they are open.
func (p *Process) Engine() *engine.Engine { return p.engine.Load() }

// SetEngine sets the result of Engine.
func (p *Process) SetEngine(replicas *engine.Engine) { p.engine.Store(replicas) }

func (p *Process) HashSeeds() uint64 { return xxh3.HashString(strings.Join(p.Seeds, ",")) }

func (p *Process) FindReplicaStatus(shard topology.ShardID) (replica.Status, bool) {
	return p.Engine().FindStatus(shard)
}
