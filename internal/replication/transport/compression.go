package transport

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/s2"
)

// Rows carry the names of their fields until the sender has learned their IDs, and are then five times as large. That is when
// a cluster is busiest: at its start, and after clients have moved to another node. So a frame is compressed if a sample
// shows that it is that repetitive. Ordinary rows are not, and cost only an occasional sample. journal/transport.md has the measurements.
const (
	minCompressedBytes = 16 << 10
	// maxCompressedBytes bounds the time for which a frame holds up its sender, and the receiver's buffer.
	maxCompressedBytes = 16 << 20
	sampleBytes        = 12 << 10
	// minCompressionFactor is the least gain on the sample.
	minCompressionFactor = 2
	maxSkippedFrames     = 15

	// compressedFlag is set in the payload_bytes of a frame whose payload is an S2 block.
	compressedFlag = 1 << 31
)

var compressionBuffers = sync.Pool{New: func() any { return new([]byte) }}

// compressor compresses the frames for one peer. It is safe for concurrent use.
type compressor struct {
	// After each sample that has gained too little, one more frame than before goes without a sample.
	failureCount, skipCount atomic.Int32
}

// compressFrame returns the compressed frame in a buffer from compressionBuffers, or nil if that would gain too little.
func (c *compressor) compressFrame(frame []byte) *[]byte {
	if len(frame) < minCompressedBytes || len(frame) > maxCompressedBytes {
		return nil
	}
	if c.skipCount.Load() > 0 {
		c.skipCount.Add(-1)
		return nil
	}
	buffer := compressionBuffers.Get().(*[]byte)
	encodeBlock(buffer, frame[(len(frame)-sampleBytes)/2:][:sampleBytes])
	if len(*buffer)*minCompressionFactor > sampleBytes {
		compressionBuffers.Put(buffer)
		failureCount := c.failureCount.Load()
		c.skipCount.Store(failureCount)
		c.failureCount.Store(min(failureCount+1, maxSkippedFrames))
		return nil
	}
	c.failureCount.Store(0)
	encodeBlock(buffer, frame)
	return buffer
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
