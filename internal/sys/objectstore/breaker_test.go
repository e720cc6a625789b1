package objectstore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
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
		requireAdmission(t, &b, "d", io.ErrNoProgress, true) // It has failed only during the outage, so it needs no probe.
		for _, url := range []string{"a", "c"} {
			requireAdmission(t, &b, url, nil, true)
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
		for range 100 {
			requireAdmission(t, &b, "bad", io.ErrNoProgress, false)
			requireAdmission(t, &b, "good", io.ErrNoProgress, true)
			time.Sleep(probeInterval)
		}
		requireAdmission(t, &b, "bad", nil, true)
	})
}

// Each read that is admitted, or waits for a probe, holds the buffers of its query.
func TestReadsOfAnUnreadableObjectDoNotAccumulate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := breaker{allowsOverlap: true}
		b.finish("bad", 0, io.ErrNoProgress)
		requireAdmission(t, &b, "good", nil, true)
		time.Sleep(time.Minute) // The queries wait for other replicas meanwhile.
		var waitingCount atomic.Int32
		const readsPerProbe = 25
		for index := range 10 * readsPerProbe {
			go func() {
				waitingCount.Add(1)
				defer waitingCount.Add(-1)
				if _, err := b.admit(t.Context(), "bad", func() error { time.Sleep(6 * time.Second); return io.ErrNoProgress }); err == nil {
					t.Errorf("read %d was admitted", index)
				}
			}()
			synctest.Wait()
			if count := waitingCount.Load(); index >= readsPerProbe && count > 1 {
				t.Errorf("%d reads wait after read %d, expected at most 1", count, index)
			}
			time.Sleep(probeInterval / readsPerProbe)
		}
		time.Sleep(6 * time.Second)
	})
}

// The reads of a bucket share one probe. Another starts only if that one hangs for probeInterval, and never for a file system.
func TestConcurrentReadsShareOneProbe(t *testing.T) {
	for url, expectedCounts := range map[string][]int32{"s3://bucket/": {1, 2, 3}, "file:///directory/": {1, 1, 1}} {
		synctest.Test(t, func(t *testing.T) {
			b, release := &newTestClient("").findReadState(url).breaker, make(chan struct{})
			b.finish(url+"failed", 0, io.ErrNoProgress)
			var probeCount atomic.Int32
			for _, expectedCount := range expectedCounts {
				for index := range 10 {
					go func() {
						if _, err := b.admit(t.Context(), url+strconv.Itoa(index), func() error { probeCount.Add(1); <-release; return nil }); err == nil {
							t.Errorf("%s: a read was admitted beside the probe", url)
						}
					}()
					time.Sleep(probeInterval / 20)
				}
				time.Sleep(probeInterval)
				if probeCount.Load() != expectedCount {
					t.Errorf("%s: %d probes have started, expected %d", url, probeCount.Load(), expectedCount)
				}
			}
			close(release)
			synctest.Wait()
			requireAdmission(t, b, url+"failed", nil, true)
			requireAdmission(t, b, url+"other", io.ErrNoProgress, true)
		})
	}
}

func TestCanceledReadIsNoFailure(t *testing.T) {
	const url = "s3://bucket/object"
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	client := startBucket(t, func(_ http.ResponseWriter, request *http.Request) {
		cancel()
		<-request.Context().Done()
	})
	if err := client.ReadAt(ctx, url, make([]byte, 4), 0); !errors.Is(err, context.Canceled) {
		t.Fatalf("the read has the error %v, expected its cancellation", err)
	}
	requireAdmission(t, &client.findReadState(url).breaker, url, io.ErrNoProgress, true)
}

func TestProbeHasTheLengthOfTheRefusedRead(t *testing.T) {
	const url = "s3://bucket/object"
	for sizeBytes, expectedRange := range map[int]string{1: "bytes=10-10", 5000: "bytes=10-5009", 1 << 20: "bytes=10-262153"} {
		ranges := make(chan string, 2) // The probe's, and that of the read that it admits.
		client := startBucket(t, func(response http.ResponseWriter, request *http.Request) {
			ranges <- request.Header.Get("Range")
			http.ServeContent(response, request, "", time.Now(), bytes.NewReader(make([]byte, 2<<20)))
		})
		client.findReadState(url).breaker.finish(url, 0, io.ErrNoProgress)
		_ = client.ReadAt(t.Context(), url, make([]byte, sizeBytes), 10) // It is refused if the probe takes longer than probeInterval.
		if actual := <-ranges; actual != expectedRange {
			t.Errorf("the probe for a read of %d bytes has the range %q, expected %q", sizeBytes, actual, expectedRange)
		}
	}
}
