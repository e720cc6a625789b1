package replica

import (
	"math"
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
)

func encodeDayRow(day int64) row.Row {
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "kept"}})
	return row.AppendNamedRow(nil, key, day*segment.Day, row.NamedField{Name: "code", Value: row.IntValue(1)})
}

// encodeDayBatch returns a batch with the given ID, with a row at the start of each of days and an omission for each of omittedDays.
func encodeDayBatch(id uint64, listsExpiredRows bool, days []int64, omittedDays ...int64) []byte {
	command := row.AppendBatchHeader(nil, row.BatchHeader{
		Key: row.BatchKey{ID: id, Content: id, MaxTimestamp: 30 * segment.Day}, HasID: true, HasNamedRows: len(days) > 0,
		HasCompleteOmissions: true, ListsExpiredRows: listsExpiredRows,
	})
	for _, day := range days {
		command = append(command, encodeDayRow(day)...)
	}
	omissions := row.Omissions{RequiredFloor: math.MinInt64}
	for _, day := range omittedDays {
		omissions.Fingerprints = omissions.Fingerprints.AppendRow(encodeDayRow(day))
	}
	return row.AppendOmissions(command, omissions)
}

// requireRefusedRows proposes command, and returns its finished part.
func (m *hostMesh) requireRefusedRows(command []byte, expected Outcome, expectedRows ...int) *Part {
	m.t.Helper()
	part := m.startCommand(originNode, command)
	m.runTicks(2 * HeartbeatTicks)
	if part.Outcome != expected || !slices.Equal(part.RefusedRows, expectedRows) {
		m.t.Fatalf("outcome = %d (%s) with the refused rows %v, expected %d with %v", part.Outcome, part.Reason, part.RefusedRows, expected, expectedRows)
	}
	return part
}

// Batch 1 is from before format version 7, and may lack any row below the floor of that time, day 10.
func TestRetryClaimsOnlyWhatTheRecordsOfItsBatchShow(t *testing.T) {
	m := newHostMesh(t)
	m.requireRefusedRows(store.EncodeRetention(10*segment.Day, math.MinInt64), Committed)
	m.requireRefusedRows(store.EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{`{turbine="kept"}`}}), Committed)
	m.requireRefusedRows(encodeDayBatch(1, false, []int64{15, 30}), Committed)
	m.requireRefusedRows(encodeDayBatch(2, true, []int64{5, 15, 30}), Committed)
	m.requireRefusedRows(encodeDayBatch(3, true, []int64{15, 30}, 5), Committed)
	// The record of a batch proves that a row was stored, and these rows have the same floor.
	m.requireRefusedRows(encodeDayBatch(4, false, []int64{5, 5}), Committed)
	m.requireRefusedRows(encodeDayBatch(4, true, []int64{5, 5}), Committed)
	m.requireRefusedRows(encodeDayBatch(4, true, []int64{4, 5}), Expired, 0, 1)
	days := []int64{5, 15, 30}
	for _, command := range [][]byte{store.EncodeListingRetention(10*segment.Day, math.MinInt64), store.EncodeListingRetention(20*segment.Day, math.MinInt64)} {
		m.requireRefusedRows(command, Committed)
		m.requireRefusedRows(encodeDayBatch(1, true, days), Expired, 0)
		m.requireRefusedRows(encodeDayBatch(2, true, days), Committed)
		m.requireRefusedRows(encodeDayBatch(3, true, days), Omitted, 0)
	}

	m.requireRefusedRows(store.EncodeKeep(keep.Declaration{Version: 2}), Committed)
	for id, expected := range map[uint64][]bool{1: {false, true}, 2: {true, true}, 3: {false, true}} {
		// The sender has not learned of format version 7.
		fingerprints := m.requireRefusedRows(encodeDayBatch(id, false, days), Expired, 0, 1).ExpiredFingerprints
		if expected := (row.Fingerprints{}).AppendRow(encodeDayRow(5)).AppendRow(encodeDayRow(15)); !slices.Equal(fingerprints, expected) {
			t.Fatalf("the fingerprints of the expired rows are %x, expected %x", fingerprints, expected)
		}
		part := m.requireRefusedRows(encodeDayBatch(id, false, []int64{30}, 5, 15), Committed)
		if actual := []bool{part.HasStoredOmission(0, 5*segment.Day), part.HasStoredOmission(1, 15*segment.Day)}; !slices.Equal(actual, expected) {
			t.Errorf("the expired rows of batch %d are reported as stored: %v, expected %v", id, actual, expected)
		}
	}
}

// After a refusal the Go client sends the rest of its batch, which the node has already committed without a list of the expired rows.
func TestRestOfABatchFromBeforeFormat7IsConfirmed(t *testing.T) {
	m := newHostMesh(t)
	m.requireRefusedRows(store.EncodeRetention(10*segment.Day, math.MinInt64), Committed)
	m.requireRefusedRows(store.EncodeKeep(keep.Declaration{Version: 1, Selectors: []string{`{turbine="kept"}`}}), Committed)
	m.requireRefusedRows(encodeDayBatch(1, false, []int64{5, 6, 30}), Committed)
	m.requireRefusedRows(encodeDayBatch(2, false, []int64{6, 30}), Committed)
	for _, listsExpiredRows := range []bool{false, true} {
		m.requireRefusedRows(encodeDayBatch(1, listsExpiredRows, []int64{5, 6, 30}), Committed)
		// The first attempts may have refused the rows of the days 4 and 5, which a later selector has made writable.
		m.requireRefusedRows(encodeDayBatch(1, listsExpiredRows, []int64{4, 5, 6, 30}), Expired, 0, 1, 2)
		m.requireRefusedRows(encodeDayBatch(2, listsExpiredRows, []int64{5, 6, 30}), Expired, 0, 1)
		m.requireRefusedRows(store.EncodeListingRetention(10*segment.Day, math.MinInt64), Committed)
	}
}

func TestRowIsNotRefusedForAnUncommittedFloor(t *testing.T) {
	m := newHostMesh(t)
	m.requireRefusedRows(encodeDayBatch(1, true, []int64{30}), Committed)
	m.isolateLeader()
	m.startCommand(originNode, store.EncodeRetention(10*segment.Day, math.MinInt64))
	old, live := m.startCommand(originNode, encodeDayBatch(2, true, []int64{5})), m.startCommand(originNode, encodeDayBatch(3, true, []int64{30}))
	m.runTicks(2)
	if waiterCount := len(m.nodes[leaderNode].groups.find(remoteShard).waiters); waiterCount != 2 || old.Outcome != Unknown {
		t.Fatalf("%d entries are pending and the old row has the outcome %d, expected the floor, the live row, and no outcome", waiterCount, old.Outcome)
	}
	m.releaseFrames()
	m.runTicks(ElectionTicks)
	if old.Outcome != Expired || live.Outcome != Committed {
		t.Fatalf("the outcomes are %d and %d, expected %d and %d", old.Outcome, live.Outcome, Expired, Committed)
	}
}

// encodeScopedBatch returns a batch whose ID is 1 in every scope. Scope 0 is none.
func encodeScopedBatch(scope, content uint64) []byte {
	sharedKey := row.BatchKey{ID: 1, Content: content}
	key := row.BatchKey{ID: sharedKey.ID + scope<<8, Content: sharedKey.Content + scope<<8}
	command := append(row.AppendBatchHeader(nil, row.BatchHeader{Key: key, HasID: true, HasNamedRows: true}), encodeDayRow(0)...)
	if scope == 0 {
		return command
	}
	return row.AppendSharedKey(command, sharedKey)
}

func TestConcurrentCopiesOfAnyScopeApplyOnce(t *testing.T) {
	for _, scopes := range [][]uint64{{0, 1}, {1, 0}, {1, 2}} {
		m := newHostMesh(t)
		m.isolateLeader()
		first, second := m.startCommand(originNode, encodeScopedBatch(scopes[0], 1)), m.startCommand(originNode, encodeScopedBatch(scopes[1], 1))
		m.runTicks(1)
		m.releaseFrames()
		m.runTicks(ElectionTicks)
		m.requireRefusedRows(encodeScopedBatch(scopes[1], 1), Committed)
		if first.Outcome != Committed || second.Outcome != Committed || m.appliedCount != 1 {
			t.Fatalf("scopes %v: the outcomes are %d and %d after %d applications, expected %d after 1", scopes, first.Outcome, second.Outcome, m.appliedCount, Committed)
		}
		m.requireRefusedRows(encodeScopedBatch(scopes[1], 2), Committed)
		m.requireRefusedRows(encodeScopedBatch(scopes[0], 3), Conflict)
	}
}
