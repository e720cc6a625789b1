package layers

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Sink receives the data of one series in ascending order.
type Sink interface {
	AddReadings(timestamps []int64, values *codec.Column, start, end int) error
	// FindNextTimestamp returns the least timestamp from the given one on that is of use. The sink must discard what it
	// receives for the timestamps in between, which may have been overwritten.
	FindNextTimestamp(from int64) int64
}

// beginMerge moves the cursors of the last merge to times if it can be continued, which keeps their decoded blocks.
// Otherwise it closes them.
func (r *Reader) beginMerge(field row.FieldIndex, times row.TimeRange, output Sink) error {
	isContinued := output == r.mergedOutput && field == r.mergedField && times.Min > r.mergedTimes.Max
	r.mergedField = field
	r.mergedOutput = output
	r.mergedTimes = times
	if !isContinued {
		r.idle = append(r.idle, r.active...)
		r.active = r.active[:0]
		for _, source := range r.fragments {
			source.isMerged = false
		}
	}
	for len(r.active) > 0 && r.active[len(r.active)-1].head < times.Min {
		behind := r.active[len(r.active)-1]
		r.active = r.active[:len(r.active)-1]
		err := behind.seek(times.Min)
		r.requeue(behind)
		if err != nil {
			return err
		}
	}
	return r.AddMissingFragments(times)
}

// MergeField sends the field's readings within times from all fragments to output. A fragment sends everything before
// the next reading of any other fragment.
func (r *Reader) MergeField(field row.FieldIndex, times row.TimeRange, output Sink) (err error) {
	if times.Min > times.Max {
		return nil
	}
	err = r.beginMerge(field, times, output)
	for pending := r.fragments; err == nil; {
		// active descends by head. Of equal heads, the greatest rank is last.
		limit := times.Max
		if count := len(r.active); count > 1 {
			limit = min(limit, r.active[count-2].head)
		}
		var next *cursor
		switch count := len(r.active); {
		case len(pending) > 0 && (pending[0].isMerged || pending[0].times.Max < times.Min):
			pending = pending[1:]
			continue
		case len(pending) > 0 && pending[0].times.Min <= limit:
			pending[0].isMerged = true
			next = r.openCursor(pending[0], field, row.TimeRange{Min: times.Min, Max: r.mergeEnd}, output)
			err = next.seek(times.Min)
		case count == 0 || r.active[count-1].head > times.Max:
			return nil
		case count == 1 || r.active[count-2].head > times.Max:
			next = r.active[count-1]
			r.active = r.active[:count-1]
			err = next.send(limit)
		case r.active[count-1].head < limit:
			next = r.active[count-1]
			r.active = r.active[:count-1]
			err = next.send(limit - 1)
		default: // The reading is overwritten.
			next, r.active[count-2] = r.active[count-2], r.active[count-1]
			r.active = r.active[:count-1]
			err = next.skipOverwritten(r.active[count-2])
		}
		r.requeue(next)
	}
	r.mergedOutput = nil
	return err
}

func (r *Reader) openCursor(source *fragment, field row.FieldIndex, times row.TimeRange, output Sink) *cursor {
	var opened *cursor
	if last := len(r.idle) - 1; last >= 0 {
		opened = r.idle[last]
		r.idle = r.idle[:last]
	} else {
		opened = new(cursor)
	}
	opened.reset(r, source, field, times, output)
	return opened
}

func (r *Reader) requeue(moved *cursor) {
	if moved.done {
		r.idle = append(r.idle, moved)
		return
	}
	index := len(r.active)
	for r.active = append(r.active, moved); index > 0; index-- {
		other := r.active[index-1]
		if other.head > moved.head || other.head == moved.head && other.fragment.rank < moved.fragment.rank {
			break
		}
		r.active[index] = other
	}
	r.active[index] = moved
}

// Read visits the selection's readings within times, field by field, in ascending chunks. It reads the layers that
// reach the log index firstIndex, and applies no retention floor.
func (r *Reader) Read(selection catalog.Selection, times row.TimeRange, firstIndex topology.LogIndex,
	visit func(field row.FieldIndex, timestamps []int64, values *codec.Column) error,
) error {
	if err := r.prepareRead(selection, times, firstIndex); err != nil || len(r.fragments) == 0 {
		return err
	}
	return r.visitFragments(selection, times, visit)
}

// AnnounceFields makes the next calls of Read for single fields of selection share their fragments, like the fields of one call.
// That lasts until a read of anything else, or of other times. selection.Fields must not be modified meanwhile.
func (r *Reader) AnnounceFields(selection catalog.Selection) {
	r.announced, r.hasAnnouncedFragments = selection, false
}

// prepareRead is LoadFragments, unless the fragments of the announced fields serve.
func (r *Reader) prepareRead(selection catalog.Selection, times row.TimeRange, firstIndex topology.LogIndex) error {
	announced := r.announced
	isAnnounced := len(selection.Fields) == 1 && selection.Source == announced.Source && firstIndex == 0
	if isAnnounced {
		_, isAnnounced = slices.BinarySearch(announced.Fields, selection.Fields[0])
	}
	if !isAnnounced || r.hasAnnouncedFragments && times != r.announcedTimes {
		return r.LoadFragments(selection, times, firstIndex)
	}
	if r.hasAnnouncedFragments {
		r.mergedOutput = nil
		return nil
	}
	if err := r.LoadFragments(announced, times, firstIndex); err != nil {
		return err
	}
	r.announced, r.announcedTimes, r.hasAnnouncedFragments = announced, times, true
	return nil
}

// ReadSegment is Read for the segment with the given rank alone.
func (r *Reader) ReadSegment(rank int, selection catalog.Selection, times row.TimeRange,
	visit func(field row.FieldIndex, timestamps []int64, values *codec.Column) error,
) error {
	r.BeginSource(selection)
	if err := r.AddSegment(rank, times); err != nil || len(r.fragments) == 0 {
		return err
	}
	return r.visitFragments(selection, times, visit)
}

func (r *Reader) visitFragments(selection catalog.Selection, times row.TimeRange,
	visit func(field row.FieldIndex, timestamps []int64, values *codec.Column) error,
) error {
	output := &r.collector
	output.visit = visit
	output.clear()
	for _, output.field = range selection.Fields {
		if err := r.MergeField(output.field, times, output); err != nil {
			return err
		}
		if err := output.flush(); err != nil {
			return err
		}
	}
	return nil
}

const (
	// chunkReadings and chunkTextBytes end the chunks that Read passes to its visitor.
	chunkReadings  = 4096
	chunkTextBytes = 1 << 20
)

// collector is the sink that gathers readings into chunks.
type collector struct {
	field      row.FieldIndex
	visit      func(field row.FieldIndex, timestamps []int64, values *codec.Column) error
	timestamps []int64
	values     codec.Column
}

func (*collector) FindNextTimestamp(from int64) int64 { return from }

func (c *collector) AddReadings(timestamps []int64, values *codec.Column, start, end int) error {
	c.timestamps = append(c.timestamps, timestamps[start:end]...)
	c.values.AppendRange(values, start, end)
	if len(c.timestamps) < chunkReadings && len(c.values.Text) < chunkTextBytes {
		return nil
	}
	return c.flush()
}

func (c *collector) flush() error {
	if len(c.timestamps) == 0 {
		return nil
	}
	defer c.clear()
	return c.visit(c.field, c.timestamps, &c.values)
}

func (c *collector) clear() {
	c.timestamps = c.timestamps[:0]
	c.values.Reset()
}
