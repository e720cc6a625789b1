package client

import (
	"errors"
	"fmt"
)

// stopState is the effect of Config.StopOnFailure. Client.mutex guards it.
type stopState struct {
	// cause is nil until a batch has failed. sequence is that of the earliest such batch.
	cause    error
	sequence uint64
}

// stopAfterFailure applies Config.StopOnFailure to the result of receipt. No later batch starts from then on.
func (c *Client) stopAfterFailure(receipt *Receipt, err error) {
	if _, isRefusal := errors.AsType[*RefusedRowsError](err); err == nil || isRefusal || errors.Is(err, ErrClosed) || !c.config.StopOnFailure {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stop.cause == nil || receipt.sequence < c.stop.sequence {
		c.stop = stopState{cause: fmt.Errorf("%w, because a batch has failed: %w", ErrClosed, err), sequence: receipt.sequence}
	}
}

// checkStopped returns an error if a batch before sequence has stopped the Client.
func (c *Client) checkStopped(sequence uint64) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if sequence > c.stop.sequence {
		return c.stop.cause
	}
	return nil
}

// completeStop ends the later batches in flight, once those before a failed one have finished.
func (c *Client) completeStop() {
	c.mutex.Lock()
	cause := c.stop.cause
	if cause != nil {
		for receipt := range c.unfinished {
			if receipt.sequence < c.stop.sequence {
				cause = nil
				break
			}
		}
	}
	c.mutex.Unlock()
	if cause != nil {
		c.cancelWithCause(cause)
	}
}

// cancelWithCause ends all unfinished and later batches with cause.
func (c *Client) cancelWithCause(cause error) {
	c.enqueueMutex.Lock()
	defer c.enqueueMutex.Unlock()
	c.cancel(cause)
}
