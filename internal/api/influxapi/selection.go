package influxapi

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/influxdata/influxql"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
	"github.com/juniper-grid/sensorlog/internal/sys/wire"
)

// selection is a compiled SELECT, which runs once.
type selection struct {
	*execution
	statement *influxql.SelectStatement
	depth     int // The number of enclosing statements.

	times      row.TimeRange
	grid       bucketGrid
	fill       influxql.FillOption
	dimensions []string // The sorted tag keys of GROUP BY.
	// orderMask is -1 for descending time, and otherwise 0. Rows ascend in timestamp^orderMask.
	orderMask int64

	// A selection reads either subqueries or the series of selectors.
	subqueries              []*influxql.SelectStatement
	subqueryColumns         map[string]bool
	measurements, selectors selectorUnion
	filters                 []fieldFilter
	hasAssumedTags          bool // See markTags.
	// condition is what neither selectors nor filters express, or nil.
	condition evaluator
	// conditionNames holds the fields and tags that WHERE names.
	conditionNames []influxql.VarRef

	// An input row has a slot for each field and tag that the statement names.
	fieldSlots, tagSlots map[string]int
	slotCount            int

	columns         []evaluator
	aggregates      []*aggregateCall
	transformations []*transformation
	// maxExtraStepCount bounds how many of expressionScope.extraStepCount are read. The others are only filled.
	maxExtraStepCount int
	// previousReadings holds the state of each fillReadings, within one series.
	previousReadings []*value
	// hasPlainFields and hasTransformedFields mean that a column names a field or tag outside any aggregate, without or within a transformation.
	hasPlainFields, hasTransformedFields bool

	groups        map[string]*group
	groupIdentity []byte
	// ignoredGroup is nil unless wildcards were expanded. It takes the sources with a tag that was not listed then, which would
	// otherwise lack a column or join a wrong group. They were created during the request, so the answer may omit them.
	ignoredGroup *group
}

// group is one series of the result.
type group struct {
	labels []string  // The measurement, and then the value of each dimension.
	points [][]point // By aggregate.
}

// compileSelection takes a statement without wildcards. outer is nil unless it is a subquery, which bounds then limit.
func (x *execution) compileSelection(statement *influxql.SelectStatement, outer *selection, bounds row.TimeRange) (*selection, error) {
	s := &selection{
		execution: x, statement: statement, fill: statement.Fill, subqueries: listSubqueries(statement), grid: bucketGrid{location: statement.Location},
		fieldSlots: map[string]int{}, tagSlots: map[string]int{}, groups: map[string]*group{}, subqueryColumns: map[string]bool{},
		maxExtraStepCount: findMaxExtraStepCount(statement.Fields),
	}
	switch {
	case statement.Target != nil:
		return nil, newUnsupportedError("SELECT INTO")
	case len(statement.Fields) == 0:
		return nil, newInvalidError("at least 1 non-time field must be queried")
	case statement.Location == time.Local: // Nodes may disagree about it.
		return nil, newUnsupportedError("tz('Local')")
	case !statement.TimeAscending():
		s.orderMask = -1
	}
	if err := s.compileDimensions(); err != nil {
		return nil, err
	}
	hasOwnStep := s.grid.step > 0
	if outer != nil {
		if err := s.inheritOptions(outer); err != nil {
			return nil, err
		}
		s.maxExtraStepCount = max(s.maxExtraStepCount, outer.maxExtraStepCount-1) // The outer moving_average has used one.
	}
	slices.Sort(s.dimensions)
	s.dimensions = slices.Compact(s.dimensions)
	condition, times, err := splitCondition(statement.Condition, &influxql.NowValuer{Now: x.now, Location: s.grid.location})
	if err != nil {
		return nil, err
	}
	s.times = row.TimeRange{Min: max(times.Min, bounds.Min), Max: min(times.Max, bounds.Max)}
	if s.grid.step > 0 && s.times.Max == row.AllTime.Max {
		s.times.Max = x.now.UnixNano()
	}
	for _, subquery := range s.subqueries {
		for _, name := range subquery.ColumnNames()[1:] {
			s.subqueryColumns[name] = true
		}
	}
	for _, column := range statement.Fields {
		if err := s.compileColumn(column.Expr); err != nil {
			return nil, err
		}
	}
	if err := s.checkColumns(hasOwnStep); err != nil {
		return nil, err
	}
	if _, hasWildcards := x.listedTags[statement]; hasWildcards {
		s.ignoredGroup = &group{labels: make([]string, 1+len(s.dimensions)), points: make([][]point, len(s.aggregates))}
	}
	return s, s.compileCondition(condition)
}

func (s *selection) inheritOptions(outer *selection) error {
	s.depth = outer.depth + 1
	if s.depth > maxSubqueryDepth {
		return newInvalidError("subqueries are nested more than %d deep", maxSubqueryDepth)
	}
	if len(s.statement.SortFields) > 0 && s.orderMask != outer.orderMask {
		return newInvalidError("subqueries must be ordered in the same direction as the query itself")
	}
	s.orderMask = outer.orderMask
	s.dimensions = append(s.dimensions, outer.dimensions...)
	s.grid.location = cmp.Or(s.grid.location, outer.grid.location)
	if s.grid.step == 0 {
		s.grid.step, s.grid.offset = outer.grid.step, outer.grid.offset
	}
	if s.fill == influxql.NullFill {
		s.fill = influxql.NoFill
	}
	return nil
}

func (s *selection) compileDimensions() error {
	for _, dimension := range s.statement.Dimensions {
		if reference, isReference := dimension.Expr.(*influxql.VarRef); isReference && !strings.EqualFold(reference.Val, "time") {
			s.dimensions = append(s.dimensions, reference.Val)
			continue
		}
		call, isCall := dimension.Expr.(*influxql.Call)
		if !isCall || call.Name != "time" || len(call.Args) < 1 || len(call.Args) > 2 || s.grid.step > 0 {
			return newInvalidError("GROUP BY has %.100s, expected tags and at most one time(interval[, offset])", dimension)
		}
		step, err := parseDurationArgument(call, 0, 0)
		if err != nil {
			return err
		}
		s.grid.step = step
		if len(call.Args) == 1 {
			continue
		}
		argument := influxql.Reduce(call.Args[1], &influxql.NowValuer{Now: s.now})
		if text, isString := argument.(*influxql.StringLiteral); isString {
			if instant, err := text.ToTimeLiteral(s.grid.location); err == nil {
				argument = instant
			}
		}
		switch offset := argument.(type) {
		case *influxql.DurationLiteral:
			s.grid.offset = int64(offset.Val) % step
		case *influxql.TimeLiteral:
			s.grid.offset = int64(offset.Val.Sub(offset.Val.Truncate(time.Duration(step))))
		default:
			return newInvalidError("time dimension offset must be duration or now()")
		}
	}
	return nil
}

func (s *selection) compileColumn(expression influxql.Expr) error {
	column, err := s.compileExpression(expression, expressionScope{})
	if err == nil && s.slotCount == 0 {
		return newInvalidError("field must contain at least one variable")
	}
	s.columns = append(s.columns, column)
	if call, isCall := expression.(*influxql.Call); err == nil && isCall && (call.Name == "top" || call.Name == "bottom") {
		s.columns = append(s.columns, s.aggregates[len(s.aggregates)-1].keys...)
	}
	return err
}

func (s *selection) checkColumns(hasOwnStep bool) error {
	switch {
	case len(s.aggregates) == 0 && hasOwnStep:
		return newInvalidError("GROUP BY requires at least one aggregate function")
	case len(s.aggregates) > 0 && s.hasTransformedFields:
		return newUnsupportedError("an aggregate beside a transformation of readings")
	case s.hasPlainFields && (len(s.transformations) > 0 || len(s.aggregates) > 0 && !s.hasSoleSelector()):
		return newInvalidError("mixing aggregate and non-aggregate queries is not supported")
	}
	for _, call := range s.aggregates {
		if call.hasSeveralPoints() && len(s.aggregates) > 1 {
			return newInvalidError("function %s() cannot be combined with other functions", call.function)
		}
	}
	return nil
}

// hasSoleSelector reports whether the only aggregate picks readings, which then keep their other fields and tags.
func (s *selection) hasSoleSelector() bool {
	return len(s.aggregates) == 1 && slices.Contains([]string{"first", "last", "min", "max", "percentile", "top", "bottom"}, s.aggregates[0].function)
}

// compileCondition divides the terms of condition among the selectors, the filters and what remains to be evaluated for each row.
func (s *selection) compileCondition(condition influxql.Expr) (err error) {
	if s.subqueries == nil {
		if s.measurements, err = s.convertMeasurements(s.statement.Sources, "", false); err != nil {
			return err
		}
		if s.hasAssumedTags, err = s.markTags(condition, s.measurements, s.listFields(), s.mayAssumeTags && s.depth == 0); err != nil {
			return err
		}
		s.selectors = s.measurements
	}
	s.conditionNames = influxql.ExprNames(condition)
	return s.compileTerm(condition)
}

func (s *selection) compileTerm(term influxql.Expr) error {
	switch term := term.(type) {
	case nil:
		return nil
	case *influxql.ParenExpr:
		return s.compileTerm(term.Expr)
	case *influxql.BinaryExpr:
		if term.Op == influxql.AND {
			return cmp.Or(s.compileTerm(term.LHS), s.compileTerm(term.RHS))
		}
	}
	if s.subqueries == nil {
		selectors, isExact, err := convertCondition(term, maxSelectorCount)
		if err != nil {
			return err
		}
		if canIntersect(s.selectors, selectors, maxSelectorCount) {
			s.selectors = intersectSelectors(s.selectors, selectors)
		} else {
			isExact = false
		}
		if isExact || s.compileFilter(term) {
			return nil
		}
	}
	earlier := s.condition
	added, err := s.compileExpression(term, expressionScope{isCondition: true})
	if s.condition = added; earlier != nil {
		s.condition = func(current *frame) value { return makeBoolean(earlier(current).isTrue() && added(current).isTrue()) }
	}
	return err
}

func (s *selection) listFields() []string { return slices.Collect(maps.Keys(s.fieldSlots)) }

// extendRange adds stepCount buckets before the first row, from which a transformation takes its first input.
func (s *selection) extendRange(stepCount int) row.TimeRange {
	times := s.times
	for range stepCount {
		if s.orderMask == 0 {
			times.Min = aggregate.AddClamped(times.Min, -s.grid.step)
		} else {
			times.Max = aggregate.AddClamped(times.Max, s.grid.step)
		}
	}
	return times
}

func (s *selection) allocateSlot(slots map[string]int, name string) int {
	if _, isAllocated := slots[name]; !isAllocated {
		slots[name] = s.slotCount
		s.slotCount++
	}
	return slots[name]
}

// findGroup returns the group of the source with the given key.
func (s *selection) findGroup(key []byte) (*group, error) {
	for name, _, rest, ok := row.CutLabel(key); ok && s.ignoredGroup != nil; name, _, rest, ok = row.CutLabel(rest) {
		if _, isListed := slices.BinarySearch(s.listedTags[s.statement], string(name)); !isListed && !isReservedLabel(string(name)) {
			return s.ignoredGroup, nil
		}
	}
	s.groupIdentity = wire.AppendBytes(s.groupIdentity[:0], row.FindLabel(key, row.MeasurementLabel))
	for _, tag := range s.dimensions {
		s.groupIdentity = wire.AppendBytes(s.groupIdentity, row.FindLabel(key, tag))
	}
	if found := s.groups[string(s.groupIdentity)]; found != nil {
		return found, nil
	}
	added := &group{labels: []string{string(row.FindLabel(key, row.MeasurementLabel))}, points: make([][]point, len(s.aggregates))}
	for _, tag := range s.dimensions {
		added.labels = append(added.labels, string(row.FindLabel(key, tag)))
	}
	s.groups[string(s.groupIdentity)] = added
	return added, s.memory.Grow(2*(entryBytes+len(s.groupIdentity)) + valueBytes*(len(added.labels)+len(added.points)))
}

// compareGroups gives the order in which the result's series are computed. ORDER BY time DESC reverses it too, unless the result is reversed later.
func (s *selection) compareGroups(a, b *group) int {
	if s.needsReversal() {
		return slices.Compare(a.labels, b.labels)
	}
	return slices.Compare(a.labels, b.labels) * int(s.orderMask|1)
}
