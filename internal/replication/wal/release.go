package wal

import (
	"errors"
	"io/fs"
)

// marker is the state of the marker file.
type marker struct {
	number  uint64 // Replay ignores the files below it.
	exists  bool
	durable bool
}

// Release declares that the frames in files below beforeFile are no longer
// needed: whatever replaces them must already be durable. It does not block.
//
// The next Append drops those files before it writes, so it frees space even on
// a full disk. It keeps the file that holds the last durable frame.
func (log *Log) Release(beforeFile uint64) {
	for {
		current := log.releasedBefore.Load()
		if beforeFile <= current || log.releasedBefore.CompareAndSwap(current, beforeFile) {
			return
		}
	}
}

// SetSpaceScarce decides whether the following Appends delete all released files, instead of keeping them for reuse.
func (log *Log) SetSpaceScarce(isScarce bool) { log.isSpaceScarce.Store(isScarce) }

// applyRelease advances the marker durably, and only then gives up the files
// below it: a file that is missing at or above the marker is damage.
func (log *Log) applyRelease() error {
	if !log.marker.exists {
		file, err := log.fs.Create(log.formatPath(log.marker.number, markerSuffix))
		if err != nil {
			return err
		}
		file.Close()
		log.marker.exists = true
	}
	if number := min(log.releasedBefore.Load(), log.last.File); number > log.marker.number {
		if err := log.fs.Rename(log.formatPath(log.marker.number, markerSuffix), log.formatPath(number, markerSuffix)); err != nil {
			log.marker.exists = !errors.Is(err, fs.ErrNotExist) // The next Append recreates a deleted marker.
			return err
		}
		log.marker.number = number
		log.marker.durable = false
	}
	if !log.marker.durable {
		if err := log.fs.SyncDirectory(log.directory); err != nil {
			return err
		}
		log.marker.durable = true
	}
	for len(log.liveFiles) > 0 && log.liveFiles[0] < log.marker.number {
		if len(log.spareFiles) < log.options.MaxSpareFiles {
			log.spareFiles = append(log.spareFiles, log.liveFiles[0])
		} else {
			log.discardFile(formatName(log.liveFiles[0], logSuffix))
		}
		log.liveFiles = log.liveFiles[1:]
	}
	if log.isSpaceScarce.Load() {
		for _, number := range log.spareFiles {
			log.discardFile(formatName(number, logSuffix))
		}
		log.spareFiles = nil
	}
	return nil
}
