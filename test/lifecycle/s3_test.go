package lifecycle_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/s3"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/test/harness"
)

const bucketURL = "s3://backups/wind"

// startS3Server starts a server with the bucket, and sets the variables of the commands.
func startS3Server(t *testing.T, cluster *harness.Cluster) s3.Config {
	endpoint := harness.StartS3Server(t, cluster, "backups").EndpointURL().String()
	config := s3.Config{URL: bucketURL, Endpoint: endpoint, AccessKeyID: harness.S3AccessKeyID, SecretAccessKey: harness.S3SecretAccessKey}
	t.Setenv("SENSORLOG_S3_ENDPOINT", config.Endpoint)
	t.Setenv("AWS_ACCESS_KEY_ID", config.AccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", config.SecretAccessKey)
	t.Setenv("AWS_SESSION_TOKEN", "")
	return config
}

func uploadBytes(t *testing.T, bucket *s3.FS, objectPath string, content []byte, finalErr error) error {
	return bucket.Upload(t.Context(), objectPath, int64(len(content)), func(destination io.Writer) error {
		_, err := destination.Write(content)
		return errors.Join(err, finalErr)
	})
}

func TestBackupInBucket(t *testing.T) {
	source := harness.Start(t, harness.Options{Shards: shardCount, Flags: smallSegments})
	config := startS3Server(t, source)
	bucket, err := s3.New(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Run("an upload is atomic", func(t *testing.T) { checkUploads(t, bucket) })
	t.Run("the lock of a crashed command expires", func(t *testing.T) { checkLockExpiry(t, source, bucket) })

	node := source.Nodes[0]
	requireWrite(t, source, node, buildDay("power", 20))
	requireWrite(t, source, node, buildDay("power", 3))
	requireOutput(t, node, "", "retention", "set", "--readings", formatPeriod(10), "--confirm")
	requireOutput(t, node, "to "+bucketURL, "backup", bucketURL)
	requireOutput(t, node, "000002-", "backup", bucketURL)

	shardNames, err := bucket.List(path.Join(bucket.Root, "segments"))
	if err != nil || len(shardNames) == 0 {
		t.Fatalf("the bucket has the shards %v, error %v", shardNames, err)
	}
	shardPath := path.Join(bucket.Root, "segments", shardNames[0])
	names, err := bucket.List(shardPath)
	for _, name := range names {
		err = errors.Join(err, uploadBytes(t, bucket, path.Join(shardPath, name), []byte("damaged"), nil))
	}
	orphanPath := path.Join(shardPath, strings.Repeat("0", 32)+".segment")
	if err = errors.Join(err, uploadBytes(t, bucket, orphanPath, []byte("unused"), nil)); err != nil {
		t.Fatal(err)
	}
	requireFailure(t, node, "cannot be restored", "backup", "verify", bucketURL)

	requireWrite(t, source, node, buildDay("power", 2))
	expectedDigests := readDigests(t, node)
	source.Nodes[2].Kill()
	requireOutput(t, node, "Removed 000001-", "backup", bucketURL, "--keep", "1")
	requireOutput(t, node, "every file is intact", "backup", "verify", bucketURL)
	if _, err := bucket.Open(orphanPath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("opening an unused segment after --keep: %v, expected it to be removed", err)
	}
	requireFailure(t, node, "missing", "backup", "s3://missing/wind")
	if strings.Contains(node.ReadLog(), config.SecretAccessKey) {
		t.Error("the node has logged the secret key")
	}
	source.KillAll()

	cluster := harness.New(t, harness.Options{Nodes: 4, Shards: shardCount})
	for _, restored := range cluster.Nodes {
		startRestore(t, cluster, restored, bucketURL)
	}
	waitUntilAllReady(cluster)
	requireDigests(t, cluster.Nodes[0], expectedDigests)
	if actual, expected := countAggregated(t, cluster.Nodes[0], "power"), 3*turbineCount*readingsPerDay; actual != expected {
		t.Errorf("aggregates count %d readings, expected %d with those that have expired into rollups", actual, expected)
	}
}

func checkUploads(t *testing.T, bucket *s3.FS) {
	for _, sizeBytes := range []int{1, s3.PartBytes, 2*s3.PartBytes + 5} {
		content := make([]byte, sizeBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(content) // It cannot fail.
		objectPath := fmt.Sprint("/scratch/", sizeBytes)
		if uploadBytes(t, bucket, objectPath, content, errors.New("wrong hash")) == nil {
			t.Errorf("%d bytes: a failed verification gave no error", sizeBytes)
		}
		if _, err := bucket.Open(objectPath); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%d bytes: opening a failed upload: %v, expected no object", sizeBytes, err)
		}
		if err := uploadBytes(t, bucket, objectPath, content, nil); err != nil {
			t.Fatal(err)
		}
		if actual, err := vfs.ReadFile(bucket, objectPath); !bytes.Equal(actual, content) {
			t.Errorf("read %d bytes, error %v; expected the %d uploaded ones", len(actual), err, sizeBytes)
		}
	}
}

func checkLockExpiry(t *testing.T, cluster *harness.Cluster, bucket *s3.FS) {
	_, unlock, err := bucket.Lock(time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	requireFailure(t, cluster.Nodes[0], "in use by another command", "backup", bucketURL)
	unlock()

	if err := uploadBytes(t, bucket, path.Join(bucket.Root, "locks", "crashed"), []byte{'\n'}, nil); err != nil {
		t.Fatal(err)
	}
	var locked *s3.FS
	cluster.WaitUntil("the lock is taken over", func() (err error) {
		locked, unlock, err = bucket.Lock(3 * time.Second)
		return err
	})
	unlock()
	if _, err := locked.List(bucket.Root); !errors.Is(err, context.Canceled) {
		t.Errorf("listing without the lock: %v, expected a failure", err)
	}
}
