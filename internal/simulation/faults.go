package simulation

import (
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/topology"
	"github.com/juniper-grid/sensorlog/internal/vfs/memfs"
	"github.com/juniper-grid/sensorlog/internal/wal"
)

// pickVictim prefers a leader, since most of the protocol's rare paths follow its failure.
func (s *simulation) pickVictim() *node {
	if leader := s.findLeader(pick(s, s.shards...).shard); leader != nil && s.chance(0.4) {
		return leader
	}
	return pick(s, s.nodes...)
}

func (s *simulation) findLeader(shard topology.ShardID) *node {
	var leader *node
	var term uint64
	for _, n := range s.nodes {
		if status, ok := n.findStatus(shard); ok && status.IsLeader && status.Term > term {
			leader, term = n, status.Term
		}
	}
	return leader
}

func (s *simulation) injectFault() {
	n := s.pickVictim()
	duration := s.delay(pick(s, 300*time.Millisecond, 2*time.Second, 6*time.Second))
	if s.chance(0.3) {
		n.copyDisk()
	}
	switch s.random.IntN(16) {
	case 0, 1:
		s.record("kill", n.id)
		n.stop(false)
	case 2:
		s.record("power loss", n.id)
		n.stop(true)
	case 3:
		if s.chance(0.4) {
			s.record("power loss of all nodes")
			for _, other := range s.nodes {
				other.stop(true)
			}
		}
	case 4, 5:
		n.crashCountdown = 1 + s.random.IntN(40)
	case 6, 7:
		s.record("pause", n.id, duration)
		n.pausedUntil = s.now + duration
	case 8, 9, 10:
		s.partition(n, duration)
	case 11:
		s.degradeDisk(n, duration)
	case 12:
		if other := pick(s, s.nodes...); n.process != nil && other != n {
			s.record("spurious disconnect", n.id, other.id)
			p := n.process
			p.deliver(0, func() { p.host.HandleDisconnect(other.id) })
		}
	default:
		s.loseData(n)
	}
}

func (s *simulation) partition(n *node, duration time.Duration) {
	var links [][2]topology.NodeID
	kind := pick(s, "both ways", "both ways", "outbound", "inbound", "one link")
	for _, index := range s.random.Perm(len(s.nodes)) {
		other := s.nodes[index]
		if other == n || kind == "one link" && len(links) > 0 {
			continue
		}
		if kind != "inbound" {
			links = append(links, [2]topology.NodeID{n.id, other.id})
		}
		if kind != "outbound" {
			links = append(links, [2]topology.NodeID{other.id, n.id})
		}
	}
	s.record("partition "+kind, links, duration)
	s.cutLinks(duration, links)
}

func (s *simulation) degradeDisk(n *node, duration time.Duration) {
	switch s.random.IntN(3) {
	case 0:
		s.record("full disk", n.id, duration)
		n.disk.SetCapacity(n.disk.UsedBytes() + s.random.Int64N(s.settings.sealBytes))
		s.schedule(duration, func() { n.disk.SetCapacity(-1) })
	case 1:
		s.record("failing disk", n.id, duration)
		n.errorRate = pick(s, 0.02, 0.2, 1)
		s.schedule(duration, func() { n.errorRate = 0 })
	default:
		s.record("stalled disk", n.id, duration)
		n.stalledUntil = s.now + duration
	}
}

func (n *node) copyDisk() {
	disk, witness := n.disk.Clone(), &wal.MemoryWitness{}
	disk.SetCapacity(-1)
	if incarnation, sequence, ok := n.witness.Load(); ok {
		witness.Store(incarnation, sequence)
	}
	n.copies = append(n.copies, diskCopy{disk, n.view, witness})
}

// loseData damages one disk. Only one node at a time may lack data: more is beyond the promises.
func (s *simulation) loseData(n *node) {
	if s.impaired != nil && s.impaired.hasRecovered() {
		s.impaired = nil
	}
	if s.settings.hasCorruption {
		n = s.nodes[0]
	} else if s.impaired != nil {
		n = s.impaired
	}
	s.impaired = n
	switch {
	case s.settings.hasCorruption && s.chance(0.7):
		s.corruptFile(n)
	case len(n.copies) > 0 && s.chance(0.6):
		old := pick(s, n.copies...)
		s.record("old disk", n.id)
		n.stop(s.chance(0.3))
		n.disk, n.view = old.disk.Clone(), old.view
	default:
		s.record("empty disk", n.id)
		n.stop(s.chance(0.3))
		n.disk, n.view = memfs.New(), s.view
	}
}

func (s *simulation) corruptFile(n *node) {
	files := n.disk.ListFiles(pick(s, "/data", "/data/shards"))
	if len(files) == 0 {
		return
	}
	file := pick(s, files...)
	var err error
	switch offset := s.random.Int64N(max(file.Size, 1)); {
	case file.Size > 0 && s.chance(0.7):
		s.record("flipped bits", n.id, file.Path, offset)
		err = n.disk.FlipBits(file.Path, offset, byte(1+s.random.IntN(255)))
	case s.chance(0.5):
		s.record("truncated file", n.id, file.Path, offset)
		err = n.disk.TruncateFile(file.Path, offset)
	default:
		s.record("deleted file", n.id, file.Path)
		err = n.disk.DeleteFile(file.Path)
	}
	if err != nil {
		s.fail("cannot corrupt %s: %v", file.Path, err)
	}
	if s.chance(0.4) {
		n.stop(false)
	}
}

// hasRecovered reports whether the node holds each replica that it should, and none is recovering.
func (n *node) hasRecovered() bool {
	for _, model := range n.s.shards {
		if !slices.Contains(n.s.view.placement[model.shard], n.id) {
			continue
		}
		status, ok := n.findStatus(model.shard)
		if !ok || status.IsRecovering || status.IsDamaged || !model.membership.Contains(status.ID) {
			return false
		}
	}
	return n.process != nil
}

// heal ends every fault.
func (s *simulation) heal() {
	s.log("healing")
	s.isHealed = true
	s.network = network{maxDelay: time.Millisecond, cuts: map[[2]topology.NodeID]int{}}
	s.settings.maxDiskDelay = time.Millisecond
	for _, n := range s.nodes {
		n.pausedUntil, n.stalledUntil, n.errorRate, n.crashCountdown = 0, 0, 0, 0
		n.disk.SetCapacity(-1)
	}
}
