package layers

import (
	"sort"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// SelectSegment makes the current source's data in one segment its only fragment, for FindLastReading. It reports whether
// that segment has any within times.
func (r *Reader) SelectSegment(rank int, times row.TimeRange) (isFound bool, err error) {
	r.fragments = r.fragments[:0]
	selected, err := r.addSegmentFragment(rank, times)
	if selected == nil || err != nil {
		return false, err
	}
	blocks := selected.index.Blocks
	r.selectedBlockCount = sort.Search(len(blocks), func(i int) bool { return blocks[i].Times.Min > times.Max })
	if selected.reader.File().IsStub() {
		r.lastReadings, err = selected.reader.ReadLastReadings(r.lastReadings[:0], r.source)
	}
	return err == nil, err
}

// FindLastReading returns the field's undeleted reading with the greatest timestamp within times in the selected segment.
// times must not end after those of SelectSegment. The value's text is valid until the next call.
func (r *Reader) FindLastReading(field row.FieldIndex, times row.TimeRange) (timestamp int64, value row.Value, isFound bool, err error) {
	selected, walker := r.fragments[0], &r.lastCursor
	blocks := selected.index.Blocks
	walker.reset(r, selected, field, times, nil)
	if selected.reader.File().IsStub() {
		if last, isDecided := r.findStubReading(field, times, walker.Deleted); isDecided && last != nil {
			return last.Timestamp, last.Value, true, nil
		} else if isDecided {
			return 0, row.Value{}, false, nil
		}
	}
	for index := min(r.selectedBlockCount, walker.blockCount) - 1; index >= 0 && blocks[index].Times.Max >= times.Min; index-- {
		if err := walker.loadBlock(index); err != nil {
			return 0, row.Value{}, false, err
		}
		if start, end := segment.FindRows(walker.Timestamps, times); start < end {
			return walker.Timestamps[end-1], walker.Values.Value(end - 1), true, nil
		}
	}
	return 0, row.Value{}, false, nil
}
