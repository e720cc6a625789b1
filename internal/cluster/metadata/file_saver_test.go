package metadata

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/transport"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func buildMapWithRecord(current *Map, value string) *Map {
	next := current.clone()
	next.Version++
	next.Records = map[string]string{"tokens": value}
	next.encode()
	return next
}

func TestStalledDiskDelaysNoMap(t *testing.T) {
	machines := newTestMachines(t, 1)
	startAll(machines)
	requireOneCluster(t, machines)
	agent, disk := machines[0].agent, machines[0].disk
	resumed := make(chan struct{})
	disk.SetHook(func(memfs.Operation, string) error {
		<-resumed
		return nil
	})
	for _, value := range []string{"first", "second"} {
		agent.install(buildMapWithRecord(agent.Map(), value))
		if actual := agent.Map().Records["tokens"]; actual != value {
			t.Fatalf("record = %q, expected %q", actual, value)
		}
	}
	if err := agent.saver.flush(t.Context()); !errors.Is(err, errSaveStalled) {
		t.Errorf("flush returned %v, expected %v", err, errSaveStalled)
	}
	close(resumed)
	for errors.Is(agent.saver.flush(t.Context()), errSaveStalled) {
	}
	// Either copy has the latest record.
	if err := disk.DeleteFile("/data/" + mapFileName); err != nil {
		t.Fatal(err)
	}
	if stored, err := loadIdentity(disk, "/data"); err != nil || stored.clusterMap.Records["tokens"] != "second" {
		t.Fatalf("loadIdentity = %+v, %v; expected the second record", stored, err)
	}
}

func TestReplicatedRecordReachesANodeThatMissedIt(t *testing.T) {
	machines := newTestMachines(t, 4)
	startAll(machines)
	requireOneCluster(t, machines)
	first, failing, lagging := machines[0], machines[1], machines[3]
	lagging.stop()
	failing.disk.SetHook(func(memfs.Operation, string) error { return syscall.EIO })
	first.agent.install(buildMapWithRecord(first.agent.Map(), "first"))
	if names := first.agent.ReplicateMap(t.Context()); !slices.Equal(names, []string{"n2", "n4"}) {
		t.Fatalf("ReplicateMap returned %v, expected n2 and n4", names)
	}
	failing.disk.SetHook(nil)
	if names := first.agent.ReplicateMap(t.Context()); !slices.Equal(names, []string{"n4"}) {
		t.Fatalf("ReplicateMap returned %v, expected n4", names)
	}
	for _, machine := range machines {
		machine.stop()
	}
	var lastIndex atomic.Uint64
	for _, machine := range []*testMachine{failing, lagging} {
		machine.open()
		machine.agent.reportProcedure.handle = func(context.Context, struct{}) (*nodeReport, error) {
			return &nodeReport{Replicas: []replicaReport{{LastIndex: topology.LogIndex(lastIndex.Load())}}}, nil
		}
		// Each call loads the peer check first, so storing it publishes the handler to the server's goroutines.
		machine.config.Transport.SetPeerCheck(transport.Caller{MapID: machine.agent.Map().formatID()}, machine.agent.checkPeer)
	}
	lastIndex.Store(1)
	if err := lagging.agent.CompareMaps(t.Context()); err != nil || lagging.agent.Map().Records["tokens"] != "first" {
		t.Fatalf("CompareMaps returned %v with records %v, expected the record", err, lagging.agent.Map().Records)
	}
	lastIndex.Store(0)
	if lagging.agent.compareWithNode(t.Context(), failing.agent.NodeID()) {
		t.Fatal("compareWithNode = true, expected false for a node without a log")
	}
}

func TestFailedSaveIsRepeatedWithoutANewMap(t *testing.T) {
	t.Parallel()
	machines := newTestMachines(t, 1)
	startAll(machines)
	requireOneCluster(t, machines)
	agent, disk := machines[0].agent, machines[0].disk
	disk.SetHook(func(memfs.Operation, string) error { return syscall.EIO })
	agent.install(buildMapWithRecord(agent.Map(), "first"))
	if err := agent.saver.flush(t.Context()); err == nil {
		t.Fatal("flush succeeded on a failing disk")
	}
	disk.SetHook(nil)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	go agent.saver.retryFailedSaves(ctx)
	for sleep(ctx, 20*time.Millisecond) {
		if stored, err := loadIdentity(disk, "/data"); err == nil && stored.clusterMap.Records["tokens"] == "first" {
			return
		}
	}
	t.Fatal("the map was never saved")
}
