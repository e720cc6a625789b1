package store

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
)

// AwaitsKeepExamination reports whether the floor of some kept series may still fall; see Snapshot.ExamineKeptSeries.
func (s *Store) AwaitsKeepExamination() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isDue := s.keep.FindExamination()
	return isDue
}

// HasRowsUnderExamination reports whether one of the well-formed rows precedes the readings floor, and has a series whose floor may still fall.
func (s *Store) HasRowsUnderExamination(rows []byte) bool {
	s.mutex.Lock()
	rules := s.keep
	s.mutex.Unlock()
	for floor := s.ReadingsFloor(); len(rows) > 0; {
		var encoded row.Row
		if encoded, rows = row.NextRow(rows); encoded.Timestamp() >= floor {
			continue
		}
		for subject := range iterateRowSeries(s.catalog.Load(), encoded) {
			if rules.AwaitsExamination(subject.ID) {
				return true
			}
		}
	}
	return false
}

// ExamineKeptSeries returns the command that finishes the next keep.Examination, or nil if none is due, ctx has ended,
// or the object store does not answer.
// A series has lost nothing if it has readings, none of which is a string, and neither a rollup nor a trace of a string below its floor.
func (s *Snapshot) ExamineKeptSeries(ctx context.Context) []byte {
	due, isDue := s.keep.FindExamination()
	if !isDue {
		return nil
	}
	reader := s.NewReader()
	reader.SetObjectAccess(ObjectAccess{Context: ctx})
	var intact series.Set
	isInterrupted := false
	listTombstones := sync.OnceValues(func() ([]memtable.Tombstone, error) { return s.listTombstones(0) })
	s.Catalog().VisitSet(due.Series, func(selection catalog.Selection) bool {
		fields, err := reader.findIntactFields(selection, due.Floor)
		if err == nil { // A damaged source keeps its floor.
			intact = intact.AddFields(selection.Source, slices.DeleteFunc(fields, func(field row.FieldIndex) bool {
				return reader.mayHaveExpiredStrings(selection.Source, field, due.Floor, listTombstones)
			}))
		}
		isInterrupted = ctx.Err() != nil || errors.Is(err, segment.ErrObject) && !errors.Is(err, segment.ErrObjectLost)
		return !isInterrupted
	})
	if isInterrupted || ctx.Err() != nil {
		return nil
	}
	kind := byte(keepExamination)
	if s.store.shared.options.Format.Allows(topology.Format7) {
		kind = keepMarkedExamination
	}
	command := binary.AppendUvarint([]byte{commandKeep, commandVersion, kind}, due.Version)
	command = binary.AppendVarint(segment.AppendBytes(command, []byte(due.Selector)), due.Floor)
	return segment.AppendBytes(command, intact.Append(nil))
}

// findIntactFields returns the selection's fields that have readings, but neither a string nor a rollup below floor.
func (r *Reader) findIntactFields(selection catalog.Selection, floor int64) ([]row.FieldIndex, error) {
	var numeric, summarized []row.FieldIndex
	err := r.Latest(selection, row.AllTime, func(field row.FieldIndex, _ int64, value row.Value) error {
		if value.Kind != row.KindString {
			numeric = append(numeric, field)
		}
		return nil
	})
	if err != nil || len(numeric) == 0 {
		return nil, err
	}
	slices.Sort(numeric)
	selection.Fields = numeric
	err = r.Summarize(selection, segment.Before(floor), 0, func(field row.FieldIndex, _ int64, _ *rollup.Summary) error {
		summarized = append(summarized, field)
		return nil
	})
	if selection.Fields = removeFields(numeric, summarized); err != nil || len(selection.Fields) == 0 {
		return nil, err
	}
	// A series with a retained string may have had earlier ones. The scan takes rollups for the days without a string.
	var withStrings []row.FieldIndex
	err = r.Scan(selection, segment.From(floor), &Scanner{
		VisitReadings: func(field row.FieldIndex, _ []int64, values *codec.Column, start, end int) error {
			if !slices.Contains(withStrings, field) && slices.Contains(values.Kinds[start:end], row.KindString) {
				withStrings = append(withStrings, field)
			}
			return nil
		},
		VisitRecords: func(_ row.FieldIndex, records []rollup.Record) (int, error) { return len(records), nil },
		MaxWidth:     segment.Day, Omitted: rollup.AllFields, NeedsStrings: true,
	})
	slices.Sort(withStrings)
	return removeFields(selection.Fields, withStrings), err
}

// mayHaveExpiredStrings reports whether a series has a day below floor with only strings and no deletion, or cannot be read.
func (r *Reader) mayHaveExpiredStrings(source row.SourceID, field row.FieldIndex, floor int64, listTombstones func() ([]memtable.Tombstone, error)) bool {
	expired := segment.Intersect(segment.From(r.snapshot.floors.Rollups), segment.Before(floor))
	days, err := r.rollups.ListDaysWithoutNumbers(catalog.Selection{Source: source, Fields: []row.FieldIndex{field}}, expired)
	if err != nil || len(days) == 0 {
		return err != nil
	}
	tombstones, err := listTombstones()
	for _, tombstone := range tombstones {
		if tombstone.HasSeries(source, field) && tombstone.Times.Min <= tombstone.Times.Max {
			days = days.Remove(segment.Widen(tombstone.Times, segment.Day))
		}
	}
	return err != nil || len(days) > 0
}

// applyKeepExamination lowers the floor of intact series. It deletes what they have below their former floor: that can only be
// expired strings, which some replicas have removed and others have not.
func (s *Store) applyKeepExamination(index topology.LogIndex, arguments *segment.Parser, marksExpiry bool) {
	result := keep.Examination{Version: arguments.Uvarint(), Selector: string(arguments.Bytes()), Floor: arguments.Varint(), Series: arguments.SeriesSet()}
	if arguments.Finish("examination of kept series") != nil {
		return
	}
	s.mutex.Lock()
	previous, floors := s.keep, s.floors
	s.mutex.Unlock()
	next := previous.FinishExamination(result)
	if next == previous {
		return
	}
	// Another selector may have made a series writable below result.Floor since the leader's read.
	names, tombstone := s.catalog.Load(), &segment.Tombstone{HasRanges: true, IsExpiry: marksExpiry}
	tombstone.Times = segment.Intersect(segment.From(floors.Rollups), segment.Before(result.Floor))
	names.VisitSet(result.Series, func(selection catalog.Selection) bool {
		tombstone.Series = tombstone.Series.AddFields(selection.Source, slices.DeleteFunc(slices.Clone(selection.Fields), func(field row.FieldIndex) bool {
			return previous.FindFloor(floors, keep.NameSeries(names, selection.Source, field)) < result.Floor
		}))
		return true
	})
	s.addTombstone(index, tombstone)
	s.setKeep(next)
}
