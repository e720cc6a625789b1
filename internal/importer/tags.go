package importer

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// selectTags decides which columns identify a source. A tag that is taken for a field merges sensors,
// and a field that is taken for a tag splits one. So the evidence comes from the whole file, and
// where there is none, the error asks for --tags.
func (p *planner) selectTags() error {
	if err := p.selectNamedTags(); err != nil {
		return err
	}
	// leadingSeparators holds the columns that separate rows and precede one that separates more, as a farm precedes its turbine.
	leadingSeparators := map[int]bool{}
	for {
		columns := p.listProfiledColumns()
		hasFieldSuffixes := p.fieldColumn >= 0 && len(p.listColumns(roleUndecided, roleString)) > 0
		if len(columns) == 0 && !hasFieldSuffixes {
			return nil
		}
		profile, err := p.profileColumns(columns)
		if err != nil {
			return err
		}
		p.fieldNames = profile.fieldNames
		separators := slices.DeleteFunc(slices.Clone(columns), func(c *columnProfile) bool { return !p.mayBecomeTag(c) || !profile.separatesRows(c) })
		if len(separators) == 0 {
			return p.settleColumns(profile, leadingSeparators)
		}
		best := slices.MaxFunc(separators, func(first, second *columnProfile) int { return len(first.pairs) - len(second.pairs) })
		p.columns[best.index].role = roleTag
		for _, other := range separators[:slices.Index(separators, best)] {
			leadingSeparators[other.index] = true
		}
	}
}

// selectNamedTags makes tags of the columns with a name like "turbine_id".
func (p *planner) selectNamedTags() error {
	for _, index := range p.listColumns(roleUndecided) {
		current := &p.columns[index]
		isSource := p.options.Tags == nil && isSourceName(current.header) && !p.isOnlyValueColumn(index)
		if isSource && current.pointZeroCount > 0 {
			return fmt.Errorf("column %q has identifiers like 12.0, which name another source than 12; save them as integers, or keep them with %s",
				current.header, p.formatTagsFlag(index))
		}
		isIdentifier := current.fractionCount == 0 && current.booleanCount+current.dateCount+current.clockCount == 0
		if isSource && (isIdentifier || current.isText()) || current.header == row.MeasurementLabel || current.header == row.BucketLabel {
			current.role = roleTag
			// A wide export has the column _measurement, and empty cells for the tags that a source lacks.
			current.isRequired = isSource && current.presentCount > 0 && !isSharedSourceName(current.header) && !slices.Contains(p.sample.names, row.MeasurementLabel)
		}
	}
	return nil
}

func (p *planner) isOnlyValueColumn(index int) bool {
	for other, current := range p.columns {
		if other != index && (current.role == roleUndecided || current.role >= roleNumber) {
			return false
		}
	}
	return true
}

// listProfiledColumns returns an empty profile for each column whose role the sample does not settle.
func (p *planner) listProfiledColumns() (columns []*columnProfile) {
	for _, index := range p.listColumns(roleUndecided) {
		current := &p.columns[index]
		mayHideNumbers := current.isText() && !hasWord(current.header, stateWords)
		switch {
		case mayHideNumbers || p.mayNameSource(index) || p.mayNumberSource(index):
			columns = append(columns, newColumnProfile(index, true))
		case p.options.Tags == nil && !p.isOnlyValueColumn(index):
			columns = append(columns, newColumnProfile(index, false))
		}
	}
	return columns
}

// mayNameSource reports whether the name and the sample of a column allow that it identifies a source.
func (p *planner) mayNameSource(index int) bool {
	current := &p.columns[index]
	isLong := p.fieldColumn >= 0 || slices.ContainsFunc(p.sample.names, isValueName)
	switch {
	case p.options.Tags != nil, p.isOnlyValueColumn(index), isValueName(current.header), p.isSparse(index):
		return false
	case isSourceName(current.header):
		return true
	case hasWord(current.header, stateWords), hasWord(current.header, detailWords) && !isLong && p.findMeasuredColumn() < 0:
		return false
	}
	return current.isText() || current.isInteger() && (isLong || isIdentifierName(current.header))
}

// mayNumberSource reports whether the sample of a column has integers, and its name does not state that they are values.
func (p *planner) mayNumberSource(index int) bool {
	current := &p.columns[index]
	switch {
	case p.options.Tags != nil, p.isOnlyValueColumn(index), isValueName(current.header), p.isSparse(index):
		return false
	case hasWord(current.header, stateWords), hasWord(current.header, switchWords), isQuantityName(current.header), hasWord(current.header, detailWords) && p.findMeasuredColumn() < 0:
		return false
	case index == len(p.columns)-1 && len(p.listUndecided(func(c *column) bool { return !hasWord(c.header, stateWords) })) == 1 && len(p.listColumns(roleLongValue, roleTyped, roleNumber)) == 0:
		return false // Only states precede it, so it is the table's value.
	}
	return current.isMostly(current.integerCount) && current.fractionCount == current.pointZeroCount
}

// isSparse reports whether most cells of a column are empty. It is false for a column that may
// name the source only in the first row of each, as the merged cells of a spreadsheet do.
func (p *planner) isSparse(index int) bool {
	if 2*p.columns[index].presentCount >= len(p.sample.rows) {
		return false
	}
	return p.isMissing([]byte(p.sample.rows[0][index])) || index > p.findMeasuredColumn()
}

// findMeasuredColumn returns the index of the first column of fractions or with the name of a quantity, or -1, as for a table of events.
func (p *planner) findMeasuredColumn() int {
	return slices.IndexFunc(p.columns, func(c column) bool {
		isValue := c.role == roleUndecided || c.role >= roleNumber
		return isValue && c.isMostly(c.numberCount) && (c.fractionCount > c.pointZeroCount || isQuantityName(c.header))
	})
}

// isUnsettled reports whether a column that separates no rows may still name their source.
// journal/import.md shows why the content cannot decide that.
func (p *planner) isUnsettled(c *columnProfile) bool {
	current := &p.columns[c.index]
	if !c.variesWithinSeries() {
		return false
	}
	isMeasured := c.hasFractions && !isSourceName(current.header) && (c.hasMostlyDistinctNumbers() || isQuantityName(current.header))
	isSerialNumber := c.repeatedValueCount == 0 && (!current.isText() || current.hasQuotedCodes)
	if p.mayNameSource(c.index) && !isMeasured && !isSerialNumber {
		return true
	}
	measuredIndex := p.findMeasuredColumn()
	isState := measuredIndex >= 0 && measuredIndex < c.index && c.resemblesState()
	return p.mayNumberSource(c.index) && !c.hasMeasuredValue && c.hasRecurringValues() && !isState &&
		!c.continuity.isContinuous() && !p.hasNumberedSibling(c.index)
}

// hasNumberedSibling reports whether another column's name differs only in its digits, as those of the channels V1 and V2 do.
func (p *planner) hasNumberedSibling(index int) bool {
	header := p.columns[index].header
	return slices.ContainsFunc(p.sample.names, func(other string) bool { return other != header && maskDigits(other) == maskDigits(header) })
}

// mayBecomeTag reports whether a column is a tag if it is constant or separates rows.
func (p *planner) mayBecomeTag(c *columnProfile) bool {
	current := &p.columns[c.index]
	if !p.mayNameSource(c.index) || hasWord(current.header, detailWords) || hasWord(current.header, unitWords) {
		return false
	}
	return !c.hasNumbers || !c.hasFractions && (isIdentifierName(current.header) || current.hasQuotedCodes)
}

// settleColumns handles the columns that remain once no further one separates rows.
func (p *planner) settleColumns(profile *tableProfile, leadingSeparators map[int]bool) error {
	for _, c := range profile.columns {
		p.columns[c.index].hasLaterNumbers = c.hasNumbers
		isConstantIdentifier := c.variation == "" && (isIdentifierName(p.columns[c.index].header) || p.isWideExportLabel(c.index))
		if p.mayBecomeTag(c) && (isConstantIdentifier || leadingSeparators[c.index] && !c.variesWithinSeries()) {
			p.columns[c.index].role = roleTag
		}
	}
	if p.options.Tags != nil {
		return nil
	}
	for _, c := range profile.columns {
		current := &p.columns[c.index]
		if current.role == roleTag || p.isOnlyValueColumn(c.index) {
			continue
		}
		// The values of corrections differ each time, and identifiers recur.
		recurs := 2*len(c.pairedValues) <= len(c.pairs) || len(c.pairs) >= 4*len(profile.sampledKeys)
		isLeadingKey := len(c.pairs) > len(profile.sampledKeys) && p.mayNumberSource(c.index) && c.index < p.findMeasuredColumn()
		if profile.separatesRows(c) && recurs || isLeadingKey {
			return fmt.Errorf("rows share a timestamp and differ in column %q; if it names their source, give %s; if the later row should win, give %s",
				current.header, p.formatTagsFlag(c.index), p.formatTagsFlag())
		}
		// As a tag, a state would split the sensor once another file has another value. As a field, a name would merge two files' sensors.
		if c.variation == "" && p.mayBecomeTag(c) {
			return fmt.Errorf("column %q has %.64q in every row; if it names the source, give %s; if it holds values, give %s",
				current.header, c.firstText, p.formatTagsFlag(c.index), p.formatTagsFlag())
		}
		if p.isUnsettled(c) {
			return fmt.Errorf("column %q has %s; if it names the source, give %s; if it holds values, give %s",
				current.header, c.variation, p.formatTagsFlag(c.index), p.formatTagsFlag())
		}
	}
	return nil
}

// isWideExportLabel reports whether a column is where export --wide writes the labels: beside _measurement, before timestamp.
func (p *planner) isWideExportLabel(index int) bool {
	leadingNames := p.sample.names[:p.timeColumn]
	return index < p.timeColumn && p.sample.names[p.timeColumn] == "timestamp" && slices.Contains(leadingNames, row.MeasurementLabel)
}

// formatTagsFlag returns the flag that selects the present tags and the added columns.
func (p *planner) formatTagsFlag(addedIndexes ...int) string {
	var headers []string
	for _, index := range append(p.listColumns(roleTag), addedIndexes...) {
		headers = append(headers, strings.ReplaceAll(p.columns[index].header, ",", `\,`))
	}
	return "--tags " + strings.ReplaceAll(strconv.Quote(strings.Join(headers, ",")), `\\,`, `\,`)
}

// checkFieldSuffixes fails if a name such as power_quality would stand for two signals of a long table.
func (p *planner) checkFieldSuffixes() error {
	for _, current := range p.columns {
		if current.role < roleNumber || current.name == "" {
			continue
		}
		for name := range p.fieldNames {
			if p.fieldNames[name+current.name] {
				return fmt.Errorf("column %q gives the signal %.64q a field %.64q, which is also a signal; use --rename or --ignore", current.header, name, name+current.name)
			}
		}
	}
	return nil
}

// checkColumnRoles fails if a column is a tag in one file and a field in another.
func checkColumnRoles(files []*file) error {
	type use struct {
		path  string
		isTag bool
	}
	firstUses := map[string]use{}
	for _, current := range files {
		if current.table == nil || current.table.isExport {
			continue
		}
		for _, column := range current.table.columns {
			if column.role != roleTag && column.role < roleNumber {
				continue
			}
			first, found := firstUses[column.header]
			if !found {
				firstUses[column.header] = use{current.input.path, column.role == roleTag}
			} else if first.isTag != (column.role == roleTag) {
				return fmt.Errorf("column %q is a tag in only one of %s and %s; give --tags", column.header, first.path, current.input.path)
			}
		}
	}
	return nil
}
