package consensus

import "github.com/juniper-grid/sensorlog/internal/cluster/topology"

// unpacedBytes is the size up to which a follower's unacknowledged entries need no room on its link.
// So a new term or a small change does not wait for the backlogs of all other groups.
const unpacedBytes = 1 << 10

// findWindowRoom returns how many more bytes may be sent to p, whose entries after acknowledged are in flight or wait, through last.
func (r *Replica) findWindowRoom(p *progress, acknowledged, last topology.LogIndex) int64 {
	room := r.config.WindowBytes - r.log.sizeBytes(acknowledged, p.next-1)
	if room > 0 && r.config.FindLinkRoom != nil && r.log.sizeBytes(acknowledged, last) > unpacedBytes {
		return min(room, r.config.FindLinkRoom(p.id.Node()))
	}
	return room
}
