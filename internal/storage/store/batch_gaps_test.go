package store

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// batchDamageTest is a replica whose segments consist almost only of batch records, several per tick.
type batchDamageTest struct {
	*testReplica
	t          *testing.T
	fileSystem *memfs.FS
	membership consensus.Membership
	keys       []row.BatchKey
}

func newBatchDamageTest(t *testing.T, options SharedOptions, voters ...topology.ReplicaID) *batchDamageTest {
	fileSystem := memfs.New()
	test := &batchDamageTest{testReplica: openReplica(t, fileSystem, options), t: t, fileSystem: fileSystem, membership: consensus.Membership{Voters: voters}}
	test.writeSegment(0)
	return test
}

// writeSegment covers the same ticks in each call.
func (b *batchDamageTest) writeSegment(seed uint64) {
	const batchCount, interval = 4000, 100 * time.Millisecond
	random := rand.New(rand.NewPCG(seed, 1))
	for index := range int64(batchCount) {
		key := row.BatchKey{ID: random.Uint64(), Content: random.Uint64(), MaxTimestamp: index * int64(interval)}
		b.applyNext(encodeNamedRows(row.BatchHeader{HasID: true, Key: key}, key.MaxTimestamp, "t1"))
		b.keys = append(b.keys, key)
	}
	b.flushMemtable()
}

func (b *batchDamageTest) flushMemtable() {
	b.Seal(Position{Index: b.applied, Term: 1, Membership: b.membership.Marshal()})
	requireNoError(b.t, b.Flush())
}

// damageAndMerge flips a bit at the given percentage of a segment, and returns the error of a digest after the background work.
func (b *batchDamageTest) damageAndMerge(rank int, percentage int64) error {
	stored := b.versions.Current().Segments[rank]
	requireNoError(b.t, b.fileSystem.FlipBits(stored.Path(), (stored.Size-1)*percentage/100, 1))
	requireNoError(b.t, errors.Join(b.VerifyFiles(b.t.Context()), b.Scrub(1), b.mergeAll()))
	snapshot := b.Snapshot()
	defer snapshot.Release()
	_, err := snapshot.Digest(b.t.Context())
	return err
}

// requireNoBatchAbsent requires that no applied batch looks new after a restart, and that only 1 to maxLostCount lookups fail.
func (b *batchDamageTest) requireNoBatchAbsent(maxLostCount int) {
	b.t.Helper()
	b.Close()
	b.testReplica = openReplica(b.t, b.fileSystem, b.options)
	lostCount := 0
	for _, key := range b.keys {
		state, err := b.Batches().Find(key, 0), error(nil)
		if state == dedup.NeedsDisk {
			state, _, err = b.Batches().FindOnDisk(key)
		}
		if errors.Is(err, segment.ErrBatchesLost) {
			lostCount++
		} else if err != nil || state != dedup.Applied {
			b.t.Fatalf("the batch %+v has state %d with error %v, expected Applied or ErrBatchesLost", key, state, err)
		}
	}
	if lostCount == 0 || lostCount > maxLostCount {
		b.t.Fatalf("%d of %d lookups have failed, expected 1 to %d", lostCount, len(b.keys), maxLostCount)
	}
}

func TestSoleReplicaRewritesDamagedBatchRecordsAndAppliesNoRetry(t *testing.T) {
	t.Parallel()
	const maxLostCount = 2*512 + 2*11 // A page touches two chunks, and their neighbors share two ticks with them.
	for percentage := int64(10); percentage < 95; percentage += 12 {
		test := newBatchDamageTest(t, SharedOptions{}, 1)
		requireNoError(t, test.damageAndMerge(0, percentage))
		test.requireNoBatchAbsent(maxLostCount)

		// The second segment's gap may overlap the first, and each covers records of the other segment.
		test.writeSegment(1)
		requireNoError(t, errors.Join(test.damageAndMerge(1, 40), test.Compact(t.Context())))
		if segmentCount := len(test.versions.Current().Segments); segmentCount != 1 {
			t.Fatalf("%d segments remain, expected 1", segmentCount)
		}
		test.requireNoBatchAbsent(4 * maxLostCount)
	}
}

func TestDamagedBatchRecordsAwaitAPeerOrFormat7(t *testing.T) {
	t.Parallel()
	var format6 topology.ClusterFormat
	format6.Raise(topology.Format6)
	for name, test := range map[string]*batchDamageTest{
		"three voters": newBatchDamageTest(t, SharedOptions{}, 1, 2, 3), "format 6": newBatchDamageTest(t, SharedOptions{Format: &format6}, 1),
	} {
		test.deleteSeries(t, "power", row.AllTime)
		test.flushMemtable()
		if err := test.damageAndMerge(0, 50); !errors.Is(err, ErrCorruption) {
			t.Errorf("%s: the digest has the error %v, expected ErrCorruption", name, err)
		}
	}
}

// The batches are from a clock that is ahead, so the node's time reaches their gap only later.
func TestKnownIssueGapInTheFutureRefusesLiveBatches(t *testing.T) {
	t.Parallel()
	test := newBatchDamageTest(t, SharedOptions{Now: func() time.Time { return time.Unix(0, 0) }}, 1)
	requireNoError(t, test.damageAndMerge(0, 50))
	var err error
	for index := 0; index < len(test.keys) && err == nil; index++ {
		_, _, err = test.Batches().FindOnDisk(row.BatchKey{ID: 1, Content: 1, MaxTimestamp: test.keys[index].MaxTimestamp})
	}
	knownissue.ExpectFailure(t, err)
}

// The last page has the definitions and the directory of sources.
func TestKnownIssueSoleReplicaRewritesDamagedDefinitions(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, newBatchDamageTest(t, SharedOptions{}, 1).damageAndMerge(0, 100))
}
