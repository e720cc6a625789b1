package replica

import (
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

func encodeTestDeletion(t *testing.T, times row.TimeRange) []byte {
	command, err := store.EncodeDeletion([]string{`{turbine="t1"}`}, times)
	if err != nil {
		t.Fatal(err)
	}
	return command
}

func TestLeaderRefusesADeletionThatTheFloorWouldShrink(t *testing.T) {
	for name, test := range map[string]struct {
		times    row.TimeRange
		expected Outcome
	}{
		"part of an expired day": {row.TimeRange{Min: segment.Hour, Max: 2*segment.Hour - 1}, Invalid},
		"across the floor":       {segment.From(segment.Hour), Invalid},
		"a whole expired day":    {row.TimeRange{Min: 0, Max: segment.Day - 1}, Committed},
		"part of a retained day": {segment.From(segment.Day + segment.Hour), Committed},
	} {
		t.Run(name, func(t *testing.T) {
			m := newHostMesh(t)
			m.startCommand(originNode, store.EncodeRetention(segment.Day, 0))
			deletion := m.startCommand(originNode, encodeTestDeletion(t, test.times))
			m.runTicks(2 * HeartbeatTicks)
			if deletion.Outcome != test.expected || test.expected == Invalid && !strings.Contains(deletion.Reason, "midnight") {
				t.Fatalf("outcome is %d with reason %q, expected %d", deletion.Outcome, deletion.Reason, test.expected)
			}
		})
	}
}

// Other shards may have applied the deletion, and its repetition would be refused.
func TestFloorDoesNotOvertakeAQueuedDeletion(t *testing.T) {
	m := newHostMesh(t)
	deletion := m.startCommand(originNode, encodeTestDeletion(t, row.TimeRange{Min: segment.Hour, Max: 2*segment.Hour - 1}))
	floor := m.startCommand(originNode, store.EncodeRetention(segment.Day, 0))
	m.runTicks(4 * HeartbeatTicks)
	if deletion.Outcome != Committed || floor.Outcome != Committed {
		t.Fatalf("the deletion has the outcome %d (%s) and the floor %d, expected %d for both", deletion.Outcome, deletion.Reason, floor.Outcome, Committed)
	}
}
