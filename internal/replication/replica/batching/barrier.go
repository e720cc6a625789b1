package batching

import (
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const (
	// A peer is expected until it has missed maxMissedBatches batches in a row.
	maxMissedBatches = 3
	// With more than maxExpectedPeers senders, a barrier always waits for its timeout.
	maxExpectedPeers = 6
	// After a pause a barrier waits for a whole aligned batch, and so longTimeoutFactor times as long as otherwise.
	longTimeoutFactor = 3
)

// barrier delays an output until the peers that contributed to recent batches have done so again, or until a timeout.
// It delays nothing unless a batch has armed it.
type barrier struct {
	timeout, period time.Duration

	isArmed bool
	// hasArrival is set by each arrival, for the barrier's owner to reset.
	hasArrival bool
	// due is zero unless an output waits.
	due      time.Duration
	lastPass time.Duration
	peers    []expectedPeer
}

type expectedPeer struct {
	node topology.NodeID
	// missedCount is the number of batches since the peer's last arrival. It is zero once the peer has arrived.
	missedCount int
}

func newBarrier(timeout, period time.Duration) barrier {
	return barrier{timeout: timeout, period: period}
}

func (b *barrier) arm() { b.isArmed = true }

func (b *barrier) recordArrival(node topology.NodeID) {
	b.isArmed = true
	b.hasArrival = true
	index := slices.IndexFunc(b.peers, func(peer expectedPeer) bool { return peer.node == node })
	if index >= 0 {
		b.peers[index].missedCount = 0
	} else if len(b.peers) <= maxExpectedPeers {
		b.peers = append(b.peers, expectedPeer{node: node})
	}
}

func (b *barrier) haveAllArrived() bool {
	return len(b.peers) <= maxExpectedPeers && !slices.ContainsFunc(b.peers, func(peer expectedPeer) bool { return peer.missedCount > 0 })
}

// pass reports whether the output may be emitted, which the caller must then do. isLocallyReady says that this node has contributed.
func (b *barrier) pass(now time.Duration, waitingBytes int, isLocallyReady bool) bool {
	if !b.isArmed {
		return true
	}
	if b.due == 0 {
		b.due = now + b.timeout
		if now >= b.lastPass+b.period/2 {
			b.due = now + max(b.timeout, min(longTimeoutFactor*b.timeout, b.period/4))
		}
	}
	isComplete := isLocallyReady && b.haveAllArrived()
	if now < b.due && waitingBytes < maxBarrierBytes && !isComplete {
		return false
	}
	b.isArmed = false
	b.due = 0
	b.lastPass = now
	for index := range b.peers {
		b.peers[index].missedCount++
	}
	b.peers = slices.DeleteFunc(b.peers, func(peer expectedPeer) bool { return peer.missedCount > maxMissedBatches })
	return true
}
