package layers

import (
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// maxUndecodedSpan is the longest block that counts as touching every bucket of its range, so that its timestamps need no decoding.
const maxUndecodedSpan = uint64(2 * segment.TenMinutes)

// AddBuckets adds the 10-minute buckets of the ascending timestamps to set.
func AddBuckets(set segment.TimeSet, timestamps []int64) segment.TimeSet {
	for len(timestamps) > 0 {
		bucket := segment.LocateBucket(timestamps[0], segment.TenMinutes)
		_, count := segment.FindRows(timestamps, bucket)
		set = set.Add(bucket)
		timestamps = timestamps[count:]
	}
	return set
}

// readTimestamps returns the timestamps of a block of a segment's fragment. They are valid until the next call.
func (r *Reader) readTimestamps(source *fragment, block segment.Extent) (_ []int64, err error) {
	if err := source.reader.ReadColumnSet(&r.timestampColumns, block, 0); err != nil {
		return nil, err
	}
	r.timestamps, err = source.reader.ReadTimestamps(r.timestamps, &r.timestampColumns)
	return r.timestamps, err
}

// VisitTimestamps visits the timestamps within times of each block of the loaded fragments, which belong to segments.
func (r *Reader) VisitTimestamps(times row.TimeRange, visit func(timestamps []int64)) error {
	for _, source := range r.fragments {
		for _, block := range source.index.Blocks {
			if !block.Times.Overlaps(times) {
				continue
			}
			timestamps, err := r.readTimestamps(source, block.Extent)
			if err != nil {
				return err
			}
			start, end := segment.FindRows(timestamps, times)
			visit(timestamps[start:end])
		}
	}
	return nil
}

// AddTouchedBuckets adds to set a superset of the 10-minute buckets within days in which the loaded fragments have readings.
func (r *Reader) AddTouchedBuckets(set segment.TimeSet, days row.TimeRange) (segment.TimeSet, error) {
	for _, source := range r.fragments {
		for i := 0; source.reader == nil && r.prepareBlock(source, i); i++ {
			set = AddBuckets(set, source.blocks[i].Timestamps)
		}
		for i := 0; source.reader != nil && i < len(source.index.Blocks); i++ {
			switch block := source.index.Blocks[i]; {
			case !block.Times.Overlaps(days) || set.Covers(block.Times):
			case uint64(block.Times.Max-block.Times.Min) <= maxUndecodedSpan:
				set = set.Add(segment.Widen(block.Times, segment.TenMinutes))
			default:
				timestamps, err := r.readTimestamps(source, block.Extent)
				if err != nil {
					return set, err
				}
				set = AddBuckets(set, timestamps)
			}
		}
	}
	return set, nil
}
