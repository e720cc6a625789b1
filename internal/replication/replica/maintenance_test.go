package replica

import "testing"

func TestIdleShardMergesItsSegments(t *testing.T) {
	pair := newHostPair(t)
	leader := pair.hosts[1].groups.find(0)
	leader.core.ProposeSeal()
	pair.hosts[1].queueAdvance(leader)
	for _, expectedCount := range []int{2, 1} {
		pair.runTicks(int(idleMergeTicks) * 2 / 3)
		for _, host := range pair.hosts[1:] {
			if actual := host.groups.find(0).store.Stats().SegmentCount; actual != expectedCount {
				t.Fatalf("node %d has %d segments at tick %d, expected %d", host.options.Node, actual, host.now, expectedCount)
			}
		}
	}
}
