package transport

import "testing"

// The kernel buffers megabytes, so the backlog must show long before the connection's own queue has any.
func TestBacklogIncludesTheSocketBuffer(t *testing.T) {
	first, second := startPair(t, Config{})
	disableCompression(first, second)
	first.Send(2, buildFrame(0, 0))
	requireAllDelivered(t, second, 1)
	remote := first.findPeer(2)
	second.pause.Lock()
	defer second.pause.Unlock()
	for number := uint64(1); !remote.isCongested(); number++ {
		if !first.Send(2, buildFrame(number, 1<<10)) {
			t.Fatalf("frame %d was refused before a backlog was reported", number)
		}
	}
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	if sender := remote.sender; len(sender.queue) >= minBacklogBytes {
		t.Fatal("the backlog was reported only once it had reached the connection's queue")
	}
}
