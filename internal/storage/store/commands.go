package store

import (
	"encoding/binary"
	"math"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// A command starts with its type and its version. Type 1 is row.CommandBatch.
const (
	commandDeletion         = 2
	commandRetention        = 3
	commandResolvedDeletion = 5
	commandDirections       = 7
	commandListing          = 8
	commandKeep             = 10
	commandVersion          = 1
)

// alignDeletion shrinks times to whole days below floor. It matters only for entries of releases before 0.5.0, whose leaders did not check.
func alignDeletion(times row.TimeRange, floor int64) row.TimeRange {
	if day := segment.LocateBucket(times.Min, segment.Day); times.Min < floor && day.Min != times.Min {
		times.Min = day.Max + 1
	}
	if day := segment.LocateBucket(times.Max, segment.Day); times.Max < floor && day.Max != times.Max {
		if day.Min == math.MinInt64 {
			return segment.NoTime
		}
		times.Max = day.Min - 1
	}
	return times
}

// EncodeRetention returns the command that raises the floors. Each is rounded down to a day and never
// decreases; math.MinInt64 leaves it unchanged. The rollups floor does not rise above the readings floor.
func EncodeRetention(readingsFloor, rollupsFloor int64) []byte {
	return binary.AppendVarint(binary.AppendVarint([]byte{commandRetention, commandVersion}, readingsFloor), rollupsFloor)
}

// listingFlag ends a result of EncodeListingRetention.
const listingFlag = 1

// EncodeListingRetention is EncodeRetention for topology.Format7, in which batches list their expired rows; see Store.UnlistedFloor.
func EncodeListingRetention(readingsFloor, rollupsFloor int64) []byte {
	return append(EncodeRetention(readingsFloor, rollupsFloor), listingFlag)
}

// ParseReadingsFloor returns the readings floor of a retention command, and math.MinInt64 for any other command.
func ParseReadingsFloor(command []byte) int64 {
	if len(command) < 2 || command[0] != commandRetention || command[1] != commandVersion {
		return math.MinInt64
	}
	arguments := segment.NewParser(command[2:])
	return rollup.BucketStart(arguments.Varint(), segment.Day)
}

// FindExpiredRows returns the ordinals of the well-formed rows that Apply would drop now.
func (s *Store) FindExpiredRows(rows []byte) (ordinals []int) {
	s.mutex.Lock()
	rules, floors := s.keep, s.floors.Raise(s.versions.Current().PurgedFloors)
	s.mutex.Unlock()
	for ordinal := 0; len(rows) > 0 && floors.Readings != math.MinInt64; ordinal++ {
		var encoded row.Row
		encoded, rows = row.NextRow(rows)
		if encoded.Timestamp() < floors.Readings && !isRowKept(rules, floors, s.catalog.Load(), encoded) {
			ordinals = append(ordinals, ordinal)
		}
	}
	return ordinals
}

// ReadingsFloor returns the oldest timestamp that the store accepts for every series.
func (s *Store) ReadingsFloor() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// After a forced recovery, received files can hide readings above the floor of the kept log.
	return max(s.floors.Readings, s.versions.Current().PurgedFloors.Readings)
}

func (s *Store) applyMaintenance(index topology.LogIndex, command []byte) {
	if len(command) < 2 || command[1] != commandVersion {
		return
	}
	switch arguments := segment.NewParser(command[2:]); command[0] {
	case commandDeletion:
		s.applySelectors(index, command)
	case commandMarkers:
		s.applyMarkers(command)
	case commandRetention:
		s.applyRetention(&arguments)
	case commandResolvedDeletion:
		if tombstone, _, droppedTurbines := decodeResolvedDeletion(command); tombstone != nil {
			s.markDroppedTurbines(index, droppedTurbines)
			s.addTombstone(index, tombstone)
		}
	case commandListing:
		s.applyListing(index, command)
	case commandKeep:
		s.applyKeep(index, &arguments)
	case commandDirections:
		s.applyDirections(Directions(command[2:]))
	}
}

func (s *Store) applyRetention(arguments *segment.Parser) {
	floors := segment.Floors{
		Readings: rollup.BucketStart(arguments.Varint(), segment.Day),
		Rollups:  rollup.BucketStart(arguments.Varint(), segment.Day),
	}
	rest := *arguments
	isListing := rest.Uvarint() == listingFlag
	if isListing {
		arguments = &rest
	}
	if arguments.Finish("retention command") != nil {
		return
	}
	s.mutex.Lock()
	previousFloor := s.floors.Readings
	s.mutex.Unlock()
	if isListing && floors.Readings > previousFloor {
		s.fixUnlistedFloor(previousFloor)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.floors = s.floors.Raise(floors)
	s.floors.Rollups = min(s.floors.Rollups, s.floors.Readings)
	s.active.ChargeCommand(0)
}

// EncodeDirections returns the command that replaces the declaration.
func EncodeDirections(directions Directions) []byte {
	return append([]byte{commandDirections, commandVersion}, directions...)
}

func (s *Store) applyDirections(directions Directions) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.directions = s.directions.ReplaceWith(directions, s.floors.Readings)
	s.active.ChargeCommand(0)
}

// Directions returns the declaration in force.
func (s *Snapshot) Directions() Directions {
	return ParseStoredDirections(string(s.directions))
}
