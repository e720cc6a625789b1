package consensus

// diskLowMark is the Position.Term in the heartbeat response of a follower with Config.IsDiskLow.
const diskLowMark = 1

// NeedsDiskReserve reports whether this replica leads, and cannot commit without a voter whose Config.IsDiskLow is set.
// The protocol does not depend on it.
func (r *Replica) NeedsDiskReserve() bool {
	if r.role != Leader {
		return false
	}
	membership := r.Membership()
	lowCount, usableCount := 0, 1
	if r.config.IsDiskLow {
		lowCount, usableCount = 1, 0
	}
	for _, follower := range r.leadership.followers {
		switch {
		case !membership.IsVoter(follower.id) || !r.isActive(follower) || follower.isRecovering:
		case follower.isDiskLow:
			lowCount++
		case !follower.declinesTransfer || follower.isOnlySlow:
			usableCount++
		}
	}
	return lowCount > 0 && usableCount < membership.majority()
}
