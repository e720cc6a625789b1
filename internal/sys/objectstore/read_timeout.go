package objectstore

import (
	"sync/atomic"
	"time"
)

const (
	// minReadStallTimeout ends a first attempt to read that receives nothing. A new request is usually faster than a late one.
	minReadStallTimeout = 2 * time.Second
	// maxReadStallTimeout is that of a probe, and bounds that of other reads.
	maxReadStallTimeout = 15 * time.Second
)

// readTimeout adapts the stall timeout of reads to a bucket that is slow, but answers. Only a probe, which reads at most maxProbeBytes, can raise it.
type readTimeout struct{ nanoseconds atomic.Int64 }

func (t *readTimeout) get() time.Duration {
	return max(minReadStallTimeout, time.Duration(t.nanoseconds.Load()))
}

// recordLatency takes the duration of a read that the store has answered. A lost concurrent update only delays the adaptation.
func (t *readTimeout) recordLatency(latency time.Duration, isProbe bool) {
	current, sufficient := t.get(), min(maxReadStallTimeout, latency*3/2)
	if sufficient > current && isProbe {
		t.nanoseconds.Store(int64(sufficient))
	} else if sufficient < current && current > minReadStallTimeout {
		t.nanoseconds.Store(int64((current + sufficient) / 2))
	}
}
