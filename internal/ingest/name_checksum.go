package ingest

import (
	"cmp"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// hashFields returns the hash of the fields that have the names of d and indexes, by slot.
func (d *dictionary) hashFields(indexes []row.FieldIndex) (hash row.FieldSetHash) {
	for slot, field := range indexes {
		hash += row.HashField(field, d.nameHashes[slot])
	}
	return hash
}

// addNumberedRow is addRow for a numbered row whose values have checksum.
func (r *requestState) addNumberedRow(extended []byte, destination destinationIndex, checksum row.NameChecksum, line, readingCount int) {
	r.addRow(extended, destination, line, readingCount)
	r.records[len(r.records)-1].nameChecksum = checksum
}

// setNameChecksums gives each part the checksums of the numbered rows that it has now.
func (r *requestState) setNameChecksums(parts []replica.Part) {
	for index := range parts {
		part := &parts[index]
		state := r.findState(part)
		if state.lookup == nil && state.unjoinedCommand == nil {
			part.SchemaChecksum = state.schemaChecksum
		}
		state.schemaChecksum = 0 // A later attempt may have other rows.
		part.NameChecksum = 0
		if state.namedRowCount == state.rowCount {
			continue
		}
		next := state.firstRecord
		for range state.rowCount {
			part.NameChecksum += r.records[next].nameChecksum
			next = r.records[next].next
		}
	}
}

// requireNameChecksum refuses a client's numbered rows without a checksum.
func (r *requestState) requireNameChecksum(part *binaryPart) {
	if part.NameChecksum == 0 && part.summary.NamedRowCount < part.summary.RowCount {
		part.Outcome = replica.Invalid
		part.Reason = binarywrite.ReasonNameChecksums
		part.isFinished = true
	}
}

// restrictIDs changes result so that the client uses no IDs that a leader could not check.
func (r *requestState) restrictIDs(part *binaryPart, result *binarywrite.Result) {
	switch {
	case part.needsNames && part.Outcome == replica.Rejected:
		result.Outcome = binarywrite.NeedsNames
	case part.isRenamed:
		result.Resolution = nil
	case len(result.Resolution) > 0 && !r.binaryRequest.HasNameChecksums:
		result.Resolution = nil
		result.Reason = cmp.Or(result.Reason, binarywrite.ReasonNameChecksums)
	}
}
