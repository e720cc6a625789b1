package ingest

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// A shard records a batch ID even if some lines were refused, and stores nothing of a retry. So each part says what
// was omitted, and the shard refuses those lines in every retry (journal/partial-batches.md).

var errOmitted = errors.New("an earlier attempt with this Idempotency-Key refused the line; send the line under a new Idempotency-Key")

// maxUnroutedOmissions bounds the lines that a full directory refuses, times the parts, which each list all of them.
const maxUnroutedOmissions = 1 << 18

var errUnroutedOmissions = newError(Rejected, "%v; nothing was stored, raise --directory-limit or run sensorlog directory rebuild", sharding.ErrDirectoryFull)

// omittedLine is a line that the directory, the series limit or a floor has refused.
type omittedLine struct {
	timestamp int64
	line      uint32
	cause     cause
}

// omitLine adds the row of record, which has fingerprint and timestamp, to the omissions of state. reportOmittedLines rejects the line.
func (r *requestState) omitLine(state *destinationState, record *rowRecord, fingerprint uint64, timestamp int64, cause cause) {
	r.hasOmittedLines = true
	state.omittedRows = binary.LittleEndian.AppendUint64(state.omittedRows, fingerprint)
	state.omittedLines = append(state.omittedLines, omittedLine{timestamp, record.line, cause})
}

// findFingerprint returns the fingerprint of refused, the row of part.RefusedRows[rank], if the shard must record its refusal.
func findFingerprint(part *replica.Part, rank int, refused row.Row) (fingerprint uint64, needsRecord bool) {
	switch {
	case part.Outcome == replica.SeriesLimit: // Only a named row defines a series.
		sourceKey, _ := refused.Names()
		return row.FingerprintNamedRow(refused, sourceKey), true
	case part.Outcome == replica.Expired && part.ExpiredFingerprints != nil:
		return part.ExpiredFingerprints.At(rank), true
	}
	return 0, false
}

// omitReservedRows adds each row that the directory has refused to the omissions of its result of findReservedRoutes.
func (r *requestState) omitReservedRows(reservedRoutes map[int]sharding.Route) {
	for index, demand := range r.demands.ListDemands() {
		if route, isReserved := reservedRoutes[index]; isReserved {
			r.addRefusedTurbine(demand.NameTurbine(), route)
		}
	}
	r.visitStagedRows(func(record *rowRecord, encoded []byte) {
		if record.destination == noDestination {
			sourceKey, _ := row.Row(encoded).Names()
			index := r.useRoute(r.refusedTurbines[r.writer.layout.FindKey(sourceKey).NameTurbine()])
			r.omitLine(&r.destinations[index], record, row.FingerprintNamedRow(encoded, sourceKey), row.Row(encoded).Timestamp(), causeDirectoryLimit)
		}
	})
}

// reportOmittedLines rejects the omittedLines of part, which has its final outcome, except those that another attempt has stored.
func (r *requestState) reportOmittedLines(part *replica.Part) {
	if !r.hasOmittedLines {
		return
	}
	state := r.findState(part)
	firstOrdinal := state.omittedRows.Len() - len(state.omittedLines)
	for index, omitted := range state.omittedLines {
		switch {
		case part.HasStoredOmission(firstOrdinal+index, omitted.timestamp):
		case omitted.cause == causeDirectoryLimit:
			r.rejectLine(int(omitted.line), directoryLimitProblem, nil)
		case omitted.cause == causeRetention:
			r.rejectLine(int(omitted.line), describeRefusal(replica.Expired), nil)
		default:
			r.rejectLine(int(omitted.line), describeRefusal(replica.SeriesLimit), nil)
		}
	}
}

// chargeOmissions accounts for the copy of each command that attachOmissions makes. It follows freeStaging.
func (r *requestState) chargeOmissions() error {
	var copiedBytes int64
	for index := range r.destinations {
		if state := &r.destinations[index]; len(state.omittedRows) > 0 {
			copiedBytes += int64(state.sizeBytes + len(state.omittedRows))
		}
	}
	if copiedBytes == 0 {
		return nil
	}
	if r.usedBytes+copiedBytes > r.computeRequestLimit() { // The batch fits once the directory has room.
		return errUnroutedOmissions
	}
	return r.chargeBytes(copiedBytes)
}

// attachOmissions appends its omissions to the command of each part that has any.
func (r *requestState) attachOmissions(parts []replica.Part) {
	if !r.hasOmittedLines {
		return
	}
	for index := range parts {
		part := &parts[index]
		appendOmissions(part, r.findState(part).omittedRows)
	}
}

func appendOmissions(part *replica.Part, fingerprints row.Fingerprints) {
	if len(fingerprints) > 0 {
		part.Command = row.AppendOmissions(part.Command, row.Omissions{Fingerprints: fingerprints, RequiredFloor: math.MinInt64})
	}
}

func detachOmissions(parts []replica.Part) {
	for index := range parts {
		parts[index].Command = row.RemoveOmissions(parts[index].Command)
	}
}
