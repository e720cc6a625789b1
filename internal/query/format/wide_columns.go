package format

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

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

// typeAbsent is the type of a wide table's cell without a value.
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

// addType notes the type of the value cell at index. Only readings state it; an aggregate is a number or a boolean.
func (t *wideTable) addType(cells [][]byte, index int) {
	inferred := InferCellType(cells[index])
	name := inferred
	switch {
	case t.header[len(t.header)-1] == "type":
		name = string(cells[len(cells)-1])
	case len(cells[index]) == 0, t.header[index] == "end":
		t.types = append(t.types, typeAbsent)
		return
	case inferred == "":
		name = typeNames[row.TypeFloat]
		if _, err := strconv.ParseInt(string(cells[index]), 10, 64); err == nil {
			name = typeNames[row.TypeInt]
		} else if _, err := strconv.ParseUint(string(cells[index]), 10, 64); err == nil {
			name = typeNames[row.TypeUint]
		}
	}
	t.types = append(t.types, row.Type(slices.Index(typeNames[:], name)))
	t.needsTypes = t.needsTypes || name != inferred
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

// decodeCell inverts appendCSVText.
func decodeCell(cell string) string {
	if strings.HasPrefix(cell, `"`) {
		cell = strings.ReplaceAll(strings.TrimSuffix(cell[1:], `"`), `""`, `"`)
	}
	return UnguardText(cell)
}

// nameValueColumn returns a name such as power or power_mean.
func nameValueColumn(field, function string) string {
	name := field + "_" + function
	if field == "" {
		name = function
	} else if function == "value" {
		name = field
	}
	isReserved := slices.Contains([]string{"timestamp", WideTypesColumn, row.FieldLabel, row.MeasurementLabel, row.BucketLabel}, name)
	if isReserved || strings.HasPrefix(name, FieldPrefix) || strings.HasPrefix(name, LabelPrefix) {
		return FieldPrefix + name
	}
	return name
}

// listColumnNames returns the distinct cells of the header. fields holds cells too.
func (t *wideTable) listColumnNames(fields []string) (cells []string, err error) {
	var valueNames []string
	isTaken := map[string]bool{WideTypesColumn: true}
	for _, field := range fields {
		for _, function := range t.header[t.timeIndex+1:][:t.valueCount] {
			name := nameValueColumn(decodeCell(field), function)
			if isTaken[name] {
				return nil, fmt.Errorf("two sensors give the column %.64q; select one of them, or fewer functions", name)
			}
			isTaken[name] = true
			valueNames = append(valueNames, name)
		}
	}
	var names []string
	for _, cell := range t.header[:t.timeIndex] {
		if name := decodeCell(cell); isTaken[name] {
			names = append(names, LabelPrefix+name)
		} else if name != row.FieldLabel {
			names = append(names, name)
		}
	}
	names = append(append(names, "timestamp"), valueNames...)
	if t.needsTypes {
		names = append(names, WideTypesColumn)
	}
	for _, name := range names {
		cells = append(cells, string(appendCSVText(nil, []byte(name))))
	}
	return cells, nil
}
