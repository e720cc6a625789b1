package security

import (
	"context"
	"time"
)

const (
	// activityInterval is how often a node without tokens notes that it runs. A gap of minPause is a pause.
	activityInterval = 500 * time.Millisecond
	minPause         = 2 * time.Second
	// pauseConfirmationTimeout is short, because follower reads must work without any other node.
	pauseConfirmationTimeout = 300 * time.Millisecond
)

func (s *TokenStore) recordActivity() { s.activityTime.Store(new(time.Now())) }

// ConfirmAfterPause asks other nodes if this process has just been paused, since it may have missed the first token.
func (s *TokenStore) ConfirmAfterPause(ctx context.Context) {
	if last := s.activityTime.Load(); last == nil || s.IsRequired() || time.Since(*last) < minPause {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pauseConfirmationTimeout)
	defer cancel()
	_ = s.confirmation.await(ctx) // Without an answer the node is cut off, and keeps its last confirmation.
}

// watchPauses returns when ctx ends or tokens are required.
func (s *TokenStore) watchPauses(ctx context.Context) {
	for !s.IsRequired() {
		s.ConfirmAfterPause(ctx)
		s.recordActivity()
		select {
		case <-ctx.Done():
			return
		case <-time.After(activityInterval):
		}
	}
}
