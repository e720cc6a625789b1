package httpapi

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/model"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/storage/segment"
)

// readParameters parses the form of a read request. It keeps the first error, which wraps query.ErrInvalid.
type readParameters struct {
	form          url.Values
	now           time.Time
	err           error
	readingsFloor int64 // Set for reads only.
}

func newReadParameters(request *http.Request) *readParameters {
	parameters := &readParameters{now: time.Now()}
	if err := request.ParseForm(); err != nil {
		parameters.fail("%v", err)
	}
	parameters.form = request.Form
	return parameters
}

// newQueryParameters is newReadParameters with the cluster's time in place of the node's clock.
func newQueryParameters(request *http.Request, service *query.Service) *readParameters {
	parameters := newReadParameters(request)
	parameters.now = service.Now()
	return parameters
}

func (p *readParameters) fail(message string, arguments ...any) {
	if p.err == nil {
		p.err = fmt.Errorf("%w: %s", query.ErrInvalid, fmt.Sprintf(message, arguments...))
	}
}

func (p *readParameters) get(name string) string { return p.form.Get(name) }

// preparePatterns must precede the parsing of selectors and expressions, which compiles their regular expressions.
func (p *readParameters) preparePatterns(ticket *query.Ticket) error {
	for _, texts := range [...][]string{p.form["query"], p.form["match[]"]} {
		for index, text := range texts {
			texts[index] = query.SimplifyLiteralLists(text)
		}
	}
	return ticket.ChargePatterns(slices.Concat(p.form["query"], p.form["match[]"]))
}

// parseChoice returns the value that the parameter names, or that of the empty name if it is missing.
func parseChoice[T any](p *readParameters, name string, choices map[string]T, expected string) T {
	value, ok := choices[p.get(name)]
	if !ok {
		p.fail("%s is %.50q, expected %s", name, p.get(name), expected)
	}
	return value
}

var (
	readConsistencies = map[string]query.Consistency{"": query.ConsistencyLeader, "leader": query.ConsistencyLeader, "follower": query.ConsistencyFollower}
	readPrecisions    = map[string]int64{"": 1, "ns": 1, "us": 1e3, "ms": 1e6, "s": 1e9}
	interpolations    = map[string]bool{"": false, "previous": false, "linear": true}
)

func (p *readParameters) parseRequest() query.Request {
	selectors, err := query.ParseSelectors(p.form["match[]"])
	p.err = cmp.Or(p.err, err)
	if len(selectors) == 0 {
		p.fail(`match[] is missing, expected a selector such as power{turbine="t00412"}`)
	}
	request := query.Request{
		Selectors: selectors, Range: p.parseRange(), Timeout: p.parseDuration("timeout"),
		Consistency: parseChoice(p, "consistency", readConsistencies, "leader or follower"),
	}
	if text := p.get("max_series"); text != "" {
		request.MaxSeries, err = strconv.Atoi(text)
		if err != nil || request.MaxSeries <= 0 {
			p.fail("max_series is %.50q, expected a positive integer", text)
		}
	}
	return request
}

func (p *readParameters) parsePrecision() int64 {
	return parseChoice(p, "precision", readPrecisions, "ns, us, ms or s")
}

// parseRange converts the half-open [start, end) to a closed range.
func (p *readParameters) parseRange() row.TimeRange {
	times := row.AllTime
	start, hasStart := p.parseTime("start")
	end, hasEnd := p.parseTime("end")
	switch {
	case hasStart && start.After(time.Unix(0, math.MaxInt64)):
		p.fail("start %.50q is after the year 2262; a number means Unix seconds, whatever precision is", p.get("start"))
	case hasStart && hasEnd && end.Before(start):
		p.fail("end %.50q is before start %.50q", p.get("end"), p.get("start"))
	case hasEnd && !end.After(time.Unix(0, math.MinInt64)):
		return row.TimeRange{Min: 0, Max: -1}
	}
	if hasStart {
		times.Min = aggregate.ClampTime(start)
	}
	if hasEnd {
		times.Max = aggregate.ClampTime(end.Add(-1))
	}
	return times
}

// alignRelativeEdges moves an edge such as now-365d back to the start of its rollup, where only that is retained.
// The client cannot choose a multiple of 10 minutes with that syntax.
func (p *readParameters) alignRelativeEdges(times *row.TimeRange) {
	if strings.HasPrefix(p.get("start"), "now") && times.Min < p.readingsFloor {
		times.Min = segment.LocateBucket(times.Min, segment.TenMinutes).Min
	}
	if strings.HasPrefix(p.get("end"), "now") && times.Max < p.readingsFloor {
		times.Max = segment.Before(segment.LocateBucket(times.Max+1, segment.TenMinutes).Min).Max
	}
}

func (p *readParameters) parseTime(name string) (instant time.Time, ok bool) {
	text := p.get(name)
	if text == "" {
		return instant, false
	}
	instant, ok = ParseTime(text, p.now)
	if !ok {
		p.fail("%s is %.50q, expected RFC 3339 with a zone (2024-03-01T00:00:00Z), Unix seconds with at most nine decimals, now or now-1h", name, text)
	}
	return instant, ok
}

// ParseTime parses the parameter start or end.
func ParseTime(text string, now time.Time) (instant time.Time, ok bool) {
	if text == "now" {
		return now, true
	}
	if ago, isRelative := strings.CutPrefix(text, "now-"); isRelative {
		if duration, err := model.ParseDuration(ago); err == nil {
			return now.Add(-time.Duration(duration)), true
		}
	}
	instant, ok = parseUnixSeconds(text)
	if ok {
		return instant, true
	}
	// A plus sign that a client did not escape arrives as a space.
	instant, err := time.Parse(time.RFC3339Nano, strings.ToUpper(strings.ReplaceAll(text, " ", "+")))
	return instant, err == nil
}

// parseUnixSeconds parses a decimal exactly, which a float64 cannot.
func parseUnixSeconds(text string) (instant time.Time, ok bool) {
	const maxSeconds = 1 << 40 // Far outside the range of timestamps, and safe for time.Unix.
	digits, isNegative := strings.CutPrefix(text, "-")
	whole, fraction, _ := strings.Cut(digits, ".")
	seconds, err := strconv.ParseUint(whole, 10, 64)
	if err != nil || len(fraction) > 9 {
		return instant, false
	}
	nanoseconds, err := strconv.ParseUint(fraction+"000000000"[len(fraction):], 10, 64)
	sign := int64(1)
	if isNegative {
		sign = -1
	}
	return time.Unix(sign*int64(min(seconds, maxSeconds)), sign*int64(nanoseconds)), err == nil
}

// parseDuration returns a positive duration, or 0 if the parameter is missing.
func (p *readParameters) parseDuration(name string) time.Duration {
	text := p.get(name)
	if text == "" {
		return 0
	}
	duration, err := model.ParseDuration(text)
	if err != nil || duration <= 0 {
		p.fail("%s is %.50q, expected a positive duration such as 500ms, 10m or 7d", name, text)
	}
	return time.Duration(duration)
}

// parseList returns the distinct comma-separated items of all occurrences of a parameter.
func (p *readParameters) parseList(name string) (items []string) {
	for item := range strings.SplitSeq(strings.Join(p.form[name], ","), ",") {
		item = strings.TrimSpace(item)
		if item != "" && !slices.Contains(items, item) {
			items = append(items, item)
			if len(items) > maxLabelColumns {
				p.fail("%s has more than the limit of %d items", name, maxLabelColumns)
				return nil
			}
		}
	}
	return items
}

func (p *readParameters) parseBucketing() aggregate.Bucketing {
	bucketing := aggregate.Bucketing{Calendar: aggregate.CalendarUnits[p.get("step")], Zone: p.get("time_zone")}
	if bucketing.Calendar == aggregate.CalendarNone {
		bucketing.Step = int64(p.parseDuration("step"))
	}
	bucketing.Offset = int64(p.parseDuration("offset"))
	return bucketing
}

// parseGrouping returns nil if the series stay apart.
func (p *readParameters) parseGrouping() *aggregate.Grouping {
	if !p.form.Has("group_by") {
		return nil
	}
	return &aggregate.Grouping{Labels: p.parseList("group_by")}
}

// parseAggregation also returns the name of each function as it is written, such as p99.90, and the order, which may be nil.
func (p *readParameters) parseAggregation() (_ aggregate.Aggregation, names []string, order *aggregate.Order) {
	aggregation := aggregate.Aggregation{
		Bucketing: p.parseBucketing(), Grouping: p.parseGrouping(), Analysis: p.parseAnalysis(),
		MaxGap: p.parseDuration("max_gap"), IntegralUnit: p.parseDuration("integral_unit"),
		Linear: parseChoice(p, "interpolation", interpolations, "previous or linear"),
	}
	if names = p.parseList("functions"); len(names) == 0 {
		names = []string{"count", "mean", "min", "max"}
	}
	for _, name := range names {
		function, err := aggregate.ParseFunction(name)
		aggregation.Functions, p.err = append(aggregation.Functions, function), cmp.Or(p.err, err)
	}
	computed := aggregation.Functions
	if order = p.parseOrder(); order != nil {
		computed = append(slices.Clip(computed), order.Function)
	}
	looksBack := len(aggregation.Conditions) > 0 || aggregation.HasBins() && aggregation.Bucketing == aggregate.Bucketing{}
	// A parameter with its default value changes nothing, whether it applies or not.
	if !slices.ContainsFunc(computed, aggregate.Function.IsTimeWeighted) && (aggregation.MaxGap != 0 && !looksBack || aggregation.Linear) {
		p.fail("max_gap and interpolation apply only to the functions time_weighted_mean, integral and coverage; max_gap also to where, and to bin_by without step")
	}
	if !slices.Contains(computed, aggregate.FunctionIntegral) && cmp.Or(aggregation.IntegralUnit, time.Hour) != time.Hour {
		p.fail("integral_unit applies only to the function integral")
	}
	return aggregation, names, order
}
