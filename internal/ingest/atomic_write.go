package ingest

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// With accept_partial=false, no part is written until every shard has checked its own. A check is the part with
// row.BatchHeader.IsLookup, which a leader takes through all its limits and never appends (journal/partial-batches.md).

// errLinesRejected means that a limit has rejected lines of a request that refuses a partial write, and that nothing was stored.
var errLinesRejected = errors.New("lines were rejected")

// checkLimits is rejectUnlessStored if the directory or a shard would reject a line of r.parts, or this node has rejected one.
func (r *requestState) checkLimits() error {
	if r.invalidCount == 0 {
		if err := r.checkPartSizes(r.parts); err != nil {
			return err
		}
	}
	if len(r.parts) <= 1 && !r.hasOmittedLines && r.invalidCount == 0 { // The write itself is refused as a whole.
		return nil
	}
	r.releaseSlots()
	moveDecidingPartFirst(r.parts)
	var refusals []replica.Part
	for remaining := r.parts; len(remaining) > 0 && r.invalidCount == 0; {
		count := 1
		for count < len(remaining) && sumCommandBytes(remaining[:count+1]) <= MaxAtomicBytes {
			count++
		}
		if err := r.checkParts(remaining[:count], &refusals); err != nil {
			_, _ = r.lookUpBatchID() // It frees the series that the other checks hold, for which another request may be waiting.
			return err
		}
		if remaining = remaining[count:]; len(remaining) > 0 {
			r.deadline = time.Now().Add(requestTimeout)
		}
	}
	if len(refusals) > 0 || r.invalidCount > 0 {
		if err := r.rejectUnlessStored(r.parts, refusals); err != nil {
			return err
		}
	}
	return r.acquireSlot()
}

func (r *requestState) checkPartSizes(parts []replica.Part) error {
	for index := range parts {
		if state := r.findState(&parts[index]); state.sizeBytes > MaxAtomicBytes {
			return newError(TooLarge, "the request has %d bytes of rows for shard %d, more than the limit of %d with accept_partial=false; send smaller batches",
				state.sizeBytes, state.Shard, MaxAtomicBytes)
		}
	}
	return nil
}

// checkParts adds to refusals the checks of those parts that have refused lines. It may replace a command with one that has names.
func (r *requestState) checkParts(parts []replica.Part, refusals *[]replica.Part) error {
	checks := slices.Clone(parts)
	r.setNameChecksums(checks)
	setLookupFlags(checks, true)
	r.attachOmissions(checks)
	r.sendBatches(checks)
	detachOmissions(checks)
	setLookupFlags(checks, false)
	setLookupFlags(parts, false) // attachOmissions may have copied a command.
	for index := range checks {
		switch check := &checks[index]; check.Outcome {
		case replica.SeriesLimit, replica.Expired, replica.Omitted:
			*refusals = append(*refusals, *check)
		case replica.Absent, replica.Committed: // A part commits with only omissions too, so Committed does not prove a stored row.
			if len(r.findState(check).omittedLines) > 0 {
				*refusals = append(*refusals, *check)
			}
		case replica.Conflict, replica.Invalid: // The write gets the same answer, and appends nothing.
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

// rejectUnlessStored rejects the lines that refusals name, and returns errLinesRejected. If another attempt has stored
// a row of parts, "nothing was stored" would be false, so the request continues as a partial write instead.
func (r *requestState) rejectUnlessStored(parts, refusals []replica.Part) error {
	if r.hasID {
		if isStored, err := r.preventOtherAttempts(parts); err != nil || isStored {
			r.refusesPartialWrite = false
			return err
		}
	} else if len(parts) > 1 {
		_, _ = r.lookUpBatchID() // A command without rows frees the series that a check holds. Otherwise they expire.
	}
	for index := range refusals {
		r.reportOmittedLines(&refusals[index])
		r.rejectRefusedRows(&refusals[index])
	}
	return errLinesRejected
}

// preventOtherAttempts makes sure that no attempt with the batch ID stores a row of parts, or reports that one has.
func (r *requestState) preventOtherAttempts(parts []replica.Part) (isStored bool, err error) {
	// Every attempt rejects a malformed line once no node of 0.5.0 is left. The ID then stays free for the corrected batch.
	if r.hasMalformedLines && r.writer.config.Format.Allows(topology.Format6) {
		if isRecorded, err := r.lookUpBatchID(); err != nil || !isRecorded {
			return false, err
		}
	}
	refusals, err := r.omitAllRows(parts)
	if err != nil {
		return false, err
	}
	// The lookups keep a batch that some shards have stored from being refused on the others.
	if isStored, err = r.writeRefusals(refusals, true); err != nil || isStored {
		return isStored, err
	}
	for index := range parts {
		state := r.findState(&parts[index])
		for rows := parts[index].Command[row.BatchHeaderBytes:]; len(rows) > 0; {
			var current row.Row
			current, rows = row.NextRow(rows)
			r.addRefusedRow(current, sharding.Route{Destination: state.Destination, Epoch: state.epoch})
		}
	}
	if err := r.retainTurbines(); err != nil {
		return false, err
	}
	if isStored, err = r.writeRefusals(refusals[:min(1, len(refusals))], false); err != nil || isStored || len(refusals) <= 1 {
		return isStored, err
	}
	return r.writeRefusals(refusals[1:], false)
}

// moveDecidingPartFirst moves the part with the least shard and key to the start of parts. Every copy of a batch sends that part, or its refusal,
// before all others. Its shard thus decides between a copy that a limit refuses and a concurrent one that finds room.
func moveDecidingPartFirst(parts []replica.Part) {
	readKey := func(part replica.Part) uint64 {
		header, _, _ := row.ParseBatch(part.Command) // splitRows has written the header.
		return header.Key.ID
	}
	for index := range parts {
		if cmp.Or(cmp.Compare(parts[index].Shard, parts[0].Shard), cmp.Compare(readKey(parts[index]), readKey(parts[0]))) < 0 {
			parts[0], parts[index] = parts[index], parts[0]
		}
	}
}

// omitAllRows returns the omissions of each of parts, with all its rows. It replaces the commands with ones that have names.
func (r *requestState) omitAllRows(parts []replica.Part) (refusals []refusedPart, err error) {
	if err := r.checkPartSizes(parts); err != nil {
		return nil, err
	}
	for index := range parts {
		part := &parts[index]
		state := r.findState(part)
		if state.namedRowCount < state.rowCount {
			if !r.nameRows(part, state) {
				r.replaceCache()
				return nil, newError(Rejected, "shard %d: the names of cached sources are needed; nothing was stored, send the batch again", part.Shard)
			}
			r.putHeader(part.Command, state)
		}
		fingerprints := slices.Clone(state.omittedRows)
		for rows := part.Command[row.BatchHeaderBytes:]; len(rows) > 0; {
			var current row.Row
			current, rows = row.NextRow(rows)
			fingerprints = fingerprints.AppendRow(current)
		}
		if err := r.chargeBytes(int64(2 * len(fingerprints))); err != nil {
			return nil, err
		}
		refusals = append(refusals, refusedPart{state, fingerprints})
	}
	return refusals, nil
}

// refusedPart is a part whose rows are all omitted. A shard that has recorded it refuses each of them in every attempt.
type refusedPart struct {
	state        *destinationState
	fingerprints row.Fingerprints
}

// writeRefusals records refusals, or only looks them up. isStored means that a shard has the batch ID with other omissions.
func (r *requestState) writeRefusals(refusals []refusedPart, isLookup bool) (isStored bool, err error) {
	parts := make([]replica.Part, len(refusals))
	for index, refusal := range refusals {
		state := refusal.state
		header := row.BatchHeader{
			Key: state.DeriveBatchKey(r.key), HasID: true, Epoch: state.epoch, HasCompleteOmissions: true, IsLookup: isLookup, ListsExpiredRows: r.listsExpiredRows,
		}
		parts[index] = replica.Part{Shard: state.Shard, Command: row.AppendBatchHeader(nil, header)}
		appendOmissions(&parts[index], refusal.fingerprints)
	}
	r.sendBatches(parts)
	for index := range parts {
		switch part := &parts[index]; part.Outcome {
		case replica.Committed:
			isStored = isStored || part.Repetition != nil
		case replica.Absent, replica.Conflict:
		default:
			r.observeEpoch(part)
			err = newError(Rejected, "shard %d: %s; this attempt stored nothing, send the batch again", part.Shard, part.Reason)
		}
	}
	return isStored, err
}

func setLookupFlags(parts []replica.Part, isLookup bool) {
	for index := range parts {
		header, _, _ := row.ParseBatch(parts[index].Command) // splitRows has written the header.
		header.IsLookup = isLookup
		row.PutBatchHeader(parts[index].Command, header)
	}
}

// areAllRefused reports whether a limit, or the record of another attempt, has refused each of parts.
func areAllRefused(parts []replica.Part) bool {
	return !slices.ContainsFunc(parts, func(part replica.Part) bool {
		return part.Outcome != replica.SeriesLimit && part.Outcome != replica.Expired && part.Outcome != replica.Omitted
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
