package influxapi

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/cluster/directory"
	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func TestEndedSeriesKeepTheirLastValuesAndTypes(t *testing.T) {
	f, marker := newFixture(t, querytest.Options{}), makeStoredFloat(math.Float64frombits(0x7ff0000000000002))
	for index, turbine := range []string{"a", "b"} {
		f.writeReading(turbine, "power", 1, row.IntValue(int64(10+index)))
		f.writeReading(turbine, "state", 1, row.StringValue([]byte("run")))
		for second := range int64(1 + 2*index) {
			f.writeReading(turbine, "power", 2+second, marker)
			f.writeReading(turbine, "state", 3+second, marker)
		}
	}
	f.Write(querytest.MakeKey(row.MeasurementLabel, "m", "turbine", "a", "unit", "x"), 0, row.NamedField{Name: "power", Value: row.IntValue(5)})
	f.requireAnswers(t, [][2]string{
		{"SELECT power FROM m WHERE turbine = 'a' ORDER BY time DESC LIMIT 1", `"values":[[1,10]]`},
		{"SELECT power, state FROM m WHERE turbine = 'b' ORDER BY time DESC LIMIT 1", `"values":[[1,11,"run"]]`},
		{"SELECT power FROM m WHERE time >= 2s ORDER BY time DESC LIMIT 1", `[{"statement_id":0}]`},
		{"SELECT last(power) FROM m", `"values":[[1,11]]`},
		{"SELECT last(state) FROM m", `"values":[[1,"run"]]`},
		{"SELECT count(state) FROM m", `"values":[[0,2]]`},
		{"SHOW FIELD KEYS", `"values":[["power","integer"],["state","string"]]`},
	})
}

// countingRouter counts the reads of a statement, each of which has one plan.
type countingRouter struct {
	query.Router
	planCount *atomic.Int64
}

func (r countingRouter) PlanRead(selectors [][]*labels.Matcher, isLinearizable bool, beforeWait func()) (directory.ReadPlan, error) {
	r.planCount.Add(1)
	return r.Router.PlanRead(selectors, isLinearizable, beforeWait)
}

func TestFieldKindsReadNoEndedSeriesThatCannotBeTheNewest(t *testing.T) {
	const turbineCount = 50
	var readCount atomic.Int64
	f := newFixture(t, querytest.Options{WrapRouter: func(base query.Router) query.Router { return countingRouter{base, &readCount} }})
	marker := makeStoredFloat(math.Float64frombits(0x7ff0000000000002))
	for index := range int64(turbineCount) {
		turbine := "t" + strconv.FormatInt(index, 10)
		f.writeReading(turbine, "power", 2*index, row.IntValue(1))
		f.writeReading(turbine, "power", 2*index+1, marker)
	}
	f.writeReading("running", "power", 0, row.StringValue([]byte("n/a")))
	f.requireAnswers(t, [][2]string{{"SHOW FIELD KEYS", `"values":[["power","integer"]]`}})
	if actual := readCount.Load(); actual > 10 {
		t.Errorf("the kinds of %d ended series took %d reads, expected at most 10", turbineCount, actual)
	}
}

func TestNumericWildcardIncludesEachFieldWithANumber(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	f.writeReading("a", "power", 1, row.IntValue(4))
	f.writeReading("a", "power", 2, row.StringValue([]byte("n/a")))
	f.writeReading("a", "online", 1, row.BoolValue(true))
	f.writeReading("a", "state", 1, row.StringValue([]byte("run")))
	f.requireAnswers(t, [][2]string{{"SELECT mean(*) FROM m", `"columns":["time","mean_power"],"values":[[0,4]]`}})
}

func TestDeletedTagBecomesAFieldAtOnce(t *testing.T) {
	f, power := newFixture(t, querytest.Options{}), row.NamedField{Name: "power", Value: row.IntValue(1)}
	tests := [][2]string{{"SELECT count(power) FROM m WHERE state = 'Run'", `"values":[[0,1]]`}, {"SELECT power FROM m WHERE state != 'Run'", `[{"statement_id":0}]`}}
	f.Write(querytest.MakeKey(row.MeasurementLabel, "m", "state", "Run", "turbine", "a"), 0, power)
	f.requireAnswers(t, tests)
	f.Delete("power", row.AllTime)
	f.Write(querytest.MakeKey(row.MeasurementLabel, "m", "turbine", "a"), 0, power, row.NamedField{Name: "state", Value: row.StringValue([]byte("Run"))})
	f.requireAnswers(t, tests)
}

// The expected answers are those of InfluxDB 1.6.
func TestFillWithANumberFollowsTheTypeOfTheResult(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	f.writeReading("a", "power", 60, row.IntValue(9))
	f.writeReading("a", "online", 60, row.BoolValue(true))
	f.writeReading("a", "state", 60, row.StringValue([]byte("run")))
	const from = " FROM m WHERE time >= 1m AND time < 3m GROUP BY time(1m) fill(2.5)"
	f.requireAnswers(t, [][2]string{
		{"SELECT mean(power) - mean(absent), count(absent), sum(absent)" + from, `"values":[[60,6.5,2,null],[120,0,2,null]]`},
		{"SELECT last(online), last(state)" + from, `"values":[[60,true,"run"],[120,false,""]]`},
	})
}

func TestSeriesLimitCountsInAscendingOrder(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	for _, turbine := range []string{"a", "b", "c", "d", "e"} {
		f.writeReading(turbine, "v", 1, row.IntValue(1))
		f.writeReading(turbine, "v", 2, row.IntValue(2))
	}
	for column, rows := range map[string]string{"v": "[2,2],[1,1]", "sum(v) AS v": "[0,3]"} {
		series := func(turbine string) string {
			return fmt.Sprintf(`{"name":"m","tags":{"turbine":%q},"columns":["time","v"],"values":[%s]}`, turbine, rows)
		}
		f.requireAnswers(t, [][2]string{{"SELECT " + column + " FROM m GROUP BY turbine ORDER BY time DESC SLIMIT 2 SOFFSET 1", "[" + series("c") + "," + series("b") + "]"}})
	}
}

// Buckets of seconds would exceed the memory of the query.
func TestTimeZoneNeedsNoLowerBound(t *testing.T) {
	const start, readingCount = 1_704_063_600, 30_000 // Midnight in Paris.
	f := newFixture(t, querytest.Options{MemoryBytes: 8 << 20})
	for index := range int64(readingCount) {
		f.writeReading("a", "v", start+20*index, row.IntValue(1))
	}
	f.requireAnswers(t, [][2]string{{
		"SELECT count(v) FROM m WHERE time < '2024-02-01' GROUP BY time(7d) fill(none) tz('Europe/Paris')", `"values":[[1703718000,12960],[1704322800,17040]]`,
	}})
}

func TestRegularExpressionOnAFieldEndsAtTheTimeout(t *testing.T) {
	f := newFixture(t, querytest.Options{})
	for second := range int64(2000) { // Each takes tens of milliseconds.
		f.writeReading("a", "message", second, row.StringValue([]byte(strings.Repeat("converter temperature high ", 100))))
	}
	request := Request{Text: `SELECT message FROM m WHERE message =~ /(\w*\s*){0,900}trip/`, Timeout: 500 * time.Millisecond}
	if _, err := f.execute(t, request, Format{}); !errors.Is(err, query.ErrTimeout) {
		t.Errorf("the statement ended with %v, expected %v", err, query.ErrTimeout)
	}
}
