//go:build !linux

package vfs

import (
	"errors"
	"os"
)

// OpenDirect uses the page cache, because O_DIRECT is not portable.
func (osFS) OpenDirect(path string) (File, error) { return openFile(path, os.O_WRONLY|os.O_CREATE) }

// DisableReadahead does nothing, because the hint is not portable.
func DisableReadahead(File) {}

func bypassPageCache(File) bool { return false }

// StartReadahead does nothing, because the hint is not portable.
func StartReadahead(File, int64, int64) {}

// Allocate returns errors.ErrUnsupported, because fallocate is not portable.
func Allocate(File, int64) error { return errors.ErrUnsupported }
