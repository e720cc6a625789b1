package bench

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
)

type storedKey struct {
	source, field string // source is the escaped measurement and tags.
	timestamp     int64
}

// mockStore is a map behind the write and read endpoints that the check uses.
type mockStore struct {
	mutex    sync.Mutex
	turbines map[string]map[storedKey]string // Values are line protocol text.
	batchIDs map[string]bool
	doubled  storedKey // This reading is returned twice.
	queries  []*http.Request
}

func newMockStore() *mockStore {
	return &mockStore{turbines: map[string]map[storedKey]string{}, batchIDs: map[string]bool{}}
}

// serve starts a server. intercept, if not nil, handles writes, and calls apply to store the batch.
func (s *mockStore) serve(t *testing.T, intercept func(writer http.ResponseWriter, apply func())) string {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /write", func(writer http.ResponseWriter, request *http.Request) {
		var body io.Reader = request.Body
		if request.Header.Get("Content-Encoding") == "gzip" {
			body, _ = gzip.NewReader(body)
		}
		text, err := io.ReadAll(body)
		if err != nil {
			return
		}
		apply := func() { s.applyBatch(request.Header.Get("Idempotency-Key"), string(text)) }
		if intercept != nil {
			intercept(writer, apply)
			return
		}
		apply()
		writer.WriteHeader(http.StatusNoContent)
	})
	mux.HandleFunc("GET /api/v1/", s.handleRead)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL
}

var (
	turbinePattern = regexp.MustCompile(`turbine="?(t\d+)`)
	farmPattern    = regexp.MustCompile(`farm=(f\d+)`)
)

func (s *mockStore) applyBatch(batchID, text string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if batchID != "" && s.batchIDs[batchID] {
		return
	}
	s.batchIDs[batchID] = true
	for line := range strings.Lines(text) {
		source, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		separator := strings.LastIndexByte(rest, ' ')
		timestamp, _ := strconv.ParseInt(rest[separator+1:], 10, 64)
		turbine := source[strings.LastIndexByte(source, '=')+1:]
		if s.turbines[turbine] == nil {
			s.turbines[turbine] = map[storedKey]string{}
		}
		fields, quality, hasQuality := strings.Cut(rest[:separator], ",Quality=")
		if hasQuality {
			s.turbines[turbine][storedKey{source, "Quality", timestamp}] = quality
		}
		for field := range strings.SplitSeq(fields, ",") {
			name, value, _ := strings.Cut(field, "=")
			s.turbines[turbine][storedKey{source, name, timestamp}] = value
		}
	}
}

func parseTime(text string) int64 {
	nanoseconds, _ := strconv.ParseInt(strings.Replace(text, ".", "", 1), 10, 64)
	return nanoseconds
}

func parseNumber(text string) float64 {
	if value, err := lineprotocol.NewValueFromBytes(lineprotocol.Bool, []byte(text)); err == nil && value.BoolV() {
		return 1
	}
	number, _ := strconv.ParseFloat(strings.TrimSuffix(text, "i"), 64)
	return number
}

func (s *mockStore) handleRead(writer http.ResponseWriter, request *http.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queries = append(s.queries, request)
	var readings map[storedKey]string
	if match := turbinePattern.FindStringSubmatch(request.FormValue("match[]")); match != nil {
		readings = s.turbines[match[1]]
	}
	period := timeRange{parseTime(request.FormValue("start")), parseTime(request.FormValue("end"))}
	asLines := request.FormValue("format") == "line"
	totals := map[storedKey]*seriesTotals{}
	var series []*seriesTotals
	for key, value := range readings {
		copyCount := 1
		if key == s.doubled {
			copyCount = 2
		}
		for ; copyCount > 0 && period.contains(key.timestamp); copyCount-- {
			if asLines {
				fmt.Fprintf(writer, "%s %s=%s %d\n", key.source, key.field, value, key.timestamp)
				continue
			}
			seriesKey := storedKey{source: key.source, field: key.field}
			if totals[seriesKey] == nil {
				labels := map[string]string{"__name__": key.field, "farm": farmPattern.FindStringSubmatch(key.source)[1]}
				totals[seriesKey] = &seriesTotals{Labels: labels, Count: []int64{0}, Sum: []float64{0}}
				series = append(series, totals[seriesKey])
			}
			totals[seriesKey].Count[0]++
			totals[seriesKey].Sum[0] += parseNumber(value)
		}
	}
	if !asLines {
		_ = json.NewEncoder(writer).Encode(map[string]any{"series": series})
	}
}
