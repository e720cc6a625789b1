package security

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
)

// Without TLS, the first token makes tokens required, and no node can miss that:
//
//  1. The first token is committed only after every node of the cluster map has saved its announcement. Later nodes join with that map.
//  2. A node that has the announcement and no token asks the metadata group before each request.
//  3. A node that has neither asks other nodes once after its start, because its disk may be a copy from before the announcement.

// announcementKey names the record that precedes the first token of a cluster without TLS. It is never deleted.
const announcementKey = "tokens-announced"

// IsConfirmed reports whether the result of IsRequired holds without a call of Confirm.
func (s *TokenStore) IsConfirmed() bool {
	return s.IsRequired() || s.hasCurrentDisk.Load() && !s.isAnnounced.Load()
}

// TrustFoundingDisk spares the confirmation in a process that has run since before the cluster's creation. Its disk is no old copy.
func (s *TokenStore) TrustFoundingDisk() { s.hasCurrentDisk.Store(true) }

// Confirm returns nil once a false result of IsRequired means that no first token was created before the call.
func (s *TokenStore) Confirm(ctx context.Context) error {
	if s.IsConfirmed() {
		return nil
	}
	return s.confirmation.await(ctx)
}

// Run confirms the node's disk, so that requests need no other node afterwards, and follows the scoped tokens until ctx ends.
func (s *TokenStore) Run(ctx context.Context) {
	if s.scoped != nil {
		go s.scoped.run(ctx, s.IsRequired)
		go s.maintainRecords(ctx)
		go func() {
			for ctx.Err() == nil && s.scoped.hasEntries() && !s.scoped.isCurrent.Load() {
				_ = s.scopedConfirmation.await(ctx) // A request that needs the result reports the error.
			}
		}()
	}
	for ctx.Err() == nil && !s.hasCurrentDisk.Load() && s.confirmation.await(ctx) != nil {
	}
}

// runConfirmation succeeds if the metadata group answers. Another node suffices unless a first token is announced and not known.
// A node that requires tokens may also rely on its disk.
func (s *TokenStore) runConfirmation(ctx context.Context) error {
	isDiskTrusted := s.isDiskTrusted()
	err := awaitAnySuccess(func() error { return s.readCommittedTokens(ctx) }, func() error {
		_, err := s.cluster.ReadMap(ctx, mapsync.NodeQuorum)
		if err == nil && s.isAnnounced.Load() && !s.IsRequired() {
			err = errors.New("the creation of a first token has begun")
		}
		return err
	})
	switch {
	case err != nil && !s.IsRequired():
		return fmt.Errorf("this node cannot tell whether the cluster requires tokens: %w", err)
	case err != nil && !isDiskTrusted:
		return err
	}
	s.hasCurrentDisk.Store(true)
	return nil
}

// ensureRecord writes an empty record of tokens if the map has none, so that the cluster also requires tokens once it runs without TLS.
func (s *TokenStore) ensureRecord(ctx context.Context) error {
	if s.index.Load().encoded != "" {
		return nil
	}
	empty, err := json.Marshal(tokenRecord{FormatVersion: recordFormatVersion})
	if err != nil {
		return err
	}
	return s.cluster.UpdateRecord(ctx, recordKey, func(previous string) (string, error) { return cmp.Or(previous, string(empty)), nil })
}

// announceFirstToken returns nil once every node has saved the announcement. It precedes the token,
// so that a creation that fails locks nobody out.
func (s *TokenStore) announceFirstToken(ctx context.Context) error {
	// An announcement without a token makes every request depend on the metadata group, so a predictable failure leaves none.
	if err := s.requireEveryNode(ctx); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if err := s.cluster.UpdateRecord(ctx, announcementKey, func(string) (string, error) { return "true", nil }); err != nil {
		return err
	}
	return s.requireEveryNode(ctx)
}

func (s *TokenStore) requireEveryNode(ctx context.Context) error {
	if names := s.cluster.ReplicateMap(ctx); len(names) > 0 {
		return fmt.Errorf("the first token of a cluster without --tls-dir needs every node, and %d did not save the cluster map, among them %v; "+
			"start them or remove them with `sensorlog node remove`, and repeat the command", len(names), names[:min(len(names), 10)])
	}
	return nil
}
