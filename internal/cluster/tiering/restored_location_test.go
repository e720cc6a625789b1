package tiering

import (
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	storetiering "github.com/juniper-grid/sensorlog/internal/storage/store/tiering"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore/objectstoretest"
)

func TestRestoreConfirmsOnlyTheStorageOfAMajority(t *testing.T) {
	const location, clusterID = "file:///history", "cluster"
	founders := []topology.NodeID{1, 2, 3}
	var shared, mountPoint objectstoretest.Bucket
	requireResult := func(node topology.NodeID, bucket *objectstoretest.Bucket, expected bool) {
		t.Helper()
		for attempt := range 2 {
			isShared, err := ConfirmSharedLocation(t.Context(), &objectstoretest.Client{Bucket: bucket}, location, clusterID, node, founders)
			if err != nil || attempt == 1 && isShared != expected {
				t.Fatalf("node %d: the result is %t with error %v, expected %t", node, isShared, err, expected)
			}
		}
	}
	requireResult(1, &mountPoint, false)
	requireResult(2, &shared, false)
	requireResult(3, &shared, true)
	requireResult(2, &shared, true)
	requireResult(1, &mountPoint, false)
	requireResult(1, &shared, true)
	markerURL := storetiering.LocateMarker(location, clusterID)
	if urls := shared.ListURLs(); !slices.Equal(urls, []string{markerURL}) || mountPoint.Get(markerURL) != nil {
		t.Errorf("the shared storage has %v and the mount point %v, expected only the marker, and no marker", urls, mountPoint.ListURLs())
	}
}
