package ingest

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

func TestKnownIssueRetryWithRetentionPolicyAfterUpgrade(t *testing.T) {
	writer := newTestWriter(&ingesttest.Engine{})
	original := newRequestWithID("id", "m,turbine=t v=1 1")
	original.Bucket = "scada" // 0.2.0 ignores rp.
	requireWritten(t, writer, original)
	retry := newRequestWithID("id", "m,turbine=t v=1 1")
	retry.Bucket = row.FormatBucket("scada", "week")
	knownissue.ExpectFailure(t, writer.WriteLines(retry))
}

func TestKnownIssueOversizedRequestWithoutIDIsNotAtomic(t *testing.T) {
	partCount := 0
	engine := &ingesttest.Engine{Intercept: func(part *replica.Part, _ bool, apply func()) {
		part.Outcome = replica.Rejected
		if partCount++; partCount == 1 {
			apply()
		}
	}}
	body, expected := formatOversizedBody()
	err := NewWriter(Config{ShardCount: 1, Engine: engine, Memory: newTestBudget(256 << 20)}).WriteLines(newRequest(body))
	var result error
	if count := len(engine.Readings()); count > 0 && count < len(expected) {
		result = fmt.Errorf("the shard has %d of %d readings after the answer %w", count, len(expected), err)
	}
	knownissue.ExpectFailure(t, result)
}

// Each body is also valid line protocol, in which the second line is part of a string.
func TestKnownIssueLaterQuoteClosesACutString(t *testing.T) {
	for _, lastLine := range []string{`# size 5"`, "m s=\"\n# a\n# b\" 9"} {
		engine := &ingesttest.Engine{}
		err := newTestWriter(engine).WriteLines(newRequest("m s=\"cut\nm v=1 1\n" + lastLine))
		var result error
		if _, isStored := engine.Readings()[ingesttest.Reading{Series: "v{_measurement=m}", Timestamp: 1}]; !isStored {
			result = fmt.Errorf("line 2 before %q is not stored (request accepted: %t)", lastLine, err == nil)
		}
		knownissue.ExpectFailure(t, result)
	}
}

// 0.4.0 parsed only line 1 of this body. Its record equals that of an attempt which has stored lines 3 and 4 too.
func TestKnownIssueRetryAfterUpgradeOmitsLinesAfterACutString(t *testing.T) {
	writer := newTestWriter(newTimestampKeyedEngine())
	requireWritten(t, writer, newRequestWithID("id", "m v=1 9"))
	var result error
	const body = "m v=1 9\nm s=\"cut\nm v=3 3\nm v=4,s=\" OK\" 4\n"
	if lines := listInvalidLines(t, writer.WriteLines(newRequestWithID("id", body))); len(lines) != 3 {
		result = fmt.Errorf("invalid lines = %v, expected [2 3 4]", lines)
	}
	knownissue.ExpectFailure(t, result)
}

// 0.4.0 joined lines 2 and 3, and stored lines 1 and 4. The current rule joins lines 3 to 5.
func TestKnownIssueRetryAfterUpgradeListsAStoredLine(t *testing.T) {
	writer := newTestWriter(newTimestampKeyedEngine())
	requireWritten(t, writer, newRequestWithID("id", "m v=1 9\nm v=4 4"))
	const body = "m v=1 9\nm s=\"cut\nm s=\" b c\nm v=4 4\nm s=\" d\n"
	var result error
	for _, listed := range requireClass(t, writer.WriteLines(newRequestWithID("id", body)), Invalid).Lines {
		if listed.Line <= 4 && max(listed.Line, listed.LastLine) >= 4 {
			result = fmt.Errorf("line 4 is stored, and listed in %+v", listed)
		}
	}
	knownissue.ExpectFailure(t, result)
}
