package replica

import (
	"encoding/binary"
	"testing"
)

func TestIdleShardMergesItsSegments(t *testing.T) {
	pair := newHostPair(t)
	leader := pair.hosts[1].groups.find(0)
	leader.core.ProposeSeal()
	pair.hosts[1].touch(leader)
	for _, expectedCount := range []int{2, 1} {
		pair.runTicks(int(idleMergeTicks) * 2 / 3)
		for _, host := range pair.hosts[1:] {
			if actual := host.groups.find(0).store.Stats().SegmentCount; actual != expectedCount {
				t.Fatalf("node %d has %d segments at tick %d, expected %d", host.options.Node, actual, host.now, expectedCount)
			}
		}
	}
}

func TestFrameOfLevelZeroMarksPeerOutdated(t *testing.T) {
	pair := newHostPair(t)
	host := pair.hosts[1]
	if pair.runTicks(3 * int(ticksPerSecond)); host.mayHaveOutdatedPeer() {
		t.Fatal("a peer counts as outdated, expected none")
	}
	frame := binary.AppendUvarint(binary.LittleEndian.AppendUint64([]byte{frameVersion, 0}, 7), 1)
	if err := host.HandleFrame(2, frame); err != nil || !host.mayHaveOutdatedPeer() {
		t.Fatalf("error is %v and mayHaveOutdatedPeer is %t, expected none and true", err, host.mayHaveOutdatedPeer())
	}
}
