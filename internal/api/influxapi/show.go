package influxapi

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/influxdata/influxql"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const defaultRetentionPolicy = "autogen"

var (
	kindNames  = [...]string{kindFloat: "float", kindInteger: "integer", kindUnsigned: "unsigned", kindBoolean: "boolean", kindString: "string"}
	keyEscaper = strings.NewReplacer(",", `\,`, " ", `\ `, "=", `\=`)
	// nameEscaper is for the measurement of a series key.
	nameEscaper = strings.NewReplacer(",", `\,`, " ", `\ `)
)

// listing is a SHOW statement.
type listing struct {
	*execution
	writer        *Writer
	limit, offset int // Of the rows of each series.
	measurements  selectorUnion
	condition     influxql.Expr // Without its times. May be nil.
	selectors     selectorUnion // The series of measurements in which condition holds.
	times         row.TimeRange
}

func (x *execution) executeShow(statement influxql.Statement, writer *Writer) error {
	l := &listing{execution: x, writer: writer, times: row.AllTime}
	var run func() error
	var database string
	var sources influxql.Sources
	var condition influxql.Expr
	var sortFields influxql.SortFields
	switch s := statement.(type) {
	case *influxql.ShowDatabasesStatement:
		if err := l.declareExtent(nil); err != nil {
			return err
		}
		return l.showDatabases()
	case *influxql.ShowRetentionPoliciesStatement:
		database, run = s.Database, l.showRetentionPolicies
	case *influxql.ShowMeasurementsStatement:
		database, condition, sortFields, l.limit, l.offset, run = s.Database, s.Condition, s.SortFields, s.Limit, s.Offset, l.showMeasurements
		if s.Source != nil {
			sources = influxql.Sources{s.Source}
		}
	case *influxql.ShowSeriesStatement:
		database, sources, condition, sortFields, l.limit, l.offset, run = s.Database, s.Sources, s.Condition, s.SortFields, s.Limit, s.Offset, l.showSeries
	case *influxql.ShowFieldKeysStatement:
		database, sources, sortFields, l.limit, l.offset = s.Database, s.Sources, s.SortFields, s.Limit, s.Offset
		run = func() error { return l.showByMeasurement([]string{"fieldKey", "fieldType"}, l.listFieldKeys) }
	case *influxql.ShowTagKeysStatement:
		if s.SLimit != 0 || s.SOffset != 0 {
			return newUnsupportedError("SLIMIT or SOFFSET in SHOW TAG KEYS")
		}
		database, sources, condition, sortFields, l.limit, l.offset = s.Database, s.Sources, s.Condition, s.SortFields, s.Limit, s.Offset
		run = func() error {
			return l.showByMeasurement([]string{"tagKey"}, func(selectors selectorUnion) ([]string, error) { return l.listTagKeys(selectors, l.times) })
		}
	case *influxql.ShowTagValuesStatement:
		database, sources, condition, sortFields, l.limit, l.offset = s.Database, s.Sources, s.Condition, s.SortFields, s.Limit, s.Offset
		run = func() error {
			return l.showByMeasurement([]string{"key", "value"}, func(selectors selectorUnion) ([]string, error) { return l.listTagValues(s, selectors) })
		}
	default:
		return newUnsupportedError("the statement %s", nameStatement(statement))
	}
	if len(sortFields) > 0 {
		return newUnsupportedError("ORDER BY in %s", nameStatement(statement))
	}
	if err := l.compileFilter(database, sources, condition); err != nil || len(l.selectors) == 0 {
		return err
	}
	extent := l.selectors
	if _, listsMeasurements := statement.(*influxql.ShowMeasurementsStatement); listsMeasurements {
		extent = l.collectComparedSelectors(l.condition)
	}
	if err := l.declareExtent(extent); err != nil {
		return err
	}
	return run()
}

// nameStatement returns the leading keywords of statement. The rest may hold a password.
func nameStatement(statement influxql.Statement) string {
	words := strings.Fields(statement.String())
	end := slices.IndexFunc(words, func(word string) bool {
		return influxql.Lookup(word) == influxql.IDENT || slices.Contains([]string{"FROM", "WHERE", "ON", "WITH", "FOR", "SELECT", "ORDER"}, word)
	})
	if end > 0 {
		words = words[:end]
	}
	return strings.Join(words, " ")
}

func (l *listing) compileFilter(database string, sources influxql.Sources, condition influxql.Expr) (err error) {
	if len(sources) == 0 {
		sources = influxql.Sources{&influxql.Measurement{}}
	}
	measurements, err := l.convertMeasurements(sources, database, true)
	if err != nil {
		return err
	}
	if condition, l.times, err = splitCondition(condition, &influxql.NowValuer{Now: l.now}); err != nil {
		return err
	}
	influxql.WalkFunc(condition, func(node influxql.Node) {
		if reference, isReference := node.(*influxql.VarRef); isReference && reference.Val == "_name" {
			*reference = influxql.VarRef{Val: row.MeasurementLabel, Type: influxql.Tag}
		}
	})
	if _, err = l.markTags(condition, measurements, nil, false); err != nil {
		return err
	}
	selectors, isExact, err := convertCondition(condition, maxSelectorCount/len(measurements))
	if err == nil && !isExact {
		return newUnsupportedError("SHOW with a condition other than up to %d alternatives of tag comparisons and time", maxSelectorCount)
	}
	l.measurements, l.condition, l.selectors = measurements, condition, intersectSelectors(measurements, selectors)
	return err
}

// writeSeries writes texts as rows of len(columns) cells, within LIMIT and OFFSET.
func (l *listing) writeSeries(name string, columns, texts []string) error {
	rowCount := len(texts)/len(columns) - l.offset
	if l.limit > 0 {
		rowCount = min(rowCount, l.limit)
	}
	if rowCount <= 0 {
		return nil
	}
	err := l.writer.beginSeries(&seriesHeader{name: name, columns: columns})
	cells := make([]value, len(columns))
	for rowIndex := l.offset; rowIndex < l.offset+rowCount && err == nil; rowIndex++ {
		for index := range cells {
			cells[index] = makeString(texts[rowIndex*len(cells)+index])
		}
		err = cmp.Or(l.writer.writeRow(0, cells), l.chargeWork(len(cells)))
	}
	return err
}

func (l *listing) showDatabases() error {
	buckets, err := l.listLabelValues(selectorUnion{{hasMeasurement}}, l.times, row.BucketLabel)
	if err != nil {
		return err
	}
	measurements, err := l.listLabelValues(selectorUnion{{hasMeasurement, matchEqual(row.BucketLabel, "")}}, l.times, row.MeasurementLabel)
	if err != nil {
		return err
	}
	if len(measurements) > 0 {
		buckets = append(buckets, row.DefaultBucket)
	}
	for index, bucket := range buckets {
		buckets[index], _, _ = strings.Cut(bucket, "/")
	}
	slices.Sort(buckets)
	return l.writeSeries("databases", []string{"name"}, slices.Compact(buckets))
}

func (l *listing) showRetentionPolicies() error {
	buckets, err := l.listLabelValues(l.selectors, l.times, row.BucketLabel)
	if err != nil {
		return err
	}
	policies := []string{defaultRetentionPolicy}
	for _, bucket := range buckets {
		if _, policy, _ := strings.Cut(bucket, "/"); policy != "" && policy != defaultRetentionPolicy {
			policies = append(policies, policy)
		}
	}
	err = l.writer.beginSeries(&seriesHeader{columns: []string{"name", "duration", "shardGroupDuration", "replicaN", "default"}})
	period := makeString(l.retention.ReadingsPeriod().String())
	for index := 0; index < len(policies) && err == nil; index++ {
		// Clients parse the two cells that have no meaning here, so those hold InfluxDB's defaults.
		err = l.writer.writeRow(0, []value{makeString(policies[index]), period, makeString("168h0m0s"), makeInteger(1), makeBoolean(index == 0)})
	}
	return err
}

func (l *listing) showMeasurements() error {
	names, err := l.listMeasurements(l.condition)
	if err != nil {
		return err
	}
	return l.writeSeries("measurements", []string{"name"}, names)
}

// listMeasurements returns the sorted measurements in which condition holds. As in InfluxDB, each comparison applies to
// all values that a measurement has for the tag: = and =~ need a match, and != and !~ need a value but no match.
func (l *listing) listMeasurements(condition influxql.Expr) ([]string, error) {
	switch condition := condition.(type) {
	case *influxql.ParenExpr:
		return l.listMeasurements(condition.Expr)
	case *influxql.BinaryExpr:
		if condition.Op != influxql.AND && condition.Op != influxql.OR {
			return l.listComparedMeasurements(condition)
		}
		left, err := l.listMeasurements(condition.LHS)
		if err != nil {
			return nil, err
		}
		right, err := l.listMeasurements(condition.RHS)
		if condition.Op == influxql.AND {
			return filterNames(left, right, true), err
		}
		return slices.Compact(slices.Sorted(slices.Values(append(left, right...)))), err
	}
	selectors, _, _ := convertCondition(condition, 1) // It is nil or a boolean.
	return l.listLabelValues(intersectSelectors(l.measurements, selectors), l.times, row.MeasurementLabel)
}

// collectComparedSelectors returns the series that listMeasurements reads for condition.
func (l *listing) collectComparedSelectors(condition influxql.Expr) selectorUnion {
	switch condition := condition.(type) {
	case *influxql.ParenExpr:
		return l.collectComparedSelectors(condition.Expr)
	case *influxql.BinaryExpr:
		if condition.Op == influxql.AND || condition.Op == influxql.OR {
			return slices.Concat(l.collectComparedSelectors(condition.LHS), l.collectComparedSelectors(condition.RHS))
		}
		if included, _, err := l.selectComparedSeries(condition); err == nil { // listComparedMeasurements reports the error.
			return included
		}
	}
	return l.measurements
}

// selectComparedSeries returns the series that make a measurement satisfy comparison, and those of them that prevent it.
func (l *listing) selectComparedSeries(comparison *influxql.BinaryExpr) (included, excluded selectorUnion, err error) {
	matcher, err := convertComparison(comparison) // compileFilter has refused other expressions.
	if err != nil {
		return nil, nil, err
	}
	tagged := narrowSelectors(l.measurements, &labels.Matcher{Type: labels.MatchNotEqual, Name: matcher.Name})
	if comparison.Op != influxql.NEQ && comparison.Op != influxql.NEQREGEX {
		return narrowSelectors(tagged, matcher), nil, nil
	}
	if matcher, err = matcher.Inverse(); err != nil {
		return nil, nil, err
	}
	return tagged, narrowSelectors(tagged, matcher), nil
}

func (l *listing) listComparedMeasurements(comparison *influxql.BinaryExpr) ([]string, error) {
	included, excluded, err := l.selectComparedSeries(comparison)
	if err != nil {
		return nil, err
	}
	names, err := l.listLabelValues(included, l.times, row.MeasurementLabel)
	if err != nil || len(excluded) == 0 {
		return names, err
	}
	excludedNames, err := l.listLabelValues(excluded, l.times, row.MeasurementLabel)
	return filterNames(names, excludedNames, false), err
}

// filterNames keeps the names whose presence in sortedNames equals isPresent.
func filterNames(names, sortedNames []string, isPresent bool) []string {
	return slices.DeleteFunc(names, func(name string) bool {
		_, isFound := slices.BinarySearch(sortedNames, name)
		return isFound != isPresent
	})
}

// showByMeasurement writes one series for each measurement, with the cells that listCells returns.
func (l *listing) showByMeasurement(columns []string, listCells func(selectorUnion) ([]string, error)) (err error) {
	var names []string
	for _, selector := range l.selectors {
		name := selector[1] // See convertMeasurements.
		if name == hasMeasurement {
			if names, err = l.listLabelValues(l.selectors, l.times, row.MeasurementLabel); err != nil {
				return err
			}
			break
		}
		names = append(names, name.Value)
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		cells, err := listCells(narrowSelectors(l.selectors, matchEqual(row.MeasurementLabel, name)))
		if err == nil {
			err = l.writeSeries(name, columns, cells)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *listing) listFieldKeys(selectors selectorUnion) (cells []string, err error) {
	kinds, err := l.listFieldKinds(selectors)
	for _, name := range slices.Sorted(maps.Keys(kinds)) {
		cells = append(cells, name, kindNames[kinds[name]])
	}
	return cells, err
}

func (l *listing) listTagValues(statement *influxql.ShowTagValuesStatement, selectors selectorUnion) (cells []string, err error) {
	var keys []string
	switch literal := statement.TagKeyExpr.(type) {
	case *influxql.ListLiteral:
		keys = slices.Compact(slices.Sorted(slices.Values(literal.Vals)))
	case *influxql.RegexLiteral:
		keys, err = l.listTagKeys(selectors, l.times)
		keys = slices.DeleteFunc(keys, func(key string) bool { return literal.Val.MatchString(key) != (statement.Op == influxql.EQREGEX) })
	case *influxql.StringLiteral:
		keys = []string{literal.Val}
		if statement.Op == influxql.NEQ {
			keys, err = l.listTagKeys(selectors, l.times)
			keys = slices.DeleteFunc(keys, func(key string) bool { return key == literal.Val })
		}
	}
	keys = slices.DeleteFunc(keys, isReservedLabel)
	for index := 0; index < len(keys) && err == nil; index++ {
		var texts []string
		texts, err = l.listLabelValues(selectors, l.times, keys[index])
		sizeBytes := 0
		for _, text := range texts {
			cells = append(cells, keys[index], text)
			sizeBytes += entryBytes + len(text)
		}
		err = cmp.Or(err, l.memory.Grow(sizeBytes))
	}
	return cells, err
}

func (l *listing) showSeries() error {
	keys := map[string]struct{}{}
	var previousKey string
	err := l.service.Series(l.ctx, l.prepareRead(l.selectors, l.times), func(series *query.Series) error {
		if previousKey == string(series.Key) {
			return nil
		}
		previousKey = string(series.Key)
		key := nameEscaper.Replace(string(row.FindLabel(series.Key, row.MeasurementLabel)))
		for name, text, rest, ok := row.CutLabel(series.Key); ok; name, text, rest, ok = row.CutLabel(rest) {
			if !isReservedLabel(string(name)) {
				key += "," + keyEscaper.Replace(string(name)) + "=" + keyEscaper.Replace(string(text))
			}
		}
		keys[key] = struct{}{}
		return l.memory.Grow(entryBytes + len(key))
	})
	if err != nil {
		return err
	}
	return l.writeSeries("", []string{"key"}, slices.Sorted(maps.Keys(keys)))
}
