package security

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// announcementKey names the record that precedes the first token of a cluster without TLS. It is never deleted.
	announcementKey = "tokens-announced"
	// recentConfirmationAge is the greatest age of a confirmation that an admin request relies on.
	recentConfirmationAge = time.Second
)

// CheckConfirmed returns nil if IsRequired is known to be right: it is true, or other nodes have confirmed since this
// process started that the cluster has no token. The stored map alone may precede the first token.
// After an announcement the token may follow at any time, so a confirmation lasts only for recentConfirmationAge.
func (s *TokenStore) CheckConfirmed() error {
	last := s.confirmationTime.Load()
	if s.IsRequired() || last != nil && (!s.isAnnounced.Load() || time.Since(*last) < recentConfirmationAge) {
		return nil
	}
	return errors.New("no other node has confirmed yet that the cluster has no tokens")
}

// Confirm returns nil once CheckConfirmed does.
func (s *TokenStore) Confirm(ctx context.Context) error {
	if s.CheckConfirmed() == nil {
		return nil
	}
	return s.confirmation.await(ctx)
}

// ConfirmRecently returns nil once other nodes have confirmed the tokens within recentConfirmationAge.
// A node that was paused or cut off thus learns of a first token, or of a revocation.
func (s *TokenStore) ConfirmRecently(ctx context.Context) error {
	if last := s.confirmationTime.Load(); last != nil && time.Since(*last) < recentConfirmationAge {
		return nil
	}
	return s.confirmation.await(ctx)
}

// Run repeats Confirm until it succeeds, so that requests need no other node afterwards, and then watches for pauses.
func (s *TokenStore) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if s.Confirm(ctx) == nil {
			s.watchPauses(ctx)
			return
		}
	}
}

// runConfirmation succeeds if the metadata group answers. Another node suffices unless a first token is announced and not known.
func (s *TokenStore) runConfirmation(ctx context.Context) error {
	startTime := time.Now()
	results := make(chan error, 2)
	go func() { results <- s.cluster.RefreshMap(ctx) }()
	go func() {
		err := s.cluster.CompareMaps(ctx)
		if err == nil && s.isAnnounced.Load() && !s.IsRequired() {
			err = errors.New("the creation of a first token has begun")
		}
		results <- err
	}()
	if firstErr := <-results; firstErr != nil {
		if secondErr := <-results; secondErr != nil {
			return fmt.Errorf("this node cannot tell whether the cluster requires tokens: %w; %w", firstErr, secondErr)
		}
	}
	s.confirmationTime.Store(&startTime)
	return nil
}

// announceFirstToken makes sure that no node can start and confirm, without the metadata group, that there is no token.
// It precedes the token, because a failure afterwards would lose the only admin secret.
func (s *TokenStore) announceFirstToken(ctx context.Context) error {
	const requirement = "the first token of a cluster without --tls-dir needs all nodes but one whose process is stopped"
	// An announcement without a token makes restarts depend on the metadata group, so a predictable failure leaves none.
	if err := s.cluster.ReplicateMap(ctx); err != nil {
		return fmt.Errorf("nothing was changed: %s: %w", requirement, err)
	}
	err := s.cluster.UpdateRecord(ctx, announcementKey, func(string) (string, error) { return "true", nil })
	if err == nil {
		err = s.cluster.ReplicateMap(ctx)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", requirement, err)
	}
	return nil
}

// enforceFirstToken returns once every running node has the committed token, or can no longer rely on an earlier confirmation.
func (s *TokenStore) enforceFirstToken(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recentConfirmationAge)
	defer cancel()
	if s.cluster.ReplicateMap(ctx) != nil {
		<-ctx.Done()
	}
}
