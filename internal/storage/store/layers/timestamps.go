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

// visitLists visits each timestamp list of a block of a segment's fragment. A list is valid during its visit.
func (r *Reader) visitLists(source *fragment, block segment.Extent, visit func(timestamps []int64)) (err error) {
	if err := source.reader.ReadColumnSet(&r.timestampColumns, block, 0); err != nil {
		return err
	}
	for list := range r.timestampColumns.ListCount() {
		if r.timestamps, err = source.reader.ReadTimestamps(r.timestamps, &r.timestampColumns, list); err != nil {
			return err
		}
		visit(r.timestamps)
	}
	return nil
}

// VisitTimestamps visits the timestamps within times of each list of the loaded fragments, which belong to segments.
func (r *Reader) VisitTimestamps(times row.TimeRange, visit func(timestamps []int64)) error {
	for _, source := range r.fragments {
		for _, block := range source.index.Blocks {
			if !block.Times.Overlaps(times) {
				continue
			}
			err := r.visitLists(source, block.Extent, func(timestamps []int64) {
				start, end := segment.FindRows(timestamps, times)
				visit(timestamps[start:end])
			})
			if err != nil {
				return err
			}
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
				if err := r.visitLists(source, block.Extent, func(timestamps []int64) { set = AddBuckets(set, timestamps) }); err != nil {
					return set, err
				}
			}
		}
	}
	return set, nil
}
