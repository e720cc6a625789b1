package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
)

func TestOutputFileReplacesOnlyOnRequest(t *testing.T) {
	for mayReplace, expected := range map[bool]string{false: "other", true: "export"} {
		path := filepath.Join(t.TempDir(), "report.csv")
		file, err := createOutputFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := file.WriteString("export"); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte("other"), 0o600); err != nil {
			t.Fatal(err)
		}
		commitErr := file.commit(mayReplace)
		if actual, _ := os.ReadFile(path); string(actual) != expected || (commitErr == nil) != mayReplace {
			t.Errorf("mayReplace is %t: the file has %q and the error is %v, expected %q", mayReplace, actual, commitErr, expected)
		}
	}
}

// directoryRecorder lists the entries of a directory at each of its syncs.
type directoryRecorder struct {
	vfs.FS
	names []string
}

func (r *directoryRecorder) SyncDirectory(directory string) (err error) {
	r.names, err = r.List(directory)
	return err
}

func TestOutputFileNameIsSynced(t *testing.T) {
	file, err := createOutputFile(filepath.Join(t.TempDir(), "report.csv"))
	if err != nil {
		t.Fatal(err)
	}
	recorder := &directoryRecorder{FS: vfs.OS}
	file.fileSystem = recorder
	if err := file.commit(false); err != nil || !slices.Equal(recorder.names, []string{"report.csv"}) {
		t.Errorf("the synced directory has %q and the error is %v, expected only report.csv", recorder.names, err)
	}
}
