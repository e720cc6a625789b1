package simulation

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/objectstore/objectstoretest"
	"github.com/zeebo/xxh3"
)

const scenarioGrace = 4 * time.Second

// runTieredScenario starts script once every replica has replaced readings of the first days with stubs. first is the object of the first day.
func runTieredScenario(t *testing.T, nodeCount int, script func(s *scenario, first *segment.Listing)) {
	t.Helper()
	runScenarioOnNodes(t, nodeCount, func(s *scenario) {
		s.objects = newObjectStore()
		s.objects.grace = scenarioGrace
		s.restartAll()
		for slot := range 4 * slotsPerDay {
			s.commit(s.newReading(slot))
		}
		s.flush(s.a)
		s.tierEverything(s.model)
		s.runFor(2 * time.Second) // Small objects merge.
		listings := s.model.listObjects()
		script(s, listings[slices.IndexFunc(listings, func(listing *segment.Listing) bool { return listing.First == 1 })])
		s.objects.beforeRequest = nil
	})
}

func (s *scenario) restartAll() {
	for _, n := range s.nodes {
		n.stop(false)
		n.start()
	}
	s.waitUntil("a leads again", func() bool { return s.findLeader(0) == s.a })
	s.runFor(time.Second)
}

// cutOffObjects fails the requests of the given nodes, and of no other.
func (s *scenario) cutOffObjects(nodes ...*node) {
	s.objects.beforeRequest = func(n *node, _ objectstoretest.Operation, _ string) error {
		if slices.Contains(nodes, n) {
			return errInjected
		}
		return nil
	}
}

func (s *scenario) hasObject(listing *segment.Listing) bool {
	return s.objects.bucket.Get(listing.ObjectURL()) != nil
}

func (s *scenario) deleteDays(firstDay, endDay int) {
	s.commit(s.newBatch(false, s.shards, &request{deletion: &deletion{0, firstDay, endDay}}))
}

// awaitReplacement returns the newest object of the list once that lacks replaced.
func (s *scenario) awaitReplacement(replaced *segment.Listing) *segment.Listing {
	isReached := s.runUntil(healTimeout, func() bool {
		return !slices.ContainsFunc(s.model.listObjects(), func(listing *segment.Listing) bool { return listing.URL == replaced.URL })
	})
	if !isReached {
		s.fail("%s was not replaced", replaced.URL)
	}
	return s.model.listObjects()[0]
}

// runQuery compares one query on the node's replica with the model, and returns its error.
func (s *scenario) runQuery(n *node, q query) (err error) {
	n.process.host.StartRead(&replica.Read{Shards: []topology.ShardID{0}, Done: func(results []replica.ReadResult) {
		if err = results[0].Err; err != nil {
			return
		}
		defer results[0].Snapshot.Release()
		s.model.replay(&s.model.scratch, uint64(results[0].Index))
		var difference string
		if difference, err = q.compare(results[0].Snapshot, &s.model.scratch); difference != "" {
			s.fail("node %d, %s: %s", n.id, q.name, difference)
		}
	}})
	return err
}

func (s *scenario) requireQuery(q query, nodes ...*node) {
	for _, n := range nodes {
		if err := s.runQuery(n, q); err != nil {
			s.fail("node %d, %s: %v", n.id, q.name, err)
		}
	}
}

// keepOnlyC loses the disks of all voters but c, and forces a recovery.
func (s *scenario) keepOnlyC() {
	for _, n := range []*node{s.a, s.b} {
		n.wipeDisk()
		n.isAbandoned, n.downUntil = true, forever
		s.updatePlacement(0, nil, n.id)
	}
	s.setIsolated(s.c, false)
	s.waitUntil("the forced recovery is accepted", func() bool { return s.forceRecovery(s.c) })
	s.waitUntil("c leads", func() bool { return s.findLeader(0) == s.c })
	s.schedule(moveInterval, s.stepMove)
}

func TestRollupsAreWrittenBeforeTheirReadingsLeave(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, _ *segment.Listing) {
		s.cutOffObjects(s.nodes...)
		s.restartAll()
		s.requireQuery(aggregateQuery, s.a, s.b, s.c)
		if err := s.runQuery(s.a, readingsQuery); !errors.Is(err, store.ErrObject) {
			s.fail("a query of tiered readings has the error %v while the object store is down", err)
		}
	})
}

func TestLatestReadingsNeedNoObject(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, _ *segment.Listing) {
		s.cutOffObjects(s.nodes...)
		s.restartAll()
		s.requireQuery(latestQuery, s.a, s.b, s.c)
	})
}

// The batches have the timestamp of tiered ones, as those of a stuck clock do.
func TestBatchIDsNeedNoObject(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, _ *segment.Listing) {
		tiered := s.batches[len(s.batches)-1]
		s.cutOffObjects(s.nodes...)
		s.settings.clockRate = 200 // The node's table of recent IDs expires.
		s.restartAll()
		s.commit(s.newReading(tiered.requests[0].lines[0].slot))
		s.runFor(time.Second)
		acknowledgedCount := s.counts["write acknowledged"]
		s.send(tiered, s.a) // The model fails if it takes effect again.
		s.waitUntil("the retry is acknowledged", func() bool { return s.counts["write acknowledged"] > acknowledgedCount })
		if s.a.process.host.Counters().DiskLookups == 0 {
			s.fail("no batch ID was looked up in a stub")
		}
	})
}

func TestLateReadingDuringAnOutageStallsNoRollups(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, _ *segment.Listing) {
		s.cutOffObjects(s.nodes...)
		s.restartAll()
		s.commit(s.newReading(1))
		s.commit(s.newReading(10 * slotsPerDay))
		s.flush(s.a)
		writtenCount := s.counts["rollup file written"]
		if !s.runUntil(healTimeout, func() bool { return s.counts["rollup file written"] > writtenCount }) {
			s.fail("the rollups of the untiered day were not written")
		}
		s.cutOffObjects()
		s.requireQuery(aggregateQuery, s.a)
		s.runFor(healTimeout)
		s.cutOffObjects(s.nodes...)
		s.restartAll()
		s.requireQuery(aggregateQuery, s.a) // The invalid day has been rebuilt.
	})
}

func TestEmptyReplicaReadsNoObject(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, _ *segment.Listing) {
		s.c.wipeDisk()
		clear(s.objects.readCounts)
		s.c.start()
		s.waitUntil("c has copied the rollups", func() bool { return s.c.process.host.Counters().RollupCopies > 0 })
		s.runFor(time.Second)
		s.requireQuery(aggregateQuery, s.c)
		s.requireQuery(latestQuery, s.c)
		if count := s.objects.readCounts[s.c.id]; count > 0 {
			s.fail("c has made %d reads of objects", count)
		}
	})
}

func TestLostObjectBlocksNothingElse(t *testing.T) {
	runTieredScenario(t, 4, func(s *scenario, lost *segment.Listing) {
		s.objects.bucket.Set(lost.ObjectURL(), nil)
		s.cutOffObjects()
		s.restartAll()
		s.waitUntil("the scrub has found it", func() bool {
			status, _, _ := s.a.describeTiering(0, 0)
			return status.LostObjectCount == 1
		})
		if err := s.runQuery(s.b, readingsQuery); !errors.Is(err, segment.ErrObjectLost) || s.findStatus(s.b).IsDamaged {
			s.fail("a query has the error %v, and the replica the status %+v", err, s.findStatus(s.b))
		}
		s.commit(s.newReading(10 * slotsPerDay))
		s.tierEverything(s.model)
		var added *node
		for s.model.membership.FindOnNode(s.c.id) != 0 { // The operator may cancel a move.
			added = s.startReplacing(s.c)
			s.schedule(moveInterval, s.stepMove)
			s.awaitMove()
		}
		s.waitUntil("the new replica has rollups", func() bool { return s.runQuery(added, aggregateQuery) == nil })

		// Deleting what it held ends the fault.
		for turbine := range turbineCount {
			s.commit(s.newBatch(false, s.shards, &request{deletion: &deletion{turbine, 0, dayCount}}))
		}
		s.runUntil(healTimeout, func() bool {
			status, _, _ := s.a.describeTiering(0, 0)
			return status.Err == nil
		})
		s.requireQuery(readingsQuery, s.a)
		if status, _, _ := s.a.describeTiering(0, 0); status.Err != nil {
			s.fail("the status still has the error %v", status.Err)
		}
	})
}

func TestDamagedUploadIsNeverListed(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, _ *segment.Listing) {
		damagedCount := 0
		s.objects.beforeRequest = func(_ *node, operation objectstoretest.Operation, url string) error {
			if operation == objectstoretest.OperationPutReply && strings.HasSuffix(url, segment.ObjectSuffix) && damagedCount == 0 {
				damagedCount++
				s.objects.bucket.Get(url)[0] ^= 1
			}
			return nil
		}
		s.commit(s.newReading(10 * slotsPerDay))
		s.tierEverything(s.model) // The model checks each listed object.
		s.runFor(3 * scenarioGrace)
		if urls := s.objects.bucket.ListURLs(); damagedCount == 0 || len(urls) != 2+2*len(s.model.listObjects()) {
			s.fail("after %d damaged uploads, the store has %v; expected the marker, one list, and the listed objects with their stubs", damagedCount, urls)
		}
	})
}

func TestReplacedObjectStaysForTheGracePeriod(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, first *segment.Listing) {
		s.deleteDays(0, 1)
		s.awaitReplacement(first)
		s.runFor(scenarioGrace - 200*time.Millisecond)
		if !s.hasObject(first) {
			s.fail("the object was removed within the grace period")
		}
		s.waitUntil("the object is removed", func() bool { return !s.hasObject(first) })
	})
}

// The abandoned replicas have published an object that the survivor never had, so that stays too.
func TestSurvivorOfAForcedRecoveryFindsItsObjects(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, first *segment.Listing) {
		s.setIsolated(s.c, true)
		s.deleteDays(0, 1)
		abandoned := s.awaitReplacement(first)
		s.runFor(4 * scenarioGrace)
		s.keepOnlyC()
		s.runFor(4 * scenarioGrace)
		s.requireQuery(readingsQuery, s.c)
		if !s.hasObject(abandoned) {
			s.fail("an object of the abandoned epoch was removed")
		}
	})
}

// The published list stands for a copy of the cluster that runs on old disks, or that has been down for long.
func TestAnotherHistoryKeepsItsObjects(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, first *segment.Listing) {
		s.runFor(scenarioGrace)
		foreignURL := first.URL[:len(first.URL)-16] + strings.Repeat("0", 16)
		s.objects.bucket.Set(foreignURL+segment.ObjectSuffix, []byte("readings"))
		foreign := *first
		foreign.URL, foreign.First, foreign.Last = foreignURL, first.Last+1, first.Last+1
		list := segment.AppendListings(nil, []*segment.Listing{first, &foreign})
		s.objects.bucket.Set(fmt.Sprintf("%s.%d-%x.list", foreignURL, len(list), xxh3.Hash128(list).Bytes()), list)
		s.deleteDays(0, 1)
		s.awaitReplacement(first)
		s.runFor(4 * scenarioGrace)
		if !s.hasObject(first) || s.objects.bucket.Get(foreignURL+segment.ObjectSuffix) == nil {
			s.fail("an object of another history's list was removed: %v", s.objects.bucket.ListURLs())
		}
	})
}

// Only the leader can read the objects, so only it writes final rollups before the exchange. It then loses its disk.
func TestFinalRollupsOutliveTheLeaderThatExpiredTheirReadings(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, first *segment.Listing) {
		s.cutOffObjects(s.b, s.c)
		s.restartAll()
		s.commit(s.newBatch(false, s.shards, &request{floors: store.Floors{Readings: 3 * day}}))
		s.awaitReplacement(first)
		s.runFor(4 * scenarioGrace)
		s.a.wipeDisk()
		s.cutOffObjects()
		s.runFor(healTimeout)
		s.requireQuery(aggregateQuery, s.a, s.b, s.c)
		if s.hasObject(first) {
			s.fail("the replaced object remains")
		}
	})
}

// c receives a stub, but never the entry that listed it.
func TestSurvivorListsAReceivedStubAgain(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.objects = newObjectStore()
		s.objects.grace = scenarioGrace
		s.restartAll()
		s.setIsolated(s.c, true)
		s.writeLines(100)
		s.enableTiering(0)
		s.a.process.refreshTiering()
		s.flush(s.a)
		s.a.withProcess(func(host *replica.Host) { host.ForceTiering(0, false, s.findStatus(s.a).AppliedIndex) })
		s.runFor(5 * time.Second)
		s.setIsolated(s.c, false)
		s.waitUntil("c has a stub", func() bool {
			status, _, _ := s.c.describeTiering(0, 0)
			return status.StubBytes > 0
		})
		s.setIsolated(s.c, true)
		s.runFor(100 * time.Millisecond)
		s.keepOnlyC()
		s.waitUntil("c lists the stub again", func() bool { return s.counts["stub listed again after a forced recovery"] > 0 })
		s.runFor(4 * scenarioGrace)
		s.requireQuery(readingsQuery, s.c)
	})
}

// A later leader may have deleted the upload, which it found unlisted.
func TestUploadOfAnEarlierTermIsNotListed(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, _ *segment.Listing) {
		s.commit(s.newReading(10 * slotsPerDay))
		hasUploaded := false
		s.objects.beforeRequest = func(_ *node, operation objectstoretest.Operation, url string) error {
			// The last request of a job is the read of the stub's body. The job's result arrives after the election.
			if operation == objectstoretest.OperationRead && strings.HasSuffix(url, segment.StubBodySuffix) && !hasUploaded {
				hasUploaded = true
				term := s.findStatus(s.a).Term
				s.a.withProcess(func(host *replica.Host) { _ = host.TransferLeadership(0, s.b.id) })
				s.runUntil(healTimeout, func() bool { return s.findLeader(0) == s.a && s.findStatus(s.a).Term > term })
				s.runFor(time.Second)
			}
			return nil
		}
		s.tierEverything(s.model) // The model checks the term of each listing.
	})
}

// c can fetch the new stub, but not read the old object, and the peers with final rollups are lost.
func TestFollowerWithoutFinalRollupsKeepsItsStub(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, first *segment.Listing) {
		s.objects.beforeRequest = func(n *node, _ objectstoretest.Operation, url string) error {
			if n == s.c && url == first.ObjectURL() {
				return errInjected
			}
			if n == s.c && strings.HasSuffix(url, segment.StubBodySuffix) {
				s.setIsolated(s.c, true)
			}
			return nil
		}
		s.restartAll()
		s.commit(s.newBatch(false, s.shards, &request{floors: store.Floors{Readings: 3 * day}}))
		s.awaitReplacement(first)
		s.runFor(2 * time.Second)
		s.keepOnlyC()
		s.cutOffObjects()
		s.runFor(healTimeout)
		s.requireQuery(aggregateQuery, s.c)
	})
}

// The followers answer calls, but sync nothing for longer than the grace period.
func TestUploadStaysWhileItsListingIsPending(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, _ *segment.Listing) {
		s.objects.grace, s.settings.clockRate = time.Millisecond, 200
		s.commit(s.newReading(10 * slotsPerDay))
		hasUploaded := false
		s.objects.beforeRequest = func(_ *node, operation objectstoretest.Operation, url string) error {
			if operation == objectstoretest.OperationRead && strings.HasSuffix(url, segment.StubBodySuffix) && !hasUploaded {
				hasUploaded = true
				s.b.stalledUntil, s.c.stalledUntil = s.now+3*time.Second, s.now+3*time.Second
			}
			return nil
		}
		s.tierEverything(s.model) // The model checks that each listed object exists.
	})
}

// All nodes return on old disks with a short grace period, as a copy of the cluster does. The original's list has no object that they lack.
func TestCopyWithShortGracePeriodKeepsTheObjectsOfTheOriginal(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, first *segment.Listing) {
		s.objects.grace = time.Hour
		s.enableTiering(0)
		s.runFor(scenarioGrace)
		s.objects.grace = time.Millisecond
		s.enableTiering(0)
		s.restartAll()
		s.deleteDays(0, 1)
		s.awaitReplacement(first)
		s.runFor(4 * scenarioGrace)
		if !s.hasObject(first) {
			s.fail("an object was removed within the grace period of the list that has it")
		}
	})
}

// Only the local segments have the readings of an object that is lost before any replica has its stub.
func TestObjectThatIsLostBeforeItsStubIsFetchedIsUploadedAgain(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, _ *segment.Listing) {
		lostURL := ""
		s.objects.beforeRequest = func(_ *node, operation objectstoretest.Operation, url string) error {
			// The last request of an upload is the read of the stub's body.
			if stem, isBody := strings.CutSuffix(url, segment.StubBodySuffix); isBody && operation == objectstoretest.OperationRead && lostURL == "" {
				lostURL = stem + segment.ObjectSuffix
			}
			if url == lostURL && operation == objectstoretest.OperationRead {
				return fs.ErrNotExist
			}
			return nil
		}
		s.commit(s.newReading(10 * slotsPerDay))
		s.tierEverything(s.model)
		if s.requireQuery(readingsQuery, s.a, s.b, s.c); lostURL == "" {
			s.fail("no object was lost")
		}
	})
}

// After the copy of c's disk, its object merges with later ones, which have readings and series that the survivor's log lacks.
func TestSurvivorOnAnOldDiskRebuildsDeletedObjects(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, _ *segment.Listing) {
		writeField := func(name string, slot int) {
			fields := []row.NamedField{{Name: name, Value: row.IntValue(1)}}
			s.commit(s.newBatch(true, s.shards, &request{lines: []line{{turbine: 2, slot: slot, fields: fields}}}))
		}
		writeField("f0", 0)
		writeField("f0", slotsPerDay)
		s.tierEverything(s.model)
		lost := s.model.listObjects()[0]
		s.c.stop(false)
		old := s.c.copyDisk(s.c.witness)
		s.c.start()
		for slot := 5 * slotsPerDay; s.hasObject(lost); slot++ {
			writeField("f1", slot%slotsPerDay)
			s.commit(s.newReading(slot))
			s.tierEverything(s.model)
			s.runFor(time.Second)
		}
		s.setIsolated(s.c, true)
		s.c.restoreDisk(old, false)
		s.c.start()
		s.keepOnlyC()
		writeField("f2", 6*slotsPerDay) // It gets the index of f1.
		if !s.runUntil(healTimeout, func() bool { return s.runQuery(s.c, readingsQuery) == nil }) {
			s.fail("the survivor cannot read: %v", s.runQuery(s.c, readingsQuery))
		}
		s.runFor(4 * scenarioGrace)
		s.requireQuery(readingsQuery, s.c)
		s.requireQuery(aggregateQuery, s.c)
	})
}

// The collection precedes the uploads, and with a fast clock its delay has always ended by the next search for work.
func TestDamagedListBlocksNoUpload(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, first *segment.Listing) {
		damagedURL := fmt.Sprintf("%s.1-%032x.list", first.URL, 0)
		s.objects.bucket.Set(damagedURL, []byte{0})
		s.settings.clockRate = 200
		s.restartAll()
		s.commit(s.newReading(10 * slotsPerDay))
		s.tierEverything(s.model)
		if status, _, _ := s.a.describeTiering(0, 0); status.Err == nil || !strings.Contains(status.Err.Error(), damagedURL) {
			s.fail("the status has the error %v, expected one that names %s", status.Err, damagedURL)
		}
		s.objects.bucket.Set(damagedURL, nil)
	})
}

// The replacing stub waits for final rollups, and those for derived ones, which no replica has any more.
func TestReplicasWithoutAnyRollupsComputeThem(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, first *segment.Listing) {
		s.cutOffObjects(s.b, s.c)
		s.restartAll()
		s.commit(s.newBatch(false, s.shards, &request{floors: store.Floors{Readings: 3 * day}}))
		s.awaitReplacement(first)
		s.runFor(time.Second)
		for _, n := range s.nodes {
			n.stop(false)
			for _, file := range n.disk.ListFiles("/data/shards") {
				if strings.HasSuffix(file.Path, ".rollup") || strings.HasSuffix(file.Path, "ROLLUPS") {
					_ = n.disk.DeleteFile(file.Path) // It exists.
				}
			}
		}
		s.a.wipeDisk()
		s.cutOffObjects()
		for _, n := range s.nodes {
			n.start()
		}
		if !s.runUntil(2*healTimeout, func() bool { return !s.hasObject(first) }) {
			s.fail("the replaced object remains")
		}
		s.requireQuery(aggregateQuery, s.a, s.b, s.c)
	})
}

// A follower has no job that would meet the outage.
func TestFailedReadShowsInTheStatusUntilTheStoreReturns(t *testing.T) {
	runTieredScenario(t, 3, func(s *scenario, _ *segment.Listing) {
		s.cutOffObjects(s.b)
		s.restartAll()
		hasError := func() bool {
			status, _, _ := s.b.describeTiering(0, 0)
			return status.Err != nil
		}
		if err := s.runQuery(s.b, readingsQuery); !errors.Is(err, segment.ErrObject) {
			s.fail("a query has the error %v, expected that of the object store", err)
		}
		if !s.runUntil(healTimeout, hasError) {
			s.fail("the status has no error during the outage")
		}
		s.cutOffObjects()
		if !s.runUntil(healTimeout, func() bool { return !hasError() }) {
			s.fail("the status keeps its error after the outage")
		}
	})
}
