package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

// maxRepetitions is the number of nodes that may fail in mid-stream during one RepeatAfterNodeFailure.
const maxRepetitions = 2

// maxDamageRepetitions is the number of further repetitions, each of which bypasses one more damaged replica.
const maxDamageRepetitions = 8

// repetitionDelay lets another replica become the leader. It quadruples for each repetition.
const repetitionDelay = 500 * time.Millisecond

// errMidStream means that a node failed after a part of its answer was visited. It accompanies ErrUnavailable.
var errMidStream = errors.New("failed in mid-stream")

// errNewDamage accompanies errMidStream if the next read bypasses a replica that this one did not.
var errNewDamage = errors.New("newly found")

// repetitionKey marks the context of a read that has failed before.
type repetitionKey struct{}

// RepeatAfterNodeFailure calls read again if a node fails in mid-stream. Each call must discard what the previous one has visited.
// timeout is the Request.Timeout of read, and applies to all calls together.
func RepeatAfterNodeFailure(ctx context.Context, timeout time.Duration, read func(context.Context) error) error {
	startTime := time.Now()
	err := read(ctx)
	if !errors.Is(err, errMidStream) {
		return err
	}
	ctx, cancel := limitDuration(ctx, startTime, timeout)
	defer cancel()
	ctx = context.WithValue(ctx, repetitionKey{}, true)
	for failureCount, damageCount := 0, 0; errors.Is(err, errMidStream); {
		var delay time.Duration
		switch {
		case errors.Is(err, errNewDamage) && damageCount < maxDamageRepetitions:
			damageCount++
		case failureCount < maxRepetitions:
			delay = repetitionDelay << (2 * failureCount)
			failureCount++
		default:
			return err
		}
		select {
		case <-time.After(delay):
			err = read(ctx)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return err
}

// limitDuration applies the Request.Timeout of a query that began at startTime to its further passes.
func limitDuration(ctx context.Context, startTime time.Time, timeout time.Duration) (context.Context, context.CancelFunc) {
	timeout = cmp.Or(timeout, DefaultTimeout)
	return context.WithDeadlineCause(ctx, startTime.Add(timeout), fmt.Errorf("%w: it ran longer than timeout = %v", ErrTimeout, timeout))
}
