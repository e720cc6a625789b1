package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

// writeRandomRows commits rowCount rows of 20 fields for each turbine, at multiples of interval.
func (m *hostMesh) writeRandomRows(turbineCount, rowCount int, interval time.Duration) {
	const rowsPerBatch = 80
	random := rand.New(rand.NewPCG(1, 2))
	fields := make([]row.NamedField, 20)
	for start := 0; start < turbineCount*rowCount; start += rowsPerBatch {
		command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
		for rowIndex := start; rowIndex < min(start+rowsPerBatch, turbineCount*rowCount); rowIndex++ {
			for index := range fields {
				fields[index] = row.NamedField{Name: fmt.Sprintf("v%02d", index), Value: row.FloatValue(float64(random.IntN(1000)) / 100)}
			}
			key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: fmt.Sprint("t", rowIndex%turbineCount)}})
			command = row.AppendNamedRow(command, key, int64(rowIndex/turbineCount)*int64(interval), fields...)
		}
		m.requireCommandOutcome(command, Committed)
	}
}

// Writes end when only the reserve is free. Rollups of few readings per bucket would need several times that.
func TestRollupsLeaveTheSpaceForADeletion(t *testing.T) {
	for name, test := range map[string]struct {
		turbineCount, rowCount int
		interval               time.Duration
		setsFloor              bool
	}{
		"deferred update": {turbineCount: 3200, rowCount: 3, interval: 10 * time.Second},
		"readings floor":  {turbineCount: 80, rowCount: 288, interval: 5 * time.Minute, setsFloor: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := memfs.New()
			allocator := diskspace.NewAllocator(disk, "/")
			m := newHostMesh(t, func(options *HostOptions) {
				if options.Node == leaderNode {
					options.FS, options.Shared = disk, store.NewShared(store.SharedOptions{Disk: allocator})
				}
			})
			h := m.nodes[leaderNode]
			g := h.groups.find(remoteShard)
			m.writeRandomRows(test.turbineCount, test.rowCount, test.interval)
			m.runTicks(int(idleSealTicks + ticksPerSecond))
			initialBytes, _ := g.store.MeasureFiles()
			demand := h.ComputeDiskDemand()
			allocator.SetDemand(demand)
			disk.SetCapacity(disk.UsedBytes() + demand.Headroom(diskspace.Batch))
			if test.setsFloor {
				m.requireCommandOutcome(store.EncodeRetention(segment.Day, 0), Committed)
			}
			m.runTicks(int(idleMergeTicks))
			if spare := allocator.Measure(); spare[diskspace.Reclaim] < demand.RewriteBytes/2 {
				t.Fatalf("the spare bytes are %v after the rollups, expected at least %d for a rewrite", spare, demand.RewriteBytes/2)
			}
			deletion, err := store.EncodeDeletion([]string{`{turbine=~".+"}`}, row.AllTime)
			if err != nil {
				t.Fatal(err)
			}
			m.requireCommandOutcome(deletion, Committed)
			m.runTicks(int(idleSealTicks))
			if finalBytes, _ := g.store.MeasureFiles(); finalBytes > initialBytes*3/4 {
				t.Fatalf("the files have %d of %d bytes after the deletion, expected at most three quarters", finalBytes, initialBytes)
			}
		})
	}
}

// writeNoise commits incompressible readings of turbine t1.
func (m *hostMesh) writeNoise(shard topology.ShardID, sizeBytes int) {
	random := rand.New(rand.NewPCG(1, 2))
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	for timestamp := 0; timestamp < sizeBytes/8; {
		command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
		for end := timestamp + 4096; timestamp < end; timestamp++ {
			command = row.AppendNamedRow(command, key, int64(timestamp), row.NamedField{Name: "power", Value: row.IntValue(random.Int64())})
		}
		write := &Write{Parts: []Part{{Shard: shard, Command: command}}, Done: func() {}}
		m.nodes[originNode].StartWrite(write)
		m.awaitCommit(write, 2)
	}
}

// A burst has left less free space than one shard's flush needs. Only the rewrite of another shard's segment can make room for it.
func TestDeletionFreesADiskOnWhichAFlushDoesNotFit(t *testing.T) {
	const burstShard, freeBytes = remoteShard + 1, 1 << 20
	disk := memfs.New()
	allocator := diskspace.NewAllocator(disk, "/")
	m := newHostMesh(t, func(options *HostOptions) {
		options.MemoryBytes = 64 << 20
		if options.Node == leaderNode {
			options.FS, options.Shared = disk, store.NewShared(store.SharedOptions{Disk: allocator})
		}
	})
	h := m.nodes[leaderNode]
	runSeconds := func(count int) {
		for range count {
			allocator.SetDemand(h.ComputeDiskDemand())
			m.runTicks(int(ticksPerSecond))
		}
	}
	m.writeNoise(remoteShard, 2*freeBytes)
	m.runTicks(int(idleSealTicks + ticksPerSecond))
	m.writeNoise(burstShard, freeBytes*3/2)
	disk.SetCapacity(disk.UsedBytes() + freeBytes)
	h.groups.find(burstShard).sealMemtable()
	runSeconds(int(2 * diskProblemTicks / ticksPerSecond))
	if h.DiskStatus().WriteFailure == nil {
		t.Fatal("the disk has no write failure, expected one of the flush")
	}
	m.requireCommandOutcome(encodeTestDeletion(t, row.AllTime), Committed)
	runSeconds(int(idleSealTicks / ticksPerSecond))
	if err := h.DiskStatus().WriteFailure; err != nil {
		t.Fatalf("the disk has the failure %q after the deletion, expected none", err)
	}
}

// The follower's disk has room for segments only within its reserve. It uses that only once commits need it, and only for a whole catch-up.
func TestPausedFollowerBesideADeadOneCatchesUpWithinItsReserve(t *testing.T) {
	const pausedNode, freeBytes = leaderNode + 1, 4 << 20
	for name, test := range map[string]struct {
		segmentCount int
		isCommitted  bool
	}{"fits": {segmentCount: 1, isCommitted: true}, "too large": {segmentCount: 5}} {
		t.Run(name, func(t *testing.T) {
			disk := memfs.New()
			allocator := diskspace.NewAllocator(disk, "/")
			m := newHostMesh(t, func(options *HostOptions) {
				if options.Node == pausedNode {
					options.FS, options.Shared = disk, store.NewShared(store.SharedOptions{Disk: allocator})
				}
			})
			m.servesCalls = true
			allocator.SetDemand(diskspace.Demand{RewriteBytes: 2 * freeBytes})
			disk.SetCapacity(disk.UsedBytes() + freeBytes)
			m.recordSpareBytes(exhaustedDisk, pausedNode)
			for range test.segmentCount {
				m.writeNoise(remoteShard, freeBytes/4)
				m.runTicks(int(idleSealTicks + ticksPerSecond))
			}
			requireNoDownload := func() {
				t.Helper()
				if receivedBytes := m.nodes[pausedNode].counters.ReceivedSegmentBytes; receivedBytes > freeBytes/100 {
					t.Fatalf("the follower has received %d bytes of segments, expected it to keep its reserve", receivedBytes)
				}
			}
			requireNoDownload()
			m.heldFrames[meshLink{leaderNode - 1, leaderNode}] = nil
			m.runTicks(2 * ElectionTicks)
			deletion := m.startCommand(originNode, encodeTestDeletion(t, row.AllTime))
			m.runTicks(5 * ElectionTicks)
			if deletion.Outcome == Committed != test.isCommitted {
				t.Fatalf("the deletion has outcome %d with reason %q, expected a commit: %t", deletion.Outcome, deletion.Reason, test.isCommitted)
			}
			if !test.isCommitted {
				requireNoDownload()
			}
		})
	}
}
