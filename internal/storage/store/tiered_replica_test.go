package store

import (
	"context"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/catalog"
	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/tiering"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore/objectstoretest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

const (
	tieredClusterID, tieredLocation = "cluster", "s3://bucket/history"
	tieredGrace                     = time.Hour
	tieredRowsPerDay                = 144
)

// tieredReplica is the sole replica and leader of a shard. Its copies share its object store and its clock.
type tieredReplica struct {
	*testReplica
	t       *testing.T
	disk    *memfs.FS
	objects *objectstoretest.Client
	now     *time.Time
	random  *rand.Rand
	term    topology.Term
	// diskID is that of this replica, and peerDiskIDs are those of members that need no object.
	diskID      uint64
	peerDiskIDs []uint64
	diskSeconds int64
	format      *topology.ClusterFormat
}

func newTieredReplica(t *testing.T) *tieredReplica {
	r := &tieredReplica{
		t: t, disk: memfs.New(), objects: &objectstoretest.Client{Bucket: new(objectstoretest.Bucket)},
		now: new(time.Unix(1e9, 0)), random: rand.New(rand.NewPCG(1, 2)), term: 1,
	}
	r.openStore()
	return r
}

func (r *tieredReplica) openStore() {
	r.testReplica = openReplica(r.t, r.disk, SharedOptions{
		ClusterID: tieredClusterID, Objects: r.objects, DiskID: r.diskID, DiskSeconds: r.diskSeconds, Format: r.format, Now: func() time.Time { return *r.now },
	})
	r.setLocation(tieredLocation)
}

// copyDisk returns a replica in the next term, on a copy of the present files. The same diskID stands for a restart, or a rollback of that disk.
func (r *tieredReplica) copyDisk(diskID uint64) *tieredReplica {
	copied := *r
	copied.disk, copied.diskID, copied.term = r.disk.Clone(), diskID, r.term+1
	copied.openStore()
	return &copied
}

func (r *tieredReplica) setLocation(location string) {
	r.objects.Bucket.Set(tiering.LocateMarker(location, tieredClusterID), []byte{1})
	r.shared.Tiering().SetSettings(tiering.Settings{Location: location, Grace: tieredGrace})
}

// runJobs performs all flushes, merges and jobs of tiering that are due after duration. Failed jobs show in the status.
func (r *tieredReplica) runJobs(duration time.Duration) {
	r.t.Helper()
	*r.now = r.now.Add(duration)
	for range 1000 {
		if r.applied > r.Durable().Index {
			requireNoError(r.t, r.flushAll())
		}
		command, hasWorked, _ := r.RunTiering(r.t.Context(), r.buildRequest(r.findWrittenIndex()))
		if command != nil {
			r.applyNext(command)
		}
		if r.NeedsMerge() || r.CanInstallStub() {
			hasWorked = r.Merge(r.t.Context()) == nil || hasWorked
		}
		if !hasWorked {
			return
		}
	}
	r.t.Fatal("the jobs do not end")
}

func (r *tieredReplica) buildRequest(forcedIndex topology.LogIndex) tiering.Request {
	return tiering.Request{
		Term: r.term, Random: [2]uint64{r.random.Uint64(), r.random.Uint64()}, ForcedIndex: forcedIndex,
		ListMemberStubs: func(context.Context) (tiering.Stubs, bool) {
			return tiering.Stubs{DurableIndex: math.MaxUint64, DiskIDs: r.peerDiskIDs, DiskSeconds: math.MaxInt64}, true
		},
	}
}

// findWrittenIndex returns the end of the last local segment with readings.
func (r *tieredReplica) findWrittenIndex() (index topology.LogIndex) {
	for _, stored := range r.versions.Current().Segments {
		if !stored.IsStub() && stored.ReadingCount > 0 {
			index = stored.Last.Index
		}
	}
	return index
}

// runPastGracePeriod lets the collector remove all that it may.
func (r *tieredReplica) runPastGracePeriod() {
	r.t.Helper()
	for range 3 {
		r.runJobs(tieredGrace + time.Second)
	}
}

// writeDays writes the sensors power and wind of each turbine, and moves them to an object, which it returns.
func (r *tieredReplica) writeDays(firstDay, endDay int64, turbines ...string) *segment.Listing {
	r.t.Helper()
	batch := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
	for _, turbine := range turbines {
		key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: turbine}})
		for timestamp := firstDay * segment.Day; timestamp < endDay*segment.Day; timestamp += segment.Day / tieredRowsPerDay {
			batch = row.AppendNamedRow(batch, key, timestamp,
				row.NamedField{Name: "power", Value: row.IntValue(r.random.Int64())}, row.NamedField{Name: "wind", Value: row.IntValue(1)})
		}
	}
	r.applyNext(batch)
	index := r.applied
	r.runJobs(0)
	current := r.versions.Current()
	stored := current.Segments[current.FindRankAfter(index-1)]
	if !stored.IsStub() {
		r.t.Fatalf("log index %d is in no object: %v", index, r.getStatusError())
	}
	return stored.Listing
}

func (r *tieredReplica) deleteRange(selector string, start, end int64) {
	r.t.Helper()
	command, err := EncodeDeletion([]string{selector}, row.TimeRange{Min: start, Max: end - 1})
	requireNoError(r.t, err)
	deletion := r.NewDeletion(command)
	requireNoError(r.t, deletion.Resolve(r.t.Context()))
	r.applyNext(deletion.Command())
	r.runJobs(time.Minute)
}

func (r *tieredReplica) getStatusError() error {
	status, _ := r.DescribeTiering(0)
	return status.Err
}

func (r *tieredReplica) hasObject(listing *segment.Listing) bool {
	return r.objects.Bucket.Get(listing.ObjectURL()) != nil
}

func (r *tieredReplica) countReadings(selector string) (count int, err error) {
	matchers, err := selectorParser.ParseMetricSelectors([]string{selector})
	requireNoError(r.t, err)
	snapshot := r.Snapshot()
	defer snapshot.Release()
	reader := snapshot.NewReader()
	reader.SetObjectAccess(ObjectAccess{Context: r.t.Context()})
	snapshot.Catalog().Select(matchers, func(selection catalog.Selection) bool {
		err = reader.Read(selection, row.AllTime, func(_ row.FieldIndex, timestamps []int64, _ *codec.Column) error {
			count += len(timestamps)
			return nil
		})
		return err == nil
	})
	return count, err
}

func (r *tieredReplica) requireReadingCount(selector string, expected int) {
	r.t.Helper()
	if count, err := r.countReadings(selector); count != expected || err != nil {
		r.t.Fatalf("%s has %d readings and the error %v, expected %d; the status has %v", selector, count, err, expected, r.getStatusError())
	}
}
