package security

import (
	"context"
	"sync"
	"time"
)

const (
	// refreshInterval bounds the rate at which requests make a node call others.
	refreshInterval = 250 * time.Millisecond
	refreshTimeout  = 2 * time.Second
)

// sharedCall runs a function once for all callers that wait at its start. It is safe for concurrent use.
type sharedCall struct {
	function func(context.Context) error

	// mutex guards the two fields below.
	mutex sync.Mutex
	// pending has not started yet, so a caller that arrives now may join it.
	pending       *execution
	lastStartTime time.Time
}

// execution is one run of the function. err is valid once done is closed.
type execution struct {
	done chan struct{}
	err  error
}

// await returns the result of a run that starts after the call.
func (c *sharedCall) await(ctx context.Context) error {
	c.mutex.Lock()
	if c.pending == nil {
		c.pending = &execution{done: make(chan struct{})}
		time.AfterFunc(time.Until(c.lastStartTime.Add(refreshInterval)), c.runPending)
	}
	joined := c.pending
	c.mutex.Unlock()
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *sharedCall) runPending() {
	c.mutex.Lock()
	started := c.pending
	c.pending, c.lastStartTime = nil, time.Now()
	c.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), refreshTimeout)
	defer cancel()
	started.err = c.function(ctx)
	close(started.done)
}
