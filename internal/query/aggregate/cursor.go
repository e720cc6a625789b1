package aggregate

import (
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
)

// noResult is the result of a sensorCursor for a time at which its sensor has no value.
const noResult = math.MinInt64

// A ChunkVisitor receives a non-empty, ascending chunk of one series. Its arguments are valid only during the call.
type ChunkVisitor = func(timestamps []int64, values *codec.Column) error

// A chunkConverter sets one result, or noResult, for each reading of a chunk.
type chunkConverter func(results, timestamps []int64, values *codec.Column) error

var errCursorClosed = errors.New("the cursor is closed")

// sensorCursor follows a sensor while another series is read. It holds one chunk at a time, with each reading converted to an integer.
type sensorCursor struct {
	meter  Meter
	maxGap uint64
	pull   func() (struct{}, bool)
	close  func()
	err    error
	isDone bool

	timestamps, results []int64 // The rest of the current chunk.
	// The last reading before those.
	heldTimestamp, heldResult int64

	converted, aligned []int64 // Scratch memory.
}

// open starts to follow the chunks that read passes to its visitor. The caller must call close.
func (c *sensorCursor) open(read func(ChunkVisitor) error, convert chunkConverter) {
	c.err, c.isDone, c.timestamps, c.results, c.heldResult = nil, false, nil, nil, noResult
	c.pull, c.close = iter.Pull(func(yield func(struct{}) bool) {
		c.err = read(func(timestamps []int64, values *codec.Column) error {
			c.converted = slices.Grow(c.converted[:0], len(timestamps))[:len(timestamps)]
			if err := convert(c.converted, timestamps, values); err != nil {
				return err
			}
			c.timestamps, c.results = timestamps, c.converted
			if !yield(struct{}{}) {
				return errCursorClosed
			}
			return c.meter.ChargeWork(len(timestamps))
		})
	})
}

// alignResults returns, for each timestamp, the result of the sensor's last reading that is at most maxGap older.
// Timestamps must ascend from call to call. The result is valid until the next call.
func (c *sensorCursor) alignResults(timestamps []int64) ([]int64, error) {
	aligned := c.aligned[:0]
	for len(timestamps) > 0 {
		switch {
		case len(c.timestamps) == 0 && !c.isDone:
			_, hasChunk := c.pull()
			if c.isDone = !hasChunk; c.err != nil {
				return nil, c.err
			}
		case len(c.timestamps) == 0 || c.timestamps[0] > timestamps[0]:
			count := len(timestamps)
			if len(c.timestamps) > 0 {
				count = countThrough(timestamps, c.timestamps[0]-1)
			}
			for _, timestamp := range timestamps[:count] {
				if uint64(timestamp-c.heldTimestamp) > c.maxGap {
					c.heldResult = noResult
				}
				aligned = append(aligned, c.heldResult)
			}
			timestamps = timestamps[count:]
		case c.timestamps[0] < timestamps[0]:
			c.skipReadings(countThrough(c.timestamps, timestamps[0]-1))
		default: // The sensors of one source mostly share their timestamps.
			count := min(len(timestamps), len(c.timestamps))
			for index, timestamp := range c.timestamps[:count] {
				if timestamp != timestamps[index] {
					count = index
					break
				}
			}
			aligned = append(aligned, c.results[:count]...)
			timestamps = timestamps[count:]
			c.skipReadings(count)
		}
	}
	c.aligned = aligned
	return aligned, nil
}

func (c *sensorCursor) skipReadings(count int) {
	c.heldTimestamp, c.heldResult = c.timestamps[count-1], c.results[count-1]
	c.timestamps, c.results = c.timestamps[count:], c.results[count:]
}
