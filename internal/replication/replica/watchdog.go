package replica

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// runWithWatchdog returns the result of read, or an error if read leaves progressCount unchanged for timeout.
// A blocked system call cannot be interrupted, so read may outlive the call. Its ctx is canceled then.
func runWithWatchdog(ctx context.Context, timeout time.Duration, read func(ctx context.Context, progressCount *atomic.Uint64) ([]byte, error)) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var progressCount atomic.Uint64
	var result []byte
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = read(ctx, &progressCount)
	}()
	// Several intervals keep one pause of the process from counting as a stall.
	const intervalCount = 6
	for idleCount := 0; idleCount < intervalCount; {
		select {
		case <-done:
			return result, err
		case <-time.After(timeout / intervalCount):
		}
		idleCount++
		if progressCount.Swap(0) > 0 {
			idleCount = 0
		}
	}
	return nil, fmt.Errorf("the replica has read nothing for %v; check its disk", timeout)
}
