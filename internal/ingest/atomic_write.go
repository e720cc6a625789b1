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

// checkLimits returns errLinesRejected if the directory or a shard would reject a line of r.parts.
func (r *requestState) checkLimits() error {
	if r.invalidCount > 0 {
		return errLinesRejected
	}
	for index := range r.parts {
		if state := r.findState(&r.parts[index]); state.sizeBytes > MaxAtomicBytes {
			return newError(TooLarge, "the request has %d bytes of rows for shard %d, more than the limit of %d with accept_partial=false; send smaller batches",
				state.sizeBytes, state.Shard, MaxAtomicBytes)
		}
	}
	if len(r.parts) <= 1 && !r.hasOmittedLines { // The write itself is refused as a whole.
		return nil
	}
	r.releaseSlots()
	for remaining := r.parts; len(remaining) > 0; {
		count := 1
		for count < len(remaining) && sumCommandBytes(remaining[:count+1]) <= MaxAtomicBytes {
			count++
		}
		if err := r.checkParts(remaining[:count]); err != nil {
			return err
		}
		if remaining = remaining[count:]; len(remaining) > 0 {
			r.deadline = time.Now().Add(requestTimeout)
		}
	}
	if r.invalidCount > 0 {
		return errLinesRejected
	}
	return r.acquireSlot()
}

// checkParts rejects the lines of parts that their shards would refuse. It may replace a command with one that has names.
func (r *requestState) checkParts(parts []replica.Part) error {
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
			r.rejectRefusedRows(check)
		case replica.Absent:
			r.reportOmittedLines(check)
		case replica.Committed, replica.Omitted, replica.Conflict, replica.Invalid: // The write gets the same answer, and appends nothing.
		default:
			r.observeEpoch(check)
			if !r.revisePart(check) {
				return newError(Rejected, "shard %d: %s; nothing was stored, send the batch again", check.Shard, check.Reason)
			}
			parts[index].Command = check.Command
			if err := r.checkParts(parts[index : index+1]); err != nil {
				return err
			}
		}
	}
	return nil
}

func setLookupFlags(parts []replica.Part, isLookup bool) {
	for index := range parts {
		header, _, _ := row.ParseBatch(parts[index].Command) // splitRows has written the header.
		header.IsLookup = isLookup
		row.PutBatchHeader(parts[index].Command, header)
	}
}

// rejectRefusedParts reports whether a limit has refused each of parts, and then rejects the lines that it names.
func (r *requestState) rejectRefusedParts(parts []replica.Part) bool {
	if slices.ContainsFunc(parts, func(part replica.Part) bool {
		return part.Outcome != replica.SeriesLimit && part.Outcome != replica.Expired
	}) {
		return false
	}
	for index := range parts {
		r.rejectRefusedRows(&parts[index])
	}
	return true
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
