package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

// A marker is a byte string in a shard's set, which loses only superseded ones. Package directory defines their meaning.
//
// The catalog holds each as a source without fields, so segments, transfers and backups carry it. Its key starts
// with a padded length, which no valid source key has: it has no labels, and no selector matches it.
const (
	markerPrefix      = "\x80\x00m"
	epochMarkerPrefix = "\x80\x00e"
)

const (
	commandMarkers         = 4
	epochCommandHeaderSize = 6
)

// EncodeMarkers returns the command that adds markers. Like a batch, it is refused unless epoch is current.
func EncodeMarkers(epoch sharding.Epoch, markers ...[]byte) []byte {
	command := binary.LittleEndian.AppendUint32([]byte{commandMarkers, commandVersion}, epoch)
	command = binary.AppendUvarint(command, uint64(len(markers)))
	for _, marker := range markers {
		command = segment.AppendBytes(command, marker)
	}
	return command
}

// ParseEpoch returns the epoch of a batch, of a result of EncodeMarkers or of a source lookup. Other commands have none.
func ParseEpoch(command []byte) (epoch sharding.Epoch, hasEpoch bool) {
	if row.IsBatch(command) {
		header, _, err := row.ParseBatch(command)
		return header.Epoch, err == nil
	}
	if len(command) < epochCommandHeaderSize || command[0] != commandMarkers && command[0] != commandSourceLookup || command[1] != commandVersion {
		return 0, false
	}
	return binary.LittleEndian.Uint32(command[2:]), true
}

func (s *Store) applyMarkers(command []byte) {
	epoch, hasEpoch := ParseEpoch(command)
	if !hasEpoch {
		return
	}
	arguments := segment.NewParser(command[epochCommandHeaderSize:])
	markers := make([][]byte, arguments.Count())
	for index := range markers {
		markers[index] = arguments.Bytes()
	}
	if arguments.Finish("markers command") != nil {
		return
	}
	s.raiseDirectoryEpoch(sharding.DirectoryEpochOf(epoch))
	for _, marker := range markers {
		s.defineMarker(append([]byte(markerPrefix), marker...))
	}
}

// defineMarker excludes the end of a compaction, which would otherwise lose the marker and reuse its ID.
func (s *Store) defineMarker(key []byte) {
	s.catalogState.mutex.Lock()
	defer s.catalogState.mutex.Unlock()
	s.Catalog().DefineSource(key)
	s.chargeCatalog()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.active.ChargeCommand(len(key))
}

// IsWrite reports whether command only adds rows or markers.
func IsWrite(command []byte) bool {
	return row.IsBatch(command) || len(command) > 0 && command[0] == commandMarkers
}

// MarkerDropped starts the marker of a deletion that drops series from the catalog. The deletion's index and the
// names of their turbines follow, in 8 bytes each. The shard still knows their batch IDs, so they must keep their shard.
const MarkerDropped = 2

// encodeDroppedTurbines returns the distinct names of the turbines of which dropped has a whole source, or nothing
// without a directory. A source that keeps a field still shows its turbine and its farm.
func encodeDroppedTurbines(layout sharding.Layout, definitions *catalog.Catalog, dropped series.Set) (encoded []byte) {
	if !layout.HasDirectory() {
		return nil
	}
	isListed := map[sharding.NameHash]bool{}
	definitions.VisitSet(dropped, func(selection catalog.Selection) bool {
		if dropped.FindCoverage(selection.Source) != series.AllFields {
			return true
		}
		key := layout.FindKey(definitions.SourceKey(selection.Source))
		if name := key.NameTurbine(); key != (sharding.Key{}) && !isListed[name] {
			isListed[name] = true
			encoded = binary.LittleEndian.AppendUint64(encoded, uint64(name))
		}
		return true
	})
	return encoded
}

func (s *Store) markDroppedTurbines(index topology.LogIndex, names []byte) {
	if len(names) > 0 {
		key := binary.LittleEndian.AppendUint64(append([]byte(markerPrefix), MarkerDropped), uint64(index))
		s.defineMarker(append(key, names...))
	}
}

func encodeEpochMarker(epoch sharding.DirectoryEpoch) (key [len(epochMarkerPrefix) + 2]byte) {
	binary.LittleEndian.PutUint16(key[copy(key[:], epochMarkerPrefix):], uint16(epoch))
	return key
}

func hasReachedEpoch(definitions *catalog.Catalog, epoch sharding.DirectoryEpoch) bool {
	if epoch == 0 {
		return true
	}
	key := encodeEpochMarker(epoch)
	_, found := definitions.LookupSource(key[:])
	return found
}

// raiseDirectoryEpoch defines the markers of all epochs up to epoch, ascending.
func (s *Store) raiseDirectoryEpoch(epoch sharding.DirectoryEpoch) {
	if hasReachedEpoch(s.Catalog(), epoch) {
		return
	}
	for previous := range epoch {
		key := encodeEpochMarker(previous + 1)
		s.defineMarker(key[:])
	}
}

func findDirectoryEpoch(definitions *catalog.Catalog, minEpoch sharding.DirectoryEpoch) sharding.DirectoryEpoch {
	epoch := minEpoch
	for epoch < sharding.MaxDirectoryEpoch && hasReachedEpoch(definitions, epoch+1) {
		epoch++
	}
	return epoch
}

// FindDirectoryEpoch returns the greatest directory epoch of any applied command, or minEpoch if that is greater.
func (s *Store) FindDirectoryEpoch(minEpoch sharding.DirectoryEpoch) sharding.DirectoryEpoch {
	return findDirectoryEpoch(s.Catalog(), minEpoch)
}

// FindDirectoryEpoch is like Store.FindDirectoryEpoch. Like the catalog, it may reflect entries after the snapshot.
func (s *Snapshot) FindDirectoryEpoch(minEpoch sharding.DirectoryEpoch) sharding.DirectoryEpoch {
	return findDirectoryEpoch(s.Catalog(), minEpoch)
}

// HasMarker reports whether marker was added, at the snapshot or since.
func (s *Snapshot) HasMarker(marker []byte) bool {
	var buffer [64]byte
	_, found := s.Catalog().LookupSource(append(append(buffer[:0], markerPrefix...), marker...))
	return found
}

// HasDropsSinceEpoch reports whether a deletion has dropped turbines since the shard reached a directory epoch above 0.
func (s *Snapshot) HasDropsSinceEpoch(epoch sharding.DirectoryEpoch) bool {
	key := encodeEpochMarker(epoch)
	definitions := s.Catalog()
	first, found := definitions.LookupSource(key[:])
	prefix := append([]byte(markerPrefix), MarkerDropped)
	for source := first; found && uint32(source) < definitions.Mark().Sources; source++ {
		if bytes.HasPrefix(definitions.SourceKey(source), prefix) {
			return true
		}
	}
	return false
}

// Markers yields the markers in the order in which they were added.
func (s *Snapshot) Markers() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		definitions := s.Catalog()
		for source := range definitions.Sources() {
			marker, isMarker := bytes.CutPrefix(definitions.SourceKey(source), []byte(markerPrefix))
			if isMarker && !yield(marker) {
				return
			}
		}
	}
}

// RestoredClusterID returns that of SharedOptions.
func (s *Snapshot) RestoredClusterID() string { return s.store.shared.options.RestoredClusterID }

// MarkerRebuild starts the marker that lists all turbines of the shard. It supersedes each earlier MarkerRebuild and MarkerDropped.
const MarkerRebuild = 1

// droppedMarkerHeaderSize covers the kind and the log index of a MarkerDropped.
const droppedMarkerHeaderSize = 9

// findSupersededMarkers returns the markers that a deletion which records droppedTurbines can drop: those that a
// MarkerRebuild supersedes, and each MarkerDropped whose turbines are all in later ones. No further marker undoes that.
func findSupersededMarkers(definitions *catalog.Catalog, droppedTurbines []byte) (superseded series.Set) {
	isListed := map[uint64]bool{}
	addTurbines := func(names []byte) (hasNewName bool) {
		previousCount := len(isListed)
		for ; len(names) >= 8; names = names[8:] {
			isListed[binary.LittleEndian.Uint64(names)] = true
		}
		return len(isListed) > previousCount
	}
	addTurbines(droppedTurbines)
	var newestFirst []row.SourceID
	hasLaterRebuild := false
	for _, source := range slices.Backward(slices.Collect(definitions.Sources())) {
		marker, isMarker := bytes.CutPrefix(definitions.SourceKey(source), []byte(markerPrefix))
		isSuperseded := false
		switch {
		case !isMarker || len(marker) == 0:
		case marker[0] == MarkerRebuild:
			isSuperseded = hasLaterRebuild
			hasLaterRebuild = true
		case marker[0] == MarkerDropped && len(marker) >= droppedMarkerHeaderSize:
			isSuperseded = hasLaterRebuild || !addTurbines(marker[droppedMarkerHeaderSize:])
		}
		if isSuperseded {
			newestFirst = append(newestFirst, source)
		}
	}
	for _, source := range slices.Backward(newestFirst) {
		superseded = superseded.Add(series.MakeSourceRange(source))
	}
	return superseded
}
