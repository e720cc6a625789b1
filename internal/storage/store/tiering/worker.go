// Package tiering moves the old segments of one store to the object store. docs/tiering.md describes the protocol.
//
// The leader uploads and verifies an object, and then logs a listing of it. Once that entry is in one of its segments, each replica
// fetches the object's stub. The store installs the stub when its rollups are ready, which drops the segments that the stub covers.
package tiering

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/series"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/storage/store/merge"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// retryDelay is the delay before a failed job is repeated. The jobs for other objects continue meanwhile.
const retryDelay = 5 * time.Second

// Settings are those of the cluster.
type Settings struct {
	// Location is the URL under which new objects are stored. A listing has its object's whole URL, so earlier ones stay readable after a change.
	Location string
	// After is the time since its flush from which a segment is due.
	After time.Duration
	// Grace is the least time for which an unused object stays.
	Grace time.Duration
}

// Node is what the workers of a node share. It is safe for concurrent use.
type Node struct {
	Store     objectstore.Store // Nil in a process that reads and writes no object.
	ClusterID string
	// DiskID identifies the node's data directory on its machine. A copy of that directory has another one.
	DiskID uint64
	// DiskSeconds is the Unix time since which that directory is known to have been on its machine.
	DiskSeconds int64
	// GetTimeBounds returns the bounds of the true time that a majority of clocks gives. A grace period starts at latest, and ends by earliest.
	GetTimeBounds func() (earliest, latest time.Time, isKnown bool)
	settings      atomic.Pointer[Settings]
}

// SetSettings starts the uploads, or changes them. Every node of the cluster must be able to read listings.
func (n *Node) SetSettings(settings Settings) { n.settings.Store(&settings) }

// Settings has an empty Location unless the node uploads.
func (n *Node) Settings() Settings { return *cmp.Or(n.settings.Load(), &Settings{}) }

// LocateMarker returns the URL of the object whose presence shows that location is the cluster's object store, and not, for
// example, the empty mount point of a shared file system.
func LocateMarker(location, clusterID string) string { return location + "/" + clusterID + "/CLUSTER" }

// Request is the state of the replica for which a Worker takes a step.
type Request struct {
	Shard topology.ShardID
	// Term is 0, or the term in which the replica leads. It has then applied all entries of earlier terms.
	Term topology.Term
	// HasPendingListing means that the leader's log has a listing that its segments lack. Their list is then outdated.
	HasPendingListing bool
	// Random makes the name of a new object unique.
	Random [2]uint64
	// ReplicaCount is the number of replicas that share the node's disk.
	ReplicaCount int
	// ForcedIndex makes the segments that start by it due, whatever their age and size.
	ForcedIndex topology.LogIndex
	// Peers are the other members. ListMemberStubs returns the union of their Worker.ListStubs, and whether all of them have answered in the same epoch.
	Peers           []topology.ReplicaID
	ListMemberStubs func(context.Context) (_ Stubs, isComplete bool)
}

// Worker does the tiering of one store. Its exported fields do not change.
type Worker struct {
	Node     *Node
	Versions *manifest.VersionSet
	Policy   merge.Policy // That of the local segments.
	Runner   *merge.Runner
	Now      func() time.Time
	// LoadMetadata prepares a new segment for the store.
	LoadMetadata func(*manifest.Segment) error
	// FormatSelectors returns the arguments of sensorlog delete for the first series of a set, and the number of the others.
	FormatSelectors func(series.Set) (selectors string, omittedCount int)

	// fetched is the pinned stub that waits for its install, or nil. Step sets it, and ReleaseFetched clears it.
	fetched atomic.Pointer[manifest.Segment]
	// reservedIndex ends the local segments that are being uploaded, or whose listing is not durable yet.
	reservedIndex atomic.Uint64

	mutex    sync.Mutex // Guards failures, and the changes of ownDiskIDs, which ListStubs reads. It is never held during I/O.
	failures map[string]failure

	// Only Step uses these fields.
	scrubTime, collectTime time.Time // The ends of the last complete scrub and collection.
	latestTime             time.Time // The upper bound of the time at which the present job was chosen.
	collectSettings        Settings
	collectTerm            topology.Term
	collectPeers           []topology.ReplicaID
	collectListingCount    int
	published              map[string]publication      // By directory.
	ownDiskIDs             []uint64                    // Ascending. See collection.
	peerCallTime           time.Time                   // The end of the last job of choosePeerDisksJob.
	uploadLimits           map[topology.LogIndex]int64 // By listing. See collection.updateUploadLimits.
	reportTime             time.Time                   // Of the last logged list of another history.
}

// failure is the last error of a job, which is known by the URL of its input or else by its name.
type failure struct {
	err  error
	time time.Time
}

// IsActive reports whether Step can have work for current.
func (w *Worker) IsActive(current *manifest.Version) bool {
	return w.Node.Store != nil && (w.Node.Settings().Location != "" || len(current.Objects.Listings) > 0)
}

// Step performs the most urgent job for the pinned version current, and reports whether there was one. A listing is the result of a
// leader's job: its object is verified, and the caller logs it if it still leads in request.Term. Calls must not overlap.
func (w *Worker) Step(ctx context.Context, current *manifest.Version, request Request) (listing *segment.Listing, hasWorked bool, err error) {
	if !request.HasPendingListing {
		w.reservedIndex.Store(0)
	}
	if err := w.updateCleanedIndexes(current); err != nil {
		return nil, false, err
	}
	name, job := w.chooseJob(current, request)
	if job == nil {
		w.forgetFailures()
		return nil, false, nil
	}
	listing, err = job(ctx)
	if listing == nil && name == uploadJobName {
		w.reservedIndex.Store(0)
	}
	if ctx.Err() == nil {
		w.recordResult(name, err)
	}
	return listing, true, err
}

func (w *Worker) allowsFormat7() bool { return w.Runner.Format.Allows(topology.Format7) }

type job func(context.Context) (*segment.Listing, error)

// The names of the jobs that have no single object as their input.
const (
	uploadJobName     = "upload"
	scrubJobName      = "scrub"
	rebuildJobName    = "rebuild"
	substituteJobName = "substitute"
	conflictJobName   = "conflict"
	peerDisksJobName  = "peer disks"
)

func (w *Worker) chooseJob(current *manifest.Version, request Request) (name string, _ job) {
	if w.fetched.Load() == nil {
		if missing := current.FindMissingStub(func(listing *segment.Listing) bool { return !w.isDelayed(listing.URL) }); missing != nil {
			return missing.URL, func(ctx context.Context) (*segment.Listing, error) { return nil, w.fetchStub(ctx, missing) }
		}
	}
	if chosen := w.choosePeerDisksJob(request); chosen != nil {
		return peerDisksJobName, chosen
	}
	if name, chosen := w.chooseSubstituteJob(current, request); chosen != nil {
		return name, chosen
	}
	// A leader whose files reflect entries beyond its log first pads that, so that its listings follow those of all its stubs.
	if request.Term != 0 && !request.HasPendingListing && current.Durable.Index >= current.PurgedIndex && !current.LacksTombstones {
		if name, chosen := w.chooseLeaderJob(current, request); chosen != nil {
			return name, chosen
		}
	}
	return w.chooseScrubJob(current, request)
}

func (w *Worker) chooseLeaderJob(current *manifest.Version, request Request) (name string, _ job) {
	if unlisted := findUnlistedStub(current); unlisted != nil {
		return unlisted.URL, func(context.Context) (*segment.Listing, error) { return unlisted, nil }
	}
	settings := w.Node.Settings()
	earliest, latest, isTimeKnown := w.Node.GetTimeBounds()
	if settings.Location == "" || !isTimeKnown {
		return "", nil
	}
	w.latestTime = latest
	if collect := w.chooseCollectJob(current, request, settings, earliest); collect != nil {
		return collectJobName, collect
	}
	upload := &upload{Worker: w, current: current, request: request, settings: settings}
	if inputs := w.planUpload(current, request, settings); inputs != nil && !w.isDelayed(uploadJobName) {
		return uploadJobName, func(ctx context.Context) (*segment.Listing, error) { return upload.uploadSegments(ctx, inputs) }
	}
	if lost := listRebuildableStubs(current, request); len(lost) > 0 && !w.isDelayed(rebuildJobName) {
		return rebuildJobName, func(ctx context.Context) (*segment.Listing, error) { return upload.rebuildObject(ctx, lost) }
	}
	if inputs := w.planExchange(current); inputs != nil {
		return inputs[0].Listing.URL, func(ctx context.Context) (*segment.Listing, error) { return upload.exchangeObjects(ctx, inputs) }
	}
	return "", nil
}

// isWithin reports whether less than delay has passed since start. A corrected time has no monotonic reading, so a step backward ends the delay.
func (w *Worker) isWithin(start time.Time, delay time.Duration) bool {
	elapsed := w.Now().Sub(start)
	return 0 <= elapsed && elapsed < delay
}

// readLatestTime returns the start of a grace period that begins now. The clock may have stepped since the job was chosen.
func (w *Worker) readLatestTime() time.Time {
	if _, latest, isKnown := w.Node.GetTimeBounds(); isKnown {
		return latest
	}
	return slices.MaxFunc([]time.Time{w.latestTime, w.Now()}, time.Time.Compare)
}

func (w *Worker) isDelayed(name string) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	failed, hasFailed := w.failures[name]
	return hasFailed && w.isWithin(failed.time, retryDelay)
}

// isLost reports whether the last fetch of a listing's stub has found an object missing or damaged.
func (w *Worker) isLost(listing *segment.Listing) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return errors.Is(w.failures[listing.URL].err, segment.ErrObjectLost)
}

func (w *Worker) recordResult(name string, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.failures == nil {
		w.failures = map[string]failure{}
	}
	delete(w.failures, name)
	if err != nil {
		w.failures[name] = failure{err, w.Now()}
	}
}

// forgetFailures drops the failures of the jobs that would have been chosen again if they were still needed.
func (w *Worker) forgetFailures() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.failures, func(_ string, failed failure) bool { return !w.isWithin(failed.time, retryDelay+time.Second) })
}

// updateCleanedIndexes ends the tombstones' effect on the stubs in which they hide nothing. It reads no object.
func (w *Worker) updateCleanedIndexes(current *manifest.Version) error {
	if len(current.Tombstones) == 0 || current.LacksTombstones {
		return nil
	}
	defer w.Versions.ReleaseTombstones()
	for _, stored := range current.Segments {
		if !stored.IsStub() || stored.Damaged() {
			continue
		}
		// A stub from a peer starts without the cleaned index, which counts only once this replica's log has the listing.
		if listing := current.Objects.FindListing(stored.Listing.URL); listing != nil {
			stored.CleanedIndex.Store(max(stored.CleanedIndex.Load(), listing.CleanedIndex))
		}
		pending := current.FindPendingTombstones(stored)
		if len(pending) == 0 || stored.AffectingIndex.Load() >= pending[0].Index {
			continue
		}
		isAffected, err := stored.HasDeletedSource(pending)
		switch {
		case err != nil:
			return err
		case isAffected:
			stored.AffectingIndex.Store(current.Durable.Index)
		default:
			stored.CleanedIndex.Store(current.Durable.Index)
		}
	}
	return nil
}

// createStub returns the stub of listing as a segment that no version has, and that the caller unpins.
func (w *Worker) createStub(ctx context.Context, listing *segment.Listing) (*manifest.Segment, error) {
	space := w.Versions.Disk.NewReservation(diskspace.Reclaim)
	defer space.Release()
	return w.Versions.CreateSegment(listing.FlushSeconds, func(file vfs.File) (segment.Result, error) {
		return w.Versions.Cache.FetchStub(ctx, space.Track(file), listing)
	})
}

func (w *Worker) fetchStub(ctx context.Context, listing *segment.Listing) error {
	stored, err := w.createStub(ctx, listing)
	if err == nil {
		if err = w.LoadMetadata(stored); err != nil {
			w.Versions.UnpinFile(&stored.StoredFile)
		}
	}
	if err != nil {
		return fmt.Errorf("fetch the stub of log range [%d, %d]: %w", listing.First, listing.Last, err)
	}
	stored.CleanedIndex.Store(max(listing.Last, listing.CleanedIndex))
	w.fetched.Store(stored)
	return nil
}

// FetchedStub returns the stub that waits for its install, or nil.
func (w *Worker) FetchedStub() *manifest.Segment { return w.fetched.Load() }

// ReleaseFetched ends the wait of the result of FetchedStub, whether or not it was installed.
func (w *Worker) ReleaseFetched() { w.Versions.UnpinFile(&w.fetched.Swap(nil).StoredFile) }

// CanMerge reports whether a segment may merge with its local neighbors. One that an object covers in part must not grow, or no
// later object would cover it either.
func (w *Worker) CanMerge(current *manifest.Version, stored *manifest.Segment) bool {
	return !stored.IsStub() && uint64(stored.First) > w.reservedIndex.Load() && !current.Objects.Ranges.Overlaps(stored.Range())
}

// findFailure returns the errors of a few failed jobs, or nil.
func (w *Worker) findFailure() (err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	var newest failure
	for name, failed := range w.failures {
		// A search for substitutes fails only beside a lost object, which the status reports instead.
		if name != uploadJobName && name != substituteJobName && failed.time.After(newest.time) {
			newest = failed
		}
	}
	return errors.Join(w.failures[uploadJobName].err, newest.err)
}
