package vfs

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	fileMode      = 0o600
	directoryMode = 0o700
)

// OS is the operating system's file system.
var OS FS = osFS{}

type osFS struct{}

type osFile struct{ *os.File }

func openFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, fileMode)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (osFS) Create(path string) (File, error) {
	return openFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
}

func (osFS) Open(path string) (File, error) { return openFile(path, os.O_RDONLY) }

func (osFS) OpenReadWrite(path string) (File, error) { return openFile(path, os.O_RDWR) }

func (osFS) Remove(path string) error { return os.Remove(path) }

func (osFS) RemoveAll(path string) error { return os.RemoveAll(path) }

func (osFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (system osFS) MkdirAll(directory string) error {
	parent := filepath.Dir(filepath.Clean(directory))
	if _, err := os.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := system.MkdirAll(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	// An existing directory may come from a process that died before this sync.
	err := system.SyncDirectory(parent)
	if errors.Is(err, fs.ErrPermission) {
		// A parent of mode 0711 cannot be opened. Journaling file systems persist a new directory's name with the directory.
		return system.SyncDirectory(directory)
	}
	return err
}

func (osFS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, nil
}

func (osFS) SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (osFS) FreeBytes(directory string) (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	if status.Blocks == 0 { // As on a tmpfs without a limit, and on some FUSE file systems.
		return 0, &fs.PathError{Op: "statfs", Path: directory, Err: errors.ErrUnsupported}
	}
	return int64(status.Bavail * uint64(status.Bsize)), nil
}

// UnlimitedInodes is the result of CountFreeInodes for a volume that has no limit, or cannot be measured.
const UnlimitedInodes = math.MaxInt64

// CountFreeInodes returns the number of files that can still be created on the volume of directory.
func CountFreeInodes(system FS, directory string) int64 {
	if counter, canCount := system.(interface{ CountFreeInodes(directory string) int64 }); canCount {
		return counter.CountFreeInodes(directory)
	}
	return UnlimitedInodes
}

func (osFS) CountFreeInodes(directory string) int64 {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil || status.Files == 0 { // As on btrfs.
		return UnlimitedInodes
	}
	return int64(min(status.Ffree, UnlimitedInodes))
}

// IsSameVolume reports whether two paths exist on one volume of OS.
func IsSameVolume(firstPath, secondPath string) bool {
	var first, second unix.Stat_t
	return unix.Stat(firstPath, &first) == nil && unix.Stat(secondPath, &second) == nil && first.Dev == second.Dev
}

func (file osFile) Size() (int64, error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
