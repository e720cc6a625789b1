package transport

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// newIsolatedPeer returns a peer whose probes never start, so that a test supplies all evidence.
func newIsolatedPeer() *peer {
	remote := &peer{}
	remote.liveness.isProbing.Store(true)
	return remote
}

func TestWatchWaitsLongerForAPeerWithSignsOfLife(t *testing.T) {
	const timeout = time.Second
	for _, test := range []struct {
		name string
		// addEvidence runs every 100 ms.
		addEvidence func(*liveness)
		expected    time.Duration
	}{
		{"silent", func(*liveness) {}, timeout},
		{"frames only", func(l *liveness) { l.readCount.Add(1) }, 2 * timeout},
		{"answers", func(l *liveness) { l.answerCount.Add(1) }, LiveTimeoutFactor * timeout},
		{"recently slow", func(l *liveness) { l.roundTrip.Store(&roundTrip{timeout, time.Now().Add(timeout)}) }, 3 * timeout},
		{"formerly slow", func(l *liveness) { l.roundTrip.Store(&roundTrip{timeout, time.Now()}) }, timeout},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				expired := make(chan time.Duration, 1)
				watch := &Watch{remote: newIsolatedPeer(), expire: func() { expired <- time.Since(startTime) }}
				watch.Start(timeout)
				for len(expired) == 0 {
					test.addEvidence(&watch.remote.liveness)
					time.Sleep(100 * time.Millisecond)
				}
				if actual := <-expired; actual != test.expected {
					t.Errorf("the watch expired after %v, expected %v", actual, test.expected)
				}
			})
		})
	}
}

func TestWatchProbesItsPeer(t *testing.T) {
	first, _ := startPair(t, Config{})
	pausedListener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer pausedListener.Close()
	first.SetAddress(3, pausedListener.Addr().String())

	_, stopWatch := first.WatchCall(t.Context(), 2, 400*time.Millisecond)
	defer stopWatch()
	waitUntil(t, "the running peer has answered a probe", func() bool { return first.findPeer(2).liveness.answerCount.Load() > 0 })

	ctx, stopWatch := first.WatchCall(t.Context(), 3, 80*time.Millisecond)
	defer stopWatch()
	waitUntil(t, "the watch of the paused peer expires", func() bool { return ctx.Err() != nil })
	if cause, count := context.Cause(ctx), first.findPeer(3).liveness.answerCount.Load(); !errors.Is(cause, ErrUnresponsive) || count != 0 {
		t.Errorf("the call ended with %v after %d answers, expected %v after none", cause, count, ErrUnresponsive)
	}
}
