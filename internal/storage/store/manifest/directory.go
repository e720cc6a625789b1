// Package manifest manages the files of one store: which segments and rollup files are current, the manifests that
// make that list durable, and the deletion of files that are no longer in use. It reads no readings.
//
// A Version is one immutable list of files, and a VersionSet changes the current one. A new file is synced before a manifest
// lists it. An old file is deleted only when no version or pin refers to it, and no crash can bring up a manifest that lists it.
package manifest

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// The extensions of the numbered files.
const (
	SegmentSuffix = ".segment"
	RollupSuffix  = ".rollup"
	PartialSuffix = ".partial" // An unfinished download.
)

// Directory is the directory of one store. It names and opens the files.
type Directory struct {
	FileSystem vfs.FS
	Disk       *diskspace.Allocator // Every file other than a manifest or a flush's segment reserves its space here.
	Path       string
	Cache      *segment.Cache
	Logger     *slog.Logger
}

// FormatSegmentName returns the name of the segment with a file number.
func FormatSegmentName(number uint64) string { return fmt.Sprintf("%012d%s", number, SegmentSuffix) }

// FormatRollupName returns the name of the rollup file with a file number.
func FormatRollupName(number uint64) string { return fmt.Sprintf("%012d%s", number, RollupSuffix) }

func parseFileNumber(name string) (uint64, error) {
	return strconv.ParseUint(strings.TrimSuffix(strings.TrimSuffix(name, SegmentSuffix), RollupSuffix), 10, 64)
}

func (d *Directory) LocateSegment(number uint64) string {
	return filepath.Join(d.Path, FormatSegmentName(number))
}

func (d *Directory) LocateRollup(number uint64) string {
	return filepath.Join(d.Path, FormatRollupName(number))
}

func (d *Directory) LocateManifest() string { return filepath.Join(d.Path, FileName) }

func (d *Directory) LocateRollupManifest() string { return filepath.Join(d.Path, RollupFileName) }

func (d *Directory) LocateRollupTerm() string { return filepath.Join(d.Path, RollupTermName) }

// NewSegment returns a segment of the directory. It opens no file yet.
func (d *Directory) NewSegment(number uint64, file segment.Result, flushSeconds int64) *Segment {
	stored := &Segment{FlushSeconds: flushSeconds}
	stored.File = segment.NewFile(d.Cache, d.FileSystem, d.LocateSegment(number), file.Size, file.Info)
	stored.Number = number
	stored.Hash = file.Hash
	stored.CleanedIndex.Store(stored.Last.Index)
	return stored
}

// NewRollup returns a rollup file of the directory. It opens no file yet.
func (d *Directory) NewRollup(number uint64, file segment.RollupResult) *Rollup {
	stored := &Rollup{Info: file.Info}
	stored.File = segment.NewRollupFile(d.Cache, d.FileSystem, d.LocateRollup(number), file.Size, file.Info)
	stored.Number = number
	stored.Hash = file.Hash
	stored.CleanedIndex.Store(file.Info.Index)
	return stored
}

// RemoveFile deletes a file. It is no error if the file does not exist.
func (d *Directory) RemoveFile(path string) error {
	if err := d.FileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// RecreateDirectory returns the error of a file's creation. If the store's directory was removed, it creates it for the next attempt.
// The files that were in it count as damaged, and are repaired.
func (d *Directory) RecreateDirectory(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, d.FileSystem.MkdirAll(d.Path))
	}
	return err
}

// ReportMissingRollups returns the error for a read of a timestamp that no intact final rollup file covers.
func (d *Directory) ReportMissingRollups(timestamp int64) error {
	return fmt.Errorf("%w: %s lacks intact rollups of %s", segment.ErrCorruption, d.Path, segment.FormatTimestamp(timestamp))
}
