package rpc

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxConcurrentCalls bounds a fan-out to many nodes.
const maxConcurrentCalls = 256

// ForEachConcurrently calls visit for each item, and returns when all calls have.
func ForEachConcurrently[Item any](items []Item, visit func(index int, item Item)) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentCalls)
	for index, item := range items {
		group.Go(func() error {
			visit(index, item)
			return nil
		})
	}
	_ = group.Wait() // No call returns an error.
}

// Sleep waits for duration, and reports false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// Notify signals a channel of capacity 1 without blocking.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
