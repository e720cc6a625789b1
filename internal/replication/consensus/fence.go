package consensus

import "errors"

// Reasons for which WithholdReports or Fence is refused.
var (
	ErrForcedRecoveryInProgress = errors.New("another forced recovery of the shard is in progress")
	ErrLeaderKnown              = errors.New("the replica has a leader by now")
	ErrShuttingDown             = errors.New("the replica is shutting down")
)

// WithholdReports makes the survivor of a forced recovery ignore polls until ResumeReports.
// A poll that starts in between cannot end before the recovery has committed or was abandoned.
func (r *Replica) WithholdReports() error {
	if r.isWithholdingReports || r.IsForcedRecoveryPending() {
		return ErrForcedRecoveryInProgress
	}
	r.isWithholdingReports = true
	return nil
}

// ResumeReports reverses WithholdReports.
func (r *Replica) ResumeReports() { r.isWithholdingReports = false }

// Fence starts a new poll, so that the replica neither votes nor acknowledges until the survivor, which withholds
// its reports, has answered. If that answer is of a new epoch, it shows the replica's removal, and the poll never ends.
// Fence returns the end of the log. It is refused if the replica has a leader of currentEpoch or a later one.
func (r *Replica) Fence(currentEpoch uint32) (Position, error) {
	switch {
	case r.isWithholdingReports || r.IsForcedRecoveryPending():
		return Position{}, ErrForcedRecoveryInProgress
	case r.hasRecentLeader() && EpochOf(r.hard.Term) >= currentEpoch:
		return Position{}, ErrLeaderKnown
	case r.shutdown != nil:
		return Position{}, ErrShuttingDown
	}
	r.startRecovery(LossUnproven)
	return r.log.last(), nil
}
