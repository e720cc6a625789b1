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

// joinParts replaces the commands of b.parts with joined ones, where that saves a quarter of the rows.
func (b *batch) joinParts() {
	if 2*b.fragmentCount < len(b.records) {
		return
	}
	for index := range b.parts {
		part := &b.parts[index]
		state := b.findState(part)
		if state.namedRowCount == 0 && state.rowCount > 1 {
			b.joinPart(part, state)
		}
	}
}

func (b *batch) joinPart(part *replica.Part, state *destinationState) {
	// Joining is optional, so it takes no memory that requests could need.
	if !b.hasSpareMemory(joinBytesPerRow*state.rowCount + 2*len(part.Command)) {
		return
	}
	header, rows, _ := row.ParseBatch(part.Command) // splitRows has written the header.
	if 4*b.joiner.GroupRows(rows, state.rowCount) > 3*state.rowCount {
		return
	}
	joined, err := b.allocateBuffer(len(part.Command) + row.MaxNumberBytes)
	if err != nil {
		return
	}
	header.IsJoined = true
	state.unjoinedCommand = part.Command
	part.Command = b.joiner.AppendRows(row.AppendBatchHeader(joined, header), rows)
}

// restoreLines gives part its command from before joinParts, and reports whether it was joined.
func (b *batch) restoreLines(part *replica.Part) (wasJoined bool) {
	if b.fragmentCount == 0 {
		return false
	}
	state := b.findState(part)
	if state.unjoinedCommand == nil {
		return false
	}
	b.freeBuffer(part.Command)
	part.Command = state.unjoinedCommand
	state.unjoinedCommand = nil
	return true
}
