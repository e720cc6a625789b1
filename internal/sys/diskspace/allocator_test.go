package diskspace

import (
	"errors"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

const capacityBytes = 1 << 20

var testDemand = Demand{ControlBytes: 64 << 10, FlushBytes: 32 << 10, RewriteBytes: 128 << 10, MarginBytes: 16 << 10}

func newTestAllocator() (*Allocator, *memfs.FS) {
	disk := memfs.New()
	disk.SetCapacity(capacityBytes)
	allocator := NewAllocator(disk, "/")
	allocator.SetDemand(testDemand)
	return allocator, disk
}

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("the error is %v, expected %v", actual, expected)
	}
}

func createFile(t *testing.T, fileSystem vfs.FS, path string) vfs.File {
	t.Helper()
	file, err := fileSystem.Create(path)
	requireError(t, err, nil)
	return file
}

func appendBytes(file vfs.File, sizeBytes int64) error {
	offset, err := file.Size()
	if err == nil {
		_, err = file.WriteAt(make([]byte, sizeBytes), offset)
	}
	return err
}

func TestEachPriorityLeavesSpaceForTheHigherOnes(t *testing.T) {
	allocator, disk := newTestAllocator()
	for _, priority := range []Priority{Cache, Optional, Batch, Backlog, Expiry, Reclaim} {
		reservation := allocator.NewReservation(priority)
		file := reservation.Track(createFile(t, allocator.FS(), "/"+string('a'+rune(priority))))
		err := appendBytes(file, 1024)
		requireError(t, err, nil)
		for err == nil {
			err = appendBytes(file, 1024)
		}
		requireError(t, err, syscall.ENOSPC)
		reservation.Release()
		if actual, expected := capacityBytes-disk.UsedBytes(), testDemand.Headroom(priority); actual != expected {
			t.Fatalf("priority %d left %d bytes, expected %d", priority, actual, expected)
		}
	}
}

func TestReservedBytesCountOnceUntilTheyAreReleased(t *testing.T) {
	allocator, disk := newTestAllocator()
	spareBytes := allocator.Measure()[Optional]
	reservation, err := allocator.Reserve(Optional, spareBytes)
	requireError(t, err, nil)
	_, err = allocator.Reserve(Optional, 1)
	requireError(t, err, syscall.ENOSPC)
	requireError(t, appendBytes(reservation.Track(createFile(t, disk, "/a")), 1000), nil)
	if actual := allocator.Measure()[Optional]; actual != 0 {
		t.Fatalf("%d bytes are spare after a reserved write, expected 0", actual)
	}
	reservation.Release()
	reservation.Release()
	if actual := allocator.Measure()[Optional]; actual != spareBytes-1000 {
		t.Fatalf("%d bytes are spare after the release, expected %d", actual, spareBytes-1000)
	}
}

func TestOneJobAtATimeGrowsWithinTheReserve(t *testing.T) {
	allocator, disk := newTestAllocator()
	disk.SetCapacity(testDemand.Headroom(Batch))
	first, second := allocator.NewReservation(Reclaim), allocator.NewReservation(Reclaim)
	firstFile, secondFile := first.Track(createFile(t, disk, "/a")), second.Track(createFile(t, disk, "/b"))
	requireError(t, appendBytes(firstFile, 1), nil)
	requireError(t, appendBytes(secondFile, 1), syscall.ENOSPC)
	requireError(t, appendBytes(firstFile, 1), nil)
	first.Release()
	requireError(t, appendBytes(secondFile, 1), nil)
}

func TestBallastServesOnlyUrgentWritesOnAVolumeThatAnotherProgramFilled(t *testing.T) {
	allocator, disk := newTestAllocator()
	requireError(t, allocator.ResizeBallast(), nil)
	merge, err := allocator.Reserve(Optional, 1000)
	requireError(t, err, nil)
	filler := createFile(t, disk, "/filler")
	requireError(t, appendBytes(filler, capacityBytes), syscall.ENOSPC)
	requireError(t, appendBytes(merge.Track(createFile(t, allocator.FS(), "/merge")), 1000), syscall.ENOSPC)
	merge.Release()
	if spare := allocator.Measure(); spare[Backlog] >= 0 || spare[Reclaim] <= 0 {
		t.Fatalf("the spare bytes are %v, expected some only for Reclaim", spare)
	}
	// A restarted process finds the ballast.
	allocator = NewAllocator(disk, "/")
	requireError(t, vfs.WriteFileAtomically(allocator.FS(), "/manifest", make([]byte, 1000)), nil)
	allocator.SetDemand(testDemand)
	requireError(t, appendBytes(filler, capacityBytes), syscall.ENOSPC)
	requireError(t, appendBytes(allocator.NewReservation(Reclaim).Track(createFile(t, allocator.FS(), "/rewrite")), 1000), nil)
	requireError(t, appendBytes(createFile(t, allocator.FS(), "/large"), capacityBytes), syscall.ENOSPC)

	requireError(t, errors.Join(disk.Remove("/filler"), disk.Remove("/large"), allocator.ResizeBallast()), nil)
	if actual := allocator.ballast.sizeBytes.Load(); actual < testDemand.computeBallastBytes() {
		t.Fatalf("the ballast has %d bytes once there is room, expected at least %d", actual, testDemand.computeBallastBytes())
	}
}

func TestBallastIsAllocatedOnTheRealFileSystem(t *testing.T) {
	allocator := NewAllocator(vfs.OS, t.TempDir())
	allocator.SetDemand(testDemand)
	requireError(t, allocator.ResizeBallast(), nil)
	var status syscall.Stat_t
	requireError(t, syscall.Stat(allocator.ballast.path, &status), nil)
	if actual := status.Blocks * 512; actual < testDemand.computeBallastBytes() {
		t.Fatalf("the ballast takes %d bytes, expected at least %d", actual, testDemand.computeBallastBytes())
	}
}

func TestBallastKeepsNoSurplusOnANearlyFullVolume(t *testing.T) {
	allocator, disk := newTestAllocator()
	requireError(t, allocator.ResizeBallast(), nil)
	disk.SetCapacity(testDemand.Headroom(Batch))
	allocator.Measure()
	requireError(t, allocator.ResizeBallast(), nil)
	if actual := allocator.Measure()[Batch]; actual != 0 {
		t.Fatalf("%d bytes are spare on a volume of exactly the reserve, expected 0", actual)
	}
}
