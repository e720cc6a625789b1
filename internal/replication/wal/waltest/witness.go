// Package waltest supports tests that start a node.
package waltest

import (
	"os"
	"runtime"
	"testing"
)

// MakeWitnessDirectory returns a directory that a node accepts for its witness. It is removed when the test ends.
func MakeWitnessDirectory(t testing.TB) string {
	t.Helper()
	if runtime.GOOS != "linux" {
		return t.TempDir()
	}
	directory, err := os.MkdirTemp("/dev/shm", "sensorlog-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	return directory
}
