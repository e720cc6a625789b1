package diskspace

import (
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// noFallocateFS cannot extend a file other than by writing to it.
type noFallocateFS struct{ vfs.FS }

type noFallocateFile struct{ vfs.File }

func (s noFallocateFS) Create(path string) (vfs.File, error) {
	file, err := s.FS.Create(path)
	return noFallocateFile{file}, err
}

func (f noFallocateFile) Truncate(sizeBytes int64) error {
	if oldBytes, _ := f.Size(); sizeBytes > oldBytes {
		return syscall.EOPNOTSUPP
	}
	return f.File.Truncate(sizeBytes)
}

func TestBallastNeedsNoFallocate(t *testing.T) {
	_, disk := newTestAllocator()
	allocator := NewAllocator(noFallocateFS{disk}, "/")
	allocator.SetDemand(testDemand)
	requireError(t, allocator.ResizeBallast(), nil)
	requireError(t, appendBytes(createFile(t, disk, "/filler"), capacityBytes), syscall.ENOSPC)
	requireError(t, appendBytes(createFile(t, allocator.FS(), "/wal"), 1000), nil)
	if actual := len(allocator.WatchShortages()); actual != 1 {
		t.Fatalf("%d shortages are signaled after a write has used the ballast, expected 1", actual)
	}
}
