package ingest

import (
	"errors"
	"math"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/replica"
	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/sharding"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

// A shard records a batch ID even if some lines were refused, and stores nothing of a retry. So each part says what
// was omitted, and the shard refuses those lines in every retry (journal/partial-batches.md).

var errOmitted = errors.New("an earlier attempt with this Idempotency-Key refused the line and stored the others; send the line under a new Idempotency-Key")

// maxUnroutedOmissions bounds the lines that a full directory refuses, times the parts, which each list all of them.
const maxUnroutedOmissions = 1 << 18

var errUnroutedOmissions = newError(Rejected, "%v; nothing was stored, raise --directory-limit or run sensorlog directory rebuild", sharding.ErrDirectoryFull)

func (b *batch) recordsOmissions() bool {
	return b.hasID && b.writer.config.Format.Allows(topology.Format2)
}

// omitUnroutedRows adds the rows that the directory has refused to the omissions of every part,
// because any shard may later be assigned their turbines.
func (b *batch) omitUnroutedRows() error {
	if b.countByCause[causeDirectoryLimit] == 0 || !b.hasID {
		return nil
	}
	omissionCount := b.countByCause[causeDirectoryLimit] * len(b.destinations)
	if omissionCount > maxUnroutedOmissions || !b.recordsOmissions() {
		return errUnroutedOmissions
	}
	var fingerprints row.Fingerprints
	rows := b.rows
	for _, record := range b.records {
		if record.destination == noDestination {
			fingerprints = fingerprints.AppendRow(rows[:record.sizeBytes])
		}
		rows = rows[record.sizeBytes:]
	}
	for index := range b.destinations {
		b.destinations[index].omittedRows = slices.Clip(fingerprints)
	}
	// attachOmissions copies each command.
	return b.chargeBytes(int64(len(b.rows) + len(fingerprints)*len(b.destinations)))
}

// attachOmissions appends its omissions to the command of each part that has any.
func (b *batch) attachOmissions(parts []replica.Part) {
	if b.invalidCount == 0 || !b.recordsOmissions() {
		return
	}
	for index := range parts {
		part := &parts[index]
		omissions := row.Omissions{Fingerprints: b.findState(part).omittedRows, RequiredFloor: b.requiredFloor}
		if len(omissions.Fingerprints) > 0 || omissions.RequiredFloor != math.MinInt64 {
			part.Command = row.AppendOmissions(part.Command, omissions)
		}
	}
}

func detachOmissions(parts []replica.Part) {
	for index := range parts {
		parts[index].Command = row.RemoveOmissions(parts[index].Command)
	}
}
