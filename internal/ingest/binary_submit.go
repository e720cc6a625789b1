package ingest

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A client learns of refused rows only after the shard has stored the others with those omissions. If the client
// removed them first, the shard would acknowledge a later retry of the whole batch (journal/partial-batches.md).

// refusal lists rows that were removed from a binaryPart for one reason.
type refusal struct {
	problem  lineProblem
	ordinals []int // In the client's part.
	// If the shard records the refusal, timestamps has one element for each, and their omissions start at the ordinal firstOmission.
	timestamps    []int64
	firstOmission int
}

// copyUnroutedRows returns the omissions of every part of request, in memory that outlasts the body.
func (r *requestState) copyUnroutedRows(request *binarywrite.Request) (row.Fingerprints, error) {
	if len(request.UnroutedRows) == 0 {
		return nil, nil
	}
	if request.UnroutedRows.Len()*len(request.Parts) > maxUnroutedOmissions {
		return nil, errUnroutedOmissions
	}
	return slices.Clip(slices.Clone(request.UnroutedRows)), nil
}

// chargeUnroutedRows accounts for the copy of each command that appendOmissions makes. The body must have been freed.
func (r *requestState) chargeUnroutedRows() error {
	var copiedBytes int64
	for index := range r.binaryParts {
		if part := &r.binaryParts[index]; len(part.omissions) > 0 {
			copiedBytes += int64(len(part.Command) + len(part.omissions))
		}
	}
	if r.usedBytes+copiedBytes > r.computeRequestLimit() { // The batch fits once the directory has room.
		return errUnroutedOmissions
	}
	return r.chargeBytes(copiedBytes)
}

// submitBinaryParts gives every part its outcome. It submits about MaxAtomicBytes at a time.
func (r *requestState) submitBinaryParts() error {
	for isFirst := true; ; isFirst = false {
		r.parts = r.parts[:0]
		sizeBytes := 0
		for index := range r.binaryParts {
			part := &r.binaryParts[index]
			if !part.isFinished && part.needsNames {
				part.rejectTemporarily("a part with refused numbered rows needs names")
			}
			if !part.isFinished && sizeBytes < MaxAtomicBytes {
				r.parts = append(r.parts, replica.Part{Shard: part.Shard, Command: part.Command, NameChecksum: part.NameChecksum})
				sizeBytes += len(part.Command)
				appendOmissions(&r.parts[len(r.parts)-1], part.omissions)
			}
		}
		if len(r.parts) == 0 {
			return nil
		}
		err := r.retainTurbines()
		if err == nil {
			err = r.admitParts()
		}
		if err != nil && isFirst {
			return err
		}
		if err == nil {
			r.writeParts(r.parts)
			r.endSubmission()
		}
		detachOmissions(r.parts)
		r.collectBinaryOutcomes(err)
	}
}

// collectBinaryOutcomes moves r.parts back to the first unfinished elements of r.binaryParts. admissionErr means that they were not submitted.
func (r *requestState) collectBinaryOutcomes(admissionErr error) {
	submitted := r.parts
	for index := 0; len(submitted) > 0; index++ {
		part := &r.binaryParts[index]
		if part.isFinished {
			continue
		}
		part.Part = submitted[0]
		submitted = submitted[1:]
		part.isFinished = true
		switch {
		case admissionErr != nil:
			part.rejectTemporarily(admissionErr.Error())
		case part.isCanceled():
		case part.Outcome == replica.Omitted: // The other rows are stored.
			part.removeRows()
			part.Outcome = replica.Committed
			// The next answer tells which of the rows that a limit has refused are stored.
			part.isFinished = len(part.omissions) == 0
		case part.Outcome == replica.Committed:
			part.removeStoredRefusals()
		case part.Outcome != replica.SeriesLimit && part.Outcome != replica.Expired:
		case time.Now().After(r.deadline):
			part.rejectTemporarily("the request timed out")
		case len(part.RefusedRows) > 0:
			r.trimBinaryPart(part)
			part.isFinished = false // A part without rows records the refusal.
		default:
			part.rejectTemporarily(part.Reason)
		}
	}
}

// trimBinaryPart is removeRows for a part that is then submitted to record the refusal.
func (r *requestState) trimBinaryPart(part *binaryPart) {
	slices.Sort(part.RefusedRows)
	for ordinal, rows := 0, part.Command[row.BatchHeaderBytes:]; len(rows) > 0; ordinal++ {
		var current row.Row
		current, rows = row.NextRow(rows)
		if _, isRefused := slices.BinarySearch(part.RefusedRows, ordinal); isRefused {
			r.addRefusedRow(current, part.route)
		}
	}
	part.removeRows()
}

// prepareCancellation makes a part that has arrived without rows cancel its batch ID.
func (r *requestState) prepareCancellation(part *binaryPart) {
	part.omissions = binary.LittleEndian.AppendUint64(nil, row.CancellationFingerprint)
}

func (p *binaryPart) isCanceled() bool {
	return p.Outcome == replica.Omitted && len(p.RefusedRows) == 0
}

func (p *binaryPart) rejectTemporarily(reason string) {
	p.Outcome = replica.Rejected
	p.Reason = reason
	p.isFinished = true
}

// countRows returns the number of rows in the command.
func (p *binaryPart) countRows() int {
	if p.ordinals == nil {
		return p.summary.RowCount
	}
	return len(p.ordinals)
}

// removeRows moves the RefusedRows from the command to a new element of refusals.
func (p *binaryPart) removeRows() {
	slices.Sort(p.RefusedRows)
	removed := refusal{problem: describeRefusal(p.Outcome), firstOmission: p.omissions.Len()}
	header, rows, _ := row.ParseBatch(p.Command) // buildBinaryParts has written the header.
	header.HasNamedRows = false
	kept := p.Command[:row.BatchHeaderBytes]
	keptOrdinals := make([]int, 0, p.countRows())
	var keepsNumberedRow, removesNumberedRow bool
	for position := 0; len(rows) > 0; position++ {
		var current row.Row
		current, rows = row.NextRow(rows)
		ordinal := position
		if p.ordinals != nil {
			ordinal = p.ordinals[position]
		}
		rank, isRefused := slices.BinarySearch(p.RefusedRows, position)
		if !isRefused {
			header.HasNamedRows = header.HasNamedRows || current.Named()
			keepsNumberedRow = keepsNumberedRow || !current.Named()
			kept = append(kept, current...)
			keptOrdinals = append(keptOrdinals, ordinal)
			continue
		}
		removed.ordinals = append(removed.ordinals, ordinal)
		removesNumberedRow = removesNumberedRow || !current.Named()
		if fingerprint, needsRecord := findFingerprint(&p.Part, rank, current); needsRecord {
			p.omissions = binary.LittleEndian.AppendUint64(p.omissions, fingerprint)
			removed.timestamps = append(removed.timestamps, current.Timestamp())
		}
	}
	if !keepsNumberedRow {
		p.NameChecksum = 0
	}
	p.needsNames = removesNumberedRow && p.NameChecksum != 0
	row.PutBatchHeader(kept, header)
	p.Command = kept
	p.ordinals = keptOrdinals
	p.refusals = append(p.refusals, removed)
}

// removeStoredRefusals removes the rows that another attempt has stored from the refusals of a finished part.
func (p *binaryPart) removeStoredRefusals() {
	if p.Repetition == nil {
		return
	}
	var remaining []refusal
	for _, refused := range p.refusals {
		kept := refusal{problem: refused.problem}
		for index, ordinal := range refused.ordinals {
			if refused.timestamps == nil || !p.HasStoredOmission(refused.firstOmission+index, refused.timestamps[index]) {
				kept.ordinals = append(kept.ordinals, ordinal)
			}
		}
		if len(kept.ordinals) > 0 {
			remaining = append(remaining, kept)
		}
	}
	p.refusals = remaining
}

var binaryOutcomes = [...]binarywrite.Outcome{
	replica.Unknown:    binarywrite.Unavailable,
	replica.Committed:  binarywrite.Committed,
	replica.Rejected:   binarywrite.Unavailable,
	replica.Conflict:   binarywrite.Conflict,
	replica.StaleEpoch: binarywrite.StaleEpoch,
	replica.Invalid:    binarywrite.Invalid,
	replica.Forbidden:  binarywrite.Unavailable, // The retry gets 403 from checkFarms.
	replica.Dropped:    binarywrite.StaleEpoch,  // The client forgets the shard's IDs, also if the epoch is the same.
}

// encodeBinaryResults also leaves in readingCount only the readings of the parts that it acknowledges.
func (r *requestState) encodeBinaryResults() []byte {
	encoded := binarywrite.BeginResults(make([]byte, 0, 8+5*len(r.binaryParts)), len(r.binaryParts))
	for index := range r.binaryParts {
		part := &r.binaryParts[index]
		var result binarywrite.Result
		switch {
		case part.isCanceled():
			result = binarywrite.Result{Outcome: binarywrite.Canceled, Epoch: part.Epoch}
		case len(part.refusals) > 0 && part.Outcome == replica.Committed:
			result = r.reportRefusals(part)
		default:
			result = binarywrite.Result{Outcome: binaryOutcomes[part.Outcome], Epoch: part.Epoch, Reason: part.Reason, Resolution: part.Resolution}
		}
		r.restrictIDs(part, &result)
		if result.Outcome != binarywrite.Committed {
			r.readingCount -= part.summary.ReadingCount
		}
		encoded = binarywrite.AppendResult(encoded, &result)
	}
	return encoded
}

// reportRefusals returns the result of a part that has committed without some rows, or has none left. A result has one
// reason. So a shard that has recorded the omissions reports one refusal, and the next when the client sends the rest.
func (r *requestState) reportRefusals(part *binaryPart) binarywrite.Result {
	result := binarywrite.Result{Outcome: binarywrite.RowsRefused, Epoch: part.Epoch}
	refusals := part.refusals
	if part.Outcome == replica.Committed {
		refusals = refusals[:1]
	}
	if len(refusals) == len(part.refusals) {
		result.Resolution = part.Resolution
	}
	var reasons []string
	for _, refused := range refusals {
		reasons = append(reasons, refused.problem.err.Error())
		result.RefusedRows = append(result.RefusedRows, refused.ordinals...)
		for _, ordinal := range refused.ordinals {
			r.rejectLine(ordinal+1, refused.problem, nil)
		}
	}
	result.Reason = strings.Join(slices.Compact(reasons), "; or ")
	return result
}
