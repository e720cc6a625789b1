package directory

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestRestoredShardDoesNotInheritTheCheckOfAForcedRecovery(t *testing.T) {
	n := newSingleNode(t)
	n.server.config.RestoredClusterID = "restored"
	restored, _, err := store.Open(memfs.New(), "/store", store.NewShared(store.SharedOptions{Layout: n.server.config.Layout, RestoredClusterID: "restored"}))
	if err != nil {
		t.Fatal(err)
	}
	n.stores[0] = restored
	recovered := shardEpoch{epoch: 1}
	requireChecked := func(expected bool) {
		t.Helper()
		snapshot := restored.Snapshot()
		defer snapshot.Release()
		if actual := !MayHaveLostRebuild(snapshot, recovered.epoch); actual != expected {
			t.Fatalf("isChecked = %t, expected %t", actual, expected)
		}
	}
	n.applyCommand(0, store.EncodeMarkers(0, encodeCheckedMarker(recovered.epoch, "")))
	requireChecked(false)
	if err := n.server.checkShard(recovered, 0, 1); err != nil {
		t.Fatal(err)
	}
	requireChecked(true)
}
