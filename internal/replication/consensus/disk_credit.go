package consensus

import (
	"cmp"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// A node whose disk is filling states a credit in its heartbeat responses: the bytes of further entries that the leaders on one other
// node may send to it. They accept a batch only if the credits of a majority cover it, and withhold it from the other followers.
// Like DiskLevel, that decides only what a leader appends and when it sends that.

// UnlimitedCredit is the credit of a node with ample space, and of one that states none.
const UnlimitedCredit = 0

// DiskCredits has the limited credits that the leaders of one node share. The zero value is empty.
type DiskCredits struct {
	byNode map[topology.NodeID]peerCredit
}

// peerCredit is a node's stated credit, and the part of it that entries have used since.
type peerCredit struct{ totalBytes, usedBytes int64 }

// IsEmpty reports whether all followers have UnlimitedCredit.
func (c *DiskCredits) IsEmpty() bool { return len(c.byNode) == 0 }

// Reset precedes the calls of CollectCredits on all replicas of the node.
func (c *DiskCredits) Reset() { clear(c.byNode) }

func (c *DiskCredits) addCredit(node topology.NodeID, totalBytes, usedBytes int64) {
	if c.byNode == nil {
		c.byNode = map[topology.NodeID]peerCredit{}
	}
	credit := c.byNode[node]
	c.byNode[node] = peerCredit{totalBytes: min(cmp.Or(credit.totalBytes, totalBytes), totalBytes), usedBytes: credit.usedBytes + usedBytes}
}

// followerCredit is one group's use of a follower's credit.
type followerCredit struct {
	totalBytes int64
	// The credit accounts for the entries through statedIndex. Those after it, through grantedIndex, use it.
	statedIndex, grantedIndex topology.LogIndex
	// isInsufficient means that it does not cover the next entry.
	isInsufficient bool
}

// measureOwnCredit returns the value for a heartbeat response.
func (r *Replica) measureOwnCredit() int64 {
	if r.config.MeasureDiskCredit == nil || !r.config.Format.Allows(topology.Format7) {
		return UnlimitedCredit
	}
	return r.config.MeasureDiskCredit()
}

func (r *Replica) recordCredit(p *progress, totalBytes int64) {
	if totalBytes <= UnlimitedCredit {
		p.disk.credit = followerCredit{}
		return
	}
	p.disk.credit.totalBytes, p.disk.credit.statedIndex = totalBytes, p.match
	r.config.DiskCredits.addCredit(p.id.Node(), totalBytes, 0)
	r.grantCredit(p)
}

// findLastGranted returns the index through which the entries for p are sent or may be sent.
func (r *Replica) findLastGranted(p *progress) topology.LogIndex {
	return max(p.disk.credit.grantedIndex, p.next-1, r.log.base.Index)
}

// CollectCredits adds the credits of this leader's followers, and its use of them, to Config.DiskCredits.
func (r *Replica) CollectCredits() {
	for _, p := range r.leadership.followers {
		if credit := &p.disk.credit; credit.totalBytes != UnlimitedCredit && r.isActive(p) {
			credit.statedIndex = cmp.Or(credit.statedIndex, p.match)
			after := max(cmp.Or(credit.statedIndex, p.next-1), r.log.base.Index)
			r.config.DiskCredits.addCredit(p.id.Node(), credit.totalBytes, r.log.sizeBytes(after, r.findLastGranted(p)))
		}
	}
}

// GrantCredits lets this leader send as many further entries as Config.DiskCredits covers.
func (r *Replica) GrantCredits() {
	for _, p := range r.leadership.followers {
		if p.disk.credit.totalBytes != UnlimitedCredit {
			r.grantCredit(p)
		}
	}
}

func (r *Replica) grantCredit(p *progress) {
	credit := &p.disk.credit
	shared, isKnown := r.config.DiskCredits.byNode[p.id.Node()]
	isInsufficient := false
	if isKnown && p.state == stateStreaming && p.next > r.log.base.Index {
		after := r.findLastGranted(p)
		last := after
		for last < r.log.lastIndex() && r.log.sizeBytes(after, last+1) <= shared.totalBytes-shared.usedBytes {
			last++
		}
		r.config.DiskCredits.addCredit(p.id.Node(), shared.totalBytes, r.log.sizeBytes(after, last))
		credit.grantedIndex = last
		isInsufficient = last < r.log.lastIndex() && last < p.next && r.config.IsBatch(&r.log.slice(last, last+1)[0])
	}
	if isInsufficient != credit.isInsufficient {
		credit.isInsufficient = isInsufficient
		r.recordDiskLevel(p, p.disk.statedLevel)
	}
}

// CreditCheck says which credits count in LacksCredit.
type CreditCheck struct {
	// CountsUsedBytes leaves only the part of each credit that earlier entries have not used.
	CountsUsedBytes bool
	// ExcludesLeader asks whether the followers could do without this replica.
	ExcludesLeader bool
}

// LacksCredit is NeedsDiskReserve for a batch of sizeBytes: a follower also counts as low if its credit does not cover that.
func (r *Replica) LacksCredit(sizeBytes int64, check CreditCheck) bool {
	ownLevel := r.config.DiskLevel
	if check.ExcludesLeader {
		ownLevel = DiskLow
	}
	return r.dependsOnLowDisk(ownLevel, func(p *progress) bool {
		if p.disk.credit.totalBytes == UnlimitedCredit {
			return false
		}
		credit := r.config.DiskCredits.byNode[p.id.Node()]
		if check.CountsUsedBytes {
			return sizeBytes > credit.totalBytes-credit.usedBytes-r.log.sizeBytes(r.findLastGranted(p), r.log.lastIndex())
		}
		return sizeBytes > credit.totalBytes
	})
}
