package store

import (
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// maxUndecodedSpan is the longest block that a query takes as stale throughout, without decoding its timestamps.
const maxUndecodedSpan = uint64(2 * segment.TenMinutes)

// addBuckets adds the 10-minute buckets of the ascending timestamps to set.
func addBuckets(set segment.TimeSet, timestamps []int64) segment.TimeSet {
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

// findStaleBuckets sets r.stale to a superset of the buckets within times that the loaded fragments touch. These are
// the fragments of the layers that the derived rollups do not reflect.
func (r *Reader) findStaleBuckets(times row.TimeRange) error {
	current := r.snapshot.version
	days := segment.Widen(times, segment.Day)
	stale := r.stale[segment.LevelTenMinutes][:0].AddWidened(current.PendingArchiveTimes, segment.Day)
	for _, source := range r.fragments {
		for i := 0; source.reader == nil && r.prepareBlock(source, i); i++ {
			stale = addBuckets(stale, source.blocks[i].Timestamps)
		}
		for i := 0; source.reader != nil && i < len(source.index.Blocks); i++ {
			switch block := source.index.Blocks[i]; {
			case !block.Times.Overlaps(days) || stale.Covers(block.Times):
			case uint64(block.Times.Max-block.Times.Min) <= maxUndecodedSpan:
				stale = stale.Add(segment.Widen(block.Times, segment.TenMinutes))
			default:
				timestamps, err := r.readTimestamps(source, block.Extent)
				if err != nil {
					return err
				}
				stale = addBuckets(stale, timestamps)
			}
		}
	}
	// Below finalFloor, the derived rollups are either complete or invalid.
	stale = stale.Clip(segment.Intersect(days, segment.From(current.FinalFloor)))
	r.stale[segment.LevelTenMinutes] = stale
	for level := range segment.LevelTenMinutes {
		r.stale[level] = r.stale[level][:0].AddWidened(stale, level.Width())
	}
	return nil
}

// clearStaleBuckets makes a walk trust all derived rollups.
func (r *Reader) clearStaleBuckets() {
	for level := range r.stale {
		r.stale[level] = r.stale[level][:0]
	}
}
