package metadata

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/topology"
)

const (
	// maxTimelineCount bounds Map.Timelines. A fork before the oldest one goes unnoticed.
	maxTimelineCount = 256
	// epochVersionShift gives each forced recovery of the metadata group map versions above those of the earlier epochs.
	epochVersionShift = 32
)

// Timeline is the run of map versions that one controller wrote. Nodes that resume from old
// disks elect a controller of their own, so their map has a timeline that the present one lacks.
type Timeline struct {
	ID           string `json:"id"`
	FirstVersion uint64 `json:"first_version"`
	// StartTime is in Unix milliseconds. It only breaks ties.
	StartTime int64 `json:"start_time"`
}

// beginTimeline starts the timeline of a controller in the given epoch of the metadata group.
func (m *Map) beginTimeline(epoch uint32, now time.Time) {
	m.Version = max(m.Version, uint64(epoch)<<epochVersionShift)
	kept := m.Timelines[max(0, len(m.Timelines)+1-maxTimelineCount):]
	m.Timelines = append(slices.Clip(kept), Timeline{ID: rand.Text()[:12], FirstVersion: m.Version, StartTime: now.UnixMilli()})
}

// formatID returns the map's version and last timeline.
func (m *Map) formatID() string {
	return fmt.Sprintf("%d/%s", m.Version, m.describeAncestry().findTimeline(m.Version))
}

// isOnTimelineOf reports whether the map with otherID is an earlier version of m, or a later one from the same controller.
func (m *Map) isOnTimelineOf(otherID string) bool {
	versionText, timeline, _ := strings.Cut(otherID, "/")
	version, err := strconv.ParseUint(versionText, 10, 64)
	return err == nil && m.describeAncestry().findTimeline(version) == timeline
}

// ancestry is the part of a map that tells whether another map precedes it, follows it or has forked from it.
type ancestry struct {
	Version   uint64     `json:"version"`
	Timelines []Timeline `json:"timelines"`
	// MetadataVersion is the version of the metadata group's last change.
	MetadataVersion uint64 `json:"metadata_version"`
}

func (m *Map) describeAncestry() ancestry {
	return ancestry{m.Version, m.Timelines, m.Group(topology.MetadataShard).Version}
}

// isForkedFrom reports whether it is certain that neither map precedes the other. A forced recovery is no fork: its versions outrank the others.
func (a ancestry) isForkedFrom(other ancestry) bool {
	older := a
	newer := other
	if older.Version > newer.Version {
		older, newer = newer, older
	}
	if older.Version>>epochVersionShift != newer.Version>>epochVersionShift {
		return false
	}
	actual := older.findTimeline(older.Version)
	expected := newer.findTimeline(older.Version)
	return actual != "" && expected != "" && actual != expected
}

// findTimeline returns the ID of the last timeline that began at or before version, or "".
func (a ancestry) findTimeline(version uint64) string {
	for _, timeline := range slices.Backward(a.Timelines) {
		if timeline.FirstVersion <= version {
			return timeline.ID
		}
	}
	return ""
}

// findBranch returns the first timeline after the last one that other shares. Without one, it starts after the map's version.
func (a ancestry) findBranch(other ancestry) Timeline {
	branch := Timeline{FirstVersion: a.Version + 1}
	for _, timeline := range slices.Backward(a.Timelines) {
		if slices.Contains(other.Timelines, timeline) {
			break
		}
		branch = timeline
	}
	return branch
}

// isStaleForkOf reports whether the maps have forked, and this one is the side that resumed from old disks: it left
// their shared versions earlier, or else its metadata group has not moved since, or else it began later.
func (a ancestry) isStaleForkOf(other ancestry) bool {
	if !a.isForkedFrom(other) {
		return false
	}
	ownBranch := a.findBranch(other)
	otherBranch := other.findBranch(a)
	if ownBranch.FirstVersion != otherBranch.FirstVersion {
		return ownBranch.FirstVersion < otherBranch.FirstVersion
	}
	hasOwnMoved := a.MetadataVersion >= ownBranch.FirstVersion
	hasOtherMoved := other.MetadataVersion >= otherBranch.FirstVersion
	if hasOwnMoved != hasOtherMoved {
		return hasOtherMoved
	}
	return cmp.Or(cmp.Compare(ownBranch.StartTime, otherBranch.StartTime), cmp.Compare(ownBranch.ID, otherBranch.ID)) > 0
}
