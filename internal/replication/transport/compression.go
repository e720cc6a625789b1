package transport

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"
)

// Compression costs several times the CPU time of sending, so a frame is compressed in two cases. journal/transport.md has the measurements.
//
// Rows carry the names of their fields until the sender has learned their IDs, and are then five times as large. That is when
// a cluster is busiest: at its start, and after clients have moved to another node. Such frames shrink by repetitiveFactor.
// Rows with one or two values shrink by minCompressionFactor, which pays only while the network is the bottleneck.
// Ordinary rows shrink by less, and cost only an occasional sample.
const (
	minCompressedBytes = 16 << 10
	// maxCompressedBytes bounds the time for which a frame holds up its sender, and the receiver's buffer.
	maxCompressedBytes   = 16 << 20
	sampleBytes          = 12 << 10
	repetitiveFactor     = 5
	minCompressionFactor = 2
	// A link is congested if minBacklogBytes wait for it, or if its round trips show minQueueDelay in a queue on the way.
	minBacklogBytes = 64 << 10
	minQueueDelay   = 8 * time.Millisecond
	// A pause of the peer looks the same, so one such finding compresses only congestedFrameCount further frames.
	congestedFrameCount = 16
	maxSkippedFrames    = 15

	// compressedFlag is set in the payload_bytes of a frame whose payload is an S2 block.
	compressedFlag = 1 << 31
)

var compressionBuffers = sync.Pool{New: func() any { return new([]byte) }}

// compressor compresses the frames for one peer. It is safe for concurrent use.
type compressor struct {
	// After each sample below repetitiveFactor, one more frame than before goes without a sample.
	failureCount, skipCount atomic.Int32
	// factor is the gain on the last sample, rounded down.
	factor atomic.Int32
	// congestedCount is the number of further frames for which the link counts as congested.
	congestedCount atomic.Int32
}

// compressFrame returns the compressed frame in a buffer from compressionBuffers, or nil if that would gain too little.
func (c *compressor) compressFrame(frame []byte, isCongested func() bool) *[]byte {
	if len(frame) < minCompressedBytes || len(frame) > maxCompressedBytes {
		return nil
	}
	factor := c.estimateFactor(frame)
	switch {
	case factor < minCompressionFactor:
		return nil
	case factor >= repetitiveFactor:
	case c.congestedCount.Load() > 0:
		c.congestedCount.Add(-1)
	case isCongested():
		c.congestedCount.Store(congestedFrameCount)
	default:
		return nil
	}
	buffer := compressionBuffers.Get().(*[]byte)
	encodeBlock(buffer, frame)
	return buffer
}

// estimateFactor returns the gain on a sample of frame, or of a recent one.
func (c *compressor) estimateFactor(frame []byte) int32 {
	if c.skipCount.Load() > 0 {
		c.skipCount.Add(-1)
		return c.factor.Load()
	}
	buffer := compressionBuffers.Get().(*[]byte)
	defer compressionBuffers.Put(buffer)
	encodeBlock(buffer, frame[(len(frame)-sampleBytes)/2:][:sampleBytes])
	factor := int32(sampleBytes / len(*buffer))
	c.factor.Store(factor)
	if factor >= repetitiveFactor {
		c.failureCount.Store(0)
		return factor
	}
	failureCount := c.failureCount.Load()
	c.skipCount.Store(failureCount)
	c.failureCount.Store(min(failureCount+1, maxSkippedFrames))
	return factor
}

// isCongested reports whether earlier frames are waiting for the network.
func (remote *peer) isCongested() bool {
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	sender := remote.sender
	if sender == nil || sender.socket == nil {
		return false
	}
	var unsentBytes int
	var queueDelay time.Duration
	_ = unwrapSocket(sender.socket).Control(func(descriptor int) error { // A closed socket has no backlog.
		unsentBytes, queueDelay = measureBacklog(descriptor)
		return nil
	})
	return len(sender.queue)+unsentBytes >= minBacklogBytes || queueDelay >= minQueueDelay
}

func encodeBlock(buffer *[]byte, data []byte) {
	*buffer = s2.Encode(slices.Grow((*buffer)[:0], s2.MaxEncodedLen(len(data))), data)
}

// decompressFrame returns the frame in a buffer from compressionBuffers.
func decompressFrame(payload []byte) (*[]byte, error) {
	sizeBytes, err := s2.DecodedLen(payload)
	if err != nil || sizeBytes > maxCompressedBytes {
		return nil, fmt.Errorf("%w: compressed frame states %d bytes, expected a valid size of at most %d", ErrCorruption, sizeBytes, maxCompressedBytes)
	}
	buffer := compressionBuffers.Get().(*[]byte)
	*buffer, err = s2.Decode(slices.Grow((*buffer)[:0], sizeBytes), payload)
	if err != nil {
		return nil, fmt.Errorf("%w: compressed frame of %d bytes: %w", ErrCorruption, len(payload), err)
	}
	return buffer, nil
}
