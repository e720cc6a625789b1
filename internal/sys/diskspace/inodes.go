package diskspace

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// InodeBallastName is the directory of the empty files that keep other programs from taking the inodes of Demand.FileCount.
const InodeBallastName = "BALLAST-INODES"

// retainedInodeCount is the number of inodes, free or in the ballast, that RetainInodes leaves to the log and the cluster map.
const retainedInodeCount = 8

// inodeBallast is a directory of empty files, one of which is removed when the creation of a file finds no free inode.
type inodeBallast struct {
	fileSystem vfs.FS
	volumePath string // The parent of the directory.
	// isCountValid means that the volume has had a free inode. Some network file systems always report none.
	isCountValid atomic.Bool

	mutex sync.Mutex // Held while files are created or removed.
	// completeCount is the number of files that the last refill has left, or 0 after a removal.
	completeCount int64
}

func (b *inodeBallast) locateFile(name string) string {
	return filepath.Join(b.volumePath, InodeBallastName, name)
}

// countFreeInodes is vfs.CountFreeInodes, unless that has always returned 0.
func (b *inodeBallast) countFreeInodes() int64 {
	freeCount := vfs.CountFreeInodes(b.fileSystem, b.volumePath)
	if freeCount > 0 {
		b.isCountValid.Store(true)
	} else if !b.isCountValid.Load() {
		return vfs.UnlimitedInodes
	}
	return freeCount
}

// refill creates files until there are fileCount. It does nothing on a volume without a limit of inodes.
func (b *inodeBallast) refill(fileCount int64) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.completeCount >= fileCount {
		return nil
	}
	freeCount := b.countFreeInodes()
	// A write that has just removed a file must find its inode still free.
	if freeCount == vfs.UnlimitedInodes || freeCount <= fileCount {
		return nil
	}
	if err := b.fileSystem.MkdirAll(b.locateFile("")); err != nil {
		return err
	}
	for index := range fileCount {
		path := b.locateFile(strconv.FormatInt(index, 10))
		file, err := b.fileSystem.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			file, err = b.fileSystem.Create(path)
		}
		if err != nil {
			return err
		}
		file.Close()
	}
	b.completeCount = fileCount
	return nil
}

// releaseInode removes one file if the volume has no free inode, and reports whether it has done so.
func (b *inodeBallast) releaseInode() bool {
	if vfs.CountFreeInodes(b.fileSystem, b.volumePath) > 0 {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.completeCount = 0
	names, _ := b.fileSystem.List(b.locateFile("")) // The caller reports its own error.
	if len(names) == 0 {
		return false
	}
	b.isCountValid.Store(true)
	// A journaling file system may reuse the inode only once the removal is durable.
	return b.fileSystem.Remove(b.locateFile(names[0])) == nil && b.fileSystem.SyncDirectory(b.locateFile("")) == nil
}

// checkSurplus returns an error that matches syscall.ENOSPC unless a new file would leave retainedInodeCount inodes.
// Free inodes count too: otherwise segments would take each one that the log frees, and the log would use up the ballast.
func (b *inodeBallast) checkSurplus() error {
	freeCount := b.countFreeInodes()
	if freeCount > retainedInodeCount {
		return nil
	}
	names, _ := b.fileSystem.List(b.locateFile("")) // A missing directory has no files.
	if freeCount+int64(len(names)) > retainedInodeCount {
		return nil
	}
	return fmt.Errorf("%w: the last %d inodes are reserved for the write-ahead log", syscall.ENOSPC, retainedInodeCount)
}

// RetainInodes returns fileSystem, in which Create leaves the inodes that a restart needs, if it is the result of Allocator.FS.
func RetainInodes(fileSystem vfs.FS) vfs.FS {
	if privileged, hasBallast := fileSystem.(ballastFS); hasBallast {
		return inodeRetainingFS{privileged}
	}
	return fileSystem
}

type inodeRetainingFS struct{ ballastFS }

func (s inodeRetainingFS) Create(path string) (file vfs.File, err error) {
	var shortage error // It is not returned to openWritable, which would release the ballast for it.
	file, err = s.openWritable(func(path string) (vfs.File, error) {
		if shortage = s.ballast.inodes.checkSurplus(); shortage != nil {
			return nil, nil
		}
		return s.FS.Create(path)
	}, path)
	if shortage != nil {
		return nil, shortage
	}
	return file, err
}

// CheckInodes returns an error that matches syscall.ENOSPC if the last measurement found fewer free inodes than
// Demand.FileCount. Backlog and the priorities below it then have a deficit. It does no I/O.
func (a *Allocator) CheckInodes() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.inodeShortage
}

func (d Demand) checkInodes(freeCount int64) error {
	if freeCount >= d.FileCount {
		return nil
	}
	return fmt.Errorf("%w: fewer than %d inodes are free", syscall.ENOSPC, d.FileCount)
}
