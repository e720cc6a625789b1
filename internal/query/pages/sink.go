package pages

import (
	"context"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Header is the first part of a node's answer.
type Header struct {
	RefusedShards []topology.ShardID // The node does not answer for these.
	Reason        string             // Why it refused the first of them.
	SeriesCount   int                // The matching series of the other shards.
	// Refuted lists the conditions that do not hold. If there is one, no page follows.
	Refuted []directory.Condition
}

// Sink receives a node's answer: one header, then pages. Calls never overlap.
type Sink interface {
	WriteHeader(Header) error
	WritePage(page []byte, unfinished bool) error
	// MarkPart makes the part with the results of shards current: the following pages belong to it or, if isComplete,
	// no further one does. The pages of an answer without marks form one part. No mark follows an unfinished page.
	MarkPart(shards []topology.ShardID, isComplete bool) error
}

// SeriesLock is one producer's hold on a shared output. A producer keeps it
// from page to page while a series is unfinished.
type SeriesLock struct {
	Semaphore chan struct{} // Has capacity 1.
	IsHeld    bool
}

// Lock returns the cause of ctx if that has ended, whether or not it has got the lock.
func (l *SeriesLock) Lock(ctx context.Context) error {
	if !l.IsHeld {
		select {
		case l.Semaphore <- struct{}{}:
			l.IsHeld = true
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return nil
}

func (l *SeriesLock) Unlock() {
	if l.IsHeld {
		l.IsHeld = false
		<-l.Semaphore
	}
}
