package system

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/load"
)

// TestFaultsUnderLightLoad records a history at a rate that servers with the race detector sustain. CI also runs it with those.
func TestFaultsUnderLightLoad(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 12, Proxies: true, Flags: []string{"--seal-size", "256KiB"}})
	s := &schedule{workload: startWorkload(t, cluster, load.Options{ReadingsPerSecond: 20_000}), random: rand.New(rand.NewPCG(1, 2))}
	_, verifySubscribers := startSubscribers(t, cluster, 1)
	for index, name := range []string{"kill", "pause", "isolate", "terminate", "reset-connections", "wipe"} {
		selected := faults[slices.IndexFunc(faults, func(candidate fault) bool { return candidate.name == name })]
		node := cluster.Nodes[index%len(cluster.Nodes)]
		healthy := cluster.Others(node)[0]
		s.recordFault(name+" "+node.Name, func() {
			selected.inject(s, node)
			waitForIncrease(cluster, healthy, flushBytesMetric, 0)
			cluster.Heal()
			node.Resume()
			cluster.StartStoppedNodes()
		}, node)
		waitUntilFullyReplicated(cluster)
	}
	s.finishAndVerify()
	verifySubscribers("reading", "deletion")
}
