package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
)

// VerifyFiles reads every file at once, where Scrub takes many calls. As there, a file that fails is no error.
func (s *Store) VerifyFiles(ctx context.Context) error {
	snapshot := s.pinDurable()
	defer snapshot.Release()
	buffer := make([]byte, scrubReadBytes)
	for _, stored := range snapshot.version.files {
		for offset := int64(0); offset < stored.Size && !stored.Damaged(); {
			size, err := s.verifyRange(stored, buffer, offset)
			if err = errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			offset += int64(size)
		}
	}
	return nil
}

// reportMissingFiles marks the snapshot's files that are no longer in the directory as damaged. They stay readable
// through their open descriptors, so no read would notice.
func (s *Snapshot) reportMissingFiles() (damage, err error) {
	names, err := s.store.fileSystem.List(s.store.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, stored := range s.version.files {
		if _, exists := slices.BinarySearch(names, filepath.Base(stored.Path())); exists {
			continue
		}
		damage = cmp.Or(damage, stored.ReportCorruption(errors.New("the file is missing")))
		if filepath.Ext(stored.Path()) == rollupSuffix {
			s.store.hasDamagedRollups.Store(true)
		}
	}
	return damage, nil
}

// verifyRange returns the number of bytes that it has verified from offset on. It marks a damaged file, and then returns 0.
func (s *Store) verifyRange(stored *storedFile, buffer []byte, offset int64) (int, error) {
	if offset == 0 {
		stored.Close() // An open descriptor would hide that the file was deleted.
	}
	size, err := stored.ReadVerified(buffer, offset)
	if !errors.Is(err, ErrCorruption) {
		return size, err
	}
	if filepath.Ext(stored.Path()) == rollupSuffix {
		s.hasDamagedRollups.Store(true)
	}
	return 0, nil
}
