package consensus

import (
	"errors"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
)

// Reasons for which Vouch is refused.
var (
	ErrDiskEmpty         = errors.New("its disk is empty")
	ErrOnlyRestored      = errors.New("its disk holds only the restored backup")
	ErrDiskLostData      = errors.New("its disk is an old copy, was emptied or is damaged")
	ErrOtherMachine      = errors.New("its disk last ran on another machine, where a copy of it could still start")
	ErrLacksCommit       = errors.New("it lacks a committed write, and so does another replica, so that one of their disks is an old copy")
	ErrShutdownTokenHeld = errors.New("it left a shutdown token with a node that has not answered, where an old copy of its disk could redeem it")
)

// vouchState says whether the operator has declared a recovering disk current, and when. Each value relaxes the recovery further.
type vouchState uint8

const (
	notVouched vouchState = iota
	// vouchedDuringPoll lets a poll end with the reports of a majority, and without the Placement.
	vouchedDuringPoll
	// vouchedAfterPoll also lowers recovery.floor to recovery.reportedCommit, in any repeated poll too.
	vouchedAfterPoll
)

// CheckVouch returns the reason why the operator's word cannot end the recovery, or nil.
func (r *Replica) CheckVouch() error {
	switch {
	case r.recovery == nil:
		return nil
	case r.hard.Term == 0:
		return ErrDiskEmpty
	case r.hard.Term <= r.config.RestoredTerm:
		return ErrOnlyRestored
	case r.hard.DataLoss == LossProven:
		return ErrDiskLostData
	case r.hard.Machine != 0 && r.hard.Machine != r.config.Machine:
		return ErrOtherMachine
	case r.ShutdownTokenHolder() != 0:
		return ErrShutdownTokenHeld
	case r.isCommitMissingFromMajority():
		return ErrLacksCommit
	}
	return nil
}

// Vouch takes the operator's word that the disk holds everything that the replica ever synced. A poll then needs only
// a majority of the voters, which records the new lineage, and no placement. A replica that has finished its poll needs only the
// reported commit position. No log without that can win an election if the operator is right, so the replica keeps refusing such logs.
func (r *Replica) Vouch() error {
	err := r.CheckVouch()
	if err != nil || r.recovery == nil {
		return err
	}
	r.recovery.vouch = max(r.recovery.vouch, vouchedDuringPoll)
	r.hard.DataLoss = LossUnproven
	r.hardChanged = true
	if r.recovery.phase == phaseCatchUp {
		r.recovery.vouch = vouchedAfterPoll
		r.recovery.floor = r.recovery.reportedCommit
		r.checkCaughtUp()
		return nil
	}
	r.evaluateReports()
	return nil
}

// hasMajorityOfReports reports whether the reporters and this replica are a majority of the committed voters.
func (r *Replica) hasMajorityOfReports() bool {
	membership := r.reportedMembership()
	silentVoters := r.removeReporters(slices.Clone(membership.Voters))
	return membership.HasQuorum(func(id topology.ReplicaID) bool { return !slices.Contains(silentVoters, id) })
}
