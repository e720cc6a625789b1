package replica

import (
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// encodeNewSeries returns a part without a batch ID of the request with the given number.
func encodeNewSeries(requestNumber uint64, isLookup bool, field string) []byte {
	command := encodeNamedBatch(field)
	row.PutBatchHeader(command, row.BatchHeader{Key: row.BatchKey{ID: requestNumber}, HasNamedRows: true, IsLookup: isLookup})
	return command
}

func TestCheckHoldsItsSeriesUntilItsWrite(t *testing.T) {
	lookup := row.AppendBatchHeader(nil, row.BatchHeader{Key: row.BatchKey{ID: 1}, HasID: true, IsLookup: true})
	for name, test := range map[string]struct {
		next                    []byte
		expected, expectedRival Outcome
	}{
		"written":                     {encodeNewSeries(1, false, "checked"), Committed, SeriesLimit},
		"refused":                     {row.AppendBatchHeader(nil, row.BatchHeader{Key: row.BatchKey{ID: 1}, HasID: true, IsLookup: true}), Absent, Committed},
		"refusal of a copy looked up": {row.AppendOmissions(lookup, row.Omissions{Fingerprints: make([]byte, 8), RequiredFloor: math.MinInt64}), Absent, Unknown},
		"abandoned":                   {expectedRival: Committed},
	} {
		t.Run(name, func(t *testing.T) {
			m := newHostMesh(t)
			m.nodes[leaderNode].options.SeriesLimitPerShard = 2
			m.requireRefusedRows(encodeNewSeries(1, true, "checked"), Absent)
			rival := m.requireRefusedRows(encodeNewSeries(2, false, "rival"), Unknown)
			if test.next == nil {
				m.runTicks(int(seriesCheckTicks))
			} else {
				m.requireRefusedRows(test.next, test.expected)
			}
			if m.runTicks(2 * HeartbeatTicks); rival.Outcome != test.expectedRival {
				t.Fatalf("the other write has the outcome %d (%s), expected %d", rival.Outcome, rival.Reason, test.expectedRival)
			}
		})
	}
}

// Waiting for the room that its own request holds would end in a timeout at every attempt.
func TestCheckIsRefusedForTheRoomOfItsOwnRequest(t *testing.T) {
	m := newHostMesh(t)
	m.nodes[leaderNode].options.SeriesLimitPerShard = 2
	m.requireRefusedRows(encodeNewSeries(1, true, "first"), Absent)
	second := encodeNamedBatch("second")
	key := sharding.Destination{Generation: 1}.DeriveBatchKey(row.BatchKey{ID: 1})
	row.PutBatchHeader(second, row.BatchHeader{Key: key, HasNamedRows: true, IsLookup: true})
	m.requireRefusedRows(second, SeriesLimit, 0)
}

func TestCheckedPartIsAdmittedAfterAnotherLeaderFillsTheMemory(t *testing.T) {
	m := newHostMesh(t)
	m.requireRefusedRows(encodeNewSeries(1, true, "checked"), Absent)
	m.nodes[leaderNode].seriesMemory.reports = map[topology.NodeID]seriesReport{leaderNode: {freeBytes: 0, expiry: math.MaxUint64}}
	m.requireRefusedRows(encodeNewSeries(2, false, "unchecked"), SeriesLimit, 0)
	m.requireRefusedRows(encodeNewSeries(1, false, "checked"), Committed)
	m.requireRefusedRows(encodeNewSeries(1, false, "released"), SeriesLimit, 0)
}

func TestOnlyTheCheckWithTheHigherHashWaitsForAStalledHold(t *testing.T) {
	for requestNumber, expected := range map[uint64]Outcome{1: Rejected, 3: Unknown} {
		m := newHostMesh(t)
		m.nodes[leaderNode].options.SeriesLimitPerShard = 2
		m.requireRefusedRows(encodeNewSeries(2, true, "checked"), Absent)
		rival := m.startCommand(originNode, encodeNewSeries(requestNumber, true, "rival"))
		if m.runTicks(int(seriesCheckTicks / 2)); rival.Outcome != expected {
			t.Errorf("request %d has the outcome %d (%s), expected %d", requestNumber, rival.Outcome, rival.Reason, expected)
		}
	}
}
