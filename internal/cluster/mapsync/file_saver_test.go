package mapsync_test

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/mapsync"
	"github.com/juniper-grid/sensorlog/internal/cluster/metadata/metadatatest"
	"github.com/juniper-grid/sensorlog/internal/cluster/placement"
	"github.com/juniper-grid/sensorlog/internal/cluster/rpc"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

func buildMapWithRecord(current *clustermap.Map, value string) *clustermap.Map {
	next := current.Clone()
	next.Version++
	next.Records = map[string]string{"tokens": value}
	next.Encode()
	return next
}

func TestStalledDiskDelaysNoMap(t *testing.T) {
	machines := metadatatest.NewMachines(t, 1)
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	agent, disk := machines[0].Agent, machines[0].Disk
	resumed := make(chan struct{})
	disk.SetHook(func(memfs.Operation, string) error {
		<-resumed
		return nil
	})
	for _, value := range []string{"first", "second"} {
		agent.Cache.Install(buildMapWithRecord(agent.Map(), value))
		if actual := agent.Map().Records["tokens"]; actual != value {
			t.Fatalf("record = %q, expected %q", actual, value)
		}
	}
	if err := agent.Cache.Flush(t.Context()); !errors.Is(err, mapsync.ErrSaveStalled) {
		t.Errorf("flush returned %v, expected %v", err, mapsync.ErrSaveStalled)
	}
	close(resumed)
	for errors.Is(agent.Cache.Flush(t.Context()), mapsync.ErrSaveStalled) {
	}
	// Either copy has the latest record.
	if err := disk.DeleteFile("/data/" + mapsync.MapFileName); err != nil {
		t.Fatal(err)
	}
	if stored, err := mapsync.LoadIdentity(disk, "/data"); err != nil || stored.Map().Records["tokens"] != "second" {
		t.Fatalf("loadIdentity = %+v, %v; expected the second record", stored, err)
	}
}

func TestFailedSaveIsRepeatedWithoutANewMap(t *testing.T) {
	t.Parallel()
	machines := metadatatest.NewMachines(t, 1)
	metadatatest.StartAll(machines)
	metadatatest.RequireOneCluster(t, machines)
	agent, disk := machines[0].Agent, machines[0].Disk
	disk.SetHook(func(memfs.Operation, string) error { return syscall.EIO })
	agent.Cache.Install(buildMapWithRecord(agent.Map(), "first"))
	if err := agent.Cache.Flush(t.Context()); err == nil {
		t.Fatal("flush succeeded on a failing disk")
	}
	disk.SetHook(nil)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	go agent.Cache.RetryFailedSaves(ctx)
	for rpc.Sleep(ctx, 20*time.Millisecond) {
		if stored, err := mapsync.LoadIdentity(disk, "/data"); err == nil && stored.Map().Records["tokens"] == "first" {
			return
		}
	}
	t.Fatal("the map was never saved")
}

// An earlier release must find no copy that it can read.
func TestRaisedFormatIsSavedOnAFullDisk(t *testing.T) {
	machines := metadatatest.NewMachines(t, 1)
	machine := machines[0]
	machine.Open()
	first := placement.BuildFirstMap("cluster", []clustermap.Node{machine.Config.Self}, 1, "turbine")
	first.FormatVersion = topology.MinimumFormat
	first.Encode()
	if err := machine.Agent.Member.Adopt(first); err != nil {
		t.Fatal(err)
	}
	machine.Disk.SetCapacity(machine.Disk.UsedBytes())
	metadatatest.InstallChange(machines, func(next *clustermap.Map) { next.FormatVersion = topology.NewestFormat })
	if err := machine.Agent.Cache.Flush(t.Context()); err == nil {
		t.Fatal("the map was saved on a full disk")
	}
	requireStoredFormat(machine, t, topology.NewestFormat)
}
