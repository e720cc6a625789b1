package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/row"
	"github.com/juniper-grid/sensorlog/internal/topology"
)

func buildPart(shard topology.ShardID, header row.BatchHeader, timestamps ...int64) Part {
	command := row.AppendBatchHeader(nil, header)
	for _, timestamp := range timestamps {
		command = row.AppendRow(command, 0, timestamp, row.Field{Value: row.IntValue(timestamp)})
	}
	return Part{Shard: shard, Command: command}
}

func TestCombinedWriteJoinsOnlyAnonymousPartsOfOneEpoch(t *testing.T) {
	var c combiner
	for range 2 { // The second wave reuses the memory of the first.
		deadline, finishedCount := time.Unix(100, 0), 0
		newWrite := func(deadline time.Time, parts ...Part) *callerWrite {
			return &callerWrite{Write: Write{Parts: parts, Done: func() { finishedCount++ }}, deadline: deadline, isCombinable: canCombine(parts, 0)}
		}
		var anonymous row.BatchHeader
		held := []*callerWrite{
			newWrite(deadline, buildPart(0, anonymous, 1), buildPart(7, anonymous, 2)),
			newWrite(deadline, buildPart(0, anonymous, 3)),
			newWrite(deadline, buildPart(7, row.BatchHeader{Epoch: 1}, 4)),
			newWrite(deadline, buildPart(0, row.BatchHeader{HasID: true}, 5)),
			newWrite(deadline, buildPart(0, row.BatchHeader{Untrusted: true}, 6)),
			newWrite(deadline.Add(-time.Second), buildPart(0, anonymous, 7)),
		}
		combined, savedBytes := c.combineWrites(held)
		expected := []Part{buildPart(0, anonymous, 1, 3), buildPart(7, anonymous, 2), buildPart(7, row.BatchHeader{Epoch: 1}, 4)}
		if len(combined.Parts) != len(expected) || savedBytes != row.BatchHeaderBytes {
			t.Fatalf("%d parts save %d bytes, expected %d parts and one header", len(combined.Parts), savedBytes, len(expected))
		}
		for i, part := range combined.Parts {
			if part.Shard != expected[i].Shard || !bytes.Equal(part.Command, expected[i].Command) {
				t.Errorf("part %d = %+v, expected %+v", i, part, expected[i])
			}
		}
		for i, outcome := range []Outcome{Committed, Rejected, StaleEpoch} {
			combined.Parts[i].Outcome = outcome
			if combined.partDone(i); finishedCount != i+1 {
				t.Errorf("%d callers have finished after %d parts", finishedCount, i+1)
			}
		}
		actual := [...]Outcome{held[0].Parts[0].Outcome, held[0].Parts[1].Outcome, held[1].Parts[0].Outcome, held[2].Parts[0].Outcome}
		if expected := [...]Outcome{Committed, Rejected, Committed, StaleEpoch}; actual != expected {
			t.Errorf("outcomes = %v, expected %v", actual, expected)
		}
		combined.Done()
		c.recycleFinished()
	}
}
