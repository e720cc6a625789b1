package spool

import (
	"errors"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestAppendLeavesTheSpaceForADeletion(t *testing.T) {
	const freeBytes = 1 << 20
	volume := memfs.New()
	volume.SetCapacity(freeBytes)
	disk := diskspace.NewAllocator(volume, "/")
	disk.SetDemand(diskspace.Demand{RewriteBytes: freeBytes}) // Batches are refused, and half of the space is left for reads.
	Disk.Store(disk)
	defer Disk.Store(nil)
	var file File
	defer file.Close()
	if err := file.Append(make([]byte, freeBytes/4), MaxTotalBytes); err != nil {
		t.Fatal(err)
	}
	err := file.Append(make([]byte, freeBytes*3/4), MaxTotalBytes)
	if !errors.Is(err, ErrNoSpace) || file.SizeBytes() != freeBytes/4 || TotalBytes.Load() != freeBytes/4 {
		t.Fatalf("Append returned %v, with SizeBytes %d and TotalBytes %d; expected ErrNoSpace and %d", err, file.SizeBytes(), TotalBytes.Load(), freeBytes/4)
	}
	if spareBytes := disk.Measure()[diskspace.Reclaim]; spareBytes != freeBytes {
		t.Fatalf("%d bytes are spare, expected %d after the release of all reservations", spareBytes, freeBytes)
	}
}
