package store

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/objectstore/objectstoretest"
)

func TestUploadToAnEmptyMountPointIsNotListed(t *testing.T) {
	for name, returnsAfterTheUpload := range map[string]bool{"mount returns later": false, "mount returns after the upload": true} {
		t.Run(name, func(t *testing.T) {
			r := newTieredReplica(t)
			mount, hasUnmounted := r.objects.Bucket, false
			r.objects.Hook = func(_ context.Context, operation objectstoretest.Operation, url string, _ []byte) error {
				switch {
				case operation == objectstoretest.OperationPut && strings.HasSuffix(url, ".segment") && !hasUnmounted:
					r.objects.Bucket, hasUnmounted = new(objectstoretest.Bucket), true
				case operation == objectstoretest.OperationPutReply && strings.HasSuffix(url, ".stub") && returnsAfterTheUpload:
					r.objects.Bucket = mount
				}
				return nil
			}
			r.flushReading(0)
			r.runJobs(0)
			r.objects.Bucket = mount
			r.runJobs(time.Hour)
			listings := r.versions.Current().Objects.Listings
			if !hasUnmounted || len(listings) != 1 || !r.hasObject(listings[0]) {
				t.Fatalf("hasUnmounted = %v with the listings %v, expected one of an object in %v", hasUnmounted, listings, mount.ListURLs())
			}
		})
	}
}
