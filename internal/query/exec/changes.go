package exec

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/api/changepage"
	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/layers"
)

const (
	// maxRoundCost ends a shard's part of a round after about that many readings, at the next entry or source. The other
	// shards then get their turn, and a slow subscriber holds no snapshot for long.
	maxRoundCost = 128 << 10
	// layerCost is that of opening a segment or a memtable.
	layerCost = 1024
	// rowBytesPerReading converts the size of a row to its cost.
	rowBytesPerReading = 4
	// maxChunkReadings bounds one record, which keeps a page of the longest strings below changepage.MaxBytes.
	maxChunkReadings, maxChunkStrings = 4096, 16
)

// changeSender sends the events of one shard at a time, for OperationChanges.
type changeSender struct {
	*worker
	output   changepage.Encoder
	position plan.FeedPosition
	selected *feedSelections // Nil until the shard needs them.
	filter   *scope.Scope    // The plan's selectors, for series that no catalog has. Nil until selectsSeries needs it.
	// hasNewKeep means that the selectors of kept series have changed since the position.
	hasNewKeep bool
	spent      int
	report     []byte // Scratch memory.
}

// sendChanges sends some events after the round's position, and then the shard's report.
func (s *changeSender) sendChanges(task *shardTask) (err error) {
	round := s.plan.Feed
	s.position, s.selected, s.spent = round.FindPosition(task.shard), nil, 0
	// A renewed snapshot can hold entries after task.index. Those in memtables are left to the next round.
	end := max(task.index, s.snapshot.DurableIndex())
	epoch := consensus.EpochOf(task.term)
	report := plan.FeedReport{Shard: task.shard, Floors: segment.Floors(s.snapshot.Floors()), DirectoryEpoch: s.snapshot.FindDirectoryEpoch(round.DirectoryEpoch)}
	previous := s.position.DeletionIndex
	switch rebuiltIndex, isPending := s.snapshot.FindLastRebuild(end); {
	case previous > 0 && s.position.Epoch == epoch && previous < rebuiltIndex:
		epoch = plan.RebuiltEpoch
	case isPending && (previous == 0 || s.position.Epoch == epoch): // The position would follow a change that reads do not show yet.
		return fmt.Errorf("%w: the stub of a rebuilt object is not installed yet", store.ErrObject)
	}
	isInLog := previous == 0 || s.position.Epoch == epoch && previous <= end
	s.position.Epoch, s.position.DeletionIndex = epoch, end
	if err := s.widenTimes(previous, end); err != nil {
		return err
	}
	retained := s.executor.feedMemtables.retain(task.shard, s.snapshot, s.executor.MemtableRetention)
	declaration := s.snapshot.KeepDeclaration()
	s.hasNewKeep = declaration.Version != s.position.KeepVersion
	if previous < end { // Otherwise a renewed snapshot is ahead of the position, and the next round sends the floors.
		s.position.KeepVersion = declaration.Version
	}
	if round.IsProbe || !isInLog {
		s.position.AdvanceTo(end)
		err = s.loadSelections()
	} else if previous < end {
		err = s.snapshot.VisitDeletions(previous, end, s.sendDeletion)
		if err == nil && s.hasNewKeep {
			err = s.snapshot.VisitKeptFloors(s.sendExpiry)
		}
	}
	for err == nil && s.position.Index < end && s.spent < maxRoundCost && report.DirectoryEpoch == round.DirectoryEpoch {
		err = s.sendNextLayer(retained)
	}
	if err != nil {
		return err
	}
	report.Position, report.Keep = s.position, declaration.Selectors
	s.report = report.Append(s.report[:0])
	s.output.AppendRecord(changepage.RecordPosition, s.report)
	return s.finishRecord(1)
}

// finishRecord sends a full page, and accounts for the work of the last record.
func (s *changeSender) finishRecord(cost int) error {
	s.spent += cost
	if len(s.output.Page) >= changepage.TargetBytes {
		if err := s.flushPage(); err != nil {
			return err
		}
	}
	return s.charge(cost)
}

func (s *changeSender) flushPage() error {
	if page := s.output.TakePage(); len(page) > 0 {
		return s.emitPage(page, false)
	}
	return nil
}

// selectsSeries also works for a series that no catalog has.
func (s *changeSender) selectsSeries(key []byte, name string) bool {
	if s.filter == nil {
		selectors := slices.Clone(s.plan.Selectors) // scope.New sorts them, and other workers share the plan.
		for index := range selectors {
			selectors[index] = slices.Clone(selectors[index])
		}
		s.filter = scope.New(selectors)
	}
	return s.filter.ContainsSeries(key, name)
}

func (s *changeSender) sendExpiry(key []byte, name string, floor int64) error {
	if s.selectsSeries(key, name) {
		s.output.SetSource(key)
		s.output.AppendExpiry(name, floor)
	}
	return s.finishRecord(len(s.plan.Selectors))
}

func (s *changeSender) sendDeletion(key []byte, name string, times row.TimeRange, isDropped bool) error {
	if s.selectsSeries(key, name) {
		s.output.SetSource(key)
		s.output.AppendDeletion(name, times, s.position.Times)
		// A selector that was added meanwhile makes the floor event spare what the series had lost before its drop.
		if isDropped && s.hasNewKeep {
			s.output.AppendExpiry(name, s.snapshot.Floors().Readings)
		}
	}
	return s.finishRecord(len(s.plan.Selectors))
}

func (s *changeSender) loadSelections() (err error) {
	if s.selected == nil {
		s.selected, err = s.findFeedSelections()
	}
	if err == nil && len(s.selected.sources) > 0 {
		s.position.HasSeries = true
	}
	return err
}

// sendNextLayer advances the position through the memtable or the segment that has the next entry.
func (s *changeSender) sendNextLayer(retained []store.MemtableReference) error {
	if err := s.loadSelections(); err != nil {
		return err
	}
	if len(s.selected.sources) == 0 {
		s.position.AdvanceTo(s.position.DeletionIndex)
		return nil
	}
	entries, err := s.snapshot.OpenEntries(s.position.Index, s.position.DeletionIndex, retained)
	switch {
	case err != nil:
		return err
	case entries != nil:
		return s.sendEntries(entries)
	}
	return s.sendSegment()
}

func (s *changeSender) sendEntries(entries *store.EntryReader) error {
	var lastIndex topology.LogIndex
	for index, encoded := range entries.IterateRows() {
		if index != lastIndex && s.spent >= maxRoundCost {
			s.position.AdvanceTo(index - 1)
			return nil
		}
		lastIndex = index
		if rank, isSelected := s.selected.findSource(encoded.Source()); isSelected {
			if err := s.sendRow(entries, index, encoded, &s.selected.sources[rank]); err != nil {
				return err
			}
		}
		if err := s.finishRecord(len(encoded) / rowBytesPerReading); err != nil {
			return err
		}
	}
	s.position.AdvanceTo(entries.Last)
	return nil
}

// sendRow copies a row whose values are all selected, and otherwise sends those values one by one.
func (s *changeSender) sendRow(entries *store.EntryReader, index topology.LogIndex, encoded row.Row, source *feedSource) error {
	s.output.SetSource(s.catalog.SourceKey(source.Source))
	mayHide := entries.MayHideValues(index, encoded)
	if source.names != "" && !mayHide && len(encoded) <= changepage.TargetBytes {
		s.output.AppendRow(source.names, encoded)
		return nil
	}
	timestamps := []int64{encoded.Timestamp()}
	sendValue := func(field row.FieldIndex, value row.Value) error {
		if mayHide && entries.HidesValue(index, encoded, field) {
			return nil
		}
		s.output.AppendReadings(s.catalog.FieldName(source.Source, field), timestamps, func(int) row.Value { return value })
		return s.finishRecord(1)
	}
	var err error
	if len(source.Fields) <= layers.MaxLookupFields {
		for _, field := range source.Fields {
			if value, isFound := encoded.Find(field); isFound && err == nil {
				err = sendValue(field, value)
			}
		}
		return err
	}
	for values := encoded.Values(); err == nil && values.Next(); {
		if _, isSelected := slices.BinarySearch(source.Fields, values.Field); isSelected {
			err = sendValue(values.Field, values.Value)
		}
	}
	return err
}

// sendSegment sends the net effect of a segment, which may start before the position, source by source.
func (s *changeSender) sendSegment() error {
	rank, last, err := s.snapshot.LocateSegment(s.position.Index + 1)
	if err != nil {
		return err
	}
	// Another replica, or this one before a merge, may have sent the first sources from a segment with another end.
	if s.position.NextSource > 0 {
		last = min(last, s.position.PartialIndex)
	}
	first, _ := s.selected.findSource(s.position.NextSource)
	for offset, source := range s.selected.sources[first:] {
		if offset > 0 && s.spent >= maxRoundCost {
			s.position.PartialIndex, s.position.NextSource = last, source.Source
			return nil
		}
		s.output.SetSource(s.catalog.SourceKey(source.Source))
		err := s.reader.ReadSegment(rank, source.Selection, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
			return s.sendColumn(s.catalog.FieldName(source.Source, field), timestamps, values)
		})
		if err = cmp.Or(err, s.finishRecord(seriesCost)); err != nil {
			return err
		}
	}
	s.position.AdvanceTo(last)
	return s.finishRecord(layerCost)
}

func (s *changeSender) sendColumn(name string, timestamps []int64, values *codec.Column) error {
	chunkLength := maxChunkReadings
	if len(values.Text) > 0 {
		chunkLength = maxChunkStrings
	}
	for start := 0; start < len(timestamps); start += chunkLength {
		chunk := timestamps[start:min(len(timestamps), start+chunkLength)]
		s.output.AppendReadings(name, chunk, func(index int) row.Value { return values.Value(start + index) })
		if err := s.finishRecord(len(chunk)); err != nil {
			return err
		}
	}
	return nil
}
