package directory

import (
	"slices"
	"testing"
)

func TestRebuildDropsTheMarkersThatItSupersedes(t *testing.T) {
	const turbineCount = 100
	n := newSingleNode(t)
	n.markDropped(turbineCount)
	for range 5 {
		if _, err := n.server.router.Summarize(true); err != nil {
			t.Fatal(err)
		}
	}
	snapshot := n.stores[0].Snapshot()
	defer snapshot.Release()
	if actual := len(slices.Collect(snapshot.Markers())); actual != 1 {
		t.Errorf("the shard has %d markers, expected 1", actual)
	}
	found, err := n.server.fetchLeaderInventory(0, 0)
	if err != nil {
		t.Fatal(err)
	}
	if len(found.entries) != turbineCount || found.rebuiltEpoch != 5 {
		t.Fatalf("the inventory has %d turbines in epoch %d, expected %d in epoch 5", len(found.entries), found.rebuiltEpoch, turbineCount)
	}
}
