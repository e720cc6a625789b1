package lifecycle_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// flipLargestObject changes one bit in the middle of the largest object under prefix, and returns its key. A second call undoes that.
func flipLargestObject(t *testing.T, objects *harness.ObjectStore, prefix string) string {
	t.Helper()
	listed := slices.Collect(objects.Client.ListObjectsIter(t.Context(), harness.TieringBucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true}))
	largest := slices.MaxFunc(listed, func(left, right minio.ObjectInfo) int { return int(left.Size - right.Size) })
	object, err := objects.Client.GetObject(t.Context(), harness.TieringBucket, largest.Key, minio.GetObjectOptions{})
	var contents []byte
	if err == nil {
		contents, err = io.ReadAll(object)
	}
	if err == nil {
		contents[len(contents)/2] ^= 1
		_, err = objects.Client.PutObject(t.Context(), harness.TieringBucket, largest.Key, bytes.NewReader(contents), largest.Size, minio.PutObjectOptions{})
	}
	if err != nil {
		t.Fatal(err)
	}
	return largest.Key
}

// The server copies objects without verifying them, both into a backup and out of it.
func TestDamagedObjectPassesNeitherABackupNorARestore(t *testing.T) {
	t.Parallel()
	const backupURL = "s3://" + harness.TieringBucket + "/backups"
	objects := harness.NewObjectStore(t)
	source := harness.Start(t, harness.Options{Nodes: 1, Shards: 1, Environment: objects.Environment()})
	objects.Start(t, source)
	node := source.Nodes[0]
	runBackup := func(expectsSuccess bool, arguments ...string) {
		t.Helper()
		if output, err := node.RunWithEnvironment(objects.Environment(), append([]string{"backup"}, arguments...)...); (err == nil) != expectsSuccess {
			t.Fatalf("backup %v printed %q with error %v, expected success: %t", arguments, output, err, expectsSuccess)
		}
	}
	for age := 3; age <= 4; age++ { // Tiering merges the two segments, so the backup lacks the object.
		requireWrite(t, source, node, buildDay("power", age))
		runBackup(true, backupURL, "--no-recheck", "--keep", "1")
	}
	requireOutput(t, node, "Every node can", "tiering", "set", harness.TieringURL, "--after", "0s")
	requireOutput(t, node, "backlog: 0 B", "tiering", "run")
	flipLargestObject(t, objects, "wind/")

	t.Log("damage that no node knows does not replace the intact backup")
	runBackup(false, backupURL, "--no-recheck", "--keep", "1")
	runBackup(true, "verify", backupURL)
	t.Log("known damage is not copied")
	requireFailure(t, node, "damaged object", "verify")
	runBackup(false, backupURL+"-other", "--no-recheck")
	t.Log("the damaged copy of the failed backup is not adopted")
	flipLargestObject(t, objects, "wind/")
	source.WaitUntil("the cluster is healthy", func() error {
		_, err := node.Run("status", "--check")
		return err
	})
	runBackup(true, backupURL, "--no-recheck")
	runBackup(true, "verify", backupURL)
	source.KillAll()

	t.Log("a restore names a damaged file")
	damagedKey := flipLargestObject(t, objects, "backups/")
	restored := harness.New(t, harness.Options{Nodes: 1, Shards: 1, Environment: objects.Environment()})
	arguments := slices.Concat([]string{"restore", backupURL, "--tiering", harness.TieringURL}, buildNodeFlags(t, restored, restored.Nodes[0]))
	if _, err := restored.Nodes[0].RunWithEnvironment(objects.Environment(), arguments...); err == nil || !strings.Contains(err.Error(), damagedKey) {
		t.Fatalf("the restore has the error %v, expected one that names %s", err, damagedKey)
	}
}
