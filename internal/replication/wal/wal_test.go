package wal

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

const testDirectory = "/data/wal"

type frame struct {
	file    uint64
	payload string
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func buildOptions(incarnation uint64) Options {
	return Options{FileBytes: 1024, BlockBytes: 64, MaxSpareFiles: 2, Incarnation: incarnation}
}

func replayLog(system vfs.FS, directory string, options Options) (log *Log, recovery Recovery, frames []frame, err error) {
	log, recovery, err = Open(system, directory, options, func(file uint64, payload []byte) error {
		frames = append(frames, frame{file, string(payload)})
		return nil
	})
	return log, recovery, frames, err
}

func openLog(t testing.TB, system vfs.FS, incarnation uint64) (*Log, Recovery, []frame) {
	t.Helper()
	log, recovery, frames, err := replayLog(system, testDirectory, buildOptions(incarnation))
	requireNoError(t, err)
	return log, recovery, frames
}

// appendFrames appends count distinct frames of 256 bytes, four to a file.
func appendFrames(t testing.TB, log *Log, count int) (frames []frame) {
	t.Helper()
	for range count {
		payload := fmt.Sprintf("%0192d", log.options.Incarnation*1e6+log.last.Sequence)
		position, err := log.Append([]byte(payload))
		requireNoError(t, err)
		frames = append(frames, frame{position.File, payload})
	}
	return frames
}

func requireFrames(t *testing.T, actual, expected []frame) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("replayed %d frames, which differ from the %d expected frames", len(actual), len(expected))
	}
}

func TestFramesOfAnySizeSurviveReopenOnDisk(t *testing.T) {
	directory := t.TempDir()
	random := rand.NewChaCha8([32]byte{})
	var expected []frame
	for incarnation := range uint64(3) {
		log, recovery, actual, err := replayLog(vfs.OS, directory, Options{FileBytes: 1 << 20, Incarnation: incarnation + 1})
		requireNoError(t, err)
		requireFrames(t, actual, expected)
		if recovery != (Recovery{Incarnation: incarnation, Sequence: uint64(len(expected))}) {
			t.Fatalf("recovery = %+v, expected incarnation %d and sequence %d", recovery, incarnation, len(expected))
		}
		for _, size := range []int{0, 1, 4096 - headerBytes, 4097 - headerBytes, 300_000, maxWriteBytes - headerBytes, maxWriteBytes + 1, 7} {
			payload := make([]byte, size)
			_, _ = random.Read(payload)
			position, err := log.Append(payload)
			requireNoError(t, err)
			expected = append(expected, frame{position.File, string(payload)})
		}
		requireNoError(t, log.Close())
		if _, err := log.Append(nil); !errors.Is(err, ErrClosed) {
			t.Fatalf("Append after Close = %v, expected ErrClosed", err)
		}
	}
}

func TestFrameLayoutIsStable(t *testing.T) {
	system := memfs.New()
	log, _, _ := openLog(t, system, 0xaa)
	_, err := log.Append([]byte("abc"))
	requireNoError(t, err)
	data, err := vfs.ReadFile(system, testDirectory+"/0000000000000001.wal")
	requireNoError(t, err)
	const expected = "534c574c" + "0100" + "3d00" + "0100000000000000" + "0000000000000000" + "aa00000000000000" +
		"0100000000000000" + "0300000000000000" + "50392f89945faf78" + "86fb9ec32acbc325" + "616263"
	if actual := hex.EncodeToString(data); !strings.HasPrefix(actual, expected) {
		t.Fatalf("file = %s, expected the prefix %s", actual, expected)
	}

	header, _ := decodeHeader(data, 1)
	header.version++
	header.encode(data)
	requireNoError(t, vfs.WriteFileAtomically(system, testDirectory+"/0000000000000001.wal", data))
	if _, _, _, err := replayLog(system, testDirectory, Options{}); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("Open of a newer format = %v, expected an error that names the version", err)
	}
}

func TestRecycledFilesHideStaleFramesAndBoundDiskUse(t *testing.T) {
	system := memfs.New()
	log, _, _ := openLog(t, system, 1)
	var expected []frame
	for step := range 100 {
		if step > 0 {
			released := expected[len(expected)-1].file
			log.Release(released)
			expected = slices.DeleteFunc(expected, func(old frame) bool { return old.file < released })
		}
		if step == 20 { // From here on, every file must be a recycled one.
			system.SetCapacity(system.UsedBytes())
		}
		expected = append(expected, appendFrames(t, log, 1)...)
		_, recovery, actual := openLog(t, system.Crash(nil), 2)
		requireFrames(t, actual, expected)
		if recovery.Damaged || system.UsedBytes() > 2*1024 {
			t.Fatalf("step %d: recovery = %+v with %d bytes used, expected no damage and 2 files", step, recovery, system.UsedBytes())
		}
	}
}

func TestFullDiskClearsAfterRelease(t *testing.T) {
	system := memfs.New()
	log, _, _ := openLog(t, system, 1)
	expected := appendFrames(t, log, 22)
	system.SetCapacity(system.UsedBytes() + 100)
	fileCount := len(system.ListFiles("/"))
	for range 50 {
		if _, err := log.Append(make([]byte, 200)); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("Append = %v, expected ENOSPC", err)
		}
	}
	if actual := len(system.ListFiles("/")); actual != fileCount || system.OpenFileCount() != 0 {
		t.Fatalf("%d files exist and %d are open after the retries, expected %d and 0", actual, system.OpenFileCount(), fileCount)
	}
	_, _, actual := openLog(t, system.Clone(), 2) // A restart needs no space.
	requireFrames(t, actual, expected)

	log.Release(expected[20].file)
	expected = append(expected[20:], appendFrames(t, log, 10)...)
	_, recovery, actual := openLog(t, system.Crash(nil), 2)
	requireFrames(t, actual, expected)
	if recovery != (Recovery{Incarnation: 1, Sequence: 32}) {
		t.Fatalf("recovery = %+v, expected sequence 32 and no damage", recovery)
	}
}

func TestVisitErrorEndsOpen(t *testing.T) {
	system := memfs.New()
	log, _, _ := openLog(t, system, 1)
	appendFrames(t, log, 1)
	requireNoError(t, log.Close())
	_, _, err := Open(system, testDirectory, Options{}, func(uint64, []byte) error { return syscall.EDOM })
	if !errors.Is(err, syscall.EDOM) || system.OpenFileCount() != 0 {
		t.Fatalf("Open = %v with %d open files, expected the error of visit and 0", err, system.OpenFileCount())
	}
}

func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{100, 10_000, 128_000, 2_000_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			log, _, _, err := replayLog(vfs.OS, b.TempDir(), Options{FileBytes: 16 << 20})
			requireNoError(b, err)
			defer log.Close()
			payload := bytes.Repeat([]byte{1}, size)
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				position, err := log.Append(payload)
				requireNoError(b, err)
				log.Release(position.File)
			}
		})
	}
}

func BenchmarkReplay(b *testing.B) {
	const totalBytes = 128 << 20
	for _, size := range []int{10_000, 1_000_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			directory := b.TempDir()
			log, _, _, err := replayLog(vfs.OS, directory, Options{})
			requireNoError(b, err)
			for range totalBytes / size {
				_, err := log.Append(make([]byte, size))
				requireNoError(b, err)
			}
			requireNoError(b, log.Close())
			b.SetBytes(totalBytes)
			b.ReportAllocs()
			for b.Loop() {
				_, _, err := Open(vfs.OS, directory, Options{}, func(uint64, []byte) error { return nil })
				requireNoError(b, err)
			}
		})
	}
}
