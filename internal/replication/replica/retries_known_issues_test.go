package replica

import (
	"fmt"
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// checkCommit proposes command, and returns an error unless it commits and is applied expectedCount times.
func (m *hostMesh) checkCommit(command []byte, expectedCount int) error {
	previousCount := m.appliedCount
	part := m.startCommand(originNode, command)
	m.runTicks(2 * HeartbeatTicks)
	if count := m.appliedCount - previousCount; part.Outcome != Committed || count != expectedCount {
		return fmt.Errorf("outcome = %d (%s) after %d applications, expected %d after %d", part.Outcome, part.Reason, count, Committed, expectedCount)
	}
	return nil
}

// A merge of 0.6.0 has dropped the record, which leaves the state of a write without a batch ID.
func TestKnownIssueRetryOfABatchThatAnEarlierReleaseHasForgotten(t *testing.T) {
	m := newHostMesh(t)
	deletion, err := store.EncodeDeletion([]string{"code"}, row.AllTime)
	if err != nil {
		t.Fatal(err)
	}
	for _, command := range [][]byte{
		append(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), encodeDayRow(5)...),
		store.EncodeRetention(10*segment.Day, math.MinInt64), deletion, store.EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{"code"}}),
	} {
		m.requireRefusedRows(command, Committed)
	}
	knownissue.ExpectFailure(t, m.checkCommit(encodeDayBatch(1, true, []int64{5}), 0))
}

func TestKnownIssueRetryUnderAnotherScopeOfABatchFromBeforeFormat7(t *testing.T) {
	m := newHostMesh(t)
	m.requireRefusedRows(row.RemoveSharedKey(encodeScopedBatch(1, 1)), Committed)
	knownissue.ExpectFailure(t, m.checkCommit(encodeScopedBatch(2, 1), 0))
}

func TestKnownIssueDeletionThatAShardMissesBeforeTheFloorRises(t *testing.T) {
	m := newHostMesh(t)
	m.requireRefusedRows(store.EncodeRetention(segment.Day, 0), Committed)
	knownissue.ExpectFailure(t, m.checkCommit(encodeTestDeletion(t, row.TimeRange{Min: segment.Hour, Max: 2*segment.Hour - 1}), 1))
}

func TestKnownIssueFloorRisesBetweenTheCheckAndTheWrite(t *testing.T) {
	m := newHostMesh(t)
	m.requireRefusedRows(encodeNewSeries(1, true, "power"), Absent)
	m.requireRefusedRows(store.EncodeRetention(segment.Day, 0), Committed)
	knownissue.ExpectFailure(t, m.checkCommit(encodeNewSeries(1, false, "power"), 1))
}

// A replica remembers the kept rows of only the last 1,024 batches from before format version 7.
func TestKnownIssueRetryReportsAConfirmedKeptRowAsExpired(t *testing.T) {
	m := newHostMesh(t)
	m.requireRefusedRows(store.EncodeRetention(10*segment.Day, math.MinInt64), Committed)
	m.requireRefusedRows(store.EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{`{turbine="kept"}`}}), Committed)
	days := []int64{5, 6, 30}
	for range 2 {
		m.requireRefusedRows(encodeDayBatch(1, false, days), Committed)
	}
	for id := range uint64(1024) {
		m.requireRefusedRows(encodeDayBatch(2+id, false, days), Committed)
	}
	retry := m.startCommand(originNode, encodeDayBatch(1, false, days))
	m.runTicks(2 * HeartbeatTicks)
	var result error
	if retry.Outcome == Expired {
		result = fmt.Errorf("the second retry reports the rows %v as expired, expected it to confirm them as the first did", retry.RefusedRows)
	}
	knownissue.ExpectFailure(t, result)
}
