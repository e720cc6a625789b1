package replica

import (
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// journal/failure-detection.md has the measurements.
const (
	// A peer is suspected after minSilenceTicks without a frame, or after twice its longest recent silence if that is more.
	minSilenceTicks = 7
	// silenceSampleTicks is the length of a sample. The threshold follows from the present one and the one before.
	silenceSampleTicks = 4 * ticksPerSecond
	// falseSuspicionBackoffTicks is how long only the election timeout applies to a peer that has returned within it.
	falseSuspicionBackoffTicks = 300 * ticksPerSecond
)

// failureDetector notices before the election timeout that a node which sends frames all the time is paused or cut off.
// A suspicion only starts pre-votes, which fail unless a majority shares it.
type failureDetector struct {
	peers []peerSilence
}

type peerSilence struct {
	node          topology.NodeID
	lastFrameTick uint64
	// longestTicks holds the longest silence of the present sample, and of the one before.
	longestTicks [2]uint64
	isSuspected  bool
	backoffTick  uint64
}

// watch begins to observe a node that leads a local replica.
func (d *failureDetector) watch(node topology.NodeID, now uint64) {
	if d.find(node) == nil {
		d.peers = append(d.peers, peerSilence{node: node, lastFrameTick: now, longestTicks: [2]uint64{ElectionTicks}})
	}
}

func (d *failureDetector) find(node topology.NodeID) *peerSilence {
	for index := range d.peers {
		if d.peers[index].node == node {
			return &d.peers[index]
		}
	}
	return nil
}

func (d *failureDetector) recordFrame(from topology.NodeID, now uint64) {
	peer := d.find(from)
	if peer == nil {
		return
	}
	silenceTicks := now - peer.lastFrameTick
	if peer.isSuspected && silenceTicks < ElectionTicks {
		peer.backoffTick = now + falseSuspicionBackoffTicks
	}
	peer.isSuspected = false
	peer.lastFrameTick = now
	peer.longestTicks[0] = max(peer.longestTicks[0], silenceTicks)
}

// tick calls suspect once for each peer whose silence has reached its threshold, which extraTicks extends.
func (d *failureDetector) tick(now, extraTicks uint64, suspect func(topology.NodeID)) {
	d.peers = slices.DeleteFunc(d.peers, func(peer peerSilence) bool { return now-peer.lastFrameTick > falseSuspicionBackoffTicks })
	for index := range d.peers {
		peer := &d.peers[index]
		if now%silenceSampleTicks == 0 {
			peer.longestTicks = [2]uint64{0, peer.longestTicks[0]}
		}
		thresholdTicks := max(minSilenceTicks, 2*max(peer.longestTicks[0], peer.longestTicks[1])+1) + extraTicks
		silenceTicks := now - peer.lastFrameTick
		if !peer.isSuspected && now >= peer.backoffTick && silenceTicks >= thresholdTicks && silenceTicks < ElectionTicks {
			peer.isSuspected = true
			suspect(peer.node)
		}
	}
}
