package consensus

import (
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// spentVote is the vote of a replica that may have voted in its term and forgotten for whom.
const spentVote topology.ReplicaID = math.MaxUint64

// DataLoss is the evidence that a recovering replica's disk lacks something that the replica promised.
type DataLoss uint8

// The values of DataLoss, from the weakest evidence to the strongest. They are part of the WAL format.
const (
	// LossUnproven is the state after a reboot.
	LossUnproven DataLoss = iota
	// LossSuperseded means that another copy of the replica has started since. It may not have promised anything.
	LossSuperseded
	// LossProven means that the disk is behind its witness, is damaged, or was empty.
	LossProven
)

// CandidateRecord is the lineage under which a candidate asked for a vote in Term.
type CandidateRecord struct {
	Term    topology.Term
	Lineage uint64
}

// HardState is what a replica persists besides its log.
type HardState struct {
	Term topology.Term
	Vote topology.ReplicaID
	// Candidate describes the last vote that this replica has granted to a peer. It applies only if its term is Term.
	Candidate CandidateRecord
	// Recovering is set while the disk may lack something that the replica promised.
	Recovering bool
	// DataLoss is LossUnproven unless Recovering is set.
	DataLoss     DataLoss
	Lineage      uint64
	PeerLineages []Lineage
	// Machine is the Config.Machine under which the replica last ran without recovering, or zero.
	Machine uint64
	// OwnShutdownToken is the token that this replica may have left with OwnShutdownToken.Replica, until that holder has voided it.
	OwnShutdownToken ShutdownToken
	// PeerShutdownTokens are the tokens that this replica holds for others. The slice is immutable.
	PeerShutdownTokens []ShutdownToken
}

// Attributes of a HardState are encoded among its PeerLineages, under replica IDs of node 0, which does not exist.
// A release that knows no attributes therefore reads the same record.
const (
	attributeDataLoss topology.ReplicaID = (iota + 1) << 32
	attributeMachine
	attributeOwnShutdownTokenHolder
	attributeOwnShutdownTokenValue
	attributePeerShutdownTokenOwner
	attributePeerShutdownTokenValue
	attributeCandidateTerm
	attributeCandidateLineage
)

// Append appends the encoding of h to dst.
func (h *HardState) Append(dst []byte) []byte {
	pairs := []Lineage{
		{attributeDataLoss, uint64(h.DataLoss)},
		{attributeMachine, h.Machine},
		{attributeOwnShutdownTokenHolder, uint64(h.OwnShutdownToken.Replica)},
		{attributeOwnShutdownTokenValue, h.OwnShutdownToken.Value},
		{attributeCandidateTerm, uint64(h.Candidate.Term)},
		{attributeCandidateLineage, h.Candidate.Lineage},
	}
	pairs = slices.DeleteFunc(pairs, func(pair Lineage) bool { return pair.Number == 0 })
	for _, token := range h.PeerShutdownTokens {
		pairs = append(pairs, Lineage{attributePeerShutdownTokenOwner, uint64(token.Replica)}, Lineage{attributePeerShutdownTokenValue, token.Value})
	}
	dst = wire.AppendBool(dst, h.Recovering)
	dst = wire.AppendUvarints(dst, uint64(h.Term), uint64(h.Vote), h.Lineage)
	return appendLineages(dst, append(pairs, h.PeerLineages...))
}

// DecodeHardState reads a value written by HardState.Append.
func DecodeHardState(decoder *wire.Decoder) HardState {
	h := HardState{Recovering: decoder.Bool(), Term: topology.Term(decoder.Uvarint()), Vote: topology.ReplicaID(decoder.Uvarint()), Lineage: decoder.Uvarint()}
	var tokenOwner topology.ReplicaID
	for _, pair := range decodeLineages(decoder) {
		switch pair.Replica {
		case attributeDataLoss:
			h.DataLoss = DataLoss(min(pair.Number, uint64(LossProven)))
		case attributeMachine:
			h.Machine = pair.Number
		case attributeOwnShutdownTokenHolder:
			h.OwnShutdownToken.Replica = topology.ReplicaID(pair.Number)
		case attributeOwnShutdownTokenValue:
			h.OwnShutdownToken.Value = pair.Number
		case attributePeerShutdownTokenOwner:
			tokenOwner = topology.ReplicaID(pair.Number)
		case attributePeerShutdownTokenValue:
			h.PeerShutdownTokens = append(h.PeerShutdownTokens, ShutdownToken{tokenOwner, pair.Number})
		case attributeCandidateTerm:
			h.Candidate.Term = topology.Term(pair.Number)
		case attributeCandidateLineage:
			h.Candidate.Lineage = pair.Number
		default:
			h.PeerLineages = append(h.PeerLineages, pair)
		}
	}
	if !h.Recovering { // An earlier release has ended the recovery, and kept the attribute.
		h.DataLoss = LossUnproven
	}
	return h
}
