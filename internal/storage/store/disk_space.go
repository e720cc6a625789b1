package store

import (
	"context"
	"errors"
	"syscall"

	"github.com/juniper-grid/sensorlog/internal/storage/store/merge"
	"github.com/juniper-grid/sensorlog/internal/storage/store/rollups"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
)

// reclaimSpace follows a job that did not fit on the disk, and would otherwise be chosen again. It attempts one of the jobs that
// lead to the removal of deleted or expired data, and reports whether that succeeded. After a failure it turns to the next.
// Only these jobs may use the disk reserve.
func (m *maintenance) reclaimSpace(ctx context.Context, snapshot *Snapshot) (isDone bool) {
	current := snapshot.state.Version
	if current.LacksTombstones || m.store.versions.RemoveObsolete() != nil {
		return false
	}
	var jobs []func() error
	floors := current.ChoosePurgeFloors()
	for _, stored := range current.Segments {
		if merge.NeedsReclaim(current, stored, floors) {
			jobs = append(jobs, func() error { return m.runner.Reclaim(ctx, current, stored) })
		}
	}
	disk := m.store.directory.Disk
	addRollupJob := func(task rollups.Task, space *diskspace.Reservation) {
		if task != nil && current.CanWriteRollups() {
			jobs = append(jobs, func() error { return m.runUrgentRollupJob(ctx, snapshot, task, space) })
		}
	}
	addRollupJob(rollups.PlanCleanup(current), disk.NewReservation(diskspace.Reclaim))
	addRollupJob(rollups.PlanExpiry(current), disk.NewReservation(diskspace.Expiry))
	// Final rollups that are much smaller than the segments that they empty free space, like a rewrite.
	// They leave half of the spare bytes for the rewrites of those segments.
	task, freedBytes := rollups.PlanSegmentExpiry(current)
	addRollupJob(task, disk.NewLimitedReservation(diskspace.Reclaim, min(freedBytes, disk.Measure()[diskspace.Reclaim])/2))
	if len(jobs) == 0 {
		return false
	}
	isDone = jobs[m.reclaimCursor%len(jobs)]() == nil
	if !isDone {
		m.reclaimCursor++
	}
	return isDone
}

// runRollupJob performs a task that was planned for the version of snapshot, a result of pinDurable.
func (m *maintenance) runRollupJob(ctx context.Context, snapshot *Snapshot, task rollups.Task) error {
	space := rollups.Space{Reservation: m.store.directory.Disk.NewReservation(diskspace.Optional), InitialBytes: m.refusedRollupBytes}
	defer space.Release()
	err := m.planner.Run(ctx, &snapshot.NewReader().rollups, task, space)
	m.refusedRollupBytes = 0
	if errors.Is(err, syscall.ENOSPC) {
		m.refusedRollupBytes = space.NeededBytes()
	}
	return err
}

// runUrgentRollupJob is runRollupJob for a task that may use the disk reserve. It releases reservation.
func (m *maintenance) runUrgentRollupJob(ctx context.Context, snapshot *Snapshot, task rollups.Task, reservation *diskspace.Reservation) error {
	space := rollups.Space{Reservation: reservation}
	defer space.Release()
	return m.planner.Run(ctx, &snapshot.NewReader().rollups, task, space)
}
