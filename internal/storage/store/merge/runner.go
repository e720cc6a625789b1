package merge

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/columnar"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/failpoint"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// Runner writes the merges of one store. Its fields do not change.
type Runner struct {
	Versions *manifest.VersionSet
	// Commit adds a synced segment to the store, which drops the segments that it covers.
	Commit     func(*manifest.Segment) error
	Workspaces WorkspacePool
	BlockRows  int                     // The greatest number of timestamps in a block.
	Format     *topology.ClusterFormat // Limits the segment version.
	Memory     *memory.Budget
	Now        func() time.Time
	// LoadCatalog returns the present catalog of the store.
	LoadCatalog func() *catalog.Catalog
	// WrittenBytes counts the bytes of the merged segments.
	WrittenBytes *atomic.Int64
}

// WorkspacePool keeps the scratch memory of a node's merges.
type WorkspacePool interface {
	Get() *Workspace
	Put(workspace *Workspace, bufferBytes int)
}

// Run replaces inputs, which are neighbors in the pinned version current, with one segment.
//
// A damaged segment is rewritten like any other once some of its data is deleted or has expired, because a sole replica has no
// other repair. The rewrite verifies every page that it reads, so it succeeds only if the damage lies in that data. Otherwise
// the result is nil too, and the policy does not choose the segment again until more of its data is deleted or expires.
func (r *Runner) Run(ctx context.Context, current *manifest.Version, inputs []*manifest.Segment, effort codec.Effort) error {
	return r.runWithPriority(ctx, current, inputs, effort, diskspace.Optional)
}

// Reclaim is Run for a segment with NeedsReclaim. It may use the disk reserve.
func (r *Runner) Reclaim(ctx context.Context, current *manifest.Version, input *manifest.Segment) error {
	return r.runWithPriority(ctx, current, []*manifest.Segment{input}, codec.Compact, diskspace.Reclaim)
}

// ReclaimUnflushed is Reclaim for an intact segment, which also applies tombstones that are committed and follow the durable index.
// It does nothing unless those hide data in input.
func (r *Runner) ReclaimUnflushed(ctx context.Context, current *manifest.Version, input *manifest.Segment, tombstones []*segment.Tombstone,
) (isRewritten bool, err error) {
	tombstones = manifest.SelectOverlappingTombstones(tombstones, input)
	if isAffected, err := input.HasDeletedSource(tombstones); !isAffected || err != nil {
		return false, err
	}
	job := &job{runner: r, effort: codec.Compact, version: current, inputs: []*manifest.Segment{input}, floors: current.ChoosePurgeFloors(), unflushed: tombstones}
	stored, err := job.createSegment(ctx, diskspace.Reclaim)
	if err != nil {
		return false, err
	}
	defer r.Versions.UnpinFile(&stored.StoredFile)
	return true, r.Commit(stored)
}

func (r *Runner) runWithPriority(ctx context.Context, current *manifest.Version, inputs []*manifest.Segment, effort codec.Effort, priority diskspace.Priority) error {
	wasDamaged := len(inputs) == 1 && inputs[0].Damaged()
	err := r.mergeSegments(ctx, current, inputs, effort, priority)
	if !wasDamaged || !errors.Is(err, segment.ErrCorruption) {
		return err
	}
	scope := findCleanupScope(current, inputs[0])
	inputs[0].FailedCleanup.Store(&scope)
	r.Versions.Logger.Warn("a segment cannot be rewritten, because it is damaged outside its deleted and expired data", "error", err)
	return nil
}

func (r *Runner) mergeSegments(ctx context.Context, current *manifest.Version, inputs []*manifest.Segment, effort codec.Effort, priority diskspace.Priority) error {
	stored, err := r.writeSegment(ctx, current, inputs, effort, priority)
	if stored == nil {
		return err
	}
	defer r.Versions.UnpinFile(&stored.StoredFile)
	failpoint.Reach(failpoint.BeforeMergeSwitch)
	defer failpoint.Reach(failpoint.AfterMergeSwitch)
	return r.Commit(stored)
}

// Write returns the dense net effect of inputs as a segment that it does not commit, and that the caller unpins. It reads the
// objects of stubs. The result is nil if the pending tombstones of a single input hide nothing in it.
func (r *Runner) Write(ctx context.Context, current *manifest.Version, inputs []*manifest.Segment, priority diskspace.Priority) (*manifest.Segment, error) {
	return r.writeSegment(ctx, current, inputs, codec.Compact, priority)
}

func (r *Runner) writeSegment(ctx context.Context, current *manifest.Version, inputs []*manifest.Segment, effort codec.Effort, priority diskspace.Priority,
) (*manifest.Segment, error) {
	job := &job{runner: r, effort: effort, version: current, inputs: inputs, floors: current.ChoosePurgeFloors()}
	if needed, err := job.checkNeeded(); !needed || err != nil {
		return nil, err
	}
	return job.createSegment(ctx, priority)
}

func (j *job) createSegment(ctx context.Context, priority diskspace.Priority) (*manifest.Segment, error) {
	r, current, inputs := j.runner, j.version, j.inputs
	var err error
	if j.keep, err = keep.Decode(current.Keep); err != nil {
		return nil, err
	} else if j.keep != nil {
		j.names = r.LoadCatalog()
	}
	space := r.Versions.Disk.NewReservation(priority)
	defer space.Release()
	if priority != diskspace.Reclaim && (len(inputs) > 1 || !inputs[0].IsStub()) { // That output may be far smaller than its input, so it reserves as it grows.
		if err := space.Require(sumSizes(inputs)); err != nil {
			return nil, err
		}
	}
	header := segment.Header{First: math.MaxUint64, Floors: segment.NoFloors, PurgedFloors: j.floors, Listings: manifest.MergeListings(inputs)}
	flushSeconds := int64(math.MinInt64)
	span := dedup.EmptySpan
	for _, input := range inputs {
		header.First, header.Last = min(header.First, input.First), input.Last
		header.Floors, header.PurgedFloors = header.Floors.Raise(input.Floors), header.PurgedFloors.Raise(input.PurgedFloors)
		header.PurgedIndex = max(header.PurgedIndex, input.PurgedIndex)
		header.Directions, header.Keep = input.Directions, input.Keep
		header.RaiseFinalFloor(input.FinalFloor())
		for _, tombstone := range j.listTombstones(input) {
			header.PurgedIndex = max(header.PurgedIndex, tombstone.Index)
		}
		flushSeconds = max(flushSeconds, input.FlushSeconds)
		if len(input.BatchTimes) > 0 {
			span = span.Join(input.RecentSpan)
		}
	}
	if j.floors.Readings > j.floors.Rollups {
		header.RaiseFinalFloor(j.floors.Readings)
	}
	if header.Floors.Raise(j.floors) != header.Floors {
		header.PurgedIndex = max(header.PurgedIndex, current.Durable.Index)
	}
	// A tombstone stays until its range expires, even if no older segment exists: a repair can insert one.
	tombstones, err := manifest.ReadTombstones(inputs)
	if err != nil {
		return nil, err
	}
	tombstones = slices.DeleteFunc(tombstones, func(tombstone *segment.Tombstone) bool {
		return tombstone.Times.Max < header.Floors.Rollups && len(tombstone.Dropped) == 0
	})
	for _, tombstone := range tombstones { // A list of every series would slow each start.
		tombstone.HasRanges = true
	}
	stored, err := r.Versions.CreateSegment(flushSeconds, func(file vfs.File) (segment.Result, error) {
		result, err := j.write(ctx, space.Track(file), header, tombstones)
		r.WrittenBytes.Add(result.Size)
		return result, err
	})
	if err != nil {
		return nil, err
	}
	stored.RecentSpan, stored.IsFast = span, j.effort == codec.Fast
	stored.CleanedIndex.Store(current.Durable.Index)
	return stored, nil
}

// Workspace is the scratch memory of one merge. Its zero value is ready for use.
type Workspace struct {
	writer  segment.Writer
	decoder segment.Decoder
	merger  columnar.Merger
	streams []*segmentStream
}

// job writes the net effect of inputs, without what the version's tombstones and floors hide.
type job struct {
	runner  *Runner
	version *manifest.Version
	inputs  []*manifest.Segment
	floors  segment.Floors
	effort  codec.Effort
	keep    *keep.Rules
	names   *catalog.Catalog // Nil if keep is.
	// substitute, unless nil, supplies the blocks of the sole input. See Runner.Rebuild.
	substitute *manifest.Segment
	// unflushed are further tombstones for the sole input. See Runner.ReclaimUnflushed.
	unflushed []*segment.Tombstone
}

// listTombstones returns the tombstones that the job applies to input, in log order.
func (j *job) listTombstones(input *manifest.Segment) []*segment.Tombstone {
	return append(j.version.FindPendingTombstones(input), j.unflushed...)
}

// checkNeeded avoids a rewrite for tombstones that name no source of the input.
func (j *job) checkNeeded() (bool, error) {
	input := j.inputs[0]
	pending := j.version.FindPendingTombstones(input)
	if len(j.inputs) > 1 || len(pending) == 0 || hasExpiredData(j.version, input, j.floors, minReclaimedQuantiles) {
		return true, nil
	}
	isAffected, err := input.HasDeletedSource(pending)
	if !isAffected && err == nil {
		input.CleanedIndex.Store(j.version.Durable.Index)
	}
	return isAffected, err
}

func (j *job) write(ctx context.Context, file vfs.File, header segment.Header, tombstones []*segment.Tombstone,
) (segment.Result, error) {
	workspace := j.runner.Workspaces.Get()
	for len(workspace.streams) < len(j.inputs) {
		workspace.streams = append(workspace.streams, new(segmentStream))
	}
	streams := workspace.streams[:len(j.inputs)]
	workspace.decoder.Objects = segment.ObjectAccess{Context: ctx}
	batchInputs := make([]*dedup.MergeInput, len(streams))
	var definitions [][]byte
	for i, input := range j.inputs {
		streams[i].reset(j, input, &workspace.decoder)
		batchInputs[i] = &dedup.MergeInput{Reader: &streams[i].reader, KeepsIDs: dedup.IsRecent(input.FlushSeconds, j.runner.Now())}
		batchInputs[i].SkipsDamage = j.skipsDamagedBatches(input)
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
	writer.SharesTimestamps, writer.GroupsFields = true, j.runner.Format.Allows(topology.Format6)
	writer.Reset(file, header, j.effort)
	if err := j.writeSources(ctx, workspace, streams); err != nil {
		return segment.Result{}, err // The workspace is in an intermediate state, and is not reused.
	}
	// A later selector of kept series can make any time above the rollups floor writable again.
	if err := dedup.Merge(writer, batchInputs, j.floors.Rollups); err != nil {
		return segment.Result{}, err
	}
	workspace.decoder.ReleaseObjects()
	for _, stream := range workspace.streams {
		stream.job = nil
		stream.tombstones = nil
		stream.substitute = nil
	}
	defer j.runner.Workspaces.Put(workspace, workspace.merger.SumCapacity())
	failpoint.Reach(failpoint.MergeWritten)
	return writer.Finish(mergedDefinitions, tombstones)
}

func (j *job) writeSources(ctx context.Context, workspace *Workspace, streams []*segmentStream) error {
	merger := &workspace.merger
	buffers := j.runner.Memory.NewReservation(memory.Maintenance)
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
		if err := merger.WriteBlocks(ctx, &workspace.writer, loaders, j.runner.BlockRows); err != nil {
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
