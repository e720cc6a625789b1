package store

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store/dedup"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func makeFuzzStore(t testing.TB) (*testReplica, *memfs.FS) {
	workload := newWorkload(rand.New(rand.NewPCG(1, 1)))
	workload.sourceCount, workload.fieldCount = 2, 4
	workload.entries = append(workload.entries, workload.makeBatch(), workload.makeBatch())
	fileSystem := memfs.New()
	replica := openReplica(t, fileSystem, makeSmallOptions())
	for index := range workload.entries {
		replica.applyThrough(workload.entries, index+1)
		requireNoError(t, replica.flushAll())
	}
	return replica, fileSystem
}

// FuzzManifest opens a store with any manifest that passes its checksum.
func FuzzManifest(f *testing.F) {
	replica, original := makeFuzzStore(f)
	encoded := manifest.Encode(nil, replica.versions.Current().Segments)
	f.Add(encoded[:len(encoded)-4])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		fileSystem := original.Clone()
		requireNoError(t, vfs.WriteFileAtomically(fileSystem, replica.directory.LocateManifest(), manifest.AppendChecksum(encoded)))
		store, _, err := Open(fileSystem, testDirectory, NewShared(makeSmallOptions()))
		if err != nil {
			return
		}
		snapshot := store.Snapshot()
		defer snapshot.Release()
		if _, err := snapshot.Digest(t.Context()); err != nil && len(store.DamagedRanges()) == 0 {
			t.Fatalf("a read failed with %v, but no segment is marked as damaged", err)
		}
	})
}

func FuzzDescriptor(f *testing.F) {
	f.Add(Descriptor{First: 3, Last: makePosition(9), Files: []FileInfo{{Size: 77}}}.Encode(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected, err := DecodeDescriptor(encoded)
		if err != nil {
			return
		}
		if actual, err := DecodeDescriptor(expected.Encode(nil)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the round trip gave %+v and %v, expected %+v", actual, err, expected)
		}
	})
}

// FuzzCommand applies any bytes as a command. Flushing and merging must not change the readings.
func FuzzCommand(f *testing.F) {
	deletion, err := EncodeDeletion([]string{`f1{turbine=~"t.*"}`}, row.AllTime)
	requireNoError(f, err)
	f.Add(deletion)
	f.Add(EncodeRetention(1e18, math.MinInt64))
	f.Add(newWorkload(rand.New(rand.NewPCG(2, 2))).makeBatch().command)
	f.Add(row.AppendRow(row.AppendBatchHeader(nil, row.BatchHeader{}), 0, 5, row.Field{Index: 2}, row.Field{Value: row.StringValue([]byte("a"))}))
	_, original := makeFuzzStore(f)
	f.Fuzz(func(t *testing.T, command []byte) {
		replica := openReplica(t, original.Clone(), makeSmallOptions())
		replica.applied++
		replica.Apply(replica.applied, command)
		before := replica.Snapshot()
		defer before.Release()
		requireNoError(t, replica.flushAll())
		requireNoError(t, replica.Compact(t.Context()))
		after := replica.Snapshot()
		defer after.Release()
		for source := range replica.Catalog().Sources() {
			requireNoError(t, queryLatest(before.NewReader(), selectAllFields(replica.Catalog(), source)))
		}
		expected, err := before.Digest(t.Context())
		requireNoError(t, err)
		if actual, err := after.Digest(t.Context()); err != nil || actual != expected {
			t.Fatalf("digest is %v with error %v after merging, expected %v", actual, err, expected)
		}
	})
}

// Every truncation and every flipped byte of a batch either is skipped whole or is well-formed.
func TestMalformedBatchHasNoEffect(t *testing.T) {
	t.Parallel()
	_, original := makeFuzzStore(t)
	fields := []row.Field{{Index: 0, Value: row.FloatValue(1.5)}, {Index: 2, Value: row.StringValue([]byte("ok"))}, {Index: 3, Value: row.BoolValue(true)}}
	valid := row.AppendRow(row.AppendBatchHeader(nil, row.BatchHeader{HasID: true, HasNamedRows: true}), 0, 5, fields...)
	valid = row.AppendNamedRow(valid, row.AppendLabel(nil, "turbine", "new"), 6, row.NamedField{Name: "power", Value: row.IntValue(7)})
	skippedCount := 0
	for offset := row.BatchHeaderBytes; offset < len(valid); offset++ {
		flipped := slices.Clone(valid)
		flipped[offset] ^= 0xe7
		for _, command := range [][]byte{flipped, valid[:offset:offset]} {
			replica := openReplica(t, original.Clone(), makeSmallOptions())
			computeDigest := func() Digest {
				snapshot := replica.Snapshot()
				defer snapshot.Release()
				digest, err := snapshot.Digest(t.Context())
				requireNoError(t, err)
				return digest
			}
			initial := computeDigest()
			replica.applied++
			replica.Apply(replica.applied, command)
			applied := computeDigest()
			if _, err := row.Validate(command[row.BatchHeaderBytes:]); err != nil && replica.shared.Counters().MalformedBatches == 1 {
				skippedCount++
				if state := replica.Batches().Find(row.BatchKey{}, 0); applied != initial || state == dedup.Applied {
					t.Fatalf("offset %d: a skipped batch changed the digest from %v to %v, or left its ID (%v)", offset, initial, applied, state)
				}
			}
			requireNoError(t, replica.flushAll())
			if flushed := computeDigest(); flushed != applied {
				t.Fatalf("offset %d: digest is %v after the flush, expected %v", offset, flushed, applied)
			}
		}
	}
	if expected := len(valid) - row.BatchHeaderBytes; skippedCount < expected {
		t.Fatalf("%d batches were skipped, expected at least %d", skippedCount, expected)
	}
}
