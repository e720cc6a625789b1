package ingest

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/scope"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

const smallWriteMemoryBytes = 4 << 20

// formatBacklog returns about 6 MB of lines with corrections, invalid lines, lines without a timestamp, and strings that hold line protocol.
func formatBacklog() []byte {
	var body bytes.Buffer
	for index := range 3000 {
		fmt.Fprintf(&body, "  m,turbine=t%d v=%di,log=\"%s\" %d\n", index%3, index, strings.Repeat("injected v=1 1\n", 130), index%1000)
		if index%500 == 0 {
			fmt.Fprintf(&body, "# a=\"\nmalformed v=\nundated v=%di\n", index)
		}
	}
	return body.Bytes()
}

func newSmallWriter(engine *ingesttest.Engine) *Writer {
	return NewWriter(Config{ShardCount: 7, ShardKey: "turbine", Engine: engine, Memory: newTestBudget(smallWriteMemoryBytes)})
}

func newGzipRequest(compressed []byte) *Request {
	return &Request{Body: bytes.NewReader(compressed), ContentLength: -1, Encoding: "gzip", DiscardsLargeBatch: true}
}

func TestGzipBodyBeyondTheMemoryLimitIsWrittenInPieces(t *testing.T) {
	compressed := compress(t, "gzip", formatBacklog())
	whole, divided := &ingesttest.Engine{}, &ingesttest.Engine{}
	expectedLines := listInvalidLines(t, newTestWriter(whole).WriteLines(newGzipRequest(compressed)))
	writer := newSmallWriter(divided)
	if lines := listInvalidLines(t, writer.WriteLines(newGzipRequest(compressed))); !slices.Equal(lines, expectedLines) || len(lines) != 6 {
		t.Fatalf("invalid lines = %v, expected the six lines %v", lines, expectedLines)
	}
	actual, expected := divided.Readings(), whole.Readings()
	if len(actual) != len(expected) {
		t.Fatalf("%d readings are stored, expected %d", len(actual), len(expected))
	}
	for reading, value := range expected {
		if actual[reading] != value && !strings.Contains(reading.Series, "undated") {
			t.Fatalf("%v = %.32q, expected %.32q", reading, actual[reading], value)
		}
	}
	requireNoMemoryHeld(t, writer)
}

func TestRefusedGzipBodyBeyondTheMemoryLimitWritesNothing(t *testing.T) {
	compressed := compress(t, "gzip", formatBacklog())
	engine := &ingesttest.Engine{}
	writer := newSmallWriter(engine)
	identified, atomic := newGzipRequest(compressed), newGzipRequest(compressed)
	identified.BatchID, atomic.RefusesPartialWrite = "id", true
	requireClass(t, writer.WriteLines(identified), TooLarge)
	requireClass(t, writer.WriteLines(atomic), TooLarge)
	damaged := slices.Clone(compressed)
	damaged[len(damaged)-5]++ // The checksum.
	requireClass(t, writer.WriteLines(newGzipRequest(damaged)), Invalid)
	requireReadings(t, engine, readings{})
	requireNoMemoryHeld(t, writer)
}

func TestFailedPieceOfAGzipBodyHasUnknownOutcome(t *testing.T) {
	partCount := 0
	writer := newSmallWriter(&ingesttest.Engine{Intercept: func(part *replica.Part, _ bool, apply func()) {
		if partCount++; partCount > 30 {
			part.Outcome = replica.Rejected
		} else {
			apply()
		}
	}})
	requireClass(t, writer.WriteLines(newGzipRequest(compress(t, "gzip", formatBacklog()))), Unknown)
	requireNoMemoryHeld(t, writer)
}

func TestScopeRefusesPiecesOnlyWithoutAnyPermittedLine(t *testing.T) {
	for lastLine, expected := range map[string]ErrorClass{"": Forbidden, "m,turbine=own v=1 1\n": Invalid} {
		engine := &ingesttest.Engine{}
		request := newGzipRequest(compress(t, "gzip", append(formatBacklog(), lastLine...)))
		request.Scope = scope.New([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "turbine", "own")}})
		request.OmitsForeignLines = true
		requireClass(t, newSmallWriter(engine).WriteLines(request), expected)
		if actual := len(engine.Readings()); actual != strings.Count(lastLine, "\n") {
			t.Errorf("%d readings are stored, expected only that of the line %q", actual, lastLine)
		}
	}
}

func TestPieceDoesNotEndWithinAnOversizedString(t *testing.T) {
	oversized := fmt.Appendf(nil, "m,turbine=t0 log=\"%s\" 1\n", strings.Repeat("injected v=1 1\n", 80_000))
	engine := &ingesttest.Engine{}
	writer := NewWriter(Config{ShardCount: 7, ShardKey: "turbine", Engine: engine, Memory: newTestBudget(4 * smallWriteMemoryBytes)})
	requireClass(t, writer.WriteLines(newGzipRequest(compress(t, "gzip", slices.Concat(oversized, formatBacklog(), formatBacklog(), []byte("last v=1 1"))))), Invalid)
	if !slices.ContainsFunc(slices.Collect(maps.Keys(engine.Readings())), func(reading ingesttest.Reading) bool { return strings.Contains(reading.Series, "last") }) {
		t.Error("the last line is not stored, expected all valid lines")
	}
	for reading := range engine.Readings() {
		if strings.Contains(reading.Series, "injected") {
			t.Fatalf("%v is stored, expected no reading from within a string", reading)
		}
	}
}

func TestStringWithAFinalEqualsSignDoesNotExtendAPiece(t *testing.T) {
	body := []byte("m,turbine=t0 key=\"YWJjZA==\" 1\n" + strings.Repeat("m,turbine=t0 "+strings.Repeat("v", 1000)+"=1 1\n", 6000) + "m,turbine=t0 last=1 1")
	engine := &ingesttest.Engine{}
	if err := newSmallWriter(engine).WriteLines(newGzipRequest(compress(t, "gzip", body))); err != nil || len(engine.Readings()) != 3 {
		t.Errorf("%d readings are stored with the error %v, expected 3 and none", len(engine.Readings()), err)
	}
}

func TestPermittedLineThatAShardRefusesPreventsThe403OfPieces(t *testing.T) {
	request := newGzipRequest(compress(t, "gzip", append(formatBacklog(), "m,turbine=own v=1 1\n"...)))
	request.Scope = scope.New([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "turbine", "own")}})
	request.OmitsForeignLines = true
	requireClass(t, newSmallWriter(&ingesttest.Engine{Floor: 2}).WriteLines(request), Invalid)
}
