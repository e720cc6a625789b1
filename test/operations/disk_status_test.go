package operations_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/juniper-grid/sensorlog/internal/cluster/clusterstatus"
	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestStatusNamesAFailedDiskUntilItWorks(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Nodes: 3, Shards: 2})
	healthy, failing := cluster.Nodes[0], cluster.Nodes[2]
	setFileSizeLimit := func(limit uint64) {
		if err := unix.Prlimit(failing.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limit, Max: unix.RLIM_INFINITY}, nil); err != nil {
			t.Fatal(err)
		}
	}
	setFileSizeLimit(0)
	writeBatch(t, cluster, healthy, 0)
	waitForStatus(cluster, healthy, "the status names the disk", func(status clusterstatus.Status) error {
		isNamed := slices.ContainsFunc(status.Problems, func(problem clusterstatus.Problem) bool {
			return strings.Contains(problem.Condition, "disk is full, failed or stalled") && slices.Equal(problem.Subjects, []string{failing.Name})
		})
		if !isNamed || status.Health == clusterstatus.Healthy || strings.Contains(fmt.Sprint(status.Problems), "No action") {
			return fmt.Errorf("health %s, problems %v", status.Health, status.Problems)
		}
		return nil
	})
	setFileSizeLimit(unix.RLIM_INFINITY)
	waitForStatus(cluster, healthy, "the cluster is healthy", func(status clusterstatus.Status) error {
		if status.Health != clusterstatus.Healthy {
			return fmt.Errorf("problems %v", status.Problems)
		}
		return nil
	})
}
