package security

import (
	"context"
	"fmt"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clock"
)

// AttachClock makes overlaps follow the cluster's time in place of the node's clock. It must precede any other use of s.
func (s *TokenStore) AttachClock(clusterClock *clock.Clock) { s.clock = clusterClock }

// checkExpiry returns ErrInvalidToken only once a majority of clocks has passed the token's expiry, because clients discard their data on 401.
func (s *TokenStore) checkExpiry(ctx context.Context, token *Token) error {
	if token.ExpiresAt.IsZero() || !token.isExpired(s.clock.Now()) {
		return nil
	}
	earliest, latest, err := s.clock.ReadBounds(ctx)
	switch {
	case err != nil:
	case token.isExpired(earliest):
		return ErrInvalidToken
	case !token.isExpired(latest):
		return nil
	default:
		err = newDisagreementError(earliest, latest)
	}
	return fmt.Errorf("this node cannot check whether token %s has expired: %w", token.ID, err)
}

// computeExpiry returns the end of an overlap that starts now. An overlap of 0 is a revocation, and needs no other clock.
func (s *TokenStore) computeExpiry(ctx context.Context, overlap time.Duration) (time.Time, error) {
	if overlap == 0 {
		return s.clock.Now().UTC(), nil
	}
	earliest, latest, err := s.clock.ReadBounds(ctx)
	if err == nil && latest.Sub(earliest) > 2*clock.Tolerance {
		err = newDisagreementError(earliest, latest)
	}
	if err != nil {
		return time.Time{}, fmt.Errorf("nothing was changed, because the end of the overlap is unknown: %w", err)
	}
	return latest.UTC().Add(overlap), nil
}

func newDisagreementError(earliest, latest time.Time) error {
	return fmt.Errorf("the metadata group's clocks show %s and %s, and neither has a majority; see sensorlog status",
		earliest.UTC().Format(time.RFC3339), latest.UTC().Format(time.RFC3339))
}
