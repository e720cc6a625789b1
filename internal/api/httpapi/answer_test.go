package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/spool"
)

func TestLongAnswerOverHTTP10DeclaresItsLength(t *testing.T) {
	cluster, baseURL := startReadServer(t)
	for timestamp := range int64(100_000) {
		cluster.Write(querytest.MakeKey("turbine", "t1"), timestamp*1e6, row.NamedField{Name: "power", Value: row.IntValue(timestamp)})
	}
	parsed, err := url.Parse(baseURL)
	if err != nil {
		t.Fatal(err)
	}
	for _, call := range []string{"readings?match[]=power&format=csv", "readings?match[]=power", "query?query=power[1h]&time=200"} {
		_, expected, _ := postRead(t, baseURL, call)
		connection, err := net.Dial("tcp", parsed.Host)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { connection.Close() })
		fmt.Fprintf(connection, "GET /api/v1/%s HTTP/1.0\r\n\r\n", call)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err != nil {
			t.Fatal(err)
		}
		actual, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err != nil || len(expected) < 1<<20 || response.ContentLength != int64(len(expected)) || string(actual) != expected {
			t.Errorf("%s: Content-Length %d with %d bytes and error %v, expected the %d bytes of HTTP/1.1", call, response.ContentLength, len(actual), err, len(expected))
		}
	}
}

func TestSpoolLimitGivesErrorStatus(t *testing.T) {
	spool.TotalBytes.Add(spool.MaxTotalBytes)
	defer spool.TotalBytes.Add(-spool.MaxTotalBytes)
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.ProtoMinor = 0
	answer := answerStream{response: httptest.NewRecorder(), request: request}
	defer answer.spool.Close()
	if err := answer.writePiece([]byte("x"), query.PieceFlags{}); err == nil || answer.hasStarted {
		t.Errorf("error %v with hasStarted = %v, expected a refusal before the status", err, answer.hasStarted)
	}
}

// TestNativeRoutesRefuseWhatTheyIgnore covers every route, so that a new one must use addNative or be listed here.
func TestNativeRoutesRefuseWhatTheyIgnore(t *testing.T) {
	foreignPaths := []string{
		"write", "query", "series", "label", "status/buildinfo", "metadata", "rules", "alerts", "rejected_lines",
	}
	checkedCount := 0
routes:
	for _, route := range (&Server{node: startSingleNode(t)}).buildRoutes().routes {
		method, path, isAPI := strings.Cut(route.pattern, " /api/v1/")
		for _, prefix := range foreignPaths {
			if !isAPI || strings.HasPrefix(path, prefix) || path == "read" { // As a prefix, it would exempt "readings".
				continue routes
			}
		}
		checkedCount++
		for expected, request := range map[string]*http.Request{
			"is unknown":  httptest.NewRequest(method, "/?misspelled=1", nil),
			"with a body": httptest.NewRequest(method, "/", strings.NewReader(`{"start": 1}`)),
		} {
			response := httptest.NewRecorder()
			route.handler(response, request)
			if response.Code != http.StatusBadRequest || !strings.Contains(response.Body.String(), expected) {
				t.Errorf("%s = %d %s, expected 400 with %q; register it with addNative", route.pattern, response.Code, response.Body, expected)
			}
		}
	}
	if checkedCount < 20 {
		t.Errorf("checked %d routes, expected at least 20", checkedCount)
	}
}

func TestJSONAnswersShareTheSpoolLimit(t *testing.T) {
	cluster, baseURL := startReadServer(t)
	for timestamp := range int64(40) {
		cluster.Write(querytest.MakeKey("turbine", "t1"), timestamp, row.NamedField{Name: "log", Value: row.StringValue(fmt.Appendf(nil, "%060000d", timestamp))})
	}
	spool.TotalBytes.Add(spool.MaxTotalBytes)
	defer spool.TotalBytes.Add(-spool.MaxTotalBytes)
	if _, body, _ := postRead(t, baseURL, "readings?match[]=log"); !strings.Contains(body, "exceed their limit") {
		t.Errorf("the answer is %.200q, expected a refusal that names the limit", body)
	}
}
