package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/tiering"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// setTimeBounds gives the bounds of the true time as offsets from the replica's clock.
func (r *tieredReplica) setTimeBounds(earliest, latest time.Duration, isKnown bool) {
	r.shared.Tiering().GetTimeBounds = func() (time.Time, time.Time, bool) { return r.now.Add(earliest), r.now.Add(latest), isKnown }
}

func TestWrongClockShortensNoGracePeriod(t *testing.T) {
	t.Parallel()
	const skew = 10 * tieredGrace
	for name, test := range map[string]struct {
		uploadLatest, collectionEarliest time.Duration
		isKnown                          bool
	}{
		"collector is ahead": {0, -skew, true},
		"uploader is behind": {skew, 0, true},
		"unknown time":       {0, 0, false},
	} {
		r := newTieredReplica(t)
		r.setTimeBounds(0, test.uploadLatest, true)
		replaced := r.writeDays(0, 1, "t1")
		r.deleteRange("power", 0, segment.Day)
		r.setTimeBounds(test.collectionEarliest, 0, test.isKnown)
		r.runJobs(skew)
		if !r.hasObject(replaced) {
			t.Errorf("%s: the object was removed within its grace period", name)
		}
		r.setTimeBounds(0, 0, true)
		r.runPastGracePeriod()
		if r.hasObject(replaced) {
			t.Errorf("%s: the object remains after its grace period", name)
		}
	}
}

func TestFailedJobIsRepeatedAfterTheClockStepsBackward(t *testing.T) {
	t.Parallel()
	r := newTieredReplica(t)
	r.shared.Tiering().SetSettings(tiering.Settings{Location: "s3://other/history", Grace: tieredGrace}) // It has no marker.
	r.runJobs(24 * time.Hour)
	if r.getStatusError() == nil {
		t.Fatal("no job has failed")
	}
	r.setLocation(tieredLocation)
	r.runJobs(-24 * time.Hour)
	if err := r.getStatusError(); err != nil {
		t.Errorf("the failure remains: %v", err)
	}
}

const year = 365 * 24 * time.Hour

func (r *tieredReplica) flushReading(timestamp int64) {
	r.t.Helper()
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	r.applyNext(row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), key, timestamp, row.NamedField{Name: "power", Value: row.IntValue(1)}))
	requireNoError(r.t, r.flushAll())
}

// tryUpload reports whether the replica uploads an object after duration, without a forced index.
func (r *tieredReplica) tryUpload(duration time.Duration) bool {
	r.t.Helper()
	*r.now = r.now.Add(duration)
	for range 5 {
		command, _, err := r.RunTiering(r.t.Context(), r.buildRequest(0))
		requireNoError(r.t, err)
		if command != nil {
			return true
		}
	}
	return false
}

func TestSegmentWithAFutureFlushTimeIsUploadedWithItsSuccessor(t *testing.T) {
	t.Parallel()
	const after = 30 * 24 * time.Hour
	r := newTieredReplica(t)
	r.shared.Tiering().SetSettings(tiering.Settings{Location: tieredLocation, After: after, Grace: tieredGrace})
	r.flushReading(1)
	if r.tryUpload(-year) {
		t.Fatal("a backward step of the clock has caused an upload")
	}
	r.flushReading(2)
	if r.tryUpload(after - time.Second) {
		t.Fatal("an object was uploaded before the second segment was due")
	}
	if !r.tryUpload(25 * time.Hour) {
		t.Error("no object was uploaded after the second segment was due")
	}
}

func TestGracePeriodStartsWhenAFutureUploadTimeIsDetected(t *testing.T) {
	t.Parallel()
	r := newTieredReplica(t)
	r.setTimeBounds(0, year, true)
	replaced := r.writeDays(0, 1, "t1")
	r.deleteRange("power", 0, segment.Day)
	r.setTimeBounds(0, 0, true)
	r.runJobs(tieredGrace)
	r.runJobs(tieredGrace)
	if !r.hasObject(replaced) {
		t.Fatal("the object was removed within its grace period")
	}
	r.runJobs(tieredGrace)
	if r.hasObject(replaced) {
		t.Error("the object remains after its grace period")
	}
}

func TestTemporaryBackwardStepShortensNoGracePeriod(t *testing.T) {
	t.Parallel()
	r := newTieredReplica(t)
	replaced := r.writeDays(0, 1, "t1")
	r.deleteRange("power", 0, segment.Day)
	r.runJobs(-year)
	r.runJobs(year)
	if !r.hasObject(replaced) {
		t.Error("the object was removed within its grace period")
	}
}

func TestFutureUploadTimeDoesNotProveOwnershipOfAList(t *testing.T) {
	t.Parallel()
	r := newTieredReplica(t)
	r.format = new(topology.ClusterFormat)
	r.format.Raise(topology.Format6)
	r = r.copyDisk(1)
	r.setTimeBounds(0, year, true)
	replaced := r.writeDays(0, 1, "t1")
	r.setTimeBounds(0, 0, true)
	r.runPastGracePeriod()
	r.format, r.diskSeconds = nil, r.now.Unix()
	r = r.copyDisk(2)
	r.deleteRange("power", 0, segment.Day)
	r.runPastGracePeriod()
	if !r.hasObject(replaced) {
		t.Error("the copy has removed the original's object")
	}
}

// The name of a list has only its expiry, so a wrong clock cannot be told from a long grace period.
func TestKnownIssueListWithAFutureExpiryKeepsObjects(t *testing.T) {
	t.Parallel()
	r := newTieredReplica(t)
	r.setTimeBounds(0, year, true)
	replaced := r.writeDays(0, 1, "t1")
	r.runJobs(tieredGrace)
	r = r.copyDisk(r.diskID)
	r.deleteRange("power", 0, segment.Day)
	r.runPastGracePeriod()
	var err error
	if r.hasObject(replaced) {
		err = fmt.Errorf("the replaced object %s remains", replaced.URL)
	}
	knownissue.ExpectFailure(t, err)
}
