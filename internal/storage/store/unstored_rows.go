package store

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
)

type seriesName struct{ sourceKey, fieldName string }

// unstoredSeries holds the rows of one series that have not been found yet.
type unstoredSeries struct {
	keep.Series
	ordinalsByTimestamp map[int64][]int
	keptIndex           topology.LogIndex // The entry since which the series is kept.
}

// FindUnstoredRows returns the ordinals of the rows below the readings floor of which a series has no reading at their timestamp,
// and has had no deletion there since it is kept. The first attempt of a batch may have refused them as expired. It does I/O.
func (s *Store) FindUnstoredRows(ctx context.Context, rows []byte) (ordinals []int, err error) {
	snapshot := s.Snapshot()
	defer snapshot.Release()
	unstored := snapshot.groupKeptRows(rows)
	reader := snapshot.NewReader()
	reader.SetObjectAccess(ObjectAccess{Context: ctx})
	keptIndexes := map[topology.LogIndex]bool{}
	for _, current := range unstored {
		if err := current.removeStored(reader); err != nil {
			return nil, err
		} else if len(current.ordinalsByTimestamp) > 0 {
			keptIndexes[current.keptIndex] = true
		}
	}
	for keptIndex := range keptIndexes {
		err := snapshot.visitDeletedSeries(keptIndex, math.MaxUint64, func(logIndex topology.LogIndex, deleted keep.Series, times row.TimeRange, _ bool) error {
			// The tombstone of applyKeepExamination has such a range, and covers exactly the rows that were refused before it.
			mayBeExamination := times.Min <= snapshot.floors.Rollups && times.Max < snapshot.floors.Readings
			if current := unstored[seriesName{string(deleted.SourceKey), deleted.FieldName}]; current != nil && current.keptIndex == keptIndex && !mayBeExamination {
				// Below the floor that the series had then, a row was refused, and the deletion may be what has made it writable.
				times = segment.Intersect(times, segment.From(snapshot.keep.FindStartAt(logIndex, deleted)))
				maps.DeleteFunc(current.ordinalsByTimestamp, func(timestamp int64, _ []int) bool { return times.Contains(timestamp) })
			}
			return ctx.Err()
		})
		if err != nil {
			return nil, err
		}
	}
	for _, current := range unstored {
		for _, listed := range current.ordinalsByTimestamp {
			ordinals = append(ordinals, listed...)
		}
	}
	slices.Sort(ordinals)
	return slices.Compact(ordinals), nil
}

// groupKeptRows returns the series of the rows below the readings floor.
func (s *Snapshot) groupKeptRows(rows []byte) map[seriesName]*unstoredSeries {
	grouped := map[seriesName]*unstoredSeries{}
	for ordinal := 0; len(rows) > 0; ordinal++ {
		var encoded row.Row
		if encoded, rows = row.NextRow(rows); encoded.Timestamp() >= s.floors.Readings {
			continue
		}
		for subject := range iterateRowSeries(s.Catalog(), encoded) {
			if subject.SourceKey == nil { // A deletion has dropped it since CheckIDs.
				continue
			}
			name := seriesName{string(subject.SourceKey), subject.FieldName}
			if grouped[name] == nil {
				grouped[name] = &unstoredSeries{Series: subject, ordinalsByTimestamp: map[int64][]int{}, keptIndex: s.keep.FindIndex(subject)}
			}
			ordinals := grouped[name].ordinalsByTimestamp
			ordinals[encoded.Timestamp()] = append(ordinals[encoded.Timestamp()], ordinal)
		}
	}
	return grouped
}

// removeStored removes the timestamps at which the series has a reading.
func (u *unstoredSeries) removeStored(reader *Reader) error {
	if u.ID == keep.UndefinedID {
		return nil
	}
	timestamps := slices.Collect(maps.Keys(u.ordinalsByTimestamp))
	selection := catalog.Selection{Source: u.ID.Source(), Fields: []row.FieldIndex{u.ID.Field()}}
	return reader.Read(selection, row.TimeRange{Min: slices.Min(timestamps), Max: slices.Max(timestamps)}, func(_ row.FieldIndex, stored []int64, _ *codec.Column) error {
		for _, timestamp := range stored {
			delete(u.ordinalsByTimestamp, timestamp)
		}
		return nil
	})
}
