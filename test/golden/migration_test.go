package golden

import (
	"path/filepath"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// The archives inside the segments of format 2 move to final rollup files, and the data stays the same at each step.
func TestArchivesMoveToFinalRollups(t *testing.T) {
	directory := t.TempDir()
	runTar(t, "-xzf", "testdata/format-2.tar.gz", "-C", directory)
	openStore := func() *store.Store {
		opened, report, err := store.Open(vfs.OS, filepath.Join(directory, "replicas", "shards", "0-0"), store.NewShared(store.SharedOptions{}))
		requireNoError(t, err)
		requireNoError(t, report.Cause)
		return opened
	}
	computeDigest := func(opened *store.Store) (digest store.Digest, finalCount int) {
		snapshot := opened.Snapshot()
		defer snapshot.Release()
		digest, err := snapshot.Digest(t.Context())
		requireNoError(t, err)
		finals, err := snapshot.PinRollups()
		requireNoError(t, err)
		for _, pinned := range finals {
			pinned.Release()
		}
		return digest, len(finals)
	}
	opened := openStore()
	expected, finalCount := computeDigest(opened)
	if expected.Expired.BucketCount == 0 || finalCount > 0 {
		t.Fatalf("the directory has %+v and %d final files, expected archives and no such file", expected, finalCount)
	}
	for isCompacted := false; !isCompacted; {
		isCompacted = !opened.NeedsMerge()
		if isCompacted {
			requireNoError(t, opened.Compact(t.Context()))
		} else {
			requireNoError(t, opened.Merge(t.Context()))
		}
		opened.Close()
		opened = openStore()
		var actual store.Digest
		actual, finalCount = computeDigest(opened)
		if actual.Sum != expected.Sum || !actual.Expired.Matches(expected.Expired) {
			t.Fatalf("digest = %+v, expected %+v", actual, expected)
		}
	}
	opened.Close()
	if finalCount == 0 {
		t.Fatal("the migration wrote no final rollups")
	}
}
