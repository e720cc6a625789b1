package store

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/test/knownissue"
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

// diskspace.RetainInodes leaves the last 8 inodes to the log, and the removal of a segment first needs new files.
func TestKnownIssueDeletionFreesNothingWithEightInodesLeft(t *testing.T) {
	t.Parallel()
	checkFreesSpace := func(freeInodeCount int) error {
		disk := &inodeLimitedFS{FS: memfs.New(), maxFileCount: math.MaxInt32}
		opened, _, err := Open(diskspace.RetainInodes(diskspace.NewAllocator(disk, "/").FS()), testDirectory, NewShared(SharedOptions{}))
		requireNoError(t, err)
		defer opened.Close()
		s := &scriptedStore{&testReplica{Store: opened}, t, disk.FS, catalog.New(), newModel()}
		s.write(row.BatchHeader{}, makeNoise(rand.New(rand.NewPCG(1, 1)), powerSeries, selectDays(0, 1), 4e9)...)
		requireNoError(t, s.flushAll())
		oldBytes := disk.UsedBytes()
		disk.maxFileCount = len(disk.ListFiles("/")) + freeInodeCount
		s.deleteSeries(t, "power", row.AllTime)
		jobError := errors.Join(s.flushAll(), s.mergeAll())
		if actual := disk.UsedBytes(); actual > oldBytes/2 {
			return fmt.Errorf("with %d free inodes, %d of %d bytes remain, expected at most half: %w", freeInodeCount, actual, oldBytes, jobError)
		}
		return nil
	}
	requireNoError(t, checkFreesSpace(20))
	knownissue.ExpectFailure(t, checkFreesSpace(8))
}
