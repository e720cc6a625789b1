package store

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

func TestRewriteForABlockedFlushKeepsOtherReadingsAndRecordsItsDeletion(t *testing.T) {
	s := newFullDiskStore(t, 4e9, selectDays(0, 1), selectDays(1, 1), selectDays(2, 1))
	durableIndex := s.Durable().Index
	s.demand.IsFlushBlocked = true
	s.disk.SetDemand(s.demand)
	s.setFreeBytes(s.demand.ControlBytes)
	random := rand.New(rand.NewPCG(2, 2))
	s.write(row.BatchHeader{}, makeNoise(random, powerSeries, selectDays(3, 1), 4e9)...)
	if err := s.flushAll(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the flush returned %v, expected ENOSPC", err)
	}
	times := row.TimeRange{Min: segment.Hour, Max: 2*segment.Day - 1}
	command, err := EncodeDeletion([]string{"power"}, times)
	requireNoError(t, err)
	s.apply(testEntry{command: command, deletion: &testDeletion{times: times}})
	s.write(row.BatchHeader{}, makeNoise(random, powerSeries, selectDays(1, 1), 3600e9)...)
	_ = s.flushAll() // It seals the deletion.
	computeDigest := func() Digest {
		snapshot := s.Snapshot()
		defer snapshot.Release()
		digest, err := snapshot.Digest(t.Context())
		requireNoError(t, err)
		return digest
	}
	expected := computeDigest()

	for range 3 {
		_ = s.Merge(t.Context()) // The last attempt is another job, which lacks space.
	}
	reopened := openReplica(t, s.fileSystem.Crash(random), SharedOptions{})
	if actual := reopened.MinReadableIndex(); reopened.Durable().Index != durableIndex || actual != durableIndex+2 {
		t.Fatalf("after a crash, MinReadableIndex is %d with durable index %d, expected %d and %d", actual, reopened.Durable().Index, durableIndex+2, durableIndex)
	}
	requireNoError(t, s.flushAll())
	if actual := computeDigest(); actual != expected {
		t.Fatalf("the digest is %+v after the rewrites, expected %+v", actual, expected)
	}
}
