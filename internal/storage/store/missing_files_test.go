package store

import (
	"errors"
	"testing"
	"time"
)

func TestDeletedSegmentIsNoticedDespiteItsOpenDescriptor(t *testing.T) {
	t.Parallel()
	for name, check := range map[string]func(*Store){
		"digest": func(s *Store) {
			snapshot := s.Snapshot()
			defer snapshot.Release()
			if _, err := snapshot.Digest(t.Context()); !errors.Is(err, ErrCorruption) {
				t.Errorf("Digest returned %v, expected ErrCorruption", err)
			}
		},
		"scrub": func(s *Store) {
			requireNoError(t, s.Scrub(1))
			later := s.shared.options.Now().Add(time.Minute)
			s.shared.options.Now = func() time.Time { return later }
			requireNoError(t, s.Scrub(1))
		},
	} {
		store := newDailyStore(t, 3)
		countReadings(t, store.Store) // It opens every segment.
		deleted := store.versions.Current().Segments[len(store.versions.Current().Segments)-1]
		requireNoError(t, store.fileSystem.Remove(deleted.Path()))
		check(store.Store)
		if ranges := store.DamagedRanges(); len(ranges) != 1 || ranges[0].First != deleted.First {
			t.Errorf("%s: the damaged ranges are %v, expected one from index %d", name, ranges, deleted.First)
		}
	}
}
