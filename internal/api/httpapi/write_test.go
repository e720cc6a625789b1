package httpapi

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/ingest"
	"github.com/juniper-grid/sensorlog/internal/ingest/ingesttest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/sys/memory"
)

func newWriteMux(engine *ingesttest.Engine) *http.ServeMux {
	routes := &routeTable{}
	mux := http.NewServeMux()
	registerWriteRoutes(routes, ingest.NewWriter(ingest.Config{ShardCount: 1, Engine: engine, Memory: memory.NewBudget(7 << 20)}))
	for _, route := range routes.routes {
		mux.Handle(route.pattern, route.handler)
	}
	return mux
}

// serveWrite sends one request. header is empty or has the form "Name: value".
func serveWrite(mux *http.ServeMux, methodAndTarget, header, body string) *httptest.ResponseRecorder {
	method, target, _ := strings.Cut(methodAndTarget, " ")
	request := httptest.NewRequest(method, target, strings.NewReader(body))
	request.Header.Set("Content-Length", strconv.Itoa(len(body)))
	response := httptest.NewRecorder()
	if name, value, found := strings.Cut(header, ": "); found {
		request.Header.Set(name, value)
	}
	mux.ServeHTTP(response, request)
	return response
}

func TestWriteEndpoints(t *testing.T) {
	engine := &ingesttest.Engine{}
	mux := newWriteMux(engine)
	const form = "Content-Type: application/x-www-form-urlencoded"
	for _, test := range []struct {
		request, header, body string
		expectedStatus        int
		expectedText          string
	}{
		{"POST /write?db=a&precision=u", form, "m v=1 1", 204, ""},
		{"POST /api/v2/write?org=o&bucket=b&precision=ms", "Idempotency-Key: k", "m v=2 1", 204, ""},
		{"POST /api/v3/write_lp?db=default", "", "m v=3 1", 204, ""},
		{"POST /write?db=a&rp=raw", "", "m v=5 5", 204, ""},
		{"POST /write?db=a&rp=hourly", "", "m v=6 5", 204, ""},
		{"POST /write?db=a&rp=autogen", "", "m v=7 5", 204, ""},
		{"POST /write?rp=raw", "", "m v=8 5", 204, ""},
		{"POST /write", "", `m s="C:\new\table\\\"" 6`, 204, ""},
		{"POST /write", "", "", 204, ""},
		{"POST /write", "", "m v=4 4\nm v=", 400, `"invalid_lines":[{"line":2,"cause":"value"`},
		{"GET /api/v1/rejected_lines", "", "", 200, `"text":"m v="`},
		{"POST /api/v3/write_lp?accept_partial=false", "", "m v=9 9\nm v=", 400, `"data":{"original_line":"m v=","line_number":2,`},
		{"POST /api/v3/write_lp?accept_partial=false", "Idempotency-Key: fixed", "m v=9 9\nm v=9", 400, "nothing was stored"},
		{"POST /api/v3/write_lp?accept_partial=false&no_sync=true", "Idempotency-Key: fixed", "m v=3 1", 204, ""},
		{"POST /api/v3/write_lp?accept_partial=true", "", "m v=3 1\nm v=", 400, `"data":[{"original_line":"m v=","line_number":2,`},
		{"POST /api/v3/write_lp?accept_partial=no", "", "m v=9 9", 400, "accept_partial is"},
		{"POST /api/v2/write?bucket=a/autogen", "", "m v=7 5", 204, ""},
		{"POST /write?db=a&bucket=b", "", "m v=9 9", 400, "expected one of them"},
		{"GET /ping?verbose=true", "", "", 200, `{"version":"2.7.0"}`},
		{"POST /write?precision=days", "", "m v=9 9", 400, "precision"},
		{"POST /write?db=%zz", "", "m v=9 9", 400, "query string"},
		{"POST /write", "Idempotency-Key: ", "m v=9 9", 400, "Idempotency-Key"},
		{"POST /write", "Idempotency-Key: " + strings.Repeat("k", 129), "m v=9 9", 400, "129 bytes"},
		{"POST /write", "Idempotency-Key: k", "m v=9 9", 422, "different content"},
		{"POST /write", "Content-Encoding: GZIP", "m v=9 9", 400, "not valid gzip"},
		{"POST /write", "Content-Encoding: br", "m v=9 9", 415, "br"},
		{"POST /write", "", strings.Repeat("m v=9 9\n", 1<<17), 413, "smaller batches"},
		{"POST /api/v1/write", "Content-Type: application/x-protobuf", "\x00", 204, ""},
		{"POST /api/v1/write", "Content-Type: application/x-protobuf;proto=io.prometheus.write.v2.Request", "\x00", 415, "1.0"},
		{"HEAD /ping", "", "", 204, ""},
		{"GET /health", "", "", 200, `"status":"pass"`},
	} {
		response := serveWrite(mux, test.request, test.header, test.body)
		if response.Code != test.expectedStatus || !strings.Contains(response.Body.String(), test.expectedText) {
			t.Errorf("%s (%.40s) = %d %s, expected %d with %s", test.request, test.header, response.Code, response.Body, test.expectedStatus, test.expectedText)
		}
	}
	expected := map[ingesttest.Reading]string{
		{Series: "v{_bucket=a,_measurement=m}", Timestamp: 1e3}: "1",
		{Series: "v{_bucket=b,_measurement=m}", Timestamp: 1e6}: "2",
		{Series: "v{_measurement=m}", Timestamp: 1e9}:           "3",
		{Series: "v{_measurement=m}", Timestamp: 4}:             "4",

		{Series: "v{_bucket=a/raw,_measurement=m}", Timestamp: 5}:       "5",
		{Series: "v{_bucket=a/hourly,_measurement=m}", Timestamp: 5}:    "6",
		{Series: "v{_bucket=a,_measurement=m}", Timestamp: 5}:           "7",
		{Series: "v{_bucket=default/raw,_measurement=m}", Timestamp: 5}: "8",
		{Series: "s{_measurement=m}", Timestamp: 6}:                     strconv.Quote(`C:\new\table\"`),
	}
	if actual := engine.Readings(); !maps.Equal(actual, expected) {
		t.Errorf("readings = %v, expected %v", actual, expected)
	}
}

func TestTemporaryWriteFailureOutranksInvalidLines(t *testing.T) {
	for outcome, expected := range map[replica.Outcome]string{replica.Rejected: "rejected", replica.Unknown: "unknown"} {
		mux := newWriteMux(&ingesttest.Engine{Intercept: func(part *replica.Part, _ bool, _ func()) { part.Outcome = outcome }})
		response := serveWrite(mux, "POST /write", "", "m v=1 1\ninvalid")
		var body writeErrorBody
		err := json.Unmarshal(response.Body.Bytes(), &body)
		if err != nil || response.Code != http.StatusServiceUnavailable || body.Outcome != expected || response.Header().Get("Retry-After") != "" {
			t.Errorf("response = %d %s, expected 503 with outcome %s", response.Code, response.Body, expected)
		}
	}
}
