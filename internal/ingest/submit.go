package ingest

import (
	"errors"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/admission"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// outcomeTally combines the outcomes of a request's parts.
type outcomeTally struct {
	mayTakeEffect bool
	// The first failure of each kind.
	temporary, conflict, invalid *replica.Part
}

func keepFirst(first **replica.Part, part *replica.Part) {
	if *first == nil {
		*first = &replica.Part{Shard: part.Shard, Reason: part.Reason}
	}
}

func (t *outcomeTally) addPart(part *replica.Part) {
	switch part.Outcome {
	case replica.Committed, replica.Omitted:
		t.mayTakeEffect = true
	case replica.Conflict:
		keepFirst(&t.conflict, part)
	case replica.Invalid:
		keepFirst(&t.invalid, part)
	case replica.Rejected, replica.StaleEpoch, replica.SeriesLimit, replica.Expired, replica.Dropped:
		keepFirst(&t.temporary, part)
	case replica.Forbidden: // Another farm has taken a turbine since checkFarms. Other parts may be stored, so only the retry gets 403.
		keepFirst(&t.temporary, part)
	default:
		t.mayTakeEffect = true
		keepFirst(&t.temporary, part)
	}
}

// toError returns nil if every part has committed. A temporary failure outranks the
// others, because clients discard a batch on those.
func (t *outcomeTally) toError() error {
	switch {
	case t.temporary != nil && t.mayTakeEffect:
		return newError(Unknown, "shard %d: %s; some readings may be stored, send the batch again", t.temporary.Shard, t.temporary.Reason)
	case t.temporary != nil:
		return newError(Rejected, "shard %d: %s; nothing was stored, send the batch again", t.temporary.Shard, t.temporary.Reason)
	case t.conflict != nil:
		return newError(Conflict, "this Idempotency-Key was recently used with different content")
	case t.invalid != nil:
		return newError(Invalid, "shard %d refused its readings: %s", t.invalid.Shard, t.invalid.Reason)
	}
	return nil
}

// submitParts writes parts. It sends a part again only after an outcome which
// guarantees that it was not appended, so each is applied at most once.
func (r *requestState) submitParts() error {
	if err := r.lookUpUncachedSources(); err != nil {
		return err
	}
	if !r.refusesPartialWrite { // Its refusal needs the rows of single lines.
		r.joinParts()
	}
	if err := r.admitParts(); err != nil {
		return err
	}
	defer r.endSubmission()
	var tally outcomeTally
	pending, deferred := r.parts, []replica.Part(nil)
	if r.refusesPartialWrite && r.hasID && len(pending) > 1 { // See moveDecidingPartFirst.
		pending, deferred = pending[:1], pending[1:]
	}
	for len(pending) > 0 {
		if err := r.retainTurbines(); err != nil {
			tally.addPart(&replica.Part{Shard: pending[0].Shard, Outcome: replica.Rejected, Reason: err.Error()})
			break
		}
		r.setNameChecksums(pending)
		r.attachOmissions(pending)
		r.writeParts(pending)
		detachOmissions(pending)
		r.learnResolutions(pending)
		if r.refusesPartialWrite && tally == (outcomeTally{}) && areAllRefused(pending) {
			if err := r.rejectUnlessStored(pending[:len(pending)+len(deferred)], pending); err != nil {
				return err
			}
		}
		retries := pending[:0]
		for index := range pending {
			part := &pending[index]
			isRevised := r.revisePart(part)
			if !isRevised {
				tally.addPart(part)
			} else if len(part.Command) > row.BatchHeaderBytes || r.hasID && len(r.findState(part).omittedRows) > 0 {
				// A part without rows records the refusal, so that a delayed attempt cannot store them (journal/bugs/refusal-is-not-final.md).
				retries = append(retries, replica.Part{Shard: part.Shard, Command: part.Command})
				continue
			}
			r.reportOmittedLines(part)
		}
		if pending = retries; len(pending) == 0 && tally.toError() == nil {
			pending, deferred = deferred, nil
		}
	}
	return tally.toError()
}

// writeParts makes one call of the engine, and reports its outcomes to the write window and the list of failed shards.
func (r *requestState) writeParts(parts []replica.Part) {
	for index := range parts {
		parts[index].Scope = r.scope.Key()
	}
	write := r.flow.writeWindow.beginWrite(sumCommandBytes(parts), r.hasBusyShard)
	r.sendBatches(parts)
	now := time.Now()
	var committedBytes int64
	for index := range parts {
		r.observeEpoch(&parts[index])
		if parts[index].Outcome == replica.Committed {
			committedBytes += int64(len(parts[index].Command))
		}
	}
	r.flow.writeWindow.endWrite(write, now, committedBytes, r.flow.window.IsShedding(admission.LiveWrite) || r.flow.refusals.isOverloaded())
}

// sendBatches gives each of parts, which are batch commands of the request, its outcome.
func (r *requestState) sendBatches(parts []replica.Part) {
	if r.refusesPartialWrite && len(parts) > 0 { // Of its several rounds only the first append is held. A lookup needs no sync.
		header, _, _ := row.ParseBatch(parts[0].Command)
		parts[0].SkipsBatchDelay = header.IsLookup || r.hasWaitedForBatch
		r.hasWaitedForBatch = r.hasWaitedForBatch || !header.IsLookup
	}
	for index := 0; r.hasSharedKey && index < len(parts); index++ {
		header, _, _ := row.ParseBatch(parts[index].Command)
		// Destination.DeriveBatchKey has combined a salt with both halves of r.key by XOR.
		salt := header.Key.ID ^ r.key.ID
		parts[index].Command = row.AppendSharedKey(parts[index].Command, row.BatchKey{ID: r.sharedKey.ID ^ salt, Content: r.sharedKey.Content ^ salt})
	}
	r.writer.config.Engine.Write(parts, r.deadline, r.isBackfill())
	for index := 0; r.hasSharedKey && index < len(parts); index++ {
		parts[index].Command = row.RemoveSharedKey(parts[index].Command)
	}
}

func (r *requestState) observeEpoch(part *replica.Part) {
	if part.Outcome == replica.StaleEpoch {
		r.writer.router.ObserveEpoch(part.Shard, part.Epoch)
	}
}

func sumCommandBytes(parts []replica.Part) (sizeBytes int64) {
	for index := range parts {
		sizeBytes += int64(len(parts[index].Command))
	}
	return sizeBytes
}

// revisePart removes the reason for which part was not appended, and reports whether the rest must be sent again.
func (r *requestState) revisePart(part *replica.Part) (isRevised bool) {
	wasJoined := r.restoreLines(part)
	switch part.Outcome {
	case replica.Dropped:
		r.replaceCache()
	case replica.StaleEpoch, replica.SeriesLimit, replica.Expired, replica.Omitted:
	default:
		return false
	}
	state := r.findState(part)
	switch {
	case part.Outcome == replica.Omitted && !wasJoined: // The other rows are stored.
		r.removeRefusedRows(part, state)
		isRevised = len(state.omittedLines) > 0 && len(part.RefusedRows) > 0 // The next answer tells which of those are stored.
	case time.Now().After(r.deadline):
		part.Reason = "the request timed out"
		if part.Outcome == replica.Omitted { // The refused lines are not known yet.
			part.Outcome = replica.Rejected
		}
	case part.Outcome == replica.Dropped:
		isRevised = state.namedRowCount < state.rowCount && r.nameRows(part, state)
	case part.Outcome == replica.StaleEpoch:
		// The text is gone, so a client must send numbered rows again; that attempt will carry names.
		part.Reason = "its cached routes and source IDs are from before a forced recovery or a rebuild of the directory"
		isRevised = state.namedRowCount == state.rowCount && r.renewEpoch(part, state)
	case wasJoined:
		isRevised = true
	case len(part.RefusedRows) > 0:
		r.removeRefusedRows(part, state)
		isRevised = true
	}
	if isRevised {
		r.putHeader(part.Command, state)
	}
	return isRevised
}

var errSeriesLimit = errors.New("a new series would exceed the series limit, which --series-limit and --memory-limit set, or 8388608 fields of one source, deleted ones included; `sensorlog status` names the tag with the most values")

// describeRefusal returns the problem of the rows that a shard's leader has refused with outcome.
func describeRefusal(outcome replica.Outcome) lineProblem {
	switch outcome {
	case replica.Expired:
		return lineProblem{cause: causeRetention, err: errRetention}
	case replica.Omitted:
		return lineProblem{cause: causeEarlierAttempt, err: errOmitted}
	default:
		return lineProblem{cause: causeSeriesLimit, err: errSeriesLimit}
	}
}

// removeRefusedRows compacts the command of part, and reports the lines that it removes.
func (r *requestState) removeRefusedRows(part *replica.Part, state *destinationState) {
	slices.Sort(part.RefusedRows)
	kept := part.Command[:row.BatchHeaderBytes]
	rows := part.Command[row.BatchHeaderBytes:]
	link := &state.firstRecord
	for ordinal := 0; len(rows) > 0; ordinal++ {
		var current row.Row
		current, rows = row.NextRow(rows)
		record := &r.records[*link]
		rank, isRefused := slices.BinarySearch(part.RefusedRows, ordinal)
		if !isRefused {
			kept = append(kept, current...)
			link = &record.next
			continue
		}
		if fingerprint, needsRecord := findFingerprint(part, rank, current); needsRecord && r.hasID {
			r.omitLine(state, record, fingerprint, current.Timestamp(), describeRefusal(part.Outcome).cause)
			r.addRefusedRow(current, sharding.Route{Destination: state.Destination, Epoch: state.epoch})
		} else {
			r.rejectLine(int(record.line), describeRefusal(part.Outcome), nil)
		}
		r.readingCount -= int(record.readingCount)
		*link = record.next
		state.rowCount--
		if current.Named() {
			state.namedRowCount--
		}
	}
	part.Command = kept
}
