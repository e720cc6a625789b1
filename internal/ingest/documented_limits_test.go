package ingest

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
)

// Without an ID, a retry equals the deliberate reversal of a correction, so the later log position wins.
func TestOnlyAnIDKeepsARetryFromOverwritingACorrection(t *testing.T) {
	const original = "m v=1i 1"
	for id, expected := range map[string]string{"": "1i", "id": "2i"} {
		engine := &ingesttest.Engine{}
		writer := newTestWriter(engine)
		for _, request := range []*Request{newRequestWithID(id, original), newRequest("m v=2i 1"), newRequestWithID(id, original)} {
			requireWritten(t, writer, request)
		}
		requireReadings(t, engine, readings{{Series: "v{_measurement=m}", Timestamp: 1}: expected})
	}
}

func TestPartlyStoredOversizedRequestHasAnUnknownOutcomeAndARetryCompletesIt(t *testing.T) {
	partCount, isFailing := 0, true
	engine := &ingesttest.Engine{Intercept: func(part *replica.Part, _ bool, apply func()) {
		part.Outcome = replica.Rejected
		if partCount++; partCount == 1 || !isFailing {
			apply()
		}
	}}
	body, expected := formatOversizedBody()
	writer := NewWriter(Config{ShardCount: 1, Engine: engine, Memory: newTestBudget(256 << 20)})
	requireClass(t, writer.WriteLines(newRequest(body)), Unknown)
	if count := len(engine.Readings()); count == 0 || count >= len(expected) {
		t.Fatalf("the shard has %d of %d readings, expected those of the first piece", count, len(expected))
	}
	isFailing = false
	requireWritten(t, writer, newRequest(body))
	requireReadings(t, engine, expected)
}

// The body is also what a writer sends whose first line was cut inside its string. It is valid, so no parser can tell.
func TestLinesBeforeAClosingQuoteAreStringContent(t *testing.T) {
	engine := &ingesttest.Engine{}
	requireWritten(t, newTestWriter(engine), newRequest("m s=\"cut\nm v=1 1\n# size 5\" 9"))
	requireReadings(t, engine, readings{{Series: "s{_measurement=m}", Timestamp: 9}: `"cut\nm v=1 1\n# size 5"`})
}

func TestWholeLinesBetweenTwoCutLinesAreListed(t *testing.T) {
	for _, last := range []string{`m,turbine=t1 s="`, "m v=2i,s=\"\r", `other\ name s=" `} {
		engine := &ingesttest.Engine{}
		failure := requireClass(t, newTestWriter(engine).WriteLines(newRequest("m s=\"cut\nm v=1 1\nm v=2.5,b=true\n"+last+"\nm after=1 5\n")), Invalid)
		if lines := failure.Lines; len(lines) != 1 || lines[0].Line != 1 || lines[0].LastLine != 4 {
			t.Fatalf("invalid lines = %+v, expected the lines 1 to 4", lines)
		}
		requireReadings(t, engine, readings{{Series: "after{_measurement=m}", Timestamp: 5}: "1"})
	}
}

func TestStringThatResemblesCutLinesStaysValid(t *testing.T) {
	for _, body := range []string{
		"m s=\"cut\nm v=1 1\nm s=\" 9", "m s=\"cut\nm v=1 1\nm s=\",v=1", "m s=\"log\nm v=1 1\nQUJD==\"", "m s=\"log\nplain text\nerror code=\"", "m s=\"a\nm v=1 1\nm v=2 2\"",
	} {
		requireWritten(t, newTestWriter(&ingesttest.Engine{}), newRequest(body))
	}
}
