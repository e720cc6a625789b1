package store

import (
	"fmt"
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// checkSegmentsAreBounded calls runRound 16 times. It returns an error if the compacted segments double after the first 4 calls.
func checkSegmentsAreBounded(t *testing.T, runRound func(replica *testReplica, round int64)) error {
	replica := openReplica(t, memfs.New(), SharedOptions{})
	var sizes []int64
	for round := range int64(16) {
		runRound(replica, round)
		requireNoError(t, replica.flushAll())
		requireNoError(t, replica.Compact(t.Context()))
		if count := countReadings(t, replica.Store); count != 0 {
			t.Fatalf("%d readings remain after round %d, expected none", count, round)
		}
		sizes = append(sizes, replica.Stats().SegmentBytes)
	}
	if sizes[15] > 2*sizes[3] {
		return fmt.Errorf("the segments have %v bytes without a reading, expected a bounded size", sizes)
	}
	return nil
}

func TestKnownIssueDefinitionsOfDeletedSeriesAccumulate(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, checkSegmentsAreBounded(t, func(replica *testReplica, round int64) {
		replica.applyNext(encodeNamedRows(row.BatchHeader{}, 1, listSourceNames(fmt.Sprint("round", round, "-"), 500)...))
		replica.deleteSeries(t, `{turbine!=""}`, row.AllTime)
	}))
}

func TestKnownIssueBatchIDsAccumulateUntilTheRollupsFloor(t *testing.T) {
	t.Parallel()
	checkBounded := func(expiresRollups bool) error {
		return checkSegmentsAreBounded(t, func(replica *testReplica, round int64) {
			for number := range int64(500) {
				key := makeBatchKey(uint64(round*500+number), round*segment.Day)
				replica.applyNext(encodeNamedRows(row.BatchHeader{HasID: true, Key: key}, key.MaxTimestamp, "t0"))
			}
			floors := Floors{Readings: (round + 1) * segment.Day, Rollups: math.MinInt64}
			if expiresRollups {
				floors.Rollups = floors.Readings
			}
			replica.applyNext(EncodeRetention(floors.Readings, floors.Rollups))
		})
	}
	requireNoError(t, checkBounded(true))
	knownissue.ExpectFailure(t, checkBounded(false))
}
