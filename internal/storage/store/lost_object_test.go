package store

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func (r *tieredReplica) requireStatusError(expected string) {
	r.t.Helper()
	if err := r.getStatusError(); err == nil || !strings.Contains(err.Error(), expected) {
		r.t.Fatalf("the status has the error %v, expected one with %q", err, expected)
	}
}

func TestLostObjectIsReplacedAfterSeveralDeletions(t *testing.T) {
	t.Parallel()
	r := newTieredReplica(t)
	lost := r.writeDays(0, 1, "t1")
	r = r.copyDisk(r.diskID) // Nothing is cached.
	r.objects.Bucket.Set(lost.ObjectURL(), nil)
	r.runJobs(time.Hour)
	r.writeDays(2, 3, "t1")
	const end = segment.Day - segment.TenMinutes + 1
	r.deleteRange("power", 0, end)
	r.deleteRange("wind", 0, segment.Hour)
	r.deleteRange("wind", segment.Hour+1, end)
	r.requireStatusError("log range [1, 1], and its time range is --start 1970-01-01T00:00:00Z --end 1970-01-01T23:50:00.000000001Z")
	r.deleteRange("wind", segment.Hour, segment.Hour+1)
	requireNoError(t, r.getStatusError())
	r.requireReadingCount(`{turbine="t1"}`, 2*tieredRowsPerDay)
}

// No deletion overlaps such an object.
func TestLostObjectWithoutReadingsIsReplaced(t *testing.T) {
	t.Parallel()
	r := newTieredReplica(t)
	r.writeDays(0, 1, "t1")
	r.deleteRange(`{turbine="t1"}`, 0, segment.Day)
	lost := r.versions.Current().Segments[0].Listing
	r.objects.Bucket.Set(lost.ObjectURL(), nil)
	r.runJobs(time.Hour)
	r.runJobs(time.Minute)
	requireNoError(t, r.getStatusError())
	if !r.hasObject(r.versions.Current().Segments[0].Listing) {
		t.Error("the first stub has no object")
	}
}

func TestDamagedSegmentIsRewrittenAfterOneDeletionPerSensor(t *testing.T) {
	t.Parallel()
	fileSystem := memfs.New()
	r := &tieredReplica{testReplica: openReplica(t, fileSystem, SharedOptions{}), t: t}
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	for _, start := range []int64{0, segment.Day} {
		batch := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
		for offset := range int64(4000) {
			value := row.IntValue(offset * offset * offset * 0x9e3779b97f4a7c1)
			batch = row.AppendNamedRow(batch, key, start+offset, row.NamedField{Name: "power", Value: value}, row.NamedField{Name: "wind", Value: value})
		}
		r.applyNext(batch)
		requireNoError(t, r.flushAll())
	}
	requireNoError(t, errors.Join(fileSystem.FlipBits(r.versions.Current().Segments[0].Path(), 0, 1), r.VerifyFiles(t.Context())))
	for _, sensor := range []string{"power", "wind"} {
		command, err := EncodeDeletion([]string{sensor}, segment.Before(segment.Hour))
		requireNoError(t, err)
		deletion := r.NewDeletion(command)
		requireNoError(t, deletion.Resolve(t.Context()))
		r.applyNext(deletion.Command())
	}
	requireNoError(t, errors.Join(r.flushAll(), r.Compact(t.Context())))
	r.requireReadingCount(`{turbine="t1"}`, 2*4000)
}
