package ingest

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/knownissue"
	"github.com/juniper-grid/sensorlog/internal/replica"
	"github.com/juniper-grid/sensorlog/internal/row"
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

// A shard finds a batch ID only under the greatest timestamp of the first attempt. 0.4.0 parsed only line 1 of this body.
func TestKnownIssueBatchWithACutStringAppliesAgainAfterUpgrade(t *testing.T) {
	var result error
	engine := &ingesttest.Engine{Intercept: func(part *replica.Part, _ bool, apply func()) {
		if header, _, _ := row.ParseBatch(part.Command); header.Key.MaxTimestamp != 1 {
			result = fmt.Errorf("MaxTimestamp = %d, expected 1, under which 0.4.0 has recorded the batch", header.Key.MaxTimestamp)
		}
		apply()
	}}
	const body = "m v=1 1\nm s=\"cut\nm v=3 3\nm v=4,s=\" OK\" 4\n"
	requireClass(t, newTestWriter(engine).WriteLines(newRequestWithID("id", body)), Invalid)
	knownissue.ExpectFailure(t, result)
}
