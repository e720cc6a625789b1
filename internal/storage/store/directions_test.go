package store

import (
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func (s *scriptedStore) declareDirections(selectors ...string) {
	directions, err := NewDirections(selectors)
	requireNoError(s.t, err)
	s.apply(testEntry{command: EncodeDirections(directions)})
	snapshot := s.Snapshot()
	defer snapshot.Release()
	if actual := snapshot.Directions(); actual != directions {
		s.t.Fatalf("Directions = %q, expected %q", actual, directions)
	}
}

// countReadingsWithDirections returns the number of readings of powerSeries within times whose 10-minute records have directions.
func countReadingsWithDirections(t *testing.T, store *Store, times row.TimeRange) (count int) {
	snapshot := store.Snapshot()
	defer snapshot.Release()
	requireNoError(t, snapshot.NewReader().Scan(catalog.Selection{Fields: []row.FieldIndex{0}}, times, &Scanner{
		MaxWidth:      segment.TenMinutes,
		VisitReadings: func(row.FieldIndex, []int64, *codec.Column, int, int) error { return nil },
		VisitRecords: func(_ row.FieldIndex, records []rollup.Record) (int, error) {
			for _, record := range records {
				if record.HasDirections && record.Count > 1 {
					count += int(record.Count)
				}
			}
			return len(records), nil
		},
	}))
	return count
}

func TestExpiredDirectionsOutlastTheirDeclaration(t *testing.T) {
	t.Parallel()
	const expectedCount = 1728 - 144 // The readings of a day, without those on the edges of buckets.
	requireDirections := func(t *testing.T, store *Store) {
		t.Helper()
		if store.versions.Current().FinalFloor < 2*segment.Day {
			t.Fatalf("finalFloor = %d, expected at least two days", store.versions.Current().FinalFloor)
		}
		if actual := countReadingsWithDirections(t, store, selectDays(1, 1)); actual != expectedCount {
			t.Fatalf("%d expired readings have directions, expected %d", actual, expectedCount)
		}
	}
	expireAsDirection := func(t *testing.T) *scriptedStore {
		store := newDailyStore(t, 4)
		store.declareDirections("power")
		floors := Floors{Readings: 2 * segment.Day, Rollups: math.MinInt64}
		store.apply(testEntry{command: EncodeRetention(floors.Readings, floors.Rollups), floors: &floors})
		return store
	}

	t.Run("final file rewritten", func(t *testing.T) {
		store := expireAsDirection(t)
		store.flush()
		store.declareDirections()
		original := store.versions.Current().Rollups.Finals[0]
		command, err := EncodeDeletion([]string{"power"}, selectDays(0, 1))
		requireNoError(t, err)
		store.apply(testEntry{command: command})
		store.expireReadings(3)
		requireNoError(t, store.Compact(t.Context()))
		if store.versions.Current().Rollups.FindFinal(segment.Day) == original {
			t.Fatal("the final file was not rewritten")
		}
		requireDirections(t, store.Store)
	})
	t.Run("declaration replaced before the final file is written", func(t *testing.T) {
		store := expireAsDirection(t)
		store.declareDirections("speed")
		store.declareDirections("speed", "angle")
		requireNoError(t, store.flushAll())
		reopened := openReplica(t, store.fileSystem.Crash(nil), store.options)
		requireNoError(t, reopened.mergeAll())
		requireDirections(t, reopened.Store)
	})
	t.Run("new replica writes the final file", func(t *testing.T) {
		store := expireAsDirection(t)
		store.declareDirections()
		requireNoError(t, store.flushAll())
		receiver := openReplica(t, memfs.New(), store.options)
		for receiver.applied < store.applied {
			requireNoError(t, receiver.installFrom(store.Store, receiver.applied+1))
		}
		requireNoError(t, receiver.mergeAll())
		requireDirections(t, receiver.Store)
	})
	t.Run("later days have none", func(t *testing.T) {
		store := expireAsDirection(t)
		store.declareDirections()
		store.expireReadings(3)
		requireDirections(t, store.Store)
		if actual := countReadingsWithDirections(t, store.Store, selectDays(2, 1)); actual != 0 {
			t.Fatalf("%d readings that expired after the declaration have directions, expected 0", actual)
		}
	})
}
