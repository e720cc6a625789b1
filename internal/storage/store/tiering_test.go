package store

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// A restored cluster has the segments of its source, with their listings.
func TestListingsOfAnotherClusterDoNotCount(t *testing.T) {
	disk := memfs.New()
	for _, test := range []struct {
		clusterID     string
		expectedCount int
	}{{"source", 1}, {"restored", 0}} {
		opened, _, err := Open(disk, "/shard", NewShared(SharedOptions{ClusterID: test.clusterID}))
		if err != nil {
			t.Fatal(err)
		}
		if opened.Durable().Index == 0 {
			opened.Apply(2, EncodeListing(&segment.Listing{First: 1, Last: 1, URL: "s3://bucket/restored/source/0/name"}))
			opened.Seal(Position{Index: 2, Term: 1})
			if err := opened.Flush(); err != nil {
				t.Fatal(err)
			}
		}
		if status, _ := opened.DescribeTiering(0); status.ObjectCount != test.expectedCount {
			t.Errorf("the cluster %s lists %d objects, expected %d", test.clusterID, status.ObjectCount, test.expectedCount)
		}
		opened.Close()
	}
}
