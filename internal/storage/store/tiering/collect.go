package tiering

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
)

const (
	collectJobName = "collect"
	// maxCollectInterval is the time between a leader's searches for unused objects, unless the grace period is short.
	maxCollectInterval = 10 * time.Minute
	// publicationsPerGrace is how often a leader renews an unchanged list before it expires.
	publicationsPerGrace = 4
	// maxRemovalCount bounds one job, behind which the shard's uploads wait.
	maxRemovalCount = 200
)

// collection is a leader's job that publishes its list, and deletes the objects that nothing can need. An object stays while:
//
//  1. The list has it, or had it within the grace period. Running queries and backups may then still read it.
//  2. A member of the group has its stub, or has yet to learn of its replacement. That member may lack the replacement's final rollups, and may survive a forced recovery.
//  3. Another published list has it. That is how another history of the shard keeps its objects: the survivor of a forced recovery,
//     or a copy of the cluster on old disks. A list expires after its publisher's grace period, unless it has an object that this log
//     never had, or is of other disks. Such a list also keeps the objects that it shows as replaced.
//  4. It was never listed, and is of a later term or of another epoch. Its listing may yet commit.
//  5. Its uploader's grace period has not passed. That uploader may be of another history, and has yet to publish it.
//  6. A list of other disks exists, and the object was not uploaded from one of ours. That list may be older than the object.
//  7. A listed object is missing or damaged, or a directory in use cannot be read. Any other object may then hold the last copy of its readings.
//
// A copy of the cluster has the same log as the original, so only the disks tell them apart. Ours are those of the members, and all
// those in a list that has one of ours. Each leader thus inherits the former members from its predecessor's list, and from the other members.
//
// An object is identified by its name, which is unique. Several URLs may lead to the same storage.
//
// A minority of wrong clocks shortens no grace period: see Node.GetTimeBounds. Within one history, even a majority deletes nothing that a later read needs.
type collection struct {
	*Worker
	current  *manifest.Version
	request  Request
	settings Settings
	now      time.Time // The lower bound of the time.
	// history is that of current.Objects. ordinals maps the names of its objects to their last listings.
	history      []*segment.Listing
	ordinals     map[string]int
	directories  []string             // The present one, and those of history.
	tombstones   []*segment.Tombstone // Those of this replica's list.
	removalCount int
	// listMemberStubs is Request.ListMemberStubs, and asks only once.
	listMemberStubs func() (_ Stubs, isComplete bool)
	// claimedNames are those of the objects that rule 3 keeps. hasListOfOtherDisks enables rule 6.
	claimedNames        map[string]bool
	hasListOfOtherDisks bool
	hasMissingObject    bool  // Enables rule 7.
	oldestDiskSeconds   int64 // The least Node.DiskSeconds of the members.
}

// directoryScan holds the files of one directory, without the list that this replica has published there.
type directoryScan struct {
	url         string
	objectFiles []string
	lists       map[string]*publishedList // By file name.
	// hasListedObject is false for an earlier location that the operator may have removed.
	hasListedObject, isPresent bool
}

func (d *directoryScan) isInUse() bool { return d.hasListedObject || d.isPresent }

// Stubs describes the objects that some replicas use, or may come to use.
type Stubs struct {
	// DurableIndex is the least of the replicas. They fetch no stub whose listing was replaced by then.
	DurableIndex topology.LogIndex
	URLHashes    []uint64
	// DiskIDs has the Node.DiskID of the replicas, and those that they know as ours. DiskSeconds is their least Node.DiskSeconds.
	DiskIDs     []uint64
	DiskSeconds int64
}

// ListStubs returns the stubs of current, and the one that waits for its install.
func (w *Worker) ListStubs(current *manifest.Version) Stubs {
	w.mutex.Lock()
	stubs := Stubs{DurableIndex: current.Durable.Index, DiskIDs: append([]uint64{w.Node.DiskID}, w.ownDiskIDs...), DiskSeconds: w.Node.DiskSeconds}
	w.mutex.Unlock()
	for _, stored := range append(slices.Clip(current.Segments), w.fetched.Load()) {
		if stored != nil && stored.IsStub() {
			stubs.URLHashes = append(stubs.URLHashes, xxh3.HashString(stored.Listing.URL))
		}
	}
	return stubs
}

func (w *Worker) chooseCollectJob(current *manifest.Version, request Request, settings Settings, earliest time.Time) job {
	isUnchanged := w.collectTerm == request.Term && w.collectSettings == settings && slices.Equal(w.collectPeers, request.Peers) &&
		w.collectListingCount == len(current.Objects.History) // Only the published list protects a new object from another history.
	interval := min(maxCollectInterval, max(settings.Grace/publicationsPerGrace, time.Second))
	if w.isWithin(w.collectTime, interval) && isUnchanged || w.isDelayed(collectJobName) {
		return nil
	}
	return func(ctx context.Context) (*segment.Listing, error) {
		c := &collection{Worker: w, current: current, request: request, settings: settings, now: earliest, history: current.Objects.History, ordinals: map[string]int{}, claimedNames: map[string]bool{}}
		c.listMemberStubs = sync.OnceValues(func() (Stubs, bool) { return request.ListMemberStubs(ctx) })
		if err := c.collectDirectories(ctx); err != nil {
			return nil, fmt.Errorf("delete unused objects: %w", err)
		}
		if c.removalCount < maxRemovalCount {
			w.collectSettings, w.collectPeers, w.collectListingCount = settings, request.Peers, len(c.history)
			w.collectTime, w.collectTerm = w.Now(), request.Term
		}
		return nil, nil
	}
}

// collectDirectories publishes before it reads, so of two histories that collect at once, one sees the other's list.
func (c *collection) collectDirectories(ctx context.Context) (err error) {
	if c.published == nil {
		c.published = map[string]publication{}
	}
	present := locateShard(c.settings.Location, c.Node.ClusterID, c.request.Shard)
	hasListedObject := map[string]bool{present: false} // By directory.
	for ordinal, listing := range c.history {
		directory, name := splitURL(listing.URL)
		c.ordinals[name], hasListedObject[directory] = ordinal, hasListedObject[directory] || c.current.Objects.FindListing(listing.URL) != nil
	}
	c.directories = slices.Sorted(maps.Keys(hasListedObject))
	c.updateUploadLimits()
	c.oldestDiskSeconds = c.Node.DiskSeconds
	if c.allowsFormat7() {
		if c.tombstones, err = listReflectedTombstones(c.current); err != nil {
			return err
		}
		members, _ := c.listMemberStubs()
		c.addOwnDisks(append(members.DiskIDs, c.Node.DiskID))
		c.oldestDiskSeconds = min(c.oldestDiskSeconds, members.DiskSeconds)
	}
	var scans []*directoryScan
	for _, directory := range c.directories {
		scan := &directoryScan{url: directory, hasListedObject: hasListedObject[directory], isPresent: directory == present}
		if failure := c.scanDirectory(ctx, scan); failure == nil {
			scans = append(scans, scan)
		} else if scan.isInUse() {
			err = errors.Join(err, failure)
		}
	}
	c.inheritDisks(scans)
	c.hasMissingObject = err != nil || len(listLostStubs(c.current)) > 0 || c.isAnyObjectMissing(scans)
	c.addClaims(scans)
	for _, scan := range scans {
		if failure := c.collectDirectory(ctx, scan); scan.isInUse() {
			err = errors.Join(err, failure)
		}
	}
	return err
}

func (c *collection) scanDirectory(ctx context.Context, scan *directoryScan) error {
	clusterDirectory, _ := splitURL(scan.url)
	location, _ := splitURL(clusterDirectory)
	if err := c.checkMarker(ctx, location); err != nil {
		return err
	}
	if err := c.publishList(ctx, scan); err != nil {
		return err
	}
	fileNames, err := c.Node.Store.List(ctx, scan.url)
	if err != nil {
		return err
	}
	scan.lists = map[string]*publishedList{}
	for _, fileName := range fileNames {
		switch _, isValid := parseObjectName(fileName); {
		case !isValid || fileName == c.published[scan.url].fileName:
		case strings.HasSuffix(fileName, listSuffix):
			if scan.lists[fileName], err = c.readList(ctx, scan.url, fileName); err != nil {
				return err
			}
		default:
			scan.objectFiles = append(scan.objectFiles, fileName)
		}
	}
	return nil
}

// isAnyObjectMissing reports whether one of scans lacks a listed object of its directory, or the fetch of a stub has found one lost.
func (c *collection) isAnyObjectMissing(scans []*directoryScan) bool {
	return slices.ContainsFunc(c.current.Objects.Listings, func(listing *segment.Listing) bool {
		directory, fileName := splitURL(listing.ObjectURL())
		return c.isLost(listing) || slices.ContainsFunc(scans, func(scan *directoryScan) bool {
			_, isFound := slices.BinarySearch(scan.objectFiles, fileName)
			return scan.url == directory && !isFound
		})
	})
}

func (c *collection) collectDirectory(ctx context.Context, scan *directoryScan) error {
	if err := c.publishList(ctx, scan); err != nil { // It must have the inherited disks before their lists are removed.
		return err
	}
	for _, fileName := range slices.Sorted(maps.Keys(scan.lists)) {
		if c.hasExpired(fileName, scan.lists[fileName]) {
			if err := c.Node.Store.Remove(ctx, scan.url+"/"+fileName); err != nil {
				return err
			}
		}
	}
	unused := slices.DeleteFunc(scan.objectFiles, func(fileName string) bool {
		name, _ := parseObjectName(fileName) // scanDirectory has checked it.
		return c.claimedNames[name.String()] || c.hasListOfOtherDisks && !c.isOwnDisk(name.diskID) || !c.isUnused(name)
	})
	if len(unused) == 0 || c.hasMissingObject {
		return nil
	}
	return c.removeObjects(ctx, scan.url, unused)
}

func removeSuffixes(fileName string) string {
	stem, _, _ := strings.Cut(fileName, ".")
	return stem
}

// publishList publishes nothing in a directory that is not in use, so that one that was given up ends empty. In the present one, a list precedes
// the first upload, so that a copy of the cluster always finds one.
func (c *collection) publishList(ctx context.Context, scan *directoryScan) (err error) {
	list := publishedList{history: c.history, diskIDs: c.ownDiskIDs, tombstones: c.tombstones, rollupsFloor: c.current.Floors.Rollups, keep: c.current.Keep}
	encoded, previous := list.encode(), c.published[scan.url]
	next := publication{hash: xxh3.Hash128(encoded).Bytes(), time: c.Now(), grace: c.settings.Grace}
	if previous.hash == next.hash && previous.grace == next.grace && c.isWithin(previous.time, next.grace/publicationsPerGrace) && (previous.fileName != "") == scan.isInUse() {
		return nil
	}
	if scan.isInUse() {
		name := c.newObjectName(c.request, c.settings)
		name.random ^= xxh3.HashString(scan.url) // Two URLs of one directory must not share a list.
		if next.fileName, err = c.putList(ctx, scan.url, name, encoded); err != nil {
			return err
		}
	}
	c.published[scan.url] = next
	if previous.fileName == "" || previous.fileName == next.fileName {
		return nil
	}
	return c.Node.Store.Remove(ctx, scan.url+"/"+previous.fileName)
}

// isUnused reports whether rules 1, 4 and 5 let an object be deleted.
func (c *collection) isUnused(name objectName) bool {
	ordinal, wasListed := c.ordinals[name.String()]
	if wasListed {
		name.expirySeconds = c.limitExpiry(name.expirySeconds, c.history[ordinal])
	}
	if name.expirySeconds >= c.now.Unix() {
		return false
	}
	if !wasListed {
		return name.term <= c.request.Term && consensus.EpochOf(name.term) == consensus.EpochOf(c.request.Term)
	}
	if c.current.Objects.FindListing(c.history[ordinal].URL) != nil {
		return false
	}
	return c.getUploadSeconds(c.findReplacement(ordinal)) < c.now.Add(-c.settings.Grace).Unix()
}

// findReplacement returns the listing that has completed the replacement of the one at ordinal, which is no longer in the list.
func (c *collection) findReplacement(ordinal int) *segment.Listing {
	var replaced segment.TimeSet
	for _, later := range c.history[ordinal+1:] {
		if replaced = replaced.Add(later.Range()); replaced.Covers(c.history[ordinal].Range()) {
			return later
		}
	}
	panic(fmt.Sprintf("no listing replaces %s, which the list lacks", c.history[ordinal].URL))
}

func (c *collection) removeObjects(ctx context.Context, directory string, fileNames []string) error {
	members, isComplete := c.listMemberStubs()
	if !isComplete { // The cluster's status already shows that member.
		return nil
	}
	hashes := slices.Concat(members.URLHashes, c.ListStubs(c.current).URLHashes)
	slices.Sort(hashes)
	for _, fileName := range fileNames {
		name := removeSuffixes(fileName)
		hasStub := slices.ContainsFunc(c.directories, func(known string) bool {
			_, isFound := slices.BinarySearch(hashes, xxh3.HashString(known+"/"+name))
			return isFound
		})
		ordinal, wasListed := c.ordinals[name]
		if c.removalCount == maxRemovalCount || hasStub || wasListed && c.findReplacement(ordinal).Index > members.DurableIndex {
			continue
		}
		if err := c.Node.Store.Remove(ctx, directory+"/"+fileName); err != nil {
			return err
		}
		c.removalCount++
	}
	return nil
}
