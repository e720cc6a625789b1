package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func (s *scriptedStore) failOpening(path string, cause error) {
	s.fileSystem.SetHook(func(operation memfs.Operation, other string) error {
		if operation == memfs.OperationOpen && other == path {
			return cause
		}
		return nil
	})
}

func TestSegmentThatCannotBeOpenedIsRepaired(t *testing.T) {
	t.Parallel()
	sender, damaged := newDailyStore(t, 4), newDailyStore(t, 4)
	stored := damaged.versions.Current().Segments[0]
	damaged.failOpening(stored.Path(), syscall.EMFILE)
	if err := damaged.VerifyFiles(t.Context()); !errors.Is(err, syscall.EMFILE) || damaged.NeedsRepair() {
		t.Fatalf("VerifyFiles returned %v with the damaged ranges %v, expected EMFILE and none", err, damaged.DamagedRanges())
	}
	damaged.failOpening(stored.Path(), syscall.EACCES)
	requireNoError(t, damaged.VerifyFiles(t.Context()))
	if ranges := damaged.DamagedRanges(); len(ranges) != 1 || ranges[0].First != stored.First {
		t.Fatalf("the damaged ranges are %v, expected that of the segment", ranges)
	}
	if _, _, err := Open(damaged.fileSystem, testDirectory, NewShared(damaged.options)); !errors.Is(err, syscall.EACCES) {
		t.Fatalf("Open returned %v, expected EACCES instead of a quarantine", err)
	}
	requireNoError(t, damaged.installFrom(sender.Store, stored.First))
	if damaged.NeedsRepair() {
		t.Fatalf("the damaged ranges are %v after the repair, expected none", damaged.DamagedRanges())
	}
	sender.expected.requireEqual(t, damaged.Store)
}

func TestCorrectedPermissionsEndTheDamage(t *testing.T) {
	t.Parallel()
	sole := newDailyStore(t, 4)
	for _, cause := range []error{syscall.EACCES, nil} {
		sole.failOpening(sole.versions.Current().Segments[0].Path(), cause)
		requireNoError(t, sole.Scrub(1<<30))
		if actual := sole.NeedsRepair(); actual != (cause != nil) {
			t.Fatalf("NeedsRepair is %t while opening returns %v", actual, cause)
		}
	}
}
