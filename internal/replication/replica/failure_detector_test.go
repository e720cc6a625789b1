package replica

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

func TestSuspicionAdaptsToThePeersFrames(t *testing.T) {
	var detector failureDetector
	var now, suspicionTick uint64
	// run passes tickCount ticks, with a frame at each multiple of intervalTicks.
	run := func(tickCount, intervalTicks uint64) {
		for tick := range tickCount {
			now++
			detector.tick(now, 0, func(topology.NodeID) { suspicionTick = now })
			if (tick+1)%intervalTicks == 0 {
				detector.recordFrame(2, now)
			}
		}
	}
	detector.watch(2, now)
	for _, step := range []struct {
		name                                   string
		tickCount, intervalTicks, silenceTicks uint64
		expectedTicks                          uint64 // Zero for no suspicion.
	}{
		{"new peer", 10, 1, 100, 0},
		{"busy peer", 2 * silenceSampleTicks, 1, 100, minSilenceTicks},
		{"soon after a pause", 10, 1, 100, 0},
		{"heartbeats only", 2 * silenceSampleTicks, HeartbeatTicks, 100, 2*HeartbeatTicks + 1},
		{"short stall", 2 * silenceSampleTicks, 1, ElectionTicks - 1, minSilenceTicks},
		{"after a false suspicion", 2 * silenceSampleTicks, 1, 100, 0},
		{"after the backoff", falseSuspicionBackoffTicks, 1, 100, minSilenceTicks},
	} {
		run(step.tickCount, step.intervalTicks)
		start := now
		suspicionTick = start
		run(step.silenceTicks, step.silenceTicks)
		if suspicionTick-start != step.expectedTicks {
			t.Errorf("%s: suspected after %d ticks, expected %d", step.name, suspicionTick-start, step.expectedTicks)
		}
	}
}
