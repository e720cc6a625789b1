package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/columnar"
	"github.com/juniper-grid/sensorlog/internal/sys/failpoint"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

type flushWorkspace struct {
	writer     segment.Writer
	partitions rowPartitions
	transposer columnar.Transposer
	batches    []segment.Batch
}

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
	var tombstones []*segment.Tombstone
	for _, tombstone := range table.tombstones {
		tombstones = append(tombstones, tombstone.Tombstone)
	}
	stored, err := s.createSegment(s.shared.options.Now().Unix(), func(file vfs.File) (segment.Result, error) {
		result, err := s.writeMemtable(file, table, tombstones)
		s.shared.flushBytes.Add(result.Size)
		return result, err
	})
	if err != nil {
		return fmt.Errorf("flush log range [%d, %d]: %w", table.first, table.last.Index, err)
	}
	defer s.unpinFile(&stored.storedFile)
	stored.recentSpan = table.batches.Span()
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

func (s *Store) writeMemtable(file vfs.File, table *memtable, tombstones []*segment.Tombstone) (segment.Result, error) {
	workspace := s.shared.flushWorkspaces.get()
	defer func() {
		s.shared.flushWorkspaces.put(workspace, workspace.transposer.SumCapacity()+12*cap(workspace.partitions.rows))
	}()
	writer, transposer, view := &workspace.writer, &workspace.transposer, table.view()
	header := segment.Header{First: table.first, Last: table.last, Floors: table.floors, PurgedFloors: segment.NoFloors}
	header.Directions = string(table.directions)
	s.shared.resetWriter(writer, file, header, codec.Fast)

	names := s.catalog.Load()
	sources := slices.Clone(table.sources)
	slices.Sort(sources)
	if len(tombstones) == 0 {
		workspace.partitions.build(&view, sources)
		defer workspace.partitions.release()
	}
	dropped := collectDropped(tombstones)
	for ordinal, source := range sources {
		if dropped.FindCoverage(source) == series.AllFields {
			continue
		}
		if len(tombstones) == 0 {
			workspace.partitions.copyRows(&transposer.Rows, ordinal)
		} else {
			view.collectRows(&transposer.Rows, source, nil, row.AllTime)
		}
		writer.BeginSource(source)
		transposer.Begin(names.FieldCount(source), nil, view.findDeletions(source))
		transposer.WriteBlocks(writer, s.shared.options.BlockRows)
		writer.EndSource()
	}

	workspace.batches = table.batches.Write(writer, workspace.batches)

	var definitions []byte
	if table.startMark != table.endMark {
		definitions = names.AppendDefinitions(nil, table.startMark, table.endMark, table.definedFields)
	}
	failpoint.Reach(failpoint.SegmentWritten)
	return writer.Finish(definitions, tombstones)
}
