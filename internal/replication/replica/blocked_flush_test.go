package replica

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// burstMesh is a cluster in which a burst has left less free space on each replica of remoteShard than the shard's flush needs.
type burstMesh struct {
	*hostMesh
	allocators map[topology.NodeID]*diskspace.Allocator
}

func newBurstMesh(t *testing.T) *burstMesh {
	const freeBytes = 1 << 20
	m := &burstMesh{allocators: map[topology.NodeID]*diskspace.Allocator{}}
	m.hostMesh = newHostMesh(t, func(options *HostOptions) {
		m.allocators[options.Node] = diskspace.NewAllocator(options.FS, "/")
		options.MemoryBytes, options.SealBytes = 64<<20, 16<<20
		options.Shared = store.NewShared(store.SharedOptions{Disk: m.allocators[options.Node]})
	})
	m.writeSegment(2 * freeBytes)
	m.writeRandomStrings(freeBytes * 3 / 2)
	for _, h := range m.nodes[followerNode:] {
		disk := h.options.FS.(*memfs.FS)
		disk.SetCapacity(disk.UsedBytes() + freeBytes)
	}
	m.nodes[leaderNode].groups.find(remoteShard).core.ProposeSeal()
	m.runSeconds(int(2 * diskProblemTicks / ticksPerSecond))
	if m.nodes[leaderNode].DiskStatus().WriteFailure == nil {
		t.Fatal("the disk has no write failure, expected one of the flush")
	}
	return m
}

func (m *burstMesh) runSeconds(count int) {
	for range count {
		for _, h := range m.nodes[1:] {
			m.allocators[h.options.Node].SetDemand(h.ComputeDiskDemand())
		}
		m.runTicks(int(ticksPerSecond))
	}
}

// The tombstone becomes durable only after the flush that does not fit, so the rewrite must precede both.
func TestDeletionFreesADiskOnWhichItsOwnFlushDoesNotFit(t *testing.T) {
	m := newBurstMesh(t)
	m.requireCommandOutcome(encodeTestDeletion(t, row.AllTime), Committed)
	m.runSeconds(15)
	if err := m.nodes[leaderNode].DiskStatus().WriteFailure; err != nil {
		t.Fatalf("the disk has the write failure %v after the deletion, expected none", err)
	}
}
