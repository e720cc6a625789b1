package store

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
)

// This file applies package keep to the writes and the reads of a store.

// The kinds of commandKeep.
const (
	keepDeclaration = iota
	keepExamination
	keepMarkedExamination // Its tombstone IsExpiry. It needs topology.Format7.
)

// EncodeKeep returns the command that replaces the selectors of the kept series. It needs topology.Format6.
func EncodeKeep(declared keep.Declaration) []byte {
	command := binary.AppendUvarint([]byte{commandKeep, commandVersion, keepDeclaration}, declared.Version)
	command = binary.AppendUvarint(command, uint64(len(declared.Selectors)))
	for _, selector := range declared.Selectors {
		command = segment.AppendBytes(command, []byte(selector))
	}
	return command
}

// IsKeep reports whether command has the type that EncodeKeep and Snapshot.ExamineKeptSeries return.
func IsKeep(command []byte) bool { return len(command) > 0 && command[0] == commandKeep }

func (s *Store) applyKeep(index topology.LogIndex, arguments *segment.Parser) {
	if kind := arguments.Uvarint(); kind == keepExamination || kind == keepMarkedExamination {
		s.applyKeepExamination(index, arguments, kind == keepMarkedExamination)
		return
	}
	declared := keep.Declaration{Version: arguments.Uvarint()}
	for range arguments.Count() {
		declared.Selectors = append(declared.Selectors, string(arguments.Bytes()))
	}
	if arguments.Finish("keep command") != nil {
		return
	}
	s.mutex.Lock()
	previous, floors := s.keep, s.floors
	s.mutex.Unlock()
	s.setKeep(previous.Replace(declared, index, floors, s.catalog.Load()))
}

func (s *Store) setKeep(next *keep.Rules) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if next != s.keep {
		s.keep, s.cache = next, nil
	}
	s.active.ChargeCommand(0)
}

// iterateRowSeries yields the series of a named or a numbered row. It yields a zero SourceKey for IDs that names lacks.
func iterateRowSeries(names *catalog.Catalog, encoded row.Row) iter.Seq[keep.Series] {
	return func(yield func(keep.Series) bool) {
		if !encoded.Named() {
			for field := range encoded.Fields() {
				if !yield(lookUpSeries(names, encoded.Source(), field)) {
					return
				}
			}
			return
		}
		key, fieldNames := encoded.Names()
		source, isSourceDefined := names.LookupSource(key)
		for len(fieldNames) > 0 {
			var name []byte
			name, fieldNames = row.NextName(fieldNames)
			subject := keep.Series{ID: keep.UndefinedID, SourceKey: key, FieldName: string(name)}
			if field, isDefined := names.LookupField(source, name); isSourceDefined && isDefined {
				subject.ID = series.MakeID(source, field)
			}
			if !yield(subject) {
				return
			}
		}
	}
}

// lookUpSeries returns a zero SourceKey for a series that is undefined or dropped.
func lookUpSeries(names *catalog.Catalog, source row.SourceID, field row.FieldIndex) keep.Series {
	if int(field) >= names.FieldCount(source) || names.Dropped().Contains(source, field) {
		return keep.Series{ID: keep.UndefinedID}
	}
	return keep.NameSeries(names, source, field)
}

// isRowKept reports whether every series of a row is writable at its timestamp.
func isRowKept(rules *keep.Rules, floors segment.Floors, names *catalog.Catalog, encoded row.Row) bool {
	if encoded.Timestamp() < floors.Rollups || !rules.HasSelectors() {
		return false
	}
	for subject := range iterateRowSeries(names, encoded) {
		// CheckIDs refuses the row of a dropped series, so that its sender repeats it with names.
		if subject.SourceKey != nil && encoded.Timestamp() < rules.FindFloor(floors, subject) {
			return false
		}
	}
	return true
}

// HasRowsBelow reports whether one of the well-formed rows precedes floor.
func HasRowsBelow(rows []byte, floor int64) bool {
	for len(rows) > 0 && floor != math.MinInt64 {
		var encoded row.Row
		if encoded, rows = row.NextRow(rows); encoded.Timestamp() < floor {
			return true
		}
	}
	return false
}

// KeepDeclaration returns the selectors of the kept series.
func (s *Snapshot) KeepDeclaration() keep.Declaration { return s.keep.Declaration() }

// mayKeep reports whether a field of source can have stored readings between the floors.
func (s *Snapshot) mayKeep(source row.SourceID) bool {
	return s.keep != nil && s.floors.Readings > s.floors.Rollups && s.keep.MayMatchSource(s.Catalog().SourceKey(source))
}

// findReadingsFloor returns the least timestamp at which a series is readable.
func (s *Snapshot) findReadingsFloor(source row.SourceID, field row.FieldIndex) int64 {
	if subject := lookUpSeries(s.Catalog(), source, field); subject.SourceKey != nil {
		return s.keep.FindFloor(segment.Floors(s.floors), subject)
	}
	return s.floors.Readings
}

// FindLeastReadingsFloor returns a timestamp below which no series is readable.
func (s *Snapshot) FindLeastReadingsFloor() int64 {
	if s.keep.HasSelectors() {
		return s.floors.Rollups
	}
	return s.floors.Readings
}

// FindFloors returns the floors of the selection's series. Readings is the greatest among them.
func (s *Snapshot) FindFloors(selection catalog.Selection) Floors {
	if len(selection.Fields) == 0 || !s.mayKeep(selection.Source) {
		return s.floors
	}
	floors := Floors{Readings: s.floors.Rollups, Rollups: s.floors.Rollups}
	for _, field := range selection.Fields {
		floors.Readings = max(floors.Readings, s.findReadingsFloor(selection.Source, field))
	}
	return floors
}

// CutByFloors splits off the leading fields of selection that have the same floors, and returns those floors.
func (s *Snapshot) CutByFloors(selection catalog.Selection) (first, rest catalog.Selection, floors Floors) {
	count, floors := len(selection.Fields), s.floors
	if count > 0 && s.mayKeep(selection.Source) {
		floors.Readings = s.findReadingsFloor(selection.Source, selection.Fields[0])
		for count = 1; count < len(selection.Fields) && s.findReadingsFloor(selection.Source, selection.Fields[count]) == floors.Readings; {
			count++
		}
	}
	first, rest = selection, selection
	first.Fields, rest.Fields = selection.Fields[:count], selection.Fields[count:]
	return first, rest, floors
}

// visitRetained calls read for the parts of selection, in order, each with the part of times in which it is readable.
func (s *Snapshot) visitRetained(selection catalog.Selection, times row.TimeRange, read func(catalog.Selection, row.TimeRange) error) error {
	for {
		first, rest, floors := s.CutByFloors(selection)
		if err := read(first, segment.Intersect(times, segment.From(floors.Readings))); err != nil || len(rest.Fields) == 0 {
			return err
		}
		selection = rest
	}
}

// scanKept is Scan for a source with mayKeep. Late writes bypass the rollup files between the floors, so it reads kept readings there.
func (r *Reader) scanKept(selection catalog.Selection, times row.TimeRange, scanner *Scanner) error {
	snapshot := r.snapshot
	if scanner.VisitRecords != nil {
		if err := snapshot.FindFloors(selection).CheckAggregate(times); err != nil {
			return err
		}
	}
	scanRollups := func(single catalog.Selection, times row.TimeRange) error {
		if times.Min > times.Max {
			return nil
		}
		return r.rollups.Scan(single, times, scanner)
	}
	for index, field := range selection.Fields {
		single, remaining := catalog.Selection{Source: selection.Source, Fields: selection.Fields[index : index+1]}, times
		subject := lookUpSeries(snapshot.Catalog(), selection.Source, field)
		floor := snapshot.findReadingsFloor(selection.Source, field)
		r.storedTimes = snapshot.keep.AppendStoredTimes(r.storedTimes[:0], segment.Floors(snapshot.floors), subject)
		for _, stored := range r.storedTimes {
			if err := scanRollups(single, segment.Intersect(remaining, segment.Before(stored.Min))); err != nil {
				return err
			}
			if err := r.rollups.ScanReadings(single, segment.Intersect(remaining, stored), floor, scanner); err != nil {
				return err
			}
			remaining = segment.Intersect(remaining, segment.After(stored.Max))
		}
		if err := scanRollups(single, remaining); err != nil {
			return err
		}
	}
	return nil
}

// removeExpiredLatest returns found without the readings that precede the floor of their series.
func (r *Reader) removeExpiredLatest(source row.SourceID, found *latest.Row) *latest.Row {
	snapshot := r.snapshot
	if snapshot.keep == nil || len(found.Timestamps) == 0 || slices.Min(found.Timestamps) >= snapshot.floors.Readings {
		return found
	}
	retained := &r.retainedLatest
	retained.Reset()
	for index, field := range found.Fields {
		if timestamp := found.Timestamps[index]; snapshot.isRetained(source, field, timestamp) {
			retained.Fields, retained.Timestamps = append(retained.Fields, field), append(retained.Timestamps, timestamp)
			retained.Values.Append(found.Values.Value(index))
		}
	}
	if len(retained.Fields) > 0 {
		retained.Names = snapshot.Catalog().ListNames(source, retained.Fields)
	}
	return retained
}

func (s *Snapshot) isRetained(source row.SourceID, field row.FieldIndex, timestamp int64) bool {
	return timestamp >= s.floors.Readings || timestamp >= s.findReadingsFloor(source, field)
}
