package query

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// A slot of ResumedQueries is held across the round trips to the peers, and a small node has 8 per core.
// TestDistantPeersCauseNoRefusalOfResumedQueries has the same load with more memory.
func TestKnownIssueSmallNodeRefusesQueriesAfterLookupsAtDistantPeers(t *testing.T) {
	var result error
	if actual, _ := measureResumedQueries(t, 64<<20, false); actual > 0 {
		result = fmt.Errorf("%d queries were refused, expected 0", actual)
	}
	knownissue.ExpectFailure(t, result)
}
