package mapsync_test

import (
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata/metadatatest"
	"github.com/juniper-grid/sensorlog/internal/cluster/observation"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func TestSingleNodeConfirmsNoMapBeforeItsDiskIsTrusted(t *testing.T) {
	machines := metadatatest.NewMachines(t, 1)
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	machines[0].Open() // Its replicas, which tell an old disk from a current one, are not open.
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, err := machines[0].Agent.Syncer.ReadMap(ctx, mapsync.NodeQuorum); err == nil {
		t.Fatal("the NodeQuorum read returned nil, expected an error: the cluster may have grown since this map")
	}
}

func TestReplicatedRecordReachesANodeThatMissedIt(t *testing.T) {
	machines := metadatatest.NewMachines(t, 4)
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	first, failing, lagging := machines[0], machines[1], machines[3]
	lagging.Stop()
	failing.Disk.SetHook(func(memfs.Operation, string) error { return syscall.EIO })
	first.Agent.Cache.Install(buildMapWithRecord(first.Agent.Map(), "first"))
	if names := first.Agent.Syncer.ReplicateMap(t.Context()); !slices.Equal(names, []string{"n2", "n4"}) {
		t.Fatalf("ReplicateMap returned %v, expected n2 and n4", names)
	}
	failing.Disk.SetHook(nil)
	if names := first.Agent.Syncer.ReplicateMap(t.Context()); !slices.Equal(names, []string{"n4"}) {
		t.Fatalf("ReplicateMap returned %v, expected n4", names)
	}
	for _, machine := range machines {
		machine.Stop()
	}
	var lastIndex atomic.Uint64
	for _, machine := range []*metadatatest.Machine{failing, lagging} {
		machine.Open()
		observation.ReportProcedure.Serve(machine.Agent.Local.Endpoint, func(context.Context, struct{}) (*observation.NodeReport, error) {
			return &observation.NodeReport{Replicas: []observation.ReplicaReport{{LastIndex: topology.LogIndex(lastIndex.Load())}}}, nil
		})
	}
	lastIndex.Store(1)
	if _, err := lagging.Agent.Syncer.ReadMap(t.Context(), mapsync.NodeQuorum); err != nil || lagging.Agent.Map().Records["tokens"] != "first" {
		t.Fatalf("the NodeQuorum read returned %v with records %v, expected the record", err, lagging.Agent.Map().Records)
	}
	lastIndex.Store(0)
	if lagging.Agent.Syncer.CompareWithNode(t.Context(), failing.Agent.NodeID()) {
		t.Fatal("compareWithNode = true, expected false for a node without a log")
	}
}

func TestEachReadLevelNeedsOnlyItsOwnPeers(t *testing.T) {
	machines := metadatatest.NewMachines(t, 3)
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	for _, machine := range machines {
		observation.ReportProcedure.Serve(machine.Agent.Local.Endpoint, func(context.Context, struct{}) (*observation.NodeReport, error) {
			return &observation.NodeReport{Replicas: []observation.ReplicaReport{{LastIndex: 1}}}, nil
		})
	}
	machines[2].Stop()
	metadatatest.InstallChange(machines[1:2], func(*clustermap.Map) {})
	reader := machines[0].Agent.Syncer
	for _, test := range []struct {
		level           mapsync.ReadLevel
		expectedVersion uint64
	}{{mapsync.Cached, 1}, {mapsync.NodeQuorum, 2}} {
		if actual, err := reader.ReadMap(t.Context(), test.level); err != nil || actual.Version != test.expectedVersion {
			t.Errorf("level %d: map %+v, error %v; expected version %d", test.level, actual, err, test.expectedVersion)
		}
	}
	if _, err := reader.ReadMap(t.Context(), mapsync.Linearizable); err == nil {
		t.Error("a linearizable read succeeded without a metadata group")
	}
}
