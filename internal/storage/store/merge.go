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

// NeedsMerge reports whether Merge has work.
func (s *Store) NeedsMerge() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	dueSeconds := s.versions.Current().UpdateDueSeconds.Load()
	return s.versions.Current().NeedsMerge.Load() || s.versions.HasObsoleteFiles() || s.versions.HasDamagedRollups.Load() ||
		dueSeconds != neverDue && dueSeconds <= s.shared.options.Now().Unix()
}

// Merge performs one merge, rewrites one file without its deleted and expired data, or brings the rollups
// forward. It also deletes the files that are no longer in use.
func (s *Store) Merge(ctx context.Context) error {
	_, err := s.mergeOnce(ctx, s.planMerge, s.chooseEffort, false)
	return err
}

// NeedsIdleMerge reports whether MergeIdle has work.
func (s *Store) NeedsIdleMerge() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.versions.Current().NeedsIdleMerge.Load()
}

// MergeIdle performs one merge for a shard whose writes have stopped. It waits for no full tier, spares no
// segment, uses the dense encoding and delays no update of the rollups.
func (s *Store) MergeIdle(ctx context.Context) error {
	_, err := s.mergeOnce(ctx, s.planIdleMerge, chooseCompactEffort, true)
	return err
}

func chooseCompactEffort([]*manifest.Segment) codec.Effort { return codec.Compact }

func (s *Store) updateMergeNeeds(current *manifest.Version) {
	pending, dueSeconds := s.chooseUpdate(current)
	current.UpdateDueSeconds.Store(dueSeconds)
	current.NeedsMerge.Store(!current.LacksTombstones && s.planMerge(current) != nil || s.planBeforeMerge(current, nil, false) != nil ||
		s.planAfterMerges(current, math.MinInt64) != nil)
	current.NeedsIdleMerge.Store(pending != nil || !current.LacksTombstones && s.planIdleMerge(current) != nil || s.planBeforeMerge(current, nil, true) != nil)
}

// Compact merges until the segments are as few as their size limit allows, and the rollups reflect them all.
func (s *Store) Compact(ctx context.Context) error {
	for {
		if merged, err := s.mergeOnce(ctx, s.planCompaction, chooseCompactEffort, true); !merged || err != nil {
			return err
		}
	}
}

func (s *Store) mergeOnce(ctx context.Context, plan func(*manifest.Version) []*manifest.Segment,
	chooseEffort func([]*manifest.Segment) codec.Effort, isIdle bool,
) (merged bool, err error) {
	s.mergeMutex.Lock()
	defer s.mergeMutex.Unlock()
	if err := s.versions.RemoveObsolete(); err != nil {
		return false, err
	}
	s.versions.HasDamagedRollups.Store(false)
	snapshot := s.pinDurable()
	var inputs []*manifest.Segment
	if !snapshot.version.LacksTombstones {
		inputs = plan(snapshot.version)
	}
	task := s.planBeforeMerge(snapshot.version, inputs, isIdle)
	// A backlog of merges takes turns with the rollups, once those lack a segment that merges no further.
	pending := snapshot.version.ListPendingSegments()
	if task == nil && (inputs == nil || s.hasMergedLast && len(pending) > 0 && s.isFull(pending[0])) {
		nowSeconds := s.shared.options.Now().Unix()
		if isIdle {
			nowSeconds = neverDue
		}
		task = s.planAfterMerges(snapshot.version, nowSeconds)
	}
	s.hasMergedLast = task == nil
	ctx, endJob := s.shared.options.Queue.BeginJob(ctx)
	defer endJob()
	if task != nil {
		if err = s.runRollupJob(ctx, snapshot, task); err != nil {
			err = fmt.Errorf("write rollups at log index %d: %w", snapshot.DurableIndex(), err)
		}
	} else if inputs != nil {
		if err = s.runMerge(ctx, snapshot, inputs, chooseEffort(inputs)); err != nil {
			err = fmt.Errorf("merge log range [%d, %d]: %w", inputs[0].First, inputs[len(inputs)-1].Last.Index, err)
		}
	}
	if errors.Is(err, syscall.ENOSPC) && s.reclaimSpace(ctx, snapshot) {
		err = nil
	}
	s.updateMergeNeeds(snapshot.version)
	snapshot.Release()
	s.versions.ReleaseTombstones()
	return task != nil || inputs != nil, errors.Join(err, s.versions.RemoveObsolete())
}

// reclaimSpace follows a job that did not fit on the disk, and would otherwise be chosen again. It attempts one of the jobs that
// lead to the removal of deleted or expired data, and reports whether that succeeded. After a failure it turns to the next.
func (s *Store) reclaimSpace(ctx context.Context, snapshot *Snapshot) (isDone bool) {
	current := snapshot.version
	if current.LacksTombstones || s.versions.RemoveObsolete() != nil {
		return false
	}
	var jobs []func() error
	floors := current.ChoosePurgeFloors()
	for rank, stored := range current.Segments {
		if needsCleanup(current, stored, floors) {
			jobs = append(jobs, func() error { return s.runMerge(ctx, snapshot, current.Segments[rank:rank+1], codec.Compact) })
		}
	}
	// Readings expire only once final rollups replace them.
	for _, task := range []rollupTask{s.planAfterMerges(current, math.MinInt64), planRollupCleanup(current)} {
		if task != nil && current.CanWriteRollups() && (floors.Readings < current.Floors.Readings || planRollupCleanup(current) != nil) {
			jobs = append(jobs, func() error { return s.runRollupJob(ctx, snapshot, task) })
		}
	}
	if len(jobs) == 0 {
		return false
	}
	isDone = jobs[s.reclaimCursor%len(jobs)]() == nil
	if !isDone {
		s.reclaimCursor++
	}
	return isDone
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

// chargeIntervalSources is the number of sources after which a merge measures its buffers again, once it has seen that many.
const chargeIntervalSources = 16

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

// segmentStream yields the blocks of one merge input, source by source, without hidden data.
type segmentStream struct {
	job        *mergeJob
	reader     segment.Reader
	tombstones []*segment.Tombstone
	nextChunk  int
	entries    []segment.SourceEntry // The rest of the current directory chunk.
	source     row.SourceID
	index      segment.SourceIndex
	blocks     []segment.BlockEntry // The rest of the current source.
}

func (s *segmentStream) reset(job *mergeJob, stored *manifest.Segment, decoder *segment.Decoder) {
	access := segment.SequentialAccess
	if stored.Damaged() { // A readahead would reach the damage in a skipped block.
		access = segment.RandomAccess
	}
	s.reader.Reset(stored.File, decoder, access)
	s.job, s.tombstones, s.nextChunk, s.entries = job, job.snapshot.version.FindPendingTombstones(stored), 0, nil
}

func (s *segmentStream) loadDirectory() (err error) {
	for err == nil && len(s.entries) == 0 && s.nextChunk < s.reader.File().SourceChunkCount() {
		s.entries, err = s.reader.ReadSources(s.nextChunk)
		s.nextChunk++
	}
	return err
}

func (s *segmentStream) beginSource() error {
	entry := s.entries[0]
	s.source = entry.Source
	s.entries = s.entries[1:]
	if s.canSkipUnread(entry.Times) {
		s.blocks = nil
		return nil
	}
	err := s.reader.ReadIndex(&s.index, entry)
	s.blocks = s.index.Blocks
	return err
}

// CountBlocks implements columnar.BlockLoader.
func (s *segmentStream) CountBlocks() int { return len(s.blocks) }

// DecodeValues implements columnar.BlockLoader.
func (s *segmentStream) DecodeValues(dst *codec.Column, values segment.EncodedValues) error {
	return s.reader.DecodeValues(dst, values)
}

// LoadBlock implements columnar.BlockLoader.
func (s *segmentStream) LoadBlock(block *segment.Block) error {
	entry := s.blocks[0]
	s.blocks = s.blocks[1:]
	if entry.Times.Max < s.job.floors.Readings || s.canSkipUnread(entry.Times) {
		block.Reset()
		return nil
	}
	if len(s.tombstones) == 0 && entry.Times.Min >= s.job.floors.Readings {
		return s.reader.OpenBlock(block, entry.Extent)
	}
	if err := s.reader.ReadBlock(block, entry.Extent); err != nil {
		return err
	}
	removed := false
	for _, tombstone := range s.tombstones {
		start, end := segment.FindRows(block.Timestamps, tombstone.TimesOf(s.source))
		for i := 0; i < len(block.Columns) && start < end; i++ {
			if column := &block.Columns[i]; tombstone.HasSeries(s.source, column.Field) && column.RemoveRows(start, end) {
				removed = true
			}
		}
	}
	if expiredCount, _ := slices.BinarySearch(block.Timestamps, s.job.floors.Readings); expiredCount > 0 {
		for i := range block.Columns {
			block.Columns[i].RemoveRows(0, expiredCount)
		}
		removed = true
	}
	if removed {
		block.RemoveEmpty()
	}
	return nil
}
