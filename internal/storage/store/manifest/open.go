package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// checkedFooterCount is the number of newest segments whose footers Open reads. Reads and the scrub check
// the others, so that the time to open does not grow with history.
const checkedFooterCount = 64

// Loader reads from the segments what their store keeps in memory. An error that wraps segment.ErrCorruption must come from
// the ReportCorruption of a segment, which Open then gives up.
type Loader struct {
	// ReadMetadata returns the tombstones of a segment, and sets its RecentSpan.
	ReadMetadata func(*Segment) ([]*segment.Tombstone, error)
	// LoadCatalog builds the catalog of byFirst without the dropped series. A later call replaces the result of an earlier one.
	LoadCatalog func(byFirst []*Segment, dropped series.Set) error
}

// Open reads the manifests of directory, which it creates if necessary. If the manifest or a segment that it needs is
// unreadable, it keeps the intact prefix of the segments, moves the others to quarantine, and returns the first damage.
func Open(directory *Directory, options Options, loader Loader) (_ *VersionSet, damage, err error) {
	s := &VersionSet{Directory: directory, options: options, mutex: options.Mutex}
	s.manifests.Directory, s.manifests.options, s.RollupTerm.directory = directory, &s.options, directory
	damage, err = s.recoverState(loader)
	return s, damage, err
}

func (s *VersionSet) recoverState(loader Loader) (damage, err error) {
	if err := s.FileSystem.MkdirAll(s.Path); err != nil {
		return nil, err
	}
	// The previous process may have died between renaming the manifest and syncing the directory.
	if err := s.FileSystem.SyncDirectory(s.Path); err != nil {
		return nil, err
	}
	names, err := s.FileSystem.List(s.Path)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if number, err := parseFileNumber(name); err == nil {
			s.lastFileNumber = max(s.lastFileNumber, number)
		} else if strings.HasPrefix(name, BasePrefix) { // The next write of the manifest deletes unused bases.
			s.manifests.baseNames = append(s.manifests.baseNames, name)
		}
	}
	listed, err := s.manifests.readManifest(names, s.lastFileNumber > 0)
	if err != nil && !errors.Is(err, segment.ErrCorruption) {
		return nil, err
	}
	damage = err
	defer func() {
		for _, stored := range listed {
			stored.Close()
		}
	}()
	s.RollupTerm.load(names)
	rollups, lacksRollupManifest, err := s.loadRollups(names)
	if err != nil {
		return nil, err
	}
	intact, tombstones, err := s.loadSegments(loader, listed, names, rollups)
	if err != nil && !errors.Is(err, segment.ErrCorruption) {
		return nil, err
	}
	damage = cmp.Or(damage, err)
	if !slices.Contains(names, QuarantineName) || s.reserveQuarantinedNumbers() == nil { // Otherwise a name identifies no file.
		s.recordLostSegments(listed, intact)
	}
	rollups, hasDroppedRollups := fitRollups(rollups, intact, damage != nil)
	s.manifests.areRollupsUncertain = hasDroppedRollups
	current := s.newVersion(intact, rollups, pendingTombstones{Tombstones: sortTombstones(tombstones)})
	isSuspect := map[string]bool{SegmentSuffix: damage != nil, RollupSuffix: lacksRollupManifest || hasDroppedRollups}
	if err := s.clearUnusedFiles(names, current.Files, isSuspect); err != nil {
		return nil, err
	}
	s.files = make(map[uint64]*segment.File, len(current.Files))
	for _, stored := range current.Files {
		s.files[stored.Number] = stored.File
	}
	s.setVersion(current)
	return damage, nil
}

// loadSegments returns the usable segments that cover a prefix of the log, their pending tombstones, and the first
// damage that it met. It also builds their catalog.
func (s *VersionSet) loadSegments(loader Loader, listed []*Segment, names []string, rollups *RollupSet,
) (intact []*Segment, pending []*segment.Tombstone, damage error) {
	for {
		var dropped series.Set
		// Definitions load without a gap in the order of first indexes.
		byFirst := SortByFirst(listed)
		var coveredIndex topology.LogIndex
		pending = nil
		for i, stored := range byFirst {
			s.lastFileNumber = max(s.lastFileNumber, stored.Number)
			tombstones, err := checkSegment(loader, stored, names, coveredIndex, i >= len(byFirst)-checkedFooterCount)
			if err == nil {
				coveredIndex = max(coveredIndex, stored.Last.Index)
				dropped = dropped.Union(CollectDropped(tombstones))
				pending = append(pending, selectPendingTombstones(tombstones, listed, rollups)...)
			} else if !errors.Is(err, segment.ErrCorruption) {
				return nil, nil, err
			}
			damage = cmp.Or(damage, err)
		}
		listed = RemoveDamaged(listed)
		err := loader.LoadCatalog(SortByFirst(listed), dropped)
		if err == nil {
			return listed, pending, damage
		}
		if !errors.Is(err, segment.ErrCorruption) {
			return nil, nil, err
		}
		// The drops of the segments that follow the damaged one no longer count.
		listed = RemoveDamaged(listed)
		damage = cmp.Or(damage, err)
	}
}

// checkSegment returns the tombstones of a segment that is usable after those that reach coveredIndex.
func checkSegment(loader Loader, stored *Segment, names []string, coveredIndex topology.LogIndex, checkFooter bool,
) ([]*segment.Tombstone, error) {
	if _, exists := slices.BinarySearch(names, FormatSegmentName(stored.Number)); !exists {
		return nil, stored.ReportCorruption(errors.New("the file is missing"))
	}
	if stored.First > coveredIndex+1 {
		return nil, stored.ReportCorruption(fmt.Errorf("it starts at index %d, after a gap from %d", stored.First, coveredIndex+1))
	}
	if checkFooter {
		if _, err := stored.ReadInfo(); err != nil {
			return nil, err
		}
	}
	return loader.ReadMetadata(stored)
}

// loadRollups returns the listed rollup files. isLost reports that there are files but no intact list.
func (s *VersionSet) loadRollups(names []string) (_ *RollupSet, isLost bool, _ error) {
	rollups, err := s.manifests.readRollupManifest()
	s.manifests.hasRollups = err == nil
	if errors.Is(err, segment.ErrCorruption) {
		rollups = &RollupSet{}
		isLost = slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, RollupSuffix) })
		if isLost {
			s.Logger.Error("rollup files are set aside, and are rebuilt or repaired", "directory", s.Path, "error", err)
		}
	} else if err != nil {
		return nil, false, err
	}
	for _, stored := range rollups.ListFiles() {
		s.lastFileNumber = max(s.lastFileNumber, stored.Number)
		if _, exists := slices.BinarySearch(names, FormatRollupName(stored.Number)); !exists {
			_ = stored.ReportCorruption(fs.ErrNotExist) // It is rebuilt or repaired in the background.
		}
	}
	return rollups, isLost, nil
}

// fitRollups returns the rollups that suit the intact segments, and whether it has dropped any.
func fitRollups(rollups *RollupSet, segments []*Segment, hasLostSegments bool) (_ *RollupSet, hasDropped bool) {
	var durableIndex topology.LogIndex
	finalEnd := rollups.findFinalEnd()
	finalFloor := finalEnd
	for _, stored := range segments {
		durableIndex = stored.Last.Index
		finalFloor = max(finalFloor, stored.FinalFloor())
	}
	rollups.Invalid = rollups.Invalid.Add(segment.Intersect(segment.From(finalEnd), segment.Before(finalFloor)))
	// The log after durableIndex may come to differ, after a forced recovery.
	isAhead := func(stored *Rollup) bool { return stored.CleanedIndex.Load() > durableIndex }
	hasLostIndexes := rollups.Index > durableIndex || slices.ContainsFunc(rollups.ListDerived(), isAhead)
	if hasLostIndexes || hasLostSegments && slices.ContainsFunc(rollups.Finals, isAhead) {
		return &RollupSet{Finals: slices.DeleteFunc(rollups.Finals, isAhead), Invalid: segment.TimeSet{}.Add(segment.Before(finalFloor))}, true
	}
	return rollups, false
}

// clearUnusedFiles deletes leftovers of interrupted work. It moves unused files with a suspect extension to a new
// numbered directory in quarantine instead, because they might be the last copy of their data.
func (s *VersionSet) clearUnusedFiles(names []string, used []*StoredFile, isSuspect map[string]bool) error {
	usedNames := make(map[string]bool, len(used))
	for _, stored := range used {
		usedNames[filepath.Base(stored.Path())] = true
	}
	var quarantined []string
	for _, name := range names {
		switch extension := filepath.Ext(name); {
		case usedNames[name]:
		case isSuspect[extension]:
			quarantined = append(quarantined, name)
		case extension == SegmentSuffix, extension == RollupSuffix, extension == PartialSuffix, extension == vfs.TemporarySuffix:
			if err := s.RemoveFile(filepath.Join(s.Path, name)); err != nil {
				return err
			}
		}
	}
	if len(quarantined) == 0 {
		return nil
	}
	return s.QuarantineFiles(quarantined)
}

// reserveQuarantinedNumbers ensures that no new file gets the name of a quarantined one. A name then identifies a file
// in LostSegments.
func (s *VersionSet) reserveQuarantinedNumbers() error {
	files, _, err := s.ListQuarantine()
	for _, file := range files {
		if number, err := parseFileNumber(filepath.Base(file.Path)); err == nil {
			s.lastFileNumber = max(s.lastFileNumber, number)
		}
	}
	return err
}

func (s *VersionSet) recordLostSegments(listed, intact []*Segment) {
	if len(listed) == len(intact) {
		return
	}
	s.LostSegments = map[string]segment.Result{}
	for _, stored := range listed {
		if stored.Damaged() {
			s.LostSegments[FormatSegmentName(stored.Number)] = segment.Result{Info: stored.Info, Size: stored.Size}
		}
	}
}
