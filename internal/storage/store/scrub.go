package store

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/merge"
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
	listingTime time.Time // The time of the last search for missing files, or of the first call.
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
		if _, err := s.versions.ReportMissingFiles(snapshot.state.Version); err != nil {
			return err
		}
	}
	for _, stored := range snapshot.state.Version.Files {
		if stored.IsUnopenable() { // Its permissions may have been corrected.
			if _, err := s.versions.VerifyRange(stored, make([]byte, 1), 0); err != nil {
				return err
			}
		}
	}
	if merge.PlanRepair(snapshot.state.Version) != nil { // Any read may have marked the segment, which creates no new version.
		snapshot.state.Version.NeedsMerge.Store(true)
	}
	buffer := make([]byte, max(0, min(maxBytes, scrubReadBytes, snapshot.state.Version.SizeBytes+snapshot.state.Version.RollupBytes)))
	for maxBytes > 0 {
		var next *manifest.StoredFile
		for _, stored := range snapshot.state.Version.Files {
			if stored.Number >= state.number && !stored.Damaged() && (next == nil || stored.Number < next.Number) {
				next = stored
			}
		}
		if next == nil {
			state.number = 0
			state.offset = 0
			return s.versions.RepairManifests()
		}
		if next.Number != state.number {
			state.number = next.Number
			state.offset = 0
		}
		size, err := s.versions.VerifyRange(next, buffer, state.offset)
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

// VerifyFiles verifies all files in one call. A file that fails is no error: it appears in DamagedRanges or
// FindMissingRollups, or Merge rebuilds it.
func (s *Store) VerifyFiles(ctx context.Context) error {
	snapshot := s.pinDurable()
	defer snapshot.Release()
	return s.verifyVersion(ctx, snapshot.state.Version, func() {})
}

// verifyVersion reads each file of pinned past all caches, marks the damaged ones, and calls onProgress after each read.
func (s *Store) verifyVersion(ctx context.Context, pinned *manifest.Version, onProgress func()) error {
	buffer := make([]byte, scrubReadBytes)
	for _, stored := range pinned.Files {
		for offset := int64(0); offset < stored.Size && !stored.Damaged(); {
			size, err := s.versions.VerifyRange(stored, buffer, offset)
			if err = errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			offset += int64(size)
			onProgress()
		}
	}
	return nil
}
