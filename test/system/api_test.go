package system

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// TestEdgeCasesOfThePublicAPI sends its requests in order, to changing nodes.
func TestEdgeCasesOfThePublicAPI(t *testing.T) {
	runInParallel(t)
	cluster := harness.Start(t, harness.Options{})
	const extremeLines = "edge v=1i -9223372036854775808\nedge v=2i -1\nedge v=3i 0\nedge v=4i 9223372036854775807\n"
	formatForm := func(selector, parameters string) string { return "match[]=" + url.QueryEscape(selector) + parameters }
	httpClient := &http.Client{Timeout: harness.Timeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	for index, test := range []struct {
		path, batchID, body string
		expectedStatus      int
		expectedText        string
	}{
		{"/write", "", extremeLines, 204, ""},
		{"/api/v1/readings", "", formatForm("v", "&format=line"), 200, extremeLines},
		{"/api/v1/readings", "", formatForm("v", "&precision=s"), 200, `[-9223372037,-1,0,9223372036]`},
		{"/api/v1/readings", "", formatForm("v", "&start=-0.000000001&end=0"), 200, `"values":[2]`},
		{"/api/v1/readings", "", formatForm("v", "&start=0001-01-01T00:00:00Z&end=9999-12-31T23:59:59Z"), 200, `"values":[1,2,3,4]`},
		{"/api/v1/readings", "", formatForm("v", "&end=9223372036.854775807"), 200, `"values":[1,2,3]`},
		{"/api/v1/readings", "", formatForm("v", "&start=0&end=0"), 200, `{"series":[]}`},
		{"/api/v1/readings", "", formatForm("v", "&start=0.0000000001"), 400, "nine decimals"},
		{"/api/v1/readings", "", formatForm(`v{turbine=~"t1|"}`, ""), 200, `"values":[1,2,3,4]`},
		{"/api/v1/latest", "", formatForm("v", ""), 200, `"values":[3]`},
		{"/api/v1/aggregate", "", formatForm("v", "&functions=count"), 200, `"timestamps":[0],"count":[4]`},
		{"/api/v1/aggregate", "", formatForm("v", "&functions=count&start=-0.5&group_by="), 200, `"labels":{},"timestamps":[-500000000],"count":[3]`},
		{"/api/v1/aggregate", "", formatForm("v", "&functions=sum&step=1d"), 200, `-86400000000000,0,9223286400000000000],"sum":[1,2,3,4]`},

		{"/write", "", "number n=1_0 1", 400, `"line":1`},
		{"/write", "", "number n=0x1p4 2", 400, `"line":1`},
		{"/write", "", "number n=1e309 3", 400, `"line":1`},
		{"/write?precision=s", "", "number n=1 9223372037", 400, `"line":1`},
		{"/write", "", "number n=\"unterminated 4\nnumber n=-0.0 5", 400, `"line":1`},
		{"//write", "", "number n=18446744073709551615u 6", 204, ""},
		{"/api/v1/readings", "", formatForm("n", ""), 200, `"timestamps":[5,6],"values":[-0,18446744073709551615]`},

		{"/write", strings.Repeat("k", 129), "keyed k=1 1", 400, "128"},
		{"/write", "no timestamp", "keyed k=1", 400, "needs a timestamp"},
		{"/write", strings.Repeat("k", 128), "keyed k=1 1", 204, ""},
		{"/write", "", "keyed k=2 1", 204, ""},
		{"/api/v2/write?bucket=default&precision=ns", strings.Repeat("k", 128), "keyed k=1 1", 204, ""},
		{"/write?precision=s", strings.Repeat("k", 128), "keyed k=1 1", 422, "different content"},
		{"/api/v1/readings", "", formatForm("k", ""), 200, `"timestamps":[1],"values":[2]`},
	} {
		request, err := http.NewRequest(http.MethodPost, cluster.Nodes[index%len(cluster.Nodes)].URL+test.path, strings.NewReader(test.body))
		requireNoError(t, err)
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		if test.batchID != "" {
			request.Header.Set("Idempotency-Key", test.batchID)
		}
		response, err := httpClient.Do(request)
		requireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if response.StatusCode != test.expectedStatus || !strings.Contains(string(body), test.expectedText) {
			t.Errorf("POST %s with %q: status %d and %s, expected %d and %s", test.path, test.body, response.StatusCode, body, test.expectedStatus, test.expectedText)
		}
	}
}
