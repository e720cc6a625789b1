package store

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const (
	quarantineName = "quarantine"
	// checkedFooterCount is the number of newest segments whose footers Open reads. Reads and Scrub check
	// the others, so that the time to open does not grow with history.
	checkedFooterCount = 64
)

// OpenReport describes what Open found.
type OpenReport struct {
	// Damaged reports that the store may have lost a suffix of its segments, so that Durable moved backward.
	// Every Open reports it until a flush, a merge or an install succeeds.
	Damaged bool
	Cause   error // The first damage found.
}

// Open opens the store in directory, or creates an empty one. If the manifest or a segment that it needs is
// unreadable, it keeps the intact prefix of the segments and moves the others to the quarantine subdirectory.
func Open(fileSystem vfs.FS, directory string, shared *Shared) (*Store, OpenReport, error) {
	s := &Store{fileSystem: fileSystem, directory: directory, shared: shared, floors: segment.NoFloors}
	s.definitionStep = &definitionStep{}
	s.catalogState.lastStep = s.definitionStep
	s.batches = dedup.NewIndex(&batchLayers{store: s}, shared.recent, shared.Memory())
	report, err := s.recoverState()
	if err != nil {
		return nil, OpenReport{}, fmt.Errorf("open store %s: %w", directory, err)
	}
	return s, report, nil
}

func (s *Store) recoverState() (report OpenReport, err error) {
	if err := s.fileSystem.MkdirAll(s.directory); err != nil {
		return report, err
	}
	// The previous process may have died between renaming the manifest and syncing the directory.
	if err := s.fileSystem.SyncDirectory(s.directory); err != nil {
		return report, err
	}
	names, err := s.fileSystem.List(s.directory)
	if err != nil {
		return report, err
	}
	for _, name := range names {
		if number, err := parseFileNumber(name); err == nil {
			s.lastFileNumber = max(s.lastFileNumber, number)
		} else if strings.HasPrefix(name, basePrefix) { // The next write of the manifest deletes unused bases.
			s.manifest.baseNames = append(s.manifest.baseNames, name)
		}
	}
	listed, err := s.readManifest(names)
	if err != nil && !errors.Is(err, ErrCorruption) {
		return report, err
	}
	report.Cause = err
	defer func() {
		for _, stored := range listed {
			stored.Close()
		}
	}()
	s.loadRollupTerm(names)
	rollups, lacksRollupManifest, err := s.loadRollups(names)
	if err != nil {
		return report, err
	}
	intact, tombstones, err := s.loadSegments(listed, names, rollups)
	if err != nil && !errors.Is(err, ErrCorruption) {
		return report, err
	}
	report.Cause = cmp.Or(report.Cause, err)
	report.Damaged = report.Cause != nil
	if !slices.Contains(names, quarantineName) || s.reserveQuarantinedNumbers() == nil { // Otherwise a name identifies no file.
		s.recordLostSegments(listed, intact)
	}
	rollups, hasDroppedRollups := fitRollups(rollups, intact, report.Damaged)
	s.manifest.areRollupsUncertain = hasDroppedRollups
	current := s.newVersion(intact, rollups, pendingTombstones{tombstones: sortTombstones(tombstones)})
	isSuspect := map[string]bool{segmentSuffix: report.Damaged, rollupSuffix: lacksRollupManifest || hasDroppedRollups}
	if err := s.clearUnusedFiles(names, current.files, isSuspect); err != nil {
		return report, err
	}
	s.files = make(map[uint64]*segment.File, len(current.files))
	for _, stored := range current.files {
		s.files[stored.number] = stored.File
	}
	s.setVersion(current)
	s.directions = Directions(current.directions)
	s.chargeCatalog()
	s.active = memtable.New(s.version.durable.Index+1, s.Catalog().Mark())
	return report, nil
}

func parseFileNumber(name string) (uint64, error) {
	return strconv.ParseUint(strings.TrimSuffix(strings.TrimSuffix(name, segmentSuffix), rollupSuffix), 10, 64)
}

func (s *Store) readManifest(names []string) ([]*storedSegment, error) {
	if !slices.Contains(names, manifestName) {
		if s.lastFileNumber == 0 {
			return nil, nil
		}
		// An empty manifest is invalid, so the damage stays evident once the segments are in quarantine.
		if err := vfs.WriteFileAtomically(s.fileSystem, s.locateManifest(), nil); err != nil {
			return nil, err
		}
		s.manifest.exists = true
		return nil, fmt.Errorf("%w: %s is missing", ErrCorruption, s.locateManifest())
	}
	s.manifest.exists = true
	encoded, err := vfs.ReadFile(s.fileSystem, s.locateManifest())
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", ErrCorruption, err)
	} else if err != nil {
		return nil, err
	}
	segments, baseName, err := s.decodeManifest(encoded)
	s.manifest.baseName = baseName
	return segments, err
}

// loadSegments returns the usable segments that cover a prefix of the log, their pending tombstones, and the first
// damage that it met. It also builds their catalog.
func (s *Store) loadSegments(listed []*storedSegment, names []string, rollups *rollupSet,
) (intact []*storedSegment, pending []*segment.Tombstone, damage error) {
	for {
		var dropped series.Set
		// Definitions load without a gap in the order of first indexes.
		byFirst := sortByFirst(listed)
		var coveredIndex topology.LogIndex
		pending = nil
		for i, stored := range byFirst {
			s.lastFileNumber = max(s.lastFileNumber, stored.number)
			tombstones, err := s.checkSegment(stored, names, coveredIndex, i >= len(byFirst)-checkedFooterCount)
			if err == nil {
				coveredIndex = max(coveredIndex, stored.Last.Index)
				dropped = dropped.Union(collectDropped(tombstones))
				pending = append(pending, selectPendingTombstones(tombstones, listed, rollups)...)
			} else if !errors.Is(err, ErrCorruption) {
				return nil, nil, err
			}
			damage = cmp.Or(damage, err)
		}
		listed = removeDamaged(listed)
		err := s.loadCatalog(sortByFirst(listed), dropped)
		if err == nil {
			return listed, pending, damage
		}
		if !errors.Is(err, ErrCorruption) {
			return nil, nil, err
		}
		// The drops of the segments that follow the damaged one no longer count.
		listed = removeDamaged(listed)
		damage = cmp.Or(damage, err)
	}
}

func removeDamaged(segments []*storedSegment) []*storedSegment {
	return slices.DeleteFunc(slices.Clone(segments), func(stored *storedSegment) bool { return stored.Damaged() })
}

// checkSegment returns the tombstones of a segment that is usable after those that reach coveredIndex.
func (s *Store) checkSegment(stored *storedSegment, names []string, coveredIndex topology.LogIndex, checkFooter bool) ([]*segment.Tombstone, error) {
	if _, exists := slices.BinarySearch(names, formatSegmentName(stored.number)); !exists {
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
	return s.readMetadata(stored)
}

// loadCatalog never holds a dropped definition in memory.
func (s *Store) loadCatalog(byFirst []*storedSegment, dropped series.Set) error {
	names := catalog.New().Drop(dropped)
	s.catalog.Store(names)
	for _, stored := range byFirst {
		definitions, err := stored.ReadExtent(stored.Definitions)
		if err != nil {
			return err
		}
		if len(definitions) == 0 {
			continue
		}
		if err := names.LoadDefinitions(definitions); err != nil {
			return stored.ReportCorruption(err)
		}
		if names.IsMostlyDropped() { // A dropped field of a remaining source is loaded as a placeholder.
			names = names.BeginCompaction().Finish(names)
			s.catalog.Store(names)
		}
	}
	return nil
}

// readMetadata loads the segment's recent batch IDs, and returns its tombstones.
func (s *Store) readMetadata(stored *storedSegment) ([]*segment.Tombstone, error) {
	span, err := s.shared.recent.LoadSegment(stored.File, stored.flushSeconds)
	if err != nil {
		return nil, err
	}
	stored.recentSpan = span
	return stored.ReadTombstones()
}

// clearUnusedFiles deletes leftovers of interrupted work. It moves unused files with a suspect extension to a new
// numbered directory in quarantine instead, because they might be the last copy of their data.
func (s *Store) clearUnusedFiles(names []string, used []*storedFile, isSuspect map[string]bool) error {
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
		case extension == segmentSuffix, extension == rollupSuffix, extension == partialSuffix, extension == vfs.TemporarySuffix:
			if err := s.removeFile(filepath.Join(s.directory, name)); err != nil {
				return err
			}
		}
	}
	if len(quarantined) == 0 {
		return nil
	}
	return s.quarantineFiles(quarantined)
}

func (s *Store) quarantineFiles(names []string) error {
	root := filepath.Join(s.directory, quarantineName)
	if err := s.fileSystem.MkdirAll(root); err != nil {
		return err
	}
	existing, err := s.fileSystem.List(root)
	if err != nil {
		return err
	}
	number := 1
	for slices.Contains(existing, strconv.Itoa(number)) {
		number++
	}
	target := filepath.Join(root, strconv.Itoa(number))
	if err := s.fileSystem.MkdirAll(target); err != nil {
		return err
	}
	for _, name := range names {
		if err := s.fileSystem.Rename(filepath.Join(s.directory, name), filepath.Join(target, name)); err != nil {
			return err
		}
	}
	return errors.Join(s.fileSystem.SyncDirectory(target), s.fileSystem.SyncDirectory(s.directory))
}
