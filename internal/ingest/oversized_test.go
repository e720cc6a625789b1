package ingest

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/api/binarywrite"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// formatOversizedBody returns 20 MB for one turbine, whose later lines overwrite earlier ones, and a line for each of ten others.
func formatOversizedBody() (body string, expected readings) {
	var text strings.Builder
	expected = readings{}
	for line := range 2000 {
		value := strconv.Itoa(line) + strings.Repeat("x", 10_000)
		fmt.Fprintf(&text, "m,turbine=large v=%q %d\n", value, line%1500)
		expected[ingesttest.Reading{Series: "v{_measurement=m,turbine=large}", Timestamp: int64(line % 1500)}] = strconv.Quote(value)
	}
	for turbine := range 10 {
		fmt.Fprintf(&text, "m,turbine=t%d v=1 1\n", turbine)
		expected[ingesttest.Reading{Series: fmt.Sprintf("v{_measurement=m,turbine=t%d}", turbine), Timestamp: 1}] = "1"
	}
	return text.String(), expected
}

func TestOversizedPartIsWrittenInOrderedPieces(t *testing.T) {
	body, expected := formatOversizedBody()
	engine := &ingesttest.Engine{Intercept: func(part *replica.Part, _ bool, apply func()) {
		if len(part.Command) > pieceBytes+20_000 {
			t.Errorf("a command has %d bytes, expected at most about %d", len(part.Command), pieceBytes)
		}
		apply()
	}}
	writer := newTestWriter(engine)
	var namedRowCounts [2]int
	for index := range namedRowCounts { // With names, and then with the IDs that the pieces returned.
		engine.ClearReadings()
		requireWritten(t, writer, newRequest(body))
		requireReadings(t, engine, expected)
		namedRowCounts[index] = engine.NamedRowCount()
	}
	if namedRowCounts[0] == 0 || namedRowCounts[1] != namedRowCounts[0] {
		t.Errorf("%d rows were named after the first request and %d after the second, expected only the first to have any", namedRowCounts[0], namedRowCounts[1])
	}
	requireNoMemoryHeld(t, writer)
}

func TestFailedPieceHasUnknownOutcome(t *testing.T) {
	body, _ := formatOversizedBody()
	pieceCount := 0
	writer := newTestWriter(&ingesttest.Engine{Intercept: func(part *replica.Part, _ bool, apply func()) {
		if len(part.Command) >= pieceBytes {
			pieceCount++
		}
		if pieceCount == 3 {
			part.Outcome = replica.Rejected
		} else {
			apply()
		}
	}})
	requireClass(t, writer.WriteLines(newRequest(body)), Unknown)
	requireNoMemoryHeld(t, writer)
}

func TestOversizedPartWithBatchIDWritesNothing(t *testing.T) {
	body, _ := formatOversizedBody()
	engine := &ingesttest.Engine{}
	writer := NewWriter(Config{ShardCount: 7, ShardKey: "turbine", Engine: engine, Memory: newTestBudget(1 << 30)})
	requireClass(t, writer.WriteLines(newRequestWithID("large", body)), TooLarge)
	binaryRequest := buildBinaryRequest(writer)
	part := &binaryRequest.Parts[0]
	part.Rows = bytes.Repeat(part.Rows, binarywrite.MaxPartBytes/len(part.Rows)+1)
	_, err := writeBinaryBody(writer, binarywrite.AppendRequest(nil, binaryRequest))
	requireClass(t, err, TooLarge)
	requireReadings(t, engine, nil)
}

func TestLargeBatchWithIDIsOneCommandPerShard(t *testing.T) {
	var body strings.Builder
	expected := readings{}
	value := strconv.Quote(strings.Repeat("x", 10_000))
	for turbine := range 2000 {
		fmt.Fprintf(&body, "m,turbine=t%d v=%s 1\n", turbine, value)
		expected[ingesttest.Reading{Series: fmt.Sprintf("v{_measurement=m,turbine=t%d}", turbine), Timestamp: 1}] = value
	}
	commandCounts := map[topology.ShardID]int{}
	engine := &ingesttest.Engine{Intercept: func(part *replica.Part, _ bool, apply func()) {
		commandCounts[part.Shard]++
		apply()
	}}
	writer := newTestWriter(engine)
	requireWritten(t, writer, newRequestWithID("large", body.String()))
	requireReadings(t, engine, expected)
	for shard, count := range commandCounts {
		if count != 1 {
			t.Errorf("shard %d received %d commands, expected 1", shard, count)
		}
	}
	engine.ClearReadings()
	requireWritten(t, writer, newRequestWithID("large", body.String()))
	requireReadings(t, engine, nil)
}

// The first piece has only named rows, and moves to the new epoch. The cached IDs in the last piece must not follow it.
func TestPieceWithCachedIDsKeepsItsEpoch(t *testing.T) {
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	requireWritten(t, writer, newRequest("cached,turbine=large v=1 1\n"))
	engine.ChangeEpoch()
	engine.ClearReadings()
	body, expected := formatOversizedBody()
	body += "cached,turbine=large v=2 9000\n"
	expected[ingesttest.Reading{Series: "v{_measurement=cached,turbine=large}", Timestamp: 9000}] = "2"
	err := writer.WriteLines(newRequest(body))
	if value, isFound := engine.Readings()[ingesttest.Reading{Series: "v{_measurement=m,turbine=large}", Timestamp: 9000}]; isFound {
		t.Fatalf("the value %s of measurement cached was stored in measurement m; the write returned %v", value, err)
	}
	requireClass(t, err, Unknown)
	requireWritten(t, writer, newRequest(body))
	requireReadings(t, engine, expected)
}
