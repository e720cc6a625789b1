//go:build !linux

package vfs

import "os"

// OpenDirect uses the page cache, because O_DIRECT is not portable.
func (osFS) OpenDirect(path string) (File, error) { return openFile(path, os.O_WRONLY|os.O_CREATE) }

// DisableReadahead does nothing, because the hint is not portable.
func DisableReadahead(File) {}

func bypassPageCache(File) bool { return false }

// StartReadahead does nothing, because the hint is not portable.
func StartReadahead(File, int64, int64) {}

// Allocate extends file to sizeBytes, and takes that space from its volume.
func Allocate(file File, sizeBytes int64) error {
	oldBytes, err := file.Size()
	if err == nil && oldBytes < sizeBytes {
		_, err = file.WriteAt(make([]byte, sizeBytes-oldBytes), oldBytes)
	}
	return err
}
