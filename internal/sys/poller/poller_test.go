package poller

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/nettest"
)

// connectSockets returns the two ends of a connection, which are closed when the test ends.
func connectSockets(t testing.TB, class Class) (dialed, accepted *Socket) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	original, err := net.Dial("tcp", inner.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	dialed, err = Adopt(original, Immediate)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close() })
	connection, err := NewListener(inner, class).Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	return dialed, connection.(*Socket)
}

func checkConnContract(t *testing.T, class Class) {
	nettest.TestConn(t, func() (first, second net.Conn, stop func(), err error) {
		dialed, accepted := connectSockets(t, class)
		return accepted, dialed, func() {
			dialed.Close()
			accepted.Close()
		}, nil
	})
}

func TestSocketImplementsConn(t *testing.T) {
	t.Run("immediate", func(t *testing.T) { checkConnContract(t, Immediate) })
	t.Run("deferrable", func(t *testing.T) { checkConnContract(t, Deferrable) })
}

// The data and the end of the input are often one event, and the read of the data is short.
func TestEndOfInputFollowsAShortRead(t *testing.T) {
	for range 200 {
		dialed, accepted := connectSockets(t, Deferrable)
		_ = accepted.SetReadDeadline(time.Now().Add(time.Minute))
		go func() {
			_, _ = dialed.Write([]byte("last"))
			dialed.Close()
		}()
		actual, err := io.ReadAll(accepted)
		if string(actual) != "last" || err != nil {
			t.Fatalf("read %q with error %v, expected %q", actual, err, "last")
		}
		accepted.Close()
	}
}

// checkEcho sends random vectors, some larger than the socket buffers, through an echo server.
func checkEcho(t *testing.T, seed uint64) {
	dialed, accepted := connectSockets(t, Deferrable)
	_ = dialed.SetDeadline(time.Now().Add(time.Minute))
	go func() { _, _ = io.Copy(accepted, accepted) }()
	source := rand.NewChaCha8([32]byte{byte(seed)})
	random := rand.New(source)
	for range 40 {
		expected := make([]byte, 1+random.IntN(1<<random.IntN(24)))
		_, _ = source.Read(expected)
		split := random.IntN(len(expected))
		var writing sync.WaitGroup
		writing.Go(func() {
			count, err := dialed.WriteVectors(expected[:split], nil, expected[split:])
			if count != len(expected) || err != nil {
				t.Errorf("seed %d: wrote %d bytes with error %v, expected %d", seed, count, err, len(expected))
			}
		})
		actual := make([]byte, len(expected))
		_, err := io.ReadFull(dialed, actual)
		writing.Wait()
		if err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("seed %d: the echo of %d bytes differs, with error %v", seed, len(expected), err)
			return
		}
	}
}

func TestConcurrentStreamsArriveIntact(t *testing.T) {
	defer SetInterval(0, time.Now())
	for _, period := range []time.Duration{0, 2 * time.Millisecond} {
		SetInterval(period, time.Now())
		var streams sync.WaitGroup
		for seed := range uint64(8) {
			streams.Go(func() { checkEcho(t, seed) })
		}
		streams.Wait()
	}
}

// On Linux the alarm relies on an event for each expiry of a descriptor that is never read.
func TestAlarmFiresAfterEverySetting(t *testing.T) {
	alarm, err := NewAlarm()
	if err != nil {
		t.Fatal(err)
	}
	defer alarm.Close()
	for count := range 200 {
		// A setting that is replaced, and ones that expire before and after the wait begins.
		alarm.Set(time.Hour)
		alarm.Set(time.Duration(count%3-1) * 200 * time.Microsecond)
		select {
		case <-alarm.Expired():
		case <-time.After(time.Minute):
			t.Fatalf("setting number %d did not expire", count)
		}
	}
}
