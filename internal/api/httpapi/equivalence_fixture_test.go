package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/value"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
	"github.com/juniper-grid/sensorlog/internal/storage/store"
	"github.com/juniper-grid/sensorlog/internal/storage/store/keep"
)

// The history of the equivalence tests, in Unix seconds.
const (
	daySeconds   = 86400
	historyStart = 1711670400 // 2024-03-29T00:00:00Z
	historyFloor = historyStart + 2*daySeconds
	historyEnd   = historyStart + 4*daySeconds
)

// cachedRetention is the retention in a node's cluster map, which may be outdated.
type cachedRetention struct {
	unlimitedRetention
	floors  store.Floors
	hasKeep bool
}

func (r cachedRetention) HasKeptSeries() bool                            { return r.hasKeep }
func (r cachedRetention) LoadSettings() (store.Floors, store.Directions) { return r.floors, "" }

var (
	noFloors      = store.Floors(segment.NoFloors)
	historyFloors = store.Floors{Readings: historyFloor * 1e9, Rollups: noFloors.Rollups}
)

// apiNode serves the read APIs of one node.
type apiNode struct {
	t   *testing.T
	ctx context.Context
	mux *http.ServeMux
}

func newAPINode(t *testing.T, cluster *querytest.Cluster, retention cachedRetention) apiNode {
	var table routeTable
	service := cluster.Services[0]
	registerReadRoutes(&table, service, nil, func() int64 { return retention.floors.Readings })
	registerPrometheusRoutes(&table, service, retention)
	registerInfluxQLRoutes(&table, service, retention, func(*http.Request, route) *accessRefusal { return nil })
	node := apiNode{t: t, ctx: t.Context(), mux: http.NewServeMux()}
	for _, registered := range table.routes {
		node.mux.Handle(registered.pattern, registered.handler)
	}
	return node
}

// fetchAnswer sends "path?parameters", whose parameters are not escaped. It returns the body of a refusal, or decodes the answer.
func (n apiNode) fetchAnswer(call string, answer any) (refusal string) {
	n.t.Helper()
	path, parameters, _ := strings.Cut(call, "?")
	form := url.Values{}
	for parameter := range strings.SplitSeq(parameters, "&") {
		name, text, _ := strings.Cut(parameter, "=")
		form.Add(name, text)
	}
	response := httptest.NewRecorder()
	n.mux.ServeHTTP(response, httptest.NewRequestWithContext(n.ctx, http.MethodGet, path+"?"+form.Encode(), nil))
	body := response.Body.String()
	// A warning declares that the answer is that to another question.
	if response.Code == http.StatusBadRequest || response.Code < 500 && (strings.Contains(body, `"error":`) || strings.Contains(body, `"warning`)) {
		return body
	}
	if err := json.Unmarshal([]byte(body), answer); response.Code != http.StatusOK || err != nil {
		n.t.Fatalf("%s = %d %.300s, expected an answer or a refusal (error: %v)", call, response.Code, body, err)
	}
	return ""
}

// figures is an answer in a form that every API can give: a number for each turbine, inverter, state and bin.
type figures map[string]float64

func formatFigureKey(labels map[string]string) string {
	return strings.TrimSpace(strings.Join([]string{labels["farm"], labels["turbine"], labels["inverter"] + labels["_state"]}, " "))
}

// A questionForm asks a question for the range [start, end) through one API.
type questionForm struct {
	text string
	// readsRetainedOnly marks a plain read, which is documented to leave out the expired part of its range.
	readsRetainedOnly bool
	ask               func(node apiNode, start, end int64) (answer figures, refusal string)
}

// newNativeForm sums the given column over time. Without one, it counts readings.
func newNativeForm(call, column string) questionForm {
	return questionForm{text: call, readsRetainedOnly: column == "", ask: func(node apiNode, start, end int64) (figures, string) {
		var answer struct{ Series []map[string]json.RawMessage }
		refusal, result := node.fetchAnswer(fmt.Sprintf("/api/v1/%s&start=%d&end=%d", call, start, end), &answer), figures{}
		for _, series := range answer.Series {
			var labels map[string]string
			var numbers, bins []float64
			for name, target := range map[string]any{"labels": &labels, "bins": &bins, column: &numbers, "values": &numbers} {
				if series[name] != nil && json.Unmarshal(series[name], target) != nil {
					node.t.Fatalf("%s has the %s %.100s, expected numbers or labels", call, name, series[name])
				}
			}
			for index, number := range numbers {
				key := formatFigureKey(labels)
				if bins != nil {
					key += fmt.Sprint(" bin ", bins[index])
				}
				if column == "" {
					number = 1
				}
				result[key] += number
			}
		}
		return result, refusal
	}}
}

// newInfluxQLForm takes a statement with the placeholder $range, and one row for each series.
func newInfluxQLForm(statement string) questionForm {
	return questionForm{text: statement, readsRetainedOnly: !strings.Contains(statement, "("), ask: func(node apiNode, start, end int64) (figures, string) {
		var answer struct {
			Results []struct {
				Series []struct {
					Tags   map[string]string
					Values [][]float64
				}
			}
		}
		text := strings.Replace(statement, "$range", fmt.Sprintf("time >= %ds AND time < %ds", start, end), 1)
		if refusal := node.fetchAnswer("/query?epoch=s&q="+text, &answer); refusal != "" {
			return nil, refusal
		}
		result := figures{}
		for _, series := range answer.Results[0].Series {
			result[formatFigureKey(series.Tags)] = series.Values[0][1]
		}
		return result, ""
	}}
}

// newPromQLForm takes an expression with the placeholder $range. No reading may lie on an edge of the range.
func newPromQLForm(expression string) questionForm {
	return questionForm{text: expression, ask: func(node apiNode, start, end int64) (figures, string) {
		var answer struct {
			Data struct {
				Result []struct {
					Metric map[string]string
					Value  [2]any
				}
			}
		}
		text := strings.Replace(expression, "$range", fmt.Sprint(end-start, "s"), 1)
		refusal, result := node.fetchAnswer(fmt.Sprintf("/api/v1/query?time=%d&query=%s", end, text), &answer), figures{}
		for _, sample := range answer.Data.Result {
			number, err := strconv.ParseFloat(fmt.Sprint(sample.Value[1]), 64)
			if err != nil {
				node.t.Fatal(err)
			}
			result[formatFigureKey(sample.Metric)] = number
		}
		return result, refusal
	}}
}

// writeLine applies a row whose source is "measurement,tag=value,...". Its fields are alternating names and values.
func writeLine(cluster *querytest.Cluster, source string, seconds int64, namesAndValues ...any) {
	var fields []row.NamedField
	for index := 0; index < len(namesAndValues); index += 2 {
		field := row.NamedField{Name: fmt.Sprint(namesAndValues[index])}
		switch typed := namesAndValues[index+1].(type) {
		case int:
			field.Value = row.FloatValue(float64(typed))
		case string:
			field.Value = row.StringValue([]byte(typed))
		case row.Value:
			field.Value = typed
		}
		fields = append(fields, field)
	}
	pairs := strings.FieldsFunc(row.MeasurementLabel+"="+source, func(character rune) bool { return character == ',' || character == '=' })
	cluster.Write(querytest.MakeKey(pairs...), seconds*1e9, fields...)
}

func formatEndTime(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.DateTime) }

// writeHistory writes the same fleet for the same seed. Two farms have a turbine t1, of which the southern one has only power.
// Turbine t2 changes its owner and has a forecast. The status of each inverter of t3 is silent on one day.
func writeHistory(cluster *querytest.Cluster, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	saleTime := historyStart + random.Int64N(4*144)*600
	for step := int64(historyStart); step < historyEnd; step += 600 {
		owner := map[bool]string{true: "juniper", false: "alder"}[step < saleTime]
		sources := []string{"scada,farm=north,turbine=t1", "scada,farm=north,turbine=t2,owner=" + owner, "scada,farm=north,turbine=t3,inverter=a", "scada,farm=north,turbine=t3,inverter=b"}
		for index, source := range sources {
			sector := 90 * random.IntN(2)
			for offset, deviation := range []int{-5, 5} {
				seconds := step + 30 + 300*int64(offset)
				fields := []any{"power", random.IntN(2000), "wind_speed", random.IntN(12), "wind_direction", (sector + deviation + 360) % 360}
				if index < 2 || (step-historyStart)/daySeconds != int64(index) {
					fields = append(fields, "status", random.IntN(2))
				}
				if random.IntN(8) == 0 {
					fields[1] = row.Value{Kind: row.KindFloat64, Bits: value.StaleNaN}
				}
				writeLine(cluster, source, seconds, fields...)
			}
		}
		writeLine(cluster, "scada,farm=south,turbine=t1", step+30, "power", random.IntN(2000))
		writeLine(cluster, "forecast,farm=north,turbine=t2", step+30, "wind_speed", 20)
		if random.IntN(12) == 0 || step == historyFloor-600 {
			writeLine(cluster, "plc,farm=north,turbine=t1", step+10, "mode", []string{"run", "run", "run", "service"}[random.IntN(4)])
		}
		if random.IntN(12) == 0 || step == historyFloor-600 {
			source := fmt.Sprintf("events,farm=%s,turbine=t1,code=%d", []string{"north", "south"}[random.IntN(2)], (step-historyStart)/daySeconds+random.Int64N(2))
			writeLine(cluster, source, step, "kind", []string{"Stop", "Stop", "Warning"}[random.IntN(3)], "end", formatEndTime(step+1200+random.Int64N(4*3600)))
		}
	}
}

// newHistoryCluster returns a cluster with the history of seed. If isExpired, its first two days have expired, apart from the kept series.
func newHistoryCluster(t *testing.T, seed uint64, isExpired bool, kept ...string) *querytest.Cluster {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3, ShardCount: 4})
	if len(kept) > 0 {
		cluster.ApplyEverywhere(store.EncodeKeep(keep.Declaration{Version: 1, Selectors: kept}))
	}
	writeHistory(cluster, seed)
	if isExpired {
		cluster.Compact()
		cluster.ApplyEverywhere(store.EncodeRetention(historyFloors.Readings, historyFloors.Rollups))
		cluster.Compact()
	}
	return cluster
}

func requireFigures(t *testing.T, description string, actual, expected figures) {
	t.Helper()
	if !maps.Equal(actual, expected) {
		t.Fatalf("%s:\n got      %v\n expected %v", description, actual, expected)
	}
}
