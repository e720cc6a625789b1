package store

import (
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// reopenWithDamagedManifest moves all segments and rollup files of s to quarantine.
func (s *scriptedStore) reopenWithDamagedManifest() {
	requireNoError(s.t, s.fileSystem.FlipBits(filepath.Join(testDirectory, manifest.FileName), 20, 1))
	reopened, report, err := Open(s.fileSystem, testDirectory, NewShared(s.options))
	if err != nil || !report.Damaged {
		s.t.Fatalf("Open returned %+v and %v, expected damage", report, err)
	}
	s.Store, s.applied = reopened, 0
}

// requireQuarantined fails unless the quarantine has a file that was at path.
func (s *scriptedStore) requireQuarantined(path string) {
	s.t.Helper()
	if names, err := s.fileSystem.List(filepath.Join(testDirectory, manifest.QuarantineName, "1")); !slices.Contains(names, filepath.Base(path)) {
		s.t.Fatalf("the quarantine holds %v (error: %v), expected %s", names, err, filepath.Base(path))
	}
}

// attemptDownloads begins a download of descriptor repeatedly on a full disk. Each fails before its first byte.
func (s *scriptedStore) attemptDownloads(descriptor Descriptor) {
	for attempt := range 20 {
		s.fileSystem.SetCapacity(s.fileSystem.UsedBytes())
		descriptor.Files = []FileInfo{{Size: descriptor.Bytes(), Hash: [16]byte{byte(attempt)}}}
		if download, err := s.BeginDownload(descriptor); err == nil {
			download.Close()
		}
	}
}

func TestQuarantineKeepsSegmentsThatNoPeerHas(t *testing.T) {
	t.Parallel()
	sender, damaged := newDailyStore(t, 1), newDailyStore(t, 10)
	segments := damaged.versions.Current().Segments
	damaged.reopenWithDamagedManifest()
	pinned := sender.PinSegment(1)
	defer pinned.Release()
	damaged.attemptDownloads(pinned.Descriptor())
	for _, stored := range segments[1:] {
		damaged.requireQuarantined(stored.Path())
	}
}

func TestQuarantineKeepsFinalRollupsThatNoPeerHas(t *testing.T) {
	t.Parallel()
	sender, damaged := newDailyStore(t, 4), newDailyStore(t, 4)
	sender.expireReadings(1)
	damaged.expireReadings(3)
	final := damaged.versions.Current().Rollups.FindFinal(2 * segment.Day)
	damaged.reopenWithDamagedManifest()
	pinned := sender.PinRollups(0)
	defer pinned.Release()
	damaged.attemptDownloads(pinned.Descriptor())
	damaged.requireQuarantined(final.Path())
}

func TestQuarantineKeepsFilesThatAForcedRecoveryGaveUp(t *testing.T) {
	t.Parallel()
	sender, damaged := newDailyStore(t, 4), newDailyStore(t, 4)
	sender.expireReadings(3)
	damaged.expireReadings(3)
	files := damaged.versions.Current().Files[:len(damaged.versions.Current().Segments)]
	final := damaged.versions.Current().Rollups.FindFinal(0)
	damaged.reopenWithDamagedManifest()
	// The new epoch reuses the indexes and the days of the quarantined files.
	damaged.Seal(Position{Index: 100, Term: consensus.NewEpochTerm(1, 0)})
	requireNoError(t, damaged.Flush())
	damaged.attemptDownloads(Descriptor{First: 1, Last: Position{Index: 200, Term: consensus.NewEpochTerm(1, 0)}, Files: []FileInfo{{Size: 1 << 20}}})
	damaged.attemptDownloads(Descriptor{Days: segment.Before(math.MaxInt64 / segment.Day * segment.Day), Files: []FileInfo{{Size: 1 << 20}}})
	for _, stored := range append(slices.Clone(files), &final.StoredFile) {
		damaged.requireQuarantined(stored.Path())
	}
}

func TestRepairOnASmallDiskReplacesQuarantinedFinalRollups(t *testing.T) {
	t.Parallel()
	sender, damaged := newDailyStore(t, 4), newDailyStore(t, 4)
	sender.expireReadings(4)
	damaged.expireReadings(4)
	sizeBytes := damaged.versions.Current().Rollups.FindFinal(0).Size
	damaged.reopenWithDamagedManifest()
	damaged.fileSystem.SetCapacity(damaged.fileSystem.UsedBytes() + sizeBytes/2)
	for damaged.applied < sender.applied {
		requireNoError(t, damaged.installFrom(sender.Store, damaged.applied+1))
	}
	sender.expected.requireEqual(t, damaged.Store)
}

func TestRepairOnASmallDiskReplacesASegmentWithoutAFooter(t *testing.T) {
	t.Parallel()
	sender, damaged := newDailyStore(t, 4), newDailyStore(t, 4)
	truncated := damaged.versions.Current().Segments[0]
	content, err := vfs.ReadFile(damaged.fileSystem, truncated.Path())
	requireNoError(t, errors.Join(err, vfs.WriteFileAtomically(damaged.fileSystem, truncated.Path(), content[:len(content)-100])))
	for range 2 { // The second Open finds the file in quarantine.
		damaged.Store, _, err = Open(damaged.fileSystem, testDirectory, NewShared(damaged.options))
		requireNoError(t, err)
	}
	damaged.applied = 0
	// A peer's file of a later range does not replace it.
	damaged.attemptDownloads(Descriptor{First: 100, Last: Position{Index: 100}, Files: []FileInfo{{Size: 1 << 20}}})
	damaged.requireQuarantined(truncated.Path())
	damaged.fileSystem.SetCapacity(damaged.fileSystem.UsedBytes() + truncated.Size/2)
	for damaged.applied < sender.applied {
		requireNoError(t, damaged.installFrom(sender.Store, damaged.applied+1))
	}
	sender.expected.requireEqual(t, damaged.Store)
}

// No single file of the peer shows that the quarantined one is not the last copy.
func TestRepairOnASmallDiskReplacesASegmentThatSeveralOfAPeerCover(t *testing.T) {
	t.Parallel()
	sender, damaged := newDailyStore(t, 4), newScriptedStore(t, SharedOptions{})
	random := rand.New(rand.NewPCG(1, 1))
	for day := range int64(4) {
		damaged.write(row.BatchHeader{}, makeNoise(random, powerSeries, selectDays(day, 1), 50e9)...)
	}
	damaged.flush()
	segments := damaged.versions.Current().Segments
	if len(segments) != 1 || len(sender.versions.Current().Segments) < 4 {
		t.Fatalf("the stores have %d and %d segments, expected 1 and at least 4", len(segments), len(sender.versions.Current().Segments))
	}
	damaged.fileSystem.SetCapacity(damaged.fileSystem.UsedBytes() + segments[0].Size/8)
	damaged.reopenWithDamagedManifest()
	var err error
	for err == nil {
		err = damaged.installFrom(sender.Store, damaged.applied+1)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the repair ended with %v, expected ENOSPC", err)
	}
	makeRoom := func(peerLastIndex topology.LogIndex) {
		_, _ = damaged.BeginDownloadOrMakeRoom(describeOwnSegment(t, sender.Store, damaged.applied+1), func(index topology.LogIndex) (Descriptor, error) {
			if index > peerLastIndex {
				return Descriptor{}, fs.ErrNotExist
			}
			return describeOwnSegment(t, sender.Store, index), nil
		})
	}
	makeRoom(segments[0].Last.Index - 1) // This peer lacks the last entry.
	damaged.requireQuarantined(segments[0].Path())
	makeRoom(segments[0].Last.Index)
	for damaged.applied < sender.applied {
		requireNoError(t, damaged.installFrom(sender.Store, damaged.applied+1))
	}
	sender.expected.requireEqual(t, damaged.Store)
}

func describeOwnSegment(t *testing.T, owner *Store, index topology.LogIndex) Descriptor {
	pinned := owner.PinSegment(index)
	if pinned == nil {
		t.Fatalf("no segment has index %d", index)
	}
	defer pinned.Release()
	return pinned.Descriptor()
}

func TestQuarantineKeepsAnEarlierSegmentWithTheSizeOfALostOne(t *testing.T) {
	t.Parallel()
	damaged := newScriptedStore(t, SharedOptions{})
	damaged.write(row.BatchHeader{}, makeNoise(rand.New(rand.NewPCG(1, 1)), powerSeries, selectDays(0, 1), 50e9)...)
	damaged.flush()
	reopenStore := func() {
		var err error
		damaged.Store, _, err = Open(damaged.fileSystem, testDirectory, NewShared(damaged.options))
		requireNoError(t, err)
	}
	earlier := damaged.versions.Current().Segments[0]
	damaged.reopenWithDamagedManifest()
	reopenStore() // Only the quarantine has numbered files now.
	// A forced recovery has given up the earlier segment, so no peer has its entries.
	last := Position{Index: earlier.Last.Index, Term: consensus.NewEpochTerm(1, 0)}
	damaged.Seal(last)
	requireNoError(t, damaged.Flush())
	lost := damaged.versions.Current().Segments[0]
	earlierPath := filepath.Join(testDirectory, manifest.QuarantineName, "1", filepath.Base(earlier.Path()))
	content, err := vfs.ReadFile(damaged.fileSystem, earlierPath)
	requireNoError(t, err)
	requireNoError(t, vfs.WriteFileAtomically(damaged.fileSystem, earlierPath, content[:lost.Size]))
	requireNoError(t, damaged.fileSystem.Remove(lost.Path()))
	reopenStore()
	damaged.attemptDownloads(Descriptor{First: 1, Last: last, Files: []FileInfo{{Size: 1 << 20}}})
	damaged.requireQuarantined(earlier.Path())
}
