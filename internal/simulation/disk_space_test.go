package simulation

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/diskspace"
)

var fullDiskSeedCount = flag.Uint64("full-disk-seeds", 40, "number of seeds in which writes fill the disks")

// Writes fill disks of unequal size, which never grow. No disk may fill completely, and a command must free every one.
func TestCommandsFreeDisksThatWritesHaveFilled(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*fullDiskSeedCount; seed++ {
		s := newSimulation(seed, nil)
		if *traceSeed == seed {
			s.trace = os.Stdout
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := s.catchViolation(s.fillAndFreeDisks); err != nil {
				t.Errorf("seed %d %v", seed, err)
			}
		})
	}
}

func (s *simulation) fillAndFreeDisks() {
	const minCapacityBytes = 128 << 10
	s.settings = settings{
		nodeCount: pick(s, 3, 3, 5), shardCount: pick(s, 1, 2, 4), sealBytes: 2 << 10, controlBytes: 24 << 10,
		maxDiskDelay: 10 * time.Millisecond, suspendRate: pick(s, 0, 0.05), clockRate: pick(s, 1, 200), unmergedSegments: pick(s, 0, 1000),
	}
	s.network.maxDelay = time.Millisecond
	s.startCluster()
	for _, n := range s.nodes {
		n.disk.SetCapacity(minCapacityBytes + pick[int64](s, 0, 0, 1, 2)*minCapacityBytes/4)
	}
	s.repeat(200*time.Millisecond, s.startRead)
	s.repeat(replica.TickInterval, func() {
		for _, n := range s.nodes {
			if freeBytes, _ := n.disk.FreeBytes("/"); freeBytes == 0 || s.counts["WAL append failed"] > 0 {
				s.fail("the disk of node %d is full", n.id)
			}
		}
	})

	// Writes go on until all shards have refused them for a while. Merges and rollups then have time to take the rest.
	for acceptedTime := s.now; s.now < acceptedTime+3*time.Second; {
		model := pick(s, s.shards...)
		r := &request{lines: s.drawIncompressibleLines()}
		s.send(s.newBatch(false, []*shardModel{model}, r), pick(s, s.nodes...))
		s.runFor(100 * time.Millisecond)
		if r.appliedIndex != 0 {
			acceptedTime = s.now
		}
		if s.chance(0.005) {
			pick(s, s.nodes...).stop(false)
		}
		if s.now > 10*time.Minute {
			s.fail("writes are still accepted")
		}
	}
	// Final rollups may be larger than the readings that they replace.
	s.commitOnAllShards(func() *request { return &request{floors: store.Floors{Readings: pick[int64](s, 1, 5, 12) * day}} })
	s.runFor(10 * time.Second)

	if s.chance(0.5) {
		s.commitOnAllShards(func() *request {
			return &request{floors: store.Floors{Readings: (dayCount - 1) * day, Rollups: (dayCount - 1) * day}}
		})
	} else {
		for turbine := range turbineCount {
			s.commitOnAllShards(func() *request { return &request{deletion: &deletion{turbine, 0, dayCount}} })
		}
	}
	s.checkShardProgress(s.shards)
	for _, n := range s.nodes {
		if isFreed := s.runUntil(healTimeout, func() bool { return n.process != nil && n.process.space.Measure()[diskspace.Batch] > 0 }); !isFreed {
			s.fail("node %d has no room for batches after the removal of all data, with the files %v", n.id, n.disk.ListFiles("/data"))
		}
	}
}

func (s *simulation) drawIncompressibleLines() (lines []line) {
	for range 2 {
		text := make([]byte, 300)
		for i := range text {
			text[i] = byte(s.random.Uint32())
		}
		lines = append(lines, line{turbine: s.random.IntN(turbineCount), slot: s.random.IntN(slotCount - slotsPerDay), fields: []row.NamedField{
			{Name: pick(s, "f0", "f1"), Value: row.StringValue(text)}, {Name: pick(s, "f2", "f3"), Value: row.FloatValue(float64(s.random.IntN(1<<30)) / 8)},
		}})
	}
	return lines
}

func (s *simulation) commitOnAllShards(newRequest func() *request) {
	for shard, model := range s.shards {
		r := newRequest()
		b := s.newBatch(false, []*shardModel{model}, r)
		sendTime := s.now
		isCommitted := s.runUntil(healTimeout, func() bool {
			if r.appliedIndex == 0 && s.now > sendTime+2*writeTimeout { // Its outcome is unknown, so the operator repeats the command.
				r, sendTime = newRequest(), s.now
				b = s.newBatch(false, []*shardModel{model}, r)
			}
			if leader := s.findLeader(topology.ShardID(shard)); leader != nil && r.sendCount == r.rejectedCount {
				s.send(b, leader)
				s.runFor(0)
			}
			return r.appliedIndex != 0
		})
		if !isCommitted {
			s.fail("shard %d did not commit %+v within %v", shard, *r, healTimeout)
		}
	}
}
