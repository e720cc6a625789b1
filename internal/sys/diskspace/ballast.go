package diskspace

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const (
	// BallastName is the file that keeps other programs from taking the space of control records and flushes. It holds no data.
	BallastName = "BALLAST"
	// maxFlushBallastBytes suffices for larger memtables too, because segments are compressed.
	maxFlushBallastBytes = 256 << 20
	// metadataBytes covers the blocks that a file system needs for a name, or for a write besides its data.
	metadataBytes = 16 << 10
	// maxFillBytes limits the time for which one resize writes to a file system that cannot allocate space in advance.
	maxFillBytes = 8 << 20
)

func (d Demand) computeBallastBytes() int64 {
	return d.ControlBytes + min(d.FlushBytes, maxFlushBallastBytes)
}

// ballast is an allocated file that shrinks by one write's size when that write finds the volume full.
// Another program can thus take at most that much at a time, and only between two system calls.
type ballast struct {
	fileSystem vfs.FS
	path       string
	mutex      sync.Mutex // Held while the file's size changes.
	sizeBytes  atomic.Int64
	inodes     inodeBallast
	// shortages gets a value when a write finds the volume full.
	shortages chan struct{}
}

func newBallast(fileSystem vfs.FS, directory string) ballast {
	return ballast{
		fileSystem: fileSystem, path: filepath.Join(directory, BallastName),
		inodes: inodeBallast{fileSystem: fileSystem, volumePath: directory}, shortages: make(chan struct{}, 1),
	}
}

// resize gives the file the size that chooseSize returns for its present one, and reports whether it has shrunk.
func (b *ballast) resize(chooseSize func(sizeBytes int64) int64) (hasShrunk bool, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	file, err := b.fileSystem.OpenReadWrite(b.path)
	if errors.Is(err, fs.ErrNotExist) {
		b.sizeBytes.Store(0)
		if chooseSize(0) == 0 {
			return false, nil
		}
		file, err = b.fileSystem.Create(b.path)
	}
	if err != nil {
		return false, err
	}
	defer file.Close()
	oldBytes, err := file.Size()
	if err != nil {
		return false, err
	}
	newBytes := chooseSize(oldBytes)
	b.sizeBytes.Store(min(oldBytes, newBytes))
	switch {
	case newBytes < oldBytes:
		// A journaling file system reuses freed blocks only once the truncation is durable.
		err = errors.Join(file.Truncate(newBytes), file.Sync())
		return err == nil, err
	case newBytes > oldBytes:
		if err = vfs.Allocate(file, newBytes); errors.Is(err, errors.ErrUnsupported) {
			newBytes = min(newBytes, oldBytes+maxFillBytes)
			err = fillFile(file, oldBytes, newBytes)
		}
		if err == nil {
			b.sizeBytes.Store(newBytes)
		}
	}
	return false, err
}

// fillFile extends file from oldBytes to newBytes with random data, which no file system can compress or deduplicate.
func fillFile(file vfs.File, oldBytes, newBytes int64) error {
	if err := file.Truncate(oldBytes); err != nil { // A failed allocation may have left a hole.
		return err
	}
	data := make([]byte, min(newBytes-oldBytes, 256<<10))
	for offset := oldBytes; offset < newBytes; offset += int64(len(data)) {
		rand.Read(data)
		if _, err := file.WriteAt(data[:min(newBytes-offset, int64(len(data)))], offset); err != nil {
			return err
		}
	}
	return file.Sync()
}

// runWithSpace repeats operation, which needs sizeBytes, for as long as it finds the volume full and the ballast can shrink.
// A sizeBytes of 0 stands for a new name, which may lack an inode instead.
func (b *ballast) runWithSpace(sizeBytes int64, operation func() error) error {
	for {
		err := operation()
		if err == nil || !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		select {
		case b.shortages <- struct{}{}:
		default:
		}
		if sizeBytes == 0 && b.inodes.releaseInode() {
			continue
		}
		hasShrunk, _ := b.resize(func(oldBytes int64) int64 { return max(oldBytes-sizeBytes-metadataBytes, 0) })
		if !hasShrunk {
			return err
		}
	}
}

// ResizeBallast makes the ballast file follow the demand, as far as the volume has room. It rarely changes the file, unless the volume is nearly full.
func (a *Allocator) ResizeBallast() error {
	freeBytes, err := a.fileSystem.FreeBytes(a.directory)
	if err != nil {
		return err
	}
	a.mutex.Lock()
	demand := a.demand
	freeBytes -= a.reservedBytes
	isScarce := a.spare[Optional] < 0
	a.mutex.Unlock()
	minBytes := demand.computeBallastBytes()
	targetBytes, maxBytes := minBytes, minBytes
	if !isScarce { // A surplus spares most changes of the file, but does not count as free space.
		demand.FlushBytes *= 2
		targetBytes = demand.computeBallastBytes()
		maxBytes = 2 * targetBytes
	}
	_, err = a.ballast.resize(func(sizeBytes int64) int64 {
		// As much stays free as is taken, so that ordinary writes rarely need the ballast.
		if sizeBytes > maxBytes || sizeBytes < minBytes && targetBytes-sizeBytes <= freeBytes/2 {
			return targetBytes
		}
		return sizeBytes
	})
	return errors.Join(err, a.ballast.inodes.refill(demand.FileCount))
}

// WatchShortages returns the channel that has a value once a write has found the volume full. It is for one receiver, which should measure at once.
func (a *Allocator) WatchShortages() <-chan struct{} { return a.ballast.shortages }

// FS returns the allocator's file system, in which a write that finds the volume full takes its space from the ballast.
// Reservation.Track withdraws that from the files of priorities below Reclaim.
func (a *Allocator) FS() vfs.FS { return ballastFS{FS: a.fileSystem, ballast: &a.ballast} }

type ballastFS struct {
	vfs.FS
	ballast *ballast
}

func (s ballastFS) openWritable(open func(string) (vfs.File, error), path string) (vfs.File, error) {
	var file vfs.File
	err := s.ballast.runWithSpace(0, func() (err error) {
		file, err = open(path)
		return err
	})
	if err != nil {
		return nil, err
	}
	return ballastFile{File: file, ballast: s.ballast}, nil
}

func (s ballastFS) Create(path string) (vfs.File, error) { return s.openWritable(s.FS.Create, path) }

func (s ballastFS) OpenDirect(path string) (vfs.File, error) {
	return s.openWritable(s.FS.OpenDirect, path)
}

func (s ballastFS) Rename(oldPath, newPath string) error {
	return s.ballast.runWithSpace(0, func() error { return s.FS.Rename(oldPath, newPath) })
}

func (s ballastFS) MkdirAll(directory string) error {
	return s.ballast.runWithSpace(0, func() error { return s.FS.MkdirAll(directory) })
}

type ballastFile struct {
	vfs.File
	ballast *ballast
}

func (f ballastFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.ballast.runWithSpace(int64(len(data)), func() (err error) {
		count, err = f.File.WriteAt(data, offset)
		return err
	})
	return count, err
}
