package objectstore

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func requireAdmission(t *testing.T, b *breaker, url string, probeErr error, isExpected bool) (successCount uint64) {
	t.Helper()
	successCount, err := b.admit(t.Context(), url, func() error { return probeErr })
	if (err == nil) != isExpected {
		t.Fatalf("the read of %s has the error %v, expected its admission: %t", url, err, isExpected)
	}
	return successCount
}

func TestBreakerRefusesReadsDuringAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b breaker
		failing, succeeding := requireAdmission(t, &b, "a", io.ErrNoProgress, true), requireAdmission(t, &b, "b", io.ErrNoProgress, true)
		b.finish("b", succeeding, nil)
		b.finish("a", failing, io.ErrNoProgress) // A failure beside a success is no outage.
		b.finish("c", requireAdmission(t, &b, "c", io.ErrNoProgress, true), io.ErrNoProgress)
		requireAdmission(t, &b, "d", io.ErrNoProgress, false)
		requireAdmission(t, &b, "e", nil, false) // No probe is due.
		time.Sleep(probeInterval)
		requireAdmission(t, &b, "e", nil, true)
		for _, url := range []string{"a", "c", "d"} {
			requireAdmission(t, &b, url, io.ErrNoProgress, true)
		}
		b.finish("a", b.successCount, io.ErrNoProgress)
		time.Sleep(failureLifetime)
		requireAdmission(t, &b, "a", io.ErrNoProgress, true)
	})
}

func TestProbeOutlivesItsCanceledRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b breaker
		b.finish("a", 0, io.ErrNoProgress)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		var probeCount atomic.Int32
		for range 3 {
			if _, err := b.admit(ctx, "b", func() error { probeCount.Add(1); time.Sleep(3 * time.Second); return nil }); err == nil {
				t.Fatal("a read was admitted before the probe's success")
			}
			time.Sleep(time.Second)
		}
		synctest.Wait()
		requireAdmission(t, &b, "c", io.ErrNoProgress, true)
		if probeCount.Load() != 1 {
			t.Errorf("%d probes have run, expected 1", probeCount.Load())
		}
	})
}

func TestUnreadableObjectRefusesOnlyItsOwnReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b breaker
		b.finish("bad", 0, io.ErrNoProgress)
		requireAdmission(t, &b, "bad", io.ErrNoProgress, false)
		requireAdmission(t, &b, "good", nil, true)
		successCount := requireAdmission(t, &b, "bad", io.ErrNoProgress, true)
		b.finish("good", successCount, nil)
		b.finish("bad", successCount, io.ErrNoProgress)
		for range 100 {
			requireAdmission(t, &b, "bad", io.ErrNoProgress, false)
			requireAdmission(t, &b, "good", io.ErrNoProgress, true)
			time.Sleep(probeInterval)
		}
		requireAdmission(t, &b, "bad", nil, true)
	})
}
