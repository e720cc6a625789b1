package poller

import (
	"io"
	"testing"
	"time"
)

func TestDeferralFollowsTheEventRate(t *testing.T) {
	const period = 5 * time.Millisecond
	defer SetInterval(0, time.Now())
	SetInterval(period, time.Now())
	var senders []*Socket
	for range 16 {
		dialed, accepted := connectSockets(t, Deferrable)
		senders = append(senders, dialed)
		go func() { _, _ = io.Copy(io.Discard, accepted) }()
	}
	waitUntilDeferring := func(expected bool, senders []*Socket) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); senders[0].loop.isDeferring.Load() != expected; time.Sleep(period / 5) {
			if time.Now().After(deadline) {
				t.Fatalf("isDeferring is %v, expected %v", !expected, expected)
			}
			for _, sender := range senders[1:] {
				_, _ = sender.Write([]byte{0})
			}
		}
	}
	waitUntilDeferring(true, senders)
	waitUntilDeferring(false, senders[:1])
	waitUntilDeferring(true, senders)
	SetInterval(0, time.Now())
	waitUntilDeferring(false, senders)
	checkEcho(t, 0)
}

func TestOnlyTheFirstWaitsOfASocketAreImmediate(t *testing.T) {
	_, accepted := connectSockets(t, Deferrable)
	// The real loop would end the deferral at its next poll.
	original := accepted.loop
	accepted.loop = &eventLoop{immediate: original.immediate}
	defer func() { accepted.loop = original }()
	accepted.loop.isDeferring.Store(true)
	for index, expected := range []uint32{readEvents, readEvents, 0, 0} {
		accepted.isDrained = true
		signal(accepted.read.ready)
		accepted.AwaitInput()
		if actual := accepted.immediateEvents; actual != expected {
			t.Errorf("wait %d: immediateEvents is %#x, expected %#x", index, actual, expected)
		}
	}
}
