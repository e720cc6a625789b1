package consensus

import (
	"encoding/binary"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// MessageKind selects the meaning of a Message's fields.
type MessageKind uint8

// Message kinds. The values are part of the wire format.
const (
	// MessageAppend carries Entries after Position, Commit and Epoch.
	MessageAppend MessageKind = iota
	// MessageAppendResponse acknowledges the durable prefix through Position.Index,
	// or with Flag rejects the append and suggests that index. It echoes Epoch.
	MessageAppendResponse
	// MessageHeartbeat carries Commit, Epoch, and the read round in Nonce.
	MessageHeartbeat
	// MessageHeartbeatResponse echoes Nonce and Epoch. Flag means recovering,
	// and a Position.Index of 1 or 2 that the follower declines a leadership transfer. Position.Term is its DiskLevel,
	// and Commit.Term its credit.
	MessageHeartbeatResponse
	// MessageSegmentOffer asks the follower to fetch the segment that follows its
	// applied index. Flag means that commits wait for this transfer, and Nonce is the index of the leader's Base.
	MessageSegmentOffer
	// MessageTimeoutNow hands leadership to the receiver.
	MessageTimeoutNow
	// MessagePreVote and MessageVote carry the log end in Position and a Nonce that
	// the response echoes. Flag means a leadership transfer, or a grant in the response.
	MessagePreVote
	MessagePreVoteResponse
	MessageVote
	MessageVoteResponse
	// MessagePoll asks for a MessageReport. Flag means that the sender's disk is trusted, and Epoch is the value of its ShutdownToken.
	// Position is prePollMark in a pre-poll.
	MessagePoll
	// MessageReport carries the term, the durable log end in Position, Commit, Memberships (the last known to be committed,
	// then the latest), and the report flags in Epoch. It echoes Nonce. Flag means that the reporter is recovering.
	// In the answer to a pre-poll, the latest membership may come from the reporter's own poll.
	MessageReport
	// MessageDistrust says that the lineage in Nonce is lower than the recorded one, in Epoch.
	MessageDistrust
	// MessageShutdownToken leaves the value in Nonce with the receiver, whose lineage must be Epoch. With Flag it acknowledges that.
	MessageShutdownToken
	messageKindCount
)

// Report flags. The values are part of the wire format.
const (
	// reportHasLostData means that the reporter has evidence of a DataLoss.
	reportHasLostData uint64 = 1 << iota
	// reportIsProvisional means that the reporter's own token is not void, so that it could forget this report without a poll.
	reportIsProvisional
	// reportRedeemsShutdownToken means that the poll presented a valid token.
	reportRedeemsShutdownToken
	// reportIsFromLeader means that the reporter leads, and has committed an entry of its term.
	reportIsFromLeader
	// reportHasLineages means that Message.EvidenceLineages follows the memberships. It needs topology.Format7.
	reportHasLineages
	// reportIsFromRestoringProcess is Config.IsRestoringProcess, until the group's first election. It needs topology.Format7.
	reportIsFromRestoringProcess
)

// Message is a protocol message between two replicas of one group.
type Message struct {
	Kind     MessageKind
	Flag     bool
	From, To topology.ReplicaID
	Term     topology.Term
	Lineage  uint64
	Position Position
	// Commit is the leader's commit notice. In a response, its Index is the follower's applied index.
	Commit      Position
	Epoch       uint64
	Nonce       uint64
	Entries     []Entry
	Memberships []Membership
	// EvidenceLineages are the lineages whose fingerprints a report's flags hold.
	EvidenceLineages [evidenceKindCount]uint64
}

// Append appends the encoding of m to dst. The node halves of From and To are
// left out, because the connection supplies them.
func (m *Message) Append(dst []byte) []byte {
	dst = wire.AppendBool(append(dst, byte(m.Kind)), m.Flag)
	dst = wire.AppendUvarints(dst, uint64(m.From>>32), uint64(m.To>>32), uint64(m.Term), m.Lineage,
		uint64(m.Position.Index), uint64(m.Position.Term), uint64(m.Commit.Index), uint64(m.Commit.Term), m.Epoch, m.Nonce)
	switch m.Kind {
	case MessageAppend:
		dst = AppendEntries(dst, m.Entries)
	case MessageReport:
		dst = m.Memberships[1].Append(m.Memberships[0].Append(dst))
		if m.Epoch&reportHasLineages != 0 {
			dst = wire.AppendUvarints(dst, m.EvidenceLineages[:]...)
		}
	}
	return dst
}

// Decode replaces m by the next message in decoder. It reuses the capacity of
// m.Entries, whose data aliases the decoder's buffer.
func (m *Message) Decode(decoder *wire.Decoder, from, to topology.NodeID) {
	m.Kind = MessageKind(decoder.Byte())
	m.Flag = decoder.Bool()
	m.From = topology.NewReplicaID(from, uint32(decoder.Uvarint()))
	m.To = topology.NewReplicaID(to, uint32(decoder.Uvarint()))
	m.Term = topology.Term(decoder.Uvarint())
	m.Lineage = decoder.Uvarint()
	m.Position = decodePosition(decoder)
	m.Commit = decodePosition(decoder)
	m.Epoch = decoder.Uvarint()
	m.Nonce = decoder.Uvarint()
	m.Entries = m.Entries[:0]
	m.Memberships = nil
	clear(m.EvidenceLineages[:])
	switch {
	case m.Kind == MessageAppend:
		m.Entries = DecodeEntries(decoder, m.Entries)
	case m.Kind == MessageReport:
		m.Memberships = []Membership{DecodeMembership(decoder), DecodeMembership(decoder)}
		if m.Epoch&reportHasLineages != 0 {
			m.EvidenceLineages = [...]uint64{decoder.Uvarint(), decoder.Uvarint()}
		}
	case m.Kind >= messageKindCount:
		decoder.Fail()
	}
}

func decodePosition(decoder *wire.Decoder) Position {
	return Position{Index: topology.LogIndex(decoder.Uvarint()), Term: topology.Term(decoder.Uvarint())}
}

// AppendEntries appends the encoding of entries to dst.
func AppendEntries(dst []byte, entries []Entry) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(entries)))
	for i := range entries {
		dst = binary.AppendUvarint(append(dst, byte(entries[i].Kind)), uint64(entries[i].Term))
		dst = wire.AppendBytes(dst, entries[i].Data)
	}
	return dst
}

// DecodeEntries appends entries written by AppendEntries to dst. Their data aliases the decoder's buffer.
func DecodeEntries(decoder *wire.Decoder, dst []Entry) []Entry {
	for count := decoder.Count(); count > 0 && decoder.Err() == nil; count-- {
		entry := Entry{Kind: EntryKind(decoder.Byte()), Term: topology.Term(decoder.Uvarint()), Data: decoder.Bytes()}
		if entry.Kind >= entryKindCount || entry.Kind == EntryMembership && !isValidMembership(entry.Data) {
			decoder.Fail()
		}
		dst = append(dst, entry)
	}
	return dst
}
