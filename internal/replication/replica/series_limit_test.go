package replica

import (
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

// encodeMixedBatch returns a row of the series that newHostMesh defines, and one of a new series.
func encodeMixedBatch(header row.BatchHeader) []byte {
	header.HasNamedRows = true
	return slices.Concat(row.AppendBatchHeader(nil, header), encodeNamedBatch("power")[row.BatchHeaderBytes:], encodeNamedBatch("other")[row.BatchHeaderBytes:])
}

func TestDeletionOnAnotherShardDelaysNoRefusal(t *testing.T) {
	m := newHostMesh(t)
	leader := m.nodes[leaderNode]
	leader.options.SeriesLimitPerShard = 1
	leader.maintenance.flushCount = leader.options.WorkerCount // No flush frees the dropped series.
	command, err := store.EncodeDeletion([]string{`{turbine="t1"}`}, row.AllTime)
	if err != nil {
		t.Fatal(err)
	}
	deletion := &Write{Parts: []Part{{Shard: remoteShard + 1, Command: command}}, Done: func() {}}
	m.nodes[originNode].StartWrite(deletion)
	m.awaitCommit(deletion, 2*HeartbeatTicks)
	part := m.startCommand(originNode, encodeMixedBatch(row.BatchHeader{}))
	m.runTicks(HeartbeatTicks)
	if !leader.options.Shared.IsFreeingCatalogs() {
		t.Fatal("the leader's node holds no dropped series")
	}
	if part.Outcome != SeriesLimit || !slices.Equal(part.RefusedRows, []int{1}) {
		t.Fatalf("outcome is %d for the rows %v, expected %d for [1]", part.Outcome, part.RefusedRows, SeriesLimit)
	}
}

func TestUnappliedEntriesCountAgainstTheSeriesLimit(t *testing.T) {
	m := newHostMesh(t)
	m.nodes[leaderNode].options.SeriesLimitPerShard = 3
	m.isolateLeader()
	var parts []*Part
	for _, field := range []string{"a", "a", "b", "c", "d"} {
		parts = append(parts, m.startCommand(originNode, encodeNamedBatch(field)))
	}
	m.runTicks(1)
	m.releaseFrames()
	m.runTicks(ElectionTicks)
	var outcomes []Outcome
	for _, part := range parts {
		outcomes = append(outcomes, part.Outcome)
	}
	slices.Sort(outcomes[2:])
	if expected := []Outcome{Committed, Committed, Committed, SeriesLimit, SeriesLimit}; !slices.Equal(outcomes, expected) {
		t.Fatalf("outcomes = %v, expected %v", outcomes, expected)
	}
}

func TestLimitReportsABatchThatAnEarlierReleaseTrimmedAfterADeletion(t *testing.T) {
	m := newHostMesh(t)
	runCommand := func(command []byte, expected Outcome) {
		t.Helper()
		part := m.startCommand(originNode, command)
		m.runTicks(ElectionTicks)
		if part.Outcome != expected {
			t.Fatalf("outcome is %d (%s), expected %d", part.Outcome, part.Reason, expected)
		}
	}
	deletion, err := store.EncodeDeletion([]string{"deleted"}, row.AllTime)
	if err != nil {
		t.Fatal(err)
	}
	runCommand(encodeNamedBatch("deleted"), Committed)
	runCommand(deletion, Committed)
	m.nodes[leaderNode].options.SeriesLimitPerShard = 1
	whole := encodeMixedBatch(row.BatchHeader{HasID: true, Key: row.BatchKey{ID: 1, Content: 1}})
	runCommand(whole[:len(encodeNamedBatch("power"))], Committed)
	runCommand(whole, SeriesLimit)
}
