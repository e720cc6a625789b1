package system

import (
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
	requireAnswer := func(batchID, body string, expectedStatus int, expectedText string) {
		t.Helper()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, node.URL+"/api/v3/write_lp?accept_partial=false&precision=nanosecond", strings.NewReader(body))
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
	for _, batchID := range []string{"", "id"} {
		for _, rejected := range []string{wideLine + " 1\n", formatFarmLines("north", 4, 5, 1)} {
			requireAnswer(batchID, formatValidLines("1i")+rejected, http.StatusBadRequest, "nothing was stored, because accept_partial is false; line 6")
			requireValues(t, cluster, node, "speed", 5, 0)
		}
	}
	for range 2 {
		requireAnswer("id", formatValidLines("2i"), http.StatusNoContent, "")
	}
	requireValues(t, cluster, node, "speed", 5, 2)
}
