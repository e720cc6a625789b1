package vfs_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// TestImplementationsAgree applies the same random operations to both file
// systems and compares every outcome.
func TestImplementationsAgree(t *testing.T) {
	root := t.TempDir()
	systems := []vfs.FS{vfs.OS, memfs.New()}
	requireNoError(t, systems[1].MkdirAll(root))
	names := []string{"a", "b", "nested/a", "nested/b", "missing/a"}
	random := rand.New(rand.NewPCG(1, 0))
	for step := range 1500 {
		kind, offset, size := random.IntN(9), random.Int64N(100), random.IntN(100)
		first, second := filepath.Join(root, names[random.IntN(len(names))]), filepath.Join(root, names[random.IntN(len(names))])
		var outputs [2][]byte
		var failures [2]error
		for index, system := range systems {
			var file vfs.File
			var err error
			switch kind {
			case 0:
				err = system.MkdirAll(filepath.Join(root, "nested"))
			case 1:
				file, err = system.Create(first)
			case 2:
				err = system.Remove(first)
			case 3:
				err = system.Rename(first, second)
			case 4, 5:
				file, err = system.OpenReadWrite(first)
				if err == nil {
					_, err = file.WriteAt(bytes.Repeat([]byte{byte(step)}, size), offset)
				}
			case 6:
				file, err = system.OpenReadWrite(first)
				if err == nil {
					err = file.Truncate(offset)
				}
			case 7:
				file, err = system.Open(first)
				if err == nil {
					outputs[index] = make([]byte, size)
					_, err = file.ReadAt(outputs[index], offset)
				}
			case 8:
				if size < 10 {
					err = system.RemoveAll(filepath.Join(root, "nested"))
				}
			}
			if file != nil {
				requireNoError(t, file.Close())
			}
			contents, _ := vfs.ReadFile(system, first)
			entries, _ := system.List(filepath.Dir(first))
			outputs[index], failures[index] = append(outputs[index], contents...), err
			for _, entry := range entries {
				outputs[index] = append(outputs[index], entry...)
			}
		}
		for _, class := range []error{nil, io.EOF, fs.ErrNotExist} {
			if errors.Is(failures[0], class) != errors.Is(failures[1], class) {
				t.Fatalf("step %d, operation %d: errors of OS and memfs = %v", step, kind, failures)
			}
		}
		if !bytes.Equal(outputs[0], outputs[1]) {
			t.Fatalf("step %d, operation %d: outputs of OS and memfs = %q", step, kind, outputs)
		}
	}
}

func TestOpenDirectAcceptsAlignedWrites(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "direct")
	file, err := vfs.OS.OpenDirect(path)
	requireNoError(t, err)
	expected := vfs.AllocateAligned(2 * vfs.DirectAlignment)
	copy(expected, "aligned")
	_, err = file.WriteAt(expected, 0)
	requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
	if actual, err := vfs.ReadFile(vfs.OS, path); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("read %d bytes with error %v, expected the written bytes", len(actual), err)
	}
	if freeBytes, err := vfs.OS.FreeBytes(directory); err != nil || freeBytes <= 0 {
		t.Fatalf("FreeBytes = %d, %v, expected a positive count", freeBytes, err)
	}
}

func TestWriteFileAtomicallySurvivesCrashAtEveryOperation(t *testing.T) {
	for crashIndex, done := 0, false; !done; crashIndex++ {
		system := memfs.New()
		requireNoError(t, vfs.WriteFileAtomically(system, "file", []byte("old")))
		operationCount := 0
		system.SetHook(func(memfs.Operation, string) error {
			operationCount++
			if operationCount > crashIndex {
				return syscall.EIO
			}
			return nil
		})
		expected := []string{"updated", "old"}
		done = vfs.WriteFileAtomically(system, "file", []byte("updated")) == nil
		if done {
			expected = expected[:1]
		}
		for seed := range uint64(100) {
			actual, err := vfs.ReadFile(system.Crash(rand.New(rand.NewPCG(seed, 0))), "file")
			if err != nil || !slices.Contains(expected, string(actual)) {
				t.Fatalf("crash index %d, seed %d: contents = %q, %v, expected one of %q", crashIndex, seed, actual, err, expected)
			}
		}
	}
}
