package replica

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestWatchdogEndsABlockedReadButNotASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readCount, readDuration = 100, digestStallTimeout * 3 / 4
		start := time.Now()
		unblocked := make(chan struct{})
		defer close(unblocked)
		_, err := runWithWatchdog(t.Context(), digestStallTimeout, func(_ context.Context, progressCount *atomic.Uint64) ([]byte, error) {
			for range readCount {
				time.Sleep(readDuration)
				progressCount.Add(1)
			}
			<-unblocked
			return nil, nil
		})
		blockedDuration := time.Since(start) - readCount*readDuration
		if err == nil || !strings.Contains(err.Error(), "read nothing") || blockedDuration < digestStallTimeout || blockedDuration > 2*digestStallTimeout {
			t.Fatalf("error = %v after a block of %v, expected a stall after %v", err, blockedDuration, digestStallTimeout)
		}
	})
}
