package system

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
)

func TestNodeWithoutFreeInodesRestartsServesReadsAndDeletes(t *testing.T) {
	runInParallel(t)
	cluster := startSingleNodeOnSmallDisk(t)
	node := cluster.Nodes[0]
	requireNoError(t, syscall.Mount("tmpfs", node.DataDirectory, "tmpfs", syscall.MS_REMOUNT, "nr_inodes=500"))
	writeUntilAcknowledged(cluster, node, "first", formatFleetLines(1))
	writeUntilAcknowledged(cluster, node, "noise", string(formatNoise(rand.New(rand.NewPCG(1, 2)))))
	cluster.WaitUntil("the node has reserved inodes", func() error {
		_, err := os.Stat(filepath.Join(node.DataDirectory, diskspace.InodeBallastName, "21"))
		return err
	})
	node.PowerOff()
	fillerDirectory := filepath.Join(node.DataDirectory, "filler")
	err := os.Mkdir(fillerDirectory, 0o700)
	for index := 0; err == nil; index++ {
		err = os.WriteFile(filepath.Join(fillerDirectory, fmt.Sprint(index)), nil, 0o600)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	node.Start()
	cluster.WaitUntil("the node serves leader reads", func() error { return checkFleetValue(node, false, 1) })
	cluster.WaitUntil("the status names the inodes", func() error {
		if status, err := node.Get("/api/v1/cluster"); !strings.Contains(status, "inodes are free") {
			return fmt.Errorf("the status is %s with error %w", status, err)
		}
		return nil
	})
	for _, arguments := range [][]string{{"delete", `{_measurement="noise"}`, "--confirm"}, {"backup", t.TempDir()}} {
		_, err := node.Run(arguments...)
		requireNoError(t, err)
	}
	requireNoError(t, os.RemoveAll(fillerDirectory))
	writeUntilAcknowledged(cluster, node, "last", formatFleetLines(2))
}
