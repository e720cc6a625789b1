// Package membership gives a node its identity: it creates a cluster, joins one, or checks a stored identity after a restart.
package membership

import (
	"context"
	"fmt"
	mathrand "math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/localnode"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapupdate"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Defaults of a new cluster.
const (
	DefaultShardCount  = 120
	DefaultShardKey    = "turbine"
	DefaultLocalityKey = "farm"
)

// DefaultCreationDelay is the value of Config.CreationDelay in a server.
const DefaultCreationDelay = time.Second

// The mean time between two attempts to get an identity is at least minFormationInterval.
// It grows with the seed count, because every founder calls the first seed.
const (
	minFormationInterval     = 50 * time.Millisecond
	formationIntervalPerSeed = 3 * time.Millisecond
)

// Config holds the settings with which a node creates a cluster, or which it expects of an existing one.
type Config struct {
	// ShardCount and ShardKey must match the cluster's. Zero values accept any.
	ShardCount int
	ShardKey   string
	// LocalityKey must match too, unless it is nil. An empty value means that the shard key is hashed.
	LocalityKey *string
	// Origin must match the cluster's too. The zero value accepts any, except in a founding node.
	Origin Origin
	// CreationDelay is how long the members of an existing cluster have to contact its emptied seeds, before those create a new one.
	CreationDelay time.Duration
	// MemberRecordPath, unless empty, is a file on tmpfs in which the node records the cluster's other members.
	MemberRecordPath string
}

// Origin describes the backup from which a cluster is created.
type Origin struct {
	Backup  string            // Identifies the backup.
	Records map[string]string // The records of the first map.
	Term    topology.Term     // Of the restored entries.
	// HasCompleteOmissions and AddedShardCount are those of the backed-up cluster's Map.
	HasCompleteOmissions bool
	AddedShardCount      int
}

// Member gives the local node its identity in a cluster, and keeps its entry in the map current.
type Member struct {
	config  Config
	local   *localnode.Process
	cache   *mapsync.Cache
	syncer  *mapsync.Syncer
	updates *mapupdate.Client
	// waitReason says what Bootstrap waits for.
	waitReason atomic.Pointer[string]
	// hasCreatedDiskID means that this process has drawn the data directory's ID.
	hasCreatedDiskID bool
	// polled wakes joinThroughParent.
	polled chan struct{}

	// mutex guards the fields below, and orders the answers to formation polls with the adoption of an identity.
	mutex sync.Mutex
	// pollCount is the number of formation polls answered with "not a member".
	pollCount uint64
	// seedIndex is this node's index in the seeds, or zero until the coordinator has polled it.
	seedIndex int
	// memberAddress is the value of mapsync.HandshakeReply.MemberAddress.
	memberAddress string
	// awaited lists the members of this node's former cluster that must answer before a new one is created.
	awaited memberRecord
}

// Open loads the data directory's identity into cache, if it has one, and serves the joins of other nodes.
func Open(config Config, local *localnode.Process, cache *mapsync.Cache, syncer *mapsync.Syncer, updates *mapupdate.Client) (*Member, error) {
	m := &Member{config: config, local: local, cache: cache, syncer: syncer, updates: updates, polled: make(chan struct{}, 1)}
	if err := cache.Load(m.checkSettings); err != nil {
		return nil, err
	}
	if err := m.loadDiskID(); err != nil {
		return nil, err
	}
	if err := m.loadMemberRecord(); err != nil {
		return nil, err
	}
	joinProcedure.Serve(local.Endpoint, m.handleJoin)
	return m, nil
}

// Bootstrap returns once the node is a member of a cluster. A node without an
// identity takes the one that its name has in the seeds' cluster, joins that
// cluster, or takes part in creating it.
func (m *Member) Bootstrap(ctx context.Context) error {
	if m.cache.Map() != nil {
		return m.checkStoredIdentity(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	go m.pollFormerMembers(ctx)
	results := make(chan error, 2)
	goroutines.Go(func() { results <- m.formOrJoin(ctx) })
	goroutines.Go(func() { results <- m.joinThroughParent(ctx) })
	return <-results
}

// formOrJoin repeats formation.attempt until the node has an identity, or is refused.
func (m *Member) formOrJoin(ctx context.Context) error {
	f := &formation{member: m, answers: make([]*mapsync.HandshakeReply, len(m.local.Seeds))}
	interval := minFormationInterval + formationIntervalPerSeed*time.Duration(len(m.local.Seeds))
	var nextLogTime time.Time
	for {
		err := f.attempt(ctx)
		if err == nil || rpc.IsRefusal(err) {
			return err
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		reason := "waiting to form or join a cluster: " + err.Error()
		m.SetWaitReason(reason)
		if time.Now().After(nextLogTime) {
			m.local.Logger.Info(reason)
			nextLogTime = time.Now().Add(10 * time.Second)
		}
		meanDelay := interval
		if count := f.countUnansweredSeeds(); count > 0 {
			meanDelay = minFormationInterval + formationIntervalPerSeed*time.Duration(count)
		}
		isRunning := rpc.Sleep(ctx, meanDelay/2+mathrand.N(meanDelay))
		if !isRunning {
			return ctx.Err()
		}
		// Any number of nodes may be waiting to join through a few seeds.
		interval = max(interval, min(interval*11/10, time.Second))
	}
}

// WaitReason says what Bootstrap waits for.
func (m *Member) WaitReason() string {
	if reason := m.waitReason.Load(); reason != nil {
		return *reason
	}
	return rpc.ErrStarting.Error()
}

// SetWaitReason replaces the result of WaitReason, for work between Bootstrap and Attach.
func (m *Member) SetWaitReason(reason string) { m.waitReason.Store(&reason) }

func (m *Member) checkSettings(clusterMap *clustermap.Map) error {
	// The map does not record the shard counts between its first and its present one, and a flag that was once valid must stay valid.
	if count := m.config.ShardCount; count != 0 && (count < clusterMap.Layout().ShardCount || count > clusterMap.ShardCount) {
		return rpc.Refusef("--shards is %d, but cluster %s was created with %d", count, clusterMap.ClusterID, clusterMap.Layout().ShardCount)
	}
	if key := m.config.ShardKey; key != "" && key != clusterMap.ShardKey {
		return rpc.Refusef("--shard-key is %q, but cluster %s was created with %q", key, clusterMap.ClusterID, clusterMap.ShardKey)
	}
	if key := m.config.LocalityKey; key != nil && *key != clusterMap.LocalityKey {
		return rpc.Refusef("--locality-key is %q, but cluster %s was created with %q", *key, clusterMap.ClusterID, clusterMap.LocalityKey)
	}
	if backup := m.config.Origin.Backup; backup != "" && backup != clusterMap.RestoredBackup {
		remedy := ""
		if name, _, _ := strings.Cut(clusterMap.RestoredBackup, "/"); name != "" {
			remedy = "; to continue that cluster's restore, give its backup with --backup " + name
		}
		return rpc.Refusef("cluster %s exists and was not created from backup %s; a restore needs new nodes with empty data directories%s",
			clusterMap.ClusterID, backup, remedy)
	}
	return nil
}

// Adopt durably takes the identity that this node's name has in Map.
func (m *Member) Adopt(clusterMap *clustermap.Map) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.adoptLocked(clusterMap)
}

func (m *Member) adoptLocked(clusterMap *clustermap.Map) error {
	if current := m.cache.Map(); current != nil {
		return rpc.Refusef("this node is already a member of cluster %s", current.ClusterID)
	}
	node := clusterMap.FindNode(m.local.Self.Name)
	if node == nil {
		return fmt.Errorf("no seed answered as node %q", m.local.Self.Name)
	}
	// A failed write may have left the file in place, so this process must not go on answering that it is not a member.
	if err := m.cache.Adopt(node.ID, clusterMap); err != nil {
		return rpc.Refusef("saving the node's identity: %v", err)
	}
	m.local.Logger.Info("became a member", "cluster", clusterMap.ClusterID, "node_id", node.ID, "node_count", len(clusterMap.Nodes))
	return nil
}
