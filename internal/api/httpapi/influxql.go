package httpapi

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/api/influxapi"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
)

// defaultChunkRowCount is that of InfluxDB.
const defaultChunkRowCount = 10_000

var (
	createDatabasePattern = regexp.MustCompile(`(?i)^\s*CREATE\s+DATABASE\s+("([^"\\]|\\.)+"|\w+)\s*;?\s*$`)
	influxEpochs          = map[string]time.Duration{
		"": 0, "rfc3339": 0, "n": time.Nanosecond, "ns": time.Nanosecond, "u": time.Microsecond, "us": time.Microsecond, "µ": time.Microsecond,
		"ms": time.Millisecond, "s": time.Second, "m": time.Minute, "h": time.Hour,
	}
)

func registerInfluxQLRoutes(routes *routeTable, service *query.Service, retention influxapi.Retention, checkAccess func(*http.Request, route) *accessRefusal) {
	engine := influxapi.NewEngine(service, retention)
	read := admitQuery(service, func(response http.ResponseWriter, request *http.Request, ticket *query.Ticket) {
		parameters := newReadParameters(request)
		call, answerFormat := parseInfluxQLParameters(parameters, request.Header.Get("Accept"))
		if parameters.err != nil {
			writeQueryError(response, parameters.err)
			return
		}
		contentType := "application/json"
		if answerFormat.IsCSV {
			contentType = "text/csv"
		}
		serveAnswer(response, request, service, contentType, func(sink format.Sink, _ *gzipstream.Encoder) error {
			writer := influxapi.NewWriter(sink, answerFormat)
			defer writer.Release()
			return engine.Execute(request.Context(), ticket, call, writer)
		})
	})
	handler := func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("X-Influxdb-Version", influxVersion) // Without it, clients blame a proxy for any 5xx.
		if err := parseInfluxQLForm(response, request); err != nil {
			writeQueryError(response, fmt.Errorf("%w: %w", query.ErrInvalid, err))
			return
		}
		// Collectors send this at start-up, with a write token. It has no effect, so it does not wait for admission either.
		if createDatabasePattern.MatchString(request.Form.Get("q")) {
			writeJSON(response, http.StatusOK, map[string]any{"results": []any{map[string]int{"statement_id": 0}}})
			return
		}
		if refusal := checkAccess(request, route{pattern: request.Pattern, role: roleRead}); refusal != nil {
			sendRefusal(response, request, refusal)
			return
		}
		read(response, request)
	}
	routes.add("GET /query", roleRead|roleWrite, handler)
	routes.add("POST /query", roleRead|roleWrite, handler)
}

// parseInfluxQLForm also takes q from an uploaded file, as in curl -F q=@queries.txt.
func parseInfluxQLForm(response http.ResponseWriter, request *http.Request) error {
	request.Body = http.MaxBytesReader(response, request.Body, maxMultipartBytes)
	if err := request.ParseForm(); err != nil {
		return err
	}
	if err := parseMultipartBody(response, request); err != nil || request.MultipartForm == nil || request.MultipartForm.File["q"] == nil {
		return err
	}
	file, _, err := request.FormFile("q")
	if err != nil {
		return err
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	request.Form.Add("q", string(text))
	request.PostForm.Add("q", string(text)) // Requests with equal forms share their answer.
	return err
}

func parseInfluxQLParameters(parameters *readParameters, accepted string) (influxapi.Request, influxapi.Format) {
	call := influxapi.Request{
		Text: parameters.get("q"), Parameters: parameters.get("params"), Database: parameters.get("db"), RetentionPolicy: parameters.get("rp"),
		Timeout: parameters.parseDuration("timeout"),
	}
	if strings.TrimSpace(call.Text) == "" {
		parameters.fail(`missing required parameter "q"`)
	}
	if parameters.get("async") == "true" {
		parameters.fail("the parameter async is not supported; omit it")
	}
	answerFormat := influxapi.Format{
		IsCSV:    strings.HasPrefix(accepted, "application/csv") || strings.HasPrefix(accepted, "text/csv"),
		Epoch:    parseChoice(parameters, "epoch", influxEpochs, "ns, u, ms, s, m or h"),
		IsPretty: parameters.get("pretty") == "true",
	}
	if parameters.get("chunked") == "true" {
		answerFormat.ChunkRowCount = cmp.Or((&prometheusParameters{parameters}).parseCount("chunk_size"), defaultChunkRowCount)
	}
	return call, answerFormat
}
