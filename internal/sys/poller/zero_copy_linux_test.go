package poller

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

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
