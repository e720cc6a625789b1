package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func reportCongestion() bool { return true }
func reportIdleLink() bool   { return false }

func TestOnlyRepetitiveFramesAreCompressed(t *testing.T) {
	noise := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // It never fails.
	repetitive := bytes.Repeat(noise[:1000], 1000)
	var c compressor
	if c.compressFrame(noise, reportCongestion) != nil || c.compressFrame(repetitive[:minCompressedBytes-1], reportCongestion) != nil {
		t.Error("a random or small frame is compressed")
	}
	compressed := *c.compressFrame(repetitive, reportIdleLink)
	for range 1000 {
		c.compressFrame(noise, reportCongestion)
	}
	for range maxSkippedFrames {
		c.compressFrame(repetitive, reportIdleLink)
	}
	if c.compressFrame(repetitive, reportIdleLink) == nil {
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

func TestModeratelyRepetitiveFramesAreCompressedOnlyAfterCongestion(t *testing.T) {
	frame := make([]byte, minCompressedBytes)
	random := rand.NewChaCha8([32]byte{})
	for record := range slices.Chunk(frame, 64) {
		_, _ = random.Read(record[:16]) // It never fails.
	}
	var c compressor
	countCompressed := func(frameCount int, isCongested func() bool) (count int) {
		for range frameCount {
			if buffer := c.compressFrame(frame, isCongested); buffer != nil {
				compressionBuffers.Put(buffer)
				count++
			}
		}
		return count
	}
	before := countCompressed(4*maxSkippedFrames, reportIdleLink)
	during := countCompressed(1, reportCongestion)
	after := countCompressed(congestedFrameCount+4*maxSkippedFrames, reportIdleLink)
	if before != 0 || during != 1 || after != congestedFrameCount {
		t.Fatalf("with a factor of %d, the compressed frames before, during and after congestion are %d, %d and %d, expected 0, 1 and %d",
			c.factor.Load(), before, during, after, congestedFrameCount)
	}
}
