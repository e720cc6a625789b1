package influxapi

import (
	"testing"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// newCounterFixture holds the counter energy of two turbines, which rises by 1 in each second. The expected answers are those of InfluxDB 1.6.
func newCounterFixture(t *testing.T) *fixture {
	f := newFixture(t, querytest.Options{})
	for second := range int64(40) {
		f.writeReading("a", "energy", second, row.IntValue(second))
		f.writeReading("b", "energy", second, row.IntValue(100+second))
	}
	return f
}

func TestTransformedReadingsStayWithinTheRangeOfTheOuterQuery(t *testing.T) {
	const increases = "SELECT sum(d) FROM (SELECT difference(energy) AS d FROM m GROUP BY turbine) WHERE time >= 10s AND time < 30s"
	newCounterFixture(t).requireAnswers(t, [][2]string{
		{increases, `"values":[[10,38]]`},
		{increases + " GROUP BY time(10s)", `"values":[[10,18],[20,20]]`},
		{increases + " GROUP BY time(10s) ORDER BY time DESC", `"values":[[20,-18],[10,-20]]`},
	})
}

func TestOuterQueryMayNameOnlyTheTagsOfItsSubquery(t *testing.T) {
	const latest = " FROM (SELECT last(energy) FROM m GROUP BY turbine)"
	newCounterFixture(t).requireAnswers(t, [][2]string{
		{"SELECT count(turbine)" + latest, `"values":[[0,2]]`},
		{"SELECT distinct(turbine)" + latest, `"values":[[0,"a"],[0,"b"]]`},
		{"SELECT count(distinct(turbine::tag))" + latest + " WHERE time >= 0s AND time < 20s GROUP BY time(10s)", `"values":[[0,2],[10,2]]`},
		{"SELECT turbine" + latest, `"values":[[39,"a"],[39,"b"]]`},
		{"SELECT turbine" + latest + " WHERE last > 100", `"values":[[39,"b"]]`},
		{"SELECT absent" + latest, `[{"statement_id":0}]`},
	})
}

func TestUnknownNameEqualsNoOtherName(t *testing.T) {
	f := newCounterFixture(t)
	f.Write(querytest.MakeKey(row.MeasurementLabel, "m", "farm", "north", "turbine", "c"), 0, row.NamedField{Name: "energy", Value: row.IntValue(1)})
	f.requireAnswers(t, [][2]string{
		{`SELECT count(energy) FROM m WHERE farm = "north"`, `[{"statement_id":0}]`},
		{`SELECT count(energy) FROM m WHERE site = "north"`, `[{"statement_id":0}]`},
		{`SELECT count(energy) FROM m WHERE site = ''`, `"values":[[0,81]]`},
		{`SELECT count(energy) FROM m WHERE turbine = turbine`, `"values":[[0,81]]`},
	})
}

func TestFillAppliesToFieldsThatARowOfReadingsLacks(t *testing.T) {
	f := newCounterFixture(t)
	f.writeReading("a", "rare", 1, row.IntValue(7))
	f.requireAnswers(t, [][2]string{
		{"SELECT energy + rare, turbine FROM m WHERE turbine = 'a' fill(0) LIMIT 3", `"values":[[0,0,"a"],[1,8,"a"],[2,2,"a"]]`},
		{"SELECT rare FROM m WHERE energy >= 0 fill(0)", `"values":[[1,7]]`},
		{"SELECT energy FROM m WHERE rare = 0 fill(0)", `[{"statement_id":0}]`},
		{"SELECT rare, energy FROM m GROUP BY turbine fill(previous) LIMIT 3", `"values":[[0,null,0],[1,7,1],[2,7,2]]`},
		{"SELECT rare, energy FROM m GROUP BY turbine fill(previous) LIMIT 3", `"values":[[0,null,100],[1,null,101],[2,null,102]]`},
	})
}

func TestNestedTransformationsReadOneBucketBeforeTheRange(t *testing.T) {
	const rest = " FROM m WHERE turbine = 'a' AND time >= 15s AND time < 30s GROUP BY time(5s)"
	newCounterFixture(t).requireAnswers(t, [][2]string{
		{"SELECT difference(difference(max(energy)))" + rest, `"values":[[20,0],[25,0]]`},
		{"SELECT difference(difference(max(energy)))" + rest + " ORDER BY time DESC", `"values":[[20,0],[15,0]]`},
		{"SELECT moving_average(difference(max(energy)), 2)" + rest, `"values":[[15,5],[20,5],[25,5]]`},
	})
}

func TestShowMeasurementsComparesAllValuesOfATag(t *testing.T) {
	f := newCounterFixture(t)
	for _, labels := range [][]string{{"mixed", "turbine", "c"}, {"mixed", "site", "x"}, {"untagged", "site", "y"}} {
		f.Write(querytest.MakeKey(row.MeasurementLabel, labels[0], labels[1], labels[2]), 0, row.NamedField{Name: "energy", Value: row.IntValue(1)})
	}
	f.requireAnswers(t, [][2]string{
		{"SHOW MEASUREMENTS WHERE turbine != 'a'", `"values":[["mixed"]]`},
		{"SHOW MEASUREMENTS WHERE turbine !~ /c/", `"values":[["m"]]`},
		{"SHOW MEASUREMENTS WHERE turbine = ''", `[{"statement_id":0}]`},
		{"SHOW MEASUREMENTS WHERE turbine != ''", `"values":[["m"],["mixed"]]`},
		{"SHOW MEASUREMENTS WHERE turbine = 'c' AND site = 'x'", `"values":[["mixed"]]`},
		{"SHOW MEASUREMENTS WHERE (turbine = 'a' OR site =~ /./) AND _name != 'mixed'", `"values":[["m"],["untagged"]]`},
	})
}

func TestNestedTransformationsFillOneBucketPerLevel(t *testing.T) {
	const rest = " FROM m WHERE turbine = 'a' AND time >= 0s AND time < 15s GROUP BY time(5s) fill(0)"
	newCounterFixture(t).requireAnswers(t, [][2]string{
		{"SELECT difference(difference(max(energy)))" + rest, `"values":[[0,4],[5,1],[10,0]]`},
		{"SELECT cumulative_sum(difference(difference(max(energy))))" + rest, `"values":[[0,4],[5,5],[10,5]]`},
		{"SELECT difference(max(energy)), difference(difference(max(energy)))" + rest, `"values":[[0,4,4],[5,5,1],[10,5,0]]`},
	})
}
