package tiering

import (
	"cmp"
	"fmt"
	"math"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

// Status describes the tiering of one replica.
type Status struct {
	// LocalBytes is the size of all its segments, stubs and rollup files. StubBytes is the part in stubs.
	LocalBytes, StubBytes int64
	// ObjectCount and ObjectBytes describe the list.
	ObjectCount int
	ObjectBytes int64
	// BacklogBytes is the size of the local segments with readings that are due by their age.
	BacklogBytes int64
	// LostObjectCount is the number of stubs whose object was found to be missing or damaged.
	LostObjectCount int
	// Err describes a lost object or a failed job.
	Err error
}

// Describe does no I/O.
func (w *Worker) Describe(current *manifest.Version) Status {
	status := Status{LocalBytes: current.SizeBytes + current.RollupBytes, ObjectCount: len(current.Objects.Listings)}
	for _, listing := range current.Objects.Listings {
		status.ObjectBytes += listing.Object.Size + listing.StubBody.Size
	}
	for _, stored := range current.Segments {
		if stored.IsStub() {
			status.StubBytes += stored.Size
		} else if w.isBacklog(current, stored) {
			status.BacklogBytes += stored.Size
		}
		if fault := stored.ObjectFault(); fault != nil {
			status.LostObjectCount++
			if status.Err == nil {
				status.Err = describeLoss(current, stored, fault)
			}
		}
	}
	status.Err = cmp.Or(status.Err, w.findFailure())
	return status
}

// describeLoss adds to the fault of a stub what its remedies need.
func describeLoss(current *manifest.Version, lost *manifest.Segment, fault error) error {
	description := fmt.Sprintf("it has %d bytes and the log range [%d, %d]", lost.Listing.Object.Size, lost.First, lost.Last.Index)
	if substitute := lost.Substitute(); substitute != nil && substitute.Remedy != "" {
		description += ". Another history of the cluster has replaced it with one that " + substitute.Remedy
	} else if times := segment.Union(lost.Times, lost.ArchiveTimes); times.Min <= times.Max {
		description += ", and its time range is" + formatDeletionFlags(current, times)
	}
	return fmt.Errorf("%w; %s", fault, description)
}

// formatDeletionFlags returns the flags of sensorlog delete for times, each after a space. Only whole days can be deleted below the readings floor.
func formatDeletionFlags(current *manifest.Version, times row.TimeRange) (flags string) {
	times = segment.Union(times, segment.Widen(segment.Intersect(times, segment.Before(current.Floors.Readings)), segment.Day))
	if times.Min > math.MinInt64 {
		flags += " --start " + segment.FormatTimestamp(times.Min)
	}
	if times.Max < math.MaxInt64 {
		flags += " --end " + segment.FormatTimestamp(times.Max+1)
	}
	return flags
}

func (w *Worker) isBacklog(current *manifest.Version, stored *manifest.Segment) bool {
	settings := w.Node.Settings()
	return settings.Location != "" && !stored.IsStub() && stored.ReadingCount > 0 && w.isOlder(current, stored, settings.After)
}

// FindBacklogIndex returns the last index of the segments in Status.BacklogBytes that start by limit, or 0. Objects that cover
// the log through it let this replica drop them.
func (w *Worker) FindBacklogIndex(current *manifest.Version, limit topology.LogIndex) (index topology.LogIndex) {
	for _, stored := range current.Segments {
		if stored.First <= limit && w.isBacklog(current, stored) {
			index = stored.Last.Index
		}
	}
	return index
}
