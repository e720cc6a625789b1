package replica

import "slices"

// writeCountTicks is how long a peer's count of writes in flight stays valid.
const writeCountTicks = 2

func (h *Host) recordWriteCount(p *peer, count int) {
	if count > 0 && !p.isWriter {
		p.isWriter, h.peers.writers = true, append(h.peers.writers, p)
	}
	h.peers.writeCount += count - p.writeCount
	p.writeCount, p.frameTick = count, h.now
}

func (h *Host) expireWriteCounts() {
	h.peers.writers = slices.DeleteFunc(h.peers.writers, func(p *peer) bool {
		if h.now-p.frameTick <= writeCountTicks {
			return false
		}
		h.recordWriteCount(p, 0)
		p.isWriter = false
		return true
	})
}

// countConcurrentWrites estimates the writes in flight on this node and on those that it has just heard from.
func (h *Host) countConcurrentWrites() int { return h.router.callerCount + h.peers.writeCount }
