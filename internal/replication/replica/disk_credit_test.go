package replica

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
)

const (
	smallDiskBytes  = 3 << 20
	largeBatchBytes = 256 << 10
)

// smallDiskMesh is a cluster whose second set measures its disks with each heartbeat.
type smallDiskMesh struct {
	*hostMesh
	allocators map[topology.NodeID]*diskspace.Allocator
	batchCount int
}

// newSmallDiskMesh leaves smallDiskBytes free on smallNodes.
func newSmallDiskMesh(t *testing.T, smallNodes ...topology.NodeID) *smallDiskMesh {
	m := &smallDiskMesh{allocators: map[topology.NodeID]*diskspace.Allocator{}}
	m.hostMesh = newHostMesh(t, func(options *HostOptions) {
		m.allocators[options.Node] = diskspace.NewAllocator(options.FS, "/")
		options.MemoryBytes, options.SealBytes, options.ControlBytes = 64<<20, 16<<20, 128<<10
		options.Shared = store.NewShared(store.SharedOptions{Disk: m.allocators[options.Node]})
	})
	m.servesCalls = true
	for _, node := range smallNodes {
		disk := m.nodes[node].options.FS.(*memfs.FS)
		disk.SetCapacity(disk.UsedBytes() + smallDiskBytes)
	}
	m.runHeartbeats(2)
	return m
}

// runHeartbeats fails the test if a write to any log or a flush has failed.
func (m *smallDiskMesh) runHeartbeats(count int) {
	m.t.Helper()
	for range count {
		for _, h := range m.nodes[followerNode:] {
			allocator := m.allocators[h.options.Node]
			allocator.SetDemand(h.ComputeDiskDemand())
			h.RecordSpareBytes(allocator.Measure())
		}
		m.runTicks(HeartbeatTicks)
		for _, h := range m.nodes[followerNode:] {
			if h.counters.FailedSyncs > 0 || h.maintenance.hasFlushFailed {
				m.t.Fatalf("node %d has %d failed syncs and hasFlushFailed = %t, expected no failure", h.options.Node, h.counters.FailedSyncs, h.maintenance.hasFlushFailed)
			}
		}
	}
}

func (m *smallDiskMesh) startBatch(shard topology.ShardID, sizeBytes int) *Part {
	m.batchCount++
	command := row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true})
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
	random, text := rand.NewChaCha8([32]byte{byte(m.batchCount)}), make([]byte, randomStringBytes)
	for len(command) < sizeBytes {
		_, _ = random.Read(text) // It never fails.
		command = row.AppendNamedRow(command, key, int64(m.batchCount<<32+len(command)), row.NamedField{Name: "spectrum", Value: row.StringValue(text)})
	}
	write := &Write{Parts: []Part{{Shard: shard, Command: command}}, Done: func() {}}
	m.nodes[originNode].StartWrite(write)
	return &write.Parts[0]
}

// runBurst sends more than smallDiskBytes to the shards of the second set between two measurements, and returns the number of committed batches.
func (m *smallDiskMesh) runBurst() (committedCount int) {
	var parts []*Part
	for index := range 15 {
		parts = append(parts, m.startBatch(remoteShard-1+topology.ShardID(index%3), largeBatchBytes))
	}
	m.runHeartbeats(30)
	for _, part := range parts {
		if part.Outcome == Committed {
			committedCount++
		} else if part.Outcome != Rejected || !strings.Contains(part.Reason, diskReserveRefusal) {
			m.t.Fatalf("a batch has outcome %d with reason %q, expected a commit or a refusal at the disk reserve", part.Outcome, part.Reason)
		}
	}
	return committedCount
}

func (m *smallDiskMesh) findLeader(shard topology.ShardID) *Host {
	return m.nodes[m.nodes[leaderNode].groups.find(shard).leader.Node()]
}

func TestBurstLeavesTheSpaceForABackupAndADeletion(t *testing.T) {
	for name, smallNodes := range map[string][]topology.NodeID{
		"all": {followerNode, leaderNode, thirdNode}, "leader and follower": {followerNode, leaderNode}, "both followers": {followerNode, thirdNode},
	} {
		t.Run(name, func(t *testing.T) {
			m := newSmallDiskMesh(t, smallNodes...)
			if committedCount := m.runBurst(); committedCount < 2 || committedCount == 15 {
				t.Fatalf("%d of 15 batches are committed, expected some refusals and at least 2 commits", committedCount)
			}
			for shard := topology.ShardID(remoteShard - 1); shard <= remoteShard+1; shard++ {
				isFlushed, err := m.findLeader(shard).FlushOrResign(shard)
				if err != nil {
					t.Fatal(err)
				}
				_, _ = isFlushed() // The first call seals the memtable.
				m.runHeartbeats(2)
				if isDone, err := isFlushed(); !isDone {
					t.Fatalf("the flush of shard %d for a backup is not done, with error %v", shard, err)
				}
				write := &Write{Parts: []Part{{Shard: shard, Command: encodeTestDeletion(t, row.AllTime)}}, Done: func() {}}
				m.nodes[originNode].StartWrite(write)
				m.runHeartbeats(10)
				m.awaitCommit(write, 0)
			}
			m.runHeartbeats(50)
			if committedCount := m.runBurst(); committedCount < 2 {
				t.Fatalf("%d batches are committed after the deletions, expected at least 2", committedCount)
			}
		})
	}
}

func TestBurstDoesNotFillTheDiskOfAMinority(t *testing.T) {
	m := newSmallDiskMesh(t, leaderNode)
	if committedCount := m.runBurst(); committedCount != 15 {
		t.Fatalf("%d batches are committed, expected all 15", committedCount)
	}
}

// The leaders accept the burst for the ample follower, whose failure they have not yet noticed.
func TestBurstBesideAFailedFollowerLeavesTheSpaceForFlushes(t *testing.T) {
	m := newSmallDiskMesh(t, thirdNode)
	for index := range 3 {
		m.startBatch(remoteShard-1+topology.ShardID(index), smallDiskBytes/3)
	}
	m.disconnectNode(followerNode)
	m.runHeartbeats(60)
	small := m.nodes[thirdNode]
	if freeBytes, _ := small.options.FS.FreeBytes("/"); freeBytes < small.maintenance.usedBytes {
		t.Fatalf("%d bytes are free, expected at least the %d of the memtables", freeBytes, small.maintenance.usedBytes)
	}
	receivedCount := 0
	small.config.IsBatch = func(entry *consensus.Entry) bool {
		receivedCount++
		return isBatchEntry(entry)
	}
	m.runHeartbeats(20)
	if receivedCount > 0 {
		t.Fatalf("the follower has received %d more entries, expected no repetition of a dropped batch", receivedCount)
	}
	small.options.FS.(*memfs.FS).SetCapacity(100 * smallDiskBytes)
	m.runHeartbeats(20)
	for shard := topology.ShardID(remoteShard - 1); shard <= remoteShard+1; shard++ {
		if actual := m.findLeader(shard).groups.find(shard).core.SumUnappliedBytes(); actual != 0 {
			t.Fatalf("shard %d has %d unapplied bytes after the disk has grown, expected 0", shard, actual)
		}
	}
}

// The leader accepts the batch on the credits that both followers stated before their disks were filled.
func TestBatchThatBothFollowersDropBlocksNoDeletion(t *testing.T) {
	m := newSmallDiskMesh(t)
	for _, node := range []topology.NodeID{followerNode, thirdNode} {
		h, allocator := m.nodes[node], m.allocators[node]
		disk := h.options.FS.(*memfs.FS)
		disk.SetCapacity(disk.UsedBytes() + 2*largeBatchBytes)
		h.RecordSpareBytes(allocator.Measure())
	}
	batch := m.startBatch(remoteShard, largeBatchBytes*7/8)
	m.runHeartbeats(2)
	if batch.Outcome == Committed {
		t.Fatal("the batch is committed at once, expected both followers to drop it")
	}
	m.runHeartbeats(40)
	if batch.Outcome == Committed || !strings.Contains(batch.Reason, diskReserveRefusal) {
		t.Fatalf("the batch has outcome %d with reason %q, expected a refusal, since no follower can flush it", batch.Outcome, batch.Reason)
	}
	deletion := &Write{Parts: []Part{{Shard: remoteShard, Command: encodeTestDeletion(t, row.AllTime)}}, Done: func() {}}
	m.nodes[originNode].StartWrite(deletion)
	m.runHeartbeats(20)
	if actual := deletion.Parts[0].Outcome; actual != Committed {
		t.Fatalf("the deletion has outcome %d, expected a commit", actual)
	}
}

func TestBatchBeyondTheCreditsBlocksNoSmallerOne(t *testing.T) {
	m := newSmallDiskMesh(t, followerNode, leaderNode, thirdNode)
	large, small := m.startBatch(remoteShard, smallDiskBytes/2), m.startBatch(remoteShard, 1<<10)
	m.runHeartbeats(30)
	status, _ := m.nodes[leaderNode].FindStatus(remoteShard)
	if large.Outcome != Rejected || small.Outcome != Committed || !status.IsAtDiskReserve {
		t.Fatalf("the outcomes are %d and %d with IsAtDiskReserve = %t, expected %d, %d and true", large.Outcome, small.Outcome, status.IsAtDiskReserve, Rejected, Committed)
	}
}

func TestLeaderWithoutSpaceForABatchHandsOver(t *testing.T) {
	m := newSmallDiskMesh(t, leaderNode)
	part := m.startBatch(remoteShard, smallDiskBytes)
	m.runHeartbeats(10)
	if part.Outcome != Committed {
		t.Fatalf("the batch has outcome %d with reason %q, expected %d", part.Outcome, part.Reason, Committed)
	}
}

func TestSlowCommitSendsNoBatchToAnExhaustedFollower(t *testing.T) {
	m := newHostMesh(t)
	m.recordSpareBytes(exhaustedDisk, thirdNode)
	full := m.nodes[thirdNode].groups.find(remoteShard).core
	expected := full.LastIndex()
	slow := m.nodes[followerNode].persistence
	slow.isInFlight, slow.startTick = true, slow.now // Its sync does not return.
	write := m.startWrite(remoteShard)
	m.runTicks(int(stallTicks) - HeartbeatTicks)
	if full.LastIndex() != expected {
		t.Fatalf("the exhausted follower has last index %d while the other is only slow, expected %d", full.LastIndex(), expected)
	}
	m.awaitCommit(write, ElectionTicks)
}

func TestResponseToCongestionKeepsAnExhaustedFollowerPaused(t *testing.T) {
	m := newHostMesh(t)
	m.recordSpareBytes(exhaustedDisk, thirdNode)
	full := m.nodes[thirdNode].groups.find(remoteShard).core
	expected := full.LastIndex()
	m.awaitCommit(m.startWrite(remoteShard), 1)
	for range HeartbeatTicks {
		full.HandleCongestion(leaderNode)
		m.runTicks(1)
	}
	if full.LastIndex() != expected {
		t.Fatalf("the exhausted follower has last index %d, expected %d", full.LastIndex(), expected)
	}
}
