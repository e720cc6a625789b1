package metadata

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/engine"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// Defaults of a new cluster.
const (
	DefaultShardCount  = 120
	DefaultShardKey    = "turbine"
	DefaultLocalityKey = "farm"
)

// ErrRemoved reports that the node is no longer a member of its cluster.
var ErrRemoved = errors.New("this node was removed from the cluster; start it on an empty data directory to join again")

// removedFileName marks the data directory of a node that has learned of its removal.
const removedFileName = "removed"

var errStarting = errors.New("node is starting")

// Config configures an Agent.
type Config struct {
	Self  Node     // Name, advertised addresses, zone and host.
	Seeds []string // Peer addresses of the founding nodes.
	// ShardCount and ShardKey must match the cluster's. Zero values accept any.
	ShardCount int
	ShardKey   string
	// LocalityKey must match too, unless it is nil. An empty value means that the shard key is hashed.
	LocalityKey *string
	// Origin must match the cluster's too. The zero value accepts any, except in a founding node.
	Origin Origin
	// CreationDelay is how long the members of an existing cluster have to greet its emptied seeds, before those create a new one.
	CreationDelay time.Duration
	// HealDelay is how long a node is unreachable before its replicas are rebuilt.
	HealDelay  time.Duration
	FS         vfs.FS
	Directory  string
	Transport  *transport.Transport
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// Origin describes the backup from which a cluster is created.
type Origin struct {
	Backup  string            // Identifies the backup.
	Records map[string]string // The records of the first map.
	Term    topology.Term     // Of the restored entries.
	// HasCompleteOmissions is that of the backed-up cluster's Map.
	HasCompleteOmissions bool
}

// Agent is one node's part of the cluster's control plane. Its lifecycle is
// NewAgent, Bootstrap, Attach, Run.
type Agent struct {
	config Config
	// nonce identifies this process.
	nonce string

	nodeID     atomic.Uint32
	current    atomic.Pointer[Map]
	engine     atomic.Pointer[engine.Engine]
	controller atomic.Pointer[controller]
	// waitReason says what Bootstrap waits for.
	waitReason atomic.Pointer[string]
	removed    chan struct{}
	// stale is closed once the node is known to be on the stale side of a split.
	stale chan struct{}
	saver fileSaver
	// duplicateFound wakes reclaimAddress.
	duplicateFound chan struct{}
	// newerMapAnnounced wakes fetchNewerMaps.
	newerMapAnnounced chan announcedMap
	// greetingDeadline ends the wait of a stored identity for nodes that have a newer map.
	greetingDeadline time.Time
	// reservedEpoch is the greatest with which an operator has tried to recover the metadata group.
	reservedEpoch atomic.Uint32
	announcedMap  atomic.Pointer[announcedMap]

	// mutex serializes changes of the identity, the map and the peer addresses.
	mutex sync.Mutex
	// pollCount is the number of formation polls answered with "not a member".
	pollCount uint64
	// memberAddress is the value of helloReply.MemberAddress.
	memberAddress string
	// announced holds the peer addresses that nodes have announced and the map lacks so far.
	announced map[topology.NodeID]string
	// movedAddresses holds the helloReply.MovedAddresses that announceAddress has not tried yet.
	movedAddresses map[string]bool
	subscribers    []func(*Map)
	// removalReason is set once removed is closed.
	removalReason error
	// staleNodes is keyed by peer address. presentAncestry and staleReason are set once stale is closed.
	staleNodes      map[string]staleNode
	presentAncestry ancestry
	staleReason     error

	// replicaMutex makes checking the map atomic with creating or dropping a replica.
	replicaMutex     sync.Mutex
	observationCache observationCache
	controllerHealth controllerHealth
	isDirectoryFull  atomic.Pointer[func(topology.Term) bool]

	getRetentionProblem atomic.Pointer[func() RetentionProblem]

	registrations []func()
	// isInitialized is set once NewAgent has set all fields. Peers reach checkPeer before that.
	isInitialized atomic.Bool

	helloProcedure   *procedure[helloRequest, helloReply]
	joinProcedure    *procedure[joinRequest, []byte]
	pushProcedure    *procedure[pushRequest, struct{}]
	reportProcedure  *procedure[struct{}, *nodeReport]
	updateProcedure  *procedure[updateRequest, updateReply]
	refreshProcedure *procedure[uint64, []byte]
	reserveProcedure *procedure[uint32, struct{}]
	replicaProcedure *procedure[replicaRequest, replicaReply]
}

// NewAgent loads the data directory's identity, if it has one, and serves peers' calls.
func NewAgent(config Config) (*Agent, error) {
	config.Seeds = slices.Compact(slices.Sorted(slices.Values(config.Seeds)))
	a := &Agent{
		config: config, nonce: rand.Text(), removed: make(chan struct{}), stale: make(chan struct{}),
		duplicateFound: make(chan struct{}, 1), newerMapAnnounced: make(chan announcedMap, 1), movedAddresses: map[string]bool{},
		announced: map[topology.NodeID]string{}, staleNodes: map[string]staleNode{},
		saver: fileSaver{fileSystem: config.FS, directory: config.Directory, logger: config.Logger, unsaved: map[string][]byte{}},
	}
	err := cmp.Or(checkMarkerFile(config.FS, config.Directory, staleFileName, ErrStale), checkMarkerFile(config.FS, config.Directory, removedFileName, ErrRemoved),
		checkMarkerFile(config.FS, config.Directory, givenUpFileName, errGivenUp))
	if err != nil {
		return nil, err
	}
	stored, err := loadIdentity(config.FS, config.Directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return nil, err
	default:
		if name := stored.clusterMap.Node(stored.node).Name; name != config.Self.Name {
			return nil, fmt.Errorf("data directory %s belongs to node %q of cluster %s, not to node %q",
				config.Directory, name, stored.clusterMap.ClusterID, config.Self.Name)
		}
		if err := a.checkSettings(stored.clusterMap); err != nil {
			return nil, fmt.Errorf("data directory %s: %w", config.Directory, err)
		}
		a.setIdentityLocked(stored)
		a.greetingDeadline = time.Now().Add(greetingTimeout)
	}
	if err := a.loadDiskID(); err != nil {
		return nil, err
	}
	open := config.Transport.HandleOpen
	member := config.Transport.Handle
	a.helloProcedure = newProcedure(a, open, "/cluster/v1/hello", a.handleHello)
	a.joinProcedure = newProcedure(a, open, "/cluster/v1/join", a.handleJoin)
	a.pushProcedure = newProcedure(a, member, "/cluster/v1/push", a.handlePush)
	a.reportProcedure = newProcedure(a, member, "/cluster/v1/report", a.handleReport)
	a.updateProcedure = newProcedure(a, member, "/cluster/v1/update", a.handleUpdate)
	a.refreshProcedure = newProcedure(a, member, "/cluster/v1/refresh", a.handleRefresh)
	a.reserveProcedure = newProcedure(a, member, "/cluster/v1/reserve", a.handleReserve)
	a.replicaProcedure = newProcedure(a, member, "/cluster/v1/replica", a.handleReplica)
	for _, register := range a.registrations {
		register()
	}
	a.isInitialized.Store(true)
	a.registerMetrics(config.Registerer)
	return a, nil
}

// NodeID returns the local node's ID, or zero until it is a member of a cluster.
func (a *Agent) NodeID() topology.NodeID { return topology.NodeID(a.nodeID.Load()) }

// Map returns the newest known map, or nil until the node is a member of a cluster.
func (a *Agent) Map() *Map { return a.current.Load() }

// WaitReason says what Bootstrap waits for.
func (a *Agent) WaitReason() string {
	if reason := a.waitReason.Load(); reason != nil {
		return *reason
	}
	return errStarting.Error()
}

// SetWaitReason replaces the result of WaitReason, for work between Bootstrap and Attach.
func (a *Agent) SetWaitReason(reason string) { a.waitReason.Store(&reason) }

// Subscribe calls observe with the current map, if any, and then with each newer
// one, in order. observe must not block or update the map.
func (a *Agent) Subscribe(observe func(*Map)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.subscribers = append(a.subscribers, observe)
	if current := a.Map(); current != nil {
		observe(current)
	}
}

// Attach connects the node's replicas to the agent.
func (a *Agent) Attach(replicas *engine.Engine) {
	a.Subscribe(func(current *Map) { replicas.SetPlacement(current.Placement()) })
	a.engine.Store(replicas)
}

// Run keeps the map current, and runs the controller whenever this node leads the
// metadata group. It returns nil when ctx ends, and an error if the node must stop.
func (a *Agent) Run(ctx context.Context) error {
	defer a.awaitSavedMap(context.WithoutCancel(ctx))
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	failure := make(chan error, 2)
	goroutines.Go(func() { failure <- a.runGossip(ctx) })
	goroutines.Go(func() { a.runGreetings(ctx) })
	goroutines.Go(func() { a.fetchNewerMaps(ctx) })
	goroutines.Go(func() { a.saver.retryFailedSaves(ctx) })
	goroutines.Go(func() { failure <- a.registerLocation(ctx) })
	goroutines.Go(func() { a.reclaimAddress(ctx) })
	goroutines.Go(func() { a.runControllers(ctx) })
	goroutines.Go(func() { a.stopWhenStale(ctx) })
	select {
	case err := <-failure:
		return err
	case <-a.removed:
		return a.removalReason
	}
}

func (a *Agent) checkSettings(clusterMap *Map) error {
	if count := a.config.ShardCount; count != 0 && count != clusterMap.ShardCount {
		return refusef("--shards is %d, but cluster %s was created with %d", count, clusterMap.ClusterID, clusterMap.ShardCount)
	}
	if key := a.config.ShardKey; key != "" && key != clusterMap.ShardKey {
		return refusef("--shard-key is %q, but cluster %s was created with %q", key, clusterMap.ClusterID, clusterMap.ShardKey)
	}
	if key := a.config.LocalityKey; key != nil && *key != clusterMap.LocalityKey {
		return refusef("--locality-key is %q, but cluster %s was created with %q", *key, clusterMap.ClusterID, clusterMap.LocalityKey)
	}
	if backup := a.config.Origin.Backup; backup != "" && backup != clusterMap.RestoredBackup {
		remedy := ""
		if name, _, _ := strings.Cut(clusterMap.RestoredBackup, "/"); name != "" {
			remedy = "; to continue that cluster's restore, give its backup with --backup " + name
		}
		return refusef("cluster %s exists and was not created from backup %s; a restore needs new nodes with empty data directories%s",
			clusterMap.ClusterID, backup, remedy)
	}
	return nil
}

func (a *Agent) setIdentityLocked(self identity) {
	a.config.Transport.SetIdentity(self.clusterMap.ClusterID, self.node)
	a.nodeID.Store(uint32(self.node))
	a.publishLocked(self.clusterMap)
}

func (a *Agent) publishLocked(next *Map) {
	previous := a.Map()
	for _, node := range next.Nodes {
		if previous != nil {
			if known := previous.Node(node.ID); known != nil && known.PeerAddress == node.PeerAddress {
				continue
			}
		}
		delete(a.announced, node.ID)
		a.config.Transport.SetAddress(node.ID, node.PeerAddress)
	}
	a.config.Transport.RaiseFormat(next.FormatVersion)
	a.current.Store(next)
	a.config.Transport.SetPeerCheck(transport.Caller{Address: a.config.Self.PeerAddress, MapID: next.formatID()}, a.checkPeer)
	for _, observe := range a.subscribers {
		observe(next)
	}
}

// install publishes a committed map if it is newer than the current one, and saves it in the background.
func (a *Agent) install(next *Map) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	current := a.Map()
	if a.removalReason != nil || next.ClusterID != current.ClusterID {
		return
	}
	isSameSide := a.compareAncestryLocked(next.describeAncestry())
	if !isSameSide || next.Version <= current.Version {
		return
	}
	if markerFileName, err := next.checkMembership(current.Node(a.NodeID())); err != nil {
		a.removalReason = err
		a.saver.save(markerFileName, []byte(err.Error()+"\n"))
		close(a.removed)
		return
	}
	a.replaceMapLocked(next.withFormat(current.FormatVersion)) // The log's map may lack the raise of raiseUnsupportedFormat.
}

// replaceMapLocked publishes next, and saves it in the background.
func (a *Agent) replaceMapLocked(next *Map) {
	current := a.Map()
	// The files are only a cache: a node that restarts with an older map fetches the newer one.
	encoded := identity{a.NodeID(), next}.encode()
	a.saver.save(mapFileName, encoded)
	isFormatRaised := next.FormatVersion > current.FormatVersion
	// An earlier release then finds no copy that it can read, and leaves the replicas alone.
	// Damage to one copy must not bring back earlier tokens either.
	if isFormatRaised || !maps.Equal(next.Records, current.Records) {
		a.saver.save(identityFileName, encoded)
	}
	if isFormatRaised {
		a.config.Logger.Info("the cluster's format version was raised", "format_version", next.FormatVersion)
	}
	a.publishLocked(next)
}

// awaitSavedMap returns once the current map is on disk, unless the disk fails or stalls.
func (a *Agent) awaitSavedMap(ctx context.Context) {
	_ = a.saver.flush(ctx) // The saver logs a failure, and the status shows a stall.
}

func (a *Agent) installEncoded(encoded []byte) error {
	next, err := decodeMap(encoded)
	if err == nil {
		a.install(next)
	}
	return err
}

// scaleInterval returns perNode times the node count, but at least minimum. Work
// that involves every node thus has a constant rate in a cluster of any size.
func (m *Map) scaleInterval(minimum, perNode time.Duration) time.Duration {
	return max(minimum, perNode*time.Duration(len(m.Nodes)))
}
