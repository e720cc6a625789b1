package simulation

import (
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/replication/wal"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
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
	var term topology.Term
	for _, n := range s.nodes {
		if status, ok := n.findStatus(shard); ok && status.IsLeader && status.Term > term {
			leader = n
			term = status.Term
		}
	}
	return leader
}

// faults lists what can happen to a node, some of it for a duration.
var faults = []struct {
	weight int
	inject func(n *node, duration time.Duration)
}{
	{4, func(n *node, _ time.Duration) {
		n.s.record("kill", n.id)
		n.stop(false)
	}},
	{2, func(n *node, _ time.Duration) {
		n.s.record("power loss", n.id)
		n.stop(true)
	}},
	{1, func(n *node, _ time.Duration) {
		n.s.record("power loss of all nodes")
		for _, other := range n.s.nodes {
			other.stop(true)
		}
	}},
	{4, func(n *node, _ time.Duration) { n.crashCountdown = 1 + n.s.random.IntN(40) }},
	{4, func(n *node, duration time.Duration) {
		n.s.record("pause", n.id, duration)
		n.pausedUntil = n.s.now + duration
	}},
	{2, func(n *node, duration time.Duration) {
		n.s.record("throttle", n.id, duration)
		n.throttle(pick(n.s, &n.pausedUntil, &n.stalledUntil), pick(n.s, 100*time.Millisecond, 400*time.Millisecond), duration)
	}},
	{6, func(n *node, duration time.Duration) {
		n.s.partition(n, pick(n.s, "both ways", "both ways", "outbound", "inbound", "one link"), duration)
	}},
	{3, func(n *node, duration time.Duration) { n.s.degradeDisk(n, duration) }},
	{2, func(n *node, _ time.Duration) {
		if other := pick(n.s, n.s.nodes...); other != n {
			n.s.record("spurious disconnect", n.id, other.id)
			n.withProcess(func(host *replica.Host) { host.HandleDisconnect(other.id) })
		}
	}},
	{2, func(n *node, _ time.Duration) { n.changeMachine() }},
	{6, func(n *node, _ time.Duration) { n.s.loseData(n) }},
	{3, func(n *node, duration time.Duration) { n.s.failCommitMajority(duration) }},
	{3, func(n *node, _ time.Duration) { n.s.restoreVotersAfterMoves() }},
	{4, func(n *node, _ time.Duration) { n.s.runOperatorCommand(n) }},
	{3, func(n *node, duration time.Duration) { n.s.restartBesideDeadPeer(duration) }},
}

func (s *simulation) injectFault() {
	n := s.pickVictim()
	duration := s.delay(pick(s, 300*time.Millisecond, 2*time.Second, 6*time.Second))
	if s.chance(0.3) {
		n.copyDisk(nil)
	}
	total := 0
	for _, weight := range s.settings.faultWeights {
		total += weight
	}
	draw := s.random.IntN(max(total, 1))
	for i, weight := range s.settings.faultWeights {
		draw -= weight
		if draw < 0 {
			faults[i].inject(n, duration)
			return
		}
	}
}

// failCommitMajority isolates one voter for duration, so that the other two commit alone. As it returns, one
// of them loses data and the other is isolated. Independent faults would rarely line up like this.
func (s *simulation) failCommitMajority(duration time.Duration) {
	voters := pick(s, s.shards...).membership.Voters
	if len(voters) < 3 {
		return
	}
	order := s.random.Perm(len(voters))
	lagging := s.nodes[voters[order[0]].Node()-1]
	losing := s.nodes[voters[order[1]].Node()-1]
	holding := s.nodes[voters[order[2]].Node()-1]
	losing.copyDisk(nil)
	s.partition(lagging, "both ways", duration)
	s.schedule(duration, func() {
		if !s.isHealed {
			s.record("commit majority failed")
			s.loseData(losing)
			s.schedule(s.delay(100*time.Millisecond), losing.start)
			s.partition(holding, "both ways", s.delay(4*time.Second))
		}
	})
}

// restartBesideDeadPeer isolates one voter for duration, and stops another cleanly. The operator may vouch for that one.
// Its disk may be lost as the isolated voter returns, and the third voter is then isolated.
func (s *simulation) restartBesideDeadPeer(duration time.Duration) {
	model := pick(s, s.shards...)
	voters := model.membership.Voters
	if len(voters) < 3 {
		return
	}
	order := s.random.Perm(len(voters))
	dead := s.nodes[voters[order[0]].Node()-1]
	restarted := s.nodes[voters[order[1]].Node()-1]
	holder := s.nodes[voters[order[2]].Node()-1]
	s.record("shutdown with a dead peer", restarted.id, dead.id)
	duration += 2 * time.Second
	s.partition(dead, "both ways", duration)
	restarted.stopGracefully()
	s.schedule(s.delay(duration), func() { s.vouch(model) })
	s.schedule(duration, func() {
		if !s.isHealed && s.chance(0.7) {
			s.loseData(restarted)
			s.schedule(s.delay(100*time.Millisecond), restarted.start)
			s.partition(pick(s, holder, holder, dead), "both ways", s.delay(4*time.Second))
		}
	})
}

func (s *simulation) partition(n *node, kind string, duration time.Duration) {
	var links [][2]topology.NodeID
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
	switch s.random.IntN(4) {
	case 0:
		s.record("full disk", n.id, duration)
		n.disk.SetCapacity(n.disk.UsedBytes() + s.random.Int64N(s.settings.sealBytes+3*s.settings.controlBytes))
		s.schedule(duration, func() { n.disk.SetCapacity(-1) })
	case 1, 2:
		// Errors in few kinds of operation let a job get far before it fails.
		n.errorRate = pick(s, 0.02, 0.2, 0.5, 1)
		n.errorFilter = pick(s, "", "", "MANIFEST", "sync directory /data/shards", "remove", "/wal")
		s.record("failing disk", n.id, duration, n.errorRate, n.errorFilter)
		if n.errorFilter != "" {
			duration *= 3
		}
		s.schedule(duration, func() { n.errorRate = 0 })
	default:
		duration *= 2
		s.record("stalled disk", n.id, duration)
		n.stalledUntil = s.now + duration
	}
}

func (n *node) copyDisk(witness *wal.MemoryWitness) diskCopy {
	old := diskCopy{n.disk.Clone(), n.view, witness, n.machine}
	old.disk.SetCapacity(-1)
	n.copies = append(n.copies, old)
	return old
}

// changeMachine restarts the node elsewhere with the same disk. Its witness stays behind.
func (n *node) changeMachine() diskCopy {
	n.s.record("witness lost without power loss", n.id)
	n.stop(false)
	old := n.copyDisk(n.witness)
	n.witness = &wal.MemoryWitness{}
	n.machine = n.s.random.Uint64()
	return old
}

// restoreDisk restarts the node on an old disk, and on the machine that it had then if isWitnessStale.
func (n *node) restoreDisk(old diskCopy, isWitnessStale bool) {
	n.stop(false)
	n.disk = old.disk.Clone()
	n.view = old.view
	n.hasLostData = true
	if !isWitnessStale {
		n.s.record("old disk", n.id)
		return
	}
	n.s.record("stale witness", n.id)
	n.witness = old.witness
	n.machine = old.machine
	n.hasHadStaleWitness = true
}

func (n *node) wipeDisk() {
	n.s.record("empty disk", n.id)
	n.stop(false)
	n.disk = memfs.New()
	n.view = n.s.view
	n.hasLostData = true
}

// chooseImpaired returns the node that may lose data now: preferred, unless another has not recovered.
// Only one node at a time may lack data that a group counts on: more is beyond the promises.
func (s *simulation) chooseImpaired(preferred *node) *node {
	switch {
	case s.settings.hasCorruption:
		s.impaired = s.nodes[0]
	case s.impaired == nil || s.impaired.hasRecovered():
		s.mayCountTwoLosses = s.mayCountTwoLosses || s.impaired != nil && s.impaired != preferred && s.impaired.hasHadStaleWitness
		s.impaired = preferred
	}
	return s.impaired
}

// loseData damages one disk.
func (s *simulation) loseData(n *node) {
	if s.forced != nil { // The group may have no second copy yet.
		return
	}
	n = s.chooseImpaired(n)
	n.hasLostData = true
	if s.settings.hasCorruption && s.chance(0.7) {
		s.corruptFile(n)
		return
	}
	if s.chance(0.3) {
		n.stop(true)
	}
	witnessed := slices.DeleteFunc(slices.Clone(n.copies), func(old diskCopy) bool { return old.witness == nil })
	switch {
	case s.settings.hasStaleWitnesses && len(witnessed) > 0 && s.chance(0.7):
		n.restoreDisk(pick(s, witnessed...), true)
	case s.settings.hasStaleWitnesses && s.chance(0.7):
		n.changeMachine()
	case len(n.copies) > 0 && s.chance(0.6):
		n.restoreDisk(pick(s, n.copies...), false)
	default:
		n.wipeDisk()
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
		if !ok || status.IsRecovering || status.IsDamaged || !model.membership.Contains(status.ID) || !n.canServeRead(model) {
			return false
		}
	}
	return n.process != nil
}

// canServeRead reports whether the node's replica answers a follower read, so that a stale witness would have been noticed.
func (n *node) canServeRead(model *shardModel) (canServe bool) {
	n.withProcess(func(host *replica.Host) {
		host.StartRead(&replica.Read{Shards: []topology.ShardID{model.shard}, Done: func(results []replica.ReadResult) {
			canServe = results[0].Err == nil
			if canServe {
				results[0].Snapshot.Release()
			}
		}})
	})
	return canServe
}

// heal ends every fault.
func (s *simulation) heal() {
	s.log("healing")
	s.isHealed = true
	s.objects.heal()
	s.network = network{maxDelay: time.Millisecond}
	s.settings.maxDiskDelay = time.Millisecond
	s.settings.suspendRate = 0
	for _, n := range s.nodes {
		n.pausedUntil = 0
		n.stalledUntil = 0
		n.errorRate = 0
		n.crashCountdown = 0
		n.disk.SetCapacity(-1)
	}
}

// throttle stops the node's process or disk, whichever stoppedUntil belongs to, for nine tenths of each period during duration.
func (n *node) throttle(stoppedUntil *time.Duration, period, duration time.Duration) {
	if s := n.s; duration > 0 && !s.isHealed {
		*stoppedUntil = max(*stoppedUntil, s.now+period*9/10)
		s.schedule(period, func() { n.throttle(stoppedUntil, period, duration-period) })
	}
}
