package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore/objectstoretest"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// The operator has copied or moved the objects, so the new location has files with the names of listed objects.
func TestListedObjectStaysUnderAnotherURL(t *testing.T) {
	t.Parallel()
	const newLocation = "s3://alias/history"
	r := newTieredReplica(t)
	listed := r.writeDays(0, 1, "t1")
	r.runPastGracePeriod()
	for _, url := range r.objects.Bucket.ListURLs() {
		r.objects.Bucket.Set(strings.Replace(url, tieredLocation, newLocation, 1), r.objects.Bucket.Get(url))
	}
	moved := &segment.Listing{URL: strings.Replace(listed.URL, tieredLocation, newLocation, 1)}
	r.setLocation(newLocation)
	r.runPastGracePeriod()
	if !r.hasObject(listed) || !r.hasObject(moved) {
		t.Fatalf("a listed object was removed, and the store has %v", r.objects.Bucket.ListURLs())
	}
	r.deleteRange("power", 0, segment.Day)
	r.runPastGracePeriod()
	if r.hasObject(listed) || r.hasObject(moved) {
		t.Errorf("a replaced object remains in %v", r.objects.Bucket.ListURLs())
	}
}

// The original is stopped for longer than the grace period. Its published list lacks its objects, since its renewals have failed.
func TestCopyOnOtherDisksKeepsTheObjectsOfAStoppedOriginal(t *testing.T) {
	t.Parallel()
	original := newTieredReplica(t)
	original.runJobs(0)
	original.objects.Hook = func(_ context.Context, operation objectstoretest.Operation, url string, _ []byte) error {
		if operation == objectstoretest.OperationPut && strings.HasSuffix(url, ".list") {
			return io.ErrNoProgress
		}
		return nil
	}
	original.writeDays(0, 1, "t1")
	copied := original.copyDisk(7)
	original.writeDays(1, 2, "t1")
	original.objects.Hook = nil

	copied.deleteRange("power", 0, segment.Day)
	own := copied.writeDays(5, 6, "t2")
	copied.deleteRange("power", 0, 6*segment.Day)
	copied.runPastGracePeriod()
	if copied.hasObject(own) {
		t.Error("the copy has kept a replaced object of its own")
	}
	original.copyDisk(original.diskID).requireReadingCount("power", 2*tieredRowsPerDay)
}

func TestCopyKeepsAnObjectThatTheOriginalHasReplaced(t *testing.T) {
	t.Parallel()
	original := newTieredReplica(t)
	replaced := original.writeDays(0, 1, "t1")
	copied := original.copyDisk(original.diskID)
	original.deleteRange("power", 0, segment.Hour)
	original.runJobs(tieredGrace / 2)
	copied.deleteRange("wind", 0, segment.Hour)
	copied.runPastGracePeriod()
	if !copied.hasObject(replaced) {
		t.Error("the copy has removed an object that a member of the original may need")
	}
}

// Each leader shares one disk with the members of the previous one, and the last has none of the first.
func TestObjectsAreRemovedAfterAllMembersHaveChanged(t *testing.T) {
	t.Parallel()
	r := newTieredReplica(t)
	r.peerDiskIDs = []uint64{1}
	replaced := r.writeDays(0, 1, "t1")
	for diskID := uint64(1); diskID <= 3; diskID++ {
		r = r.copyDisk(diskID)
		r.peerDiskIDs = []uint64{diskID + 1}
		r.runJobs(time.Minute)
	}
	r.deleteRange("power", 0, segment.Day)
	r.runPastGracePeriod()
	if r.hasObject(replaced) {
		t.Errorf("the replaced object remains in %v", r.objects.Bucket.ListURLs())
	}
}

// The cluster has moved to other disks as a whole, so the operator removes the earlier list.
func TestRemovalOfAListOfOtherDisksReleasesItsObjects(t *testing.T) {
	t.Parallel()
	r := newTieredReplica(t)
	replaced := r.writeDays(0, 1, "t1")
	earlierURLs := r.objects.Bucket.ListURLs()
	r = r.copyDisk(7)
	r.deleteRange("power", 0, segment.Day)
	for _, url := range earlierURLs {
		if strings.HasSuffix(url, ".list") {
			r.objects.Bucket.Set(url, nil)
		}
	}
	r.runPastGracePeriod()
	if r.hasObject(replaced) {
		t.Errorf("the replaced object remains in %v", r.objects.Bucket.ListURLs())
	}
}

// The operator has removed the list of the later history too soon.
func TestUnlistedObjectStaysWhileAListedOneIsMissing(t *testing.T) {
	t.Parallel()
	var replacement *segment.Listing
	r := rollBack(t, false, func(r *tieredReplica) {
		r.deleteRange("power", 0, segment.Hour)
		replacement = r.versions.Current().Segments[0].Listing
	})
	for _, url := range r.objects.Bucket.ListURLs() {
		if strings.HasSuffix(url, ".list") {
			r.objects.Bucket.Set(url, nil)
		}
	}
	r.runPastGracePeriod()
	if !r.hasObject(replacement) {
		t.Error("the only copy of the lost object's readings was removed")
	}
}

func TestReplacedObjectStaysWhileItsReplacementIsDamaged(t *testing.T) {
	t.Parallel()
	r := newTieredReplica(t)
	replaced := r.writeDays(0, 1, "t1")
	r.deleteRange("power", 0, segment.Hour)
	url := r.versions.Current().Segments[0].Listing.ObjectURL()
	r.objects.Bucket.Set(url, make([]byte, len(r.objects.Bucket.Get(url))))
	r = r.copyDisk(r.diskID) // No page is cached after a restart.
	r.requireLostReadings("wind")
	r.runPastGracePeriod()
	if !r.hasObject(replaced) {
		t.Error("the only intact copy of the readings was removed")
	}
}

func TestReplacedObjectStaysWhileTheDirectoryOfItsReplacementIsUnreadable(t *testing.T) {
	t.Parallel()
	const newLocation = "s3://other/history"
	r := newTieredReplica(t)
	replaced := r.writeDays(0, 1, "t1")
	r.setLocation(newLocation)
	r.deleteRange("power", 0, segment.Hour)
	r.objects.Hook = func(_ context.Context, _ objectstoretest.Operation, url string, _ []byte) error {
		if strings.HasPrefix(url, newLocation) {
			return errors.New("the bucket does not exist")
		}
		return nil
	}
	r.runPastGracePeriod()
	if !r.hasObject(replaced) {
		t.Fatal("the only readable copy of the readings was removed")
	}
	r.objects.Hook = nil
	r.runPastGracePeriod()
	if r.hasObject(replaced) {
		t.Error("the replaced object remains after the outage")
	}
}

// The list of the earlier release names no disks, and its name has none of the later ones.
func TestOnlyTheOriginalRemovesObjectsOfAListWithoutDisks(t *testing.T) {
	t.Parallel()
	for _, isCopy := range []bool{false, true} {
		r := newTieredReplica(t)
		r.format, r.diskSeconds = new(topology.ClusterFormat), r.now.Unix()
		r.format.Raise(topology.Format6)
		r = r.copyDisk(1)
		replaced := r.writeDays(0, 1, "t1")
		r.runPastGracePeriod()
		if r.format = nil; isCopy {
			r.diskSeconds = r.now.Unix()
		}
		r = r.copyDisk(2)
		r.deleteRange("power", 0, segment.Day)
		r.runPastGracePeriod()
		if r.hasObject(replaced) != isCopy {
			t.Errorf("isCopy = %v, and the store has %v", isCopy, r.objects.Bucket.ListURLs())
		}
	}
}

// No leader publishes between the restarts, so only a follower sees an earlier disk ID beside a later one.
func TestObjectsAreRemovedAfterARollingRestartWithNewDiskIDs(t *testing.T) {
	t.Parallel()
	r := newTieredReplica(t)
	replaced := r.writeDays(0, 1, "t1")
	r.peerDiskIDs = []uint64{r.diskID}
	follower := r.copyDisk(1)
	request := follower.buildRequest(0)
	request.Term, request.Peers = 0, []topology.ReplicaID{1}
	_, _, err := follower.RunTiering(t.Context(), request)
	requireNoError(t, err)

	r.peerDiskIDs = follower.ListStubs().DiskIDs
	r = r.copyDisk(2)
	r.deleteRange("power", 0, segment.Day)
	r.runPastGracePeriod()
	if r.hasObject(replaced) {
		t.Errorf("the replaced object remains in %v", r.objects.Bucket.ListURLs())
	}
}

// A sole node under another --host cannot be told from a snapshot of its volume on another machine.
func TestKnownIssueObjectsStayAfterAllDiskIDsChangeAtOnce(t *testing.T) {
	t.Parallel()
	r := newTieredReplica(t)
	replaced := r.writeDays(0, 1, "t1")
	r = r.copyDisk(1)
	r.deleteRange("power", 0, segment.Day)
	r.runPastGracePeriod()
	var err error
	if r.hasObject(replaced) {
		err = fmt.Errorf("the replaced object %s remains", replaced.URL)
	}
	knownissue.ExpectFailure(t, err)
}

// A clone of whole machines cannot be told from their reboot.
func TestKnownIssueCopyWithTheSameDiskIDsDeletesObjects(t *testing.T) {
	t.Parallel()
	original := newTieredReplica(t)
	original.writeDays(0, 1, "t1")
	copied := original.copyDisk(original.diskID)
	copied.deleteRange("power", 0, segment.Day)
	copied.runPastGracePeriod()
	_, err := original.copyDisk(original.diskID).countReadings("power")
	knownissue.ExpectFailure(t, err)
}

// Old disks with the same IDs run beside the cluster for a moment, and stop just after an upload.
func TestUploadOfAnotherHistoryIsPublishedAtOnce(t *testing.T) {
	t.Parallel()
	present := newTieredReplica(t)
	present.writeDays(0, 1, "t1")
	stale := present.copyDisk(present.diskID)
	stale.runJobs(0)
	uploaded := stale.writeDays(1, 2, "t1")
	present.term = stale.term + 1
	present.runPastGracePeriod()
	if !present.hasObject(uploaded) {
		t.Error("the cluster has removed the only copy of the other history's readings")
	}
}
