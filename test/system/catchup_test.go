package system

import (
	"os"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/load"
)

// pauseAndCatchUp pauses one node while wait runs, and requires it to converge
// by segments while the load continues. The other nodes receive only entries,
// so the final comparison covers replicas fed by either.
func pauseAndCatchUp(t *testing.T, cluster *harness.Cluster, loadOptions load.Options, wait func()) {
	paused := cluster.Nodes[2]
	loadOptions.URLs = cluster.URLs()[:2]
	w := startWorkload(t, cluster, loadOptions)
	waitForIncrease(cluster, paused, entryBytesMetric, 1e6)
	countBefore, pauseStart := w.background.ReadingCount(), time.Now()
	w.recordFault("pause "+paused.Name, func() {
		paused.Pause()
		wait()
		paused.Resume()
	}, paused)
	resumeTime := time.Now()
	t.Logf("%.0f readings/s during the pause", float64(w.background.ReadingCount()-countBefore)/resumeTime.Sub(pauseStart).Seconds())
	cluster.WaitUntilCaughtUp()
	t.Logf("%s holds all that it missed after %v", paused.Name, time.Since(resumeTime))
	waitForIncrease(cluster, paused, entryBytesMetric, 1e6)
	cluster.WaitUntilCaughtUp()
	for _, node := range cluster.Nodes {
		t.Logf("%s received %.0f bytes of entries and %.0f of segments", node.Name, node.ReadMetric(entryBytesMetric), node.ReadMetric(segmentBytesMetric))
	}
	if paused.ReadMetric(segmentBytesMetric) == 0 {
		t.Errorf("%s received no segment", paused.Name)
	}
	w.finishAndVerify()
}

func TestPausedFollowerCatchesUpBySegments(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, newCompactingOptions())
	pauseAndCatchUp(t, cluster, load.Options{ReadingsPerSecond: 1_000_000}, func() {
		waitForIncrease(cluster, cluster.Nodes[0], flushBytesMetric, 10e6)
	})
}

func TestFollowerPausedForOneMinuteAtFleetRates(t *testing.T) {
	if os.Getenv("SENSORLOG_TEST_FULL_RATE") == "" {
		t.Skip("set SENSORLOG_TEST_FULL_RATE=1 on a machine with 16 cores, 16 GiB of memory and 10 GB of disk")
	}
	for name, readingsPerSecond := range map[string]int{"sustained": 4_000_000, "burst": 10_000_000} {
		t.Run(name, func(t *testing.T) {
			cluster := harness.Start(t, harness.Options{Shards: 120, MemoryLimit: "4GiB"})
			options := load.Options{Farms: 300, TurbinesPerFarm: 100, Fields: 67, TicksPerBatch: 1, ReadingsPerSecond: readingsPerSecond}
			pauseAndCatchUp(t, cluster, options, func() { time.Sleep(time.Minute) })
		})
	}
}

// TestReplicasFedByEntriesAndBySegmentsAgree keeps one node down for a whole
// load with late and changed duplicates, so that it receives them in segments only.
func TestReplicasFedByEntriesAndBySegmentsAgree(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, newSingleShardOptions())
	fedByEntries, fedBySegments := cluster.Nodes[1], cluster.Nodes[2]
	fedBySegments.Stop()
	background := load.Start(load.Options{URLs: cluster.URLs()[:2]})
	defer background.Abort()
	waitForIncrease(cluster, fedByEntries, compactionBytesMetric, 0)
	requireNoError(t, background.Finish(harness.Timeout))
	fedBySegments.Start()
	requireEqualReplicas(t, cluster, background)
	if received := fedByEntries.ReadMetric(segmentBytesMetric); received != 0 {
		t.Errorf("%s received %.0f bytes of segments, expected none", fedByEntries.Name, received)
	}
	if segments, entries := fedBySegments.ReadMetric(segmentBytesMetric), fedBySegments.ReadMetric(entryBytesMetric); segments <= entries {
		t.Errorf("%s received %.0f bytes of segments and %.0f of entries, expected mostly segments", fedBySegments.Name, segments, entries)
	}
}
