package ingest

import (
	"errors"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// With accept_partial=false, no part is written until every shard has checked its own. A check is the part with
// row.BatchHeader.IsLookup, which a leader takes through all its limits and never appends (journal/partial-batches.md).

// errLinesRejected means that a limit has rejected lines of a request that refuses a partial write, and that nothing was stored.
var errLinesRejected = errors.New("lines were rejected")

// checkLimits is rejectUnlessRecorded if the directory or a shard would reject a line of r.parts, or this node has rejected one.
func (r *requestState) checkLimits() error {
	for index := 0; index < len(r.parts) && r.invalidCount == 0; index++ {
		if state := r.findState(&r.parts[index]); state.sizeBytes > MaxAtomicBytes {
			return newError(TooLarge, "the request has %d bytes of rows for shard %d, more than the limit of %d with accept_partial=false; send smaller batches",
				state.sizeBytes, state.Shard, MaxAtomicBytes)
		}
	}
	if len(r.parts) <= 1 && !r.hasOmittedLines && r.invalidCount == 0 { // The write itself is refused as a whole.
		return nil
	}
	r.releaseSlots()
	var refusals []replica.Part
	for remaining := r.parts; len(remaining) > 0 && r.invalidCount == 0; {
		count := 1
		for count < len(remaining) && sumCommandBytes(remaining[:count+1]) <= MaxAtomicBytes {
			count++
		}
		if err := r.checkParts(remaining[:count], &refusals); err != nil {
			return err
		}
		if remaining = remaining[count:]; len(remaining) > 0 {
			r.deadline = time.Now().Add(requestTimeout)
		}
	}
	if len(refusals) > 0 || r.invalidCount > 0 {
		if err := r.rejectUnlessRecorded(refusals); err != nil {
			return err
		}
	}
	return r.acquireSlot()
}

// checkParts adds to refusals the checks of those parts that have refused lines. It may replace a command with one that has names.
func (r *requestState) checkParts(parts []replica.Part, refusals *[]replica.Part) error {
	checks := slices.Clone(parts)
	r.setNameChecksums(checks)
	setLookupFlags(checks, true)
	r.attachOmissions(checks)
	r.writer.config.Engine.Write(checks, r.deadline, r.isBackfill())
	detachOmissions(checks)
	setLookupFlags(checks, false)
	setLookupFlags(parts, false) // attachOmissions may have copied a command.
	for index := range checks {
		switch check := &checks[index]; check.Outcome {
		case replica.SeriesLimit, replica.Expired:
			*refusals = append(*refusals, *check)
		case replica.Absent:
			if len(r.findState(check).omittedLines) > 0 {
				*refusals = append(*refusals, *check)
			}
		case replica.Committed, replica.Omitted, replica.Conflict, replica.Invalid: // The write gets the same answer, and appends nothing.
		default:
			r.observeEpoch(check)
			if !r.revisePart(check) {
				return newError(Rejected, "shard %d: %s; nothing was stored, send the batch again", check.Shard, check.Reason)
			}
			parts[index].Command = check.Command
			if err := r.checkParts(parts[index:index+1], refusals); err != nil {
				return err
			}
		}
	}
	return nil
}

// rejectUnlessRecorded rejects the lines that refusals name, and returns errLinesRejected. If an earlier attempt has
// reached a shard's log, "nothing was stored" would be false, so the request continues as a partial write instead.
func (r *requestState) rejectUnlessRecorded(refusals []replica.Part) error {
	if r.hasID {
		if isRecorded, err := r.lookUpBatchID(); err != nil || isRecorded {
			r.refusesPartialWrite = false
			return err
		}
	}
	for index := range refusals {
		if refusal := &refusals[index]; refusal.Outcome == replica.Absent {
			r.reportOmittedLines(refusal)
		} else {
			r.rejectRefusedRows(refusal)
		}
	}
	return errLinesRejected
}

func setLookupFlags(parts []replica.Part, isLookup bool) {
	for index := range parts {
		header, _, _ := row.ParseBatch(parts[index].Command) // splitRows has written the header.
		header.IsLookup = isLookup
		row.PutBatchHeader(parts[index].Command, header)
	}
}

// areAllRefused reports whether a limit has refused each of parts.
func areAllRefused(parts []replica.Part) bool {
	return !slices.ContainsFunc(parts, func(part replica.Part) bool {
		return part.Outcome != replica.SeriesLimit && part.Outcome != replica.Expired
	})
}

func (r *requestState) rejectRefusedRows(part *replica.Part) {
	slices.Sort(part.RefusedRows)
	state := r.findState(part)
	for ordinal, next := 0, state.firstRecord; ordinal < state.rowCount; ordinal, next = ordinal+1, r.records[next].next {
		if _, isRefused := slices.BinarySearch(part.RefusedRows, ordinal); isRefused {
			r.rejectLine(int(r.records[next].line), describeRefusal(part.Outcome), nil)
		}
	}
}
