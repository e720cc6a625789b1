package metadata

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// gossipInterval is the mean time between a node's exchanges with one random peer.
	gossipInterval = 5 * time.Second
	// pushFanOut is the number of children of a node in the tree that distributes a map.
	pushFanOut = 8
	// seedSampleSize is the number of seeds that a starting node compares its identity with.
	seedSampleSize = 5
)

// helloRequest opens an exchange between two processes, members or not.
type helloRequest struct {
	// IsPoll marks the coordinator's question whether the callee is a member.
	IsPoll bool `json:"is_poll,omitempty"`
	// ExpectsMap asks for the callee's map if it is newer than MapVersion.
	ExpectsMap bool `json:"expects_map,omitempty"`
	// The remaining fields describe a caller that is a member.
	ClusterID   string          `json:"cluster_id,omitempty"`
	MapVersion  uint64          `json:"map_version,omitempty"`
	NodeID      topology.NodeID `json:"node_id,omitempty"`
	PeerAddress string          `json:"peer_address,omitempty"`
	Name        string          `json:"name,omitempty"`
	Ancestry    ancestry        `json:"ancestry,omitzero"`
	IsStale     bool            `json:"is_stale,omitempty"`
	SeedsHash   uint64          `json:"seeds_hash,omitempty"`
}

type helloReply struct {
	Nonce string `json:"nonce"`
	Node  Node   `json:"node"`
	// SupportedFormat is the node's topology.NewestFormat.
	SupportedFormat topology.FormatVersion `json:"supported_format,omitempty"`
	// A node that is not a member reports its flags.
	SeedsHash   uint64  `json:"seeds_hash,omitempty"`
	ShardCount  int     `json:"shard_count,omitempty"`
	ShardKey    string  `json:"shard_key,omitempty"`
	LocalityKey *string `json:"locality_key,omitempty"`
	Backup      string  `json:"backup,omitempty"`
	// MemberAddress is that of a member of a cluster with the same seeds, which has greeted this node.
	MemberAddress string `json:"member_address,omitempty"`
	// A member reports its cluster.
	ClusterID string   `json:"cluster_id,omitempty"`
	Map       []byte   `json:"map,omitempty"`
	Ancestry  ancestry `json:"ancestry,omitzero"`
	IsStale   bool     `json:"is_stale,omitempty"`
	// MovedAddresses have been announced to the callee, and its map lacks them so far. Only a caller that has moved gets them.
	MovedAddresses []string `json:"moved_addresses,omitempty"`
	// NeedsTimelines asks the caller to repeat the request with an ancestry that is not abbreviated.
	NeedsTimelines bool `json:"needs_timelines,omitempty"`
}

func (a *Agent) handleHello(_ context.Context, request helloRequest) (helloReply, error) {
	reply := helloReply{Nonce: a.nonce, Node: a.config.Self, SupportedFormat: topology.NewestFormat}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	current := a.Map()
	if current == nil {
		if request.IsPoll {
			a.pollCount++
		}
		reply.SeedsHash = a.hashSeeds()
		// A restore is meant to replace the earlier cluster.
		if request.ClusterID != "" && !request.IsStale && request.SeedsHash == reply.SeedsHash && a.config.Origin.Backup == "" {
			a.memberAddress = request.PeerAddress
		}
		reply.MemberAddress = a.memberAddress
		reply.ShardCount = a.config.ShardCount
		reply.ShardKey = a.config.ShardKey
		reply.LocalityKey = a.config.LocalityKey
		reply.Backup = a.config.Origin.Backup
		return reply, nil
	}
	reply.ClusterID = current.ClusterID
	reply.Node.ID = a.NodeID()
	if request.ClusterID == "" && request.Name == a.config.Self.Name {
		notify(a.duplicateFound)
	}
	isSameSide := request.ClusterID == "" && a.CheckStale() == nil
	if request.ClusterID == current.ClusterID {
		callerAncestry, isComplete := request.Ancestry.complete(current.describeAncestry())
		if !isComplete {
			reply.NeedsTimelines = true
			return reply, nil
		}
		caller := Node{ID: request.NodeID, Name: request.Name, PeerAddress: request.PeerAddress}
		isSameSide = a.meetPeerLocked(caller, callerAncestry, request.IsStale)
		if known := a.announcedMap.Load(); isSameSide && (known == nil || request.MapVersion >= known.version) {
			a.announcedMap.Store(&announcedMap{request.MapVersion, request.PeerAddress})
		}
		if isSameSide && request.MapVersion > current.Version {
			select {
			case a.newerMapAnnounced <- announcedMap{request.MapVersion, request.PeerAddress}:
			default: // The caller greets this node again.
			}
		}
		if _, hasMoved := a.announced[request.NodeID]; hasMoved && isSameSide {
			reply.MovedAddresses = slices.Collect(maps.Values(a.announced))
		}
		reply.Ancestry = a.describeAncestryLocked()
		if own := current.describeAncestry(); own.isTiedWith(callerAncestry) { // The caller must stop too.
			reply.Ancestry = own
		}
		abbreviated := reply.Ancestry.abbreviate()
		_, canCallerComplete := abbreviated.complete(callerAncestry)
		if canCallerComplete {
			reply.Ancestry = abbreviated
		}
	}
	reply.IsStale = a.CheckStale() != nil
	if request.ExpectsMap && isSameSide && request.MapVersion < current.Version {
		reply.Map = current.encoded
	}
	return reply, nil
}

// learnAddressLocked uses a peer's own word for its address, so that an address
// change works while the metadata group is down, or has itself moved.
func (a *Agent) learnAddressLocked(peer Node) {
	node := a.Map().Node(peer.ID)
	if node == nil || peer.Name != "" && peer.Name != node.Name { // After a forced recovery, the ID may belong to another node.
		return
	}
	if peer.PeerAddress != "" && peer.PeerAddress != a.findAddressLocked(node) {
		a.announced[peer.ID] = peer.PeerAddress
		a.config.Transport.SetAddress(peer.ID, peer.PeerAddress)
	}
}

func (a *Agent) findAddressLocked(node *Node) string {
	if address, found := a.announced[node.ID]; found {
		return address
	}
	return node.PeerAddress
}

// findAddresses returns the peer addresses of the known nodes among ids, without the local node.
func (a *Agent) findAddresses(ids ...topology.NodeID) []string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var addresses []string
	for _, id := range ids {
		if node := a.Map().Node(id); node != nil && id != a.NodeID() {
			addresses = append(addresses, a.findAddressLocked(node))
		}
	}
	return addresses
}

// exchangeHello trades addresses with the process at address, and installs its
// map if that is newer. It returns that process's cluster ID, or "" if it is not a
// member, is this process, does not answer, is on the other side of a split, or does not support the cluster's format.
func (a *Agent) exchangeHello(ctx context.Context, address string) string {
	a.mutex.Lock()
	current := a.Map()
	ownAncestry := a.describeAncestryLocked()
	request := helloRequest{
		ExpectsMap: true, ClusterID: current.ClusterID, MapVersion: current.Version, NodeID: a.NodeID(), PeerAddress: a.config.Self.PeerAddress,
		Name: a.config.Self.Name, Ancestry: ownAncestry.abbreviate(), IsStale: a.CheckStale() != nil, SeedsHash: a.hashSeeds(),
	}
	a.mutex.Unlock()
	reply, err := a.helloProcedure.callAddress(ctx, address, callTimeout, request)
	if reply.NeedsTimelines {
		request.Ancestry = ownAncestry
		reply, err = a.helloProcedure.callAddress(ctx, address, callTimeout, request)
	}
	if err != nil || reply.Nonce == a.nonce {
		return ""
	}
	if reply.ClusterID != current.ClusterID {
		return reply.ClusterID
	}
	if reply.Map != nil {
		err := a.installEncoded(reply.Map)
		if err != nil {
			a.config.Logger.Warn("received an invalid cluster map", "address", address, "error", err)
		}
	}
	peerAncestry, _ := reply.Ancestry.complete(ownAncestry) // The callee abbreviates only what this node has.
	// A callee that runs on in a tie has seen only its own side.
	if own := current.describeAncestry(); !reply.IsStale && own.isTiedWith(peerAncestry) {
		request.Ancestry = own
		_, _ = a.helloProcedure.callAddress(ctx, address, callTimeout, request) // The next hello repeats it.
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isSameSide := a.meetPeerLocked(reply.Node, peerAncestry, reply.IsStale)
	if !isSameSide || reply.SupportedFormat < current.FormatVersion {
		return ""
	}
	for _, moved := range reply.MovedAddresses {
		a.movedAddresses[moved] = true
	}
	return reply.ClusterID
}

func (a *Agent) exchangeHellos(ctx context.Context, addresses []string) {
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	forEachConcurrently(addresses, func(_ int, address string) { a.exchangeHello(ctx, address) })
}

// checkStoredIdentity refuses a data directory of another cluster, of a removed
// node, or of a node that is running elsewhere. It does not wait for peers that are down.
func (a *Agent) checkStoredIdentity(ctx context.Context) error {
	a.fetchMapAnonymously(ctx) // The stored map may lack this node's replacement or removal.
	if err := a.raiseUnsupportedFormat(ctx); err != nil {
		return err
	}
	err := a.checkNameIsFree(ctx, a.Map())
	if err != nil {
		return err
	}
	_, err = a.compareWithSeeds(ctx)
	if err != nil {
		return err
	}
	a.awaitSavedMap(ctx)
	select {
	case <-a.removed:
		return fmt.Errorf("data directory %s: %w", a.config.Directory, a.removalReason)
	default:
		return a.CheckStale()
	}
}

// compareWithSeeds reports whether a seed is in this node's cluster, and refuses
// if instead a majority of the sampled seeds are in another.
func (a *Agent) compareWithSeeds(ctx context.Context) (isConfirmed bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sample := sampleAddresses(a.config.Seeds)
	clusterIDs := make(chan string, len(sample))
	for _, seed := range sample {
		go func() { clusterIDs <- a.exchangeHello(ctx, seed) }()
	}
	counts := map[string]int{}
	for range sample {
		clusterID := <-clusterIDs
		if clusterID == a.Map().ClusterID {
			return true, nil
		}
		counts[clusterID]++
		if clusterID != "" && counts[clusterID] > len(sample)/2 {
			err = refusef("data directory %s belongs to cluster %s, but the seeds are members of cluster %s",
				a.config.Directory, a.Map().ClusterID, clusterID)
		}
	}
	return false, err
}

// runGossip announces this node to the nodes that share a group with it, and then
// exchanges hellos with random peers. That delivers maps that a push has missed.
func (a *Agent) runGossip(ctx context.Context) error {
	var neighbors []topology.NodeID
	current := a.Map()
	for _, group := range current.Groups {
		if group.replicaOn(a.NodeID()) != 0 {
			neighbors = append(neighbors, current.ShardNodes(group.Shard)...)
		}
	}
	a.exchangeHellos(ctx, a.findAddresses(neighbors...))
	isConfirmed := false
	for sleep(ctx, gossipInterval/2+rand.N(gossipInterval)) {
		if !isConfirmed {
			var err error
			isConfirmed, err = a.compareWithSeeds(ctx)
			if err != nil {
				return err
			}
		}
		if a.controller.Load() != nil {
			a.greetFormerSeed(ctx)
		}
		nodes := a.Map().Nodes
		a.exchangeHellos(ctx, a.findAddresses(nodes[rand.N(len(nodes))].ID))
	}
	return nil
}

// registerLocation keeps this node's addresses, zone and host in the map. It goes on after a match, which may
// come from the outdated map of an old disk. It refuses if another process runs as this node at the map's address.
func (a *Agent) registerLocation(ctx context.Context) error {
	for ctx.Err() == nil {
		current := a.Map()
		known := *current.Node(a.NodeID())
		expected := known.withLocation(a.config.Self)
		if known == expected {
			sleep(ctx, gossipInterval)
			continue
		}
		if known.PeerAddress != expected.PeerAddress {
			if err := a.checkNameIsFree(ctx, current); err != nil {
				return err
			}
			a.announceAddress(ctx)
		}
		attemptCtx, cancel := context.WithTimeout(ctx, callTimeout)
		err := a.requestUpdate(attemptCtx, updateRequest{Relocate: &expected})
		cancel()
		if err != nil {
			sleep(ctx, current.scaleInterval(100*time.Millisecond, 20*time.Millisecond))
		}
	}
	return nil
}

// announceAddress greets every node and seed, and then the addresses to which those say that others have moved.
// Two nodes that have both moved find each other only in that way while the metadata group is down.
func (a *Agent) announceAddress(ctx context.Context) {
	known := append(a.findAddresses(a.Map().listNodeIDs()...), a.config.Seeds...)
	a.exchangeHellos(ctx, known)
	a.mutex.Lock()
	for _, address := range append(known, a.config.Self.PeerAddress) {
		delete(a.movedAddresses, address)
	}
	moved := slices.Collect(maps.Keys(a.movedAddresses))
	clear(a.movedAddresses)
	a.mutex.Unlock()
	a.exchangeHellos(ctx, moved)
}

func (m *Map) listNodeIDs() []topology.NodeID {
	ids := make([]topology.NodeID, len(m.Nodes))
	for index, node := range m.Nodes {
		ids[index] = node.ID
	}
	return ids
}

// pushRequest carries a committed map, and the nodes to which the callee passes it on.
type pushRequest struct {
	Map        []byte            `json:"map"`
	Recipients []topology.NodeID `json:"recipients,omitempty"`
	// MustSave delays the reply until the map is on the callee's disk.
	MustSave bool `json:"must_save,omitempty"`
}

func (a *Agent) handlePush(ctx context.Context, request pushRequest) (struct{}, error) {
	if a.Map() == nil {
		return struct{}{}, errStarting
	}
	err := a.installEncoded(request.Map)
	if err == nil && len(request.Recipients) > 0 {
		go a.pushMap(context.WithoutCancel(ctx), request.Map, request.Recipients)
	}
	if err == nil && request.MustSave {
		err = a.saver.flush(ctx)
	}
	return struct{}{}, err
}

// pushMap distributes a map through a tree, so that no node sends more than
// pushFanOut copies. The next node of a subtree replaces a root that does not answer.
func (a *Agent) pushMap(ctx context.Context, encoded []byte, recipients []topology.NodeID) {
	subtrees := slices.Collect(slices.Chunk(recipients, max(1, (len(recipients)+pushFanOut-1)/pushFanOut)))
	forEachConcurrently(subtrees, func(_ int, subtree []topology.NodeID) {
		for index, root := range subtree {
			_, err := a.pushProcedure.call(ctx, root, callTimeout, pushRequest{Map: encoded, Recipients: subtree[index+1:]})
			if err == nil {
				return
			}
		}
	})
}
