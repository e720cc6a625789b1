package security

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/test/harness"
)

// An earlier client has spooled the batches, so their outcomes are unknown until their IDs are canceled.
func TestSpooledBatchesOutsideTheScopeHoldBackNoOthers(t *testing.T) {
	f := startClusterWithAdmin(t, harness.Options{Nodes: 1, Shards: 2})
	if err := writeWithClient(t, f.openClient(f.Nodes[0].URL, f.admin), 1, "f2/taken/power"); err != nil {
		t.Fatal(err)
	}
	config := client.Config{URLs: []string{f.Nodes[0].URL}, Token: "wrong", SpoolDirectory: t.TempDir(), MaxInFlight: 1}
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	earlier, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	// The routes, the names and the leader each refuse one batch.
	for _, names := range [][3]string{{"f2", "t1", "power"}, {"f1", "t2", "pitch"}, {"f1", "taken", "power"}, {"f1", "t3", "power"}} {
		var batch client.Batch
		source, err := client.NewSource("", "turbine", map[string]string{"farm": names[0], "turbine": names[1]})
		if err = errors.Join(err, batch.Add(source, time.Unix(1, 0), client.Float(names[2], 7))); err == nil {
			_, err = earlier.Send(ctx, &batch)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := earlier.Close(); err != nil {
		t.Fatal(err)
	}

	for _, step := range []struct {
		token                    string
		failedCount, storedCount int
	}{{f.createScopedToken(`power{farm="f1"}`), 3, 1}, {f.admin, 0, 4}} {
		config.Token = step.token
		writer, err := client.New(config)
		if err != nil {
			t.Fatal(err)
		}
		flushErr := errors.Join(writer.Flush(ctx), writer.Close())
		failed, _ := filepath.Glob(filepath.Join(config.SpoolDirectory, "*.failed"))
		if state := f.describeState(); len(failed) != step.failedCount || strings.Count(state, "=7 ") != step.storedCount || (flushErr == nil) != (len(failed) == 0) {
			t.Fatalf("error %v, failed files %v and the state\n%s\nexpected %d files and %d readings", flushErr, failed, state, step.failedCount, step.storedCount)
		}
		for _, path := range failed {
			if err := os.Rename(path, strings.TrimSuffix(path, ".failed")); err != nil {
				t.Fatal(err)
			}
		}
	}
}
