package vfs

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

const directFlag = unix.O_DIRECT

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
