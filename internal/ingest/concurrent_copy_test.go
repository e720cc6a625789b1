package ingest

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/knownissue"
	"github.com/juniper-grid/sensorlog/internal/replica"
)

// A second copy of the batch commits whole between the refusal of the first and its record.
func TestKnownIssueRefusedLineIsStoredByAConcurrentCopy(t *testing.T) {
	const body = "m,turbine=t first=1i 1\nm,turbine=t second=1i 1"
	engine := &ingesttest.Engine{SeriesLimit: 1}
	engine.Intercept = func(part *replica.Part, _ bool, apply func()) {
		if apply(); part.Outcome == replica.SeriesLimit {
			engine.SeriesLimit = 0
			requireWritten(t, newTestWriter(engine), newRequestWithID("id", body))
		}
	}
	err := newTestWriter(engine).WriteLines(newRequestWithID("id", body))
	if readingCount := len(engine.Readings()); readingCount != 2 {
		t.Fatalf("the shard has %d readings, expected 2", readingCount)
	}
	knownissue.ExpectFailure(t, err)
}
