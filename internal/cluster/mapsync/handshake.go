package mapsync

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// HandshakeProcedure is the handshake: two processes compare their clusters, maps and addresses.
var HandshakeProcedure = rpc.Procedure[HandshakeRequest, HandshakeReply]{Path: "/cluster/v1/hello", IsOpen: true}

// HandshakeRequest opens an exchange between two processes, members or not.
type HandshakeRequest struct {
	// IsPoll marks the coordinator's question whether the callee is a member.
	IsPoll bool `json:"is_poll,omitempty"`
	// SeedIndex, in such a poll, is the callee's index in the sorted seeds. It needs no format version, since a callee may ignore it.
	SeedIndex int `json:"seed_index,omitempty"`
	// ExpectsMap asks for the callee's map if it is newer than MapVersion.
	ExpectsMap bool `json:"expects_map,omitempty"`
	// The remaining fields describe a caller that is a member.
	ClusterID   string              `json:"cluster_id,omitempty"`
	MapVersion  uint64              `json:"map_version,omitempty"`
	NodeID      topology.NodeID     `json:"node_id,omitempty"`
	PeerAddress string              `json:"peer_address,omitempty"`
	Name        string              `json:"name,omitempty"`
	Ancestry    clustermap.Ancestry `json:"ancestry,omitzero"`
	IsStale     bool                `json:"is_stale,omitempty"`
	SeedsHash   uint64              `json:"seeds_hash,omitempty"`
}

// HandshakeReply describes the callee of a handshake.
type HandshakeReply struct {
	Nonce string          `json:"nonce"`
	Node  clustermap.Node `json:"node"`
	// SupportedFormat is the node's topology.NewestFormat.
	SupportedFormat topology.FormatVersion `json:"supported_format,omitempty"`
	// A node that is not a member reports its flags.
	SeedsHash   uint64  `json:"seeds_hash,omitempty"`
	ShardCount  int     `json:"shard_count,omitempty"`
	ShardKey    string  `json:"shard_key,omitempty"`
	LocalityKey *string `json:"locality_key,omitempty"`
	Backup      string  `json:"backup,omitempty"`
	// MemberAddress is that of a member of a cluster with the same seeds, which has contacted this node.
	MemberAddress string `json:"member_address,omitempty"`
	// CreationRefusal says which members of its former cluster the node awaits, before it takes part in creating a new one.
	CreationRefusal string `json:"creation_refusal,omitempty"`
	// A member reports its cluster.
	ClusterID string              `json:"cluster_id,omitempty"`
	Map       []byte              `json:"map,omitempty"`
	Ancestry  clustermap.Ancestry `json:"ancestry,omitzero"`
	IsStale   bool                `json:"is_stale,omitempty"`
	// MovedAddresses have been announced to the callee, and its map lacks them so far. Only a caller that has moved gets them.
	MovedAddresses []string `json:"moved_addresses,omitempty"`
	// NeedsTimelines asks the caller to repeat the request with an ancestry that is not abbreviated.
	NeedsTimelines bool `json:"needs_timelines,omitempty"`
}

func (s *Syncer) handleHandshake(_ context.Context, request HandshakeRequest) (HandshakeReply, error) {
	reply := HandshakeReply{Nonce: s.local.ProcessID, Node: s.local.Self, SupportedFormat: topology.NewestFormat}
	if s.answerAsNonMember(request, &reply) {
		return reply, nil
	}
	s.cache.mutex.Lock()
	defer s.cache.mutex.Unlock()
	current := s.cache.Map()
	reply.ClusterID = current.ClusterID
	reply.Node.ID = s.local.NodeID()
	if request.ClusterID == "" && request.Name == s.local.Self.Name {
		rpc.Notify(s.duplicateFound)
	}
	isSameSide := request.ClusterID == "" && s.cache.CheckStale() == nil
	if request.ClusterID == current.ClusterID {
		callerAncestry, isComplete := request.Ancestry.Complete(current.DescribeAncestry())
		if !isComplete {
			reply.NeedsTimelines = true
			return reply, nil
		}
		caller := clustermap.Node{ID: request.NodeID, Name: request.Name, PeerAddress: request.PeerAddress}
		isSameSide = s.cache.meetPeerLocked(caller, callerAncestry, request.IsStale)
		if known := s.announcedMap.Load(); isSameSide && (known == nil || request.MapVersion >= known.version) {
			s.announcedMap.Store(&announcedMap{request.MapVersion, request.PeerAddress})
		}
		if isSameSide && request.MapVersion > current.Version {
			select {
			case s.newerMapAnnounced <- announcedMap{request.MapVersion, request.PeerAddress}:
			default: // The caller repeats its announcement.
			}
		}
		if _, hasMoved := s.cache.announced[request.NodeID]; hasMoved && isSameSide {
			reply.MovedAddresses = slices.Collect(maps.Values(s.cache.announced))
		}
		reply.Ancestry = s.cache.describeAncestryLocked()
		if own := current.DescribeAncestry(); own.IsTiedWith(callerAncestry) { // The caller must stop too.
			reply.Ancestry = own
		}
		abbreviated := reply.Ancestry.Abbreviate()
		_, canCallerComplete := abbreviated.Complete(callerAncestry)
		if canCallerComplete {
			reply.Ancestry = abbreviated
		}
	}
	reply.IsStale = s.cache.CheckStale() != nil
	if request.ExpectsMap && isSameSide && request.MapVersion < current.Version {
		reply.Map = current.Encoded()
		if s.cache.isFormatProvisional && request.MapVersion > 0 { // A member must not take the raise for the cluster's.
			reply.Map = slices.Concat([]byte{byte(topology.MinimumFormat - 1)}, reply.Map[1:])
		}
	}
	return reply, nil
}

// ExchangeHandshake trades addresses with the process at address, and installs its
// map if that is newer. It returns that process's cluster ID, or "" if it is not a
// member, is this process, does not answer, is on the other side of a split, or does not support the cluster's format.
func (s *Syncer) ExchangeHandshake(ctx context.Context, address string) string {
	s.cache.mutex.Lock()
	current := s.cache.Map()
	ownAncestry := s.cache.describeAncestryLocked()
	request := HandshakeRequest{
		ExpectsMap: true, ClusterID: current.ClusterID, MapVersion: current.Version, NodeID: s.local.NodeID(), PeerAddress: s.local.Self.PeerAddress,
		Name: s.local.Self.Name, Ancestry: ownAncestry.Abbreviate(), IsStale: s.cache.CheckStale() != nil, SeedsHash: s.local.HashSeeds(),
	}
	s.cache.mutex.Unlock()
	reply, err := HandshakeProcedure.CallAddress(ctx, s.local.Endpoint, address, rpc.CallTimeout, request)
	if reply.NeedsTimelines {
		request.Ancestry = ownAncestry
		reply, err = HandshakeProcedure.CallAddress(ctx, s.local.Endpoint, address, rpc.CallTimeout, request)
	}
	if err != nil || reply.Nonce == s.local.ProcessID {
		return ""
	}
	if reply.ClusterID != current.ClusterID {
		return reply.ClusterID
	}
	if reply.Map != nil {
		err := s.cache.InstallEncoded(reply.Map)
		if err != nil {
			s.local.Logger.Warn("received an invalid cluster map", "address", address, "error", err)
		}
	}
	peerAncestry, _ := reply.Ancestry.Complete(ownAncestry) // The callee abbreviates only what this node has.
	// A callee that runs on in a tie has seen only its own side.
	if own := current.DescribeAncestry(); !reply.IsStale && own.IsTiedWith(peerAncestry) {
		request.Ancestry = own
		_, _ = HandshakeProcedure.CallAddress(ctx, s.local.Endpoint, address, rpc.CallTimeout, request) // The next handshake repeats it.
	}
	s.cache.mutex.Lock()
	defer s.cache.mutex.Unlock()
	isSameSide := s.cache.meetPeerLocked(reply.Node, peerAncestry, reply.IsStale)
	if !isSameSide || reply.SupportedFormat < current.FormatVersion {
		return ""
	}
	for _, moved := range reply.MovedAddresses {
		s.movedAddresses[moved] = true
	}
	return reply.ClusterID
}

func (s *Syncer) ExchangeHandshakes(ctx context.Context, addresses []string) {
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	rpc.ForEachConcurrently(addresses, func(_ int, address string) { s.ExchangeHandshake(ctx, address) })
}

// FetchMapAnonymously installs the map of the first seed or member that answers. Unlike ExchangeHandshake, it does not announce
// this process's address, which would displace a running node of the same name.
func (s *Syncer) FetchMapAnonymously(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current := s.cache.Map()
	addresses := append(sampleAddresses(s.local.Seeds), sampleAddresses(s.cache.FindAddresses(current.ListNodeIDs()...))...)
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	replies := make(chan HandshakeReply, len(addresses))
	for _, address := range addresses {
		go func() {
			reply, _ := HandshakeProcedure.CallAddress(ctx, s.local.Endpoint, address, rpc.CallTimeout, HandshakeRequest{ExpectsMap: true, MapVersion: current.Version})
			replies <- reply // It is empty after an error.
		}()
	}
	for range addresses {
		if reply := <-replies; reply.ClusterID == current.ClusterID && reply.Nonce != s.local.ProcessID && !reply.IsStale {
			if reply.Map != nil {
				_ = s.cache.InstallEncoded(reply.Map) // The next handshake reports an invalid map.
			}
			return
		}
	}
}

// seedSampleSize is the number of seeds that a starting node compares its identity with.
const seedSampleSize = 5

func sampleAddresses(addresses []string) (sample []string) {
	for _, index := range rand.Perm(len(addresses))[:min(len(addresses), seedSampleSize)] {
		sample = append(sample, addresses[index])
	}
	return sample
}

// CompareWithSeeds reports whether a seed is in this node's cluster, and refuses
// if instead a majority of the sampled seeds are in another.
func (s *Syncer) CompareWithSeeds(ctx context.Context) (isConfirmed bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sample := sampleAddresses(s.local.Seeds)
	clusterIDs := make(chan string, len(sample))
	for _, seed := range sample {
		go func() { clusterIDs <- s.ExchangeHandshake(ctx, seed) }()
	}
	counts := map[string]int{}
	for range sample {
		clusterID := <-clusterIDs
		if clusterID == s.cache.Map().ClusterID {
			return true, nil
		}
		counts[clusterID]++
		if clusterID != "" && counts[clusterID] > len(sample)/2 {
			err = rpc.Refusef("data directory %s belongs to cluster %s, but the seeds are members of cluster %s",
				s.local.Directory, s.cache.Map().ClusterID, clusterID)
		}
	}
	return false, err
}

// FetchFromNode installs the map of another member if it is newer, and reports whether that member has answered.
func (s *Syncer) FetchFromNode(ctx context.Context, id topology.NodeID) bool {
	addresses := s.cache.FindAddresses(id)
	return len(addresses) > 0 && s.ExchangeHandshake(ctx, addresses[0]) == s.cache.Map().ClusterID
}

// fetchIfNewer fetches a map unless the cache has its version, and reports whether the cache has that version afterwards.
func (s *Syncer) fetchIfNewer(ctx context.Context, announced announcedMap) bool {
	if announced.version > s.cache.Map().Version {
		s.ExchangeHandshake(ctx, announced.address)
	}
	return announced.version <= s.cache.Map().Version
}
