package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

const (
	// partialLifetime is the time after which Scrub deletes a download that was not resumed.
	partialLifetime = 10 * time.Minute
	// downloadSyncBytes limits unsynced data, because one large sync delays the write-ahead log's syncs.
	downloadSyncBytes = 8 << 20
)

// partialDownload is the most recently interrupted download. A store keeps at most one.
type partialDownload struct {
	file     FileInfo
	path     string // Empty if there is none.
	closedAt time.Time
}

// Download receives a segment or a final rollup file. It is used by one goroutine at a time.
type Download struct {
	store      *Store
	descriptor Descriptor
	path       string
	file       vfs.File // Nil after Finish, Close or an error.
	space      *diskspace.Reservation
	hasher     *xxh3.Hasher

	receivedBytes, syncedBytes int64

	// Finish sets these fields.
	finished    *manifest.StoredFile // That of stored or of rollup.
	stored      *manifest.Segment
	rollup      *manifest.Rollup
	definitions []byte
	dropped     series.Set
}

// BeginDownload starts to receive a segment. It continues the last interrupted download if that had the same
// content, whichever replica sent it. The caller must close the result.
func (s *Store) BeginDownload(descriptor Descriptor) (*Download, error) {
	return s.beginDownload(descriptor, s.countReplacedBytes(descriptor))
}

func (s *Store) beginDownload(descriptor Descriptor, freedBytes int64) (*Download, error) {
	if len(descriptor.Files) != 1 || descriptor.First > descriptor.Last.Index || descriptor.IsRollup() && !descriptor.IsDerived && !isFinalRange(descriptor.Days) {
		return nil, fmt.Errorf("invalid descriptor of log range [%d, %d] with %d files",
			descriptor.First, descriptor.Last.Index, len(descriptor.Files))
	}
	download := &Download{store: s, descriptor: descriptor, hasher: xxh3.New()}
	if partial := s.swapPartial(partialDownload{}); partial.path != "" {
		download.path = partial.path
		if partial.file == descriptor.Files[0] && download.resume() == nil {
			return download.reserveSpace(freedBytes)
		}
		download.discard()
	}
	s.quarantine.shrink(descriptor)
	if _, err := download.createFile(freedBytes); err != nil {
		return nil, err
	}
	if descriptor.IsRollup() && !descriptor.IsDerived {
		if err := download.fillFromQuarantine(); err != nil {
			download.Close()
			return nil, err
		}
	}
	return download, nil
}

func (d *Download) createFile(freedBytes int64) (*Download, error) {
	number, err := d.allocateNumber()
	if err != nil {
		return nil, err
	}
	directory := d.store.directory
	d.path = filepath.Join(directory.Path, fmt.Sprintf("%012d%s", number, manifest.PartialSuffix))
	d.file, err = directory.FileSystem.Create(d.path)
	if err != nil {
		return nil, directory.RecreateDirectory(err)
	}
	return d.reserveSpace(freedBytes)
}

func isFinalRange(days row.TimeRange) bool {
	return days.Min <= days.Max && days.Max < math.MaxInt64 && segment.IsAligned(days, segment.Day)
}

func (d *Download) allocateNumber() (uint64, error) {
	if d.descriptor.IsRollup() {
		return d.store.versions.AllocateRollupNumber()
	}
	return d.store.versions.AllocateFileNumber()
}

func (s *Store) swapPartial(next partialDownload) (previous partialDownload) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, s.partial = s.partial, next
	return previous
}

// removeStalePartial deletes an interrupted download after partialLifetime.
func (s *Store) removeStalePartial() error {
	s.mutex.Lock()
	partial := s.partial
	stale := partial.path != "" && s.shared.options.Now().Sub(partial.closedAt) >= partialLifetime
	if stale {
		s.partial = partialDownload{}
	}
	s.mutex.Unlock()
	if !stale {
		return nil
	}
	return s.directory.RemoveFile(partial.path)
}

func (d *Download) resume() error {
	file, err := d.store.directory.FileSystem.OpenReadWrite(d.path)
	if err != nil {
		return err
	}
	d.file = file
	d.receivedBytes, err = io.Copy(d.hasher, io.NewSectionReader(file, 0, d.descriptor.Bytes()))
	return err
}

// discard deletes the partial file, whose contents are unknown after a failed write or sync.
func (d *Download) discard() {
	if d.file != nil {
		_ = d.file.Close() // The contents no longer matter.
	}
	_ = d.store.directory.RemoveFile(d.path) // Open deletes the file if this fails.
	d.file = nil
	d.receivedBytes = 0
	d.syncedBytes = 0
	d.hasher.Reset()
}

// Descriptor returns that of the file that is being received.
func (d *Download) Descriptor() Descriptor { return d.descriptor }

// Next returns the range that Write expects next, or done if Finish is due.
func (d *Download) Next() (file int, offset, remaining int64, done bool) {
	remaining = d.descriptor.Bytes() - d.receivedBytes
	return 0, d.receivedBytes, remaining, remaining == 0
}

// Write appends data at the offset that Next reports. After an error, the download can only be closed.
func (d *Download) Write(data []byte) error {
	if d.file == nil {
		return fs.ErrClosed
	}
	if _, _, remaining, _ := d.Next(); int64(len(data)) > remaining {
		return fmt.Errorf("received %d bytes of a segment, but only %d remain", len(data), remaining)
	}
	_, err := d.file.WriteAt(data, d.receivedBytes)
	if err == nil && d.receivedBytes-d.syncedBytes >= downloadSyncBytes {
		err = d.file.Sync()
		d.syncedBytes = d.receivedBytes
	}
	if err != nil {
		d.discard()
		return err
	}
	_, _ = d.hasher.Write(data) // A hasher never fails.
	d.receivedBytes += int64(len(data))
	d.store.shared.transferBytes.Add(int64(len(data)))
	return nil
}

// AdoptReceivedHash replaces the descriptor's hash with that of the received bytes, for a caller that has verified them itself.
func (d *Download) AdoptReceivedHash() {
	d.descriptor.Files = []FileInfo{{Size: d.descriptor.Bytes(), Hash: d.hasher.Sum128().Bytes()}}
}

// Finish verifies the file and makes it durable. After an error, the download can only be closed.
func (d *Download) Finish() error {
	if d.finished != nil {
		return nil
	}
	if d.file == nil {
		return fs.ErrClosed
	}
	if _, _, remaining, done := d.Next(); !done {
		return fmt.Errorf("download of log range [%d, %d] lacks %d bytes", d.descriptor.First, d.descriptor.Last.Index, remaining)
	}
	if err := d.finishFile(); err != nil {
		d.discard()
		return fmt.Errorf("download of log range [%d, %d]: %w", d.descriptor.First, d.descriptor.Last.Index, err)
	}
	return nil
}

func (d *Download) finishFile() error {
	s := d.store
	expected := d.descriptor.Files[0]
	if actual := d.hasher.Sum128().Bytes(); actual != expected.Hash {
		return fmt.Errorf("%w: the file has hash %x, expected %x", ErrCorruption, actual, expected.Hash)
	}
	err := errors.Join(d.file.Sync(), d.file.Close())
	d.file = nil
	if err != nil {
		return err
	}
	number, err := d.allocateNumber()
	if err != nil {
		return err
	}
	path := s.directory.LocateSegment(number)
	load := d.loadSegment
	if d.descriptor.IsRollup() {
		path = s.directory.LocateRollup(number)
		load = d.loadRollup
	}
	if err := s.directory.FileSystem.Rename(d.path, path); err != nil {
		return err
	}
	d.path = path
	if err := s.directory.FileSystem.SyncDirectory(s.directory.Path); err != nil {
		return err
	}
	if err := load(number); err != nil {
		return err
	}
	s.versions.AdoptFile(d.finished)
	return nil
}

func (d *Download) loadRollup(number uint64) error {
	header := segment.RollupHeader{Level: segment.LevelFinal, Index: d.descriptor.Last.Index, Days: d.descriptor.Days}
	if d.descriptor.IsDerived {
		header.Level = d.descriptor.Level
	}
	result := segment.RollupResult{Info: segment.RollupInfo{RollupHeader: header}, Size: d.descriptor.Bytes(), Hash: d.descriptor.Files[0].Hash}
	received := d.store.directory.NewRollup(number, result)
	defer received.Close()
	info, err := received.ReadRollupInfo(header)
	if err != nil {
		return err
	}
	result.Info = info
	d.rollup = d.store.directory.NewRollup(number, result)
	d.finished = &d.rollup.StoredFile
	return nil
}

func (d *Download) loadSegment(number uint64) (err error) {
	s := d.store
	expected := d.descriptor.Files[0]
	result := segment.Result{Size: expected.Size, Hash: expected.Hash}
	result.Info.Header = segment.Header{First: d.descriptor.First, Last: d.descriptor.Last}
	stored := s.directory.NewSegment(number, result, d.descriptor.FlushSeconds)
	defer stored.Close()
	stored.Info, err = stored.ReadInfo()
	if err != nil {
		return err
	}
	if stored.Last.Term != d.descriptor.Last.Term {
		return fmt.Errorf("%w: the file has term %d, expected %d", ErrCorruption, stored.Last.Term, d.descriptor.Last.Term)
	}
	tombstones, err := s.readMetadata(stored)
	if err != nil {
		return err
	}
	d.dropped = manifest.CollectDropped(tombstones)
	d.definitions, err = stored.ReadExtent(stored.Definitions)
	if err != nil {
		return err
	}
	d.stored = stored
	d.finished = &stored.StoredFile
	return nil
}

// FindNeededRollups reports whether the finished segment lacks readings for which the store has no final rollups
// yet. Install then refuses it until the sender's file for timestamp is installed.
func (d *Download) FindNeededRollups() (timestamp int64, isNeeded bool) {
	if d.stored == nil {
		return 0, false
	}
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	timestamp = d.store.versions.Current().FinalFloor
	return timestamp, timestamp < d.stored.FinalFloor()
}

// Close ends the download. It keeps an unfinished file for BeginDownload, and drops a finished one that was
// not installed. It does I/O only if the download is unfinished.
func (d *Download) Close() {
	d.space.Release()
	if d.finished != nil {
		d.store.versions.UnpinFile(d.finished)
		d.finished = nil
		d.stored = nil
		d.rollup = nil
	}
	if d.file == nil {
		return
	}
	_ = d.file.Close() // A resumed download hashes what the file really holds.
	d.file = nil
	partial := partialDownload{file: d.descriptor.Files[0], path: d.path, closedAt: d.store.shared.options.Now()}
	if previous := d.store.swapPartial(partial); previous.path != "" {
		_ = d.store.directory.RemoveFile(previous.path) // Open deletes the file if this fails.
	}
}
