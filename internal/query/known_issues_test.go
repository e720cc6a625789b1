package query_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// Small results are never refused, so that a dashboard works beside large queries.
func TestKnownIssueSmallQueriesExceedTheMemoryShare(t *testing.T) {
	const resultBytes, queryCount = 200 << 10, 6
	service := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, MemoryBytes: 1 << 20}).Services[0]
	shareBytes := 2 * service.QueryMemoryBytes()
	if shareBytes >= queryCount*resultBytes {
		t.Fatalf("the share is %d bytes, expected under %d", shareBytes, queryCount*resultBytes)
	}
	var usedBytes int64
	for range queryCount {
		reservation := service.NewReservation()
		defer reservation.Release()
		if reservation.Grow(resultBytes) == nil {
			usedBytes += resultBytes
		}
	}
	var err error
	if usedBytes > shareBytes {
		err = fmt.Errorf("results hold %d bytes, expected at most the share of %d", usedBytes, shareBytes)
	}
	knownissue.ExpectFailure(t, err)
}

// Only a store that records damage is repaired, and named by the status.
func TestKnownIssueUnreadableSegmentIsNotRepaired(t *testing.T) {
	t.Parallel()
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1})
	writeLongSeries(cluster)
	cluster.Compact()
	cluster.FailSegmentAccess(syscall.EACCES)
	if err := cluster.Services[0].Readings(t.Context(), makeRequest(t, `log`), discardReadings); err == nil {
		t.Fatal("Readings succeeded, expected the segment's error")
	}
	var err error
	if len(cluster.ListDamagedRanges(0)) == 0 {
		err = errors.New("the store records no damage, expected the unreadable segment's range")
	}
	knownissue.ExpectFailure(t, err)
}
