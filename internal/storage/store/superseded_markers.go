package store

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
)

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
