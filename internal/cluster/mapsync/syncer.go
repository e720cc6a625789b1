// Package mapsync keeps each node's copy of the cluster map current. Cache holds the copy in memory and on disk.
// Syncer spreads newer maps by handshakes and pushes, and stops a node that is on the stale side of a split.
// A caller that needs more than the cached map states a ReadLevel to Syncer.ReadMap.
package mapsync

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/localnode"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
)

// Syncer exchanges maps between the node's Cache and those of its peers.
type Syncer struct {
	local *localnode.Process
	cache *Cache
	// answerAsNonMember completes the reply to a handshake and returns true, unless the node has an identity.
	answerAsNonMember func(HandshakeRequest, *HandshakeReply) bool
	// announcementDeadline ends the wait of a stored identity for nodes that have a newer map.
	announcementDeadline time.Time
	// isInitialized is set once Serve has set all fields. Peers reach checkPeer before that.
	isInitialized atomic.Bool

	announcedMap atomic.Pointer[announcedMap]
	// newerMapAnnounced wakes fetchNewerMaps.
	newerMapAnnounced chan announcedMap
	// duplicateFound wakes reclaimAddress.
	duplicateFound chan struct{}
	// movedAddresses holds the HandshakeReply.MovedAddresses that AnnounceAddress has not tried yet. cache.mutex guards it.
	movedAddresses map[string]bool
}

// NewSyncer must precede Cache.Load, so that no peer is admitted without a comparison of the maps.
func NewSyncer(local *localnode.Process, cache *Cache) *Syncer {
	s := &Syncer{
		local: local, cache: cache,
		duplicateFound: make(chan struct{}, 1), newerMapAnnounced: make(chan announcedMap, 1), movedAddresses: map[string]bool{},
	}
	cache.Subscribe(func(current *clustermap.Map) {
		local.Transport.SetPeerCheck(transport.Caller{Address: local.Self.PeerAddress, MapID: current.FormatID()}, s.checkPeer)
	})
	return s
}

// Serve answers handshakes and pushes, and starts to admit peers. It must follow Cache.Load.
// AnswerAsNonMember completes the reply to a handshake and returns true, unless the node has an identity.
func (s *Syncer) Serve(answerAsNonMember func(HandshakeRequest, *HandshakeReply) bool) {
	s.answerAsNonMember = answerAsNonMember
	if s.cache.Map() != nil {
		s.announcementDeadline = time.Now().Add(announcementTimeout)
	}
	HandshakeProcedure.Serve(s.local.Endpoint, s.handleHandshake)
	pushProcedure.Serve(s.local.Endpoint, s.handlePush)
	s.isInitialized.Store(true)
}

// Run keeps the cache current until ctx ends. It returns an error if the seeds turn out to be members of another cluster.
// isController reports whether the node runs the controller.
func (s *Syncer) Run(ctx context.Context, isController func() bool) error {
	ctx, cancel := context.WithCancel(ctx)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer cancel()
	goroutines.Go(func() { s.runAnnouncements(ctx) })
	goroutines.Go(func() { s.fetchNewerMaps(ctx) })
	goroutines.Go(func() { s.cache.saver.retryFailedSaves(ctx) })
	goroutines.Go(func() { s.reclaimAddress(ctx) })
	goroutines.Go(func() { s.stopWhenStale(ctx) })
	return s.runGossip(ctx, isController)
}
