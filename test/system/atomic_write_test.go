package system

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestLimitsStoreNothingWithoutAcceptPartial(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{Nodes: 1, Shards: 4, Flags: []string{"--directory-limit", "5", "--series-limit", "40"}})
	node := cluster.Nodes[0]
	formatValidLines := func(value string) string {
		return strings.ReplaceAll("mast1 speed=V 1\nmast2 speed=V 1\nmast3 speed=V 1\nmast4 speed=V 1\nmast5 speed=V 1\n", "V", value)
	}
	requireWrite(t, node, "", formatFarmLines("north", 0, 4, 0)+formatValidLines("0i"), http.StatusNoContent)
	acceptsPartial := false
	requireAnswer := func(batchID, body string, expectedStatus int, expectedText string) {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, fmt.Sprintf("%s/api/v3/write_lp?precision=nanosecond&accept_partial=%t", node.URL, acceptsPartial), strings.NewReader(body))
		requireNoError(t, err)
		if batchID != "" {
			request.Header.Set("Idempotency-Key", batchID)
		}
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		defer response.Body.Close()
		if answer, _ := io.ReadAll(response.Body); response.StatusCode != expectedStatus || !strings.Contains(string(answer), expectedText) {
			t.Fatalf("batch %q got %d %s, expected %d with %q", batchID, response.StatusCode, answer, expectedStatus, expectedText)
		}
	}
	wideLine := "wide first=1i"
	for length := range 50 {
		wideLine += ",f" + strings.Repeat("x", length) + "=1i"
	}
	for batchID, rejected := range map[string]string{"series": wideLine + " 1\n", "directory": formatFarmLines("north", 4, 5, 1)} {
		body := formatValidLines("1i") + rejected
		requireAnswer("", body, http.StatusBadRequest, "nothing was stored, because accept_partial is false; line 6")
		requireAnswer(batchID, body, http.StatusBadRequest, "nothing was stored, because accept_partial is false; line 6")
		requireAnswer(batchID, body, http.StatusBadRequest, "nothing was stored")
		requireValues(t, cluster, node, "speed", 5, 0)
	}
	// The shard of a refused turbine may have no other line. It then answers Committed to a retry, which is still a refusal.
	for mast := 1; mast <= 5; mast++ {
		body := formatFarmLines("south", 10+mast, 11+mast, 1) + fmt.Sprintf("mast%d speed=1i 1\n", mast)
		for range 2 {
			requireAnswer(fmt.Sprint("omissions", mast), body, http.StatusBadRequest, "nothing was stored, because accept_partial is false; line 1")
		}
	}
	// An attempt without the parameter shows what the shards have recorded.
	refused := formatValidLines("1i") + wideLine + " 1\n"
	requireAnswer("recorded", refused, http.StatusBadRequest, "nothing was stored")
	acceptsPartial = true
	requireAnswer("recorded", refused, http.StatusBadRequest, "6 invalid lines")
	requireValues(t, cluster, node, "speed", 5, 0)
	malformed := formatValidLines("3i") + "mast1 speed=\n"
	for _, acceptsPartial = range []bool{true, false} {
		requireAnswer("malformed", malformed, http.StatusBadRequest, "partial write: 1 invalid lines")
	}
	requireValues(t, cluster, node, "speed", 5, 3)
	for range 2 {
		requireAnswer("id", formatValidLines("2i"), http.StatusNoContent, "")
	}
	requireValues(t, cluster, node, "speed", 5, 2)
}
