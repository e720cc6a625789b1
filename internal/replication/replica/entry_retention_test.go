package replica

import "testing"

func TestRetainedEntriesStayWithinTheMemoryLimitAndAreCharged(t *testing.T) {
	const memoryBytes = 1 << 20
	m := newHostMesh(t, func(options *HostOptions) {
		options.CatchUp, options.EntryRetentionBytes, options.MemoryBytes = CatchUpEntries, 1<<30, memoryBytes
	})
	m.disconnectNode(followerNode)
	for range 16 {
		m.writeSegment(memoryBytes / 4)
	}
	leader := m.nodes[leaderNode]
	core := leader.groups.find(remoteShard).core
	actual := core.BytesAfter(core.Base().Index)
	if actual > memoryBytes/4 || actual < memoryBytes/8 { // The memtables leave about a third free.
		t.Errorf("the leader retains %d bytes of entries, expected from an eighth to a quarter of MemoryBytes = %d", actual, memoryBytes)
	}
	leader.maintenance.tick()
	if chargedBytes := leader.MemoryBytes(); chargedBytes < actual {
		t.Errorf("MemoryBytes returns %d, expected at least the %d of the retained entries", chargedBytes, actual)
	}
}
