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

// repetitionDelay lets a leader that has met damage hand over. It quadruples for each repetition.
const repetitionDelay = 500 * time.Millisecond

// errMidStream means that a node failed after a part of its answer was visited. It accompanies ErrUnavailable.
var errMidStream = errors.New("failed in mid-stream")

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
	for count := 0; count < maxRepetitions && errors.Is(err, errMidStream); count++ {
		select {
		case <-time.After(repetitionDelay << (2 * count)):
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
