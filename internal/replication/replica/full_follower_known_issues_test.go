package replica

import (
	"errors"
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// The batch precedes the deletion in the log, and the only remaining follower has no space for it.
func TestKnownIssueBatchInFlightToAFullFollowerBlocksADeletion(t *testing.T) {
	checkDeletionCommits := func(batchBytes int) error {
		m := newSmallDiskMesh(t, thirdNode)
		m.heldFrames[meshLink{leaderNode, followerNode}] = nil
		m.startBatch(remoteShard, batchBytes)
		m.runTicks(1)
		if count := len(m.nodes[leaderNode].groups.find(remoteShard).waiters); batchBytes > smallDiskBytes && count != 1 {
			t.Fatalf("%d entries wait, expected the batch", count)
		}
		m.disconnectNode(followerNode)
		m.runTicks(int(10 * ticksPerSecond))
		return m.checkCommandCommits(encodeTestDeletion(t, row.AllTime))
	}
	if err := checkDeletionCommits(largeBatchBytes); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, checkDeletionCommits(2*smallDiskBytes))
}

// The leader accepts the batches on the credit that the follower stated before its disk was filled. DropExcessBatches checks each append alone.
func TestKnownIssueSmallAppendsFillTheDiskOfANeededFollower(t *testing.T) {
	const freeBytes = 2 * largeBatchBytes
	checkKeepsSpace := func(batchBytes int) error {
		m := newSmallDiskMesh(t)
		m.disconnectNode(followerNode)
		m.runHeartbeats(20)
		h := m.nodes[thirdNode]
		disk := h.options.FS.(*memfs.FS)
		disk.SetCapacity(disk.UsedBytes() + freeBytes)
		h.RecordSpareBytes(m.allocators[thirdNode].Measure())
		responses := meshLink{thirdNode, leaderNode}
		m.heldFrames[responses] = nil
		g := h.groups.find(remoteShard)
		for range 2 * freeBytes / batchBytes {
			m.startBatch(remoteShard, batchBytes)
			m.runTicks(1)
		}
		if actual := g.core.SumUnappliedBytes(); actual > 0 {
			return fmt.Errorf("with batchBytes = %d, the follower has taken %d bytes of batches, expected none", batchBytes, actual)
		}
		return nil
	}
	if err := checkKeepsSpace(largeBatchBytes); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, checkKeepsSpace(randomStringBytes))
}

// A flush writes the readings that a later entry has deleted. TestDeletionFreesADiskOnWhichItsOwnFlushDoesNotFit also deletes a segment's.
func TestKnownIssueDeletionOfUnflushedReadingsFreesNothing(t *testing.T) {
	m := newBurstMesh(t)
	snapshot := m.nodes[leaderNode].groups.find(remoteShard).store.Snapshot()
	unflushed := snapshot.BoundTimesAfter(snapshot.DurableIndex())
	snapshot.Release()
	m.requireCommandOutcome(encodeTestDeletion(t, unflushed), Committed)
	m.runSeconds(15)
	var result error
	if err := m.nodes[leaderNode].DiskStatus().WriteFailure; err != nil {
		result = errors.Join(fmt.Errorf("all unflushed readings, in %+v, are deleted, expected no write failure", unflushed), err)
	}
	knownissue.ExpectFailure(t, result)
}
