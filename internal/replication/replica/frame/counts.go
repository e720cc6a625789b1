package frame

import "github.com/juniper-grid/sensorlog/internal/replication/consensus"

// cause is the kind of the first record of a frame. The other records only share a frame that is sent in any case.
type cause uint8

const (
	causeOther cause = iota
	causeProposal
	causeResult
	causeAppend
	causeHeartbeat
	causeElection
	causeLeaderQuery
	causeReadState
	causeCount
)

var causeNames = [causeCount]string{"other", "proposal", "result", "append", "heartbeat", "election", "leader_query", "read_state"}

// Counts holds the numbers of sent frames, by the kind of their first record. An answer has the kind of its request.
type Counts [causeCount]int64

// Sum returns the number of frames of all kinds.
func (c Counts) Sum() (frameCount int64) {
	for _, count := range c {
		frameCount += count
	}
	return frameCount
}

// MapByName returns the counts by the names of their kinds.
func (c Counts) MapByName() map[string]int64 {
	byName := make(map[string]int64, len(c))
	for index, count := range c {
		byName[causeNames[index]] = count
	}
	return byName
}

// findRecordCause classifies a record other than a consensus message.
func findRecordCause(kind Kind) cause {
	switch kind {
	case KindProposal:
		return causeProposal
	case KindResult:
		return causeResult
	case KindLeaderQuery, KindLeaderAnswer:
		return causeLeaderQuery
	case KindReadStateQuery, KindReadState:
		return causeReadState
	default:
		return causeOther
	}
}

func findMessageCause(kind consensus.MessageKind) cause {
	switch kind {
	case consensus.MessageAppend, consensus.MessageAppendResponse:
		return causeAppend
	case consensus.MessageHeartbeat, consensus.MessageHeartbeatResponse:
		return causeHeartbeat
	case consensus.MessageTimeoutNow, consensus.MessagePreVote, consensus.MessagePreVoteResponse, consensus.MessageVote, consensus.MessageVoteResponse:
		return causeElection
	default:
		return causeOther
	}
}
