package influxapi

import (
	"errors"
	"slices"

	"github.com/influxdata/influxql"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// errTagsUnproven restarts a statement that has assumed names to be tags, and has then matched no series.
var errTagsUnproven = errors.New("no series has the assumed tags")

// markTags gives the type influxql.Tag to the names in condition that are tags. A name without a type that is
// compared with text is a tag, unless the measurements have a field of that name and no such tag.
// An unknown name is no tag in an equation of two names, or farm = "north" would hold wherever farm is absent.
//
// Nothing is cached, since a deletion can remove a tag. To save a panel the lookup, mayAssume takes the names for tags if
// the condition then matches only series that have all of them. Any matching series proves that, and isAssumed asks the caller to check.
// fields, unless empty, holds the fields that the statement reads.
func (x *execution) markTags(condition influxql.Expr, measurements selectorUnion, fields []string, mayAssume bool) (isAssumed bool, err error) {
	var candidates []*influxql.VarRef
	equatesNames := map[*influxql.VarRef]bool{}
	influxql.WalkFunc(condition, func(node influxql.Node) {
		if comparison, isBinary := node.(*influxql.BinaryExpr); isBinary && mayBeText(comparison.LHS) && mayBeText(comparison.RHS) {
			left, _ := comparison.LHS.(*influxql.VarRef)
			right, _ := comparison.RHS.(*influxql.VarRef)
			for _, reference := range []*influxql.VarRef{left, right} {
				if reference != nil && reference.Type == influxql.Unknown {
					reference.Type, candidates = influxql.Tag, append(candidates, reference)
					equatesNames[reference] = comparison.Op == influxql.EQ && left != nil && right != nil
				}
			}
		}
	})
	if len(candidates) == 0 {
		return false, nil
	}
	schema := x.detachSession()
	var matchedTags []string
	// An error is reported later, unless its name turns out to be a field.
	if selectors, _, err := convertCondition(condition, maxSelectorCount); err == nil && len(selectors) > 0 && canIntersect(measurements, selectors, maxSelectorCount) {
		if mayAssume && !slices.ContainsFunc(candidates, func(reference *influxql.VarRef) bool { return !requiresLabel(selectors, reference.Val) }) {
			return true, nil
		}
		// This reads only the shards that the statement reads anyway.
		if matchedTags, err = schema.listTagsOfFields(intersectSelectors(measurements, selectors), fields); err != nil {
			return false, err
		}
	}
	isField := map[string]bool{}
	for _, reference := range candidates {
		name := reference.Val
		if _, isKnown := isField[name]; !isKnown && !slices.Contains(matchedTags, name) {
			if isField[name], err = schema.hasSeries(narrowSelectors(measurements, matchEqual(row.FieldLabel, name))); err != nil {
				return false, err
			}
		}
		if slices.Contains(matchedTags, name) || !isField[name] && !equatesNames[reference] {
			continue
		}
		isTag, err := schema.hasSeries(narrowSelectors(measurements, &labels.Matcher{Type: labels.MatchNotEqual, Name: name}))
		if err != nil {
			return false, err
		}
		if !isTag || isReservedLabel(name) {
			reference.Type = influxql.AnyField
		}
	}
	return false, nil
}

func mayBeText(operand influxql.Expr) bool {
	switch operand.(type) {
	case *influxql.VarRef, *influxql.StringLiteral, *influxql.RegexLiteral:
		return true
	}
	return false
}

// requiresLabel reports whether selectors match only series that have the label.
func requiresLabel(selectors selectorUnion, name string) bool {
	return !slices.ContainsFunc(selectors, func(selector []*labels.Matcher) bool {
		return !slices.ContainsFunc(selector, func(matcher *labels.Matcher) bool { return matcher.Name == name && !matcher.Matches("") })
	})
}

// listTagsOfFields returns the tag keys of the series of selectors that have one of fields, or any name if that is empty.
func (x *execution) listTagsOfFields(selectors selectorUnion, fields []string) ([]string, error) {
	if len(fields) > 0 {
		matcher, err := matchAny(row.FieldLabel, fields)
		if err != nil {
			return nil, err
		}
		selectors = narrowSelectors(selectors, matcher)
	}
	return x.listTagKeys(selectors, row.AllTime)
}

func (x *execution) hasSeries(selectors selectorUnion) (bool, error) {
	names, err := x.listLabelValues(selectors, row.AllTime, row.MeasurementLabel)
	return len(names) > 0, err
}
