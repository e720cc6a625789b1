package store

import (
	"cmp"
	"path/filepath"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// coverage describes intact segments and final rollup files, and decides whether they hold the data of a quarantined file.
type coverage struct {
	store     *Store
	segments  []segment.Header // Ascending by First.
	finalDays []row.TimeRange  // Ascending by Min.
	// hasDiscardedEntries holds the quarantine directories with a segment that a forced recovery may have given up.
	hasDiscardedEntries map[string]bool
}

func (s *Store) findCoverage() *coverage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	covered := &coverage{store: s, hasDiscardedEntries: map[string]bool{}}
	for _, stored := range sortByFirst(removeDamaged(s.version.segments)) {
		covered.segments = append(covered.segments, stored.Header)
	}
	for _, stored := range s.version.rollups.finals {
		if !stored.Damaged() {
			covered.finalDays = append(covered.finalDays, stored.info.Days)
		}
	}
	return covered
}

// addFile adds a file of a peer.
func (c *coverage) addFile(descriptor Descriptor) {
	if descriptor.IsRollup() {
		c.finalDays = append(c.finalDays, descriptor.Days)
		slices.SortFunc(c.finalDays, func(left, right row.TimeRange) int { return cmp.Compare(left.Min, right.Min) })
	} else {
		c.segments = append(c.segments, segment.Header{First: descriptor.First, Last: descriptor.Last})
		slices.SortFunc(c.segments, func(left, right segment.Header) int { return cmp.Compare(left.First, right.First) })
	}
}

// containsFile reports false for a file that it cannot identify. The caller passes a directory's segments before its rollup files.
func (c *coverage) containsFile(file quarantinedFile) bool {
	s := c.store
	directory := filepath.Dir(file.path)
	if filepath.Ext(file.path) == rollupSuffix {
		// A rollup file does not record its epoch. A derived one holds nothing that segments do not.
		header, err := segment.IdentifyRollup(s.shared.cache, s.fileSystem, file.path, file.sizeBytes)
		return err == nil && (header.Level != segment.LevelFinal || !c.hasDiscardedEntries[directory] && c.containsDays(header.Days))
	}
	header, err := s.identifySegment(file)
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

func (s *Store) recordLostSegments(listed, intact []*storedSegment) {
	if len(listed) == len(intact) {
		return
	}
	s.lostSegments = map[string]segment.Result{}
	for _, stored := range listed {
		if stored.Damaged() {
			s.lostSegments[formatSegmentName(stored.number)] = segment.Result{Info: stored.Info, Size: stored.Size}
		}
	}
}

// identifySegment uses the manifest's entry if the footer is unreadable. An earlier release may have reused the name of
// a quarantined file, so the size must agree, or the checksum of the first page, which depends on the log range.
func (s *Store) identifySegment(file quarantinedFile) (segment.Header, error) {
	header, err := segment.IdentifySegment(s.shared.cache, s.fileSystem, file.path, file.sizeBytes)
	listed, isListed := s.lostSegments[filepath.Base(file.path)]
	if err == nil || !isListed {
		return header, err
	}
	if listed.Size == file.sizeBytes {
		return listed.Info.Header, nil
	}
	opened := segment.NewFile(s.shared.cache, s.fileSystem, file.path, file.sizeBytes, listed.Info)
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
