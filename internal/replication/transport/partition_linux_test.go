package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// setPacketDrop makes the kernel silently discard, or accept again, every packet
// for the node's own sockets. It uses a socket filter, which needs no privilege.
func setPacketDrop(node *testNode, drop bool) {
	filter := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
	if !drop {
		filter.K = 1 << 30 // The number of bytes to accept.
	}
	attachFilter := func(descriptor int) error {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &filter})
	}
	checkError := func(err error) {
		if err != nil {
			node.t.Errorf("attach socket filter: %v", err)
		}
	}
	raw, err := node.listener.(*net.TCPListener).SyscallConn()
	checkError(err)
	checkError(raw.Control(func(descriptor uintptr) { checkError(attachFilter(int(descriptor))) }))
	node.visitConnections(func(link *connection) {
		if link.socket != nil {
			checkError(unwrapSocket(link.socket).Control(attachFilter))
		}
	})
}

// Without a retransmission timeout, the kernel would retry after 6.6 s and then
// after 13 s, and the nodes would report no disconnect. The delay after healing
// is logged, not asserted.
func TestSilentPartitionHeals(t *testing.T) {
	for _, duration := range []time.Duration{700 * time.Millisecond, 1600 * time.Millisecond, 3 * time.Second, 7 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			t.Parallel()
			first, second := startPair(t, Config{})
			first.Send(2, buildFrame(0, 0))
			requireAllDelivered(t, second, 1)
			setPacketDrop(first, true)
			setPacketDrop(second, true)
			number := uint64(1)
			for start := time.Now(); time.Since(start) < duration; time.Sleep(20 * time.Millisecond) {
				first.Send(2, buildFrame(number, 100))
				second.Send(1, buildFrame(number, 100))
				number++
			}
			if count := len(first.copyNumbers()) + len(second.copyNumbers()) - 1; count != 0 {
				t.Fatalf("%d frames crossed the partition", count)
			}
			if duration > 2*retransmissionTimeout && min(first.disconnectCount.Load(), second.disconnectCount.Load()) == 0 {
				t.Fatalf("a node reported no disconnect in a partition of %v", duration)
			}
			setPacketDrop(first, false)
			setPacketDrop(second, false)
			healed := time.Now()
			sendUntilDelivered(t, first, second, number)
			sendUntilDelivered(t, second, first, number)
			t.Logf("both directions work %v after healing", time.Since(healed).Round(time.Millisecond))
		})
	}
}
