package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// Followers judge a leader only while they know that their own disks work. TestSlowLeaderIsReplacedUntilItIsFastAgain has the same fault with writes.
func TestKnownIssueSlowLeaderOfAShardWithoutWritesStays(t *testing.T) {
	var result error
	runScenario(t, func(s *scenario) {
		s.writeFor(time.Second, s.forbidElections())
		s.runFor(30 * time.Second)
		slowFaults["CPU"](s.a, 20*time.Second)
		s.runFor(19 * time.Second)
		if s.findLeader(0) == s.a {
			result = errors.New("the slow node still leads after 19 s, expected another leader")
		}
	})
	knownissue.ExpectFailure(t, result)
}
