package store

import (
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// Before topology.Format7, a batch was stored without a record of the rows that were refused as expired. Those rows precede the
// readings floor that the shard had at its first retention command of that format, the unlisted floor. Two markers with
// consecutive source IDs hold it: unlistedFloorKey followed by the floor, and then unlistedFloorKey alone, by which both are found.
const unlistedFloorKey = "\x80\x00f"

// fixUnlistedFloor makes floor the unlisted floor, unless that is fixed already.
func (s *Store) fixUnlistedFloor(floor int64) {
	if !s.HasFixedUnlistedFloor() {
		s.defineMarker(binary.LittleEndian.AppendUint64([]byte(unlistedFloorKey), uint64(floor)))
		s.defineMarker([]byte(unlistedFloorKey))
	}
}

// HasFixedUnlistedFloor reports whether every batch from now on must list its expired rows.
func (s *Store) HasFixedUnlistedFloor() bool {
	_, isFixed := s.Catalog().LookupSource([]byte(unlistedFloorKey))
	return isFixed
}

// UnlistedFloor returns the timestamp below which an applied batch may lack a row without listing it among its omissions,
// unless dedup.Index.ListsExpiredRows reports that batch.
func (s *Store) UnlistedFloor() int64 { return s.findUnlistedFloor(s.ReadingsFloor()) }

func (s *Store) findUnlistedFloor(readingsFloor int64) int64 {
	names := s.Catalog()
	source, isFixed := names.LookupSource([]byte(unlistedFloorKey))
	if !isFixed {
		return readingsFloor
	}
	return int64(binary.LittleEndian.Uint64(names.SourceKey(source - 1)[len(unlistedFloorKey):]))
}

// maxUnlistedBatches bounds Store.unlistedBatches. The Go client sends the rest of a batch at once after a refusal.
const maxUnlistedBatches = 1024

// unlistedBatch is a batch without row.BatchHeader.ListsExpiredRows that has stored rows below the readings floor.
// Its records cannot tell which (journal/bugs/go-client-kept-row-during-upgrade.md).
type unlistedBatch struct {
	key row.BatchKey
	// fingerprintSum is the sum of the fingerprints of those rows.
	fingerprintSum uint64
}

// addUnlistedBatch requires Store.mutex.
func (s *Store) addUnlistedBatch(batch unlistedBatch) {
	s.unlistedBatches = append(s.unlistedBatches[max(0, len(s.unlistedBatches)+1-maxUnlistedBatches):], batch)
}

// HasStoredKeptRows reports whether fingerprints are those of exactly the rows below the readings floor that the batch with key has stored.
// False proves nothing, because only unlistedBatches are known.
func (s *Store) HasStoredKeptRows(key row.BatchKey, fingerprints row.Fingerprints) bool {
	expected := unlistedBatch{key: key}
	for index := range fingerprints.Len() {
		expected.fingerprintSum += fingerprints.At(index)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Contains(s.unlistedBatches, expected)
}

// ExpireTogether reports whether no floor can ever have refused some of rows, but not all. They have passed CheckIDs with names.
func (s *Store) ExpireTogether(rows []byte, names *catalog.Catalog) bool {
	s.mutex.Lock()
	rules := s.keep
	s.mutex.Unlock()
	first, _ := row.NextRow(rows)
	firstKey, day := names.FindSourceKey(first), segment.LocateBucket(first.Timestamp(), segment.Day)
	for len(rows) > 0 {
		var encoded row.Row
		if encoded, rows = row.NextRow(rows); !day.Contains(encoded.Timestamp()) || !rules.HaveEqualFloors(firstKey, names.FindSourceKey(encoded)) {
			return false
		}
	}
	return true
}

// FindRowsBelow returns the ordinals of the well-formed rows that precede floor.
func FindRowsBelow(rows []byte, floor int64) (ordinals []int) {
	for ordinal := 0; len(rows) > 0; ordinal++ {
		var encoded row.Row
		if encoded, rows = row.NextRow(rows); encoded.Timestamp() < floor {
			ordinals = append(ordinals, ordinal)
		}
	}
	return ordinals
}
