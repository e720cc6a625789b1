package ingest

import (
	"cmp"
	"slices"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// sortSlots returns the slots of indexes, ascending by field index.
func sortSlots(indexes []row.FieldIndex) []uint32 {
	slots := make([]uint32, len(indexes))
	if int(slices.Max(indexes)) == len(indexes)-1 { // No index is missing, so each is its own position.
		for slot, field := range indexes {
			slots[field] = uint32(slot)
		}
		return slots
	}
	for slot := range slots {
		slots[slot] = uint32(slot)
	}
	slices.SortFunc(slots, func(first, second uint32) int { return cmp.Compare(indexes[first], indexes[second]) })
	return slots
}

// checksumRow returns the checksum of a numbered row that was built from s.
func (s *foundSource) checksumRow(numbered row.Row) (checksum row.NameChecksum) {
	known := s.layout
	indexes := known.indexes
	nameHashes := known.dictionary.nameHashes
	sourceHash := row.HashSource(s.id, s.keyHash)
	slot := 0
	for field := range numbered.Fields() {
		if slot >= len(indexes) || indexes[slot] != field {
			slot = known.findFieldSlot(field)
		}
		checksum += sourceHash.ChecksumField(field, nameHashes[slot])
		slot++
	}
	return checksum
}

// findFieldSlot returns the slot of one of l.indexes.
func (l *layout) findFieldSlot(field row.FieldIndex) int {
	position := int(field) // Unless the layout lacks a lower field index.
	if position >= len(l.sortedSlots) || l.indexes[l.sortedSlots[position]] != field {
		position, _ = slices.BinarySearchFunc(l.sortedSlots, field, func(slot uint32, field row.FieldIndex) int { return cmp.Compare(l.indexes[slot], field) })
	}
	return int(l.sortedSlots[position])
}

// addNumberedRow is addRow for a numbered row of source.
func (r *requestState) addNumberedRow(extended []byte, source *foundSource, line, readingCount int) {
	checksum := source.checksumRow(extended[len(r.rows):])
	r.addRow(extended, source.destinationIndex, line, readingCount)
	r.records[len(r.records)-1].nameChecksum = checksum
}

// setNameChecksums gives each part the checksum of the numbered rows that it has now.
func (r *requestState) setNameChecksums(parts []replica.Part) {
	for index := range parts {
		part := &parts[index]
		state := r.findState(part)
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
