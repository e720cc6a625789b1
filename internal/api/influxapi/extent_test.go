package influxapi

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/cluster/sharding"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// growingRouter adds a shard to each plan, like the directory while the turbines of a farm are first written.
type growingRouter struct {
	query.Router
	planCount *atomic.Int64
}

func (r growingRouter) PlanRead([][]*labels.Matcher, bool, func()) (directory.ReadPlan, error) {
	return directory.ReadPlan{Shards: sharding.ListShards(int(r.planCount.Add(1)))}, nil
}

func TestStatementIgnoresShardsThatItsSeriesGainAfterTheFirstRead(t *testing.T) {
	const shardCount = 8
	var planCount atomic.Int64
	f := newFixture(t, querytest.Options{ShardCount: shardCount, WrapRouter: func(base query.Router) query.Router { return growingRouter{base, &planCount} }})
	for turbine := range 20 * shardCount {
		key := querytest.MakeKey(row.MeasurementLabel, "m", "turbine", fmt.Sprint("t", turbine))
		f.Write(key, 1, row.NamedField{Name: "v", Value: row.IntValue(1)}, row.NamedField{Name: "w", Value: row.IntValue(1)})
	}
	for _, text := range []string{
		"SELECT count(m), count(d) FROM (SELECT mean(v) AS m, median(w) AS d FROM m GROUP BY turbine)",
		"SELECT count(m), count(d) FROM (SELECT mean(v) AS m, median(w) AS d FROM m GROUP BY *)",
		"SELECT sum(x), sum(y) FROM (SELECT sum(v) AS x FROM m), (SELECT sum(w) AS y FROM m)",
	} {
		planCount.Store(0)
		answer, err := f.execute(t, Request{Text: text}, Format{IsCSV: true})
		cells := strings.Split(strings.TrimSpace(string(answer)), ",")
		if lastIndex := len(cells) - 1; err != nil || lastIndex < 1 || cells[lastIndex] == "" || cells[lastIndex-1] != cells[lastIndex] {
			t.Errorf("%s: the answer is %q with the error %v, expected two equal columns", text, answer, err)
		}
	}
}

func TestSubqueriesOfDifferentShardsAreAllRead(t *testing.T) {
	const turbineCount = 12
	f := newFixture(t, querytest.Options{})
	var subqueries []string
	for turbine := range turbineCount {
		f.Write(querytest.MakeKey(row.MeasurementLabel, "m", "turbine", fmt.Sprint("t", turbine)), 1, row.NamedField{Name: "v", Value: row.IntValue(1)})
		subqueries = append(subqueries, fmt.Sprintf("(SELECT v FROM (SELECT v FROM m WHERE turbine = 't%d'))", turbine))
	}
	answer, err := f.execute(t, Request{Text: "SELECT sum(v) FROM " + strings.Join(subqueries, ", ")}, Format{IsCSV: true})
	if err != nil || !strings.HasSuffix(string(answer), fmt.Sprintf(",%d\n", turbineCount)) {
		t.Fatalf("the answer is %q with the error %v, expected the sum %d", answer, err, turbineCount)
	}
}

// recordingRouter records whether any plan was for a selector without a turbine.
type recordingRouter struct {
	query.Router
	plansAllTurbines *atomic.Bool
}

func (r recordingRouter) PlanRead(selectors [][]*labels.Matcher, isLinearizable bool, beforeWait func()) (directory.ReadPlan, error) {
	for _, selector := range selectors {
		if !slices.ContainsFunc(selector, func(matcher *labels.Matcher) bool {
			return matcher.Name == "turbine" && matcher.Type == labels.MatchEqual
		}) {
			r.plansAllTurbines.Store(true)
		}
	}
	return r.Router.PlanRead(selectors, isLinearizable, beforeWait)
}

func TestShowMeasurementsPlansOnlyTheComparedSeries(t *testing.T) {
	var plansAllTurbines atomic.Bool
	f := newFixture(t, querytest.Options{WrapRouter: func(base query.Router) query.Router { return recordingRouter{base, &plansAllTurbines} }})
	f.writeReading("a", "v", 1, row.IntValue(1))
	f.writeReading("b", "v", 1, row.IntValue(1))
	for condition, isExpected := range map[string]bool{
		"turbine = 'a'": false, "(turbine = 'c' OR turbine = 'a') AND turbine = 'a'": false, "turbine = 'a' AND turbine != 'c'": true,
	} {
		plansAllTurbines.Store(false)
		f.requireAnswers(t, [][2]string{{"SHOW MEASUREMENTS WHERE " + condition, `"values":[["m"]]`}})
		if actual := plansAllTurbines.Load(); actual != isExpected {
			t.Errorf("%s: all turbines were planned: %t, expected %t", condition, actual, isExpected)
		}
	}
}
