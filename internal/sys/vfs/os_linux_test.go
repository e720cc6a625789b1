package vfs_test

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

func TestMkdirAllAcceptsAnUnreadableParent(t *testing.T) {
	parent := t.TempDir()
	directory := filepath.Join(parent, "data")
	if err := os.Mkdir(directory, 0o755); err != nil {
		t.Fatal(err)
	}
	for path, mode := range map[string]os.FileMode{filepath.Dir(parent): 0o711, parent: 0o311} {
		if err := os.Chmod(path, mode); err != nil {
			t.Fatal(err)
		}
	}
	t.Cleanup(func() { _ = os.Chmod(parent, 0o700) })
	if os.Geteuid() == 0 { // Root ignores modes. The file system user ID belongs to the thread.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_ = unix.Setfsuid(65534)
		defer func() { _ = unix.Setfsuid(0) }()
	}
	if _, err := vfs.OS.List(parent); !os.IsPermission(err) {
		t.Fatalf("listing the parent gave error %v, expected a permission error", err)
	}
	if err := vfs.OS.MkdirAll(directory); err != nil {
		t.Fatal(err)
	}
}
