package security

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestNewTurbineBelongsToOneOfTwoConcurrentFarms(t *testing.T) {
	const turbineCount = 40
	f := startClusterWithAdmin(t, harness.Options{Shards: 2})
	tokens := []string{f.createScopedToken(`{farm="f0"}`), f.createScopedToken(`{farm="f1"}`)}
	for turbine := range turbineCount {
		var statuses [2]int
		var writers sync.WaitGroup
		for farm, token := range tokens {
			writers.Go(func() {
				statuses[farm], _ = f.sendRequest(f.Nodes[0], token, "POST /write", fmt.Sprintf("turbine,farm=f%d,turbine=t%d power=1 1", farm, turbine))
			})
		}
		writers.Wait()
		if min(statuses[0], statuses[1]) != http.StatusNoContent || max(statuses[0], statuses[1]) != http.StatusForbidden {
			t.Fatalf("the two farms got the statuses %v for turbine %d, expected 204 and 403", statuses, turbine)
		}
	}
	if state := f.describeState(); strings.Count(state, "power=1") != turbineCount {
		t.Fatalf("the state is\n%s\nexpected %d series", state, turbineCount)
	}
}

// A client discards its batch on 400, although the shard has stored none of the valid lines.
func TestCachedTurbineOfAnotherFarmGetsNoStatus400(t *testing.T) {
	f := startClusterWithAdmin(t, harness.Options{Nodes: 1, Shards: 2})
	seller, buyer := f.createScopedToken(`{farm="f1"}`), f.createScopedToken(`{farm="f2"}`)
	formatBatch := func(value int) string {
		return fmt.Sprintf("turbine,farm=f1,turbine=kept power=%d 1\nturbine,farm=f1,turbine=sold power=%d 1", value, value)
	}
	for range 2 { // The node then has the IDs in its cache.
		f.requireAnswer(http.StatusNoContent, seller, "POST /write", formatBatch(1))
	}
	f.runUntilSuccess(f.Nodes[0], "delete", `{turbine="sold"}`, "--confirm", "--token", f.admin)
	f.requireAnswer(http.StatusNoContent, buyer, "POST /write", "turbine,farm=f2,turbine=sold power=2 1")
	f.requireAnswer(http.StatusForbidden, seller, "POST /write", formatBatch(3))
	if state := f.describeState(); strings.Contains(state, "f1,turbine=sold") {
		t.Fatalf("the state is\n%s\nexpected no series of the sold turbine in farm f1", state)
	}
}
