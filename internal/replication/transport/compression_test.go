package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func reportBacklog() int   { return minBacklogBytes }
func reportNoBacklog() int { return minBacklogBytes - 1 }

func TestOnlyRepetitiveFramesAreCompressed(t *testing.T) {
	noise := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // It never fails.
	repetitive := bytes.Repeat(noise[:1000], 1000)
	var c compressor
	if c.compressFrame(noise, reportBacklog) != nil || c.compressFrame(repetitive[:minCompressedBytes-1], reportBacklog) != nil {
		t.Error("a random or small frame is compressed")
	}
	compressed := *c.compressFrame(repetitive, reportNoBacklog)
	for range 1000 {
		c.compressFrame(noise, reportBacklog)
	}
	for range maxSkippedFrames {
		c.compressFrame(repetitive, reportNoBacklog)
	}
	if c.compressFrame(repetitive, reportNoBacklog) == nil {
		t.Errorf("compression has not resumed after %d repetitive frames", maxSkippedFrames)
	}
	if len(compressed) > len(repetitive)/10 {
		t.Errorf("%d repetitive bytes are compressed to %d, expected at most a tenth", len(repetitive), len(compressed))
	}
	encode := func(payload []byte) []byte {
		return append(appendFlaggedHeader(nil, 1, payload, compressedFlag), payload...)
	}
	reader := frameReader{source: bytes.NewReader(slices.Concat(encode(compressed), appendFrame(nil, 1, noise), encode(compressed))), allowsCompression: true}
	for index, expected := range [][]byte{repetitive, noise, repetitive} {
		_, actual, err := reader.readFrame()
		if err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("frame %d has %d bytes and error %v, expected the %d that were sent", index, len(actual), err, len(expected))
		}
	}
	for name, payload := range map[string][]byte{"truncated": compressed[:len(compressed)/2], "too large": binary.AppendUvarint(nil, maxCompressedBytes+1)} {
		reader := frameReader{source: bytes.NewReader(encode(payload)), allowsCompression: true}
		if _, _, err := reader.readFrame(); !errors.Is(err, ErrCorruption) {
			t.Errorf("%s block: error = %v, expected ErrCorruption", name, err)
		}
	}
}

// The two frames exceed the queue of a connection that is still being dialed, unless they are compressed.
func TestFramesAreCompressedBeforeTheyAreQueued(t *testing.T) {
	first, second := startPair(t, Config{MaxQueueBytes: 1 << 20})
	remote := first.findPeer(2)
	remote.mutex.Lock()
	remote.sender = newConnection(remote, *first.identity.Load())
	remote.mutex.Unlock()
	first.Send(2, buildFrame(0, 1<<20))
	if !first.Send(2, buildFrame(1, 1<<20)) {
		t.Error("the second frame does not fit in the queue")
	}
	second.Send(1, buildFrame(0, 1<<20))
	requireAllDelivered(t, first, 1)
}

func TestModeratelyRepetitiveFramesAreCompressedOnlyBehindABacklog(t *testing.T) {
	frame := make([]byte, 1<<20)
	random := rand.NewChaCha8([32]byte{})
	for record := range slices.Chunk(frame, 64) {
		_, _ = random.Read(record[:16]) // It never fails.
	}
	var c compressor
	for index := range 4 * maxSkippedFrames {
		if c.compressFrame(frame, reportNoBacklog) != nil {
			t.Fatalf("round %d: a frame with a factor of %d is compressed without a backlog", index, c.factor.Load())
		}
		if c.compressFrame(frame, reportBacklog) == nil {
			t.Fatalf("round %d: a frame with a factor of %d is not compressed behind a backlog", index, c.factor.Load())
		}
	}
}
