package store

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
)

// downloadMarginDivisor sets the free space that a download needs besides its own size, for the write-ahead log and manifests.
const downloadMarginDivisor = 8

type quarantinedFile struct {
	path      string
	sizeBytes int64
}

// shrinkQuarantine deletes quarantined files while they take more space than stays free after the download of incoming,
// which is nil if there is none. Any of them may be the last copy of its data, so it deletes only those whose data the
// store holds again. If incoming does not fit even then, it also deletes those whose data incoming holds.
func (s *Store) shrinkQuarantine(incoming *Descriptor) {
	if err := s.removeReplacedFiles(incoming); err != nil {
		s.shared.options.Logger.Warn("cannot free the quarantine's space", "directory", s.directory, "error", err)
	}
}

func (s *Store) removeReplacedFiles(incoming *Descriptor) error {
	files, quarantinedBytes, err := s.listQuarantine()
	if err != nil || len(files) == 0 {
		return err
	}
	spareBytes, err := s.fileSystem.FreeBytes(s.directory)
	if err != nil {
		return err
	}
	removeCovered := func(covered *coverage, hasRoom func() bool) error {
		for index, file := range files {
			if hasRoom() {
				break
			}
			if file.sizeBytes == 0 || !covered.containsFile(file) {
				continue
			}
			if err := s.removeFile(file.path); err != nil {
				return err
			}
			spareBytes += file.sizeBytes
			quarantinedBytes -= file.sizeBytes
			files[index].sizeBytes = 0
			s.shared.options.Logger.Warn("deleted a quarantined file that its repair replaces", "path", file.path, "spare_bytes", spareBytes)
		}
		return nil
	}
	if incoming != nil {
		spareBytes -= incoming.Bytes()
	}
	covered := s.findCoverage()
	if err := removeCovered(covered, func() bool { return spareBytes >= quarantinedBytes }); err != nil || incoming == nil {
		return err
	}
	covered.addFile(*incoming)
	err = removeCovered(covered, func() bool { return spareBytes >= incoming.Bytes()/downloadMarginDivisor })
	if err == nil && spareBytes < 0 && quarantinedBytes > 0 {
		err = fmt.Errorf("a download lacks %d bytes, and %d bytes in %s may be the last copies of their data; move them to another disk",
			-spareBytes, quarantinedBytes, quarantineName)
	}
	return err
}

// reserveQuarantinedNumbers ensures that no new file gets the name of a quarantined one; see identifySegment.
func (s *Store) reserveQuarantinedNumbers() error {
	files, _, err := s.listQuarantine()
	for _, file := range files {
		if number, err := parseFileNumber(filepath.Base(file.path)); err == nil {
			s.lastFileNumber = max(s.lastFileNumber, number)
		}
	}
	return err
}

// listQuarantine returns the files that Open has set aside, and their total size. Segments come first.
func (s *Store) listQuarantine() (files []quarantinedFile, totalBytes int64, err error) {
	root := filepath.Join(s.directory, quarantineName)
	directories, err := s.fileSystem.List(root)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, 0, nil
	} else if err != nil {
		return nil, 0, err
	}
	var rollups []quarantinedFile
	for _, directory := range directories {
		if _, err := strconv.Atoi(directory); err != nil { // No peer has what a forced recovery has set aside.
			continue
		}
		names, err := s.fileSystem.List(filepath.Join(root, directory))
		if err != nil {
			return nil, 0, err
		}
		for _, name := range names {
			path := filepath.Join(root, directory, name)
			file := quarantinedFile{path, s.measureFile(path)}
			switch filepath.Ext(name) {
			case segmentSuffix:
				files = append(files, file)
			case rollupSuffix:
				rollups = append(rollups, file)
			}
			totalBytes += file.sizeBytes
		}
	}
	return append(files, rollups...), totalBytes, nil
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
