package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	testCluster = "cluster"
	testTimeout = 20 * time.Second
)

// testNode is a Transport that records the numbers of the frames it receives.
type testNode struct {
	*Transport
	t  testing.TB
	id topology.NodeID

	pause           sync.Mutex // Held to block the receiver.
	disconnectCount atomic.Int64
	mutex           sync.Mutex
	numbers         []uint64
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s", testTimeout, description)
		}
	}
}

func startNode(t testing.TB, id topology.NodeID, config Config) *testNode {
	t.Helper()
	config.Address, config.Logger = "127.0.0.1:0", slog.New(slog.DiscardHandler)
	transport, err := Listen(config)
	requireNoError(t, err)
	t.Cleanup(func() { transport.Close() })
	node := &testNode{Transport: transport, t: t, id: id}
	transport.SetReceiver(node)
	transport.SetIdentity(testCluster, id)
	return node
}

func startPair(t testing.TB, config Config) (first, second *testNode) {
	first, second = startNode(t, 1, config), startNode(t, 2, config)
	first.SetAddress(2, second.Address())
	second.SetAddress(1, first.Address())
	return first, second
}

// runWithAndWithoutTLS runs test on both write paths.
func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, config Config)) {
	t.Run("plain", func(t *testing.T) { test(t, Config{}) })
	t.Run("tls", func(t *testing.T) { test(t, Config{TLS: buildTLSConfig(t)}) })
}

// disableCompression makes the results of buildFrame keep their size between the nodes of startPair.
func disableCompression(first, second *testNode) {
	first.findPeer(2).compressor.skipCount.Store(math.MaxInt32)
	second.findPeer(1).compressor.skipCount.Store(math.MaxInt32)
}

// buildFrame returns number followed by fillBytes copies of its low byte.
func buildFrame(number uint64, fillBytes int) []byte {
	return append(binary.LittleEndian.AppendUint64(nil, number), bytes.Repeat([]byte{byte(number)}, fillBytes)...)
}

func (node *testNode) HandleFrame(from topology.NodeID, frame []byte) {
	node.pause.Lock()
	defer node.pause.Unlock()
	number := binary.LittleEndian.Uint64(frame)
	if from != 3-node.id || bytes.Count(frame[8:], []byte{byte(number)}) != len(frame)-8 {
		node.t.Errorf("node %d: frame %d from node %d has the wrong sender or contents", node.id, number, from)
	}
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if count := len(node.numbers); count > 0 && number <= node.numbers[count-1] {
		node.t.Errorf("node %d: frame %d arrived after frame %d", node.id, number, node.numbers[count-1])
	}
	node.numbers = append(node.numbers, number)
}

func (node *testNode) HandleDisconnect(topology.NodeID) { node.disconnectCount.Add(1) }

func (node *testNode) copyNumbers() []uint64 {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	return slices.Clone(node.numbers)
}

func (node *testNode) countConnections() (count int) {
	node.visitConnections(func(*connection) { count++ })
	return count
}

// sendUntilDelivered sends frames numbered from first until one of them arrives.
func sendUntilDelivered(t testing.TB, sender, receiver *testNode, first uint64) {
	t.Helper()
	next := first
	waitUntil(t, "a frame arrives", func() bool {
		sender.Send(receiver.id, buildFrame(next, 0))
		next++
		numbers := receiver.copyNumbers()
		return len(numbers) > 0 && numbers[len(numbers)-1] >= first
	})
}

func requireAllDelivered(t *testing.T, node *testNode, count int) {
	t.Helper()
	waitUntil(t, fmt.Sprintf("node %d has %d frames", node.id, count), func() bool { return len(node.copyNumbers()) == count })
	if actual := node.disconnectCount.Load(); actual != 0 {
		t.Fatalf("node %d saw %d disconnects, expected 0", node.id, actual)
	}
}

func TestFramesArriveInOrderAfterSimultaneousDials(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config Config) {
		const frameCount, maxFillBits = 600, 21
		// The queue must hold every frame, since the senders may finish before the first dial does.
		config.MaxQueueBytes = frameCount * (frameHeaderBytes + 8 + 1<<maxFillBits)
		first, second := startPair(t, config)
		disableCompression(first, second)
		var senders sync.WaitGroup
		for _, sender := range []*testNode{first, second} {
			senders.Go(func() {
				random := rand.New(rand.NewPCG(uint64(sender.id), 0))
				for number := range uint64(frameCount) {
					frame := buildFrame(number, random.IntN(1<<random.IntN(maxFillBits+1)))
					if !sender.Send(3-sender.id, frame) {
						t.Errorf("Send of frame %d = false, expected true", number)
					}
					clear(frame)
				}
			})
		}
		senders.Wait()
		requireAllDelivered(t, first, frameCount)
		requireAllDelivered(t, second, frameCount)
	})
}

func TestReplyUsesAcceptedConnection(t *testing.T) {
	first, second := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	if first.Send(2, buildFrame(0, 0)) {
		t.Fatal("Send without an address = true, expected false")
	}
	first.SetAddress(2, second.Address())
	sendUntilDelivered(t, first, second, 1)
	sendUntilDelivered(t, second, first, 1)
}

func TestFrameSizeLimits(t *testing.T) {
	first, second := startPair(t, Config{MaxQueueBytes: 1000})
	if first.Send(2, make([]byte, MaxFrameBytes+1)) {
		t.Fatal("Send above MaxFrameBytes = true, expected false")
	}
	if !first.Send(2, buildFrame(1, 20<<20)) {
		t.Fatal("an empty queue refused a frame above MaxQueueBytes")
	}
	requireAllDelivered(t, second, 1)
}

func TestBlockedReceiverBoundsQueue(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config Config) {
		const frameBytes = 64 << 10
		config.MaxQueueBytes = 1 << 20
		first, second := startPair(t, config)
		disableCompression(first, second)
		first.Send(2, buildFrame(0, 0))
		requireAllDelivered(t, second, 1)
		second.pause.Lock()
		accepted := []uint64{0}
		for number := range uint64(2000) { // 125 MiB, far above the socket buffers.
			if first.Send(2, buildFrame(number+1, frameBytes)) {
				accepted = append(accepted, number+1)
			}
		}
		first.visitConnections(func(link *connection) {
			if queued := len(link.queue) + link.flushingBytes; queued > config.MaxQueueBytes+frameHeaderBytes {
				t.Errorf("%d bytes are queued, expected at most %d", queued, config.MaxQueueBytes)
			}
		})
		second.pause.Unlock()
		if len(accepted) > 1000 {
			t.Fatalf("Send accepted %d of 2000 frames for a blocked receiver", len(accepted))
		}
		sendUntilDelivered(t, first, second, 10_000)
		actual := slices.DeleteFunc(second.copyNumbers(), func(number uint64) bool { return number >= 10_000 })
		for _, number := range actual {
			if !slices.Contains(accepted, number) {
				t.Fatalf("frame %d arrived although Send returned false", number)
			}
		}
		if len(actual) != len(accepted) {
			waitUntil(t, "the loss is reported", func() bool { return first.disconnectCount.Load() > 0 })
		}
	})
}

func TestResetsNeverReorderFrames(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config Config) {
		first, second := startPair(t, config)
		disableCompression(first, second)
		random := rand.New(rand.NewPCG(1, 0))
		for round := range uint64(30) {
			base := round * 1e6
			sendUntilDelivered(t, first, second, base)
			sendUntilDelivered(t, second, first, base)
			for number := range uint64(200) {
				first.Send(2, buildFrame(base+500_000+number, random.IntN(20_000)))
				second.Send(1, buildFrame(base+500_000+number, random.IntN(20_000)))
				if number == 100 {
					[]*testNode{first, second}[round%2].visitConnections(func(link *connection) {
						if link.socket != nil {
							_ = unwrapSocket(link.socket).Control(func(descriptor int) error { // Close then sends RST.
								return syscall.SetsockoptLinger(descriptor, syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
							})
							unwrapSocket(link.socket).Close()
						}
					})
				}
			}
			waitUntil(t, "both nodes report the reset", func() bool {
				return min(first.disconnectCount.Load(), second.disconnectCount.Load()) > int64(round)
			})
		}
	})
}

func TestOlderConnectionCannotDeliverAfterNewerOne(t *testing.T) {
	node := startNode(t, 2, Config{})
	remote := node.findPeer(1)
	link, restarted := &connection{instance: "old"}, &connection{instance: "new"}
	requireNoError(t, remote.deliverFrame(link, 8, buildFrame(2, 0)))
	if remote.deliverFrame(link, 7, buildFrame(1, 0)) == nil {
		t.Fatal("stream 7 was delivered after stream 8")
	}
	link.closed.Store(true)
	requireNoError(t, remote.deliverFrame(restarted, 1, buildFrame(4, 0)))
	if remote.deliverFrame(link, 8, buildFrame(3, 0)) == nil {
		t.Fatal("the old process delivered a frame after the new one")
	}
}

func TestPeerRestartsAtNewAddress(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config Config) {
		first, second := startPair(t, config)
		sendUntilDelivered(t, first, second, 0)
		second.Send(1, buildFrame(1, 0))
		requireNoError(t, second.Close())
		waitUntil(t, "the close is reported", func() bool { return first.disconnectCount.Load() > 0 })
		if actual := first.copyNumbers(); len(actual) != 1 || second.Send(1, buildFrame(2, 0)) {
			t.Fatalf("frames = %v, expected the one sent before Close, and no Send after it", actual)
		}
		waitUntil(t, "Send refuses frames", func() bool { return !first.Send(2, buildFrame(0, 0)) })

		restarted := startNode(t, 2, config)
		first.SetAddress(2, restarted.Address())
		if !first.Send(2, buildFrame(1, 0)) {
			t.Fatal("Send after SetAddress = false, expected the backoff to end")
		}
		requireAllDelivered(t, restarted, 1)
	})
}

// A reboot closes no connection, which a second process of the same node imitates.
func TestNewProcessReplacesOpenConnection(t *testing.T) {
	first, second := startPair(t, Config{})
	sendUntilDelivered(t, first, second, 0)
	rebooted := startNode(t, 2, Config{})
	rebooted.SetAddress(1, first.Address())
	sendUntilDelivered(t, rebooted, first, 0)
	first.Send(2, buildFrame(1e6, 0))
	requireAllDelivered(t, rebooted, 1)
}

func TestIdleConnectionClosesWithoutLoss(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, config Config) {
		config.IdleTimeout = 300 * time.Millisecond
		first, second := startPair(t, config)
		for round := range 2 {
			first.Send(2, buildFrame(uint64(round), 0))
			requireAllDelivered(t, second, round+1)
			waitUntil(t, "the connection closes", func() bool { return first.countConnections()+second.countConnections() == 0 })
		}
		requireAllDelivered(t, first, 0)
		requireAllDelivered(t, second, 2)
	})
}

// echoReceiver returns each frame to its sender, or signals its arrival.
type echoReceiver struct {
	transport *Transport
	arrivals  chan struct{}
}

func (echo echoReceiver) HandleFrame(from topology.NodeID, frame []byte) {
	if echo.arrivals != nil {
		echo.arrivals <- struct{}{}
	} else {
		echo.transport.Send(from, frame)
	}
}

func (echoReceiver) HandleDisconnect(topology.NodeID) {}

func BenchmarkRoundTrip(b *testing.B) {
	for _, size := range []int{100, 10_000, 1_000_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			first, second := startPair(b, Config{})
			arrivals, frame := make(chan struct{}, 1), make([]byte, size)
			first.SetReceiver(echoReceiver{arrivals: arrivals})
			second.SetReceiver(echoReceiver{transport: second.Transport})
			b.SetBytes(2 * int64(size))
			b.ReportAllocs()
			for b.Loop() {
				first.Send(2, frame)
				<-arrivals
			}
		})
	}
}
