package store

import (
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/codec"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// BenchmarkDenseMergeDesigns compares a dense merge of `fleet` with its alternative for a follower: installing the leader's
// result, and checking that it has the readings of the follower's own segments. The transfer is a copy without a socket.
// decode-ns is one pass over the result without a hash, and so a lower bound on any check of the content.
func BenchmarkDenseMergeDesigns(b *testing.B) {
	const inputCount, memtablesPerInput = 4, 16
	var mergeTime, installTime, inputDigestTime, outputDigestTime, decodeTime time.Duration
	var readingCount, shippedBytes float64
	for b.Loop() {
		var replicas [2]*testReplica
		for index := range replicas {
			opened, _, err := Open(vfs.OS, b.TempDir(), NewShared(SharedOptions{Now: func() time.Time { return testStartTime }}))
			requireNoError(b, err)
			replicas[index] = &testReplica{Store: opened}
		}
		mergeFrom := func(replica *testReplica, firstRank int, effort codec.Effort) {
			snapshot := replica.pinDurable()
			defer snapshot.Release()
			requireNoError(b, replica.maintenance.runner.Run(b.Context(), snapshot.state.Version, snapshot.state.Version.Segments[firstRank:], effort))
		}
		loader := newShardLoader(b, makeShardConfig("fleet"))
		for number := range inputCount * memtablesPerInput {
			commands := loader.generateCommands(*sealBytes)
			for _, replica := range replicas {
				for _, command := range commands {
					replica.applied++
					replica.Apply(replica.applied, command)
				}
				replica.Seal(makePosition(replica.applied))
				requireNoError(b, replica.Flush())
				if (number+1)%memtablesPerInput == 0 {
					mergeFrom(replica, number/memtablesPerInput, codec.Fast)
				}
			}
		}
		leader, follower := replicas[0], replicas[1]
		readFollower := func(total *time.Duration, read func(*Snapshot) error) {
			snapshot := follower.Snapshot()
			defer snapshot.Release()
			measureTime(total, func() { requireNoError(b, read(snapshot)) })
		}
		var expected, actual Digest
		measureTime(&mergeTime, func() { mergeFrom(leader, 0, codec.Compact) })
		readFollower(&inputDigestTime, func(snapshot *Snapshot) (err error) { expected, err = snapshot.Digest(b.Context()); return err })
		measureTime(&installTime, func() { shipFirstSegment(b, leader, follower) })
		readFollower(&outputDigestTime, func(snapshot *Snapshot) (err error) { actual, err = snapshot.Digest(b.Context()); return err })
		readFollower(&decodeTime, decodeAllReadings)
		if segmentCount := len(follower.versions.Current().Segments); actual != expected || segmentCount != 1 {
			b.Fatalf("the follower has %d segments with the digest %v, expected one with %v", segmentCount, actual, expected)
		}
		readingCount += float64(actual.ReadingCount)
		shippedBytes += float64(follower.Stats().SegmentBytes)
		leader.Close()
		follower.Close()
	}
	for unit, total := range map[string]time.Duration{
		"merge-ns": mergeTime, "install-ns": installTime, "input-digest-ns": inputDigestTime, "output-digest-ns": outputDigestTime, "decode-ns": decodeTime,
	} {
		b.ReportMetric(float64(total)/readingCount, unit)
	}
	b.ReportMetric(shippedBytes/readingCount, "shipped-B")
}

// shipFirstSegment is installFrom in pieces, as between nodes.
func shipFirstSegment(b *testing.B, leader, follower *testReplica) {
	pinned := leader.PinSegment(1)
	defer pinned.Release()
	download, err := follower.BeginDownload(pinned.Descriptor())
	requireNoError(b, err)
	defer download.Close()
	buffer := make([]byte, 1<<20)
	for file, offset, remaining, isDone := download.Next(); !isDone; file, offset, remaining, isDone = download.Next() {
		piece := buffer[:min(remaining, int64(len(buffer)))]
		_, err := pinned.ReadFile(file, offset, piece)
		requireNoError(b, err)
		requireNoError(b, download.Write(piece))
	}
	requireNoError(b, download.Finish())
	requireNoError(b, follower.Install(download, makePosition(follower.applied)))
}

func decodeAllReadings(snapshot *Snapshot) error {
	reader := snapshot.NewReader()
	for source := range snapshot.Catalog().Sources() {
		if err := reader.Read(selectAllFields(snapshot.Catalog(), source), row.AllTime, func(row.FieldIndex, []int64, *codec.Column) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}
