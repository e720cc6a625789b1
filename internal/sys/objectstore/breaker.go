package objectstore

import (
	"fmt"
	"sync"
	"time"
)

// probeInterval is the least time between two reads of a store that is down.
const probeInterval = 500 * time.Millisecond

// breaker fails reads at once while their store is down, so that waiting queries do not take the slots of those that need no object.
// One read at a time still goes through, and the first success ends that state.
type breaker struct {
	mutex        sync.Mutex
	successCount uint64
	cause        error // Nil while the store is up.
	isProbing    bool
	probeTime    time.Time // The earliest time of the next probe.
}

// attempt is a read that a breaker has admitted.
type attempt struct {
	successCount uint64
	isProbe      bool
}

// admit returns an error, or an attempt that the caller passes to finish.
func (b *breaker) admit() (attempt, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.cause == nil {
		return attempt{successCount: b.successCount}, nil
	}
	if b.isProbing || time.Now().Before(b.probeTime) {
		return attempt{}, fmt.Errorf("the object store is not answering: %s", b.cause.Error())
	}
	b.isProbing = true
	return attempt{successCount: b.successCount, isProbe: true}, nil
}

// finish takes nil if the store has answered. The store is down if it has answered no read during a failed one. A canceled one shows nothing.
func (b *breaker) finish(admitted attempt, err error, isCanceled bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isProbing = b.isProbing && !admitted.isProbe
	switch {
	case err == nil:
		b.successCount, b.cause = b.successCount+1, nil
	case !isCanceled && b.successCount == admitted.successCount:
		b.cause, b.probeTime = err, time.Now().Add(probeInterval)
	}
}
