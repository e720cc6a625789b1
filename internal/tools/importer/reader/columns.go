package reader

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/query/format"
	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// sample is the start of a table, and the way to read all of it.
type sample struct {
	names    []string
	unitRows [][]string // The skipped rows below the header.
	preamble []record   // The lines above the header, and the comments directly below it.

	separator           byte // Of CSV.
	isSeparatedByCommas bool
	hasCommentedHeader  bool
	isExport            bool // The layout is that of package format.
	isTypedWide         bool // It is a wide export in Parquet.
	hasListedLabels     bool // --tags confirms that a wide table has no label after its timestamp.
	// types is set for Parquet, whose values need no parsing.
	types         []columnType
	typedRowCount int
	// visitRecords visits the records of the whole file, until visit returns false.
	visitRecords func(visit recordVisitor) error
	// visitColumns is set for Parquet. It is visitRecords for the cells at indexes only, and is safe for concurrent use.
	visitColumns func(indexes []int, visit recordVisitor) error
}

// recordVisitor receives the cells of a record, and the ascending indexes of the quoted ones.
type recordVisitor = func(line int64, cells []row.Value, quotedColumns []int) bool

// role is the use of a column.
type role uint8

const (
	roleUndecided role = iota
	roleIgnored
	roleEmpty // It has no name and no value.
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
	roleWideValue   // Its type is listed in the roleValueType column, or is evident.
	roleDeclared    // Its type is column.typeName.
	roleTyped       // A Parquet value.
)

var roleNames = map[role]string{
	roleIgnored: "ignored", roleTag: "tags", roleFieldName: "field name", roleNumber: "numbers", roleBoolean: "booleans", roleString: "strings",
	roleMixed: "numbers or strings", roleLongValue: "numbers or strings", roleExportValue: "values", roleWideValue: "values", roleTyped: "values",
}

type column struct {
	header string // The name in the file.
	name   string // Of the tag or field. In a long table, what follows the field name.
	role   role
	// plainName is name if a cell of digits, or a typed number other than NaN, needs no further check, and otherwise nil.
	plainName []byte
	columnSurvey
	times *timeFormat // Set by planTimeFields.

	typeName         []byte // For parseExportValue.
	hasQuotedCodes   bool   // The cells are identifiers such as "0010".
	acceptsCodes     bool   // A cell such as "0010" is a number.
	isDeclaredNumber bool   // --numbers names it.
	hasLineValues    bool   // An annotation states that a cell is spelled as in line protocol.
	isDeclaredString bool   // --strings names it.
	isRequired       bool   // It is a detected tag, so the source of a row without it is unknown.
}

// planner decides the roles of a table's columns.
type planner struct {
	*table
	input   *input
	sample  *sample
	options *Options
	// fieldNames holds the signals of a long table.
	fieldNames map[string]bool
	// rowCount is the number of surveyed rows.
	rowCount          int
	valueColumn       int    // Of a long table, or -1.
	zoneName          string // Of local times.
	statedZoneName    string // The zone that the file states, unless that is UTC in the name of a column.
	unclearPartitions []string
}

// planTable returns the conversion of a table, or an error that names the flag which settles it.
func planTable(in *input, s *sample, options *Options) (*table, error) {
	schema := newSchema("csv", options)
	if s.types != nil {
		schema.Format = "parquet"
	}
	options, unclearPartitions, err := applyPartitions(in, s, *s.omitListedLabels(options))
	if err != nil {
		return nil, err
	}
	p := planner{valueColumn: -1, input: in, sample: s, options: options, unclearPartitions: unclearPartitions, table: &table{
		isExport: s.isExport, isTyped: s.types != nil, clockColumn: -1, fieldColumn: -1, typeColumn: -1, missing: parseMissingValues(options.Missing),
		skipsText: options.SkipComments,
	}}
	lines := append([][]string{s.names}, s.unitRows...)
	for _, above := range s.preamble {
		lines = append(lines, above.cells)
	}
	p.headerLines = newHeaderLines(lines...)
	p.times.layout = options.TimeLayout
	for _, header := range s.names {
		p.columns = append(p.columns, column{header: header, name: header})
	}
	if p.isGuarded = !s.isExport && !p.isTyped && resemblesExport(s.names); p.isGuarded {
		p.restoreExportNames()
	}
	steps := []func() error{
		p.applyIgnored, p.surveyColumns, p.markEmptyColumns, p.selectTimeColumn, p.planTimes, p.checkPreamble, p.selectLongColumns, p.applyDeclaredTypes,
		p.selectTags, p.applySchemaTypes, p.selectValueRoles, p.planNumbers, p.applyRenames, p.assignNames, p.checkFieldSuffixes, p.planTimeFields,
	}
	if s.isExport {
		steps = []func() error{p.applyIgnored, p.assignExportRoles, p.surveyColumns, p.checkRowNumbers, p.checkWideValues, p.planTimes, p.selectTags, p.applyRenames, p.assignNames, p.checkFieldSuffixes}
	}
	p.omitAbsentColumns()
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, err
		}
	}
	measurement := options.Measurement
	hasExactSeries := s.isExport && (!p.isTyped || p.fieldColumn >= 0 || s.isTypedWide) // Fields of groups, such as mean, do not name their sensor.
	if measurement == "" && !options.OmitsMeasurement && !hasExactSeries {
		measurement = in.stem()
		if !slices.ContainsFunc(p.columns, func(c column) bool { return c.role == roleTag && c.name == row.MeasurementLabel && c.emptyCount == 0 }) {
			p.assumedMeasurement = measurement
		}
	}
	p.planLabels(measurement)
	p.describeColumns()
	p.completeSchema(schema)
	p.schema = schema
	p.tagsFlag = p.formatTagsFlag()
	return p.table, p.planSequence()
}

// nameColumn returns the name by which a flag finds the column at index.
func (p *planner) nameColumn(index int) string { return p.sample.nameColumn(index) }

// nameColumn avoids a final backslash, which would escape the comma of a list.
func (s *sample) nameColumn(index int) string {
	if header := s.names[index]; header != "" && slices.Index(s.names, header) == index && !strings.HasSuffix(header, `\`) {
		return header
	}
	return formatColumnNumber(index)
}

func formatColumnNumber(index int) string { return fmt.Sprint("column_", index+1) }

// listMatchingColumns returns the columns that a flag names, by their name or like column_3. Letter case and punctuation matter only to break a tie.
func (p *planner) listMatchingColumns(name string) (indexes []int) {
	if index := slices.Index(p.sample.names, name); index >= 0 {
		return []int{index}
	}
	for index, header := range p.sample.names {
		isPosition := formatColumnNumber(index) == name
		hasRival := p.options.Schema.hasRivalEntry(name, header) && (!isPosition || p.nameColumn(index) != name)
		if (isPosition || simplifyName(header) == simplifyName(name)) && !hasRival {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// findColumn fails unless listMatchingColumns gives one column.
func (p *planner) findColumn(flag, name string) (int, error) {
	indexes := p.listMatchingColumns(name)
	if len(indexes) > 1 {
		return 0, fmt.Errorf("%s names the column %q, which matches %s", flag, name, p.listHeaders(indexes))
	}
	if len(indexes) == 0 {
		return 0, fmt.Errorf("%s names the column %q, but the columns are %s", flag, name, joinNames(p.sample.names))
	}
	return indexes[0], nil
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
	for index := range p.columns {
		if slices.Contains(roles, p.columns[index].role) {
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
	for _, index := range p.listColumns(roleUndecided) {
		if (p.isExport || slices.Contains(p.sample.names, row.MeasurementLabel)) && p.sample.isPandasRowNumber(index) {
			p.columns[index].role = roleIgnored
		} else if p.isTyped && p.sample.types[index].isUnsupported {
			return fmt.Errorf("column %q has a nested or unsupported type; skip it with --ignore", p.columns[index].header)
		}
	}
	return nil
}

// markEmptyColumns applies what the survey shows about columns without a name and about codes.
func (p *planner) markEmptyColumns() error {
	if p.rowCount == 0 {
		return fmt.Errorf("found no data row with the %d cells of the header; see --header-line", len(p.columns))
	}
	for _, index := range p.listColumns(roleUndecided) {
		current := &p.columns[index]
		current.acceptsCodes = current.fractionCount > 0 && !isValueName(current.header)
		current.hasQuotedCodes = current.hasQuotedCode && current.fractionCount == 0 && !current.hasUnquotedNumber && !isQuantityName(current.header)
		switch {
		case current.header == "" && current.presentCount == 0:
			current.role = roleEmpty
			p.hasEmptyColumns = true
		case current.header == "":
			current.name = formatColumnNumber(index)
		}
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
	for _, index := range p.listUndecided(func(c *column) bool { return c.header == row.MeasurementLabel || c.header == row.BucketLabel }) {
		p.columns[index].role = roleTag
	}
	if values == nil && (fields != nil || !p.options.Schema.listsAllColumns()) {
		values = p.listUndecided(func(c *column) bool { return isValueName(c.header) })
	}
	if fields == nil && len(values) == 1 {
		var err error
		if fields, err = p.detectFieldColumn(); err != nil {
			return err
		}
	}
	if len(fields) == 0 || len(values) != 1 {
		if p.options.FieldColumn+p.options.ValueColumn != "" {
			return errors.New("a long table needs both --field-column and --value-column")
		}
		return nil
	}
	p.fieldColumn, p.columns[fields[0]].role = fields[0], roleFieldName
	p.valueColumn = values[0]
	value := &p.columns[values[0]]
	value.role = roleLongValue
	value.name = ""
	if p.isTyped && !p.sample.types[values[0]].isText {
		value.role = roleTyped
	}
	return nil
}

// detectFieldColumn returns the column that names the field of a long table, if there is one.
func (p *planner) detectFieldColumn() ([]int, error) {
	candidates := p.listUndecided(func(c *column) bool { return c.header == row.FieldLabel || c.header == "_field" })
	if len(candidates) == 0 {
		candidates = p.listUndecided(func(c *column) bool {
			return slices.Contains(fieldNames, joinWords(c.header)) && !strings.ContainsAny(c.header, digitCharacters) && c.numberCount < c.presentCount
		})
	}
	if others := slices.DeleteFunc(slices.Clone(candidates), func(index int) bool { return isSourceName(p.columns[index].header) }); len(others) > 0 {
		candidates = others
	}
	if len(candidates) > 1 || len(candidates) == 1 && p.columns[candidates[0]].numberCount > 0 {
		return nil, fmt.Errorf("%s may name the field or the source; give --field-column, or list all of the source's columns in --tags", p.listHeaders(candidates))
	}
	return candidates, nil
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
	for _, index := range p.listColumns(roleLongValue) {
		// The fractions of one signal say nothing about another, so only one width for all cells shows padding.
		c := &p.columns[index]
		if isPadded := c.integerWidth > 0 && c.integerCount == c.presentCount; c.unquotedPaddedCode != "" && !c.isDeclaredNumber && !isPadded {
			return newCodeError(c.header, c.unquotedPaddedCode)
		}
	}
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
		case current.numberCount > 0:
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
	acceptsPadding := current.role == roleNumber && current.integerWidth > 0 && !current.hasQuotedCode &&
		!isIdentifierName(current.header) && !hasWord(current.header, detailWords)
	code := current.exponentCode
	if !acceptsPadding {
		code = cmp.Or(code, current.paddedCode)
	}
	if code != "" {
		return newCodeError(current.header, code)
	}
	return nil
}

func newCodeError(header, example string) error {
	return fmt.Errorf("column %q has %s, which may be a code or a number; list the column in --strings or in --numbers", header, example)
}

func (p *planner) planNumbers() (err error) {
	var evidence []*decimalEvidence
	for _, index := range p.listColumns(roleNumber, roleMixed, roleLongValue) {
		c := &p.columns[index]
		proofCount := c.decimals.point.count + c.decimals.comma.count
		c.decimals.isMeasured = isQuantityName(c.header) || min(proofCount, len(c.countByHash)) >= minRareValues && !hasWord(c.header, stateWords)
		evidence = append(evidence, &c.decimals)
	}
	p.numbers, err = selectNumberFormat(evidence, p.options.Decimal, p.sample.isSeparatedByCommas || p.isTyped)
	if err == nil && (p.numbers.decimal == ',' || slices.ContainsFunc(p.columns, func(c column) bool { return c.hasMissingWithComma })) {
		err = checkMissingLists(p.options.Missing)
	}
	if p.numbers.decimal == ',' {
		p.description = append(p.description, "decimal separator: comma")
	}
	return err
}

func (p *planner) applyRenames() error {
	earlierByIndex := map[int]string{}
	for _, header := range slices.Sorted(maps.Keys(p.options.Rename)) {
		index, err := p.findColumn("--rename", header)
		if err != nil {
			return err
		}
		if earlier, found := earlierByIndex[index]; found {
			return fmt.Errorf("--rename names the columns %q and %q, but the file has only %q", earlier, header, p.columns[index].header)
		}
		earlierByIndex[index] = header
		if role := p.columns[index].role; role != roleTag && role < roleNumber {
			return fmt.Errorf("--rename names the column %q, which is neither a tag nor a field", header)
		}
		p.columns[index].name = p.options.Rename[header]
	}
	return nil
}

func (p *planner) assignNames() error {
	type identity struct {
		name          string
		isExportedTag bool   // An export may have a tag and a field of one name.
		typedHeader   string // A wide export has a column for each type of a field.
	}
	indexByName := map[identity]int{}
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
		key := identity{name: current.name, isExportedTag: p.isExport && current.role == roleTag}
		if _, hasPrefix := format.CutTypedPrefix(current.header); hasPrefix && p.sample.isTypedWide && current.role != roleTag {
			key.typedHeader = current.header
		}
		if first, found := indexByName[key]; found {
			return fmt.Errorf("columns %d and %d are both named %q; use --rename or --ignore, which also accept a position, as in --rename %s=NAME",
				first+1, index+1, current.name, formatColumnNumber(index))
		}
		indexByName[key] = index
		if current.role != roleTag && p.fieldColumn >= 0 {
			current.name = "_" + current.name
		} else if (current.role == roleNumber || current.role == roleTyped) && len(p.missing) == 0 {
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
	if len(names) > maxListed {
		return fmt.Sprintf("%s, and %d more", quoteNames(names[:maxListed]), len(names)-maxListed)
	}
	return quoteNames(names)
}

func quoteNames(names []string) string {
	var quoted []string
	for _, name := range names {
		quoted = append(quoted, fmt.Sprintf("%.64q", name))
	}
	return strings.Join(quoted, ", ")
}
