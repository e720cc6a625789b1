package poller

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/juniper-grid/sensorlog/internal/sys/zerocopy"
)

// More writes block than there are pipes, and half of them fail with bytes in their pipe. No other connection may get those.
func TestBlockedWritesOfBuffers(t *testing.T) {
	content := make([]byte, 4*zerocopy.PageBytes+12345)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	var pool zerocopy.Pool
	defer pool.Trim()
	builder := pool.NewBuilder(8 * zerocopy.PageBytes)
	builder.Append(content)
	buffer := builder.Finish()
	if buffer == nil {
		t.Skip("the kernel provides no transparent huge pages, or refuses vmsplice")
	}
	defer buffer.Release()
	expected := slices.Concat([]byte("header"), content, []byte("trailer"))
	for range 2 {
		var writers sync.WaitGroup
		var receivers []*Socket
		for index := range 20 {
			receiver, sender := connectSockets(t, Immediate)
			receivers = append(receivers, receiver)
			writers.Go(func() {
				defer sender.Close()
				count, err := sender.WriteVectors(slices.Concat([][]byte{[]byte("header"), nil}, buffer.Extents, [][]byte{[]byte("trailer"), nil})...)
				if index%2 == 0 && (count != len(expected) || err != nil) {
					t.Errorf("write %d returned %d and error %v, expected %d", index, count, err, len(expected))
				}
			})
			if _, err := receiver.Read(make([]byte, 1)); err != nil {
				t.Fatal(err)
			}
		}
		for index, receiver := range receivers {
			if index%2 == 1 {
				receiver.Close()
				continue
			}
			_ = receiver.SetReadDeadline(time.Now().Add(time.Minute))
			if actual, err := io.ReadAll(receiver); err != nil || !bytes.Equal(actual, expected[1:]) {
				t.Errorf("connection %d received %d bytes and error %v, expected the %d that were sent", index, len(actual), err, len(expected)-1)
			}
		}
		writers.Wait()
	}
}

// An unmapped page stays allocated while a send queue refers to it, so its pool must count it until then.
func TestQueuedPagesCountTowardsThePoolLimit(t *testing.T) {
	const bufferBytes, receiveBufferBytes = zerocopy.PageBytes / 2, 64 << 10
	for name, emptyQueue := range map[string]func(receiver, sender *Socket){
		"read":   func(receiver, _ *Socket) { go func() { _, _ = io.Copy(io.Discard, receiver) }() },
		"closed": func(_, sender *Socket) { sender.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			var pool zerocopy.Pool
			builder := pool.NewBuilder(zerocopy.PageBytes)
			builder.Append(make([]byte, bufferBytes))
			buffer := builder.Finish()
			if buffer == nil {
				t.Skip("the kernel provides no transparent huge pages, or refuses vmsplice")
			}
			receiver, sender := connectSockets(t, Immediate)
			// The receive buffer takes only a part, so the rest stays queued whether the write completes or times out.
			if err := receiver.Control(func(descriptor int) error {
				return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferBytes)
			}); err != nil {
				t.Fatal(err)
			}
			var writer sync.WaitGroup
			writer.Go(func() { _, _ = sender.WriteVectors(slices.Clone(buffer.Extents)...) })
			waitUntilTrue(t, "the write has ended or blocks", func() bool {
				return sender.sentBytes.Load() == bufferBytes || sender.MeasureWriteStall(time.Now()) > 0 && sender.sentBytes.Load() > 2*receiveBufferBytes
			})
			_ = sender.SetWriteDeadline(time.Now())
			writer.Wait()
			buffer.Release()
			pool.Trim()
			builder = pool.NewBuilder(zerocopy.PageBytes)
			if builder.Append([]byte("x")) || pool.SizeBytes() != zerocopy.PageBytes {
				t.Fatalf("the pool has %d bytes or supplied a buffer, expected only the queued page", pool.SizeBytes())
			}
			emptyQueue(receiver, sender)
			waitUntilTrue(t, "the pool is empty", func() bool {
				pool.Trim()
				return pool.SizeBytes() == 0
			})
		})
	}
}

func waitUntilTrue(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}
