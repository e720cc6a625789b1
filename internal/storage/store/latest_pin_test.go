package store

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// pinnedStore has one source, whose last field is a string.
type pinnedStore struct {
	*Store
	lastIndex topology.LogIndex
}

func openPinnedStore(t *testing.T) *pinnedStore {
	store, _, err := Open(memfs.New(), "/shard", NewShared(SharedOptions{}))
	requireNoError(t, err)
	t.Cleanup(func() { store.Close() })
	opened := &pinnedStore{Store: store}
	opened.writeRow(latest.MinCachedFields)
	return opened
}

// writeRow writes the log index as the timestamp and as each value.
func (s *pinnedStore) writeRow(numberCount int) {
	s.lastIndex++
	fields := []row.NamedField{{Name: "text", Value: row.StringValue(fmt.Append(nil, s.lastIndex))}}
	for field := range numberCount {
		fields = append(fields, row.NamedField{Name: fmt.Sprint("f", field), Value: row.IntValue(int64(s.lastIndex))})
	}
	s.Apply(s.lastIndex, row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), makeSourceKey("t"), int64(s.lastIndex), fields...))
}

func (s *pinnedStore) flushRows(t *testing.T) {
	s.Seal(Position{Index: s.lastIndex, Term: 1})
	requireNoError(t, s.Flush())
}

func (s *pinnedStore) pinLatest(t *testing.T) latest.Pin {
	snapshot := s.Snapshot()
	defer snapshot.Release()
	found, err := snapshot.NewReader().FindLatestRow(selectAllFields(snapshot.Catalog(), 0), row.AllTime)
	if err != nil || !found.IsPinned() {
		t.Fatalf("FindLatestRow returned %+v and error %v, expected a pinned row", found, err)
	}
	return found.Pin()
}

func checkPinnedRow(t *testing.T, timestamps []int64, values *codec.Column, expected topology.LogIndex) {
	t.Helper()
	last := len(timestamps) - 1
	for index, timestamp := range timestamps {
		if timestamp != int64(expected) || index < last && values.Bits[index] != uint64(expected) || string(values.Value(last).Text) != fmt.Sprint(expected) {
			t.Fatalf("the pin has the timestamps %v and the values %+v, expected %d in all", timestamps, values, expected)
		}
	}
}

func TestPinnedReadingsOutlastEachKindOfUpdate(t *testing.T) {
	t.Parallel()
	for name, update := range map[string]func(*testing.T, *pinnedStore){
		"new row":   func(_ *testing.T, s *pinnedStore) { s.writeRow(latest.MinCachedFields) },
		"new field": func(_ *testing.T, s *pinnedStore) { s.writeRow(latest.MinCachedFields + 1) },
		"flush":     func(t *testing.T, s *pinnedStore) { s.writeRow(latest.MinCachedFields); s.flushRows(t) },
		"search": func(t *testing.T, s *pinnedStore) {
			for range 4 { // Flushes stop updating an idle entry.
				s.Apply(s.lastIndex+1, row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), makeSourceKey("other"), 1, row.NamedField{Name: "f"}))
				s.lastIndex++
				s.flushRows(t)
			}
			s.writeRow(latest.MinCachedFields)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := openPinnedStore(t)
			before := store.pinLatest(t)
			update(t, store)
			after := store.pinLatest(t)
			checkPinnedRow(t, before.Timestamps, &before.Values, 1)
			checkPinnedRow(t, after.Timestamps, &after.Values, store.lastIndex)
			if before.ContentID == after.ContentID {
				t.Errorf("both pins have the ContentID %d, expected a new one", after.ContentID)
			}
		})
	}
}

func TestReleasedReadingsAreUpdatedInPlace(t *testing.T) {
	t.Parallel()
	store := openPinnedStore(t)
	first := store.pinLatest(t)
	store.flushRows(t)
	unchanged := store.pinLatest(t)
	if unchanged.ContentID != first.ContentID {
		t.Errorf("a flush changed the ContentID from %d to %d", first.ContentID, unchanged.ContentID)
	}
	first.Release()
	unchanged.Release()
	store.writeRow(latest.MinCachedFields)
	if updated := store.pinLatest(t); &updated.Timestamps[0] != &first.Timestamps[0] {
		t.Error("the update copied readings that have no pin")
	}
}

// A pin would keep an index for each field of the source alive, while its query is charged by the selected readings.
func TestFewFieldsOfAWideSourceAreNotPinned(t *testing.T) {
	t.Parallel()
	store := openPinnedStore(t)
	store.writeRow(1000)
	store.flushRows(t) // The newest rows of a memtable need no entry.
	snapshot := store.Snapshot()
	defer snapshot.Release()
	selection := selectAllFields(snapshot.Catalog(), 0)
	selection.Fields = selection.Fields[:50]
	found, err := snapshot.NewReader().FindLatestRow(selection, row.AllTime)
	requireNoError(t, err)
	if found.IsPinned() || len(found.Timestamps) != len(selection.Fields) {
		t.Errorf("the row has %d readings and IsPinned is %v, expected a copy of %d", len(found.Timestamps), found.IsPinned(), len(selection.Fields))
	}
}
