package simulation

import (
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

const maxNodeCount = 5

// network loses, duplicates, delays and so reorders frames, and has one-way cuts.
type network struct {
	lossRate, duplicateRate, lateRate float64
	// resetRate is the probability that a lost frame is reported to its sender or receiver as a disconnect.
	resetRate float64
	// A frame takes fixedDelay and a random time of up to maxDelay.
	fixedDelay, maxDelay time.Duration
	// observeFrame, if set, sees every frame that is sent.
	observeFrame func(from, to topology.NodeID, frame []byte)
	// cuts counts the partitions that block each direction.
	cuts [maxNodeCount + 1][maxNodeCount + 1]int
}

func (n *network) isOpen(from, to topology.NodeID) bool { return n.cuts[from][to] <= 0 }

func (s *simulation) sendFrame(from, to topology.NodeID, frame []byte) bool {
	if s.network.observeFrame != nil {
		s.network.observeFrame(from, to, frame)
	}
	target := s.nodes[to-1]
	if target.process == nil && s.chance(0.5) {
		return false
	}
	if !s.network.isOpen(from, to) || s.chance(s.network.lossRate) {
		s.counts["frame lost"]++
		if s.chance(s.network.resetRate) {
			ends := pick(s, [2]topology.NodeID{from, to}, [2]topology.NodeID{to, from})
			if p := s.nodes[ends[0]-1].process; p != nil {
				p.deliver(s.delay(s.network.maxDelay), func() { p.host.HandleDisconnect(ends[1]) })
			}
		}
		return true
	}
	copyCount := 1
	if s.chance(s.network.duplicateRate) {
		s.counts["frame duplicated"]++
		copyCount++
	}
	for range copyCount {
		delay := s.network.fixedDelay + s.delay(s.network.maxDelay)
		if s.chance(s.network.lateRate) {
			s.counts["frame delayed for seconds"]++
			delay = s.delay(5 * time.Second)
		}
		// A late frame may reach a later process of the node.
		s.schedule(delay, func() {
			if p := target.process; p != nil {
				p.deliver(0, func() {
					err := p.host.HandleFrame(from, frame)
					if err != nil {
						s.fail("node %d cannot decode a frame from node %d: %v", to, from, err)
					}
				})
			}
		})
	}
	return true
}

// cutLinks blocks the given directions for duration.
func (s *simulation) cutLinks(duration time.Duration, links [][2]topology.NodeID) {
	for _, link := range links {
		s.network.cuts[link[0]][link[1]]++
	}
	s.schedule(duration, func() {
		for _, link := range links {
			s.network.cuts[link[0]][link[1]]--
		}
	})
}
