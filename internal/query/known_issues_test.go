package query_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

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
