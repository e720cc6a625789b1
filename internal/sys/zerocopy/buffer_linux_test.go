package zerocopy

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// buildBuffer skips the test if the kernel has no huge pages.
func buildBuffer(t *testing.T, pool *Pool, content []byte) *Buffer {
	t.Helper()
	builder := pool.NewBuilder(64 * PageBytes)
	for rest := content; len(rest) > 0; {
		count := min(len(rest), 1+rand.IntN(100_000))
		if count%2 == 0 {
			builder.Append(append(builder.AvailableBuffer(), rest[:count]...))
		} else {
			builder.Append(rest[:count])
		}
		rest = rest[count:]
	}
	buffer := builder.Finish()
	if buffer == nil {
		t.Skip("the kernel provides no transparent huge pages, or refuses vmsplice")
	}
	return buffer
}

func generateBytes(sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(sizeBytes)}).Read(content)
	return content
}

func TestBuffersSharePagesAndReleaseThem(t *testing.T) {
	var pool Pool
	var buffers []*Buffer
	otherBytes := CountResidentBytes()
	sizes := []int{1, PageBytes - 1, PageBytes, 700_001, 2*PageBytes + 2, 3}
	totalBytes := 0
	for _, sizeBytes := range sizes {
		buffers = append(buffers, buildBuffer(t, &pool, generateBytes(sizeBytes)))
		totalBytes += sizeBytes
	}
	if expected := int64(totalBytes/PageBytes+1) * PageBytes; pool.SizeBytes() != expected || CountResidentBytes() != otherBytes+expected {
		t.Errorf("the pool has %d bytes and the process %d, expected %d", pool.SizeBytes(), CountResidentBytes(), expected)
	}
	for index, buffer := range buffers {
		buffer.Retain()
		buffer.Release()
		if buffer.SizeBytes != sizes[index] || !bytes.Equal(bytes.Join(buffer.Extents, nil), generateBytes(sizes[index])) || !Contains(buffer.Extents[0]) {
			t.Errorf("the buffer of %d bytes differs from what was appended", sizes[index])
		}
		buffer.Release()
	}
	pool.Trim()
	if pool.SizeBytes() != 0 || CountResidentBytes() != otherBytes || Contains(make([]byte, 1)) {
		t.Errorf("the pool keeps %d bytes and the process %d, expected none", pool.SizeBytes(), CountResidentBytes())
	}
}

func TestBuilderFailsAtItsLimit(t *testing.T) {
	var pool Pool
	builder := pool.NewBuilder(2 * PageBytes)
	if builder.Append(make([]byte, 2*PageBytes+1)) || builder.Append([]byte{1}) || builder.Finish() != nil || pool.UsedBytes() != 0 {
		t.Errorf("a buffer past the limit was built, or left %d bytes in use", pool.UsedBytes())
	}
	pool.Trim()
}

// On loopback the receiver's queue refers to the sender's pages, long after the acknowledgment.
func TestSentBytesOutlastTheReuseOfTheirAddresses(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	receiver, dialError := net.Dial("tcp", listener.Addr().String())
	sender, acceptError := listener.AcceptTCP()
	if err := errors.Join(dialError, acceptError); err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	defer sender.Close()
	var pool Pool
	content := generateBytes(8000)
	buffer := buildBuffer(t, &pool, content)
	extent := buffer.Extents[0]
	raw, _ := sender.SyscallConn()
	pipe := AcquirePipe()
	defer pipe.Release()
	_ = raw.Control(func(descriptor uintptr) {
		if count, err := pipe.Send(int(descriptor), [][]byte{extent}); count != len(content) || err != nil {
			t.Errorf("Send returned %d and error %v, expected %d", count, err, len(content))
		}
	})
	buffer.Release()
	pool.Trim()
	clear(extent) // As the next buffer at this address would overwrite it.
	_ = unix.Madvise(extent, unix.MADV_DONTNEED)
	received := make([]byte, len(content))
	if _, err := io.ReadFull(receiver, received); err != nil || !bytes.Equal(received, content) {
		t.Errorf("the received bytes differ from the sent ones; error %v", err)
	}
}

// A socket of records shows each step in which the kernel passes on the pages of a pipe.
func TestSendPassesWholePacketsToTheSocket(t *testing.T) {
	const stepCount, restBytes = 20, 1000 // More than a pipe holds.
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(ends[0])
	defer unix.Close(ends[1])
	var pool Pool
	defer pool.Trim()
	content := generateBytes(1 + stepCount*maxSpliceBytes + restBytes)
	buffer := buildBuffer(t, &pool, content)
	defer buffer.Release()
	pipe := AcquirePipe()
	defer pipe.Release()
	if capacityBytes, _ := unix.FcntlInt(uintptr(pipe.writeEnd), unix.F_GETPIPE_SZ, 0); capacityBytes < pipeBytes {
		t.Skipf("the kernel limits the pipe to %d bytes", capacityBytes)
	}
	unsent, expected := buffer.Extents[0][1:], content[1:] // No step starts at a page boundary.
	record := make([]byte, 2*maxSpliceBytes)
	for len(expected) > 0 {
		sentBytes, err := pipe.Send(ends[0], [][]byte{unsent})
		if err != nil && !errors.Is(err, unix.EAGAIN) {
			t.Fatal(err)
		}
		unsent = unsent[sentBytes:]
		count, err := unix.Read(ends[1], record)
		if expectedCount := min(len(expected), maxSpliceBytes); err != nil || !bytes.Equal(record[:count], expected[:expectedCount]) {
			t.Fatalf("a record has %d bytes and error %v, expected the next %d bytes", count, err, expectedCount)
		}
		expected = expected[count:]
	}
}
