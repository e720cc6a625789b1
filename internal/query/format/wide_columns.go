package format

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/query"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	// WideTypesColumn ends a wide table that would not import back exactly without it.
	// Its cell lists the type of each value of the row, and nothing for an absent one.
	WideTypesColumn = "_types"
	// WideTypesSeparator separates those types.
	WideTypesSeparator = '|'
	// FieldPrefix precedes the column name of a field that would otherwise be mistaken for another column.
	FieldPrefix = "field:"
)

// typeAbsent is the type of KindMissing.
const typeAbsent = row.TypeString + 1

var (
	evidentFloatPattern  = regexp.MustCompile(`^-?(0|[1-9]\d{0,14})(\.\d+)?(e[+-]\d+)?$`)
	evidentStringPattern = regexp.MustCompile(`^\pL([\pL\d _]*[\pL\d])?$`)
	// reservedWords are the texts of evidentStringPattern that stand for another type or for no value, in lower case.
	reservedWords = []string{"true", "false", "inf", "infinity", "nan", "na", "null", "none", "nil", "missing", "no data", "nodata"}
)

// InferCellType returns the name of the type that any reader takes an unquoted cell for, or "" if there is none.
func InferCellType(cell []byte) string {
	switch {
	case evidentFloatPattern.Match(cell):
		return typeNames[row.TypeFloat]
	case string(cell) == "true", string(cell) == "false":
		return typeNames[row.TypeBool]
	case evidentStringPattern.Match(cell) && !slices.Contains(reservedWords, strings.ToLower(string(cell))):
		return typeNames[row.TypeString]
	}
	return ""
}

// isEvidentFloat reports, without printing it, that InferCellType takes a cell for a float.
func isEvidentFloat(kind row.Kind, bits uint64) bool {
	const limit = 1e15
	if kind <= row.MaxScale && -limit < int64(bits) && int64(bits) < limit {
		return true
	}
	return kind.Type() == row.TypeFloat && math.Abs(row.ToFloat64(kind, bits)) < limit
}

// findWideType returns the type of a cell, or typeAbsent if it is missing or a time.
func (t *Table) findWideType(column int, kind row.Kind) row.Type {
	if column < len(t.Columns) && t.Columns[column].Type == ColumnTimestamp {
		return typeAbsent
	}
	return kind.Type()
}

func appendTypesCell(dst []byte, types []row.Type) []byte {
	for index, valueType := range types {
		if index > 0 {
			dst = append(dst, WideTypesSeparator)
		}
		if valueType < typeAbsent {
			dst = append(dst, typeNames[valueType]...)
		}
	}
	return dst
}

// readingsFunction stands for the one cell of a reading.
const readingsFunction = "value"

func (t *Table) listWideFunctions() (names []string) {
	for _, column := range t.Columns {
		names = append(names, column.Name)
	}
	if names == nil {
		return []string{readingsFunction}
	}
	return names
}

// CutTypedPrefix returns the field of a value column of Arrow or Parquet, and whether FieldPrefix or a type, as in int:status, precedes it.
func CutTypedPrefix(column string) (field string, hasPrefix bool) {
	if prefix, rest, hasColon := strings.Cut(column, ":"); hasColon && (prefix+":" == FieldPrefix || slices.Contains(typeNames[:], prefix)) {
		return rest, true
	}
	return column, false
}

// nameValueColumn returns a name such as power or power_mean. isTyped is false for CSV.
func nameValueColumn(field, function string, isTyped bool) string {
	name := field + "_" + function
	if field == "" {
		name = function
	} else if function == readingsFunction {
		name = field
	}
	_, hasTypedPrefix := CutTypedPrefix(name)
	isReserved := slices.Contains([]string{"timestamp", WideTypesColumn, row.FieldLabel, row.MeasurementLabel, row.BucketLabel}, name)
	if isReserved || strings.HasPrefix(name, FieldPrefix) || strings.HasPrefix(name, LabelPrefix) || isTyped && hasTypedPrefix {
		return FieldPrefix + name
	}
	return name
}

// nameWideLabels returns the column of each label. It fails unless valueNames are distinct.
func (t *Table) nameWideLabels(valueNames []string) (names []string, err error) {
	isTaken := map[string]bool{WideTypesColumn: true}
	for _, name := range valueNames {
		if isTaken[name] {
			return nil, fmt.Errorf("%w: two sensors give the column %.64q; select one of them, or fewer functions", query.ErrInvalid, name)
		}
		isTaken[name] = true
	}
	for _, label := range t.LabelNames {
		name := t.nameLabelColumn(label)
		if isTaken[name] {
			name = LabelPrefix + name
		}
		names = append(names, name)
	}
	return names, nil
}
