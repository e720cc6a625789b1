package store

import (
	"errors"
	"io/fs"
	"sync"
	"syscall"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const (
	scrubReadBytes = 256 << 10
	// listingInterval is the least time between two searches for missing files. A pass over their contents can take days.
	listingInterval = time.Minute
)

// scrubState is the position of Scrub, which visits the files by ascending file number.
type scrubState struct {
	mutex       sync.Mutex
	number      uint64
	offset      int64
	listingTime time.Time // Of the last search for missing files, or of the first call.
}

// Scrub verifies about the next maxBytes of the files, and stops early at the end of a pass. A file that fails
// is no error: it appears in DamagedRanges or FindMissingRollups, or Merge rebuilds it.
// After each pass it rewrites a damaged manifest.
func (s *Store) Scrub(maxBytes int64) error {
	state := &s.scrub
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if err := s.removeStalePartial(); err != nil {
		return err
	}
	snapshot := s.pinDurable()
	defer snapshot.Release()
	if now := s.shared.options.Now(); state.listingTime.IsZero() {
		state.listingTime = now // Open has compared the names.
	} else if now.Sub(state.listingTime).Abs() >= listingInterval {
		state.listingTime = now
		if _, err := snapshot.reportMissingFiles(); err != nil {
			return err
		}
	}
	buffer := make([]byte, max(0, min(maxBytes, scrubReadBytes, snapshot.version.sizeBytes+snapshot.version.rollupBytes)))
	for maxBytes > 0 {
		var next *storedFile
		for _, stored := range snapshot.version.files {
			if stored.number >= state.number && !stored.Damaged() && (next == nil || stored.number < next.number) {
				next = stored
			}
		}
		if next == nil {
			state.number = 0
			state.offset = 0
			return s.repairManifest()
		}
		if next.number != state.number {
			state.number = next.number
			state.offset = 0
		}
		size, err := s.verifyRange(next, buffer, state.offset)
		if err != nil {
			return err
		}
		maxBytes -= int64(size)
		state.offset += int64(size)
		if state.offset == next.Size {
			state.number++
			state.offset = 0
		}
	}
	return nil
}

func (s *Store) repairManifest() error {
	s.manifest.mutex.Lock()
	defer s.manifest.mutex.Unlock()
	if err := s.repairRollupManifest(); err != nil || len(s.version.segments) == 0 {
		return err
	}
	encoded, err := vfs.ReadFile(s.fileSystem, s.locateManifest())
	if err == nil {
		_, _, err = s.decodeManifest(encoded)
	}
	if errors.Is(err, ErrCorruption) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		s.manifest.baseName = ""
		return s.writeManifest(s.version.segments)
	}
	return err
}
