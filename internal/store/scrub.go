package store

import (
	"errors"
	"io/fs"
	"sync"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/vfs"
)

const scrubReadBytes = 256 << 10

// scrubState is the position of Scrub, which visits the segments by ascending file number.
type scrubState struct {
	mutex  sync.Mutex
	number uint64
	offset int64
}

// Scrub verifies about the next maxBytes of the segments, and stops early at the end of a pass. A segment
// that fails appears in DamagedRanges, which is no error. After each pass it rewrites a damaged manifest.
func (s *Store) Scrub(maxBytes int64) error {
	state := &s.scrub
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if err := s.removeStalePartial(); err != nil {
		return err
	}
	snapshot := s.pinDurable()
	defer snapshot.Release()
	buffer := make([]byte, max(0, min(maxBytes, scrubReadBytes, snapshot.version.sizeBytes)))
	for maxBytes > 0 {
		var next *storedSegment
		for _, stored := range snapshot.version.segments {
			if stored.number >= state.number && !stored.Damaged() && (next == nil || stored.number < next.number) {
				next = stored
			}
		}
		if next == nil {
			state.number, state.offset = 0, 0
			return s.repairManifest()
		}
		if next.number != state.number {
			state.number, state.offset = next.number, 0
		}
		if state.offset == 0 {
			next.Close() // An open descriptor would hide that the file was deleted.
		}
		size, err := next.ReadVerified(buffer, state.offset)
		if err != nil && !errors.Is(err, ErrCorruption) {
			return err
		}
		if maxBytes, state.offset = maxBytes-int64(size), state.offset+int64(size); state.offset == next.Size {
			state.number, state.offset = state.number+1, 0
		}
	}
	return nil
}

func (s *Store) repairManifest() error {
	s.manifest.mutex.Lock()
	defer s.manifest.mutex.Unlock()
	if len(s.version.segments) == 0 {
		return nil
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
