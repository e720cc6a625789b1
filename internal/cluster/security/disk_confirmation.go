package security

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/localnode"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// A node's disk may be a copy from before a revocation. So after each start, the node accepts no token until it has asked the
// metadata group or other nodes. If nobody answers, it relies on its disk only if its replicas do so too.

// revocationSampleSize is the number of nodes that fetchRevocations asks.
const revocationSampleSize = 8

// revocationsProcedure takes the caller's cursor.
var revocationsProcedure = rpc.Procedure[logCursor, revocationList]{Path: "/cluster/v1/tokens/revocations"}

// revocationList holds the ends of a node's scoped tokens. It has none if the caller has read the same records.
type revocationList struct {
	RevokedIDs []string             `json:"revoked_ids,omitempty"`
	Expiries   map[string]time.Time `json:"expiries,omitempty"`
	// IsCurrent means that the node would itself judge tokens by this list.
	IsCurrent bool `json:"is_current,omitempty"`
}

// hasRecoveredReplica reports whether a replica of the node has data and may serve it. That takes a witness of
// the disk's last sync, an answer of the replica's peers, or the operator's vouching or forced recovery.
func hasRecoveredReplica(local *localnode.Process) bool {
	return local.Engine() != nil && slices.ContainsFunc(local.Engine().Status(), func(status replica.Status) bool { return status.LastIndex > 0 && !status.IsRecovering })
}

// lookUpUnconfirmed is lookUpSecret. If the result may precede a revocation, it also returns the call that confirms the node's copy.
func (s *TokenStore) lookUpUnconfirmed(secret string) (token *Token, scoped *scopedEntry, confirmation *sharedCall) {
	// A confirmation that ends after the lookup must not count.
	isMapCurrent, isTableCurrent := s.hasCurrentDisk.Load(), s.scoped != nil && s.scoped.isCurrent.Load()
	switch token, scoped = s.lookUpSecret(secret); {
	case scoped != nil && !isTableCurrent:
		confirmation = &s.scopedConfirmation
	case scoped == nil && !isMapCurrent:
		confirmation = &s.confirmation
	}
	return token, scoped, confirmation
}

// awaitAnySuccess runs both functions concurrently, and returns nil as soon as one has.
func awaitAnySuccess(first, second func() error) error {
	results := make(chan error, 2)
	go func() { results <- first() }()
	go func() { results <- second() }()
	if firstErr := <-results; firstErr != nil {
		if secondErr := <-results; secondErr != nil {
			return fmt.Errorf("%w; %w", firstErr, secondErr)
		}
	}
	return nil
}

// runScopedConfirmation returns nil once the table has the revocations that preceded the start of the process.
func (s *TokenStore) runScopedConfirmation(ctx context.Context) error {
	isDiskTrusted := s.isDiskTrusted() // A replica that recovers during the attempt has peers, which the next attempt reaches.
	err := awaitAnySuccess(func() error {
		if err := s.readAllTokens(ctx); err != nil || s.scoped.isCurrent.Load() {
			return err
		}
		return errLogNotRestored
	}, func() error { return s.scoped.fetchRevocations(ctx) })
	if err != nil && !isDiskTrusted {
		return err
	}
	s.scoped.isCurrent.Store(true)
	return nil
}

// fetchRevocations merges the lists of some other nodes, and returns nil if one of them is current. It needs no metadata group.
func (c *scopedCopy) fetchRevocations(ctx context.Context) error {
	current := c.loadMap()
	if current == nil {
		return rpc.ErrStarting
	}
	peers := slices.DeleteFunc(current.ListNodeIDs(), func(id topology.NodeID) bool { return id == c.local.NodeID() })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	var hasCurrentList atomic.Bool
	rpc.ForEachConcurrently(peers[:min(len(peers), revocationSampleSize)], func(_ int, peer topology.NodeID) {
		if list, err := revocationsProcedure.CallWatched(ctx, c.local.Endpoint, peer, refreshTimeout, *c.cursor.Load()); err == nil {
			c.mergeRevocations(list)
			hasCurrentList.CompareAndSwap(false, list.IsCurrent)
		}
	})
	if !hasCurrentList.Load() {
		return errors.New("no node with current tokens answers")
	}
	return nil
}

func (c *scopedCopy) mergeRevocations(list revocationList) {
	isChanged := false
	for _, id := range list.RevokedIDs {
		isChanged = c.mergeState(newRevocation(id)) || isChanged
	}
	for id, expiry := range list.Expiries {
		if entry := c.findEntry(id); entry != nil {
			state := entry.scopedState
			state.ExpiresAt = expiry
			isChanged = c.mergeState(state) || isChanged
		}
	}
	if isChanged {
		c.invalidateCursor()
	}
}

func (c *scopedCopy) handleRevocations(_ context.Context, callerCursor logCursor) (revocationList, error) {
	cursor := *c.cursor.Load()
	list := revocationList{Expiries: map[string]time.Time{}, IsCurrent: cursor.Position > 0 && (c.isCurrent.Load() || hasRecoveredReplica(c.local))}
	if cursor == callerCursor {
		return list, nil
	}
	for _, entry := range c.listEntries() {
		if entry.IsRevoked {
			list.RevokedIDs = append(list.RevokedIDs, entry.ID)
		} else if !entry.ExpiresAt.IsZero() {
			list.Expiries[entry.ID] = entry.ExpiresAt
		}
	}
	return list, nil
}
