package replica

import "github.com/juniper-grid/sensorlog/internal/cluster/topology"

const (
	// A tick in which writes wait for flushes adds blockedTickScore to flushBacklog.score, and any other subtracts 1.
	// So flushBacklogScoreLimit takes 1 s of such ticks, and is reached if they are over a fifth of all.
	blockedTickScore       = 4
	flushBacklogScoreLimit = blockedTickScore * ticksPerSecond
	// peerBacklogTicks is how long a peer's notice of its own backlog prevents a handover.
	peerBacklogTicks = 10 * ticksPerSecond
)

// flushBacklog finds that this node's flushes hold up writes while those of its peers keep up. The latency probes miss that,
// because they time only the WAL. In an overload the peers have a backlog too, and no leader moves.
type flushBacklog struct {
	*groupSet
	maintenance *maintenance
	latency     *latencyMonitor

	score uint64
	// peerBacklogExpiry follows the last notice of any peer.
	peerBacklogExpiry uint64
}

func (b *flushBacklog) tick() {
	m := b.maintenance
	if m.flushCount > 0 && m.isMemoryFull || m.isFlushStalled() {
		b.score = min(b.score+blockedTickScore, 2*flushBacklogScoreLimit)
	} else if b.score > 0 {
		b.score--
	}
	if (m.isFlushBehind || b.score > 0) && b.now%lagCheckTicks == 0 && b.options.Format.Allows(topology.Format7) {
		for _, p := range b.latency.peers {
			if b.latency.isMeasured(p) {
				b.outbox.AddFlushBacklogNotice(p.node)
			}
		}
	}
}

func (b *flushBacklog) handleNotice() { b.peerBacklogExpiry = b.now + peerBacklogTicks }

// isSlowerThanPeers is false before topology.Format7, when peers send no notices.
func (b *flushBacklog) isSlowerThanPeers() bool {
	return b.score >= flushBacklogScoreLimit && b.now >= b.peerBacklogExpiry && !b.latency.isOverloaded() && b.options.Format.Allows(topology.Format7)
}
