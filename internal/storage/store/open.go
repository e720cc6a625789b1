package store

import (
	"cmp"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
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
	s := &Store{shared: shared, definitionStep: &definitionStep{}}
	s.directory = &manifest.Directory{FileSystem: fileSystem, Path: directory, Cache: shared.cache, Logger: shared.options.Logger}
	s.directory.Disk = cmp.Or(shared.options.Disk, diskspace.NewAllocator(fileSystem, directory))
	s.catalogState.lastStep = s.definitionStep
	s.batches = dedup.NewIndex(&batchLayers{store: s}, shared.recent, shared.Memory())
	s.maintenance.initialize(s)
	s.initializeTiering()
	versions, damage, err := manifest.Open(s.directory, manifest.Options{
		Mutex: &s.mutex, ClusterID: shared.options.ClusterID, Format: shared.options.Format, IsFull: s.maintenance.policy.IsFull, PrepareVersion: s.maintenance.updateNeeds,
		ManifestBytes: &shared.flushBytes, RollupManifestBytes: &shared.rollupBytes,
	}, manifest.Loader{ReadMetadata: s.readMetadata, LoadCatalog: s.loadCatalog})
	if err != nil {
		return nil, OpenReport{}, fmt.Errorf("open store %s: %w", directory, err)
	}
	current := versions.Current()
	s.versions, s.floors, s.directions = versions, current.Floors, Directions(current.Directions)
	if s.keep, err = keep.Decode(current.Keep); err != nil {
		versions.Close()
		return nil, OpenReport{}, fmt.Errorf("open store %s: %w", directory, err)
	}
	s.maintenance.runner.Versions, s.tiering.Versions = versions, versions
	s.quarantine = quarantine{versions: versions, mutex: &s.mutex}
	s.chargeCatalog()
	s.active = memtable.New(current.Durable.Index+1, s.Catalog().Mark())
	return s, OpenReport{Damaged: damage != nil, Cause: damage}, nil
}

// loadCatalog never holds a dropped definition in memory.
func (s *Store) loadCatalog(byFirst []*manifest.Segment, dropped series.Set) error {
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
func (s *Store) readMetadata(stored *manifest.Segment) ([]*segment.Tombstone, error) {
	span, err := s.shared.recent.LoadSegment(stored.File, stored.FlushSeconds, s.shared.options.Now())
	if err != nil {
		return nil, err
	}
	stored.RecentSpan = span
	return stored.ReadTombstones()
}
