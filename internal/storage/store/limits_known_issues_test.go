package store

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// A floor within a segment needs final rollups, whose priority must leave half of RewriteBytes free.
func TestKnownIssueFloorWithinASegmentFreesNothingPastTheMargin(t *testing.T) {
	t.Parallel()
	checkFreesSpace := func(getFreeBytes func(diskspace.Demand) int64) error {
		s := newFullDiskStore(t, 4e9, selectDays(0, 4))
		oldBytes := s.Stats().SegmentBytes
		s.setFreeBytes(getFreeBytes(s.demand))
		s.raiseReadingsFloor(3)
		if actual := s.Stats().SegmentBytes; actual > oldBytes/2 {
			return fmt.Errorf("the segments have %d of %d bytes after 3 of 4 days have expired, expected at most half", actual, oldBytes)
		}
		return nil
	}
	requireNoError(t, checkFreesSpace(func(demand diskspace.Demand) int64 { return demand.Headroom(diskspace.Batch) }))
	// That is more than the remaining day needs.
	knownissue.ExpectFailure(t, checkFreesSpace(func(demand diskspace.Demand) int64 { return demand.ControlBytes + demand.RewriteBytes/2 }))
}
