package reader

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/query/aggregate"
	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

const (
	exportTimeColumn = "timestamp"
	// maxMicrosecondDigits is the length of today's Unix time in the longest unit that no export has.
	maxMicrosecondDigits = 16
)

// omitListedLabels returns options without a --tags that only lists the labels of an export.
func (s *sample) omitListedLabels(options *Options) *Options {
	if s.hasListedLabels {
		options = new(*options)
		options.Tags = nil
	}
	return options
}

// isResultColumn reports whether package format has such a column besides the labels and the timestamp.
func isResultColumn(name string) bool {
	return slices.Contains([]string{"value", "type", "end", "value_float", "value_int", "value_uint", "value_bool", "value_string"}, name) || isFunctionName(name)
}

func isFunctionName(name string) bool {
	_, err := aggregate.ParseFunction(name)
	return err == nil
}

// isPandasRowNumber reports whether the column at index holds the row numbers that pandas adds to a Parquet file after it has filtered or sorted the rows.
func (s *sample) isPandasRowNumber(index int) bool {
	return s.names[index] == "__index_level_0__" && s.types != nil && s.types[index].integerFactor == 1 && !s.types[index].isTimestamp
}

// splitExportHeader returns the names before and after the timestamp, or nil for both.
func splitExportHeader(names []string) (labels, values []string) {
	index := slices.Index(names, exportTimeColumn)
	if index < 0 || index == len(names)-1 {
		return nil, nil
	}
	return names[:index], names[index+1:]
}

// hasWideColumnOrder reports whether a Parquet file has its labels before the timestamp, and only those.
func (s *sample) hasWideColumnOrder() bool {
	labels, values := splitExportHeader(s.names)
	return values != nil && !slices.Contains(values, row.MeasurementLabel) &&
		!slices.ContainsFunc(s.types[:len(labels)], func(declared columnType) bool { return !declared.isText })
}

// resemblesExport reports whether a table that is not exactly an export may have been one: saved by a spreadsheet, or of grouped aggregates.
func resemblesExport(names []string) bool {
	labels, values := splitExportHeader(names)
	isOtherColumn := func(name string) bool {
		suffix := name[strings.LastIndexByte(name, '_')+1:]
		isPercentile := isFunctionName(suffix) && len(suffix) >= len("p50") // A name like p1 is more often a pressure.
		return !isPercentile && !slices.ContainsFunc(aggregate.ListFunctionNames(), func(function string) bool { return name == function || strings.HasSuffix(name, "_"+function) })
	}
	return slices.Contains(labels, row.MeasurementLabel) || slices.Contains(labels, row.FieldLabel) || values != nil && !slices.ContainsFunc(values, isOtherColumn)
}

// findExportStart returns the start of a CSV file of `sensorlog export`, whose cells are exact, or nil for any other file.
func findExportStart(in *input, options *Options, text []byte) (*csvStart, error) {
	scanner := csvScanner{separator: ','}
	headerBytes, err := scanner.scanRecord(text)
	if err != nil {
		return nil, nil //nolint:nilerr // The file has another format.
	}
	start := &csvStart{sample: sample{separator: ','}, headerLine: 1, firstDataLine: 1 + countLines(text[:headerBytes])}
	start.isExport = true
	start.isSeparatedByCommas = true
	for _, cell := range scanner.cells {
		start.names = append(start.names, string(cell.Text))
	}
	labels, values := splitExportHeader(start.names)
	switch {
	case values == nil:
		return nil, nil
	case values[len(values)-1] == format.WideTypesColumn:
		return start, nil
	case slices.Contains(labels, row.FieldLabel):
		if slices.ContainsFunc(values, func(name string) bool { return !isResultColumn(name) }) {
			return nil, nil
		}
		return start, nil
	}
	// The flag that checkWideValues advises must keep the cells exact.
	start.hasListedLabels = len(options.Tags) == len(labels)
	for index := range labels {
		start.hasListedLabels = start.hasListedLabels && slices.Contains(options.Tags, start.nameColumn(index))
	}
	if options = start.omitListedLabels(options); !slices.Contains(labels, row.MeasurementLabel) || options.hasColumnFlags() || options.Missing != nil {
		return nil, nil
	}
	// A wide export without types has only cells whose type is evident, and is sorted by its labels.
	isExport := true
	source := csvSource{input: in, encoding: options.Encoding, separator: ',', firstDataLine: start.firstDataLine}
	var labelText, previousText []byte
	err = source.visitRecords(func(_ int64, cells []row.Value, quotedColumns []int) bool {
		isExport = len(cells) == len(start.names) && isExportTime(cells[len(labels)].Text) && (!start.hasListedLabels || len(cells[len(labels)].Text) > maxMicrosecondDigits) &&
			!slices.ContainsFunc(cells[len(labels)+1:], func(cell row.Value) bool { return len(cell.Text) > 0 && format.InferCellType(cell.Text) == "" })
		if isExport && len(quotedColumns) == 0 {
			labelText, previousText = previousText[:0], labelText
			for _, cell := range cells[:len(labels)] {
				labelText = append(append(labelText, cell.Text...), ',')
			}
			isExport = bytes.Compare(previousText, labelText) <= 0
		}
		return isExport
	})
	if !isExport {
		return nil, err
	}
	return start, err
}

// isExportTime reports whether text may be Unix nanoseconds, or is a time with an offset.
func isExportTime(text []byte) bool {
	if shape, isNumber := scanPlainNumber(text); isNumber {
		return shape.mark == 0
	}
	parsed, _ := parseCivilTime(text)
	return parsed.hasOffset && parsed.order == "ymd"
}

// assignExportRoles inverts package format. Aggregates become fields such as power_mean.
func (p *planner) assignExportRoles() error {
	if p.options.hasColumnFlags() || p.options.Missing != nil {
		return errors.New("an export states the use of each column and each value; only --ignore and --rename apply to them")
	}
	p.timeColumn, p.fieldColumn = slices.Index(p.sample.names, exportTimeColumn), slices.Index(p.sample.names, row.FieldLabel)
	p.columns[p.timeColumn].role = roleTime
	if p.fieldColumn >= 0 {
		p.columns[p.fieldColumn].role = roleFieldName
	}
	isWide := p.fieldColumn < 0 && !p.isTyped
	for _, index := range p.listColumns(roleUndecided) {
		current := &p.columns[index]
		isLabel := index < p.timeColumn
		if !p.isTyped {
			current.name = format.UnguardText(current.header)
		} else if !p.sample.isTypedWide {
			isLabel = p.sample.types[index].isText && current.header != "value_string"
		}
		switch {
		case isLabel:
			current.role, current.name = roleTag, strings.TrimPrefix(current.name, format.LabelPrefix)
		case p.sample.isTypedWide:
			current.role = roleTyped
			current.name, _ = format.CutTypedPrefix(current.header)
			continue
		case isWide && current.header == format.WideTypesColumn, !isWide && current.header == "type":
			current.role = roleValueType
			p.typeColumn = index
		case isWide:
			current.role, current.name = roleWideValue, strings.TrimPrefix(current.name, format.FieldPrefix)
		case p.isTyped:
			current.role = roleTyped
		default:
			current.role = roleExportValue
		}
		if !isLabel && !isWide && strings.HasPrefix(current.header, "value") {
			current.name = ""
		}
	}
	return nil
}

// checkRowNumbers fails if a program such as pandas may have put a row number before the columns of an export, which ascend by name.
func (p *planner) checkRowNumbers() error {
	firstExported := slices.IndexFunc(p.sample.names, func(name string) bool { return name == row.FieldLabel || name == row.MeasurementLabel })
	for _, index := range p.listColumns(roleTag) {
		c := &p.columns[index]
		if index >= firstExported || c.integerCount != p.rowCount || isSourceName(c.header) || p.options.Rename[c.header] != "" {
			continue
		}
		if isCounterName(c.header) || c.header > p.sample.names[firstExported] && c.countRareValues(1) == len(c.countByHash) {
			return fmt.Errorf("column %q, which has %s, may be a row number; if so, give --ignore %[1]q; if it is a label, give --rename %[3]q", c.header, c.describeCells(), c.header+"="+c.header)
		}
	}
	return nil
}

// isUnmarkedWide reports whether the table is taken for a wide export by its shape alone.
func (p *planner) isUnmarkedWide() bool {
	return p.isExport && !p.isTyped && p.fieldColumn < 0 && p.typeColumn < 0
}

// checkWideValues fails if such a table may be a foreign one that names its source after the timestamp.
func (p *planner) checkWideValues() error {
	if !p.isUnmarkedWide() || p.sample.hasListedLabels {
		return nil
	}
	hasDevice := p.hasDeviceColumn()
	unclear := slices.DeleteFunc(p.listColumns(roleWideValue), func(index int) bool {
		judged := p.classifyColumn(index)
		header := p.columns[index].header
		return p.isOnlyValueColumn(index) || judged != verdictTag && (judged != verdictUnknown || hasDevice && !isSourceName(header) && !isIdentifierName(header))
	})
	if len(unclear) > 0 {
		return p.newUnclearTagsError(unclear)
	}
	return nil
}

// parseWideValue parses a value of a wide export.
func (c *converter) parseWideValue(cells []row.Value, index int) (row.Value, error) {
	text := cells[index].Text
	typeName := []byte(format.InferCellType(text))
	if c.typeColumn >= 0 {
		if !bytes.Equal(c.typesText, cells[c.typeColumn].Text) {
			c.typesText = append(c.typesText[:0], cells[c.typeColumn].Text...)
			c.typeNames = bytes.Split(c.typesText, []byte{format.WideTypesSeparator})
		}
		if len(c.typeNames) != c.typeColumn-c.timeColumn-1 {
			return missingValue, errors.New("the column " + format.WideTypesColumn + " does not list one type for each sensor")
		}
		typeName = c.typeNames[index-c.timeColumn-1]
	}
	if len(text) == 0 && string(typeName) != "string" {
		return missingValue, nil
	}
	return parseExportValue(unguardText(text), typeName)
}

// removeEvidentGuard removes an apostrophe only where package format would have added it.
func removeEvidentGuard(text []byte) []byte {
	if rest := unguardText(text); format.NeedsGuard(rest) {
		return rest
	}
	return text
}

// restoreExportNames undoes the escapes in the header of a table that resemblesExport.
func (p *planner) restoreExportNames() {
	for index := range p.columns {
		name := string(removeEvidentGuard([]byte(p.columns[index].name)))
		p.columns[index].name = cmp.Or(strings.TrimPrefix(strings.TrimPrefix(name, format.LabelPrefix), format.FieldPrefix), name)
	}
}
