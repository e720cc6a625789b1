package store

import (
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/tiering"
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

func TestSegmentFromAFutureClockIsUploaded(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	r := newTieredReplica(t)
	r.runJobs(year)
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	r.applyNext(row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), key, 1, row.NamedField{Name: "power", Value: row.IntValue(1)}))
	requireNoError(t, r.flushAll())
	*r.now = r.now.Add(-year)
	for range 5 {
		command, _, err := r.RunTiering(t.Context(), r.buildRequest(0))
		requireNoError(t, err)
		if command != nil {
			return
		}
	}
	t.Error("no object was uploaded")
}
