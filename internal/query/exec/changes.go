package exec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/api/changepage"
	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/plan"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/storage/store/layers"
)

const (
	// maxRoundCost ends a shard's part of a round after about that many readings, at the next entry or chunk. The other
	// shards then get their turn, and a slow subscriber holds no snapshot for long.
	maxRoundCost = 128 << 10
	// layerCost is that of opening a segment or a memtable.
	layerCost = 1024
	// rowBytesPerReading converts the size of a row to its cost.
	rowBytesPerReading = 4
	// maxChunkReadings bounds one record, which keeps a page of the longest strings below changepage.MaxBytes.
	maxChunkReadings, maxChunkStrings = 4096, 16
)

var errRoundSpent = errors.New("the shard has reached maxRoundCost")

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
		err = s.snapshot.VisitDeletions(previous, end, func(tombstone *segment.Tombstone, deleted keep.Series, isDropped bool) error {
			return s.sendDeletion(tombstone, deleted, isDropped, previous)
		})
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

// sendDeletion serves a subscriber that has the deletions through the log index previous.
func (s *changeSender) sendDeletion(tombstone *segment.Tombstone, deleted keep.Series, isDropped bool, previous topology.LogIndex) error {
	if name := deleted.FieldName; s.selectsSeries(deleted.SourceKey, name) {
		s.output.SetSource(deleted.SourceKey)
		switch {
		case tombstone.IsExpiry:
			s.output.AppendExpiry(name, tombstone.Times.Max+1)
		// The subscriber may have seen entries after its position, in a query or an interrupted answer.
		// Once the tombstone is flushed, files may have lost their timestamps too.
		case previous+1 < tombstone.Index && tombstone.Index <= s.snapshot.DurableIndex():
			s.output.AppendPurgedDeletion(name, tombstone.Times, s.position.Times)
		default:
			s.output.AppendDeletion(name, tombstone.Times, s.position.Times)
		}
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
		entries.IncludesExpired = s.plan.Feed.IncludesExpired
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
	if s.position.PartialIndex > s.position.Index {
		last = min(last, s.position.PartialIndex)
	}
	first, _ := s.selected.findSource(s.position.NextSource)
	for offset, source := range s.selected.sources[first:] {
		if offset > 0 && s.spent >= maxRoundCost {
			s.position.PartialIndex, s.position.NextSource, s.position.IsWithinSource = last, source.Source, false
			return nil
		}
		err := s.sendSource(rank, source.Selection)
		if errors.Is(err, errRoundSpent) {
			s.position.PartialIndex = last
			return nil
		}
		if err = cmp.Or(err, s.finishRecord(seriesCost)); err != nil {
			return err
		}
	}
	s.position.AdvanceTo(last)
	return s.finishRecord(layerCost)
}

// sendSource sends the readings of one source in a segment that follow the position. If it stops within the source,
// it moves the position there and returns errRoundSpent. It always sends maxRoundCost of them first, so a small source stays whole.
func (s *changeSender) sendSource(rank int, selection catalog.Selection) error {
	round, position, spentBefore := s.plan.Feed, &s.position, s.spent
	s.output.SetSource(s.catalog.SourceKey(selection.Source))
	sendFields := func(fields []row.FieldIndex, times row.TimeRange) error {
		if len(fields) == 0 {
			return nil
		}
		part := catalog.Selection{Source: selection.Source, Fields: fields}
		return s.reader.ReadSegment(rank, part, times, round.IncludesExpired, func(field row.FieldIndex, timestamps []int64, values *codec.Column) error {
			if round.MaySplitSources && s.spent-spentBefore >= maxRoundCost {
				position.NextSource, position.IsWithinSource, position.NextField, position.NextTimestamp = selection.Source, true, field, timestamps[0]
				return errRoundSpent
			}
			return s.sendColumn(s.catalog.FieldName(selection.Source, field), timestamps, values)
		})
	}
	remaining := selection.Fields
	if position.IsWithinSource && position.NextSource == selection.Source {
		index, isSelected := slices.BinarySearch(remaining, position.NextField)
		if remaining = remaining[index:]; isSelected {
			if err := sendFields(remaining[:1], segment.From(position.NextTimestamp)); err != nil {
				return err
			}
			remaining = remaining[1:]
		}
	}
	return sendFields(remaining, row.AllTime)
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
