package manifest

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// VerifyRange returns the number of bytes that it has verified from offset on. It marks a damaged file, and then returns 0.
func (s *VersionSet) VerifyRange(stored *StoredFile, buffer []byte, offset int64) (int, error) {
	if offset == 0 {
		stored.Close() // An open descriptor would hide that the file was deleted.
	}
	size, err := stored.ReadVerified(buffer, offset)
	if !errors.Is(err, segment.ErrCorruption) && !stored.IsUnopenable() {
		return size, err
	}
	if filepath.Ext(stored.Path()) == RollupSuffix {
		s.HasDamagedRollups.Store(true)
	}
	return 0, nil
}

// ReportMissingFiles marks the files of pinned that are no longer in the directory as damaged. They stay readable
// through their open descriptors, so no read would notice.
func (s *VersionSet) ReportMissingFiles(pinned *Version) (damage, err error) {
	names, err := s.FileSystem.List(s.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, stored := range pinned.Files {
		if _, exists := slices.BinarySearch(names, filepath.Base(stored.Path())); exists {
			continue
		}
		damage = cmp.Or(damage, stored.ReportCorruption(errors.New("the file is missing")))
		if filepath.Ext(stored.Path()) == RollupSuffix {
			s.HasDamagedRollups.Store(true)
		}
	}
	return damage, nil
}

// RepairManifests rewrites each manifest from memory if it is damaged or missing.
func (s *VersionSet) RepairManifests() error {
	s.manifests.mutex.Lock()
	defer s.manifests.mutex.Unlock()
	if err := s.manifests.repairRollupManifest(s.current.Rollups); err != nil || len(s.current.Segments) == 0 {
		return err
	}
	encoded, err := vfs.ReadFile(s.FileSystem, s.LocateManifest())
	if err == nil {
		_, _, err = s.manifests.decodeManifest(encoded)
	}
	if errors.Is(err, segment.ErrCorruption) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		s.manifests.baseName = ""
		return s.manifests.writeManifest(s.current.Segments)
	}
	return err
}
