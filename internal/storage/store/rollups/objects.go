package rollups

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

// objectRetrySeconds is the delay before jobs try again what has failed for lack of an object.
const objectRetrySeconds = 20

// ObjectState keeps the jobs of a store from waiting for objects that cannot be read, since merges wait behind them.
type ObjectState struct {
	// OutageEndSeconds, which all stores of a node share, is the Unix time until which no job asks the object store.
	OutageEndSeconds *atomic.Int64
	// HasNoPeerCopy means that no peer has supplied the rollups of the pending stubs, so they are computed from the objects.
	HasNoPeerCopy atomic.Bool
	deferred      atomic.Pointer[deferredDays]
}

// deferredDays are those whose rebuild or final rollups have failed for lack of an object.
type deferredDays struct {
	days       segment.TimeSet
	endSeconds int64
}

// AwaitsPeerCopy reports whether the derived rollups wait for those of a peer, so that no history is downloaded to compute them.
func (p *Planner) AwaitsPeerCopy(current *manifest.Version) bool {
	return current.PrefersRollupCopy() && !p.Objects.HasNoPeerCopy.Load()
}

// isRetryPending reports whether the delay that ends at the Unix time endSeconds is running. A step of the clock to before its start ends it.
func (p *Planner) isRetryPending(endSeconds int64) bool {
	remainingSeconds := endSeconds - p.Now().Unix()
	return 0 < remainingSeconds && remainingSeconds <= objectRetrySeconds
}

func (p *Planner) loadDeferredDays() deferredDays {
	if deferred := p.Objects.deferred.Load(); deferred != nil && p.isRetryPending(deferred.endSeconds) {
		return *deferred
	}
	return deferredDays{endSeconds: NeverDue}
}

// FindRetrySeconds returns the Unix time at which deferred tasks are planned again, or NeverDue.
func (p *Planner) FindRetrySeconds() int64 { return p.loadDeferredDays().endSeconds }

// removeDeferredDays returns the part of days for which a task may be planned.
func (p *Planner) removeDeferredDays(days segment.TimeSet) segment.TimeSet {
	for _, deferred := range p.loadDeferredDays().days {
		days = slices.Clone(days).Remove(deferred)
	}
	return days
}

func (p *Planner) deferDays(days row.TimeRange) {
	previous := p.loadDeferredDays()
	p.Objects.deferred.Store(&deferredDays{
		days: slices.Clone(previous.days).Add(days), endSeconds: min(previous.endSeconds, p.Now().Unix()+objectRetrySeconds),
	})
}

func (j *job) allowObjectReads() {
	if !j.planner.isRetryPending(j.planner.Objects.OutageEndSeconds.Load()) {
		j.reader.layers.SetObjectAccess(segment.ObjectAccess{Context: j.ctx})
	}
}

// noteObjectError reports whether err is a failure to read an object. Unless only that object is at fault, the job asks for no other.
func (j *job) noteObjectError(err error) (isObjectError bool) {
	if !errors.Is(err, segment.ErrObject) || j.ctx.Err() != nil {
		return false
	}
	if !errors.Is(err, segment.ErrObjectLost) && !errors.Is(err, segment.ErrNoObjectAccess) {
		j.planner.Logger.Warn("the rollups of tiered days are computed later", "directory", j.versions.Path, "error", err)
		j.planner.Objects.OutageEndSeconds.Store(j.planner.Now().Unix() + objectRetrySeconds)
		j.reader.layers.SetObjectAccess(segment.ObjectAccess{})
	}
	return true
}

// invalidateUnreadDays returns err, unless that is a failure to read an object. The update then marks the days of times as invalid, and continues.
func (u *updater) invalidateUnreadDays(times row.TimeRange, err error) error {
	if !u.noteObjectError(err) {
		return err
	}
	u.unreadDays = u.unreadDays.Add(segment.Widen(times, segment.Day))
	return nil
}
