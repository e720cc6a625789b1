package transport

import (
	"testing"
	"time"
)

// closeWindow blocks the receiver of second, and sends it frameCount frames, which exceed the socket buffers.
func closeWindow(t *testing.T) (first, second *testNode, frameCount int) {
	first, second = startPair(t, Config{})
	disableCompression(first, second)
	first.Send(2, buildFrame(0, 0))
	requireAllDelivered(t, second, 1)
	second.pause.Lock()
	for frameCount = 1; frameCount <= 32; frameCount++ {
		first.Send(2, buildFrame(uint64(frameCount), 1<<20))
	}
	return first, second, frameCount
}

func TestClosedWindowOfAPeerThatSendsLosesNoFrame(t *testing.T) {
	t.Parallel()
	first, second, frameCount := closeWindow(t)
	const interval = 20 * time.Millisecond
	for number := range uint64(2 * retransmissionTimeout / interval) {
		second.Send(1, buildFrame(number, 0))
		time.Sleep(interval)
	}
	second.pause.Unlock()
	if count := first.disconnectCount.Load(); count > 0 {
		t.Fatalf("the sender saw %d disconnects, expected 0", count)
	}
	requireAllDelivered(t, second, frameCount)
}

func TestClosedWindowOfASilentPeerEndsTheConnection(t *testing.T) {
	t.Parallel()
	first, second, _ := closeWindow(t)
	defer second.pause.Unlock()
	waitUntil(t, "the connection closes", func() bool { return first.disconnectCount.Load() > 0 })
}
