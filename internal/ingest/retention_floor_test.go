package ingest

import (
	"slices"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
)

func TestOnlyTheFloorOfAShardRefusesRows(t *testing.T) {
	engine := &ingesttest.Engine{Floor: 5}
	writer := NewWriter(Config{ShardCount: 1, Engine: engine, Memory: newTestBudget(1 << 20), RetentionFloor: func() int64 { return 10 }})
	requireWritten(t, writer, newRequest("m a=1 10"))
	err := writer.WriteLines(newRequestWithID("lines", "m a=2 11\nm a=3 4\nm a=4 5\nm a="))
	if lines := listInvalidLines(t, err); !slices.Equal(lines, []int{2, 4}) {
		t.Fatalf("invalid lines = %v, expected [2 4]", lines)
	}
	if expired := requireClass(t, err, Invalid).Lines[0]; expired.Cause != "retention" || expired.Text != "m a=3 4" {
		t.Errorf("the expired line is reported as %+v, expected the cause retention and its text", expired)
	}
	if _, err := writeBinaryBody(writer, binarywrite.AppendRequest(nil, buildBinaryRequest(writer))); err != nil {
		t.Fatal(err)
	}
	const series = "a{_measurement=m}"
	requireReadings(t, engine, readings{
		{Series: series, Timestamp: 5}: "4", {Series: series, Timestamp: 10}: "1", {Series: series, Timestamp: 11}: "2",
		{Series: "v{turbine=t1}", Timestamp: 5}: "1i",
	})
	requireNoMemoryHeld(t, writer)
}
