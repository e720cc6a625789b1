package importer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/row"
)

// sample is the start of a table, as text.
type sample struct {
	names    []string
	rows     [][]string // Each has one cell per name.
	lines    []int64    // Of each row.
	preamble []record   // The lines above the header.

	isSeparatedByCommas bool
	isExport            bool // The layout is that of package format.
	// types is set for Parquet, whose values need no parsing.
	types []columnType
	// quotedCodeColumns holds the columns with a quoted cell that satisfies isCode.
	quotedCodeColumns map[int]bool
	// visitRecords visits the records of the whole file, until visit returns false.
	visitRecords func(visit func(line int64, cells []row.Value) bool) error
}

func (s *sample) addRow(line int64, cells []string) {
	padded := make([]string, len(s.names))
	copy(padded, cells)
	s.rows, s.lines = append(s.rows, padded), append(s.lines, line)
}

// role is the use of a column.
type role uint8

const (
	roleUndecided role = iota
	roleIgnored
	roleEmpty // It has no name and no value in the sample, so a value is an error.
	roleTime
	roleTag
	roleFieldName // Of a long table.
	roleValueType // Of an export.
	// The remaining roles hold values.
	roleNumber
	roleBoolean
	roleString
	roleMixed       // A number or boolean, or else a string.
	roleLongValue   // Like roleMixed, but a string with a digit is taken for a mistyped number.
	roleExportValue // Its type is in the roleValueType column, or is float.
	roleDeclared    // Its type is column.typeName.
	roleTyped       // A Parquet value.
)

var roleNames = map[role]string{
	roleIgnored: "ignored", roleTag: "tags", roleFieldName: "field name", roleNumber: "numbers", roleBoolean: "booleans", roleString: "strings",
	roleMixed: "numbers or strings", roleLongValue: "numbers or strings", roleExportValue: "values", roleTyped: "values",
}

type column struct {
	header string // The name in the file.
	name   string // Of the tag or field. In a long table, what follows the field name.
	role   role
	// plainName is name if a cell of digits needs no further check, and otherwise nil.
	plainName []byte
	// The counts of the sample's cells. presentCount excludes missing values.
	presentCount, numberCount, integerCount, fractionCount, pointZeroCount, booleanCount, dateCount, clockCount int

	typeName         []byte // For parseExportValue.
	hasQuotedCodes   bool   // The cells are identifiers such as "0010".
	acceptsCodes     bool   // A cell such as "0010" is a number.
	isDeclaredNumber bool   // --numbers names it.
	isDeclaredString bool   // --strings names it.
	isRequired       bool   // It is a detected tag that names the device, so the source of a row without it is unknown.
	hasLaterNumbers  bool   // The whole file has numbers, which the sample may lack.
}

// planner decides the roles of a table's columns.
type planner struct {
	*table
	sample  *sample
	options *Options
	// fieldNames holds the signals of a long table that has further columns.
	fieldNames map[string]bool
}

// planTable returns the conversion of a table, or an error that names the flag which settles it.
func planTable(in *input, s *sample, options *Options) (*table, error) {
	options, err := applyPartitions(in, s.names, *options)
	if err != nil {
		return nil, err
	}
	p := planner{sample: s, options: options, table: &table{
		isExport: s.isExport, isTyped: s.types != nil, clockColumn: -1, fieldColumn: -1, typeColumn: -1, missing: options.Missing,
	}}
	p.times.layout = options.TimeLayout
	for index, header := range s.names {
		p.columns = append(p.columns, column{header: header, name: header})
		p.countCells(index)
	}
	steps := []func() error{
		p.applyIgnored, p.selectTimeColumn, p.planTimes, p.checkPreamble, p.selectLongColumns, p.applyDeclaredTypes, p.selectTags,
		p.selectValueRoles, p.planNumbers, p.applyRenames, p.assignNames, p.checkFieldSuffixes,
	}
	if s.isExport {
		steps = []func() error{p.applyIgnored, p.assignExportRoles, p.planTimes, p.applyRenames, p.assignNames}
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, err
		}
	}
	measurement := options.Measurement
	if measurement == "" && !s.isExport {
		measurement = in.stem()
		if !slices.ContainsFunc(p.columns, func(c column) bool { return c.role == roleTag && c.name == row.MeasurementLabel }) {
			p.assumedMeasurement = measurement
		}
	}
	p.planLabels(measurement)
	p.describeColumns()
	return p.table, nil
}

func (p *planner) countCells(index int) {
	current := &p.columns[index]
	for _, cells := range p.sample.rows {
		cell := []byte(cells[index])
		if p.isMissing(cell) {
			continue
		}
		current.presentCount++
		if p.times.isDate(cell) {
			current.dateCount++
		} else if isNumberLike(cell) {
			current.numberCount++
			integer, hasPoint := strings.CutSuffix(cells[index], ".0")
			if hasPoint {
				current.pointZeroCount++
			}
			if strings.Trim(integer, "0123456789") == "" {
				current.integerCount++
			}
			if strings.ContainsAny(cells[index], ".,") {
				current.fractionCount++
			}
		} else if _, isBoolean := parseBoolean(cell); isBoolean {
			current.booleanCount++
		} else if isClock(cell) {
			current.clockCount++
		}
	}
	current.acceptsCodes = current.fractionCount > 0 && !isValueName(current.header)
	current.hasQuotedCodes = p.sample.quotedCodeColumns[index] && current.fractionCount == 0
}

// isText reports whether the sample's cells are mostly neither numbers, booleans nor times.
func (c *column) isText() bool {
	return c.hasQuotedCodes || c.presentCount > 0 && !c.isMostly(c.numberCount+c.booleanCount+c.dateCount+c.clockCount)
}

func (c *column) isInteger() bool { return c.presentCount > 0 && c.integerCount == c.presentCount }

// isMostly reports whether count is at least half of the column's values.
func (c *column) isMostly(count int) bool { return count > 0 && 2*count >= c.presentCount }

// findColumn returns the index of the column that a flag names. Letter case and punctuation matter only to break a tie.
func (p *planner) findColumn(flag, name string) (int, error) {
	index := slices.Index(p.sample.names, name)
	if index < 0 {
		index = slices.IndexFunc(p.sample.names, func(header string) bool { return simplifyName(header) == simplifyName(name) })
	}
	if index < 0 {
		return 0, fmt.Errorf("%s names the column %q, but the columns are %s", flag, name, joinNames(p.sample.names))
	}
	return index, nil
}

// claimColumns gives the named columns a role, and returns their indexes.
func (p *planner) claimColumns(flag string, assigned role, names ...string) (indexes []int, err error) {
	for _, name := range names {
		if name == "" {
			continue
		}
		index, err := p.findColumn(flag, name)
		if err != nil {
			return nil, err
		}
		if existing := p.columns[index].role; existing != roleUndecided && existing != assigned {
			return nil, fmt.Errorf("%s names the column %q, which has another use", flag, name)
		}
		p.columns[index].role, indexes = assigned, append(indexes, index)
	}
	return indexes, nil
}

// listColumns returns the indexes of the columns with one of roles.
func (p *planner) listColumns(roles ...role) (indexes []int) {
	for index, current := range p.columns {
		if slices.Contains(roles, current.role) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listUndecided returns the indexes of the columns without a role that satisfy accept.
func (p *planner) listUndecided(accept func(*column) bool) (indexes []int) {
	for index := range p.columns {
		if current := &p.columns[index]; current.role == roleUndecided && accept(current) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (p *planner) applyIgnored() error {
	if _, err := p.claimColumns("--ignore", roleIgnored, p.options.Ignore...); err != nil {
		return err
	}
	for index := range p.columns {
		switch current := &p.columns[index]; {
		case current.role != roleUndecided:
		case p.isTyped && p.sample.types[index].isUnsupported:
			return fmt.Errorf("column %q has a nested or unsupported type; skip it with --ignore", current.header)
		case current.header == "" && current.presentCount == 0:
			current.role = roleEmpty
			p.hasEmptyColumns = true
		case current.header == "":
			current.name = fmt.Sprint("column_", index+1)
		}
	}
	return nil
}

// assignExportRoles inverts package format. Aggregates become fields such as power_mean.
func (p *planner) assignExportRoles() error {
	p.timeColumn, p.fieldColumn = slices.Index(p.sample.names, "timestamp"), slices.Index(p.sample.names, row.FieldLabel)
	p.columns[p.timeColumn].role, p.columns[p.fieldColumn].role = roleTime, roleFieldName
	for _, index := range p.listColumns(roleUndecided) {
		current := &p.columns[index]
		isLabel := index < p.timeColumn
		if p.isTyped {
			isLabel = p.sample.types[index].isText && current.header != "value_string"
		}
		switch {
		case isLabel:
			current.role, current.name = roleTag, strings.TrimPrefix(current.header, format.LabelPrefix)
		case current.header == "type":
			current.role = roleValueType
			p.typeColumn = index
		case p.isTyped:
			current.role = roleTyped
		default:
			current.role = roleExportValue
		}
		if !isLabel && strings.HasPrefix(current.header, "value") {
			current.name = ""
		}
	}
	if len(p.options.Tags) > 0 || p.options.Strings != nil || p.options.Numbers != nil || p.options.TimeColumns != nil || p.options.FieldColumn+p.options.ValueColumn != "" {
		return errors.New("an export states the use of each column; only --ignore and --rename apply to them")
	}
	return nil
}

// selectLongColumns detects a table with one reading per row.
func (p *planner) selectLongColumns() error {
	fields, fieldErr := p.claimColumns("--field-column", roleFieldName, p.options.FieldColumn)
	values, valueErr := p.claimColumns("--value-column", roleLongValue, p.options.ValueColumn)
	if err := cmp.Or(fieldErr, valueErr); err != nil {
		return err
	}
	if _, err := p.claimColumns("--tags", roleTag, p.options.Tags...); err != nil {
		return err
	}
	if values == nil {
		values = p.listUndecided(func(c *column) bool { return isValueName(c.header) })
	}
	for _, name := range fieldNames {
		if fields == nil {
			fields = p.listUndecided(func(c *column) bool { return joinWords(c.header) == name && !c.isMostly(c.numberCount) })
		}
	}
	if len(fields) == 0 || len(values) != 1 {
		if p.options.FieldColumn+p.options.ValueColumn != "" {
			return errors.New("a long table needs both --field-column and --value-column")
		}
		return nil
	}
	p.fieldColumn, p.columns[fields[0]].role = fields[0], roleFieldName
	value := &p.columns[values[0]]
	value.role = roleLongValue
	value.name = ""
	if p.isTyped && !p.sample.types[values[0]].isText {
		value.role = roleTyped
	}
	return nil
}

// applyDeclaredTypes applies --numbers and --strings.
func (p *planner) applyDeclaredTypes() error {
	for _, name := range p.options.Numbers {
		index, err := p.findColumn("--numbers", name)
		if err != nil {
			return err
		}
		p.columns[index].acceptsCodes = true
		p.columns[index].isDeclaredNumber = true
		if p.columns[index].role == roleLongValue {
			continue
		}
		if _, err := p.claimColumns("--numbers", roleNumber, name); err != nil {
			return err
		}
	}
	for _, name := range p.options.Strings {
		index, err := p.findColumn("--strings", name)
		if err != nil {
			return err
		}
		p.columns[index].isDeclaredString = true
		if p.columns[index].role == roleLongValue {
			p.columns[index].role = roleMixed
		} else if _, err := p.claimColumns("--strings", roleString, name); err != nil {
			return err
		}
	}
	return nil
}

func (p *planner) selectValueRoles() error {
	for _, index := range p.listColumns(roleUndecided) {
		current := &p.columns[index]
		switch {
		case p.isTyped:
			current.role = roleTyped
		case current.presentCount == 0:
			current.role = roleMixed
		case current.hasQuotedCodes:
			current.role = roleString
		case current.isMostly(current.numberCount):
			current.role = roleNumber
		case current.isMostly(current.booleanCount):
			current.role = roleBoolean
		case current.numberCount > 0 || current.hasLaterNumbers:
			current.role = roleMixed
		default:
			current.role = roleString
		}
		if err := p.checkCodes(index); err != nil {
			return err
		}
	}
	return nil
}

// checkCodes fails if a column without fractions has a cell like 0010 or 1E5, whose spelling may matter.
// Leading zeros do not where they pad all cells of a measured value to one width.
func (p *planner) checkCodes(index int) error {
	current := &p.columns[index]
	if current.role != roleNumber && current.role != roleMixed || current.fractionCount > 0 {
		return nil
	}
	cells := slices.DeleteFunc(p.listCells(index), func(cell string) bool { return p.isMissing([]byte(cell)) })
	cells = slices.DeleteFunc(cells, func(cell string) bool { return cell[0] == '-' })
	hasOneWidth := !slices.ContainsFunc(cells, func(cell string) bool { return len(cell) != len(cells[0]) })
	acceptsPadding := current.role == roleNumber && hasOneWidth && !isIdentifierName(current.header) && !hasWord(current.header, detailWords)
	for _, cell := range cells {
		if isExponentCode([]byte(cell)) || hasLeadingZero([]byte(cell)) && !acceptsPadding {
			return fmt.Errorf("column %q has %.64q, which may be a code or a number; list the column in --strings or in --numbers", current.header, cell)
		}
	}
	return nil
}

func (p *planner) planNumbers() (err error) {
	var evidence decimalEvidence
	for index, current := range p.columns {
		if current.role == roleNumber || current.role == roleMixed || current.role == roleLongValue {
			for rowIndex, cells := range p.sample.rows {
				evidence.addCell(p.sample.lines[rowIndex], cells[index])
			}
		}
	}
	p.numbers, err = evidence.selectFormat(p.options.Decimal, p.sample.isSeparatedByCommas || p.isTyped)
	if p.numbers.decimal == ',' {
		p.description = append(p.description, "decimal separator: comma")
	}
	return err
}

func (p *planner) applyRenames() error {
	for _, header := range slices.Sorted(maps.Keys(p.options.Rename)) {
		index, err := p.findColumn("--rename", header)
		if err != nil {
			return err
		}
		p.columns[index].name = p.options.Rename[header]
	}
	return nil
}

func (p *planner) assignNames() error {
	indexByName := map[string]int{}
	hasValues := false
	for index := range p.columns {
		current := &p.columns[index]
		if current.role != roleTag && current.role < roleNumber {
			continue
		}
		hasValues = hasValues || current.role != roleTag
		if current.name == "" && current.role != roleTag && p.fieldColumn >= 0 {
			continue
		}
		if err := row.ValidateFieldName([]byte(current.name)); err != nil || current.role == roleTag && current.name == row.FieldLabel {
			return fmt.Errorf("column %d cannot have the name %.64q; use --rename or --ignore", index+1, current.name)
		}
		if first, found := indexByName[current.name]; found {
			return fmt.Errorf("columns %d and %d are both named %q; use --rename or --ignore, which apply to the first", first+1, index+1, current.name)
		}
		indexByName[current.name] = index
		if current.role != roleTag && p.fieldColumn >= 0 {
			current.name = "_" + current.name
		} else if current.role == roleNumber && len(p.missing) == 0 {
			current.plainName = []byte(current.name)
		}
	}
	if !hasValues {
		return errors.New("no column is left for values; see --tags and --ignore")
	}
	return nil
}

func (p *planner) planLabels(measurement string) {
	for _, label := range p.options.listDefaultLabels(measurement) {
		p.labels = append(p.labels, labelPlan{name: label.Name, defaultValue: []byte(label.Value), column: -1})
	}
	for index, current := range p.columns {
		if current.role != roleTag {
			continue
		}
		position := slices.IndexFunc(p.labels, func(label labelPlan) bool { return label.name == current.name })
		if position < 0 {
			position, p.labels = len(p.labels), append(p.labels, labelPlan{name: current.name})
		}
		p.labels[position].column = index
	}
	slices.SortFunc(p.labels, func(first, second labelPlan) int { return strings.Compare(first.name, second.name) })
	for _, label := range p.labels {
		if label.column < 0 {
			p.description = append(p.description, fmt.Sprintf("label: %s=%q", label.name, label.defaultValue))
		}
	}
}

func (p *planner) describeColumns() {
	headersByRole := map[role][]string{}
	for _, current := range p.columns {
		if roleNames[current.role] != "" {
			headersByRole[current.role] = append(headersByRole[current.role], cmp.Or(current.header, current.name))
		}
	}
	for _, current := range slices.Sorted(maps.Keys(headersByRole)) {
		p.description = append(p.description, roleNames[current]+": "+joinNames(headersByRole[current]))
	}
}

// joinNames quotes the first few names.
func joinNames(names []string) string {
	const maxListed = 12
	var quoted []string
	for _, name := range names[:min(len(names), maxListed)] {
		quoted = append(quoted, fmt.Sprintf("%.64q", name))
	}
	if len(names) > maxListed {
		quoted = append(quoted, fmt.Sprintf("and %d more", len(names)-maxListed))
	}
	return strings.Join(quoted, ", ")
}
