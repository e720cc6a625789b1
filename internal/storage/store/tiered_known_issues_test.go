package store

import (
	"context"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore/objectstoretest"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// countFetchedBytes returns the bytes that query reads from objects on a copy of the replica, whose caches are empty.
func (r *tieredReplica) countFetchedBytes(query func(*tieredReplica)) int64 {
	copied := r.copyDisk(r.diskID)
	var fetchedBytes atomic.Int64
	r.objects.Hook = func(_ context.Context, operation objectstoretest.Operation, _ string, data []byte) error {
		if operation == objectstoretest.OperationRead {
			fetchedBytes.Add(int64(len(data)))
		}
		return nil
	}
	query(copied)
	return fetchedBytes.Load()
}

// The source has 6 rows per hour.
func TestKnownIssueHourlyAggregatesOfASparseSourceReadObjects(t *testing.T) {
	t.Parallel()
	checkIsLocal := func(step int64) error {
		r := newTieredReplica(t)
		r.writeDays(0, 60, "t0")
		fetchedBytes := r.countFetchedBytes(func(r *tieredReplica) {
			snapshot := r.Snapshot()
			defer snapshot.Release()
			reader := snapshot.NewReader()
			reader.SetObjectAccess(ObjectAccess{Context: t.Context()})
			ignoreSummary := func(row.FieldIndex, int64, *rollup.Summary) error { return nil }
			requireNoError(t, reader.Summarize(selectAllFields(r.Catalog(), 0), selectDays(0, 60), step, ignoreSummary))
		})
		if fetchedBytes > 0 {
			return fmt.Errorf("the step %v has fetched %d bytes, expected 0", time.Duration(step), fetchedBytes)
		}
		return nil
	}
	requireNoError(t, checkIsLocal(segment.Day))
	knownissue.ExpectFailure(t, checkIsLocal(int64(time.Hour)))
}

// wind is constant, so nearly all bytes of the object are those of power.
func TestKnownIssueQueryOfOneSensorFetchesItsWholeTurbine(t *testing.T) {
	t.Parallel()
	const dayCount = 400
	r := newTieredReplica(t)
	objectBytes := int64(len(r.objects.Bucket.Get(r.writeDays(0, dayCount, "t0").ObjectURL())))
	fetchedBytes := r.countFetchedBytes(func(r *tieredReplica) { r.requireReadingCount("wind", dayCount*tieredRowsPerDay) })
	var result error
	if fetchedBytes > objectBytes/2 {
		result = fmt.Errorf("the query has fetched %d of %d bytes, expected at most half", fetchedBytes, objectBytes)
	}
	knownissue.ExpectFailure(t, result)
}

func TestKnownIssueFinalRollupsAreNotTiered(t *testing.T) {
	t.Parallel()
	r := newTieredReplica(t)
	r.writeDays(0, 10, "t0")
	r.applyNext(EncodeRetention(10*segment.Day, math.MinInt64))
	r.runPastGracePeriod()
	r.requireReadingCount("power", 0)
	var result error
	if finals := r.versions.Current().Rollups.Finals; len(finals) > 0 {
		if _, err := r.disk.Open(finals[0].Path()); err == nil {
			result = fmt.Errorf("%s is on the local disk, expected it in the object store", finals[0].Path())
		}
	}
	knownissue.ExpectFailure(t, result)
}

// The examination of the selector needs the object. The leader holds a batch while HasRowsUnderExamination, and then answers 503.
func TestKnownIssueUnreadableObjectHoldsBatchesOfANewSelector(t *testing.T) {
	t.Parallel()
	checkIsAccepted := func(objectError error) error {
		r := newTieredReplica(t)
		r.writeDays(20, 21, "t0")
		r = r.copyDisk(r.diskID) // Its caches are empty.
		f := keepFixture{r.testReplica, t}
		f.applyCommand(EncodeRetention(10*segment.Day, math.MinInt64))
		f.applyCommand(EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{"power"}}))
		r.objects.Hook = func(context.Context, objectstoretest.Operation, string, []byte) error { return objectError }
		if command := f.examineKeptSeries(); command != nil {
			f.applyCommand(command)
		}
		rows := row.AppendNamedRow(nil, makeSourceKey("t0"), 6*segment.Day, row.NamedField{Name: "power", Value: row.IntValue(1)})
		if f.AwaitsKeepExamination() && f.HasRowsUnderExamination(rows) {
			return fmt.Errorf("a row below the floor awaits the examination, expected a decision despite objectError: %w", objectError)
		}
		return nil
	}
	requireNoError(t, checkIsAccepted(nil))
	knownissue.ExpectFailure(t, checkIsAccepted(io.ErrNoProgress))
}
