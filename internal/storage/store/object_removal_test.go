package store

import (
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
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

// The original is stopped for longer than the grace period. Its published list lacks its objects, since it precedes them.
func TestCopyOnOtherDisksKeepsTheObjectsOfAStoppedOriginal(t *testing.T) {
	t.Parallel()
	original := newTieredReplica(t)
	original.writeDays(0, 1, "t1")
	copied := original.copyDisk(7)
	original.writeDays(1, 2, "t1")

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
