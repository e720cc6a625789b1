// Package vfs is the file system interface behind all storage code, so that
// tests can substitute one that crashes and fails.
//
// File contents are durable after File.Sync. Creating, renaming and removing
// are durable after FS.SyncDirectory on the parent directory. Errors match
// fs.ErrNotExist for a missing path and syscall.ENOSPC for a full disk.
package vfs

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"unsafe"
)

// DirectAlignment is the alignment in bytes of the offsets, lengths and buffer
// addresses that are passed to a file opened by FS.OpenDirect.
const DirectAlignment = 4096

// TemporarySuffix ends the name of the file that WriteFileAtomically renames.
// A crash can leave such a file behind.
const TemporarySuffix = ".tmp"

// FS is a file system. It is safe for concurrent use.
type FS interface {
	// Create opens path for reading and writing, creating or truncating it.
	Create(path string) (File, error)
	// Open opens an existing file for reading.
	Open(path string) (File, error)
	// OpenReadWrite opens an existing file for reading and writing.
	OpenReadWrite(path string) (File, error)
	// OpenDirect opens path for writing, creating it if it is absent, and
	// bypasses the page cache where the file system supports that. Writes must
	// respect DirectAlignment, and still need File.Sync.
	OpenDirect(path string) (File, error)
	// Remove removes a file or an empty directory. Open files stay readable.
	Remove(path string) error
	// RemoveAll removes path and its descendants. A missing path is no error.
	RemoveAll(path string) error
	// Rename atomically moves oldPath to newPath, replacing a file there.
	Rename(oldPath, newPath string) error
	// MkdirAll creates directory and its ancestors. They are durable on return.
	MkdirAll(directory string) error
	// List returns the sorted names of the entries of directory.
	List(directory string) ([]string, error)
	// SyncDirectory makes the entries of directory durable.
	SyncDirectory(directory string) error
	// FreeBytes returns the space available on the volume of directory.
	FreeBytes(directory string) (int64, error)
}

// File is an open file. It is safe for concurrent use.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Size returns the length of the file in bytes.
	Size() (int64, error)
	// Truncate sets the length of the file, extending it with zeros.
	Truncate(size int64) error
	// Sync makes the contents and the length durable. After an error, a later
	// successful Sync does not cover the writes that preceded the error.
	Sync() error
}

// ReadFile returns the contents of the file at path.
func ReadFile(fs FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if count, err := file.ReadAt(data, 0); count < len(data) {
		return nil, fmt.Errorf("read %d of %d bytes of %s: %w", count, size, path, err)
	}
	return data, nil
}

// WriteFileAtomically durably replaces the file at path with data. After an
// error or a crash, path holds either its old contents or data.
func WriteFileAtomically(fs FS, path string, data []byte) error {
	temporaryPath := path + TemporarySuffix
	file, err := fs.Create(temporaryPath)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = fs.Remove(temporaryPath) // Best effort: the next call truncates it.
		return err
	}
	return fs.SyncDirectory(filepath.Dir(path))
}

// AllocateAligned returns size zero bytes at an address that is a multiple of
// DirectAlignment.
func AllocateAligned(size int) []byte {
	buffer := make([]byte, size+DirectAlignment)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % DirectAlignment)
	return buffer[start : start+size : start+size]
}
