package ingest

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// The same three requests are also a write, a correction and its deliberate reversal, which must store 1.
func TestKnownIssueRetryWithoutIDUndoesACorrection(t *testing.T) {
	const original = "m v=1i 1"
	engine := &ingesttest.Engine{}
	writer := newTestWriter(engine)
	for _, body := range []string{original, "m v=2i 1", original} {
		requireWritten(t, writer, newRequest(body))
	}
	var result error
	if actual := engine.Readings()[ingesttest.Reading{Series: "v{_measurement=m}", Timestamp: 1}]; actual != "2i" {
		result = fmt.Errorf("the reading is %s after the retry, expected the correction 2i", actual)
	}
	knownissue.ExpectFailure(t, result)
}
