package wal

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// buildRecycledLog returns a log with 11 live frames of 256 bytes in files 4 to
// 6. File 6 is recycled, so its last 256 bytes are a stale frame.
func buildRecycledLog(t testing.TB) (*memfs.FS, []frame) {
	system := memfs.New()
	log, _, _ := openLog(t, system, 1)
	frames := appendFrames(t, log, 14)
	log.Release(4)
	frames = append(frames, appendFrames(t, log, 9)...)
	return system, frames[12:]
}

// requireIntactPrefix checks two restarts with the damage, and one after the log
// has continued from the intact prefix.
func requireIntactPrefix(t *testing.T, description string, system *memfs.FS, expected []frame, expectedDamaged bool) {
	t.Helper()
	var log *Log
	for incarnation := range uint64(2) {
		system = system.Crash(nil)
		opened, recovery, actual := openLog(t, system, 2+incarnation)
		if recovery.Damaged != expectedDamaged || !slices.Equal(actual, expected) {
			t.Fatalf("%s: recovery = %+v with %d frames, expected Damaged = %v with %d", description, recovery, len(actual), expectedDamaged, len(expected))
		}
		log = opened
	}
	expected = slices.Concat(expected, appendFrames(t, log, 1))
	// The crash undoes the removal of the superseded files.
	if _, recovery, actual := openLog(t, system.Crash(nil), 4); recovery.Damaged || !slices.Equal(actual, expected) {
		t.Fatalf("%s: after an append, recovery = %+v with %d frames, expected no damage and %d", description, recovery, len(actual), len(expected))
	}
}

func formatTestPath(number uint64, suffix string) string {
	return testDirectory + "/" + formatName(number, suffix)
}

func TestFlippedByteAtEveryOffset(t *testing.T) {
	original, frames := buildRecycledLog(t)
	for offset := range 3 * 1024 {
		system := original.Clone()
		frameIndex := offset / 256
		requireNoError(t, system.FlipBits(formatTestPath(uint64(4+offset/1024), logSuffix), int64(offset%1024), 1<<(offset%8)))
		requireIntactPrefix(t, fmt.Sprintf("flip at offset %d", offset), system, frames[:frameIndex], frameIndex < len(frames)-1)
	}
}

func TestTruncationAtEveryOffset(t *testing.T) {
	original, frames := buildRecycledLog(t)
	for offset := range 3 * 1024 {
		system := original.Clone()
		number := uint64(4 + offset/1024)
		requireNoError(t, system.TruncateFile(formatTestPath(number, logSuffix), int64(offset%1024)))
		requireIntactPrefix(t, fmt.Sprintf("truncation at offset %d", offset), system, frames[:offset/256], number < 6)
	}
}

func TestDeletedFiles(t *testing.T) {
	original, frames := buildRecycledLog(t)
	for _, test := range []struct {
		numbers    []uint64
		frameCount int
		damaged    bool
	}{{[]uint64{4}, 0, true}, {[]uint64{5}, 4, true}, {[]uint64{6}, 8, false}, {[]uint64{4, 5}, 0, true}, {[]uint64{4, 5, 6}, 0, true}} {
		system := original.Clone()
		for _, number := range test.numbers {
			requireNoError(t, system.DeleteFile(formatTestPath(number, logSuffix)))
		}
		requireIntactPrefix(t, fmt.Sprintf("deletion of %v", test.numbers), system, frames[:test.frameCount], test.damaged)
	}
	requireNoError(t, original.DeleteFile(formatTestPath(4, markerSuffix)))
	requireIntactPrefix(t, "deletion of the marker", original, nil, true)
}

// FuzzReplay overwrites part of a log. If fixHash is set, the first 64 bytes of
// patch get a valid hash, so that the header fields are interpreted.
func FuzzReplay(f *testing.F) {
	original, frames := buildRecycledLog(f)
	valid, err := vfs.ReadFile(original, formatTestPath(5, logSuffix))
	requireNoError(f, err)
	f.Add(uint16(1024), valid[:256], true)
	f.Add(uint16(2048+768), valid[256:], false)
	f.Add(uint16(1024), slices.Concat(valid[:40], []byte(strings.Repeat("\xff", 24))), true)
	f.Fuzz(func(t *testing.T, offset uint16, patch []byte, fixHash bool) {
		system := original.Clone()
		patch = slices.Clone(patch)
		if fixHash && len(patch) >= headerBytes {
			storeHeaderHash(patch)
		}
		file, err := system.OpenReadWrite(formatTestPath(4+uint64(offset/1024%3), logSuffix))
		requireNoError(t, err)
		_, err = file.WriteAt(patch, int64(offset%1024))
		requireNoError(t, err)
		log, _, actual, err := replayLog(system, testDirectory, buildOptions(2))
		if err != nil {
			if !strings.Contains(err.Error(), "format version") {
				t.Fatal(err)
			}
			return
		}
		if !fixHash && (len(actual) > len(frames) || !slices.Equal(actual, frames[:len(actual)])) {
			t.Fatalf("the %d replayed frames are no prefix of the written ones", len(actual))
		}
		expected := slices.Concat(actual, appendFrames(t, log, 1))
		_, _, actual = openLog(t, system, 3)
		requireFrames(t, actual, expected)
	})
}
