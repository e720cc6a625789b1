package influxapi

import (
	"cmp"
	"maps"
	"slices"

	"github.com/influxdata/influxql"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxColumnCount bounds the columns of a statement after its wildcards are expanded.
const maxColumnCount = 10_000

// expandWildcards replaces * and regular expressions in the columns and in GROUP BY with names, in subqueries too.
func (x *execution) expandWildcards(statement *influxql.SelectStatement) (err error) {
	statement.RewriteDistinct()
	statement.RewriteTimeFields()
	for _, source := range statement.Sources {
		if subquery, isSubquery := source.(*influxql.SubQuery); isSubquery {
			if err := x.expandWildcards(subquery.Statement); err != nil {
				return err
			}
		}
	}
	if !statement.HasWildcard() {
		return nil
	}
	x.session.HoldSnapshots()
	if err := x.declareExtent(nil); err != nil { // The names are listed without the statement's condition.
		return err
	}
	fields, tags, err := x.listNames(statement)
	if err != nil {
		return err
	}
	if listSubqueries(statement) == nil {
		x.listedTags[statement] = tags
	}
	var dimensions influxql.Dimensions
	for _, dimension := range statement.Dimensions {
		if !isWildcard(dimension.Expr) {
			dimensions = append(dimensions, dimension)
			continue
		}
		for _, tag := range tags {
			if matchesWildcard(dimension.Expr, tag, influxql.TAG) {
				dimensions = append(dimensions, &influxql.Dimension{Expr: &influxql.VarRef{Val: tag}})
			}
		}
	}
	var references []influxql.VarRef
	for name := range fields {
		references = append(references, influxql.VarRef{Val: name, Type: influxql.AnyField})
	}
	for _, tag := range tags {
		if len(fields) > 0 && !statement.HasDimensionWildcard() && !slices.Contains(listTagDimensions(dimensions), tag) {
			references = append(references, influxql.VarRef{Val: tag, Type: influxql.Tag})
		}
	}
	slices.SortStableFunc(references, func(a, b influxql.VarRef) int { return cmp.Compare(a.Val, b.Val) })
	var columns influxql.Fields
	for _, column := range statement.Fields {
		if call := findInnermostCall(column.Expr); isWildcard(column.Expr) || call != nil && isWildcard(call.Args[0]) {
			if err := x.memory.Grow(len(references) * (len(column.String()) + 8) * syntaxBytesPerByte); err != nil {
				return err
			}
		}
		if columns = appendExpansion(columns, column, references, fields); len(columns) > maxColumnCount {
			return newInvalidError("the wildcards match more than %d columns", maxColumnCount)
		}
		if err := x.chargeWork(len(references)); err != nil {
			return err
		}
	}
	if len(columns) == 0 { // No field has the empty name, so the result is empty.
		columns = influxql.Fields{{Expr: &influxql.VarRef{Type: influxql.AnyField}}}
		dimensions, statement.Fill = nil, influxql.NullFill
	}
	statement.Fields, statement.Dimensions = columns, dimensions
	return nil
}

func appendExpansion(columns influxql.Fields, column *influxql.Field, references []influxql.VarRef, kinds map[string]valueKind) influxql.Fields {
	call := findInnermostCall(column.Expr)
	switch {
	case isWildcard(column.Expr):
		for _, reference := range references {
			class := influxql.FIELD
			if reference.Type == influxql.Tag {
				class = influxql.TAG
			}
			if matchesWildcard(column.Expr, reference.Val, class) {
				columns = append(columns, &influxql.Field{Expr: &reference})
			}
		}
	case call != nil && isWildcard(call.Args[0]):
		for _, reference := range references {
			if reference.Type != influxql.Tag && acceptsKind(call.Name, kinds[reference.Val]) && matchesWildcard(call.Args[0], reference.Val, influxql.FIELD) {
				expanded := influxql.CloneExpr(column.Expr)
				findInnermostCall(expanded).Args[0] = &reference
				columns = append(columns, &influxql.Field{Expr: expanded, Alias: column.Name() + "_" + reference.Val})
			}
		}
	default:
		columns = append(columns, column)
	}
	return columns
}

// listNames returns the fields and the sorted tag keys of the statement's sources.
// It reads the fields only for a wildcard in the columns, and their kinds only for one in a numeric function.
func (x *execution) listNames(statement *influxql.SelectStatement) (fields map[string]valueKind, tags []string, err error) {
	fields = map[string]valueKind{}
	if subqueries := listSubqueries(statement); subqueries != nil {
		tagSet := map[string]bool{}
		for _, subquery := range subqueries {
			for _, name := range subquery.ColumnNames()[1:] {
				fields[name] = kindFloat
			}
			for _, tag := range listTagDimensions(subquery.Dimensions) {
				tagSet[tag] = true
			}
		}
		return fields, slices.Sorted(maps.Keys(tagSet)), nil
	}
	measurements, err := x.convertMeasurements(statement.Sources, "", false)
	if err != nil {
		return nil, nil, err
	}
	if tags, err = x.listTagKeys(measurements, row.AllTime); err != nil || !statement.HasFieldWildcard() {
		return nil, tags, err
	}
	if slices.ContainsFunc(statement.Fields, func(column *influxql.Field) bool {
		call := findInnermostCall(column.Expr)
		return call != nil && isWildcard(call.Args[0]) && !acceptsStrings(call.Name)
	}) {
		fields, err = x.listWildcardKinds(measurements)
		return fields, tags, err
	}
	names, err := x.listLabelValues(measurements, row.AllTime, row.FieldLabel)
	for _, name := range names {
		fields[name] = kindNull
	}
	return fields, tags, err
}

// listSubqueries returns nil unless all sources of statement are subqueries.
func listSubqueries(statement *influxql.SelectStatement) (subqueries []*influxql.SelectStatement) {
	for _, source := range statement.Sources {
		subquery, isSubquery := source.(*influxql.SubQuery)
		if !isSubquery {
			return nil
		}
		subqueries = append(subqueries, subquery.Statement)
	}
	return subqueries
}

func listTagDimensions(dimensions influxql.Dimensions) (tags []string) {
	for _, dimension := range dimensions {
		if reference, isReference := dimension.Expr.(*influxql.VarRef); isReference {
			tags = append(tags, reference.Val)
		}
	}
	return tags
}

// findInnermostCall follows first arguments. It returns nil unless that ends at a call with arguments.
func findInnermostCall(expression influxql.Expr) *influxql.Call {
	call, isCall := expression.(*influxql.Call)
	if !isCall || len(call.Args) == 0 {
		return nil
	}
	return cmp.Or(findInnermostCall(call.Args[0]), call)
}

func isWildcard(expression influxql.Expr) bool {
	switch expression.(type) {
	case *influxql.Wildcard, *influxql.RegexLiteral:
		return true
	}
	return false
}

// matchesWildcard takes influxql.FIELD or influxql.TAG as the class of name.
func matchesWildcard(wildcard influxql.Expr, name string, class influxql.Token) bool {
	if pattern, isPattern := wildcard.(*influxql.RegexLiteral); isPattern {
		return pattern.Val.MatchString(name)
	}
	required := wildcard.(*influxql.Wildcard).Type
	return required == class || required == influxql.ILLEGAL
}

// acceptsKind reports whether a wildcard in a call of function stands for the fields of kind.
func acceptsKind(function string, kind valueKind) bool {
	return kind <= kindUnsigned || acceptsStrings(function) || kind == kindBoolean && (function == "min" || function == "max")
}

func acceptsStrings(function string) bool {
	return slices.Contains([]string{"count", "first", "last", "distinct", "mode", "elapsed"}, function)
}
