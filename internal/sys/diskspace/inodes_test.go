package diskspace

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// inodeLimitedFS holds at most maxFileCount files in a directory.
type inodeLimitedFS struct {
	vfs.FS
	maxFileCount int
}

func (s *inodeLimitedFS) Create(path string) (vfs.File, error) {
	if names, err := s.List(filepath.Dir(path)); err == nil && len(names) >= s.maxFileCount {
		return nil, syscall.ENOSPC
	}
	return s.FS.Create(path)
}

// Without its next WAL file a node cannot vote, so reads and deletions fail once a majority has no inode left.
func TestKnownIssueBallastReservesNoInodes(t *testing.T) {
	_, disk := newTestAllocator()
	limited := &inodeLimitedFS{FS: disk, maxFileCount: 1000}
	allocator := NewAllocator(limited, "/")
	allocator.SetDemand(testDemand)
	requireError(t, allocator.ResizeBallast(), nil)
	names, err := disk.List("/")
	requireError(t, err, nil)
	limited.maxFileCount = len(names) // Another program takes the others.
	_, err = allocator.FS().Create("/wal")
	knownissue.ExpectFailure(t, err)
}
