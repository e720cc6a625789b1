package vfs

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// synchronousFile is open with O_DSYNC, which takes about a tenth less CPU than a
// write followed by fdatasync: journal/wal-io.md.
type synchronousFile struct{ File }

func (osFS) OpenDirect(path string) (File, error) {
	const flags = os.O_WRONLY | os.O_CREATE | unix.O_DSYNC
	file, err := openFile(path, flags|unix.O_DIRECT)
	if errors.Is(err, unix.EINVAL) { // For example tmpfs before Linux 6.6.
		file, err = openFile(path, flags)
	}
	if err != nil {
		return nil, err
	}
	return synchronousFile{file}, nil
}

// Sync has nothing to do: each change was durable when it returned.
func (synchronousFile) Sync() error { return nil }

func (file synchronousFile) Truncate(size int64) error {
	if err := file.File.Truncate(size); err != nil {
		return err
	}
	return file.File.Sync()
}

// Sync uses fdatasync, which needs no journal commit for an overwrite.
func (file osFile) Sync() error {
	connection, err := file.SyscallConn()
	if err != nil {
		return err
	}
	var syncError error
	err = connection.Control(func(descriptor uintptr) {
		for syncError = unix.EINTR; errors.Is(syncError, unix.EINTR); {
			syncError = unix.Fdatasync(int(descriptor))
		}
	})
	if syncError != nil {
		return &fs.PathError{Op: "fdatasync", Path: file.Name(), Err: syncError}
	}
	return err
}

// DisableReadahead stops the kernel from reading more of file than is requested, if it belongs to OS.
func DisableReadahead(file File) {
	if opened, isOS := file.(osFile); isOS {
		_ = unix.Fadvise(int(opened.Fd()), 0, 0, unix.FADV_RANDOM) // It is only a hint.
	}
}

// bypassPageCache reports whether later reads of file are direct, so that they must respect DirectAlignment.
func bypassPageCache(file File) bool {
	opened, isOS := file.(osFile)
	if !isOS {
		return false
	}
	_, err := unix.FcntlInt(opened.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// StartReadahead makes the kernel load a range of file in the background, if it belongs to OS.
func StartReadahead(file File, offset, length int64) {
	if opened, isOS := file.(osFile); isOS {
		_ = unix.Fadvise(int(opened.Fd()), offset, length, unix.FADV_WILLNEED) // It is only a hint.
	}
}

// Allocate extends file to sizeBytes, and takes that space from its volume.
// The error matches errors.ErrUnsupported if the file system cannot do that.
func Allocate(file File, sizeBytes int64) error {
	opened, isOS := file.(osFile)
	if !isOS {
		return file.Truncate(sizeBytes)
	}
	err := unix.Fallocate(int(opened.Fd()), 0, 0, sizeBytes)
	var status unix.Stat_t
	if err == nil && unix.Fstat(int(opened.Fd()), &status) == nil && status.Blocks*512 < sizeBytes { // ZFS only checks the free space.
		err = errors.ErrUnsupported
	}
	if err != nil {
		return &fs.PathError{Op: "fallocate", Path: opened.Name(), Err: err}
	}
	return nil
}
