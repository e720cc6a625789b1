package store

import (
	"cmp"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"sync"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
)

// downloadMarginDivisor sets the free space that a download needs besides its own size, for the write-ahead log and manifests.
const downloadMarginDivisor = 8

// quarantine frees the space of the files that Open has set aside, once a repair has replaced them.
type quarantine struct {
	versions *manifest.VersionSet
	mutex    *sync.Mutex // Store.mutex, which guards the current version.
}

// shrink deletes quarantined files while they take more space than stays free after the download of incoming[0], if there is one.
// Any of them may be the last copy of its data, so it deletes only those whose data the store holds again.
// If the download does not fit even then, it also deletes those whose data a peer holds in the files of incoming.
func (q *quarantine) shrink(incoming ...Descriptor) {
	if err := q.removeReplacedFiles(incoming); err != nil {
		q.versions.Logger.Warn("cannot free the quarantine's space", "directory", q.versions.Path, "error", err)
	}
}

// shrinkForPeer is shrink with all of a peer's segments from next on. It reports whether it has deleted a file.
func (q *quarantine) shrinkForPeer(next Descriptor, describe DescribeSegment) (hasShrunk bool) {
	files, initialBytes, _ := q.versions.ListQuarantine() // shrink has logged the error.
	// The first segment that reaches beyond next suffices: the following downloads can ask again.
	endIndex := topology.LogIndex(math.MaxUint64)
	for _, file := range files {
		if header, err := q.identifySegment(file); err == nil && header.Last.Index > next.Last.Index {
			endIndex = min(endIndex, header.Last.Index)
		}
	}
	incoming := []Descriptor{next}
	for endIndex != math.MaxUint64 && next.Last.Index < endIndex {
		following, err := describe(next.Last.Index + 1)
		if err != nil || following.Last.Index <= next.Last.Index {
			return false
		}
		incoming, next = append(incoming, following), following
	}
	if len(incoming) == 1 {
		return false
	}
	q.shrink(incoming...)
	_, remainingBytes, err := q.versions.ListQuarantine()
	return err == nil && remainingBytes < initialBytes
}

func (q *quarantine) removeReplacedFiles(incoming []Descriptor) error {
	files, quarantinedBytes, err := q.versions.ListQuarantine()
	if err != nil || len(files) == 0 {
		return err
	}
	spareBytes := q.versions.Disk.Measure()[diskspace.Backlog]
	removeCovered := func(covered *coverage, hasRoom func() bool) error {
		for index, file := range files {
			if hasRoom() {
				break
			}
			if file.SizeBytes == 0 || !covered.containsFile(file) {
				continue
			}
			if err := q.versions.RemoveFile(file.Path); err != nil {
				return err
			}
			spareBytes += file.SizeBytes
			quarantinedBytes -= file.SizeBytes
			files[index].SizeBytes = 0
			q.versions.Logger.Warn("deleted a quarantined file that its repair replaces", "path", file.Path, "spare_bytes", spareBytes)
		}
		return nil
	}
	if len(incoming) > 0 {
		spareBytes -= incoming[0].Bytes()
	}
	covered := q.findCoverage()
	if err := removeCovered(covered, func() bool { return spareBytes >= quarantinedBytes }); err != nil || len(incoming) == 0 {
		return err
	}
	for _, descriptor := range incoming {
		covered.addFile(descriptor)
	}
	err = removeCovered(covered, func() bool { return spareBytes >= incoming[0].Bytes()/downloadMarginDivisor })
	if err == nil && spareBytes < 0 && quarantinedBytes > 0 {
		err = fmt.Errorf("a download lacks %d bytes, and %d bytes in %s may be the last copies of their data; move them to another disk",
			-spareBytes, quarantinedBytes, manifest.QuarantineName)
	}
	return err
}

// coverage describes intact segments and final rollup files, and decides whether they hold the data of a quarantined file.
type coverage struct {
	quarantine *quarantine
	segments   []segment.Header // Ascending by First.
	finalDays  []row.TimeRange  // Ascending by Min.
	// hasDiscardedEntries holds the quarantine directories with a segment that a forced recovery may have given up.
	hasDiscardedEntries map[string]bool
}

func (q *quarantine) findCoverage() *coverage {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	covered := &coverage{quarantine: q, hasDiscardedEntries: map[string]bool{}}
	for _, stored := range manifest.SortByFirst(manifest.RemoveDamaged(q.versions.Current().Segments)) {
		covered.segments = append(covered.segments, stored.Header)
	}
	for _, stored := range q.versions.Current().Rollups.Finals {
		if !stored.Damaged() {
			covered.finalDays = append(covered.finalDays, stored.Info.Days)
		}
	}
	return covered
}

// addFile adds a file of a peer.
func (c *coverage) addFile(descriptor Descriptor) {
	if descriptor.IsDerived {
		return
	}
	if descriptor.IsRollup() {
		c.finalDays = append(c.finalDays, descriptor.Days)
		slices.SortFunc(c.finalDays, func(left, right row.TimeRange) int { return cmp.Compare(left.Min, right.Min) })
	} else {
		c.segments = append(c.segments, segment.Header{First: descriptor.First, Last: descriptor.Last})
		slices.SortFunc(c.segments, func(left, right segment.Header) int { return cmp.Compare(left.First, right.First) })
	}
}

// containsFile reports false for a file that it cannot identify. The caller passes a directory's segments before its rollup files.
func (c *coverage) containsFile(file manifest.QuarantinedFile) bool {
	q := c.quarantine
	directory := filepath.Dir(file.Path)
	if filepath.Ext(file.Path) == manifest.RollupSuffix {
		// A rollup file does not record its epoch. A derived one holds nothing that segments do not.
		header, err := segment.IdentifyRollup(q.versions.Cache, q.versions.FileSystem, file.Path, file.SizeBytes)
		return err == nil && (header.Level != segment.LevelFinal || !c.hasDiscardedEntries[directory] && c.containsDays(header.Days))
	}
	header, err := q.identifySegment(file)
	if err != nil {
		return false
	}
	// A forced recovery reuses indexes. Only a log that reaches header.Last in the same epoch is known to have the same entries.
	epoch := consensus.EpochOf(header.Last.Term)
	uncoveredIndex := header.First
	var hasSameEntries, hasLaterEpoch bool
	for _, other := range c.segments {
		if other.First <= uncoveredIndex {
			uncoveredIndex = max(uncoveredIndex, other.Last.Index+1)
		}
		otherEpoch := consensus.EpochOf(other.Last.Term)
		hasSameEntries = hasSameEntries || otherEpoch == epoch && other.Last.Index >= header.Last.Index
		hasLaterEpoch = hasLaterEpoch || otherEpoch > epoch
	}
	if hasLaterEpoch && !hasSameEntries {
		c.hasDiscardedEntries[directory] = true
	}
	return hasSameEntries && uncoveredIndex > header.Last.Index
}

// identifySegment uses the manifest's entry if the footer is unreadable. An earlier release may have reused the name of
// a quarantined file, so the size must agree, or the checksum of the first page, which depends on the log range.
func (q *quarantine) identifySegment(file manifest.QuarantinedFile) (segment.Header, error) {
	header, err := segment.IdentifySegment(q.versions.Cache, q.versions.FileSystem, file.Path, file.SizeBytes)
	listed, isListed := q.versions.LostSegments[filepath.Base(file.Path)]
	if err == nil || !isListed {
		return header, err
	}
	if listed.Size == file.SizeBytes {
		return listed.Info.Header, nil
	}
	opened := segment.NewFile(q.versions.Cache, q.versions.FileSystem, file.Path, file.SizeBytes, listed.Info)
	defer opened.Close()
	_, err = opened.ReadVerified(make([]byte, 1), 0)
	return listed.Info.Header, err
}

func (c *coverage) containsDays(days row.TimeRange) bool {
	for _, other := range c.finalDays {
		if other.Contains(days.Min) {
			days.Min = other.Max + 1
		}
	}
	return days.Min > days.Max
}
