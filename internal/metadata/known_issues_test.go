package metadata

import (
	"errors"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/knownissue"
)

// Both sides began after a reboot at one version, and the stale side's clock is behind.
func TestKnownIssueSymmetricSplitGoesByTheClock(t *testing.T) {
	shared := extendMap(newTestMap(3, 1, 1, 1), 1, 5)
	stale := extendMap(shared, 2, 3)
	present := extendMap(shared, 3, 3)
	for _, side := range []*Map{stale, present} {
		side.Timelines[len(side.Timelines)-1].IsResumed = true
	}
	var err error
	if present.describeAncestry().isStaleForkOf(stale.describeAncestry()) {
		err = errors.New("the present side stops")
	}
	knownissue.ExpectFailure(t, err)
}
