package memfs

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeText(t *testing.T, file vfs.File, text string, offset int64) {
	t.Helper()
	_, err := file.WriteAt([]byte(text), offset)
	requireNoError(t, err)
}

// createDurableFile returns a file system with one synced, open file named "f".
func createDurableFile(t *testing.T, text string) (*FS, vfs.File) {
	t.Helper()
	system := New()
	requireNoError(t, vfs.WriteFileAtomically(system, "f", []byte(text)))
	file, err := system.OpenReadWrite("f")
	requireNoError(t, err)
	return system, file
}

// describeFiles returns every path and its contents, with "_" for a zero byte.
func describeFiles(t *testing.T, system *FS) string {
	t.Helper()
	var parts []string
	totalBytes := int64(0)
	for _, info := range system.ListFiles("/") {
		data, err := vfs.ReadFile(system, info.Path)
		requireNoError(t, err)
		parts = append(parts, fmt.Sprintf("%s=%s", info.Path[1:], strings.ReplaceAll(string(data), "\x00", "_")))
		totalBytes += info.Size
	}
	if system.UsedBytes() != totalBytes {
		t.Fatalf("UsedBytes = %d, expected %d", system.UsedBytes(), totalBytes)
	}
	return strings.Join(parts, " ")
}

// requireCrashOutcomes checks the exact set of states that a crash produces, and
// that each depends on the seed alone.
func requireCrashOutcomes(t *testing.T, system *FS, expected ...string) {
	t.Helper()
	before, outcomes := describeFiles(t, system), map[string]bool{}
	for seed := range uint64(1000) {
		outcome := describeFiles(t, system.Crash(rand.New(rand.NewPCG(seed, 0))))
		if repeated := describeFiles(t, system.Clone().Crash(rand.New(rand.NewPCG(seed, 0)))); repeated != outcome {
			t.Fatalf("seed %d: crash of a clone = %q, expected %q", seed, repeated, outcome)
		}
		outcomes[outcome] = true
	}
	if actual := slices.Sorted(maps.Keys(outcomes)); !slices.Equal(actual, slices.Sorted(slices.Values(expected))) {
		t.Fatalf("crash outcomes = %q, expected %q", actual, expected)
	}
	if after := describeFiles(t, system); after != before {
		t.Fatalf("Crash changed the original from %q to %q", before, after)
	}
}

func TestCrashDropsKeepsOrTearsUnsyncedWrites(t *testing.T) {
	system, file := createDurableFile(t, "ab")
	writeText(t, file, "XYZ", 1)
	requireCrashOutcomes(t, system, "f=ab", "f=ab__", "f=aX", "f=aX__", "f=aXY", "f=aXY_", "f=aXYZ")
	if actual := describeFiles(t, system.Crash(nil)); actual != "f=ab" {
		t.Fatalf("Crash(nil) = %q, expected the synced state", actual)
	}
	requireNoError(t, file.Sync())
	requireCrashOutcomes(t, system, "f=aXYZ")
	requireNoError(t, file.Truncate(1))
	requireCrashOutcomes(t, system, "f=aXYZ", "f=a")
}

func TestCrashReordersWritesAndSectors(t *testing.T) {
	system, file := createDurableFile(t, "ab")
	writeText(t, file, "X", 0)
	writeText(t, file, "Y", 1)
	requireCrashOutcomes(t, system, "f=ab", "f=Xb", "f=aY", "f=XY")

	prefix := strings.Repeat("-", sectorBytes-1)
	system, file = createDurableFile(t, prefix+"ab")
	writeText(t, file, "XY", sectorBytes-1)
	requireCrashOutcomes(t, system, "f="+prefix+"ab", "f="+prefix+"Xb", "f="+prefix+"aY", "f="+prefix+"XY")
}

func TestLaterSyncDoesNotCoverFailedSync(t *testing.T) {
	system, file := createDurableFile(t, "abc")
	writeText(t, file, "XY", 0)
	system.SetHook(func(Operation, string) error { return syscall.EIO })
	if err := file.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Sync = %v, expected EIO", err)
	}
	system.SetHook(nil)
	writeText(t, file, "Z", 0)
	requireNoError(t, file.Sync())
	requireCrashOutcomes(t, system, "f=Zbc", "f=ZYc")
}

func TestCrashDropsOrKeepsDirectoryChanges(t *testing.T) {
	system, _ := createDurableFile(t, "a")
	requireNoError(t, system.Rename("f", "g"))
	_, err := system.Create("h")
	requireNoError(t, err)
	requireCrashOutcomes(t, system, "f=a", "g=a", "f=a h=", "g=a h=")
	requireNoError(t, errors.Join(system.Remove("h"), system.MkdirAll("d"), system.Rename("g", "d/g")))
	requireCrashOutcomes(t, system, "g=a", "d/g=a")
	requireNoError(t, system.SyncDirectory("d"))
	requireCrashOutcomes(t, system, "d/g=a")
	requireNoError(t, system.RemoveAll("d"))
	requireCrashOutcomes(t, system, "d/g=a", "")
}

func TestCapacityLimitsGrowthOnly(t *testing.T) {
	system, file := createDurableFile(t, "abc")
	system.SetCapacity(4)
	if count, err := file.WriteAt([]byte("XYZ"), 2); count != 2 || !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("WriteAt = %d, %v, expected 2 and ENOSPC", count, err)
	}
	system.SetCapacity(0)
	writeText(t, file, "W", 0)
	if actual := describeFiles(t, system); actual != "f=WbXY" {
		t.Fatalf("files = %q, expected f=WbXY", actual)
	}
	system.SetCapacity(4)
	requireNoError(t, errors.Join(file.Close(), system.Remove("f")))
	if freeBytes, _ := system.FreeBytes("/"); freeBytes != 4 || system.OpenFileCount() != 0 {
		t.Fatalf("FreeBytes = %d and OpenFileCount = %d, expected 4 and 0", freeBytes, system.OpenFileCount())
	}
}

func TestCloneAndCorruptionAreIndependentOfOriginal(t *testing.T) {
	system, file := createDurableFile(t, "abc")
	flipped, truncated, deleted := system.Clone(), system.Clone(), system.Clone()
	writeText(t, file, "X", 0)
	requireNoError(t, errors.Join(file.Sync(), flipped.FlipBits("f", 1, 0x20), truncated.TruncateFile("f", 1), deleted.DeleteFile("f")))
	requireCrashOutcomes(t, system, "f=Xbc")
	requireCrashOutcomes(t, flipped, "f=aBc")
	requireCrashOutcomes(t, truncated, "f=a")
	requireCrashOutcomes(t, deleted, "")
}

func BenchmarkWriteFileAtomically(b *testing.B) {
	system, data := New(), make([]byte, 500)
	requireNoError(b, system.MkdirAll("/node/shards/1"))
	b.ReportAllocs()
	for b.Loop() {
		if err := vfs.WriteFileAtomically(system, "/node/shards/1/manifest", data); err != nil {
			b.Fatal(err)
		}
	}
}
