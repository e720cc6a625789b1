package system

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// No client writes, so only the backup can reveal that the leader cannot write its segments.
func TestBackupPassesOverAnIdleLeaderThatCannotFlush(t *testing.T) {
	for _, fault := range []string{"stalled", "full"} {
		t.Run(fault, func(t *testing.T) {
			runInParallel(t)
			cluster := harness.New(t, harness.Options{Shards: 1, Failpoints: true})
			stallDirectory := t.TempDir()
			for _, node := range cluster.Nodes {
				node.Start("SENSORLOG_FAILPOINT_STALL_FILE=" + filepath.Join(stallDirectory, node.Name))
			}
			cluster.WaitUntilReady()
			writeUntilAcknowledged(cluster, cluster.Nodes[0], "", formatFarmLines("north", 0, 4, 1))
			cluster.WaitUntilCaughtUp()
			leader := cluster.FindLeader(0)
			defer leader.Kill()
			if fault == "full" { // Every write to a file fails.
				requireNoError(t, unix.Prlimit(leader.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
			} else {
				for _, name := range []string{leader.Name, leader.Name + ".flush"} {
					requireNoError(t, os.WriteFile(filepath.Join(stallDirectory, name), nil, 0o644))
				}
			}
			requireCommand(t, leader, "backup", filepath.Join(t.TempDir(), "backups"))
		})
	}
}

func TestVerifyNamesAPausedReplica(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 1})
	writeUntilAcknowledged(cluster, cluster.Nodes[0], "", formatFarmLines("north", 0, 4, 1))
	leader := cluster.FindLeader(0)
	paused := cluster.Nodes[0]
	if paused == leader {
		paused = cluster.Nodes[1]
	}
	paused.Pause()
	defer paused.Resume()
	if output, err := leader.Run("verify"); err == nil || !strings.Contains(output, "No digest from "+paused.Name) {
		t.Fatalf("verify gave %v and %q, expected a failure that names %s", err, output, paused.Name)
	}
}
