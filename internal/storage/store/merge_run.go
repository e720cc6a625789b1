package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/columnar"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/failpoint"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// runMerge is mergeSegments, except that known damage of a single input is no error.
func (s *Store) runMerge(ctx context.Context, snapshot *Snapshot, inputs []*manifest.Segment, effort codec.Effort) error {
	wasDamaged := len(inputs) == 1 && inputs[0].Damaged()
	err := s.mergeSegments(ctx, snapshot, inputs, effort)
	if !wasDamaged || !errors.Is(err, ErrCorruption) {
		return err
	}
	scope := findCleanupScope(snapshot.version, inputs[0])
	inputs[0].FailedCleanup.Store(&scope)
	s.shared.options.Logger.Warn("a segment cannot be rewritten, because it is damaged outside its deleted and expired data", "error", err)
	return nil
}

func (s *Store) mergeSegments(ctx context.Context, snapshot *Snapshot, inputs []*manifest.Segment, effort codec.Effort) error {
	job := &mergeJob{store: s, effort: effort, snapshot: snapshot, inputs: inputs, floors: snapshot.version.ChoosePurgeFloors()}
	if needed, err := job.checkNeeded(); !needed || err != nil {
		return err
	}
	header := segment.Header{First: math.MaxUint64, Floors: segment.NoFloors, PurgedFloors: job.floors}
	flushSeconds := int64(math.MinInt64)
	span := dedup.EmptySpan
	for _, input := range inputs {
		header.First, header.Last = min(header.First, input.First), input.Last
		header.Floors, header.PurgedFloors = header.Floors.Raise(input.Floors), header.PurgedFloors.Raise(input.PurgedFloors)
		header.PurgedIndex = max(header.PurgedIndex, input.PurgedIndex)
		header.Directions = input.Directions
		header.RaiseFinalFloor(input.FinalFloor())
		for _, tombstone := range snapshot.version.FindPendingTombstones(input) {
			header.PurgedIndex = max(header.PurgedIndex, tombstone.Index)
		}
		flushSeconds = max(flushSeconds, input.FlushSeconds)
		if len(input.BatchTimes) > 0 {
			span = span.Join(input.RecentSpan)
		}
	}
	if job.floors.Readings > job.floors.Rollups {
		header.RaiseFinalFloor(job.floors.Readings)
	}
	if header.Floors.Raise(job.floors) != header.Floors {
		header.PurgedIndex = max(header.PurgedIndex, snapshot.version.Durable.Index)
	}
	// A tombstone stays until its range expires, even if no older segment exists: a repair can insert one.
	tombstones, err := manifest.ReadTombstones(inputs)
	if err != nil {
		return err
	}
	tombstones = slices.DeleteFunc(tombstones, func(tombstone *segment.Tombstone) bool {
		return tombstone.Times.Max < header.Floors.Rollups && len(tombstone.Dropped) == 0
	})
	for _, tombstone := range tombstones { // A list of every series would slow each start.
		tombstone.HasRanges = true
	}
	stored, err := s.versions.CreateSegment(flushSeconds, func(file vfs.File) (segment.Result, error) {
		result, err := job.write(ctx, file, header, tombstones)
		s.shared.compactionBytes.Add(result.Size)
		return result, err
	})
	if err != nil {
		return err
	}
	defer s.versions.UnpinFile(&stored.StoredFile)
	stored.RecentSpan, stored.IsFast = span, effort == codec.Fast
	stored.CleanedIndex.Store(snapshot.version.Durable.Index)
	failpoint.Reach(failpoint.BeforeMergeSwitch)
	defer failpoint.Reach(failpoint.AfterMergeSwitch)
	return s.commitSegment(stored, nil)
}

type mergeWorkspace struct {
	writer  segment.Writer
	decoder segment.Decoder
	merger  columnar.Merger
	streams []*segmentStream
}

// mergeJob writes the net effect of inputs, without what the snapshot's tombstones and floors hide.
type mergeJob struct {
	store    *Store
	snapshot *Snapshot
	inputs   []*manifest.Segment
	floors   segment.Floors
	effort   codec.Effort
}

// checkNeeded avoids a rewrite for tombstones that name no source of the input, and a merge that cannot fit.
func (j *mergeJob) checkNeeded() (bool, error) {
	input := j.inputs[0]
	pending := j.snapshot.version.FindPendingTombstones(input)
	if len(j.inputs) == 1 && hasExpiredData(input, j.floors) {
		return true, nil
	}
	if len(j.inputs) > 1 || len(pending) == 0 {
		totalBytes := sumSizes(j.inputs)
		freeBytes, err := j.store.directory.FileSystem.FreeBytes(j.store.directory.Path)
		if err == nil && freeBytes < totalBytes {
			err = fmt.Errorf("%w: %d bytes are free, and the inputs have %d", syscall.ENOSPC, freeBytes, totalBytes)
		}
		return true, err
	}
	isAffected, err := input.HasDeletedSource(pending)
	if !isAffected && err == nil {
		input.CleanedIndex.Store(j.snapshot.version.Durable.Index)
	}
	return isAffected, err
}

func (j *mergeJob) write(ctx context.Context, file vfs.File, header segment.Header, tombstones []*segment.Tombstone,
) (segment.Result, error) {
	workspace := j.store.shared.mergeWorkspaces.get()
	for len(workspace.streams) < len(j.inputs) {
		workspace.streams = append(workspace.streams, new(segmentStream))
	}
	streams := workspace.streams[:len(j.inputs)]
	batchInputs := make([]*dedup.MergeInput, len(streams))
	var definitions [][]byte
	for i, input := range j.inputs {
		streams[i].reset(j, input, &workspace.decoder)
		batchInputs[i] = &dedup.MergeInput{Reader: &streams[i].reader, KeepsIDs: dedup.IsRecent(input.FlushSeconds, j.store.shared.options.Now())}
		if encoded, err := input.ReadExtent(input.Definitions); err != nil {
			return segment.Result{}, err
		} else if len(encoded) > 0 {
			definitions = append(definitions, encoded)
		}
	}
	var mergedDefinitions []byte
	if len(definitions) > 0 {
		var err error
		mergedDefinitions, err = catalog.MergeDefinitions(definitions)
		if err != nil {
			return segment.Result{}, err
		}
	}

	writer := &workspace.writer
	writer.SharesTimestamps = true
	writer.Reset(file, header, j.effort)
	if err := j.writeSources(ctx, workspace, streams); err != nil {
		return segment.Result{}, err // The workspace is in an intermediate state, and is not reused.
	}
	if err := dedup.Merge(writer, batchInputs, j.floors.Readings); err != nil {
		return segment.Result{}, err
	}
	for _, stream := range workspace.streams {
		stream.job = nil
		stream.tombstones = nil
	}
	defer j.store.shared.mergeWorkspaces.put(workspace, workspace.merger.SumCapacity())
	failpoint.Reach(failpoint.MergeWritten)
	return writer.Finish(mergedDefinitions, tombstones)
}

func (j *mergeJob) writeSources(ctx context.Context, workspace *mergeWorkspace, streams []*segmentStream) error {
	merger := &workspace.merger
	buffers := j.store.shared.Memory().NewReservation(memory.Maintenance)
	defer buffers.Release()
	var loaders []columnar.BlockLoader
	for sourceCount := 0; ; sourceCount++ {
		source := row.SourceID(0)
		found := false
		for _, stream := range streams {
			if err := stream.loadDirectory(); err != nil {
				return err
			}
			if len(stream.entries) > 0 && (!found || stream.entries[0].Source < source) {
				source = stream.entries[0].Source
				found = true
			}
		}
		if !found {
			return nil
		}
		loaders = loaders[:0]
		for _, stream := range streams {
			if len(stream.entries) > 0 && stream.entries[0].Source == source {
				if err := stream.beginSource(); err != nil {
					return err
				}
				loaders = append(loaders, stream)
			}
		}
		workspace.writer.BeginSource(source)
		if err := merger.WriteBlocks(ctx, &workspace.writer, loaders, j.store.shared.options.BlockRows); err != nil {
			return err
		}
		workspace.writer.EndSource()
		if sourceCount < chargeIntervalSources || sourceCount%chargeIntervalSources == 0 {
			buffers.Resize(int64(merger.SumCapacity()))
		}
	}
}

// chargeIntervalSources is the number of sources after which a merge measures its buffers again, once it has seen that many.
const chargeIntervalSources = 16
