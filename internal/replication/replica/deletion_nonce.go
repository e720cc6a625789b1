package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/replication/replica/frame"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// A leader handles these command types itself, and never logs them. They need topology.Format6.
const (
	commandNonceRequest      = 128
	commandDeletionWithNonce = 129
)

const (
	// NonceLifetime is how long a leader accepts a DeletionNonce that it has issued.
	NonceLifetime = 30 * time.Second
	// StaleNonceReason accompanies the refusal of a deletion that the shard has not applied, and never will with that nonce.
	StaleNonceReason = "the nonce has expired, or the shard's leader has changed"
	// DeletedEarlierResolution is the Part.Resolution of a deletion of which the shard had already applied a copy.
	DeletedEarlierResolution = "deleted earlier"
	// maxUsedNonces bounds deletionHistory.entries.
	maxUsedNonces = 256
)

// DeletionNonce lets one leader append a deletion until ExpiryTime. The zero value permits nothing.
type DeletionNonce struct {
	Term topology.Term
	// ExpiryTime is by the leader's HostOptions.ReadClock.
	ExpiryTime time.Duration
	// SearchAfter was committed before any copy of the deletion could be appended.
	SearchAfter topology.LogIndex
	// ShardCount is the logged count at the issue. The sender of a deletion replaces it with the count from which it has chosen the shards.
	ShardCount int
}

// Append appends the input of DecodeDeletionNonce to dst.
func (n DeletionNonce) Append(dst []byte) []byte {
	return wire.AppendUvarints(dst, uint64(n.Term), uint64(n.ExpiryTime), uint64(n.SearchAfter), uint64(n.ShardCount))
}

// DecodeDeletionNonce reverses DeletionNonce.Append.
func DecodeDeletionNonce(decoder *wire.Decoder) DeletionNonce {
	return DeletionNonce{topology.Term(decoder.Uvarint()), time.Duration(decoder.Uvarint()), topology.LogIndex(decoder.Uvarint()), int(decoder.Uvarint())}
}

// Renew returns issued, extended so that the leader also recognizes a copy of the deletion that was appended with n.
func (n DeletionNonce) Renew(issued DeletionNonce) DeletionNonce {
	if consensus.AreOfOneHistory(n.Term, issued.Term) && n.Term != 0 {
		issued.SearchAfter = n.SearchAfter
	} else if n.Term != 0 { // A forced recovery reuses indexes.
		issued.SearchAfter = 0
	}
	return issued
}

// EncodeNonceRequest returns the command whose Part.Resolution is an encoded DeletionNonce.
func EncodeNonceRequest() []byte { return []byte{commandNonceRequest} }

// EncodeDeletionWithNonce wraps a command of store.EncodeDeletion. A shard appends at most one of those that have deletionID.
func EncodeDeletionWithNonce(deletionID uint64, nonce DeletionNonce, deletion []byte) []byte {
	return append(nonce.Append(binary.LittleEndian.AppendUint64([]byte{commandDeletionWithNonce}, deletionID)), deletion...)
}

// deletionHistory lists every deletion with a nonce that the log has after the index completeAfter, oldest first. It belongs to
// the leader of term. Unlike the log entries, it survives the seal that may follow a deletion at once.
type deletionHistory struct {
	term          topology.Term
	completeAfter topology.LogIndex
	entries       []appendedDeletion
}

type appendedDeletion struct {
	id    uint64
	index topology.LogIndex
}

func isNonceCommand(command []byte) bool {
	return len(command) > 0 && (command[0] == commandNonceRequest || command[0] == commandDeletionWithNonce)
}

// handleNonceCommand requires that g is a ready leader, which has applied all entries of earlier terms.
func (h *proposalHandler) handleNonceCommand(g *group, p *proposal) {
	if g.deletions.history.term != g.term {
		g.deletions.history = deletionHistory{term: g.term, completeAfter: g.core.Applied()}
	}
	decoder := wire.NewDecoder(p.data[RequestIDBytes:])
	if decoder.Byte() == commandNonceRequest {
		h.answer(g, p, Committed, DeletionNonce{g.term, h.options.ReadClock() + NonceLifetime, g.core.Applied(), g.store.FindShardCount()}.Append(nil))
		return
	}
	deletionID := decoder.Uint64()
	unwrapped := *p
	unwrapped.nonce = new(DecodeDeletionNonce(&decoder))
	command := decoder.FixedBytes(decoder.Len())
	if decoder.Err() != nil || !store.IsDeletion(command) {
		h.answer(g, p, Invalid, []byte("the deletion with a nonce is malformed"))
		return
	}
	// The entry starts with deletionID instead of the request ID, so that a later leader recognizes a copy from any node.
	unwrapped.data = append(binary.LittleEndian.AppendUint64(nil, deletionID), command...)
	if isAnswered := h.filterNonce(g, &unwrapped); !isAnswered {
		h.deletions.queueDeletion(g, &unwrapped)
	}
}

// filterNonce reports whether it has answered the deletion p, because the log may have a copy of it or its nonce is stale.
func (h *proposalHandler) filterNonce(g *group, p *proposal) bool {
	history := &g.deletions.history
	deletionID := binary.LittleEndian.Uint64(p.data)
	if position := slices.IndexFunc(history.entries, func(entry appendedDeletion) bool { return entry.id == deletionID }); position >= 0 {
		h.answerDeletionCopy(g, p, history.entries[position].index)
		return true
	}
	if p.nonce.SearchAfter < history.completeAfter {
		index, isComplete := g.findRequest(deletionID, p.nonce.SearchAfter)
		if index != 0 {
			h.answerDeletionCopy(g, p, index)
			return true
		} else if !isComplete {
			h.answer(g, p, frame.Compacted, nil)
			return true
		}
	}
	isStale := p.nonce.Term != g.term || h.options.ReadClock() >= p.nonce.ExpiryTime || p.nonce.ShardCount < g.store.FindShardCount()
	if isStale {
		h.answer(g, p, Invalid, []byte(StaleNonceReason))
	}
	return isStale
}

// answerDeletionCopy confirms p, of which the log has a copy at index.
func (h *proposalHandler) answerDeletionCopy(g *group, p *proposal, index topology.LogIndex) {
	if index > g.core.Applied() {
		h.answerDuplicate(g, p, index)
		return
	}
	h.counters.Duplicates++
	h.answer(g, p, Committed, []byte(DeletedEarlierResolution))
}

// appendDeletion appends a resolved deletion. It checks and consumes the nonce in the same step, because matching the selectors takes time.
func (h *proposalHandler) appendDeletion(g *group, p *proposal) {
	if p.nonce != nil && h.filterNonce(g, p) {
		return
	}
	previousIndex := g.core.LastIndex()
	h.appendCommand(g, p, row.BatchHeader{})
	if p.nonce == nil || g.core.LastIndex() == previousIndex {
		return
	}
	history := &g.deletions.history
	if len(history.entries) == maxUsedNonces {
		history.completeAfter = history.entries[0].index
		history.entries = history.entries[1:]
	}
	history.entries = append(history.entries, appendedDeletion{binary.LittleEndian.Uint64(p.data), g.core.LastIndex()})
}
