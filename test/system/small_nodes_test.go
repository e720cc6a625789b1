package system

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/load"
)

// waitForReadings waits until count further readings of running are acknowledged.
func waitForReadings(cluster *harness.Cluster, running *load.Load, count int64) {
	expected := running.ReadingCount() + count
	cluster.WaitUntil("the load makes progress", func() error {
		if actual := running.ReadingCount(); actual < expected {
			return fmt.Errorf("%d readings are acknowledged, expected %d", actual, expected)
		}
		return nil
	})
}

// Each fault leaves the node behind the slow link in every majority, with the backlog of the burst.
func TestSmallNodesBehindASlowLinkSurviveABurstAndFaults(t *testing.T) {
	runInParallel(t)
	const (
		limitBytes    = 64 << 20
		capBytes      = limitBytes * 4 / 3 // That of a container in which the limit is the default.
		phaseReadings = 100_000
	)
	cluster := harness.Start(t, harness.Options{Shards: 6, MemoryLimit: fmt.Sprint(limitBytes>>20, "MiB"), Proxies: true})
	killed, paused, slow := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	cluster.CapMemory(capBytes)
	cluster.LimitRate(slow, 20_000_000)
	steady := load.Start(load.Options{URLs: cluster.URLs(), Seed: 1, ReadingsPerSecond: 50_000})
	t.Cleanup(steady.Abort)
	waitForReadings(cluster, steady, phaseReadings)

	// The first batches alone have 13 MB, which exceeds the memory for writes of the node that gets them.
	burst := load.Start(load.Options{URLs: []string{killed.URL}, Seed: 2, Farms: 36, TurbinesPerFarm: 1, TicksPerBatch: 1000, ReadingsPerSecond: 3_000_000})
	t.Cleanup(burst.Abort)
	waitForReadings(cluster, burst, 1)
	requireNoError(t, burst.Finish(harness.Timeout))

	killed.Kill()
	waitForReadings(cluster, steady, phaseReadings)
	killed.Start()
	cluster.WaitUntilReady()
	paused.PauseAndWait()
	waitForReadings(cluster, steady, phaseReadings)
	paused.Resume()

	requireNoError(t, steady.Finish(harness.Timeout))
	requireEqualReplicas(t, cluster, steady)
	requireNoError(t, burst.VerifyAllNodes([]string{slow.URL}, harness.Timeout))
}
