package simulation

import (
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

const forever = 24 * time.Hour

// runOperatorCommand runs one of the commands that must never break a promise.
func (s *simulation) runOperatorCommand(n *node) {
	model := pick(s, s.shards...)
	switch s.random.IntN(5) {
	case 0:
		n.withProcess(func(host *replica.Host) {
			err := host.TransferLeadership(model.shard, pick(s, s.nodes...).id)
			if err == nil {
				s.record("leadership transfer", n.id)
			}
		})
	case 1:
		n.withProcess(func(host *replica.Host) {
			isFlushed, err := host.Flush(model.shard)
			if err == nil {
				s.record("seal outside the log", n.id)
				_, _ = isFlushed() // The first poll seals.
			}
		})
	case 2:
		n.stopGracefully()
	default:
		s.vouch(model)
	}
}

// stopGracefully hands over leadership and leaves tokens, for some time. The node may then reboot or move, and its disk may be copied.
func (n *node) stopGracefully() {
	s := n.s
	p := n.process
	n.withProcess(func(host *replica.Host) {
		host.HandOverLeadership()
		p.deliver(s.delay(200*time.Millisecond), func() {
			if !s.isHealed {
				host.BeginShutdown()
			}
		})
		p.deliver(200*time.Millisecond+s.delay(time.Second), func() {
			s.record("graceful stop", n.id)
			host.Interrupt()
			switch {
			case s.isHealed:
				n.stop(false)
			case s.chance(0.3):
				n.changeMachine()
			default:
				n.stop(s.chance(0.5))
				n.copyDisk(nil)
			}
			s.schedule(s.delay(300*time.Millisecond), n.start)
		})
	})
}

// vouch vouches for each recovering replica of the shard whose disk is current.
func (s *simulation) vouch(model *shardModel) {
	for _, n := range s.nodes {
		status, _ := n.findStatus(model.shard)
		if !status.IsRecovering || n.hasLostData || n.isAbandoned {
			continue
		}
		n.withProcess(func(host *replica.Host) {
			err := host.Vouch(model.shard)
			if err != nil {
				s.record("vouch refused", n.id, err)
			} else {
				s.record("vouch", n.id)
			}
		})
	}
}

// forcedRecovery is the operator's response to the loss of a majority of shard 0.
type forcedRecovery struct {
	// survivor is nil until the operator has acted.
	survivor *node
	// process is the one that accepted the command; isSynced holds once its result is durable.
	process  *process
	isSynced replica.Condition
	isDone   bool
	// term is the first of the new epoch.
	term topology.Term
}

// loseMajority takes every node but one voter away. One of them may return with its disk after the forced recovery.
func (s *simulation) loseMajority() {
	model := s.shards[0]
	survivor := s.nodes[pick(s, model.membership.Voters...).Node()-1]
	// A replica whose segments are ahead of its log shows no prefix of the log, so the model could not follow it.
	isReadable := survivor.canServeRead(model)
	status, _ := survivor.findStatus(model.shard)
	if s.isHealed {
		return
	}
	isAccepted := isReadable && model.membership.IsVoter(status.ID) && s.forceRecovery(survivor)
	if !isAccepted {
		s.schedule(100*time.Millisecond, s.loseMajority)
		return
	}
	s.move = nil
	for _, id := range s.view.placement[model.shard] {
		if id != survivor.id {
			s.updatePlacement(model.shard, nil, id)
		}
	}
	returning := pick(s, s.nodes...)
	for _, n := range s.nodes {
		switch n {
		case survivor:
			continue
		case returning:
			n.stop(false)
		default:
			n.wipeDisk()
		}
		n.isAbandoned = true
		n.downUntil = forever
	}
}

// forceRecovery reports whether the survivor accepted the command.
func (s *simulation) forceRecovery(survivor *node) (isAccepted bool) {
	model := s.shards[0]
	survivor.withProcess(func(host *replica.Host) {
		status, hasReplica := survivor.findStatus(model.shard)
		if !hasReplica {
			s.record("replica created for a forced recovery", survivor.id)
			_, _, _ = host.CreateReplica(model.shard) // The caller repeats the command.
			return
		}
		err := host.ForceRecoveryInTerm(model.shard, s.recoveryTerm)
		if err != nil {
			s.record("forced recovery refused", survivor.id, err)
			return
		}
		s.record("forced recovery", survivor.id)
		if s.forced == nil || s.forced.survivor == nil {
			model.truncate(status.AppliedIndex)
		}
		isAccepted = true
		status, _ = survivor.findStatus(model.shard)
		s.forced = &forcedRecovery{survivor: survivor, process: survivor.process, term: status.Term}
	})
	return isAccepted
}

// stepForcedRecovery repeats the command after a restart or a cancellation, until the new membership is committed and durable.
func (s *simulation) stepForcedRecovery() {
	f := s.forced
	if f.survivor == nil {
		return
	}
	if status, _ := f.survivor.findStatus(0); f.process != f.survivor.process || status.Term < f.term {
		s.forceRecovery(f.survivor)
		return
	}
	f.survivor.withProcess(func(host *replica.Host) {
		status, _ := f.survivor.findStatus(0)
		switch {
		case f.isSynced != nil:
			f.isDone, _ = f.isSynced()
		case consensus.EpochOf(status.LastTerm) > 0 && status.AppliedIndex >= status.Membership.Position.Index:
			f.isSynced = host.AwaitSync()
		}
	})
	if f.isDone {
		for _, n := range s.nodes {
			n.downUntil = 0
		}
	}
}

// truncate forgets the entries after index, which a forced recovery may lose.
func (model *shardModel) truncate(index topology.LogIndex) {
	for _, entry := range model.entries[index:] {
		if entry.request != nil {
			model.s.counts["write exposed to a forced recovery"]++
			entry.request.appliedIndex = 0
			entry.request.mayBeLost = true
		}
	}
	model.entries = slices.Clip(model.entries[:index])
	model.visibleIndex = min(model.visibleIndex, index)
	model.floor = 0
	for _, entry := range model.entries {
		if entry.request != nil {
			model.floor = max(model.floor, entry.request.floors.Readings)
		}
	}
}
