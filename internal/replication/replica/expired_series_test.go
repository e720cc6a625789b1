package replica

import (
	"math"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
)

func (m *hostMesh) requireCommandOutcome(command []byte, expected Outcome) {
	m.t.Helper()
	part := m.startCommand(originNode, command)
	m.runTicks(ElectionTicks)
	if part.Outcome != expected {
		m.t.Fatalf("outcome is %d with reason %q, expected %d", part.Outcome, part.Reason, expected)
	}
}

func encodeSecondDayBatch(field string) []byte { return encodeBatchAt(segment.Day, field) }

func encodeBatchAt(timestamp int64, field string) []byte {
	key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t2"}})
	return row.AppendNamedRow(row.AppendBatchHeader(nil, row.BatchHeader{HasNamedRows: true}), key, timestamp, row.NamedField{Name: field, Value: row.IntValue(1)})
}

func TestExpiredSeriesDoNotCountTowardTheLimit(t *testing.T) {
	m := newHostMesh(t)
	m.nodes[leaderNode].options.SeriesLimitPerShard = 1
	m.requireCommandOutcome(store.EncodeRetention(segment.Day, math.MinInt64), Committed)
	m.requireCommandOutcome(encodeSecondDayBatch("first"), SeriesLimit) // The series of t1 still has rollups.

	m.requireCommandOutcome(store.EncodeRetention(segment.Day, segment.Day), Committed)
	m.requireCommandOutcome(encodeSecondDayBatch("first"), Committed)
	m.requireCommandOutcome(encodeSecondDayBatch("second"), SeriesLimit)
	if actual := m.nodes[leaderNode].groups.find(remoteShard).store.Catalog().SeriesCount(); actual != 2 {
		t.Fatalf("the catalog has %d series, expected 2, because silent_for lists the expired one", actual)
	}

	// The deletion of the expired series must not free its part of the limit a second time.
	m.requireCommandOutcome(encodeTestDeletion(t, row.AllTime), Committed)
	m.requireCommandOutcome(encodeSecondDayBatch("second"), SeriesLimit)
}

// newMeshWithRewrittenExpiredSeries returns a shard that has readings of 3 series, which is its limit.
func newMeshWithRewrittenExpiredSeries(t *testing.T) *hostMesh {
	m := newHostMesh(t)
	m.nodes[leaderNode].options.SeriesLimitPerShard = 3
	m.requireCommandOutcome(encodeSecondDayBatch("first"), Committed)
	m.requireCommandOutcome(encodeSecondDayBatch("second"), Committed)
	m.requireCommandOutcome(store.EncodeRetention(2*segment.Day, 2*segment.Day), Committed)
	for _, field := range []string{"third", "first", "second"} { // The first of these makes the leader count 3 expired series.
		m.requireCommandOutcome(encodeBatchAt(2*segment.Day, field), Committed)
	}
	return m
}

func TestRewrittenExpiredSeriesCountAgain(t *testing.T) {
	m := newMeshWithRewrittenExpiredSeries(t)
	m.requireCommandOutcome(encodeBatchAt(2*segment.Day, "fourth"), SeriesLimit)
}

func TestExpiredSeriesReturnPastTheLimit(t *testing.T) {
	m := newHostMesh(t)
	m.nodes[leaderNode].options.SeriesLimitPerShard = 2
	m.requireCommandOutcome(encodeSecondDayBatch("first"), Committed)
	m.requireCommandOutcome(store.EncodeRetention(2*segment.Day, 2*segment.Day), Committed)
	for _, field := range []string{"second", "third", "first"} {
		m.requireCommandOutcome(encodeBatchAt(2*segment.Day, field), Committed)
	}
}

func TestRewrittenExpiredSeriesCountsOnce(t *testing.T) {
	m := newHostMesh(t)
	m.nodes[leaderNode].options.SeriesLimitPerShard = 3
	m.requireCommandOutcome(encodeSecondDayBatch("first"), Committed)
	m.requireCommandOutcome(encodeSecondDayBatch("second"), Committed)
	m.requireCommandOutcome(store.EncodeRetention(2*segment.Day, 2*segment.Day), Committed)
	for _, field := range []string{"third", "first", "first", "fourth"} {
		m.requireCommandOutcome(encodeBatchAt(2*segment.Day, field), Committed)
	}
	m.requireCommandOutcome(encodeBatchAt(2*segment.Day, "fifth"), SeriesLimit)
}
