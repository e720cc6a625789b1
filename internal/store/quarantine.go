package store

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"
)

type quarantinedFile struct {
	path      string
	sizeBytes int64
}

// shrinkQuarantine makes room for a file that a peer has described, if the quarantine would otherwise take more space than
// stays free. Its files may be the last copies of their data, so it deletes only about twice what the peer replaces.
func (s *Store) shrinkQuarantine(incoming Descriptor) error {
	suffix := segmentSuffix
	if incoming.IsRollup() {
		suffix = rollupSuffix
	}
	files, quarantinedBytes, err := s.listQuarantine(suffix)
	if err != nil || len(files) == 0 {
		return err
	}
	freeBytes, err := s.fileSystem.FreeBytes(s.directory)
	if err != nil {
		return err
	}
	var removedBytes int64
	for _, file := range files {
		spareBytes := freeBytes + removedBytes - incoming.Bytes()
		if spareBytes >= quarantinedBytes-removedBytes || spareBytes >= 0 && removedBytes >= 2*incoming.Bytes() {
			break
		}
		if err := s.removeFile(file.path); err != nil {
			return err
		}
		removedBytes += file.sizeBytes
		s.shared.options.Logger.Warn("deleted a quarantined file to make room for its repair", "path", file.path, "free_bytes", freeBytes)
	}
	return nil
}

// listQuarantine returns the files with suffix that Open has set aside, and their total size.
func (s *Store) listQuarantine(suffix string) (files []quarantinedFile, totalBytes int64, err error) {
	root := filepath.Join(s.directory, quarantineName)
	directories, err := s.fileSystem.List(root)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	for _, directory := range directories {
		if _, err := strconv.Atoi(directory); err != nil { // No peer has what a forced recovery has set aside.
			continue
		}
		names, err := s.fileSystem.List(filepath.Join(root, directory))
		if err != nil {
			return nil, 0, err
		}
		for _, name := range names {
			if filepath.Ext(name) == suffix {
				path := filepath.Join(root, directory, name)
				files = append(files, quarantinedFile{path, s.measureFile(path)})
				totalBytes += files[len(files)-1].sizeBytes
			}
		}
	}
	return files, totalBytes, nil
}

// measureFile returns 0 for an unreadable file.
func (s *Store) measureFile(path string) int64 {
	file, err := s.fileSystem.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	sizeBytes, _ := file.Size()
	return sizeBytes
}
