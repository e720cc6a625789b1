package ingest

import (
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Format 1 cannot record omissions, so a shard would acknowledge the retry of a trimmed batch as a duplicate.
func TestBatchWithIDIsNotTrimmedInFormat1(t *testing.T) {
	engine := &ingesttest.Engine{SeriesLimit: 1}
	floor := int64(10)
	writer := NewWriter(Config{
		ShardCount: 1, Engine: engine, Memory: newTestBudget(1 << 20), RetentionFloor: func() int64 { return floor }, Format: new(topology.ClusterFormat),
	})
	const limitedBody, expiredBody = "m a=1 10\nm b=2 10", "m a=3 11\nm a=4 9"
	requireClass(t, writer.WriteLines(newRequestWithID("limited", limitedBody)), Rejected)
	requireClass(t, writer.WriteLines(newRequestWithID("expired", expiredBody)), Rejected)
	request := buildBinaryRequest(writer)
	request.MaxTimestamp = 10
	request.Parts[0].Rows = nil
	for _, name := range []string{"a", "b"} {
		key := row.AppendSourceKey(nil, []row.Label{{Name: "turbine", Value: "t1"}})
		request.Parts[0].Rows = row.AppendNamedRow(request.Parts[0].Rows, key, 10, row.NamedField{Name: name, Value: row.IntValue(1)})
	}
	encoded, err := writeBinaryBody(writer, binarywrite.AppendRequest(nil, request))
	results, _ := binarywrite.DecodeResults(encoded)
	if err != nil || len(results) != 1 || results[0].Outcome != binarywrite.Unavailable {
		t.Fatalf("the binary request gave %+v, %v, expected the outcome Unavailable", results, err)
	}
	requireReadings(t, engine, nil)

	// No ID is recorded without an Idempotency-Key, or if every line is refused.
	for _, request := range []*Request{newRequest("m a=0 10\nm b=0 10"), newRequestWithID("refused", "m a=0 9\nm a=0 x")} {
		if lines := listInvalidLines(t, writer.WriteLines(request)); !slices.Contains(lines, 2) {
			t.Fatalf("invalid lines = %v, expected line 2 among them", lines)
		}
	}
	engine.SeriesLimit = 0
	floor = 0
	requireWritten(t, writer, newRequestWithID("limited", limitedBody))
	requireWritten(t, writer, newRequestWithID("expired", expiredBody))
	requireReadings(t, engine, readings{
		{Series: "a{_measurement=m}", Timestamp: 9}: "4", {Series: "a{_measurement=m}", Timestamp: 10}: "1",
		{Series: "a{_measurement=m}", Timestamp: 11}: "3", {Series: "b{_measurement=m}", Timestamp: 10}: "2",
	})
	requireNoMemoryHeld(t, writer)
}
