package store

import (
	"errors"
	"fmt"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/failpoint"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// Flush writes the oldest frozen memtable, if there is one, as a segment. It can be retried after an error.
func (s *Store) Flush() error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	defer s.compactCatalog()
	return s.flushOldest()
}

// flushOldest requires flushMutex.
func (s *Store) flushOldest() error {
	s.mutex.Lock()
	frozen := s.frozen
	s.mutex.Unlock()
	if len(frozen) == 0 {
		return nil
	}
	table := frozen[0]
	// A failure to delete is reported by Merge, which NeedsMerge then requests.
	defer func() { _ = s.removeObsolete() }()
	stored, err := s.createSegment(s.shared.options.Now().Unix(), func(file vfs.File) (segment.Result, error) {
		flusher := s.shared.flushWorkspaces.get()
		result, err := flusher.WriteSegment(file, table, s.catalog.Load(), s.shared.options.BlockRows)
		s.shared.flushWorkspaces.put(flusher, flusher.SumCapacity())
		s.shared.flushBytes.Add(result.Size)
		return result, err
	})
	if err != nil {
		return fmt.Errorf("flush log range [%d, %d]: %w", table.First, table.Last.Index, err)
	}
	defer s.unpinFile(&stored.storedFile)
	stored.recentSpan = table.Batches.Span()
	stored.isFast = true
	s.advanceCaches(table)
	failpoint.Reach(failpoint.BeforeManifestSwitch)
	defer failpoint.Reach(failpoint.AfterManifestSwitch)
	return s.commitSegment(stored, nil)
}

// createSegment makes a durable file with the contents that write gives it. The caller unpins the result.
func (s *Store) createSegment(flushSeconds int64, write func(vfs.File) (segment.Result, error)) (*storedSegment, error) {
	number, err := s.allocateFileNumber()
	if err != nil {
		return nil, err
	}
	file, err := s.fileSystem.Create(s.locateSegment(number))
	if err != nil {
		return nil, s.recreateDirectory(err)
	}
	result, err := write(file)
	if err = errors.Join(err, file.Close()); err == nil {
		err = s.fileSystem.SyncDirectory(s.directory)
	}
	stored := s.newSegment(number, result, flushSeconds)
	s.adoptFile(&stored.storedFile)
	if err != nil {
		s.unpinFile(&stored.storedFile)
		return nil, err
	}
	return stored, nil
}
