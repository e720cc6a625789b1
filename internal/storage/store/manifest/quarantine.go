package manifest

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
)

// QuarantineName is the subdirectory for files that are out of use, but may be the last copy of their data.
const QuarantineName = "quarantine"

// QuarantineFiles moves the named files to a new numbered directory in quarantine.
func (d *Directory) QuarantineFiles(names []string) error {
	root := filepath.Join(d.Path, QuarantineName)
	if err := d.FileSystem.MkdirAll(root); err != nil {
		return err
	}
	existing, err := d.FileSystem.List(root)
	if err != nil {
		return err
	}
	number := 1
	for slices.Contains(existing, strconv.Itoa(number)) {
		number++
	}
	target := filepath.Join(root, strconv.Itoa(number))
	if err := d.FileSystem.MkdirAll(target); err != nil {
		return err
	}
	for _, name := range names {
		if err := d.FileSystem.Rename(filepath.Join(d.Path, name), filepath.Join(target, name)); err != nil {
			return err
		}
	}
	return errors.Join(d.FileSystem.SyncDirectory(target), d.FileSystem.SyncDirectory(d.Path))
}

// QuarantinedFile is a segment or a rollup file in quarantine.
type QuarantinedFile struct {
	Path      string
	SizeBytes int64
}

// ListQuarantine returns the files that Open has set aside, and their total size. Segments come first.
func (d *Directory) ListQuarantine() (files []QuarantinedFile, totalBytes int64, err error) {
	root := filepath.Join(d.Path, QuarantineName)
	directories, err := d.FileSystem.List(root)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	var rollups []QuarantinedFile
	for _, directory := range directories {
		if _, err := strconv.Atoi(directory); err != nil { // No peer has what a forced recovery has set aside.
			continue
		}
		names, err := d.FileSystem.List(filepath.Join(root, directory))
		if err != nil {
			return nil, 0, err
		}
		for _, name := range names {
			path := filepath.Join(root, directory, name)
			file := QuarantinedFile{path, d.measureFile(path)}
			switch filepath.Ext(name) {
			case SegmentSuffix:
				files = append(files, file)
			case RollupSuffix:
				rollups = append(rollups, file)
			}
			totalBytes += file.SizeBytes
		}
	}
	return append(files, rollups...), totalBytes, nil
}

// measureFile returns 0 for an unreadable file.
func (d *Directory) measureFile(path string) int64 {
	file, err := d.FileSystem.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	sizeBytes, _ := file.Size()
	return sizeBytes
}
