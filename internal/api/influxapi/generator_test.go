//go:build linux

package influxapi

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/query/querytest"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// generator makes data and queries from a seed. It avoids the queries whose answers InfluxDB leaves to chance, and those
// that docs/reference/influxql.md lists as different.
type generator struct {
	*rand.Rand
	start time.Time
	span  time.Duration
	// referenceTexts, unless nil, holds what InfluxDB runs in place of the last query. The last of them gives the answer.
	referenceTexts []string
}

func newGenerator(seed uint64) *generator {
	// In Paris, the clocks change at 01:00 UTC on the day after the first two.
	starts := []time.Time{time.Date(2024, 3, 30, 0, 0, 0, 0, time.UTC), time.Date(2024, 10, 26, 0, 0, 0, 0, time.UTC), time.Date(2025, 1, 7, 0, 0, 0, 0, time.UTC)}
	return &generator{Rand: rand.New(rand.NewPCG(seed, 0)), start: starts[seed%3], span: 72 * time.Hour}
}

func (g *generator) pickText(texts ...string) string { return texts[g.IntN(len(texts))] }

// pickOption returns one of texts with the given probability, and otherwise nothing.
func (g *generator) pickOption(probability float64, texts ...string) string {
	if g.Float64() >= probability {
		return ""
	}
	return g.pickText(texts...)
}

// writeData returns as line protocol what it has written to f. No two sources share a timestamp, and no two readings of power a value.
func (g *generator) writeData(f *fixture, database string) string {
	var lines strings.Builder
	powers := g.Perm(100_000)
	for index := range 8 {
		measurement, turbine, farm := []string{"turbine", "mast"}[index/6], fmt.Sprint("t", index), []string{"north", "south", "west.1", ""}[index%4]
		labels, tags := []string{row.BucketLabel, database, row.MeasurementLabel, measurement, "turbine", turbine}, ",turbine="+turbine
		if farm != "" {
			labels, tags = append(labels, "farm", farm), ",farm="+farm+tags
		}
		for seconds := g.Int64N(600) * 10; seconds < int64(g.span.Seconds()); seconds += 10 * (1 + g.Int64N([]int64{6, 100, 100, 100, 100, 100, 100, 2000}[g.IntN(8)])) {
			var fields []row.NamedField
			var texts []string
			for _, field := range []row.NamedField{
				{Name: "power", Value: makeStoredFloat(float64(powers[0]-20_000) / 100)},
				{Name: "speed", Value: makeStoredFloat(float64(g.IntN(4000)) / 16)},
				{Name: "code", Value: row.IntValue(g.Int64N(40) - 10)},
				{Name: "state", Value: row.StringValue([]byte(g.pickText("run", "stop", `a "b", c`)))},
				{Name: "online", Value: row.BoolValue(g.IntN(2) == 0)},
			} {
				if g.IntN(5) > 0 && (field.Name != "speed" || index != 1) {
					fields, texts = append(fields, field), append(texts, field.Name+"="+field.Value.String())
				}
			}
			powers = powers[1:]
			if timestamp := g.start.UnixNano() + (seconds+int64(index))*1e9; fields != nil {
				f.Write(querytest.MakeKey(labels...), timestamp, fields...)
				fmt.Fprintf(&lines, "%s%s %s %d\n", measurement, tags, strings.Join(texts, ","), timestamp)
			}
		}
		if index == 4 {
			f.Compact()
		}
	}
	return lines.String()
}

func (g *generator) makeTagCondition() string {
	return g.pickText(`turbine = 't1'`, `"turbine"::tag = 't2'`, `turbine != 't0'`, `farm = ''`, `farm <> 'north'`, `turbine =~ /^(t0|t3|t6)$/`, `farm =~ /^west\.1$/`,
		`farm =~ /th/`, `farm !~ /^s/`, `farm =~ /^$/`, `turbine =~ /(?i)T[1-4]$/`, `'t4' = turbine`, `absent = ''`, `turbine = 'absent'`, `farm =~ /^no|1$/`,
		`(turbine = 't0' OR farm = 'south')`, `(farm = 'north' AND turbine != 't4' OR turbine = 't3')`)
}

func (g *generator) makeFieldCondition() string {
	return g.pickText(`power > 300`, `code <= 5`, `code != 3`, `speed < 100.5`, `state = 'run'`, `state =~ /o/`, `state != 'stop'`, `online = true`, `online = false`, `online != true`,
		`power > 0 AND code < 20 AND power <= 600.5`, `code = 3`, `absent > 0`, `power > speed`, `power * 2 + code > 500`, `abs(power) < 150`, `(code > 20 OR farm = 'north')`, `(power < 0 OR speed > 200)`)
}

func (g *generator) formatInstant(instant time.Time) string {
	return g.pickText(fmt.Sprint(instant.UnixMilli(), "ms"), fmt.Sprint(instant.UnixNano()), instant.Format("'"+time.RFC3339+"'"), fmt.Sprint(instant.Unix()+3600, "s - 1h"))
}

// makeWhere returns a clause with both bounds on time if isBounded is set.
func (g *generator) makeWhere(isBounded bool) string {
	first := g.start.Add(time.Duration(g.Int64N(int64(g.span))) - 6*time.Hour).Truncate([]time.Duration{time.Second, time.Hour}[g.IntN(2)])
	var terms []string
	if g.IntN(2) == 0 {
		terms = append(terms, g.makeTagCondition())
	}
	if g.IntN(4) == 0 {
		terms = append(terms, g.makeFieldCondition())
	}
	if isBounded || g.IntN(4) > 0 {
		terms = append(terms, "time "+g.pickText(">", ">=")+" "+g.formatInstant(first))
	}
	if isBounded || g.IntN(4) > 0 {
		terms = append(terms, "time "+g.pickText("<", "<=")+" "+g.formatInstant(first.Add(time.Duration(1+g.IntN(48))*time.Hour)))
	}
	if terms == nil {
		return ""
	}
	return " WHERE " + strings.Join(terms, " AND ")
}

func (g *generator) makeFrom() string {
	return " FROM " + g.pickText("turbine", "turbine", `"autogen"."turbine"`, "mast", "turbine, mast", "/a|b/")
}

func (g *generator) makeTagGrouping() string {
	return g.pickText("turbine", "farm", `"farm"::tag, turbine`, "*", "/^f/", "absent")
}

func (g *generator) makeInterval() string {
	return "time(" + g.pickText("7m", "10m", "30m", "1h", "1h, 15m", "2h", "6h, -1h", "1d", "1d, 6h") + ")"
}

func (g *generator) makeAggregate() string {
	return fmt.Sprintf(g.pickText("count(%s)", "sum(%s)", "mean(%s)", "mean(%s)", "min(%s)", "max(%s)", "first(%s)", "last(%s)", "spread(%s)", "median(%s)",
		"percentile(%s, 90)", "count(distinct(%s))"), g.pickText("power", "speed", "code"))
}

func (g *generator) makeTransformation(operand string) string {
	return fmt.Sprintf(g.pickText("derivative(%s)", "derivative(%s, 10s)", "non_negative_derivative(%s, 1h)", "difference(%s)", "non_negative_difference(%s)",
		"moving_average(%s, 3)", "cumulative_sum(%s)", "elapsed(%s, 1s)"), operand)
}

func (g *generator) makeArithmetic(makeOperand func() string) string {
	switch g.IntN(8) {
	case 0:
		return makeOperand() + g.pickText(" + ", " - ", " * ") + makeOperand()
	case 1:
		return makeOperand() + g.pickText(" / 100", " * -1.5", " + 3", " / 0") + g.pickOption(0.5, ` AS "scaled value"`)
	case 2:
		return fmt.Sprintf(g.pickText("abs(%s * 1.0)", "pow(%s, 2)", "atan(%s)", "-%s", "(1 - %s) * 2"), makeOperand())
	}
	return makeOperand()
}

func (g *generator) makeColumns(makeOperand func() string) string {
	columns := g.makeArithmetic(makeOperand)
	for g.IntN(3) == 0 {
		columns += ", " + strings.TrimSuffix(g.makeArithmetic(makeOperand), ` AS "scaled value"`)
	}
	return columns
}

func (g *generator) makeTail() string {
	return g.pickOption(0.25, " ORDER BY time DESC") + g.pickOption(0.3, " LIMIT 1", " LIMIT 7", " LIMIT 5 OFFSET 3") + g.pickOption(0.2, " tz('Europe/Paris')", " tz('Asia/Kolkata')")
}

func (g *generator) makeTimeGrouping() string {
	return " GROUP BY " + g.makeInterval() + g.pickOption(0.5, ", "+g.makeTagGrouping()) + g.pickOption(0.7, " fill(null)", " fill(none)", " fill(0)", " fill(-7)", " fill(previous)", " fill(linear)")
}

// makeQuery drops the clauses in which InfluxDB 1.6 has defects.
func (g *generator) makeQuery() string {
	g.referenceTexts = nil
	text := g.makeSelect()
	isRanking := strings.Contains(text, "top(") || strings.Contains(text, "bottom(")
	hasTransformations := len(transformationPattern.FindAllString(text, 2)) > 1
	if isRanking || hasTransformations || strings.Contains(text, "fill(none)") && !singleCallPattern.MatchString(text) { // It limits each function by itself.
		text = limitPattern.ReplaceAllString(text, "")
	}
	if hasTransformations && !singleSeriesPattern.MatchString(text) { // It fills a series from the one before.
		text = strings.ReplaceAll(text, " fill(previous)", "")
	}
	if isRanking { // It returns the points of a bucket in ascending order.
		text = strings.ReplaceAll(text, " ORDER BY time DESC", "")
	}
	// It does not pass the zone on to a subquery, and misplaces some buckets where the clocks change.
	if strings.Contains(text, "(SELECT") || irregularIntervalPattern.MatchString(text) && strings.Contains(text, "Paris") {
		text, _, _ = strings.Cut(text, " tz(")
	}
	return text
}

var (
	transformationPattern    = regexp.MustCompile(strings.Join(transformationNames, "|"))
	irregularIntervalPattern = regexp.MustCompile(`time\((7m|2h|\w+,)`)
	singleCallPattern        = regexp.MustCompile(`^SELECT \w+\(\w+\) FROM`)
	singleSeriesPattern      = regexp.MustCompile(`FROM \w+ WHERE.* time\([^)]*\) fill`)
	limitPattern             = regexp.MustCompile(` (LIMIT|OFFSET) \d+`)
)

func (g *generator) makeSelect() string {
	byTags := g.pickOption(0.5, " GROUP BY "+g.makeTagGrouping())
	pickField := func() string { return g.pickText("power", "speed", "code") }
	switch g.IntN(15) {
	case 0:
		return "SELECT " + g.makeColumns(pickField) + g.pickOption(0.3, ", state", ", turbine", ", online, farm::tag") + g.makeFrom() + g.makeWhere(false) + byTags + g.makeTail()
	case 1:
		columns := g.pickText("*", "*::field", "/^s/", "time, state", "code::float, power::integer", "code % 7, code & 12", "round(speed), floor(power), ceil(code)", "absent, power")
		return "SELECT " + columns + g.makeFrom() + g.makeWhere(false) + byTags + g.makeTail()
	case 2:
		return "SELECT " + g.makeColumns(func() string { return g.makeTransformation(pickField()) }) + g.makeFrom() + g.makeWhere(false) + byTags + g.makeTail()
	case 3:
		return "SELECT " + g.makeColumns(g.makeAggregate) + ", count(speed)" + g.makeFrom() + g.makeWhere(false) + byTags + g.makeTail()
	case 4:
		columns := g.pickText("max(power)", "min(power)", "min(code)", "first(code)", "last(speed)", "last(state)", "first(online)", "percentile(power, 30)", "top(power, 3)", "bottom(power, 2)",
			"top(power, turbine, 2)") + g.pickOption(0.3, ", farm", ", speed, state")
		return "SELECT " + columns + g.makeFrom() + g.makeWhere(false) + byTags + g.makeTail()
	case 5:
		columns := g.pickText("count(*)", "mean(*)", "last(*)", "max(/^(power|code)$/)", "stddev(power)", "stddev(code)", "mode(power)", "count(state), first(state)", "last(state), last(online)", "top(power, 2)")
		return "SELECT " + columns + g.makeFrom() + g.makeWhere(true) + g.pickText(byTags, " GROUP BY "+g.makeInterval()+g.pickOption(0.5, " fill(none)", " fill(previous)")) + g.makeTail()
	case 6:
		columns := g.pickText("distinct(code)", "distinct(state)", "integral(power)", "integral(speed, 1h)")
		return "SELECT " + columns + " FROM turbine" + g.makeWhere(true) + g.pickOption(0.5, " GROUP BY "+g.makeInterval())
	case 7, 8:
		return "SELECT " + g.makeColumns(func() string { return g.makeTransformation(g.makeAggregate()) }) + g.makeFrom() + g.makeWhere(true) + g.makeTimeGrouping() + g.makeTail()
	case 10:
		columns := g.pickText("max(power), turbine", "last(speed), state", "min(power), code", "mean(power), difference(max(code))", "derivative(mean(*))")
		fill := g.pickOption(0.5, " fill(none)")
		if g.IntN(4) == 0 {
			columns, fill = "count(speed), sum(code), mean(power)", " fill(2.5)"
		}
		return "SELECT " + columns + " FROM turbine" + g.makeWhere(true) + " GROUP BY " + g.makeInterval() + g.pickOption(0.3, ", turbine") + fill
	case 11:
		return "SELECT " + g.pickText("power", "mean(power)") + g.makeFrom() + " GROUP BY turbine" + g.pickOption(0.5, " LIMIT 2") + g.pickText(" SLIMIT 2", " SLIMIT 3 SOFFSET 1")
	case 9:
		return g.makeNestedQuery()
	}
	return "SELECT " + g.makeColumns(g.makeAggregate) + g.makeFrom() + g.makeWhere(true) + g.makeTimeGrouping() + g.makeTail()
}

func (g *generator) makeNestedQuery() string {
	// InfluxDB 1.6 loses all but one series in a bucket that starts before the range, so the range is aligned.
	interval, first := "time("+g.pickText("10m", "1h", "6h")+")", g.start.Add(time.Duration(g.IntN(10))*6*time.Hour)
	bounds := " WHERE time >= " + g.formatInstant(first) + " AND time < " + g.formatInstant(first.Add(time.Duration(1+g.IntN(48))*time.Hour))
	where := bounds + g.pickOption(0.5, " AND "+g.makeTagCondition()) + g.pickOption(0.3, " AND "+g.makeFieldCondition())
	outer := "SELECT " + g.pickText("sum(v)", "mean(v)", "max(v), count(v)", "spread(v) / 2")
	switch g.IntN(8) {
	case 0:
		return outer + " FROM (SELECT " + g.makeAggregate() + " AS v FROM turbine" + where + " GROUP BY turbine)" + g.pickOption(0.5, " GROUP BY farm")
	case 1:
		return outer + " FROM (SELECT power * speed AS v FROM turbine)" + bounds + " AND v > 0 GROUP BY " + interval + g.pickOption(0.5, ", farm")
	case 2:
		return "SELECT " + g.pickText("v * 2", "*", "v, turbine", "difference(v)") + " FROM (SELECT " + g.makeAggregate() + " AS v FROM turbine" + where + " GROUP BY " + interval + ", turbine) GROUP BY turbine" + g.makeTail()
	case 4:
		return outer + " FROM (SELECT " + g.makeAggregate() + " AS v FROM turbine GROUP BY turbine)" + bounds + g.pickOption(0.5, " AND turbine != 't1'") + g.pickOption(0.5, " GROUP BY "+interval)
	case 5:
		return "SELECT sum(a) / sum(b) FROM (SELECT mean(power) AS a FROM turbine), (SELECT max(speed) AS b FROM turbine)" + bounds + " GROUP BY " + interval + g.pickOption(0.5, ", farm")
	case 3:
		return "SELECT top(v, turbine, 3) FROM (SELECT mean(power) AS v FROM turbine" + where + " GROUP BY turbine)"
	}
	// InfluxDB 1.6 misorders the rows of a subquery with fill or a transformation, so it stores them first.
	inner := "SELECT " + g.pickText(g.makeAggregate(), g.makeTransformation(g.makeAggregate())) + " AS v %s FROM turbine" + where + " GROUP BY " + interval + ", turbine, farm" +
		g.pickText(" fill(none)", " fill(previous)", " fill(0)")
	tail := bounds + " GROUP BY " + interval + g.pickOption(0.5, ", farm") + g.pickOption(0.5, " fill(none)")
	target := fmt.Sprint("scratch..stored", g.Uint64())
	g.referenceTexts = []string{fmt.Sprintf(inner, "INTO "+target), outer + " FROM " + target + tail}
	return outer + " FROM (" + fmt.Sprintf(inner, "") + ")" + tail
}

func (g *generator) makeListing() string {
	from, where := g.pickOption(0.6, " FROM turbine", " FROM /^m/", " FROM absent"), g.pickOption(0.5, " WHERE "+strings.Replace(g.makeTagCondition(), "'t4' = turbine", "turbine = 't4'", 1))
	limit := g.pickOption(0.3, " LIMIT 1", " LIMIT 2 OFFSET 1")
	return g.pickText("SHOW MEASUREMENTS"+g.pickOption(0.5, " WITH MEASUREMENT =~ /(?i)TUR/", " WITH MEASUREMENT = mast")+g.pickOption(0.3, " WHERE turbine = 't1'")+limit,
		"SHOW TAG KEYS"+from+where+limit, "SHOW FIELD KEYS"+from, "SHOW SERIES"+from+where, "SHOW RETENTION POLICIES",
		"SHOW TAG VALUES"+from+" WITH KEY "+g.pickText(`= "turbine"`, "IN (farm, turbine)", "=~ /^f/", "!= farm", "!~ /f/")+where+limit)
}
