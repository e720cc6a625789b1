package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

func TestDiskBehindItsWitnessRecovers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		old := s.b.copyDisk(nil)
		s.commitWithoutC()
		s.b.restoreDisk(old, false)
		s.requireNoElection()
	})
}

func TestMatchingWitnessDoesNotEndARecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.commitWithoutC()
		s.setIsolated(s.c, false) // c accepts the new lineage.
		s.syncEmptyDisk()
		s.runFor(time.Second)
		s.b.stop(false)
		s.requireNoElection()
	})
}

func TestOldDiskDoesNotMatchTheWitnessOfAnEmptyOne(t *testing.T) {
	runScenario(t, func(s *scenario) {
		old := s.b.copyDisk(nil)
		s.commitWithoutC()
		s.syncEmptyDisk()
		s.b.restoreDisk(old, false)
		s.requireNoElection()
	})
}

// The follower's [2, 2] starts later than the received [1, 3], and holds an older value.
func TestReceivedSegmentOutranksTheFollowersOwn(t *testing.T) {
	runScenario(t, func(s *scenario) {
		check := func(err error) {
			if err != nil {
				s.fail("%v", err)
			}
		}
		var expected shardState
		openStore := func(lastIndex topology.LogIndex) *store.Store {
			opened, _, err := store.Open(memfs.New(), "/shard", store.NewShared(store.SharedOptions{}))
			check(err)
			for index := uint64(1); topology.LogIndex(index) <= lastIndex; index++ {
				r := s.newReading(0).requests[0]
				command, _ := r.encode(&sourceCache{})
				opened.Apply(topology.LogIndex(index), command)
				opened.Seal(store.Position{Index: topology.LogIndex(index), Term: 1})
				check(opened.Flush())
				expected.series[0][0][0] = &r.lines[0].fields[0].Value
			}
			return opened
		}
		follower := openStore(2)
		leader := openStore(3)
		check(leader.Compact(t.Context()))
		pinned := leader.PinSegment(1)
		content := make([]byte, pinned.Descriptor().Bytes())
		_, err := pinned.ReadFile(0, 0, content)
		check(err)
		download, err := follower.BeginDownload(pinned.Descriptor())
		check(err)
		check(errors.Join(download.Write(content), download.Finish(), follower.Install(download, store.Position{Index: 2, Term: 1})))
		if difference, err := readingsQuery.compare(follower.Snapshot(), &expected); difference != "" || err != nil {
			s.fail("%s (error: %v)", difference, err)
		}
	})
}

func TestRetryOfAnUncommittedBatchIsNotAcknowledged(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.setIsolated(s.a, true)
		b := s.newReading(0)
		s.send(b, s.a)
		s.send(b, s.a)
		s.runFor(100 * time.Millisecond)
		if s.a.process.host.Counters().Duplicates != 1 {
			s.fail("the retry did not meet its original")
		}
	})
}

func TestNewLeaderFindsABatchInItsUnappliedEntries(t *testing.T) {
	runScenario(t, func(s *scenario) {
		b := s.commit(s.newReading(0))
		s.a.stop(false)
		if s.findStatus(s.b).AppliedIndex >= b.requests[0].appliedIndex {
			s.fail("the follower has already applied the batch")
		}
		s.send(b, s.b)
		s.send(b, s.c)
		s.waitUntil("the retry is acknowledged", func() bool { return s.model.visibleIndex >= b.requests[0].appliedIndex })
	})
}

func TestRefusalOfADuplicateFrameByALaterProcessProvesNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		b := s.newBatch(false, s.shards, &request{lines: s.drawLines(1)})
		s.network.cuts[s.a.id][s.c.id] = 1 // c hears neither the answer nor the disconnect.
		var frames [][]byte
		s.network.observeFrame = func(from, to topology.NodeID, frame []byte) {
			if from == s.c.id && to == s.a.id {
				frames = append(frames, frame)
			}
		}
		s.send(b, s.c)
		s.waitUntil("the write commits", func() bool { return b.requests[0].appliedIndex != 0 })
		s.a.stop(false)
		s.a.start()
		s.setIsolated(s.c, false)
		for _, frame := range frames {
			s.sendFrame(s.c.id, s.a.id, frame)
		}
		s.runFor(writeTimeout)
	})
}

func TestRetentionBringsNoOverwrittenValueBack(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for _, days := range [][]int{{0, 5, 16}, {5}} { // A wide segment, then one that holds only a correction.
			for _, day := range days {
				s.commit(s.newReading(day * slotsPerDay))
			}
			s.flush(s.a)
		}
		s.commit(s.newBatch(false, s.shards, &request{floors: store.Floors{Readings: 10 * day, Rollups: 10 * day}}))
		for range 500 {
			s.checkReads(s.a)
			s.runFor(time.Millisecond)
		}
	})
}

func TestSegmentInTransferOutlivesMergesUntilItsLeaseEnds(t *testing.T) {
	runScenario(t, func(s *scenario) {
		call := func(kind byte, arguments ...uint64) ([]byte, error) {
			return s.c.process.Call(context.Background(), s.a.id, wire.AppendUvarints([]byte{1, kind, 0}, arguments...))
		}
		s.writeLines(10)
		reply, err := call(0, 1)
		decoder := wire.NewDecoder(reply)
		decoder.Uvarint()
		descriptor, _ := store.DecodeDescriptor(decoder.Bytes())
		s.writeLines(200)
		if err != nil || s.a.process.host.Counters().Merges == 0 {
			s.fail("the script needs a described segment and a merge; error: %v", err)
		}
		arguments := []uint64{uint64(descriptor.First), uint64(descriptor.Last.Index), 0, 0, uint64(descriptor.Bytes())}
		chunk, err := call(1, arguments...)
		if int64(len(chunk)) != descriptor.Bytes() || err != nil {
			s.fail("read %d of %d bytes of the merged segment: %v", len(chunk), descriptor.Bytes(), err)
		}
		s.runFor(40 * time.Second)
		_, err = call(1, arguments...)
		if err == nil {
			s.fail("an absent follower still pins the segment")
		}
	})
}

func TestSenderRestartsLeakNoDownloadSlot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for range 20 {
			s.setIsolated(s.c, true)
			s.waitUntil("both other nodes run", func() bool { return s.a.process != nil && s.b.process != nil })
			s.runFor(2 * time.Second)
			s.writeLines(40)
			receivedBytes := s.c.process.host.Counters().ReceivedSegmentBytes
			s.setIsolated(s.c, false)
			s.waitUntil("a chunk arrives", func() bool { return s.c.process.host.Counters().ReceivedSegmentBytes > receivedBytes })
			s.findLeader(0).stop(false)
		}
	})
}

// The former leader holds uncommitted entries past the end of the first segment that replaces them.
func TestInstallSurvivesACrashAtEachOperation(t *testing.T) {
	for crashIndex := 1; crashIndex <= 60; crashIndex++ {
		runScenario(t, func(s *scenario) {
			s.setIsolated(s.a, true)
			for range 12 {
				s.send(s.newReading(0), s.a)
				s.runFor(10 * time.Millisecond)
			}
			s.waitUntil("another node leads", func() bool { return s.findLeader(0) != s.a && s.findLeader(0) != nil })
			s.runFor(writeTimeout)
			s.writeLines(2)
			isFlushed, _ := s.findLeader(0).process.host.Flush(0)
			s.waitUntil("the segment is written", func() bool { isDone, _ := isFlushed(); return isDone })
			s.writeLines(1)
			witness := s.a.witness
			p := s.a.process
			s.a.crashCountdown = crashIndex
			s.setIsolated(s.a, false)
			s.waitUntil("the node crashes", func() bool {
				if s.findStatus(s.a).AppliedIndex == topology.LogIndex(len(s.model.entries)) {
					s.writeLines(1)
				}
				return !p.isRunning()
			})
			s.a.start()
			if s.a.witness == witness && s.findStatus(s.a).IsRecovering {
				s.fail("the replica is recovering after a crash at operation %d that lost nothing", crashIndex)
			}
			if status := s.findStatus(s.a); status.DurableIndex > 2 && status.LastTerm < s.model.entries[status.DurableIndex-1].Term {
				s.fail("entries of term %d follow the installed segment", status.LastTerm)
			}
		})
	}
}

func TestLaterWriteWinsWhenAFlushOverlapsAMerge(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.settings.suspendRate = 0.5
		s.settings.maxDiskDelay = 10 * time.Millisecond
		s.repeat(20*time.Millisecond, func() { s.send(s.newReading(s.random.IntN(slotCount)), s.a) })
		s.repeat(20*time.Millisecond, s.startRead)
		s.runFor(20 * time.Second)
		if s.counts["job overlapped a merge"] == 0 {
			s.fail("no job ran during a merge")
		}
	})
}

func TestReplicaRebuiltFromSegmentsRecognizesRetries(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.writeLines(100)
		s.a.wipeDisk()
		s.runFor(time.Second)
		s.waitUntil("the rebuilt replica leads", func() bool { return s.findLeader(0) == s.a })
		s.waitUntil("it has applied its first entry", func() bool { return s.findStatus(s.a).AppliedIndex == s.findStatus(s.a).LastIndex })
		for _, b := range s.batches {
			s.send(b, s.a)
		}
		s.runFor(time.Second)
		if s.a.process.host.Counters().Duplicates != int64(len(s.batches)) {
			s.fail("%d of %d retries were recognized", s.a.process.host.Counters().Duplicates, len(s.batches))
		}
	})
}

func TestAbsentFollowerDoesNotLengthenWALReplay(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.setIsolated(s.c, true)
		s.writeLines(1000)
		var walBytes int64
		for _, file := range s.a.disk.ListFiles("/data/wal") {
			walBytes += file.Size
		}
		s.a.stop(false)
		s.a.start()
		if status := s.findStatus(s.a); walBytes > 32*s.settings.sealBytes || status.LastIndex-status.DurableIndex > 50 {
			s.fail("the WAL has %d bytes, and replay kept %d entries", walBytes, status.LastIndex-status.DurableIndex)
		}
	})
}

// fillDisks writes to full disks, which must refuse the writes and go on serving reads.
func (s *scenario) fillDisks() {
	for _, n := range s.nodes {
		n.disk.SetCapacity(n.disk.UsedBytes())
	}
	var index topology.LogIndex
	for i := range 50 {
		if i == 25 { // Until now, writes could fit in the space that the WAL files already had.
			index = topology.LogIndex(len(s.model.entries))
		}
		s.send(s.newReading(0), s.a)
		s.runFor(100 * time.Millisecond)
		s.checkReads(s.a)
	}
	if s.counts["write rejected"] == 0 || topology.LogIndex(len(s.model.entries)) > index {
		s.fail("%d writes were rejected, and %d entries applied after index %d", s.counts["write rejected"], len(s.model.entries), index)
	}
}

func TestFullDisksShowNothingThatAPowerLossRemoves(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.fillDisks()
		for _, n := range s.nodes {
			n.stop(true)
		}
	})
}

func TestWritesResumeWithoutARestartOnceSpaceIsFreed(t *testing.T) {
	runScenario(t, (*scenario).fillDisks)
}

func TestLeaderWithAStalledDiskIsReplaced(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.a.stalledUntil = s.now + 20*time.Second
		s.send(s.newReading(0), s.a)
		s.waitUntil("another node leads", func() bool { return s.findLeader(0) != s.a && s.findLeader(0) != nil })
		s.writeLines(1)
	})
}

func TestLeaderWithAStalledDiskStepsDownWithoutASuccessor(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for _, n := range s.nodes {
			n.stalledUntil = s.now + 20*time.Second
		}
		s.send(s.newReading(0), s.a)
		s.waitUntil("no node leads", func() bool { return s.findLeader(0) == nil })
	})
}

func TestForcedRecoveryDiscardsADownloadOfTheOldEpoch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.setIsolated(s.c, true)
		s.writeLines(60)
		s.setIsolated(s.c, false)
		s.waitUntil("a chunk arrives", func() bool { return s.c.process.host.Counters().ReceivedSegmentBytes > 0 })
		s.a.isAbandoned = true
		s.b.isAbandoned = true
		s.b.stop(false)
		s.b.downUntil = forever
		s.forceRecovery(s.c)
		s.runFor(time.Second)
		s.checkReads(s.c)
		if status := s.findStatus(s.c); !status.IsMembershipSettled || len(status.Membership.Voters) != 1 {
			s.fail("the survivor has membership %+v, expected itself alone", status.Membership)
		}
		s.a.withProcess(func(host *replica.Host) { _ = host.DropReplica(0, s.findStatus(s.a).ID) })
		s.schedule(moveInterval, s.stepMove)
	})
}

// The placement lists b and c, but no longer as founders. Only a has the outdated view, and polls their founding IDs.
func TestRemovedFoundersAreNotRecreated(t *testing.T) {
	runScenario(t, func(s *scenario) {
		founding := s.view.founding
		s.view.founding = map[topology.ShardID][]topology.NodeID{0: nil}
		for _, n := range s.nodes {
			n.copyDisk(nil)
			n.wipeDisk()
		}
		s.a.view.founding = founding
		for _, n := range s.nodes {
			n.start()
		}
		s.runFor(5 * time.Second)
		for _, n := range []*node{s.b, s.c} {
			if status, ok := n.findStatus(0); ok {
				s.fail("replica %v was recreated", status.ID)
			}
		}
		s.view.founding = founding
		for _, n := range s.nodes {
			n.restoreDisk(n.copies[0], false)
		}
	})
}

func TestHealingEndsTheStallOfAWaitingSync(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for _, n := range s.nodes {
			n.stalledUntil = s.now + forever
		}
		s.send(s.newReading(0), s.a)
		s.runFor(time.Second)
	})
}

func TestDroppedReplicaKeepsItsFilesUntilItsQueriesEnd(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.writeLines(30)
		old := s.c.copyDisk(nil)
		var snapshot *store.Snapshot
		s.c.withProcess(func(host *replica.Host) {
			host.StartRead(&replica.Read{Shards: []topology.ShardID{0}, Done: func(results []replica.ReadResult) { snapshot = results[0].Snapshot }})
			_ = host.DropReplica(0, s.findStatus(s.c).ID)
		})
		s.runFor(time.Second)
		if len(s.c.disk.ListFiles("/data/shards")) == 0 {
			s.fail("the replica's files were deleted under an open snapshot")
		}
		snapshot.Release()
		s.waitUntil("the replica's files are deleted", func() bool { return len(s.c.disk.ListFiles("/data/shards")) == 0 })
		s.c.restoreDisk(old, false)
	})
}
