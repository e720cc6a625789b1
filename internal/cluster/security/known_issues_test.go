package security

import (
	"fmt"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/cluster/clustermap"
	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/sys/vfs/memfs"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// Nothing removes a state from the log, so even a new node reads and keeps the tokens that expired decades ago.
func TestKnownIssueExpiredScopedTokensAccumulate(t *testing.T) {
	const tokenCount = 100
	log := &fakeLog{}
	for index := range tokenCount {
		if err := log.appendStates(t.Context(), []scopedState{newTestState(fmt.Sprint(index), time.Unix(100, 0))}); err != nil {
			t.Fatal(err)
		}
	}
	node := newTestCopy(t, log, memfs.New(), &clustermap.Map{ClusterID: "c", FormatVersion: topology.NewestFormat})
	if err := node.synchronize(t.Context()); err != nil {
		t.Fatal(err)
	}
	var result error
	if count := node.countEntries(); count == tokenCount {
		result = fmt.Errorf("the node keeps all %d expired tokens, expected fewer", count)
	}
	knownissue.ExpectFailure(t, result)
}
