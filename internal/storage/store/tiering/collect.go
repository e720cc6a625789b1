package tiering

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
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
//     or a copy of the cluster on old disks. A list expires after its publisher's grace period, unless it has an object that this log never had.
//  4. It was never listed, and is of a later term or of another epoch. Its listing may yet commit.
//  5. Its uploader's grace period has not passed. That uploader may be of another history, and has yet to publish it.
//
// An object is identified by its name, which is unique. Several URLs may lead to the same storage.
//
// Within one history, a wrong clock thus deletes nothing that a later read needs.
type collection struct {
	*Worker
	current  *manifest.Version
	request  Request
	settings Settings
	now      time.Time
	// history is that of current.Objects. ordinals maps the names of its objects to their last listings.
	history      []*segment.Listing
	ordinals     map[string]int
	directories  []string // The present one, and those of history.
	removalCount int
}

// Stubs describes the objects that some replicas use, or may come to use.
type Stubs struct {
	// DurableIndex is the least of the replicas. They fetch no stub whose listing was replaced by then.
	DurableIndex topology.LogIndex
	URLHashes    []uint64
}

// ListStubs returns the stubs of current, and the one that waits for its install.
func (w *Worker) ListStubs(current *manifest.Version) Stubs {
	stubs := Stubs{DurableIndex: current.Durable.Index}
	for _, stored := range append(slices.Clip(current.Segments), w.fetched.Load()) {
		if stored != nil && stored.IsStub() {
			stubs.URLHashes = append(stubs.URLHashes, xxh3.HashString(stored.Listing.URL))
		}
	}
	return stubs
}

func (w *Worker) chooseCollectJob(current *manifest.Version, request Request, settings Settings) job {
	if w.Now().Before(w.collectTime) && w.collectTerm == request.Term && w.collectSettings == settings || w.isDelayed(collectJobName) {
		return nil
	}
	return func(ctx context.Context) (*segment.Listing, error) {
		c := &collection{Worker: w, current: current, request: request, settings: settings, now: w.Now(), history: current.Objects.History, ordinals: map[string]int{}}
		if err := c.collectDirectories(ctx); err != nil {
			return nil, fmt.Errorf("delete unused objects: %w", err)
		}
		if c.removalCount < maxRemovalCount {
			w.collectSettings = settings
			w.collectTime, w.collectTerm = w.Now().Add(min(maxCollectInterval, max(settings.Grace/publicationsPerGrace, time.Second))), request.Term
		}
		return nil, nil
	}
}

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
	for _, directory := range c.directories {
		// The operator may have removed an earlier location that holds no listed object.
		if failure := c.collectDirectory(ctx, directory, hasListedObject[directory]); directory == present || hasListedObject[directory] {
			err = errors.Join(err, failure)
		}
	}
	return err
}

// collectDirectory publishes before it reads, so of two histories that collect at once, one sees the other's list.
func (c *collection) collectDirectory(ctx context.Context, directory string, hasListedObject bool) error {
	clusterDirectory, _ := splitURL(directory)
	location, _ := splitURL(clusterDirectory)
	if err := c.checkMarker(ctx, location); err != nil {
		return err
	}
	if err := c.publishList(ctx, directory, hasListedObject); err != nil {
		return err
	}
	fileNames, err := c.Node.Store.List(ctx, directory)
	if err != nil {
		return err
	}
	var unused []string
	isClaimed := map[string]bool{}
	for _, fileName := range fileNames {
		name, isValid := parseObjectName(fileName)
		switch {
		case !isValid || fileName == c.published[directory].fileName:
		case strings.HasSuffix(fileName, listSuffix):
			if err := c.addClaims(ctx, directory, fileName, isClaimed); err != nil {
				return err
			}
		case c.isUnused(name):
			unused = append(unused, fileName)
		}
	}
	unused = slices.DeleteFunc(unused, func(fileName string) bool { return isClaimed[removeSuffixes(fileName)] })
	if len(unused) == 0 {
		return nil
	}
	return c.removeObjects(ctx, directory, unused)
}

func removeSuffixes(fileName string) string {
	stem, _, _ := strings.Cut(fileName, ".")
	return stem
}

// publishList publishes nothing in a directory without listed objects, so that one that was given up ends empty.
func (c *collection) publishList(ctx context.Context, directory string, hasListedObject bool) (err error) {
	encoded, previous := segment.AppendListings(nil, c.history), c.published[directory]
	next := publication{hash: xxh3.Hash128(encoded).Bytes(), time: c.now, grace: c.settings.Grace}
	if previous.hash == next.hash && previous.grace == next.grace && c.now.Sub(previous.time) < next.grace/publicationsPerGrace {
		return nil
	}
	if hasListedObject {
		if next.fileName, err = c.putList(ctx, directory, c.newObjectName(c.request, c.settings), encoded); err != nil {
			return err
		}
	}
	c.published[directory] = next
	if previous.fileName == "" {
		return nil
	}
	return c.Node.Store.Remove(ctx, directory+"/"+previous.fileName)
}

// addClaims adds the names of the listed objects in another published list to isClaimed, or removes that list if it has expired.
func (c *collection) addClaims(ctx context.Context, directory, fileName string, isClaimed map[string]bool) error {
	listName, _ := parseObjectName(fileName) // The caller has checked it.
	history, err := c.readList(ctx, directory, fileName)
	if err != nil {
		return err
	}
	isOfOtherHistory := consensus.EpochOf(listName.term) > consensus.EpochOf(c.request.Term) || slices.ContainsFunc(history, func(listing *segment.Listing) bool {
		_, isKnown := c.ordinals[getObjectName(listing)]
		return !isKnown
	})
	if !isOfOtherHistory && listName.expirySeconds < c.now.Unix() {
		return c.Node.Store.Remove(ctx, directory+"/"+fileName)
	}
	listings, _ := manifest.SelectUnreplaced(history)
	for _, listing := range listings {
		isClaimed[getObjectName(listing)] = true
	}
	return nil
}

// isUnused reports whether rules 1, 4 and 5 let an object be deleted.
func (c *collection) isUnused(name objectName) bool {
	if name.expirySeconds >= c.now.Unix() {
		return false
	}
	ordinal, wasListed := c.ordinals[name.String()]
	if !wasListed {
		return name.term <= c.request.Term && consensus.EpochOf(name.term) == consensus.EpochOf(c.request.Term)
	}
	if c.current.Objects.FindListing(c.history[ordinal].URL) != nil {
		return false
	}
	return c.findReplacement(ordinal).UploadSeconds < c.now.Add(-c.settings.Grace).Unix()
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
	members, isComplete := c.request.ListMemberStubs(ctx)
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
