package store

import (
	"math"
	"path/filepath"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/consensus"
	"github.com/juniper-grid/sensorlog/internal/segment"
)

// reopenWithDamagedManifest moves all segments and rollup files of s to quarantine.
func (s *scriptedStore) reopenWithDamagedManifest() {
	requireNoError(s.t, s.fileSystem.FlipBits(filepath.Join(testDirectory, manifestName), 20, 1))
	reopened, report, err := Open(s.fileSystem, testDirectory, NewShared(s.options))
	if err != nil || !report.Damaged {
		s.t.Fatalf("Open returned %+v and %v, expected damage", report, err)
	}
	s.Store, s.applied = reopened, 0
}

// requireQuarantined fails unless the quarantine has a file that was at path.
func (s *scriptedStore) requireQuarantined(path string) {
	s.t.Helper()
	if names, err := s.fileSystem.List(filepath.Join(testDirectory, quarantineName, "1")); !slices.Contains(names, filepath.Base(path)) {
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
	sender, damaged := newDailyStore(t, 1, nil), newDailyStore(t, 10, nil)
	segments := damaged.version.segments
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
	sender, damaged := newDailyStore(t, 4, nil), newDailyStore(t, 4, nil)
	sender.expireReadings(1)
	damaged.expireReadings(3)
	final := damaged.version.rollups.findFinal(2 * segment.Day)
	damaged.reopenWithDamagedManifest()
	pinned := sender.PinRollups(0)
	defer pinned.Release()
	damaged.attemptDownloads(pinned.Descriptor())
	damaged.requireQuarantined(final.Path())
}

func TestQuarantineKeepsFilesThatAForcedRecoveryGaveUp(t *testing.T) {
	t.Parallel()
	sender, damaged := newDailyStore(t, 4, nil), newDailyStore(t, 4, nil)
	sender.expireReadings(3)
	damaged.expireReadings(3)
	files := damaged.version.files[:len(damaged.version.segments)]
	final := damaged.version.rollups.findFinal(0)
	damaged.reopenWithDamagedManifest()
	// The new epoch reuses the indexes and the days of the quarantined files.
	damaged.Seal(Position{Index: 100, Term: consensus.NewEpochTerm(1, 0)})
	requireNoError(t, damaged.Flush())
	damaged.attemptDownloads(Descriptor{First: 1, Last: Position{Index: 200, Term: consensus.NewEpochTerm(1, 0)}, Files: []FileInfo{{Size: 1 << 20}}})
	damaged.attemptDownloads(Descriptor{Days: segment.Before(math.MaxInt64 / segment.Day * segment.Day), Files: []FileInfo{{Size: 1 << 20}}})
	for _, stored := range append(slices.Clone(files), &final.storedFile) {
		damaged.requireQuarantined(stored.Path())
	}
}

func TestRepairOnASmallDiskReplacesQuarantinedFinalRollups(t *testing.T) {
	t.Parallel()
	sender, damaged := newDailyStore(t, 4, nil), newDailyStore(t, 4, nil)
	sender.expireReadings(4)
	damaged.expireReadings(4)
	sizeBytes := damaged.version.rollups.findFinal(0).Size
	damaged.reopenWithDamagedManifest()
	damaged.fileSystem.SetCapacity(damaged.fileSystem.UsedBytes() + sizeBytes/2)
	for damaged.applied < sender.applied {
		requireNoError(t, damaged.installFrom(sender.Store, damaged.applied+1))
	}
	sender.expected.requireEqual(t, damaged.Store)
}
