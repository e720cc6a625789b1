package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/rollups"
)

// NeedsMerge reports whether Merge has work.
func (s *Store) NeedsMerge() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	dueSeconds := s.versions.Current().UpdateDueSeconds.Load()
	return s.versions.Current().NeedsMerge.Load() || s.versions.HasObsoleteFiles() || s.versions.HasDamagedRollups.Load() ||
		dueSeconds != rollups.NeverDue && dueSeconds <= s.shared.options.Now().Unix()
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
	pending, dueSeconds := s.rollupPlanner.ChooseUpdate(current)
	current.UpdateDueSeconds.Store(dueSeconds)
	current.NeedsMerge.Store(!current.LacksTombstones && s.planMerge(current) != nil || s.rollupPlanner.PlanBeforeMerge(current, nil, false) != nil ||
		s.rollupPlanner.PlanAfterMerges(current, math.MinInt64) != nil)
	current.NeedsIdleMerge.Store(pending != nil || !current.LacksTombstones && s.planIdleMerge(current) != nil || s.rollupPlanner.PlanBeforeMerge(current, nil, true) != nil)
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
	task := s.rollupPlanner.PlanBeforeMerge(snapshot.version, inputs, isIdle)
	// A backlog of merges takes turns with the rollups, once those lack a segment that merges no further.
	pending := snapshot.version.ListPendingSegments()
	if task == nil && (inputs == nil || s.hasMergedLast && len(pending) > 0 && s.isFull(pending[0])) {
		nowSeconds := s.shared.options.Now().Unix()
		if isIdle {
			nowSeconds = rollups.NeverDue
		}
		task = s.rollupPlanner.PlanAfterMerges(snapshot.version, nowSeconds)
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
	for _, task := range []rollups.Task{s.rollupPlanner.PlanAfterMerges(current, math.MinInt64), rollups.PlanCleanup(current)} {
		if task != nil && current.CanWriteRollups() && (floors.Readings < current.Floors.Readings || rollups.PlanCleanup(current) != nil) {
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

// runRollupJob performs a task that was planned for the version of snapshot, a result of pinDurable.
func (s *Store) runRollupJob(ctx context.Context, snapshot *Snapshot, task rollups.Task) error {
	return s.rollupPlanner.Run(ctx, &snapshot.NewReader().rollups, task)
}
