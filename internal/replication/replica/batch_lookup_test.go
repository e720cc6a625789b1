package replica

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// encodeLookup returns a lookup of the batch of encodeCopies.
func encodeLookup() []byte {
	return row.AppendBatchHeader(nil, row.BatchHeader{HasID: true, Key: row.BatchKey{ID: 1, Content: 1}, IsLookup: true})
}

func TestLookupIsNeverAppended(t *testing.T) {
	m := newHostMesh(t)
	batch, _ := encodeCopies(true)
	for index, step := range []struct {
		command   []byte
		expected  Outcome
		isApplied bool
	}{{encodeLookup(), Absent, false}, {encodeLookup(), Absent, false}, {batch, Committed, true}, {encodeLookup(), Committed, false}} {
		previousCount := m.appliedCount
		part := m.startCommand(originNode, step.command)
		m.runTicks(HeartbeatTicks)
		if isApplied := m.appliedCount > previousCount; part.Outcome != step.expected || isApplied != step.isApplied {
			t.Fatalf("step %d: outcome = %d, isApplied = %t, expected %d, %t", index, part.Outcome, isApplied, step.expected, step.isApplied)
		}
	}
}
