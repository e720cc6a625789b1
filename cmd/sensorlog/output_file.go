package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// outputFile is a file that appears under its name only once it is complete and durable.
type outputFile struct {
	*os.File
	path       string
	fileSystem vfs.FS
}

func createOutputFile(path string) (*outputFile, error) {
	file, err := os.OpenFile(fmt.Sprintf("%s.%s.partial", path, rand.Text()[:8]), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	return &outputFile{file, path, vfs.OS}, err
}

func (f *outputFile) discard() error { return errors.Join(f.Close(), os.Remove(f.Name())) }

// commit closes the file and gives it its name. If that is taken, the content stays under the temporary name.
func (f *outputFile) commit(mayReplace bool) error {
	if err := errors.Join(f.Sync(), f.Close()); err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	rename := renameExclusively
	if mayReplace {
		rename = os.Rename
	}
	if err := rename(f.Name(), f.path); err != nil {
		return fmt.Errorf("%w; the complete output is in %s", err, f.Name())
	}
	return f.fileSystem.SyncDirectory(filepath.Dir(f.path))
}

// renameExclusively fails if newPath exists.
func renameExclusively(oldPath, newPath string) error {
	if err := os.Link(oldPath, newPath); err == nil {
		return os.Remove(oldPath)
	}
	// FAT and some network file systems have no links.
	if _, err := os.Lstat(newPath); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, fmt.Errorf("%s exists", newPath))
	}
	return os.Rename(oldPath, newPath)
}

// syncContent makes the content of file durable, unless it is a pipe, a terminal or another device.
func syncContent(file *os.File) error {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}

// syncOutput is syncContent for a file that was opened by its name, which it makes durable too.
func syncOutput(file *os.File) error {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return err
	}
	return errors.Join(file.Sync(), vfs.OS.SyncDirectory(filepath.Dir(file.Name())))
}
