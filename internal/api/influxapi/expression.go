package influxapi

import (
	"cmp"
	"math"
	"slices"

	"github.com/influxdata/influxql"
)

// frame is the input of the expressions for one row.
type frame struct {
	timestamp  int64
	slots      []value
	aggregates []aggregateCell
	// isPresent is set by each term that has a point at timestamp, which may be null. Without one, there is no row.
	isPresent bool
}

type aggregateCell struct {
	value     value
	isPresent bool
}

// evaluator computes an expression. That of a column runs once for each row, since transformations have state.
type evaluator func(*frame) value

// expressionScope describes what encloses an expression.
type expressionScope struct {
	isCondition, isAggregated, isTransformed bool
	// extraStepCount is the number of buckets that the enclosing transformations need before the range.
	extraStepCount int
}

var (
	unaryFunctions = map[string]func(float64) float64{
		"abs": math.Abs, "ceil": math.Ceil, "floor": math.Floor, "round": math.Round,
		"sin": math.Sin, "cos": math.Cos, "tan": math.Tan, "asin": math.Asin, "acos": math.Acos, "atan": math.Atan,
		"exp": math.Exp, "ln": math.Log, "log2": math.Log2, "log10": math.Log10, "sqrt": math.Sqrt,
	}
	binaryFunctions = map[string]func(float64, float64) float64{
		"atan2": math.Atan2, "pow": math.Pow, "log": func(number, base float64) float64 { return math.Log(number) / math.Log(base) },
	}
	castKinds = map[influxql.DataType]valueKind{
		influxql.Float: kindFloat, influxql.Integer: kindInteger, influxql.Unsigned: kindUnsigned, influxql.Boolean: kindBoolean, influxql.String: kindString,
	}
)

func (s *selection) compileExpression(expression influxql.Expr, scope expressionScope) (evaluator, error) {
	var constant value
	switch expression := expression.(type) {
	case *influxql.ParenExpr:
		return s.compileExpression(expression.Expr, scope)
	case *influxql.VarRef:
		return s.compileReference(expression, scope), nil
	case *influxql.BinaryExpr:
		return s.compileOperator(expression, scope)
	case *influxql.Call:
		return s.compileCall(expression, scope)
	case *influxql.NumberLiteral:
		constant = makeFloat(expression.Val)
	case *influxql.IntegerLiteral:
		constant = makeInteger(expression.Val)
	case *influxql.UnsignedLiteral:
		constant = value{kind: kindUnsigned, bits: expression.Val}
	case *influxql.BooleanLiteral:
		constant = makeBoolean(expression.Val)
	case *influxql.StringLiteral:
		constant = makeString(expression.Val)
	default:
		return nil, newUnsupportedError("%.100s in an expression", expression)
	}
	return func(*frame) value { return constant }, nil
}

// compileReference reads a name without a type as the field or, where the row has none, as the tag.
func (s *selection) compileReference(reference *influxql.VarRef, scope expressionScope) evaluator {
	if scope.isTransformed {
		s.hasTransformedFields = true
	} else if !scope.isCondition && !scope.isAggregated {
		s.hasPlainFields = true
	}
	isColumn := s.subqueryColumns[reference.Val]
	if !isColumn && (reference.Type == influxql.Tag || s.subqueries != nil) {
		slot := s.allocateSlot(s.tagSlots, reference.Val)
		if scope.isCondition {
			return func(current *frame) value { return makeString(current.slots[slot].text) }
		}
		return func(current *frame) value {
			if s.subqueries != nil && current.slots[slot].kind != kindNull { // A subquery's tags count as its columns.
				current.isPresent = true
			}
			return current.slots[slot]
		}
	}
	slot := s.allocateSlot(s.fieldSlots, reference.Val)
	readField := func(current *frame) value {
		if current.slots[slot].kind != kindNull {
			current.isPresent = true
		}
		return current.slots[slot]
	}
	if scope == (expressionScope{}) {
		readField = s.fillReadings(readField)
	}
	if kind, isCast := castKinds[reference.Type]; isCast {
		return func(current *frame) value { return readField(current).castTo(kind) }
	}
	if reference.Type != influxql.Unknown || isColumn || scope.isCondition || scope.isTransformed {
		return readField
	}
	tagSlot := s.allocateSlot(s.tagSlots, reference.Val)
	return func(current *frame) value {
		if current.slots[slot].kind == kindNull && current.slots[tagSlot].kind != kindNull {
			return current.slots[tagSlot]
		}
		return readField(current)
	}
}

func (s *selection) compileOperator(expression *influxql.BinaryExpr, scope expressionScope) (evaluator, error) {
	operator := expression.Op
	left, err := s.compileExpression(expression.LHS, scope)
	if err != nil {
		return nil, err
	}
	if pattern, isPattern := expression.RHS.(*influxql.RegexLiteral); isPattern && pattern != nil && influxql.IsRegexOp(operator) {
		return func(current *frame) value {
			text := left(current)
			s.workCount += len(text.text) // The row's chargeWork then checks the timeout.
			return makeBoolean(text.kind == kindString && pattern.Val.MatchString(text.text) == (operator == influxql.EQREGEX))
		}, nil
	}
	right, err := s.compileExpression(expression.RHS, scope)
	switch operator {
	case influxql.AND:
		return func(current *frame) value { return makeBoolean(left(current).isTrue() && right(current).isTrue()) }, err
	case influxql.OR:
		return func(current *frame) value { return makeBoolean(left(current).isTrue() || right(current).isTrue()) }, err
	case influxql.EQ, influxql.NEQ, influxql.LT, influxql.LTE, influxql.GT, influxql.GTE:
		return func(current *frame) value {
			return makeBoolean(applyComparison(operator, left(current), right(current)))
		}, err
	}
	return func(current *frame) value { return applyArithmetic(operator, left(current), right(current)) }, err
}

func (s *selection) compileCall(call *influxql.Call, scope expressionScope) (evaluator, error) {
	unary, binary := unaryFunctions[call.Name], binaryFunctions[call.Name]
	switch {
	case unary != nil:
		if err := checkArgumentCount(call, 1, 1); err != nil {
			return nil, err
		}
		operand, err := s.compileExpression(call.Args[0], scope)
		isAbsolute := call.Name == "abs"
		keepsIntegers := isAbsolute || call.Name == "ceil" || call.Name == "floor" || call.Name == "round"
		return func(current *frame) value {
			switch number := operand(current); {
			case !number.isNumber():
				return value{}
			case number.kind == kindFloat || !keepsIntegers:
				return makeFloat(unary(number.toFloat()))
			case isAbsolute && number.toFloat() < 0:
				return makeInteger(-int64(number.bits))
			default:
				return number
			}
		}, err
	case binary != nil:
		if err := checkArgumentCount(call, 2, 2); err != nil {
			return nil, err
		}
		left, leftErr := s.compileExpression(call.Args[0], scope)
		right, rightErr := s.compileExpression(call.Args[1], scope)
		return func(current *frame) value {
			if a, b := left(current), right(current); a.isNumber() && b.isNumber() {
				return makeFloat(binary(a.toFloat(), b.toFloat()))
			}
			return value{}
		}, cmp.Or(leftErr, rightErr)
	case scope.isCondition:
		return nil, newInvalidError("invalid function call in condition: %.100s", call)
	case slices.Contains(transformationNames, call.Name):
		return s.compileTransformation(call, scope)
	case slices.Contains(aggregateNames, call.Name):
		return s.compileAggregate(call, scope)
	}
	return nil, newUnsupportedError("the function %.100s()", call.Name)
}

func checkArgumentCount(call *influxql.Call, minCount, maxCount int) error {
	switch count := len(call.Args); {
	case count >= minCount && count <= maxCount:
		return nil
	case minCount == maxCount:
		return newInvalidError("invalid number of arguments for %s, expected %d, got %d", call.Name, minCount, count)
	default:
		return newInvalidError("invalid number of arguments for %s, expected at least %d but no more than %d, got %d", call.Name, minCount, maxCount, count)
	}
}

// parseDurationArgument returns nanoseconds, or defaultDuration if call has no argument at index.
func parseDurationArgument(call *influxql.Call, index int, defaultDuration int64) (int64, error) {
	if index >= len(call.Args) {
		return defaultDuration, nil
	}
	if duration, isDuration := call.Args[index].(*influxql.DurationLiteral); isDuration && duration.Val > 0 {
		return int64(duration.Val), nil
	}
	return 0, newInvalidError("argument %d of %s() is %.50s, expected a positive duration", index+1, call.Name, call.Args[index])
}

// parseCountArgument returns the last argument of call.
func parseCountArgument(call *influxql.Call, minCount int64) (int, error) {
	const maxCount = 1_000_000
	argument := call.Args[len(call.Args)-1]
	if count, isInteger := argument.(*influxql.IntegerLiteral); isInteger && count.Val >= minCount && count.Val <= maxCount {
		return int(count.Val), nil
	}
	return 0, newInvalidError("the last argument of %s() is %.50s, expected an integer from %d to %d", call.Name, argument, minCount, maxCount)
}
