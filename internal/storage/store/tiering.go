package store

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/latest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/memtable"
	"github.com/juniper-grid/sensorlog/internal/storage/store/tiering"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
)

// ObjectAccess lets a Reader wait for the object store.
type ObjectAccess = segment.ObjectAccess

// ErrObject is wrapped by every failure to read tiered data.
var ErrObject = segment.ErrObject

// Tiering returns the node's state of tiering.
func (s *Shared) Tiering() *tiering.Node { return &s.tiering }

// EncodeListing returns the command that adds an object to the list. It needs topology.Format6.
func EncodeListing(listing *segment.Listing) []byte {
	return listing.Append([]byte{commandListing, commandVersion})
}

// IsListing reports whether command has the type that EncodeListing returns.
func IsListing(command []byte) bool {
	return len(command) >= 2 && command[0] == commandListing && command[1] == commandVersion
}

// ParseListing returns the argument of EncodeListing, or nil for any other command.
func ParseListing(command []byte) *segment.Listing {
	if !IsListing(command) {
		return nil
	}
	arguments := segment.NewParser(command[2:])
	if listing := arguments.Listing(); arguments.Finish("listing") == nil {
		return listing
	}
	return nil
}

func (s *Store) applyListing(index topology.LogIndex, command []byte) {
	listing := ParseListing(command)
	if listing == nil || listing.Last >= index {
		return
	}
	listing.Index = index
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.active.Listings = append(s.active.Listings, listing)
	s.active.ChargeCommand(len(command))
}

// HasUnflushedListing reports whether an applied listing is not in a segment yet. It takes effect only there.
func (s *Store) HasUnflushedListing() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.active.Listings) > 0 || slices.ContainsFunc(s.frozen, func(table *memtable.Table) bool { return len(table.Listings) > 0 })
}

// CheckTiering reports whether RunTiering can have work at all, and whether the files have changed since its last call.
func (s *Store) CheckTiering() (isActive, hasChanged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.versions.Current()
	return s.tiering.IsActive(current), !current.IsSeenByTiering.Load()
}

// RunTiering performs one job of tiering, and reports whether there was one. It may wait for the object store, and holds no lock
// meanwhile. The caller logs a non-nil command if it has led in request.Term ever since. Calls must not overlap.
func (s *Store) RunTiering(ctx context.Context, request tiering.Request) (command []byte, hasWorked bool, err error) {
	snapshot := s.pinDurable()
	defer snapshot.Release()
	snapshot.state.Version.IsSeenByTiering.Store(true)
	ctx, endJob := s.shared.options.Queue.BeginJob(ctx, admission.Maintenance)
	defer endJob()
	listing, hasWorked, err := s.tiering.Step(ctx, snapshot.state.Version, request)
	if listing != nil {
		command = EncodeListing(listing)
	}
	return command, hasWorked, err
}

// DescribeTiering returns the status, and the result of tiering.Worker.FindBacklogIndex.
func (s *Store) DescribeTiering(limit topology.LogIndex) (_ tiering.Status, backlogIndex topology.LogIndex) {
	s.mutex.Lock()
	current := s.versions.Current()
	s.mutex.Unlock()
	return s.tiering.Describe(current), s.tiering.FindBacklogIndex(current, limit)
}

// ListStubs is tiering.Worker.ListStubs for the current files.
func (s *Store) ListStubs() tiering.Stubs {
	s.mutex.Lock()
	current := s.versions.Current()
	s.mutex.Unlock()
	return s.tiering.ListStubs(current)
}

// FindStubRollups returns the first timestamp whose final rollups the fetched stub waits for. A peer's file for it saves their
// computation from the replaced object, which may be gone.
func (s *Store) FindStubRollups() (timestamp int64, isNeeded bool) {
	stub := s.tiering.FetchedStub()
	if stub == nil {
		return 0, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.versions.Current()
	// A copy of derived rollups fetches them too. Requests beside it would keep it from ever failing, after which they are computed.
	return current.FinalFloor, current.FinalFloor < stub.FinalFloor() && !s.maintenance.planner.AwaitsPeerCopy(current)
}

func (s *Store) initializeTiering() {
	m := &s.maintenance
	s.tiering.Node, s.tiering.Runner, s.tiering.Now = &s.shared.tiering, &m.runner, s.shared.options.Now
	s.tiering.LoadMetadata = func(stored *manifest.Segment) error {
		_, err := s.readMetadata(stored)
		return err
	}
	s.tiering.FormatSelectors = s.formatSelectors
	m.policy.CanMerge, m.policy.KeepsEmptyTail = s.tiering.CanMerge, s.tiering.IsActive
	s.tiering.Policy = m.policy
}

// formatSelectors implements tiering.Worker.FormatSelectors.
func (s *Store) formatSelectors(set series.Set) (_ string, omittedCount int) {
	var selectors []string
	names := s.catalog.Load()
	names.VisitSet(set, func(selection catalog.Selection) bool {
		if len(selectors) >= maxRemedyRanges {
			omittedCount += len(selection.Fields)
			return true
		}
		selector := formatExactSelector(names, selection.Source)
		if len(selection.Fields) < names.FieldCount(selection.Source) {
			var patterns []string
			for _, field := range selection.Fields {
				patterns = append(patterns, regexp.QuoteMeta(names.FieldName(selection.Source, field)))
			}
			selector = "{" + labels.MustNewMatcher(labels.MatchRegexp, row.FieldLabel, strings.Join(patterns, "|")).String() + "," + selector[1:]
		}
		selectors = append(selectors, "'"+strings.ReplaceAll(selector, "'", `'\''`)+"'")
		return true
	})
	return strings.Join(selectors, " "), omittedCount
}

// CanInstallStub reports whether Merge would work on the install of a fetched stub.
func (s *Store) CanInstallStub() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.maintenance.planStubInstall(s.versions.Current()) != nil
}

// planStubInstall returns the next step toward the install of the fetched stub, or nil. The stub replaces readings that the rollups
// were computed from, so it waits until the derived ones reflect its range and final ones replace what it has expired.
func (m *maintenance) planStubInstall(current *manifest.Version) func(context.Context, *Snapshot) error {
	stub := m.store.tiering.FetchedStub()
	switch {
	case stub == nil:
		return nil
	case stub.Damaged() || current.Objects.FindListing(stub.Listing.URL) == nil:
		return func(context.Context, *Snapshot) error {
			m.store.tiering.ReleaseFetched()
			current.IsSeenByTiering.Store(false)
			return nil
		}
	case current.Rollups.Index < stub.Last.Index:
		pending, _ := m.planner.ChooseUpdate(current)
		if pending == nil || current.Rollups.HasDamagedDerived() { // The usual jobs drop such files first.
			return nil
		}
		pending = current.ListPendingSegments()
		count := 1 + slices.IndexFunc(pending, func(stored *manifest.Segment) bool { return stored.Last.Index >= stub.Last.Index })
		return func(ctx context.Context, snapshot *Snapshot) error {
			return m.runUrgentRollupJob(ctx, snapshot, m.planner.PlanUpdate(pending[:count]), m.store.directory.Disk.NewReservation(diskspace.Reclaim))
		}
	case current.FinalFloor < stub.FinalFloor():
		return nil
	}
	return func(context.Context, *Snapshot) error {
		if err := m.store.commitSegment(stub, nil); err != nil {
			return err
		}
		m.store.tiering.ReleaseFetched()
		return nil
	}
}

// HasStubs reports whether a read of the snapshot may need an object.
func (s *Snapshot) HasStubs() bool { return s.state.Version.Objects.HasStubs }

// FindLastRebuild returns 0, or the index of the last listing through end whose object may have other readings than the lost one
// that it replaces. isPending means that some reads of the snapshot may still reflect a lost object.
func (s *Snapshot) FindLastRebuild(end topology.LogIndex) (index topology.LogIndex, isPending bool) {
	objects := &s.state.Version.Objects
	index, isPending = objects.RebuiltIndex, len(objects.OutdatedStubs) > 0
	s.store.mutex.Lock()
	defer s.store.mutex.Unlock()
	for i := range s.state.Memtables {
		for _, listing := range s.state.Memtables[i].Table.Listings {
			if len(listing.RebuiltTimes) > 0 && listing.Index <= end {
				index, isPending = max(index, listing.Index), true
			}
		}
	}
	return index, isPending
}

// SetObjectAccess lets the reader wait for the object store. Without it, a read that needs an object fails with an ErrObject.
func (r *Reader) SetObjectAccess(access ObjectAccess) { r.layers.SetObjectAccess(access) }

// NewSibling returns another reader of the same snapshot for the same goroutine, with the same ObjectAccess.
func (r *Reader) NewSibling() *Reader {
	sibling := r.snapshot.NewReader()
	sibling.SetObjectAccess(r.layers.ObjectAccess())
	r.siblings = append(r.siblings, sibling)
	return sibling
}

// suspendObjectAccess precedes a read through the latest or the window cache, whose locks must not wait for the object store.
func (r *Reader) suspendObjectAccess() ObjectAccess {
	access := r.layers.ObjectAccess()
	r.SetObjectAccess(ObjectAccess{})
	return access
}

// resumeObjectAccess takes the results of suspendObjectAccess and of the read, and reports whether that is to be repeated without the cache.
func (r *Reader) resumeObjectAccess(access ObjectAccess, err error) (needsObject bool) {
	r.SetObjectAccess(access)
	return err != nil && errors.Is(err, segment.ErrNoObjectAccess)
}

func (r *Reader) newUncachedLatest() *latest.Reader {
	uncached := new(latest.Reader)
	uncached.Attach(&r.layers, nil, r.snapshot.store.shared.nameOrders, r.snapshot.FindLeastReadingsFloor())
	return uncached
}
