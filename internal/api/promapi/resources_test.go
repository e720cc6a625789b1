package promapi

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestBuiltAndCopiedLabelsAreCharged(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, MemoryBytes: 2 << 20})
	for turbine := range 200 {
		writeReading(cluster, labels.FromStrings("__name__", "power", "turbine", fmt.Sprint(turbine)), 0, row.IntValue(1))
	}
	writeReading(cluster, labels.FromStrings("__name__", "info", "note", strings.Repeat("x", 8000), "short", "x"), 0, row.IntValue(1))
	names := []string{"l0"}
	built := `label_replace(vector(1), "l0", "` + strings.Repeat("x", 1000) + `", "", "")`
	for index := 1; index < 20; index++ {
		names = append(names, fmt.Sprint("l", index))
		built = fmt.Sprintf(`label_join(%s, %q, "", "l0")`, built, names[index])
	}
	for _, test := range []struct {
		name, expression string
		isRefused        bool
	}{
		{"copies of built labels", "power * on() group_left(" + strings.Join(names, ",") + ") " + built, true},
		{"copy of a long stored label", "power * on() group_left(note) info", true},
		{"join of a long stored label", `label_join(info, "joined", ""` + strings.Repeat(`, "note"`, 200) + ")", true},
		{"expansion of a long stored label", `label_replace(info, "copy", "` + strings.Repeat("$1", 200) + `", "note", "(.*)")`, true},
		{"copy of a long label to one series", `power{turbine="1"} * on() group_left(note) info + on() group_left() sum(power)`, false},
		{"copy of a short label beside a long one", `power * on() group_left(short) label_join(info, "joined", "", "note", "note")`, false},
		{"copy of a short label", "power * on() group_left(short) info", false},
		{"join of a short label", `label_join(info, "joined", ""` + strings.Repeat(`, "short"`, 200) + ")", false},
		{"one use of a long label", `label_join(info, "joined", "-", "note", "short")`, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			err := executeRequest(t, NewEngine(cluster.Services[0]), Request{Expression: test.expression, Start: time.Unix(1, 0)}).Err
			if test.isRefused && !errors.Is(err, query.ErrLimit) || !test.isRefused && err != nil {
				t.Errorf("error = %v, expected a refusal = %t", err, test.isRefused)
			}
		})
	}
}

// Its one series would take minutes: 10,000 steps, which each sort 100,000 samples.
func TestRangeFunctionOfOneSeriesStopsAtTheTimeout(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1, ShardCount: 1, MemoryBytes: 256 << 20})
	start := time.Now()
	result := executeRequest(t, NewEngine(cluster.Services[0]), Request{
		Expression: "quantile_over_time(0.9, sin(vector(time()))[100000s:1s])", Start: time.Unix(1e6, 0), End: time.Unix(1e6+1e4, 0), Step: time.Second, Timeout: time.Second,
	})
	if elapsed := time.Since(start); !errors.Is(result.Err, query.ErrTimeout) || elapsed > 30*time.Second {
		t.Fatalf("error = %v after %v, expected %v after about 1 s", result.Err, elapsed, query.ErrTimeout)
	}
}

func TestPanicOfAConcurrentLoadFailsOnlyItsQuery(t *testing.T) {
	failLoad := func(context.Context) error { panic("planted") }
	r := rewriter{loader: &loader{}, loads: []func(context.Context) error{failLoad, failLoad}}
	if _, err := r.rewriteExpression(t.Context(), &parser.NumberLiteral{}, schedule{}); err == nil {
		t.Fatal("the query succeeded, expected an error")
	}
}
