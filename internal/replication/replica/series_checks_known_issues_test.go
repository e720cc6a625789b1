package replica

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// A copy whose check gets 503 on another shard sends a lookup to free its room here. All copies of a batch share one hold.
// Without that lookup, as in TestCheckHoldsItsSeriesUntilItsWrite, the write commits.
func TestKnownIssueFailedCopyFreesTheSeriesThatAnotherCopyHolds(t *testing.T) {
	m := newHostMesh(t)
	m.nodes[leaderNode].options.SeriesLimitPerShard = 2
	for range 2 {
		m.requireRefusedRows(encodeNewSeries(1, true, "checked"), Absent)
	}
	m.requireRefusedRows(row.AppendBatchHeader(nil, row.BatchHeader{Key: row.BatchKey{ID: 1}, HasID: true, IsLookup: true}), Absent)
	m.startCommand(originNode, encodeNewSeries(2, false, "rival"))
	m.runTicks(2 * HeartbeatTicks)
	var result error
	if err := m.checkCommandCommits(encodeNewSeries(1, false, "checked")); err != nil {
		result = fmt.Errorf("the copy that had passed its check: %w", err)
	}
	knownissue.ExpectFailure(t, result)
}
