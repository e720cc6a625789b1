package security

import (
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

// syncRecorder notes the paths that each sync of a directory makes durable.
type syncRecorder struct {
	vfs.FS
	isDurable map[string]bool
}

func (r syncRecorder) SyncDirectory(directory string) error {
	names, err := r.List(directory)
	for _, name := range names {
		r.isDurable[filepath.Join(directory, name)] = true
	}
	return err
}

func TestIssuedFilesAreSynced(t *testing.T) {
	root := t.TempDir()
	recorder := syncRecorder{vfs.OS, map[string]bool{root: true}}
	fileSystem = recorder
	defer func() { fileSystem = vfs.OS }()
	if _, err := IssueCertificates(filepath.Join(root, "a", "b"), [][]string{{"n1"}}, time.Hour); err != nil {
		t.Fatal(err)
	}
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if !recorder.isDurable[path] {
			t.Errorf("%s is in no synced directory", path)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
