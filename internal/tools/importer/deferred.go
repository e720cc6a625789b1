package importer

import (
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// deferredReadings holds the readings that lie within a time range which an earlier window has read. They are partitioned by time,
// so the comparison reads the stored range once more for all of them, and not once per window.
type deferredReadings struct {
	// lastTimestamps holds the ascending end of each partition. The last is math.MaxInt64.
	lastTimestamps []int64
	records        *spillFile
}

// newDeferredReadings returns partitions of about partitionReadings each. It sorts sample, which is duplicateFinder.candidateTimes.
func newDeferredReadings(sample []int64, partitionReadings int) *deferredReadings {
	slices.Sort(sample)
	d := &deferredReadings{records: newSpillFile()}
	for part := range slices.Chunk(sample, max(1, partitionReadings/candidateSampleInterval)) {
		d.lastTimestamps = append(d.lastTimestamps, part[len(part)-1])
	}
	d.lastTimestamps = append(d.lastTimestamps, math.MaxInt64)
	return d
}

const deferredReadingBytes = 37

// addReading appends, in little-endian order:
//
//	| timestamp i64 | value_hash u64 | position i64 | block_index u32 | index u32 | series u32 | is_final u8 |
func (d *deferredReadings) addReading(reading *comparedReading) error {
	var record [deferredReadingBytes]byte
	binary.LittleEndian.PutUint64(record[0:], uint64(reading.timestamp))
	binary.LittleEndian.PutUint64(record[8:], reading.valueHash)
	binary.LittleEndian.PutUint64(record[16:], uint64(reading.position))
	binary.LittleEndian.PutUint32(record[24:], uint32(reading.blockIndex))
	binary.LittleEndian.PutUint32(record[28:], uint32(reading.index))
	binary.LittleEndian.PutUint32(record[32:], reading.series)
	if reading.isFinal {
		record[36] = 1
	}
	partitionIndex, _ := slices.BinarySearch(d.lastTimestamps, reading.timestamp)
	return d.records.appendRecord(partitionIndex, record[:])
}

func decodeDeferredReading(record []byte) comparedReading {
	return comparedReading{
		timestamp: int64(binary.LittleEndian.Uint64(record)), valueHash: binary.LittleEndian.Uint64(record[8:]),
		position: position(binary.LittleEndian.Uint64(record[16:])), blockIndex: int32(binary.LittleEndian.Uint32(record[24:])),
		index: int32(binary.LittleEndian.Uint32(record[28:])), series: binary.LittleEndian.Uint32(record[32:]), isFinal: record[36] != 0,
	}
}

// deferOverlappingReadings moves the window's readings within comparedTimes to c.deferred, and extends comparedTimes by the others.
// It moves none of a file in which each series ascends or descends.
func (c *comparison) deferOverlappingReadings() error {
	for len(c.comparedTimes) < len(c.index.series) {
		c.comparedTimes = append(c.comparedTimes, row.TimeRange{Min: math.MaxInt64, Max: math.MinInt64})
	}
	remaining := c.readings[:0]
	for _, reading := range c.readings {
		if !c.comparedTimes[reading.series].Contains(reading.timestamp) {
			remaining = append(remaining, reading)
		} else if err := c.deferred.addReading(&reading); err != nil {
			return err
		}
	}
	c.readings = remaining
	for _, reading := range remaining {
		times := &c.comparedTimes[reading.series]
		times.Min, times.Max = min(times.Min, reading.timestamp), max(times.Max, reading.timestamp)
	}
	return nil
}

// compareDeferred follows the last flushWindow. A window takes whole partitions, unless one exceeds its expected size.
func (c *comparison) compareDeferred(ctx context.Context) error {
	compareIfReached := func(readingCount int) error {
		if len(c.readings) < readingCount {
			return nil
		}
		window := c.readings
		c.readings = c.readings[:0]
		return c.compareReadings(ctx, window)
	}
	for partitionIndex := range c.deferred.lastTimestamps {
		err := c.deferred.records.visitPartition(partitionIndex, func(records []byte) error {
			for record := range slices.Chunk(records, deferredReadingBytes) {
				c.readings = append(c.readings, decodeDeferredReading(record))
				if err := compareIfReached(c.windowLimit); err != nil {
					return err
				}
			}
			return nil
		})
		if err == nil {
			err = compareIfReached(c.windowLimit / 4)
		}
		if err != nil {
			return err
		}
	}
	return compareIfReached(1)
}
