package golden

import (
	"errors"
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

var backupSourcePath = flag.String("golden-backup-of", "", "archive of the data directory that TestGenerateBackup backs up")

// TestGenerateBackup writes backup-N.tar.gz beside format-N.tar.gz, with the same expectation.
func TestGenerateBackup(t *testing.T) {
	if *backupSourcePath == "" {
		t.Skip("-golden-backup-of is not set")
	}
	outputPath := strings.Replace(*backupSourcePath, "format-", "backup-", 1)
	requireNewArchive(t, outputPath)
	cluster, node := newCluster(t)
	expected := extractArchive(t, *backupSourcePath, node.DataDirectory)
	node.Start()
	cluster.WaitUntilReady()
	directory := t.TempDir()
	_, err := node.Run("backup", directory, "--token", expected.Token)
	requireNoError(t, err)
	requireNoError(t, os.Rename(filepath.Join(node.DataDirectory, expectationFile), filepath.Join(directory, expectationFile)))
	createArchive(t, outputPath, directory)
}

func TestEarlierBackupsRestore(t *testing.T) {
	forEachArchive(t, "backup-*.tar.gz", func(t *testing.T, archive string) {
		directory, objectDirectory := t.TempDir(), t.TempDir()
		expected := extractArchive(t, archive, directory)
		node := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Backup: directory}).Nodes[0]
		token, err := os.ReadFile(filepath.Join(node.DataDirectory, "admin-token"))
		if !errors.Is(err, fs.ErrNotExist) { // A backup from before 0.5.0 does not record that tokens are required.
			requireNoError(t, err)
		}
		baseURL := addToken(node.URL, strings.TrimSpace(string(token)))
		expected.requireReadings(t, baseURL)
		expected.requireBatchesApplyOnce(t, baseURL)

		t.Log("its segments move to objects")
		for _, arguments := range [][]string{{"tiering", "set", "file://" + objectDirectory, "--after", "0s"}, {"tiering", "run"}, {"verify"}} {
			_, err := node.Run(append(arguments, "--token", strings.TrimSpace(string(token)))...)
			requireNoError(t, err)
		}
		expected.requireReadings(t, baseURL)
		expected.requireBatchesApplyOnce(t, baseURL)
	})
}
