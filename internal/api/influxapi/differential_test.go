//go:build linux

package influxapi

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
)

var (
	seedCount  = flag.Uint64("seeds", 3, "number of data sets that are compared with InfluxDB")
	queryCount = flag.Int("queries", 300, "number of queries for each data set")

	storedNamePattern = regexp.MustCompile(`stored\d+`)
)

// findDifference describes the first difference between two JSON values, or returns nothing. Floats may differ by rounding.
func findDifference(actual, expected any) string {
	switch expected := expected.(type) {
	case map[string]any:
		if actual, isObject := actual.(map[string]any); isObject && len(actual) == len(expected) {
			for _, key := range slices.Sorted(maps.Keys(expected)) {
				if difference := findDifference(actual[key], expected[key]); difference != "" {
					return "." + key + difference
				}
			}
			return ""
		}
	case []any:
		if actual, isList := actual.([]any); isList {
			for index := range min(len(actual), len(expected)) {
				if difference := findDifference(actual[index], expected[index]); difference != "" {
					return fmt.Sprintf("[%d]%s", index, difference)
				}
			}
			if len(actual) == len(expected) {
				return ""
			}
			return fmt.Sprintf(" has %d elements, expected %d", len(actual), len(expected))
		}
	case json.Number:
		if actual, isNumber := actual.(json.Number); isNumber {
			actualFloat, _ := actual.Float64()
			expectedFloat, _ := expected.Float64()
			if actual == expected || strings.ContainsAny(string(actual+expected), ".e-") && math.Abs(actualFloat-expectedFloat) <= 1e-7+1e-9*math.Abs(expectedFloat) {
				return ""
			}
		}
	default:
		if actual == expected {
			return ""
		}
	}
	return fmt.Sprintf(" is %.200s, expected %.200s", fmt.Sprint(actual), fmt.Sprint(expected))
}

func TestGeneratedQueriesMatchInfluxDB(t *testing.T) {
	reference := startReferenceServer(t)
	reference.post(t, "/query", url.Values{"q": {"CREATE DATABASE scratch"}}, "", "")
	for seed := range *seedCount {
		database := fmt.Sprint("seed", seed)
		g, f := newGenerator(seed), newFixture(t, querytest.Options{})
		// InfluxDB applies some limits to each of its shards, so the data must be in one.
		reference.post(t, "/query", url.Values{"q": {"CREATE DATABASE " + database + " WITH SHARD DURATION 100000d NAME autogen"}}, "", "")
		reference.post(t, "/write", url.Values{"db": {database}}, g.writeData(f, database), "")
		filledCount := 0
		for index := range *queryCount {
			text := g.makeQuery()
			if index%10 == 0 {
				text, g.referenceTexts = g.makeListing()+"; "+g.makeListing(), nil
			}
			parameters, answerFormat := url.Values{"db": {database}, "q": {text}}, Format{}
			if g.referenceTexts != nil {
				reference.post(t, "/query", url.Values{"db": {database}, "q": {g.referenceTexts[0]}}, "", "")
				parameters.Set("q", g.referenceTexts[1])
			}
			if g.IntN(2) == 0 {
				parameters.Set("epoch", "ms")
				answerFormat.Epoch = time.Millisecond
			}
			if g.IntN(8) == 0 && index%10 != 0 {
				parameters.Set("chunked", "true")
				parameters.Set("chunk_size", "20")
				answerFormat.ChunkRowCount = 20
			}
			f.engine.sliceBytes = []int{maxSliceBytes, 32 << 10}[g.IntN(2)]
			actual, err := f.execute(t, Request{Text: text, Database: database}, answerFormat)
			if err != nil {
				t.Fatalf("seed %d: %s: %v", seed, text, err)
			}
			expected := strings.ReplaceAll(string(reference.post(t, "/query", parameters, "", "")), "2400000h0m0s", "168h0m0s")
			expected = storedNamePattern.ReplaceAllString(expected, "turbine")
			if difference := findDifference(decodeDocuments(t, actual), decodeDocuments(t, []byte(expected))); difference != "" {
				t.Errorf("seed %d: %s\nanswer%s", seed, text, difference)
			}
			if strings.Contains(expected, `"values"`) {
				filledCount++
			}
		}
		const exported = "SELECT * FROM turbine GROUP BY farm LIMIT 50; SELECT v FROM absent; SHOW TAG VALUES WITH KEY = farm"
		actual, err := f.execute(t, Request{Text: exported, Database: database}, Format{IsCSV: true})
		if expected := reference.post(t, "/query", url.Values{"db": {database}, "q": {exported}}, "", "application/csv"); err != nil || string(actual) != string(expected) {
			t.Errorf("seed %d: the CSV is\n%s\nwith the error %v, expected\n%s", seed, actual, err, expected)
		}
		if filledCount < *queryCount*3/4 {
			t.Errorf("seed %d: %d of %d answers have rows, expected three quarters", seed, filledCount, *queryCount)
		}
	}
}
