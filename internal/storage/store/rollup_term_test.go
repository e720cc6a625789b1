package store

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/store/manifest"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func openWithRollupTerm(t *testing.T, disk *memfs.FS, expected topology.Term) *Store {
	t.Helper()
	s, report, err := Open(disk, "/store", NewShared(SharedOptions{}))
	if err != nil || report.Damaged {
		t.Fatalf("Open returned report %+v and error %v", report, err)
	}
	t.Cleanup(s.Close)
	if actual := s.RollupTerm(); actual != expected {
		t.Fatalf("RollupTerm is %d, expected %d", actual, expected)
	}
	return s
}

func TestRollupTermSurvivesAPowerLoss(t *testing.T) {
	disk := memfs.New()
	s := openWithRollupTerm(t, disk, 0)
	for _, term := range []topology.Term{1 << 40, 2<<40 + 7, 0} {
		if err := s.SetRollupTerm(term); err != nil {
			t.Fatal(err)
		}
		disk = disk.Crash(rand.New(rand.NewPCG(uint64(term), 0)))
		s = openWithRollupTerm(t, disk, term)
	}
}

func TestRollupTermZeroCreatesNoFile(t *testing.T) {
	disk := memfs.New()
	s := openWithRollupTerm(t, disk, 0)
	if err := s.SetRollupTerm(0); err != nil {
		t.Fatal(err)
	}
	if _, err := vfs.ReadFile(disk, s.directory.LocateRollupTerm()); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("reading %s returned %v, expected %v", manifest.RollupTermName, err, fs.ErrNotExist)
	}
}

func TestDamagedRollupTermIsUnknown(t *testing.T) {
	disk := memfs.New()
	s := openWithRollupTerm(t, disk, 0)
	if err := s.SetRollupTerm(1 << 40); err != nil {
		t.Fatal(err)
	}
	intact, err := vfs.ReadFile(disk, s.directory.LocateRollupTerm())
	if err != nil {
		t.Fatal(err)
	}
	for offset := range intact {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, intact[:offset]} {
			if err := vfs.WriteFileAtomically(disk, s.directory.LocateRollupTerm(), damaged); err != nil {
				t.Fatal(err)
			}
			openWithRollupTerm(t, disk, 0)
		}
	}
}
