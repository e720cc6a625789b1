package consensus

import (
	"errors"
	"testing"

	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// B and C were given up before the first election, so they see a formation with one replaced disk.
func TestKnownIssueLostDiskOfAForcedStartOnOneFounderGoesUnnoticed(t *testing.T) {
	c := newFoundingCluster(t)
	c.nodes[A].ForceRecovery(0)
	c.commit(A)
	c.replaceDisk(A)
	c.forgetHistory()
	clear(c.leaders)
	c.lastLeaderTerm = 0
	c.tick(10*electionTicks, A, B, C)
	var result error
	if len(c.leaders) > 0 {
		result = errors.New("the group has elected a leader without the entries of the forced start, expected it to wait for the operator")
	}
	knownissue.ExpectFailure(t, result)
}
