package store

import (
	"context"
	"errors"
	"path/filepath"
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
