package ingest

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// One part is one log entry. Replicas copy and apply it under their mutex, and it occupies the connection that carries
// the heartbeats, so a very large one causes elections (journal/admission.md).
const (
	// MaxAtomicBytes is the size of the rows for one shard up to which a text or remote write request is atomic there.
	MaxAtomicBytes = binarywrite.MaxBatchBytes
	// pieceBytes is how much of a request with more rows than that, on all shards together, is submitted at a time.
	pieceBytes = 2 << 20
)

// remainder is what has not been submitted of one part.
type remainder struct {
	state *destinationState
	// command starts with room for a header: the end of the previous piece. It is nil after the last piece.
	command     []byte
	firstRecord int32
	limitBytes  int
	// epoch is that of the rows' source IDs. renewEpoch changes that of state for one piece only.
	epoch sharding.Epoch
}

// submitInPieces writes a few parts at a time, and divides the oversized ones. Pieces follow each other, so later lines still win.
// A batch ID promises atomicity, and a retry could be divided differently, so such a request may have no oversized part.
func (r *requestState) submitInPieces() error {
	remainders := make([]remainder, len(r.parts))
	for index, part := range r.parts {
		state := r.findState(&part)
		remainders[index] = remainder{state, part.Command, state.firstRecord, len(part.Command), state.epoch}
		if state.sizeBytes <= MaxAtomicBytes {
			continue
		}
		if r.hasID {
			return newError(TooLarge, "the request has %d bytes of rows for shard %d, more than the limit of %d for a batch with an Idempotency-Key; send smaller batches",
				state.sizeBytes, part.Shard, MaxAtomicBytes)
		}
		remainders[index].limitBytes = pieceBytes
	}
	var permanentErr error // A temporary failure outranks it, so the other pieces must still be tried.
	for isFirst := true; len(remainders) > 0; isFirst = false {
		if !r.hasID {
			r.key.ID = rand.Uint64()
		}
		r.parts = r.parts[:0]
		for index := 0; index < len(remainders) && sumCommandBytes(r.parts) < pieceBytes; index++ {
			r.parts = append(r.parts, r.cutPiece(&remainders[index]))
		}
		err := r.submitParts()
		failure, _ := errors.AsType[*Error](err)
		switch {
		case failure == nil || failure.Class != Rejected && failure.Class != Unknown:
			permanentErr = cmp.Or(permanentErr, err)
		case isFirst:
			return err
		default:
			return newError(Unknown, "some readings of the request are stored; of the rest: %s", failure.Message)
		}
		remainders = slices.DeleteFunc(remainders, func(rest remainder) bool { return rest.command == nil })
		r.deadline = time.Now().Add(requestTimeout)
	}
	return permanentErr
}

// cutPiece returns the next rows of rest as a part, and makes their state describe only them.
func (r *requestState) cutPiece(rest *remainder) replica.Part {
	state := rest.state
	state.epoch = rest.epoch
	state.firstRecord = rest.firstRecord
	state.rowCount = 0
	state.namedRowCount = 0
	end := row.BatchHeaderBytes
	for end < min(len(rest.command), rest.limitBytes) {
		record := &r.records[rest.firstRecord]
		if state.rowCount > 0 && end+int(record.sizeBytes) > row.BatchHeaderBytes+MaxAtomicBytes {
			break
		}
		end += int(record.sizeBytes)
		state.rowCount++
		if record.hashIndex >= 0 {
			state.namedRowCount++
		}
		rest.firstRecord = record.next
	}
	piece := rest.command[:end:end]
	rest.command = rest.command[end-row.BatchHeaderBytes:]
	if len(rest.command) == row.BatchHeaderBytes {
		rest.command = nil
	}
	r.putHeader(piece, state)
	return replica.Part{Shard: state.Shard, Command: piece}
}
