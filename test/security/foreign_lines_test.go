package security

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestLinesOutsideTheScopeCostACollectorNoOtherLines(t *testing.T) {
	f := startClusterWithAdmin(t, harness.Options{Shards: 2})
	token := f.createScopedToken(`{farm="f1"}`)
	var owned, foreign string
	for turbine := range 6 {
		f.requireAnswer(http.StatusNoContent, f.admin, "POST /write", fmt.Sprintf("m,farm=f1,turbine=a%d v=0 1\nm,farm=f2,turbine=b%[1]d v=0 1", turbine))
		owned += fmt.Sprintf("m,farm=f1,turbine=a%d v=1 1\n", turbine)
		foreign += fmt.Sprintf("m,farm=f1,turbine=b%d v=9 1\nm,farm=f2,turbine=b%[1]d v=9 1\nm,farm=f3,turbine=c%[1]d v=9 1\n", turbine)
	}
	before := f.describeState()
	const telegraf = "Telegraf/1.39"
	for _, path := range []string{"/write?precision=ns", "/api/v2/write?precision=ns"} {
		f.requireAnswer(http.StatusForbidden, token, "POST "+path, foreign, "User-Agent", telegraf)
		f.requireAnswer(http.StatusForbidden, token, "POST "+path, foreign+owned, "User-Agent", telegraf, "Idempotency-Key", "mixed")
		f.requireAnswer(http.StatusForbidden, token, "POST "+path+"&accept_partial=false", foreign+owned, "User-Agent", telegraf)
	}
	if after := f.describeState(); after != before {
		t.Fatalf("the state is\n%s\nexpected\n%s", after, before)
	}

	for index := range 2 * len(f.Nodes) { // The second request of each node finds its cache filled.
		status, text := f.sendRequest(f.Nodes[index/2], token, "POST /write", foreign+owned, "User-Agent", telegraf)
		if status != http.StatusBadRequest || !strings.Contains(text, "partial write: 18 invalid lines") || strings.Count(text, `"cause":"scope"`) != 18 {
			t.Fatalf("the answer is %d %s, expected a partial write without 18 lines of the cause scope", status, text)
		}
	}
	f.requireAnswer(http.StatusBadRequest, token, "POST /api/v1/write", encodeRemoteWrite(t, "f2", "f1"), "User-Agent", "Prometheus/3.0")
	state := f.describeState()
	if strings.Count(state, "v=1 ") != 6 || strings.Contains(state, "v=9") || strings.Count(state, "power=") != 1 || !strings.Contains(state, "farm=f1 power=") {
		t.Fatalf("the state is\n%s\nexpected the six lines and the one remote write series within the scope", state)
	}
}
