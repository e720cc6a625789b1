package replica

import "slices"

const (
	// contributionTicks is how long a peer that has contributed to a step is expected to do so again.
	contributionTicks = 3
	// maxContributors is the number of peers beyond which their waves rarely coincide.
	maxContributors = 4
)

// contributors tracks which peers feed one step of a wave, so that the step can start as soon as all have.
type contributors struct {
	peers []contributor
	// crowdedTick is the tick until which there are too many peers to track.
	crowdedTick uint64
}

type contributor struct {
	peer       *peer
	expiryTick uint64
	hasArrived bool
}

func (c *contributors) recordArrival(p *peer, now uint64) {
	arrival := contributor{peer: p, expiryTick: now + contributionTicks, hasArrived: true}
	switch i := slices.IndexFunc(c.peers, func(other contributor) bool { return other.peer == p }); {
	case i >= 0:
		c.peers[i] = arrival
	case len(c.peers) < maxContributors:
		c.peers = append(c.peers, arrival)
	default:
		c.crowdedTick = now + ticksPerSecond
	}
}

func (c *contributors) isCrowded(now uint64) bool { return now < c.crowdedTick }

func (c *contributors) haveAllArrived(now uint64) bool {
	return !slices.ContainsFunc(c.peers, func(other contributor) bool { return !other.hasArrived && now <= other.expiryTick })
}

// endStep starts to wait for the next wave.
func (c *contributors) endStep(now uint64) {
	c.peers = slices.DeleteFunc(c.peers, func(other contributor) bool { return now > other.expiryTick })
	for i := range c.peers {
		c.peers[i].hasArrived = false
	}
}
