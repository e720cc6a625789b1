package clustermap

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// recentTimelineCount is the number of timelines in an abbreviated ancestry.
	recentTimelineCount = 256
	// EpochVersionShift gives each forced recovery of the metadata group map versions above those of the earlier epochs.
	EpochVersionShift = 32
)

// Timeline is the run of map versions that one controller wrote. Nodes that resume from old
// disks elect a controller of their own, so their map has a timeline that the present one lacks.
type Timeline struct {
	ID           string `json:"id"`
	FirstVersion uint64 `json:"first_version"`
	// StartTime is in Unix milliseconds. It is only informative, because clocks do not order timelines.
	StartTime int64 `json:"start_time"`
	// ParentVersion is the committed version from which a forced recovery continued. Only the first timeline of an epoch has one.
	ParentVersion uint64 `json:"parent_version,omitempty"`
	// SettledVersion is zero if findSettledVersion can do without it.
	SettledVersion uint64 `json:"settled_version,omitempty"`
}

// findSettledVersion returns the last version that is known to have been committed before the timeline's controller was elected.
// The one that it continued may have been an uncommitted entry of its log, which other logs have discarded.
func (t Timeline) findSettledVersion() uint64 {
	return cmp.Or(t.SettledVersion, t.ParentVersion, max(t.FirstVersion, 3)-2)
}

// BeginTimeline starts the timeline of a controller in the given epoch of the metadata group.
// No timeline is ever dropped, because an old disk may resume from any of them.
func (m *Map) BeginTimeline(epoch uint32, now time.Time) {
	timeline := Timeline{ID: rand.Text()[:12], FirstVersion: max(m.Version, uint64(epoch)<<EpochVersionShift), StartTime: now.UnixMilli()}
	settledVersion := Timeline{FirstVersion: m.Version, SettledVersion: m.BaseVersion}.findSettledVersion()
	if timeline.FirstVersion > m.Version {
		timeline.ParentVersion = m.Version - 1
	} else if settledVersion != timeline.findSettledVersion() {
		timeline.SettledVersion = settledVersion
	}
	m.Version = timeline.FirstVersion
	m.Timelines = append(slices.Clip(m.Timelines), timeline)
}

// FormatID returns the map's version and last timeline.
func (m *Map) FormatID() string {
	return fmt.Sprintf("%d/%s", m.Version, m.DescribeAncestry().findTimeline(m.Version))
}

// IsOnTimelineOf reports whether the map with otherID is an earlier version of m, or a later one from the same controller.
func (m *Map) IsOnTimelineOf(otherID string) bool {
	versionText, timeline, _ := strings.Cut(otherID, "/")
	version, err := strconv.ParseUint(versionText, 10, 64)
	return err == nil && m.DescribeAncestry().findTimeline(version) == timeline
}

// Ancestry is the part of a map that tells whether another map precedes it, follows it or has forked from it.
type Ancestry struct {
	Version   uint64     `json:"version"`
	Timelines []Timeline `json:"timelines"`
	// MetadataVersion is the version of the metadata group's last change.
	MetadataVersion uint64               `json:"metadata_version"`
	MetadataMembers []topology.ReplicaID `json:"metadata_members,omitempty"`
	// HasOnlyVoters means that every node is a voter of the metadata group.
	HasOnlyVoters bool   `json:"has_only_voters,omitempty"`
	BaseVersion   uint64 `json:"base_version,omitempty"`
	// IsAbbreviated means that Timelines lacks the earlier ones. The receiver calls complete before anything else.
	IsAbbreviated bool `json:"is_abbreviated,omitempty"`
}

func (m *Map) DescribeAncestry() Ancestry {
	group := m.Group(topology.MetadataShard)
	return Ancestry{
		Version: m.Version, Timelines: m.Timelines, MetadataVersion: group.Version,
		MetadataMembers: group.Members(), HasOnlyVoters: len(m.Nodes) == len(group.Replicas), BaseVersion: m.BaseVersion,
	}
}

// Abbreviate keeps only the recent timelines, so that the size of a handshake does not grow with the age of the cluster.
func (a Ancestry) Abbreviate() Ancestry {
	if len(a.Timelines) > recentTimelineCount {
		a.Timelines = a.Timelines[len(a.Timelines)-recentTimelineCount:]
		a.IsAbbreviated = true
	}
	return a
}

// Complete restores the timelines that abbreviate has dropped. It reports false if known does not have them.
func (a Ancestry) Complete(known Ancestry) (Ancestry, bool) {
	if !a.IsAbbreviated || len(a.Timelines) == 0 {
		return a, true
	}
	index, isKnown := known.findIndex(a.Timelines[0])
	if !isKnown {
		return Ancestry{}, false
	}
	a.Timelines = slices.Concat(known.Timelines[:index], a.Timelines)
	a.IsAbbreviated = false
	return a, true
}

// IsForkedFrom reports whether it is certain that neither map precedes the other.
// The versions that a forced recovery has abandoned are no fork: its own outrank them.
func (a Ancestry) IsForkedFrom(other Ancestry) bool {
	if a.Version > other.Version {
		return other.IsForkedFrom(a)
	}
	version := a.Version
	for previous := version + 1; version < previous; {
		previous = version
		version = a.findLastKeptVersion(other.findLastKeptVersion(version))
	}
	actual := a.findTimeline(version)
	expected := other.findTimeline(version)
	return actual != "" && expected != "" && actual != expected
}

// findLastKeptVersion returns version, or the earlier one from which the ancestry's first later epoch continued.
func (a Ancestry) findLastKeptVersion(version uint64) uint64 {
	nextEpochVersion := (version>>EpochVersionShift + 1) << EpochVersionShift
	if a.Version < nextEpochVersion {
		return version
	}
	index := a.countTimelines(nextEpochVersion - 1)
	if index == len(a.Timelines) {
		return 0
	}
	return min(version, a.Timelines[index].ParentVersion)
}

// countTimelines returns the number of timelines that began at or before version.
func (a Ancestry) countTimelines(version uint64) int {
	return sort.Search(len(a.Timelines), func(index int) bool { return a.Timelines[index].FirstVersion > version })
}

// findTimeline returns the ID of the last timeline that began at or before version, or "".
func (a Ancestry) findTimeline(version uint64) string {
	count := a.countTimelines(version)
	if count == 0 {
		return ""
	}
	return a.Timelines[count-1].ID
}

// findIndex returns the index of timeline, and whether the ancestry has it.
func (a Ancestry) findIndex(timeline Timeline) (int, bool) {
	index := a.countTimelines(timeline.FirstVersion) - 1
	return index, index >= 0 && a.Timelines[index].ID == timeline.ID
}

// findBranch returns the first timeline after the last one that other shares. Without one, it starts after the map's version.
func (a Ancestry) findBranch(other Ancestry) Timeline {
	branch := Timeline{FirstVersion: a.Version + 1, SettledVersion: a.BaseVersion}
	for _, timeline := range slices.Backward(a.Timelines) {
		_, isShared := other.findIndex(timeline)
		if isShared {
			break
		}
		branch = timeline
	}
	return branch
}

// IsStaleForkOf reports whether the maps have forked, and this one is the side that resumed from old disks: it lacks
// a version that the other knows to be settled, or else only the other has moved its metadata group since, and this one has no further node.
// Where nothing tells the sides apart, it is true for both.
func (a Ancestry) IsStaleForkOf(other Ancestry) bool {
	if !a.IsForkedFrom(other) {
		return false
	}
	ownBranch := a.findBranch(other)
	otherBranch := other.findBranch(a)
	if ownBranch.FirstVersion <= otherBranch.findSettledVersion() {
		return true
	}
	if otherBranch.FirstVersion <= ownBranch.findSettledVersion() {
		return false
	}
	// A side with only voters, which has not moved them, is not the present one: each of its nodes would have had to
	// answer the poll of the old disks. Any other node may have been missed, and old disks can move their group too.
	isOtherProvenOld := other.HasOnlyVoters && other.MetadataVersion < min(ownBranch.FirstVersion, otherBranch.FirstVersion)
	hasOwnMoved := a.MetadataVersion >= ownBranch.FirstVersion && !HaveSameElements(a.MetadataMembers, other.MetadataMembers)
	return !isOtherProvenOld || !hasOwnMoved
}

// IsTiedWith reports whether the maps have forked, and either side may be the stale one.
func (a Ancestry) IsTiedWith(other Ancestry) bool {
	return a.IsStaleForkOf(other) && other.IsStaleForkOf(a)
}

// Epoch returns the metadata group's epoch, which each of its forced recoveries raises.
func (m *Map) Epoch() uint32 { return uint32(m.Version >> EpochVersionShift) }
