package wal

import (
	"os"
	"path/filepath"
	"testing"
)

func requireWitness(t *testing.T, witness Witness, expectedIncarnation, expectedSequence uint64, expectedOK bool) {
	t.Helper()
	if incarnation, sequence, ok := witness.Load(); incarnation != expectedIncarnation || sequence != expectedSequence || ok != expectedOK {
		t.Fatalf("Load = %d, %d, %v, expected %d, %d, %v", incarnation, sequence, ok, expectedIncarnation, expectedSequence, expectedOK)
	}
}

func TestWitnessSurvivesRestartButNotReboot(t *testing.T) {
	path := filepath.Join(t.TempDir(), "witness")
	first, err := OpenWitness(path)
	requireNoError(t, err)
	for _, witness := range []Witness{first, &MemoryWitness{}} {
		requireWitness(t, witness, 0, 0, false)
		for sequence := range uint64(3) {
			witness.Store(7, sequence)
			requireWitness(t, witness, 7, sequence, true)
		}
	}
	copy(first.findSlot(first.selector().Load()+1), "torn store")
	requireNoError(t, first.Close())

	restarted, err := OpenWitness(path)
	requireNoError(t, err)
	defer restarted.Close()
	requireWitness(t, restarted, 7, 2, true)
	rebooted, err := openWitnessForBoot(path, []byte("another boot"))
	requireNoError(t, err)
	defer rebooted.Close()
	requireWitness(t, rebooted, 0, 0, false)
}

func TestDamagedWitnessNeverLoadsOlderValues(t *testing.T) {
	witness, err := OpenWitness(filepath.Join(t.TempDir(), "witness"))
	requireNoError(t, err)
	defer witness.Close()
	witness.Store(7, 1)
	witness.Store(7, 2)
	for bit := range 8 * witnessFileBytes {
		witness.mapping[bit/8] ^= 1 << (bit % 8)
		if incarnation, sequence, ok := witness.Load(); ok && (incarnation != 7 || sequence != 2) {
			t.Fatalf("bit %d flipped: Load = %d, %d, expected 7, 2 or nothing", bit, incarnation, sequence)
		}
		witness.mapping[bit/8] ^= 1 << (bit % 8)
	}
}

func TestWitnessRefusesSymbolicLink(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, os.Symlink(filepath.Join(directory, "target"), filepath.Join(directory, "link")))
	if _, err := OpenWitness(filepath.Join(directory, "link")); err == nil {
		t.Fatal("OpenWitness followed a symbolic link, expected an error")
	}
}
