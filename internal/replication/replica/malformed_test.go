package replica

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/replication/consensus"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func makeTruncatedBatch() []byte {
	command := row.AppendRow(row.AppendBatchHeader(nil, row.BatchHeader{}), 0, 1, row.Field{Value: row.IntValue(1000)})
	return command[:len(command)-1]
}

func TestLeaderRefusesMalformedRows(t *testing.T) {
	pair := newHostPair(t)
	core := pair.hosts[1].groups.find(0).core
	expectedIndex := core.LastIndex()
	write := &Write{Parts: []Part{{Command: makeTruncatedBatch()}}, Done: func() {}}
	pair.hosts[2].StartWrite(write)
	pair.runTicks(2)
	if write.Parts[0].Outcome != Invalid || core.LastIndex() != expectedIndex {
		t.Fatalf("outcome is %d and the log ends at %d, expected %d and %d", write.Parts[0].Outcome, core.LastIndex(), Invalid, expectedIndex)
	}
}

func TestReplicasSkipCommittedMalformedRows(t *testing.T) {
	pair := newHostPair(t)
	leader := pair.hosts[1].groups.find(0)
	index := leader.core.Propose(consensus.EntryCommand, append(make([]byte, RequestIDBytes), makeTruncatedBatch()...))
	pair.hosts[1].queueAdvance(leader)
	pair.runTicks(12)
	for _, host := range pair.hosts[1:] {
		if applied, skipped := host.groups.find(0).core.Applied(), host.options.Shared.Counters().MalformedBatches; applied < index || skipped != 1 {
			t.Fatalf("node %d applied through %d and skipped %d entries, expected %d and 1", host.options.Node, applied, skipped, index)
		}
	}
}
