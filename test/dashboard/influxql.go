package dashboard

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"strings"
)

// influxQLEndpoint marks a query that goes to /query.
const influxQLEndpoint = "influxql"

// translateToInfluxQL replaces the request of a native panel with one of the same meaning.
func (w *Workload) translateToInfluxQL(random *rand.Rand, q *query) {
	if q.function == "stddev" { // InfluxQL's is that of a sample.
		q.function = "max"
	}
	if q.isLatest { // Only a sole selector has the time of its reading.
		q.fields = []int{random.IntN(len(fieldNames))}
	}
	var columns []string
	for _, field := range q.fields {
		switch name := fieldNames[field]; {
		case q.isLatest:
			columns = append(columns, fmt.Sprintf("last(%s) AS %[1]s", name))
		case q.function == "":
			columns = append(columns, name)
		default: // With the second column, the row has the time of its bucket.
			columns = append(columns, fmt.Sprintf("%s(%s) AS %[2]s, count(%[2]s) AS ignored_%[2]s", q.function, name))
		}
	}
	text := fmt.Sprintf("SELECT %s FROM live WHERE dashboard = '%s' AND time >= %dms AND time < %dms",
		strings.Join(columns, ", "), w.name, q.windows[0].start, q.windows[len(q.windows)-1].end)
	if len(q.turbines) == 1 {
		text += fmt.Sprintf(" AND turbine =~ /^%s$/", q.turbines[0].name)
	} else if len(q.turbines) < len(w.turbines) {
		text += fmt.Sprintf(" AND farm = '%s'", q.turbines[0].farmName)
	}
	if len(q.fields) == 1 && random.IntN(3) == 0 { // It always holds, and makes the node read the readings.
		text += fmt.Sprintf(" AND %s = %[1]s + 0", fieldNames[q.fields[0]])
	}
	var dimensions []string
	if step := q.parameters.Get("step"); step != "" {
		dimensions = append(dimensions, "time("+step+")")
	}
	if !q.isCombined {
		dimensions = append(dimensions, pickRandom(random, "*", "turbine, farm"))
	}
	if dimensions != nil {
		text += " GROUP BY " + strings.Join(dimensions, ", ") + " fill(none)"
	}
	q.endpoint, q.parameters = influxQLEndpoint, url.Values{"q": {text}, "epoch": {"ns"}}
}

func (q *query) decodeInfluxQL(body []byte) (answer, error) {
	var decoded struct {
		Results []struct {
			Error  string
			Series []struct {
				Tags    map[string]string
				Columns []string
				Values  [][]json.Number
			}
		}
	}
	if err := json.Unmarshal(body, &decoded); err != nil {
		return nil, err
	}
	if len(decoded.Results) != 1 || decoded.Results[0].Error != "" {
		return nil, fmt.Errorf("the answer is %.300s, expected one result without an error", body)
	}
	result := answer{}
	for _, series := range decoded.Results[0].Series {
		for column, name := range series.Columns {
			var samples []sample
			for _, cells := range series.Values {
				if column == 0 || cells[column] == "" || strings.HasPrefix(name, "ignored_") {
					continue
				}
				parsed, err := q.parseSample(string(cells[0]), string(cells[column]))
				if err != nil {
					return nil, err
				}
				samples = append(samples, parsed)
			}
			if samples == nil {
				continue
			}
			labels := map[string]string{"__name__": name}
			if q.isCombined {
				clear(labels)
			}
			maps.Copy(labels, series.Tags)
			if err := q.addSeries(result, labels, samples); err != nil {
				return nil, err
			}
		}
	}
	return result, nil
}
