package ingest

import (
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Remote write, and gateways that send one field per line, give many rows of one source and timestamp. Their parts are
// first sent joined. Refusals name rows, so after one the part is sent again with a row per line (journal/joined-rows.md).

const (
	// maxFragmentFields is the most fields of a line that counts as a fragment of its source's row.
	maxFragmentFields = 8
	// joinBytesPerRow exceeds the memory of a row.Joiner.
	joinBytesPerRow = 48
)

// joinParts replaces the commands of r.parts with joined ones, where that saves a quarter of the rows.
func (r *requestState) joinParts() {
	if 2*r.fragmentCount < len(r.records) || r.refusesPartialWrite { // Its first refusal is final, and must name lines.
		return
	}
	for index := range r.parts {
		part := &r.parts[index]
		state := r.findState(part)
		if state.namedRowCount == 0 && state.rowCount > 1 {
			r.joinPart(part, state)
		}
	}
}

func (r *requestState) joinPart(part *replica.Part, state *destinationState) {
	// Joining is optional, so it takes no memory that requests could need.
	if !r.hasSpareMemory(joinBytesPerRow*state.rowCount + 2*len(part.Command)) {
		return
	}
	header, rows, _ := row.ParseBatch(part.Command) // splitRows has written the header.
	if 4*r.joiner.GroupRows(rows, state.rowCount) > 3*state.rowCount {
		return
	}
	joined, err := r.allocateBuffer(len(part.Command) + row.MaxNumberBytes)
	if err != nil {
		return
	}
	header.IsJoined = true
	state.unjoinedCommand = part.Command
	part.Command = r.joiner.AppendRows(row.AppendBatchHeader(joined, header), rows)
}

// restoreLines gives part its command from before joinParts, and reports whether it was joined.
func (r *requestState) restoreLines(part *replica.Part) (wasJoined bool) {
	if r.fragmentCount == 0 {
		return false
	}
	state := r.findState(part)
	if state.unjoinedCommand == nil {
		return false
	}
	r.freeBuffer(part.Command)
	part.Command = state.unjoinedCommand
	state.unjoinedCommand = nil
	return true
}
