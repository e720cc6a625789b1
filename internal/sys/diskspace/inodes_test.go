package diskspace

import (
	"fmt"
	"math"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// inodeLimitedFS holds at most maxFileCount files.
type inodeLimitedFS struct {
	*memfs.FS
	maxFileCount int
}

func (s *inodeLimitedFS) CountFreeInodes(string) int64 {
	return int64(s.maxFileCount - len(s.ListFiles("/")))
}

func (s *inodeLimitedFS) Create(path string) (vfs.File, error) {
	if s.CountFreeInodes("/") == 0 {
		return nil, syscall.ENOSPC
	}
	return s.FS.Create(path)
}

// Without its next WAL file a node cannot vote, so reads and deletions would fail once a majority has no inode left.
func TestBallastReservesInodes(t *testing.T) {
	_, disk := newTestAllocator()
	limited := &inodeLimitedFS{FS: disk, maxFileCount: math.MaxInt32}
	demand := testDemand
	demand.FileCount = 3
	allocator := NewAllocator(limited, "/")
	allocator.SetDemand(demand)
	for round := range 2 {
		requireError(t, allocator.ResizeBallast(), nil)
		limited.maxFileCount = len(disk.ListFiles("/")) // Another program takes the other inodes.
		if spare := allocator.Measure(); spare[Backlog] >= 0 || spare[Batch] >= 0 || spare[Reclaim] <= 0 {
			t.Fatalf("the spare bytes are %v without a free inode, expected a deficit from Backlog on", spare)
		}
		requireError(t, allocator.CheckInodes(), syscall.ENOSPC)
		for index := range demand.FileCount {
			createFile(t, allocator.FS(), fmt.Sprint("/wal", round, index))
			requireError(t, allocator.ResizeBallast(), nil)
		}
		if actual := allocator.ballast.sizeBytes.Load(); actual < demand.computeBallastBytes() {
			t.Fatalf("the ballast has %d bytes after a lack of inodes, expected at least %d", actual, demand.computeBallastBytes())
		}
		_, err := allocator.FS().Create("/excess")
		requireError(t, err, syscall.ENOSPC)
		limited.maxFileCount = math.MaxInt32
		allocator.Measure()
		requireError(t, allocator.CheckInodes(), nil)
	}
}

func TestSegmentsLeaveInodesForTheLog(t *testing.T) {
	const surplusCount = 3
	_, disk := newTestAllocator()
	limited := &inodeLimitedFS{FS: disk, maxFileCount: math.MaxInt32}
	demand := testDemand
	demand.FileCount = retainedInodeCount + surplusCount
	allocator := NewAllocator(limited, "/")
	allocator.SetDemand(demand)
	requireError(t, allocator.ResizeBallast(), nil)
	limited.maxFileCount = len(disk.ListFiles("/"))
	storeFS := RetainInodes(allocator.FS())
	for index := range surplusCount {
		createFile(t, storeFS, fmt.Sprint("/segment", index))
	}
	for range 2 * retainedInodeCount { // No segment takes the inode of a removed log file.
		_, err := storeFS.Create("/excess")
		requireError(t, err, syscall.ENOSPC)
		createFile(t, allocator.FS(), "/wal")
		requireError(t, disk.Remove("/wal"), nil)
	}
	for index := range retainedInodeCount {
		createFile(t, allocator.FS(), fmt.Sprint("/wal", index))
	}
	if actual := allocator.ballast.sizeBytes.Load(); actual < demand.computeBallastBytes() {
		t.Fatalf("the ballast has %d bytes after a lack of inodes, expected at least %d", actual, demand.computeBallastBytes())
	}
	limited.maxFileCount = math.MaxInt32
	createFile(t, storeFS, "/excess")
}

func TestVolumeThatNeverReportsAFreeInodeHasNoShortage(t *testing.T) {
	allocator := NewAllocator(&inodeLimitedFS{FS: memfs.New()}, "/")
	allocator.SetDemand(Demand{FileCount: 3})
	allocator.Measure()
	requireError(t, allocator.CheckInodes(), nil)
}
