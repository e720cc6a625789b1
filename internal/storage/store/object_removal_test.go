package store

import (
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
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
