package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/merge"
	"github.com/juniper-grid/sensorlog/internal/storage/store/rollups"
)

// NeedsMerge reports whether Merge has work.
func (s *Store) NeedsMerge() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	dueSeconds := s.versions.Current().UpdateDueSeconds.Load()
	return s.versions.Current().NeedsMerge.Load() || s.versions.HasObsoleteFiles() || s.versions.HasDamagedRollups.Load() ||
		s.maintenance.planStubInstall(s.versions.Current()) != nil || s.listBlockedTombstones() != nil ||
		dueSeconds != rollups.NeverDue && dueSeconds <= s.shared.options.Now().Unix()
}

// Merge performs one merge, rewrites one file without its deleted and expired data, or brings the rollups
// forward. It also deletes the files that are no longer in use.
func (s *Store) Merge(ctx context.Context) error {
	_, err := s.maintenance.runJob(ctx, s.maintenance.policy.PlanMerge, s.maintenance.policy.ChooseEffort, false)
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
	_, err := s.maintenance.runJob(ctx, s.maintenance.policy.PlanIdleMerge, chooseCompactEffort, true)
	return err
}

func chooseCompactEffort([]*manifest.Segment) codec.Effort { return codec.Compact }

// Compact merges until the segments are as few as their size limit allows, and the rollups reflect them all.
func (s *Store) Compact(ctx context.Context) error {
	for {
		if merged, err := s.maintenance.runJob(ctx, s.maintenance.policy.PlanCompaction, chooseCompactEffort, true); !merged || err != nil {
			return err
		}
	}
}

// maintenance decides which background job runs next on a store's files, and runs one at a time.
type maintenance struct {
	store   *Store
	policy  merge.Policy
	runner  merge.Runner
	planner rollups.Planner

	mutex         sync.Mutex // Held during a job. It guards the fields below.
	hasMergedLast bool       // The last job did no work on the rollups.
	// refusedRollupBytes is the space for lack of which the last rollup job failed. The next does not begin with less.
	refusedRollupBytes int64
	reclaimCursor      int // The number of failures of reclaimSpace.
}

// initialize sets everything except runner.Versions, because the opening of the versions already calls updateNeeds.
func (m *maintenance) initialize(s *Store) {
	shared, options := s.shared, &s.shared.options
	m.store = s
	m.policy = merge.Policy{
		FanIn: options.MergeFanIn, UnmergedSegments: options.UnmergedSegments, MaxSegmentBytes: options.MaxSegmentBytes, Now: options.Now,
	}
	m.runner = merge.Runner{
		Commit:     func(merged *manifest.Segment) error { return s.commitSegment(merged, nil) },
		Workspaces: &shared.mergeWorkspaces, BlockRows: options.BlockRows, Format: options.Format, Memory: options.Memory, Now: options.Now,
		WrittenBytes: &shared.compactionBytes, LoadCatalog: s.Catalog,
	}
	m.planner = rollups.Planner{
		MinRollupRows: options.MinRollupRows, RollupTileBytes: options.RollupTileBytes, FullRollupBytes: options.FullRollupBytes,
		ScaleDown: options.ScaleDown, Memory: options.Memory, Logger: options.Logger, WrittenBytes: &shared.rollupBytes,
		Format: options.Format, Now: options.Now, Objects: &rollups.ObjectState{OutageEndSeconds: &shared.objectOutageEndSeconds},
		CountSeries: func() int { return s.Catalog().SeriesCount() },
	}
}

// updateNeeds records in a version which background work is due for it.
func (m *maintenance) updateNeeds(current *manifest.Version) {
	pending, dueSeconds := m.planner.ChooseUpdate(current)
	current.UpdateDueSeconds.Store(min(dueSeconds, m.planner.FindRetrySeconds()))
	canMerge := !current.LacksTombstones
	current.NeedsMerge.Store(canMerge && m.policy.PlanMerge(current) != nil || m.planner.PlanBeforeMerge(current, nil, false) != nil ||
		merge.PlanRepair(current) != nil || m.planner.PlanAfterMerges(current, math.MinInt64) != nil)
	current.NeedsIdleMerge.Store(pending != nil || canMerge && m.policy.PlanIdleMerge(current) != nil ||
		m.planner.PlanBeforeMerge(current, nil, true) != nil)
}

// runJob performs one job, if any is due: a task on the rollups, or the merge that plan chooses. It reports whether there was one.
func (m *maintenance) runJob(ctx context.Context, plan func(*manifest.Version) []*manifest.Segment,
	chooseEffort func([]*manifest.Segment) codec.Effort, isIdle bool,
) (merged bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.store.versions.RemoveObsolete(); err != nil {
		return false, err
	}
	if isAttempted, err := m.reclaimForFlush(ctx); isAttempted {
		return true, errors.Join(err, m.store.versions.RemoveObsolete())
	}
	m.store.versions.HasDamagedRollups.Store(false)
	snapshot := m.store.pinDurable()
	current := snapshot.state.Version
	var inputs []*manifest.Segment
	if !current.LacksTombstones {
		inputs = plan(current)
	}
	if inputs == nil {
		inputs = merge.PlanRepair(current)
	}
	task := m.planner.PlanBeforeMerge(current, inputs, isIdle)
	// A backlog of merges takes turns with the rollups, once those lack a segment that merges no further.
	pending := current.ListPendingSegments()
	if task == nil && (inputs == nil || m.hasMergedLast && len(pending) > 0 && m.policy.IsFull(pending[0])) {
		nowSeconds := m.store.shared.options.Now().Unix()
		if isIdle {
			nowSeconds = rollups.NeverDue
		}
		task = m.planner.PlanAfterMerges(current, nowSeconds)
	}
	m.hasMergedLast = task == nil
	ctx, endJob := m.store.shared.options.Queue.BeginJob(ctx, admission.Maintenance)
	defer endJob()
	installStub := m.planStubInstall(current)
	if installStub != nil {
		if err = installStub(ctx, snapshot); err != nil {
			err = fmt.Errorf("install a stub: %w", err)
		}
	} else if task != nil {
		if err = m.runRollupJob(ctx, snapshot, task); err != nil {
			err = fmt.Errorf("write rollups at log index %d: %w", snapshot.DurableIndex(), err)
		}
	} else if inputs != nil {
		if err = m.runner.Run(ctx, current, inputs, chooseEffort(inputs)); err != nil {
			err = fmt.Errorf("merge log range [%d, %d]: %w", inputs[0].First, inputs[len(inputs)-1].Last.Index, err)
		}
	}
	if errors.Is(err, syscall.ENOSPC) && m.reclaimSpace(ctx, snapshot) {
		err = nil
	}
	m.updateNeeds(current)
	snapshot.Release()
	m.store.versions.ReleaseTombstones()
	return installStub != nil || task != nil || inputs != nil, errors.Join(err, m.store.versions.RemoveObsolete())
}
