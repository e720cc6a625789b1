package aggregate

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/strutil"

	"github.com/juniper-grid/sensorlog/internal/storage/rollup"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// maxConditionBytes bounds the text of a Sensor or a Condition.
const maxConditionBytes = 4096

// Sensor names a series of the same turbine as a selected series.
type Sensor struct {
	Name string
	// Labels choose among several series with that name.
	Labels []labels.Label
}

// ParseSensor parses a field name, which may be quoted, or a name with labels such as status{_measurement="plc"}.
func ParseSensor(text string) (sensor Sensor, err error) {
	switch text = strings.TrimSpace(text); {
	case len(text) > maxConditionBytes:
	case strings.HasSuffix(text, "}"):
		var parsed labels.Labels
		parsed, err = parser.NewParser(parser.Options{}).ParseMetric(text)
		sensor.Name = parsed.Get(row.FieldLabel)
		parsed.Range(func(label labels.Label) {
			if label.Name != row.FieldLabel {
				sensor.Labels = append(sensor.Labels, label)
			}
		})
	case strings.HasPrefix(text, `"`) || strings.HasPrefix(text, `'`):
		sensor.Name, err = strutil.Unquote(text)
	case !strings.ContainsAny(text, `=<>!&|{"`): // Such a text is more likely an expression than a name.
		sensor.Name = text
	}
	if err != nil || sensor.Name == "" {
		return Sensor{}, fmt.Errorf(`%w: the sensor is %.100q, expected a name such as status, "Wind speed (m/s)" or status{_measurement="plc"}`, ErrInvalid, text)
	}
	return sensor, nil
}

// Outcomes is a set of the results of a comparison.
type Outcomes uint8

// The results of comparing a reading with an operand. A NaN is unordered, and so is a string beside a number.
const (
	OutcomeLess Outcomes = 1 << iota
	OutcomeEqual
	OutcomeGreater
	OutcomeUnordered
)

var operatorOutcomes = map[string]Outcomes{
	"==": OutcomeEqual, "=": OutcomeEqual, "!=": OutcomeLess | OutcomeGreater | OutcomeUnordered,
	"<": OutcomeLess, "<=": OutcomeLess | OutcomeEqual, ">": OutcomeGreater, ">=": OutcomeGreater | OutcomeEqual,
}

// Condition holds at the times when comparing the value of Sensor with Operand has one of the Accepted outcomes.
type Condition struct {
	Sensor   Sensor
	Accepted Outcomes
	Operand  row.Value
}

var conditionPattern = regexp.MustCompile(`(?s)^(.+?)(==|!=|<=|>=|<|>|=)\s*("(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*'|[\w.+-]+)\s*$`)

// ParseCondition parses a text such as status == 0, running == true or state != "Fault".
func ParseCondition(text string) (condition Condition, err error) {
	var parts []string
	if len(text) <= maxConditionBytes {
		parts = conditionPattern.FindStringSubmatch(text)
	}
	isValid := parts != nil
	if isValid {
		condition.Accepted = operatorOutcomes[parts[2]]
		condition.Operand, isValid = parseOperand(parts[3])
	}
	if !isValid {
		return condition, fmt.Errorf("%w: where is %.100q, expected a sensor, one of == != < <= > >=, and a number, true, false or a quoted string", ErrInvalid, text)
	}
	if condition.Sensor, err = ParseSensor(parts[1]); err != nil {
		return condition, fmt.Errorf("%w; repeat where for several conditions", err)
	}
	return condition, nil
}

func parseOperand(text string) (operand row.Value, ok bool) {
	if text[0] == '"' || text[0] == '\'' {
		unquoted, err := strutil.Unquote(text)
		return row.StringValue([]byte(unquoted)), err == nil
	}
	if strings.EqualFold(text, "true") || strings.EqualFold(text, "false") {
		return row.BoolValue(strings.EqualFold(text, "true")), true
	}
	if number, err := strconv.ParseInt(text, 10, 64); err == nil {
		return row.IntValue(number), true
	}
	if number, err := strconv.ParseUint(text, 10, 64); err == nil {
		return row.UintValue(number), true
	}
	number, err := strconv.ParseFloat(text, 64)
	return row.FloatValue(number), err == nil && !math.IsNaN(number)
}

// isSatisfiedBy is false for a staleness marker, which is no value. A boolean compares as 0 or 1.
func (c *Condition) isSatisfiedBy(value row.Value) bool {
	outcome := OutcomeUnordered
	switch isString := value.Kind == row.KindString; {
	case rollup.IsStalenessMarker(value.Kind, value.Bits):
		return false
	case isString != (c.Operand.Kind == row.KindString):
	case isString:
		outcome = OutcomeLess << (bytes.Compare(value.Text, c.Operand.Text) + 1)
	case !math.IsNaN(value.Float64()):
		outcome = OutcomeLess << (compareExactly(rollup.Number{Kind: value.Kind, Bits: value.Bits}, rollup.Number{Kind: c.Operand.Kind, Bits: c.Operand.Bits}) + 1)
	}
	return c.Accepted&outcome != 0
}

// compareExactly also orders integers that round to one float64.
func compareExactly(a, b rollup.Number) int {
	aFloat, bFloat := a.Float64(), b.Float64()
	if aFloat != bFloat {
		return cmp.Compare(aFloat, bFloat)
	}
	return cmp.Compare(a.ComputeRoundingError(aFloat), b.ComputeRoundingError(bFloat))
}
