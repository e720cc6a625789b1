package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestBackupLocationIsNeverTakenForARelativePath(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory)
	for _, location := range []string{"gs://bucket/x", "https://host/x", "file:///x", "s3:/bucket", "S3://bucket", "user@host:/x", "remote:bucket",
		"127.0.0.1:/x", "[::1]:/x", "2nd-host:x", "_backup@10.0.0.1:/x", ":s3:bucket"} {
		_, err := backupDirectoryFlags{Directory: location, Concurrency: 1}.openDirectory(t.Context())
		if err == nil || !strings.Contains(err.Error(), "not supported") {
			t.Errorf("%s: error %v, expected a refusal", location, err)
		}
	}
	if entries, err := os.ReadDir(directory); len(entries) > 0 || err != nil {
		t.Errorf("the working directory has %v, error %v; expected nothing", entries, err)
	}
	opened, err := backupDirectoryFlags{Directory: "./a:b", Concurrency: 1}.openDirectory(t.Context())
	if expected := filepath.Join(directory, "a:b"); err != nil || opened.String() != expected {
		t.Errorf("actual %v, %v; expected %s", opened, err, expected)
	}
}
