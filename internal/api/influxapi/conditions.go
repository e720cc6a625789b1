package influxapi

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/influxdata/influxql"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxSelectorCount bounds the union that one read sends to the shards.
const maxSelectorCount = 1000

// selectorUnion matches the series that any of its selectors matches.
type selectorUnion = [][]*labels.Matcher

func matchEqual(name, text string) *labels.Matcher {
	return &labels.Matcher{Type: labels.MatchEqual, Name: name, Value: text}
}

// matchAny returns a matcher for one or more texts. It sorts them, since the shards cache results by selector.
func matchAny(name string, texts []string) (*labels.Matcher, error) {
	texts = slices.Compact(slices.Sorted(slices.Values(texts)))
	if len(texts) == 1 {
		return matchEqual(name, texts[0]), nil
	}
	quoted := make([]string, len(texts))
	for index, text := range texts {
		quoted[index] = regexp.QuoteMeta(text)
	}
	return newMatcher(labels.MatchRegexp, name, strings.Join(quoted, "|"))
}

func newMatcher(kind labels.MatchType, name, pattern string) (*labels.Matcher, error) {
	matcher, err := labels.NewMatcher(kind, name, pattern)
	if err != nil {
		return nil, newInvalidError("matching %.100q: %.200v", name, err)
	}
	return matcher, nil
}

const literalPattern = `(?:[^\\.+*?()|\[\]{}^$]|\\[[:punct:]])*`

var (
	// Grafana writes a variable's value as ^a$, and several as ^(a|b)$.
	anchoredLiteral     = regexp.MustCompile(`^\^(` + literalPattern + `)\$$`)
	anchoredLiteralList = regexp.MustCompile(`^\^\((` + literalPattern + `(?:\|` + literalPattern + `)*)\)\$$`)
	escapedCharacter    = regexp.MustCompile(`\\(.)`)
)

// matchPattern converts an unanchored pattern. It keeps literals recognizable, so that only their shards are read.
func matchPattern(name string, pattern *regexp.Regexp, isNegated bool) (*labels.Matcher, error) {
	equality, search := labels.MatchEqual, labels.MatchRegexp
	if isNegated {
		equality, search = labels.MatchNotEqual, labels.MatchNotRegexp
	}
	if match := anchoredLiteral.FindStringSubmatch(pattern.String()); match != nil {
		return newMatcher(equality, name, escapedCharacter.ReplaceAllString(match[1], "$1"))
	}
	if match := anchoredLiteralList.FindStringSubmatch(pattern.String()); match != nil {
		return newMatcher(search, name, match[1])
	}
	return newMatcher(search, name, ".*(?-s:"+pattern.String()+").*")
}

// intersectSelectors returns the union that matches what both a and b match.
func intersectSelectors(a, b selectorUnion) (product selectorUnion) {
	for _, left := range a {
		for _, right := range b {
			product = append(product, slices.Concat(left, right))
		}
	}
	return product
}

func narrowSelectors(selectors selectorUnion, matchers ...*labels.Matcher) selectorUnion {
	return intersectSelectors(selectors, selectorUnion{matchers})
}

// convertCondition returns selectors for all series in which condition may hold. isExact means that it holds for all
// their readings. The references to tags must have the type influxql.Tag.
func convertCondition(condition influxql.Expr, maxCount int) (selectors selectorUnion, isExact bool, err error) {
	everything := selectorUnion{nil}
	switch condition := condition.(type) {
	case nil:
		return everything, true, nil
	case *influxql.ParenExpr:
		return convertCondition(condition.Expr, maxCount)
	case *influxql.BooleanLiteral:
		if condition.Val {
			return everything, true, nil
		}
		return nil, true, nil
	case *influxql.BinaryExpr:
		if condition.Op != influxql.AND && condition.Op != influxql.OR {
			matcher, err := convertComparison(condition)
			if matcher == nil {
				return everything, false, err
			}
			return selectorUnion{{matcher}}, true, nil
		}
		left, isLeftExact, leftErr := convertCondition(condition.LHS, maxCount)
		right, isRightExact, rightErr := convertCondition(condition.RHS, maxCount)
		switch err = cmp.Or(leftErr, rightErr); {
		case condition.Op == influxql.OR && len(left)+len(right) <= maxCount:
			return append(left, right...), isLeftExact && isRightExact, err
		case condition.Op == influxql.AND && canIntersect(left, right, maxCount):
			return intersectSelectors(left, right), isLeftExact && isRightExact, err
		case condition.Op == influxql.AND:
			return left, false, err
		}
	}
	return everything, false, err
}

// canIntersect reports whether the intersection of a and b has at most maxCount selectors, of a moderate size.
func canIntersect(a, b selectorUnion, maxCount int) bool {
	return len(a)*len(b) <= maxCount && countMatchers(a)*len(b)+countMatchers(b)*len(a) <= 16*maxSelectorCount
}

func countMatchers(selectors selectorUnion) (count int) {
	for _, selector := range selectors {
		count += len(selector)
	}
	return count
}

// convertComparison returns nil unless comparison is that of a tag with a string or a pattern.
func convertComparison(comparison *influxql.BinaryExpr) (*labels.Matcher, error) {
	left, right := comparison.LHS, comparison.RHS
	if _, isReference := right.(*influxql.VarRef); isReference {
		left, right = right, left
	}
	tag, isReference := left.(*influxql.VarRef)
	if !isReference || tag.Type != influxql.Tag {
		return nil, nil
	}
	switch literal := right.(type) {
	case *influxql.RegexLiteral:
		return matchPattern(tag.Val, literal.Val, comparison.Op == influxql.NEQREGEX)
	case *influxql.StringLiteral:
		switch comparison.Op {
		case influxql.EQ:
			return matchEqual(tag.Val, literal.Val), nil
		case influxql.NEQ:
			return newMatcher(labels.MatchNotEqual, tag.Val, literal.Val)
		}
	}
	return nil, nil
}

// splitCondition separates the time range from the rest of a WHERE clause. As in InfluxDB, a bound on
// one side of an OR applies to both sides, which dashboards rely on.
func splitCondition(condition influxql.Expr, clock *influxql.NowValuer) (rest influxql.Expr, times row.TimeRange, err error) {
	if _, hasAlternatives := findTimeReferences(condition); hasAlternatives {
		return nil, times, newUnsupportedError("OR between conditions on time")
	}
	rest, bounds, err := influxql.ConditionExpr(condition, clock)
	if err != nil {
		return nil, times, newInvalidError("%.300v", err)
	}
	times = row.AllTime
	if !bounds.Min.IsZero() {
		times.Min = bounds.Min.UnixNano()
	}
	if !bounds.Max.IsZero() {
		times.Max = bounds.Max.UnixNano()
	}
	return rest, times, nil
}

func findTimeReferences(condition influxql.Expr) (hasTime, hasAlternatives bool) {
	switch condition := condition.(type) {
	case *influxql.VarRef:
		return strings.EqualFold(condition.Val, "time"), false
	case *influxql.ParenExpr:
		return findTimeReferences(condition.Expr)
	case *influxql.BinaryExpr:
		leftHasTime, leftHasAlternatives := findTimeReferences(condition.LHS)
		rightHasTime, rightHasAlternatives := findTimeReferences(condition.RHS)
		return leftHasTime || rightHasTime, leftHasAlternatives || rightHasAlternatives || condition.Op == influxql.OR && leftHasTime && rightHasTime
	}
	return false, false
}

var hasMeasurement = &labels.Matcher{Type: labels.MatchNotEqual, Name: row.MeasurementLabel}

// convertMeasurements returns one selector for each measurement of a FROM clause.
// If spansPolicies is set, a measurement without a retention policy stands for all those of its database.
func (x *execution) convertMeasurements(sources influxql.Sources, database string, spansPolicies bool) (selectors selectorUnion, err error) {
	if len(sources) > maxSelectorCount {
		return nil, newInvalidError("FROM has %d measurements, expected at most %d", len(sources), maxSelectorCount)
	}
	for _, source := range sources {
		measurement, isMeasurement := source.(*influxql.Measurement)
		if !isMeasurement {
			return nil, newUnsupportedError("FROM with both a measurement and a subquery")
		}
		sourceDatabase := cmp.Or(measurement.Database, database, x.request.Database)
		bucket := matchEqual(row.BucketLabel, row.NormalizeBucket(row.FormatBucket(sourceDatabase, cmp.Or(measurement.RetentionPolicy, x.request.RetentionPolicy))))
		if spansPolicies && measurement.RetentionPolicy == "" {
			pattern := regexp.QuoteMeta(row.NormalizeBucket(sourceDatabase)) + "|" + regexp.QuoteMeta(cmp.Or(sourceDatabase, row.DefaultBucket)) + "/.+"
			if bucket, err = newMatcher(labels.MatchRegexp, row.BucketLabel, pattern); err != nil {
				return nil, err
			}
		}
		selector := []*labels.Matcher{bucket, hasMeasurement}
		if measurement.Regex != nil {
			name, err := matchPattern(row.MeasurementLabel, measurement.Regex.Val, false)
			if err != nil {
				return nil, err
			}
			selector = append(selector, name)
		} else if measurement.Name != "" {
			selector[1] = matchEqual(row.MeasurementLabel, measurement.Name)
		}
		selectors = append(selectors, selector)
	}
	return selectors, nil
}
