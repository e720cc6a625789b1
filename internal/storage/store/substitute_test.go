package store

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore/objectstoretest"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// forcedRecoveryTerms is the distance between the terms of two epochs.
const forcedRecoveryTerms topology.Term = 1 << 40

// rollBack returns the state from before change, after change has caused the removal of an object with two days of t1 and t2.
func rollBack(t *testing.T, isForced bool, change func(*tieredReplica)) *tieredReplica {
	r := newTieredReplica(t)
	lost := r.writeDays(0, 2, "t1", "t2")
	old := r.copyDisk(r.diskID)
	change(r)
	r.runPastGracePeriod()
	if r.hasObject(lost) {
		t.Fatal("the replaced object remains")
	}
	if isForced {
		old.term += forcedRecoveryTerms
	}
	old.runJobs(time.Minute)
	return old
}

func (r *tieredReplica) requireLostReadings(selector string) {
	r.t.Helper()
	if count, err := r.countReadings(selector); !errors.Is(err, segment.ErrObjectLost) {
		r.t.Fatalf("%s has %d readings and the error %v, expected a lost object", selector, count, err)
	}
}

// mergeObjects writes days until the first object has merged with later ones.
func (r *tieredReplica) mergeObjects() {
	first := r.versions.Current().Segments[0]
	for day := int64(10); r.versions.Current().Segments[0] == first; day++ {
		r.writeDays(day, day+1, "t1", "t3")
	}
}

func TestOldDiskDoesNotApplyADeletionOfAnotherHistory(t *testing.T) {
	t.Parallel()
	for _, isForced := range []bool{false, true} {
		t.Run(fmt.Sprint("forced=", isForced), func(t *testing.T) {
			r := rollBack(t, isForced, func(r *tieredReplica) {
				r.deleteRange(`power{turbine="t2"}`, segment.Hour, 2*segment.Hour)
				r.mergeObjects()
			})
			r.requireReadingCount(`{turbine="t1"}`, 4*tieredRowsPerDay)
			r.requireReadingCount("wind", 4*tieredRowsPerDay)
			r.requireLostReadings(`power{turbine="t2"}`)
			r.requireStatusError(`sensorlog delete '{__name__=~"power",_bucket="",turbine="t2"}' --start 1970-01-01T01:00:00Z --end 1970-01-01T02:00:00Z`)

			r.deleteRange(`power{turbine="t2"}`, segment.Hour, 2*segment.Hour)
			r.runPastGracePeriod()
			requireNoError(t, r.getStatusError())
			r.requireReadingCount("power", 4*tieredRowsPerDay-6)
			if files := r.disk.ListFiles(testDirectory); len(files) > len(r.versions.Current().Files)+2 {
				t.Errorf("the disk has %v, expected the %d current files and two manifests", files, len(r.versions.Current().Files))
			}
		})
	}
}

func TestRolledBackDiskRebuildsAnUnchangedObject(t *testing.T) {
	t.Parallel()
	r := rollBack(t, false, (*tieredReplica).mergeObjects)
	requireNoError(t, r.getStatusError())
	r.requireReadingCount("power", 4*tieredRowsPerDay)
}

// addLateReadings overwrites the second day of t1, and adds the third.
func addLateReadings(r *tieredReplica) {
	r.writeDays(1, 3, "t1")
	r.mergeObjects()
}

func TestRolledBackDiskDoesNotReadWritesOfAnotherHistory(t *testing.T) {
	t.Parallel()
	r := rollBack(t, false, addLateReadings)
	r.requireLostReadings(`{turbine="t1"}`)
	r.requireStatusError("force a recovery")
}

func TestOnlyARebuildWithWritesOfAnotherHistoryCountsAsAChange(t *testing.T) {
	t.Parallel()
	for expectsChange, change := range map[bool]func(*tieredReplica){false: (*tieredReplica).mergeObjects, true: addLateReadings} {
		r := rollBack(t, true, change)
		requireNoError(t, r.getStatusError())
		snapshot := r.Snapshot()
		if index, isPending := snapshot.FindLastRebuild(r.applied); (index > 0) != expectsChange || isPending {
			t.Errorf("the last rebuild has the index %d and isPending = %v, expected a finished change: %v", index, isPending, expectsChange)
		}
		snapshot.Release()
	}
}

// The readings are too sparse for stored rollups by hour, so their final rollups need the lost object.
func TestOldDiskReadsWhatHasNotExpiredInAnotherHistory(t *testing.T) {
	t.Parallel()
	expireFirstDay := func(r *tieredReplica) {
		r.applyNext(EncodeRetention(segment.Day, segment.NoFloors.Rollups))
		r.runJobs(time.Minute)
	}
	deleteFirstDay := func(r *tieredReplica) { r.deleteRange(`{turbine=~"t.*"}`, 0, segment.Day) }
	for _, remedies := range [][]func(*tieredReplica){{deleteFirstDay}, {expireFirstDay, deleteFirstDay}} {
		r := rollBack(t, true, expireFirstDay)
		r.requireLostReadings("power")
		for _, applyRemedy := range remedies {
			r.requireStatusError("--start 1970-01-01T00:00:00Z --end 1970-01-02T00:00:00Z")
			applyRemedy(r)
			r.requireReadingCount("power", 2*tieredRowsPerDay)
		}
		requireNoError(t, r.getStatusError())
	}
}

// Both histories let the first day expire, and the old disk keeps the series of wind.
func TestOldDiskRebuildsOnlyFromAnObjectWithItsKeptSeries(t *testing.T) {
	t.Parallel()
	keepWind := EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{"wind"}})
	expireReadings := EncodeRetention(segment.Day, segment.NoFloors.Rollups)
	for name, test := range map[string]struct {
		otherCommands [][]byte
		isSpared      bool
	}{
		"same settings":        {[][]byte{keepWind, expireReadings}, true},
		"no selector":          {[][]byte{expireReadings}, false},
		"later selector":       {[][]byte{expireReadings, keepWind}, false},
		"higher rollups floor": {[][]byte{keepWind, EncodeRetention(segment.Day, segment.Day)}, false},
	} {
		t.Run(name, func(t *testing.T) {
			applyCommands := func(r *tieredReplica, commands ...[]byte) {
				for _, command := range commands {
					r.applyNext(command)
					r.runJobs(time.Minute)
				}
			}
			r := newTieredReplica(t)
			lost := r.writeDays(0, 2, "t1")
			object, beforeExpiry := r.objects.Bucket.Get(lost.ObjectURL()), r.copyDisk(r.diskID)
			applyCommands(r, test.otherCommands...)
			r.runPastGracePeriod()

			// The final rollups are computed before the loss, so that only the kept series can be a conflict.
			r = beforeExpiry
			r.objects.Bucket.Set(lost.ObjectURL(), object)
			r.objects.Hook = func(_ context.Context, operation objectstoretest.Operation, _ string, _ []byte) error {
				if operation == objectstoretest.OperationPut {
					return errors.New("the store is read-only")
				}
				return nil
			}
			applyCommands(r, keepWind, expireReadings)
			r.objects.Hook = nil
			r.objects.Bucket.Set(lost.ObjectURL(), nil)
			r = r.copyDisk(r.diskID)
			r.runPastGracePeriod()
			if !test.isSpared {
				r.requireLostReadings("wind")
				r.requireStatusError("lacks readings of kept series")
				r.objects.Bucket.Set(lost.ObjectURL(), object)
				r.runPastGracePeriod()
			}
			requireNoError(t, r.getStatusError())
			r.requireReadingCount("wind", 2*tieredRowsPerDay)
		})
	}
}

// The lost object has merged with one that overwrote some of its readings, so their earlier values exist nowhere.
func TestKnownIssueForcedRecoveryKeepsCorrectionsOfAbandonedReplicas(t *testing.T) {
	t.Parallel()
	var expected Digest
	r := rollBack(t, true, func(r *tieredReplica) {
		expected = r.computeDigest()
		addLateReadings(r)
	})
	r.requireReadingCount("power", 4*tieredRowsPerDay)
	var err error
	if actual := r.computeDigest(); actual != expected {
		err = fmt.Errorf("the survivor has the digest %+v, expected %+v", actual, expected)
	}
	knownissue.ExpectFailure(t, err)
}

func (r *tieredReplica) computeDigest() Digest {
	snapshot := r.Snapshot()
	defer snapshot.Release()
	digest, err := snapshot.Digest(r.t.Context())
	requireNoError(r.t, err)
	return digest
}
