package node

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestChangeOfHostRestartsTheAgeOfTheDisk(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	if seconds := loadDiskSeconds(directory, false); seconds != math.MaxInt64 {
		t.Fatalf("a directory without replicas has the time %d, expected none", seconds)
	}
	if err := os.Mkdir(filepath.Join(directory, replicaDirectoryName), 0o700); err != nil {
		t.Fatal(err)
	}
	created := loadDiskSeconds(directory, false)
	time.Sleep(1100 * time.Millisecond)
	unchanged, changed, restarted := loadDiskSeconds(directory, false), loadDiskSeconds(directory, true), loadDiskSeconds(directory, false)
	if unchanged != created || changed <= created && created != math.MaxInt64 || restarted != changed {
		t.Errorf("the times are %d, %d, %d and %d, expected one increase, at the change of the host", created, unchanged, changed, restarted)
	}
}
