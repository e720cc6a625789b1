package system

import (
	"errors"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// The copy asks only the original's address, although both reach the other nodes. TestOldMachineOfAReplacedNodeIsRefused has no partition.
func TestKnownIssueCopyOfARunningNodeStartsIfItCannotReachIt(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Shards: 1, Proxies: true})
	original, duplicate := cluster.Nodes[2], cluster.NewNode()
	duplicate.Name = original.Name
	cluster.Partition([]*harness.Node{original}, []*harness.Node{duplicate})
	duplicate.RestoreDisk(original.CopyDisk())
	duplicate.StartExpectingExit()
	var result error
	cluster.WaitUntil("the copy serves or is refused", func() error {
		switch log := duplicate.ReadProcessLog(); {
		case strings.Contains(log, "msg=serving"):
			result = errors.New("the copy serves beside its running original, expected a refusal")
		case !strings.Contains(log, "already running"):
			return errors.New(log)
		}
		return nil
	})
	if !original.IsRunning() {
		t.Fatalf("%s has exited, expected it to run", original.Name)
	}
	knownissue.ExpectFailure(t, result)
}
