package system

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs"
	"github.com/juniper-grid/sensorlog/test/apiclient"
	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/load"
)

// mountSmallDisk puts the data directory of a stopped node on a tmpfs of its own.
func mountSmallDisk(t *testing.T, node *harness.Node) { mountDisk(t, node, 256<<20) }

func mountDisk(t *testing.T, node *harness.Node, sizeBytes int) {
	requireNoError(t, os.Mkdir(node.DataDirectory, 0o755))
	if err := syscall.Mount("tmpfs", node.DataDirectory, "tmpfs", 0, fmt.Sprint("size=", sizeBytes)); err != nil {
		t.Skipf("cannot mount a tmpfs: %v", err)
	}
	t.Cleanup(func() {
		node.Kill()
		requireNoError(t, syscall.Unmount(node.DataDirectory, 0))
	})
}

// fillDisk takes all free space of the node's disk, and returns a function that frees it.
func fillDisk(t *testing.T, node *harness.Node) (free func()) {
	file, err := os.CreateTemp(node.DataDirectory, "filler")
	requireNoError(t, err)
	requireNoError(t, os.Remove(file.Name()))
	free = func() { _ = file.Close() }
	t.Cleanup(free)
	for block := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	return free
}

func TestFullDisksRefuseWritesServeReadsAndRecover(t *testing.T) {
	runInParallel(t)
	cluster := harness.New(t, newSingleShardOptions())
	for _, node := range cluster.Nodes {
		mountSmallDisk(t, node)
	}
	cluster.StartStoppedNodes()
	cluster.WaitUntilReady()
	requireWrite(t, cluster.Nodes[0], "", formatFleetLines(1), http.StatusNoContent)
	w := startWorkload(t, cluster, load.Options{ReadingsPerSecond: 1_000_000})
	waitForIncrease(cluster, cluster.Nodes[0], flushBytesMetric, 300e3)

	leader := cluster.FindLeader(findBusiestShard(t, cluster))
	w.recordFault("the disk of "+leader.Name+" is full", func() {
		defer fillDisk(t, leader)()
		// This is several times the memory of the full node, so the other two must carry on without it.
		target := w.background.ReadingCount() + 10_000_000
		cluster.WaitUntil("the load continues", func() error {
			if count := w.background.ReadingCount(); count < target {
				return fmt.Errorf("%d readings are acknowledged, expected %d", count, target)
			}
			return nil
		})
	})
	cluster.WaitUntilCaughtUp()

	w.recordFault("all disks are full", func() {
		for _, node := range cluster.Nodes {
			defer fillDisk(t, node)()
		}
		for _, node := range cluster.Nodes {
			cluster.WaitUntil(node.Name+" rejects writes", func() error {
				if result := client.Write(node.URL, apiclient.WriteRequest{Body: []byte("probe,site=test value=1 1")}); result.Outcome != "rejected" {
					return fmt.Errorf("it answered %+v", result)
				}
				return nil
			})
		}
		for _, node := range cluster.Nodes {
			requireNoError(t, checkFleetValue(node, true, 1))
			cluster.WaitUntil(node.Name+" serves leader reads", func() error { return checkFleetValue(node, false, 1) })
		}
	})
	writeUntilAcknowledged(cluster, leader, "after", formatFleetLines(2))
	cluster.KillAll()
	cluster.StartStoppedNodes()
	w.finishAndVerify()
}

func TestLeaderWithStalledDiskStepsDown(t *testing.T) {
	runInParallel(t)
	options := newCompactingOptions()
	options.Failpoints = true
	cluster := harness.New(t, options)
	stalled, stallFile := cluster.Nodes[0], filepath.Join(t.TempDir(), "stall")
	stalled.Start("SENSORLOG_FAILPOINT_STALL_FILE=" + stallFile)
	cluster.StartStoppedNodes()
	cluster.WaitUntilReady()
	w := startWorkload(t, cluster, load.Options{})
	waitForIncrease(cluster, stalled, flushBytesMetric, 0)
	w.recordFault("the disk of "+stalled.Name+" stalls", func() {
		requireNoError(t, os.WriteFile(stallFile, nil, 0o644))
		cluster.WaitUntil("other nodes lead all shards", func() error {
			status, err := cluster.Nodes[1].Status()
			for _, shard := range status.Shards {
				if shard.Leader == "" || shard.Leader == stalled.Name {
					return fmt.Errorf("shard %d has leader %q", shard.ID, shard.Leader)
				}
			}
			return err
		})
		for value, node := range cluster.Nodes {
			writeUntilAcknowledged(cluster, node, "through "+node.Name, formatFleetLines(value))
			requireNoError(t, checkFleetValue(node, false, int64(value)))
		}
		waitForIncrease(cluster, cluster.Nodes[1], flushBytesMetric, 1e6)
		requireNoError(t, os.Remove(stallFile))
	})
	w.finishAndVerify()
}

// restartOnFullDisk writes value to a single node, stops it with stop, and starts it on a full disk. It returns a function that frees the disk.
func restartOnFullDisk(t *testing.T, cluster *harness.Cluster, value int, stop func()) (free func()) {
	node := cluster.Nodes[0]
	writeUntilAcknowledged(cluster, node, fmt.Sprint(value), formatFleetLines(value))
	stop()
	free = fillDisk(t, node)
	node.Start()
	return free
}

func startSingleNodeOnSmallDisk(t *testing.T) *harness.Cluster {
	cluster := harness.New(t, harness.Options{Nodes: 1, Shards: 2})
	mountSmallDisk(t, cluster.Nodes[0])
	cluster.StartStoppedNodes()
	cluster.WaitUntilReady()
	return cluster
}

func TestSingleNodeRestartedOnAFullDiskServesLeaderReads(t *testing.T) {
	runInParallel(t)
	cluster := startSingleNodeOnSmallDisk(t)
	node := cluster.Nodes[0]
	for value, stop := range []func(){node.Kill, node.Stop} {
		free := restartOnFullDisk(t, cluster, value, stop)
		cluster.WaitUntil("the node serves leader reads", func() error { return checkFleetValue(node, false, int64(value)) })
		readings, err := client.ReadReadings(node.URL, apiclient.Query{Selector: `power{turbine="t0"}`})
		if err != nil || len(readings) != 1 {
			t.Fatalf("the read of one turbine returned %+v with error %v, expected one reading", readings, err)
		}
		free()
	}
	writeUntilAcknowledged(cluster, node, "last", formatFleetLines(9))
	node.Restart()
	requireFleetValueOnAllNodes(cluster, 9)
}

// After a reboot the replicas need a read of the cluster map, and no controller can start without a write.
func TestSingleNodeRebootedOnAFullDiskServesReads(t *testing.T) {
	runInParallel(t)
	cluster := startSingleNodeOnSmallDisk(t)
	node := cluster.Nodes[0]
	restartOnFullDisk(t, cluster, 1, node.PowerOff)
	cluster.WaitUntil("the node serves leader reads", func() error { return checkFleetValue(node, false, 1) })
}

// startSingleNodeWithFullDisk returns a node that has data and can write nothing, and a function that frees its disk.
func startSingleNodeWithFullDisk(t *testing.T) (cluster *harness.Cluster, free func()) {
	cluster = startSingleNodeOnSmallDisk(t)
	node := cluster.Nodes[0]
	writeUntilAcknowledged(cluster, node, "first", formatFleetLines(1))
	// The node cannot open a directory as its ballast, and so has none, as on a file system that cannot allocate one.
	node.Stop()
	ballastPath := filepath.Join(node.DataDirectory, diskspace.BallastName)
	requireNoError(t, errors.Join(os.Remove(ballastPath), os.Mkdir(ballastPath, 0o700)))
	node.Start()
	writeUntilAcknowledged(cluster, node, "second", formatFleetLines(1))
	free = fillDisk(t, node)
	cluster.WaitUntil("the write-ahead log is full", func() error {
		// Unlike a batch, a deletion is not refused at the disk reserve.
		_, _ = node.Run("delete", `{turbine="t1"}`, "--confirm")
		status, err := node.Get("/api/v1/cluster")
		if !strings.Contains(status, "write-ahead log") {
			return fmt.Errorf("the status is %s with error %w", status, err)
		}
		return nil
	})
	return cluster, free
}

func TestCommandsOnAFullDiskNameTheRemedy(t *testing.T) {
	runInParallel(t)
	cluster, free := startSingleNodeWithFullDisk(t)
	node := cluster.Nodes[0]
	commands := [][]string{{"delete", `{turbine="t0"}`, "--confirm"}, {"verify"}, {"node", "force-recovery"}}
	var runs sync.WaitGroup
	for _, arguments := range commands {
		runs.Go(func() {
			const remedy = "remove files other than sensorlog's"
			if output, err := node.Run(arguments...); err == nil || !strings.Contains(output+err.Error(), remedy) {
				t.Errorf("%v printed %q with error %v, expected a failure with %q", arguments, output, err, remedy)
			}
		})
	}
	_, err := node.Run("backup", t.TempDir()) // It needs no space on the node.
	runs.Wait()
	requireNoError(t, err)
	free()
	for _, arguments := range commands {
		cluster.WaitUntil(fmt.Sprint(arguments, " succeeds"), func() error {
			_, err := node.Run(arguments...)
			return err
		})
	}
}

// formatNoise returns incompressible readings of the year 2023.
func formatNoise(random *rand.Rand) (body []byte) {
	for line := range 200 {
		body = fmt.Appendf(body, "noise,site=test,turbine=t%d ", line%4)
		for field := range 25 {
			body = fmt.Appendf(body, "v%d=%di,", field, random.Int64())
		}
		body = fmt.Appendf(body[:len(body)-1], " %d\n", 1700000000e9+random.Int64N(int64(time.Hour)))
	}
	return body
}

// writeUntilDiskReserve writes until node refuses a batch.
func writeUntilDiskReserve(t *testing.T, node *harness.Node, random *rand.Rand) {
	for {
		result := client.Write(node.URL, apiclient.WriteRequest{Body: formatNoise(random)})
		if result.Status == http.StatusServiceUnavailable && strings.Contains(result.Message, "reserved for deletions") {
			return
		}
		if result.Status != http.StatusNoContent && result.Status != http.StatusServiceUnavailable || strings.Contains(result.Message, "cannot be written") {
			t.Fatalf("the write returned %+v, expected success or a refusal at the disk reserve", result)
		}
		time.Sleep(10 * time.Millisecond) // The reserve scales with the disk, so the write rate must too.
	}
}

func TestRemovalsFreeADiskThatWritesHaveFilled(t *testing.T) {
	for name, arguments := range map[string][]string{
		"deletion":  {"delete", `{_measurement="noise",turbine!="t0"}`, "--confirm"},
		"retention": {"retention", "set", "--readings", "1d", "--confirm"},
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t)
			cluster := harness.New(t, harness.Options{Nodes: 1, Shards: 1, Flags: []string{"--seal-size", "256KiB"}})
			node := cluster.Nodes[0]
			mountSmallDisk(t, node)
			requireNoError(t, syscall.Mount("tmpfs", node.DataDirectory, "tmpfs", syscall.MS_REMOUNT, "size=16m"))
			cluster.StartStoppedNodes()
			cluster.WaitUntilReady()
			random := rand.New(rand.NewPCG(1, 2))
			cluster.WaitUntil("the status names the nearly full disk", func() error {
				writeUntilDiskReserve(t, node, random)
				time.Sleep(500 * time.Millisecond) // A refusal during a merge ends with that merge.
				if status, err := node.Get("/api/v1/cluster"); !strings.Contains(status, "their disks are nearly full") {
					return fmt.Errorf("the status is %s with error %w", status, err)
				}
				return nil
			})
			readFreeBytes := func() int64 {
				freeBytes, err := vfs.OS.FreeBytes(node.DataDirectory)
				requireNoError(t, err)
				return freeBytes
			}
			expectedBytes := readFreeBytes() + 2<<20
			cluster.WaitUntil("the node serves leader reads", func() error {
				_, err := client.ReadReadings(node.URL, apiclient.Query{Selector: `v0{turbine="t0"}`})
				return err
			})
			cluster.WaitUntil(fmt.Sprint(arguments, " succeeds"), func() error {
				_, err := node.Run(arguments...)
				return err
			})
			cluster.WaitUntil("space is freed", func() error {
				if freeBytes := readFreeBytes(); freeBytes < expectedBytes {
					return fmt.Errorf("%d bytes are free, expected at least %d", freeBytes, expectedBytes)
				}
				return nil
			})
			writeUntilAcknowledged(cluster, node, "", "probe,site=test value=1")
		})
	}
}

func TestDeletionFreesADiskThatAnotherProgramHasFilled(t *testing.T) {
	runInParallel(t)
	cluster := startSingleNodeOnSmallDisk(t)
	node := cluster.Nodes[0]
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 100 {
		writeUntilAcknowledged(cluster, node, fmt.Sprint(index), string(formatNoise(random)))
	}
	fillDisk(t, node)
	writeUntilDiskReserve(t, node, random)
	_, err := node.Run("delete", `{_measurement="noise"}`, "--confirm")
	requireNoError(t, err)
	writeUntilAcknowledged(cluster, node, "last", formatFleetLines(1))
}
