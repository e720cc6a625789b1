package observation

import (
	"encoding/json"

	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// Conditions is a set of the states in which a replica differs from a healthy one.
type Conditions uint16

// The elements of Conditions. A new one also needs a line in collectConditions, and a key in wireReport.
const (
	// Recovering means that the replica does not trust its disk yet, and so does not vote as usual.
	Recovering Conditions = 1 << iota
	// Polling means that the recovery lacks the reports of peers, or the placement.
	Polling
	// LostData means that there is evidence against a recovering replica's disk.
	LostData
	// MajorityLost means that most voters have lost data, so the recovery waits for the operator.
	MajorityLost
	// Diverged means that the replica has stopped, because its log contradicts its leader's.
	Diverged
	// Damaged means that a segment awaits repair from a peer.
	Damaged
	// NoDownloadSpace means that the replica's last download did not fit on its disk.
	NoDownloadSpace
	// NearSeriesLimit means that a leader refuses new series, or soon will.
	NearSeriesLimit
	// AtDiskReserve means that a leader refuses batches, to keep disk space for deletions and retention.
	AtDiskReserve
)

// If returns c if isPresent, and otherwise the empty set.
func (c Conditions) If(isPresent bool) Conditions {
	if isPresent {
		return c
	}
	return 0
}

// Has reports whether the replica is in any of the given conditions.
func (r *ReplicaReport) Has(conditions Conditions) bool { return r.Conditions&conditions != 0 }

func collectConditions(status replica.Status) Conditions {
	return Recovering.If(status.IsRecovering) |
		Polling.If(status.IsPolling) |
		LostData.If(status.HasLostData) |
		MajorityLost.If(status.IsMajorityLost) |
		Diverged.If(status.HasDiverged) |
		Damaged.If(status.IsDamaged) |
		NoDownloadSpace.If(status.LacksDownloadSpace) |
		NearSeriesLimit.If(status.IsLeader && status.IsNearSeriesLimit) |
		AtDiskReserve.If(status.IsLeader && status.IsAtDiskReserve)
}

// plainReport is a ReplicaReport without its JSON methods.
type plainReport ReplicaReport

// wireReport is the JSON form of a ReplicaReport. Each condition is a key of its own, so that any release ignores those that it lacks.
type wireReport struct {
	*plainReport
	IsRecovering       bool `json:"is_recovering,omitempty"`
	IsPolling          bool `json:"is_polling,omitempty"`
	HasLostData        bool `json:"has_lost_data,omitempty"`
	IsMajorityLost     bool `json:"is_majority_lost,omitempty"`
	HasDiverged        bool `json:"has_diverged,omitempty"`
	IsDamaged          bool `json:"is_damaged,omitempty"`
	LacksDownloadSpace bool `json:"lacks_download_space,omitempty"`
	IsNearSeriesLimit  bool `json:"is_near_series_limit,omitempty"`
	IsAtDiskReserve    bool `json:"is_at_disk_reserve,omitempty"`
}

func (w *wireReport) visitConditions(visit func(condition Conditions, isPresent *bool)) {
	visit(Recovering, &w.IsRecovering)
	visit(Polling, &w.IsPolling)
	visit(LostData, &w.HasLostData)
	visit(MajorityLost, &w.IsMajorityLost)
	visit(Diverged, &w.HasDiverged)
	visit(Damaged, &w.IsDamaged)
	visit(NoDownloadSpace, &w.LacksDownloadSpace)
	visit(NearSeriesLimit, &w.IsNearSeriesLimit)
	visit(AtDiskReserve, &w.IsAtDiskReserve)
}

// MarshalJSON encodes the report as a wireReport.
func (r ReplicaReport) MarshalJSON() ([]byte, error) {
	wire := wireReport{plainReport: (*plainReport)(&r)}
	wire.visitConditions(func(condition Conditions, isPresent *bool) { *isPresent = r.Has(condition) })
	return json.Marshal(wire)
}

// UnmarshalJSON decodes a wireReport.
func (r *ReplicaReport) UnmarshalJSON(encoded []byte) error {
	*r = ReplicaReport{}
	wire := wireReport{plainReport: (*plainReport)(r)}
	err := json.Unmarshal(encoded, &wire)
	wire.visitConditions(func(condition Conditions, isPresent *bool) { r.Conditions |= condition.If(*isPresent) })
	return err
}
