package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"github.com/juniper-grid/sensorlog/internal/cluster/topology"
	"github.com/juniper-grid/sensorlog/internal/query/gzipstream"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/replication/replica"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestPrometheusAnswers(t *testing.T) {
	cluster, baseURL := startReadServer(t)
	cluster.Write(querytest.MakeKey("turbine", "t1", "site id", `"7"`), 1500e6+1, row.NamedField{Name: "power", Value: row.FloatValue(-0.25)})
	cluster.Write(querytest.MakeKey("turbine", "t2"), 600e9, row.NamedField{Name: "speed", Value: row.FloatValue(math.Inf(1))})
	const power = `{"__name__":"power","site id":"\"7\"","turbine":"t1"}`
	for call, expected := range map[string]string{
		"query?query=1+1&time=4":                                       `{"resultType":"scalar","result":[4,"2"]}`,
		`query?query="text"&time=4`:                                    `{"resultType":"string","result":[4,"text"]}`,
		"query?query=power&time=1.5":                                   `{"resultType":"vector","result":[{"metric":` + power + `,"value":[1.5,"-0.25"]}]}`,
		"query?query=power&time=400":                                   `{"resultType":"vector","result":[]}`,
		"query?query=sum(power)&time=4e2&lookback_delta=10m":           `{"resultType":"vector","result":[{"metric":{},"value":[400,"-0.25"]}]}`,
		"query?query=power[1h]&time=1970-01-01T00:01:00Z":              `{"resultType":"matrix","result":[{"metric":` + power + `,"values":[[1.5,"-0.25"]]}]}`,
		"query_range?query=max(speed)&start=599&end=601&step=0.5":      `{"resultType":"matrix","result":[{"metric":{},"values":[[600,"+Inf"],[600.5,"+Inf"],[601,"+Inf"]]}]}`,
		`series?match[]={__name__!=""}&start=1.5&end=1.5`:              `[` + power + `]`,
		`labels?match[]={__name__!=""}`:                                `["__name__","site id","turbine"]`,
		"label/U__site_20_id/values?":                                  `["\"7\""]`,
		"label/turbine/values?match[]=speed&limit=0":                   `["t2"]`,
		"label/turbine/values?limit=1":                                 `["t1"],"warnings":["results truncated due to limit"]`,
		"label/absent/values?":                                         `[]`,
		"alerts?":                                                      `{"alerts":[]}`,
		"query?query=power&time=2&timeout=25h&lookback_delta=0&stats=": `{"resultType":"vector","result":[{"metric":` + power + `,"value":[2,"-0.25"]}]}`,
		"label/turbine/values?start=-292273086-05-16T16:47:06Z&end=292277025-08-18T07:12:54.999999999Z": `["t1","t2"]`,
		"label/turbine/values?start=700&end=1":                                                          `[]`,
		"metadata?":                                                                                     `{}`,
		"rules?":                                                                                        `{"groups":[]}`,
		"query_exemplars?start=1700000000000":                                                           `[]`,
	} {
		expected = `{"status":"success","data":` + expected + `}`
		if status, body, err := postRead(t, baseURL, call); status != http.StatusOK || body != expected || err != nil {
			t.Errorf("%s: %d %s (%v), expected %s", call, status, body, err, expected)
		}
	}
}

func TestPrometheusMultipartForm(t *testing.T) {
	_, baseURL := startReadServer(t)
	const form = "--b\r\nContent-Disposition: form-data; name=\"query\"\r\n\r\n6*7\r\n--b--\r\n"
	response, err := http.Post(baseURL+"query?time=4", "multipart/form-data; boundary=b", strings.NewReader(form))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || !strings.Contains(string(body), `[4,"42"]`) {
		t.Errorf("answer = %s (%v), expected 42 at time 4", body, err)
	}
}

func TestPrometheusErrors(t *testing.T) {
	cluster, baseURL := startReadServer(t)
	cluster.Write(querytest.MakeKey("turbine", "t1"), 0, row.NamedField{Name: "power", Value: row.IntValue(1)}, row.NamedField{Name: "speed", Value: row.IntValue(1)})
	requireError := func(call, expected string) {
		status, body, _ := postRead(t, baseURL, call)
		var answer struct{ ErrorType string }
		if err := json.Unmarshal([]byte(body), &answer); err != nil || fmt.Sprint(status, " ", answer.ErrorType) != expected {
			t.Errorf("%s: %d %s, expected %s", call, status, body, expected)
		}
	}
	for _, call := range []string{
		"query?query=sum(", "query?query=1&time=NaN", "query?query=1&time=1700000000000", "query?query=1&limit=-1", "query?query=1&timeout=0",
		"query?query=1&stats=all", "query?query=1&cost=true", "query_range?query=1&start=0&end=1&step=1&max_samples_read=5",
		"query_range?query=1&start=0&end=1", "query_range?query=1&start=0&end=1&step=0", "query_range?query=1&start=2&end=1&step=1",
		"query_range?query=1&start=0&end=11001&step=1", "query_range?query=power[1m]&start=0&end=1&step=1", "series?", "labels?match[]={",
	} {
		requireError(call, "400 bad_data")
	}
	requireError(`query?query=abs({turbine="t1"})&time=1`, "422 execution")
	requireError(`query?query={turbine="t1"}&time=1&max_series=1`, "422 execution")
	cluster.SetRefusal(func(topology.NodeID, topology.ShardID) error { return replica.ErrRecovering })
	requireError("query?query=power&timeout=0.05", "503 timeout")
	requireError("query?query=rate(power[1m:] @ 0)&timeout=50ms", "503 timeout")
	requireError("query?query=power&timeout=1h&max_query_duration=50ms", "503 timeout")
	requireError("query?query=power", "503 unavailable")
}

func TestPrometheusSeriesAreStreamedUpToTheLimit(t *testing.T) {
	cluster, baseURL := startReadServer(t)
	for turbine := range 20_000 {
		cluster.Write(querytest.MakeKey("turbine", fmt.Sprint("t", turbine)), 0, row.NamedField{Name: "power", Value: row.IntValue(1)})
	}
	for limit, expectedWarnings := range map[int]int{15_000: 1, 20_000: 0} {
		_, body, _ := postRead(t, baseURL, fmt.Sprint(`series?match[]={__name__!=""}&limit=`, limit))
		var answer struct{ Data, Warnings []any }
		if err := json.Unmarshal([]byte(body), &answer); err != nil || len(answer.Data) != limit || len(answer.Warnings) != expectedWarnings {
			t.Errorf("limit %d: %d series, warnings %v, error %v", limit, len(answer.Data), answer.Warnings, err)
		}
	}
}

func TestPrometheusPointsMatchStrconv(t *testing.T) {
	random, writer := rand.New(rand.NewPCG(1, 0)), newPrometheusWriter(nil)
	defer writer.release()
	for range 200_000 {
		millisecond := random.Int64N(2e12)>>random.IntN(40) - 1000
		number := math.Copysign(float64(random.Int64()>>random.IntN(64))/math.Pow10(random.IntN(6)), random.NormFloat64())
		expected := fmt.Sprintf(`[%s,"%s"]`, strconv.FormatFloat(float64(millisecond)/1000, 'f', -1, 64), strconv.FormatFloat(number, 'f', -1, 64))
		writer.Reset(nil)
		writer.writePoints([]promql.FPoint{{T: millisecond, F: number}})
		if string(writer.Buffer()) != expected {
			t.Fatalf("point = %s, expected %s", writer.Buffer(), expected)
		}
	}
}

// TestSourceVectorEqualsEngine relies on a limit making the engine evaluate a bare selector.
func TestSourceVectorEqualsEngine(t *testing.T) {
	cluster, baseURL := startReadServer(t)
	random := rand.New(rand.NewPCG(2, 0))
	values := []row.Value{
		row.FloatValue(1.25), row.FloatValue(math.Pi), row.FloatValue(math.NaN()), row.IntValue(-3), row.BoolValue(true),
		row.StringValue([]byte("text")), row.FloatValue(math.Float64frombits(0x7ff0000000000002)),
		row.IntValue(1<<53 + 1), row.IntValue(-1 << 53), row.UintValue(math.MaxUint64), row.FloatValue(math.Inf(-1)), row.FloatValue(math.Copysign(0, -1)),
		row.FloatValue(1e-7), row.FloatValue(0.000001), row.FloatValue(1e21), row.FloatValue(float64(float32(0.1))), row.FloatValue(123456789012.5),
	}
	for field := range 300 { // More than one block.
		cluster.Write(querytest.MakeKey("turbine", "t1"), 50e9, row.NamedField{Name: fmt.Sprint("g", field), Value: values[field%len(values)]})
	}
	for range 600 {
		key := querytest.MakeKey("turbine", fmt.Sprint("t", random.IntN(9)), "Site", `"é"`)
		field := row.NamedField{Name: fmt.Sprint("f\\", random.IntN(6)), Value: values[random.IntN(len(values))]}
		cluster.Write(key, random.Int64N(100)*1e9+random.Int64N(3)*999_999-1, field)
	}
	nonemptyCount := 0
	for range 200 {
		call := fmt.Sprintf("query?query=%s%s&time=%d&lookback_delta=%d",
			[]string{`{Site!=""}`, `{turbine="t1"}`, `{__name__=~"f.[12]"}`}[random.IntN(3)],
			[]string{"", " offset 7s", " offset -1ms", " @ 50"}[random.IntN(4)], random.IntN(120), 1+random.IntN(30))
		_, expected, _ := postRead(t, baseURL, call+"&limit=1000")
		if status, actual, err := postRead(t, baseURL, call); status != http.StatusOK || actual != expected || err != nil {
			t.Fatalf("%s: %d %s (%v), expected %s", call, status, actual, err, expected)
		}
		if strings.Contains(expected, "metric") {
			nonemptyCount++
		}
	}
	if nonemptyCount < 100 {
		t.Errorf("%d answers have a series, expected at least 100", nonemptyCount)
	}
}

func TestAbortedAnswerIsLogged(t *testing.T) {
	var logged strings.Builder
	ctx := context.WithValue(t.Context(), http.ServerContextKey, &http.Server{ErrorLog: log.New(&logged, "", 0)})
	cluster, _ := startReadServer(t)
	defer func() {
		if recovered, _ := recover().(error); !errors.Is(recovered, http.ErrAbortHandler) || !strings.Contains(logged.String(), "shard 7") {
			t.Errorf("panic = %v, log = %q; expected an abort and its cause", recovered, logged.String())
		}
	}()
	serveAnswer(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil), cluster.Services[0], "text/plain",
		func(sink func([]byte, bool) error, _ *gzipstream.Encoder) error {
			return errors.Join(sink([]byte("x"), false), errors.New("shard 7 failed"))
		})
}
