package poller

import (
	"net"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel lets a connection have megabytes in flight. On a small machine, a large answer then queues in front of the network
// device, and every frame and small answer waits behind it. So a connection to a nearby client whose round trips show
// such a queue gets a small send buffer. journal/scale-with-dashboards.md has the gain and the cost.
const (
	// With more cores, or on loopback, long round trips come from a busy client, and a small buffer would only add wake-ups.
	maxSmallMachineCores = 2
	// minCheckedBytes is the size from which a write is preceded by a check of the round trips.
	minCheckedBytes = 64 << 10
	maxQueueDelay   = 8 * time.Millisecond
	// smallSendBufferBytes, which the kernel doubles, still carries 50 MB/s at a round trip of maxNearbyRoundTrip.
	smallSendBufferBytes = 128 << 10
	maxNearbyRoundTrip   = 5 * time.Millisecond
)

func hasNearbyQueue(info *unix.TCPInfo) bool {
	least := time.Duration(info.Min_rtt) * time.Microsecond
	recent := time.Duration(info.Rtt) * time.Microsecond
	return least <= maxNearbyRoundTrip && recent > least+maxQueueDelay
}

// limitSendBuffer precedes a write of vectors, under write.mutex. The kernel offers no return to its own sizing.
func (s *Socket) limitSendBuffer(vectors [][]byte) {
	if s.class != Deferrable || s.hasSmallSendBuffer || runtime.NumCPU() > maxSmallMachineCores {
		return
	}
	sizeBytes := 0
	for _, vector := range vectors {
		sizeBytes += len(vector)
	}
	remote, isTCP := s.remoteAddress.(*net.TCPAddr)
	if sizeBytes < minCheckedBytes || !isTCP || remote.IP.IsLoopback() {
		return
	}
	_ = s.Control(func(descriptor int) error { // After an error the buffer stays as it is.
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || !hasNearbyQueue(info) {
			return err
		}
		s.hasSmallSendBuffer = true
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, smallSendBufferBytes)
	})
}
