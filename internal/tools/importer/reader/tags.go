package reader

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// verdict is what the name and the cells of a column say about its role.
type verdict uint8

const (
	verdictUnknown verdict = iota
	verdictTag
	verdictNamedField
	verdictMeasured  // A field, unless it separates rows.
	verdictRowNumber // A field, unless rows share a key.
)

const (
	// minRareValues is the number of rare fractions from which a column is no list of sources.
	minRareValues = 20
	// maxNumberedSources is the number of integers up to which a name like "turbine" needs no other evidence.
	maxNumberedSources = 50
	// A column rotatesLikeSources if it repeats up to maxRotatingSources names minRotationCount times.
	maxRotatingSources = 256
	minRotationCount   = 4
)

// sourceValuePattern matches a cell like a, T12 or WTG-03, and no word like Stop.
var sourceValuePattern = regexp.MustCompile(`^\pL(.*\d.*)?$`)

// selectTags decides which columns identify a source. A tag that is taken for a field merges sensors, and a field that
// is taken for a tag splits one. So each column needs evidence for its role, and otherwise the error asks for --tags.
func (p *planner) selectTags() error {
	for _, index := range p.listColumns(roleUndecided) {
		if p.options.Tags == nil && p.classifyColumn(index) == verdictTag && !p.isOnlyValueColumn(index) {
			p.columns[index].role = roleTag
			p.columns[index].isRequired = p.columns[index].presentCount > 0
		}
	}
	profile, err := p.profileRows()
	if err != nil {
		return err
	}
	var unclear []int
	if p.options.Tags == nil {
		proven := slices.DeleteFunc(p.listColumns(roleUndecided), func(index int) bool {
			return p.isOnlyValueColumn(index) || p.classifyColumn(index) != verdictUnknown || !p.isProvenTag(index, profile)
		})
		if len(proven) == 1 {
			// Times of day, in any spelling, also have one row for each value at each date.
			if p.mayLackClockColumn() && !isSourceName(p.columns[proven[0]].header) {
				return p.newUnclearClockError(&p.columns[p.timeColumn], proven)
			}
			p.columns[proven[0]].role = roleTag
			p.columns[proven[0]].isRequired = true
			profile = profile.splitByColumn(proven[0])
		}
		unclear = p.listUnclearColumns(profile)
	} else if p.mayLackClockColumn() {
		clocks := slices.DeleteFunc(p.listColumns(roleUndecided), func(index int) bool {
			return p.isOnlyValueColumn(index) || !p.isProvenTag(index, profile)
		})
		if len(clocks) > 0 {
			return p.newUnclearClockError(&p.columns[p.timeColumn], clocks)
		}
	}
	if len(unclear)+len(p.unclearPartitions) > 0 {
		return p.newUnclearTagsError(unclear)
	}
	return nil
}

// classifyColumn judges a column without regard to the rows that share a key.
func (p *planner) classifyColumn(index int) verdict {
	c := &p.columns[index]
	isUnique := c.countRareValues(1) == len(c.countByHash)
	hasFractions := c.fractionCount > c.pointZeroCount
	hasManyFractions := hasFractions && 5*c.numberCount >= c.presentCount && c.countRareValues(2) >= minRareValues
	switch {
	case isSourceName(c.header) && c.presentCount == 0 && c.emptyCount > 0 && p.options.AddTags[cmp.Or(p.options.Rename[c.header], c.header)] == "":
		return verdictUnknown
	case isSourceName(c.header):
		return c.classifySource(hasManyFractions)
	case c.presentCount == 0:
		return verdictNamedField
	case p.isGuarded && index < p.timeColumn: // An export has its labels there.
		return verdictUnknown
	case isSourceName(unitPattern.ReplaceAllString(c.header, "")) && !hasManyFractions: // As in "Turbine (2 MW)".
		return verdictUnknown
	case c.rotatesLikeSources() && !p.hasDeviceColumn():
		return verdictUnknown
	case isFieldName(c.header), isDetailName(c.header) && p.isEventTable(), c.isMostly(c.dateCount) && (c.dates.hasClocks || hasWord(c.header, timeWords)):
		return verdictNamedField
	case isUnique && (c.header == "" || isCounterName(c.header)) && c.integerCount == c.presentCount:
		return verdictNamedField
	case isUnique && joinWords(c.header) == "id" && c.presentCount > 1 && p.hasDeviceColumn():
		return verdictRowNumber
	case isIdentifierName(c.header):
		return verdictUnknown
	case hasManyFractions, hasFractions && c.numberCount == c.presentCount && 4*c.countRareValues(1) >= 3*c.presentCount:
		return verdictMeasured
	}
	return verdictUnknown
}

// classifySource judges a column with a name like "turbine". Without a suffix like "id", such a name may also head the values of that device.
func (c *column) classifySource(hasManyFractions bool) verdict {
	isBare := !hasIdentitySuffix(c.header)
	isInstrument := isBare && slices.Contains(measuringWords, joinWords(c.header))
	switch {
	case isInstrument && hasManyFractions:
		return verdictMeasured
	case c.fractionCount > 0, c.isMostly(c.booleanCount + c.dateCount + c.clockCount):
		return verdictUnknown
	case !isBare, !c.isMostly(c.numberCount):
		return verdictTag
	case !isInstrument && c.integerCount == c.numberCount && len(c.countByHash) <= max(1, min(c.presentCount/2, maxNumberedSources)):
		return verdictTag
	}
	return verdictUnknown
}

// listUnclearColumns returns the columns that may be tags or fields. Values differ between the rows of
// one key whenever a tag is missing, so a field whose cells do not recur is listed only if no other column is.
func (p *planner) listUnclearColumns(profile *keyProfile) []int {
	var likely, possible []int
	for _, index := range p.listColumns(roleUndecided) {
		judged := p.classifyColumn(index)
		switch measured := profile.measureSeparation(index); {
		case p.isOnlyValueColumn(index):
		case judged == verdictUnknown, measured.isSystematic() && 2*measured.valueCount <= measured.pairCount:
			likely = append(likely, index)
		case judged == verdictMeasured && measured.isSystematic(), judged == verdictRowNumber && measured.pairCount > measured.keyCount,
			measured.isSystematic() && measured.pairCount >= 4*measured.keyCount:
			possible = append(possible, index)
		}
	}
	if len(likely) > 0 {
		return likely
	}
	return possible
}

// isProvenTag reports whether the rows that share a key show that a column names their source.
func (p *planner) isProvenTag(index int, profile *keyProfile) bool {
	c := &p.columns[index]
	switch {
	case c.fractionCount+c.booleanCount+c.dateCount+c.clockCount > 0, isDetailName(c.header), 10*c.presentCount < 9*p.rowCount:
		return false
	case isSourceName(c.header):
		return c.integerCount == c.numberCount && profile.measureSeparation(index).isSystematic()
	case c.numberCount > 0 && (!hasIdentitySuffix(c.header) || p.hasDeviceColumn()):
		return false
	}
	return profile.isGrid(index, len(c.countByHash))
}

func (p *planner) isOnlyValueColumn(index int) bool {
	for other := range p.columns {
		if role := p.columns[other].role; other != index && (role == roleUndecided || role >= roleNumber) {
			return false
		}
	}
	return true
}

// hasDeviceColumn reports whether a column like "turbine" names the device of the rows.
func (p *planner) hasDeviceColumn() bool {
	return slices.ContainsFunc(p.listColumns(roleUndecided, roleTag), func(index int) bool {
		c := &p.columns[index]
		return c.presentCount > 0 && isSourceName(c.header) && !isSharedSourceName(c.header) && c.classifySource(false) == verdictTag
	})
}

// isEventTable reports whether the table has a column "message" and no measured values.
func (p *planner) isEventTable() bool {
	hasMeasuredColumn := slices.ContainsFunc(p.listColumns(roleUndecided, roleNumber), func(index int) bool {
		c := &p.columns[index]
		return c.isMostly(c.numberCount) && !isDetailName(c.header) && (c.fractionCount > 0 || !hasWord(c.header, stateWords)) && !isSourceName(c.header) && !hasWord(c.header, []string{"duration"})
	})
	return p.fieldColumn < 0 && !hasMeasuredColumn && slices.ContainsFunc(p.sample.names, func(name string) bool { return findHeadWord(name) == "message" })
}

// newUnclearTagsError lists all unclear columns, because --tags settles all at once.
func (p *planner) newUnclearTagsError(indexes []int) error {
	names := slices.Clone(p.unclearPartitions)
	for _, index := range indexes {
		names = append(names, p.nameColumn(index))
	}
	subject := "the directory " + joinNames(names[:1])
	if len(p.unclearPartitions) == 0 {
		subject = fmt.Sprintf("column %.64q, which has %s,", names[0], p.columns[indexes[0]].describeCells())
	}
	if len(names) == 1 && len(indexes) == 1 && isSourceName(names[0]) && p.columns[indexes[0]].pointZeroCount > 0 {
		return fmt.Errorf("column %q has identifiers like 12.0, which name another source than 12; save them as integers, or keep them with %s; if it holds values, give %s",
			names[0], p.formatTagsFlag(names...), p.formatTagsFlag())
	}
	ignoreAdvice := ""
	if len(p.unclearPartitions) > 0 {
		ignoreAdvice = "; a directory that names no source needs --ignore"
	}
	if len(names) == 1 && ignoreAdvice != "" {
		return fmt.Errorf("%s may name the source; if so, give %s%s", subject, p.formatTagsFlag(names...), ignoreAdvice)
	}
	if len(names) == 1 {
		return fmt.Errorf("%s may be a tag or a field; if it names the source, give %s; if it holds values, give %s", subject, p.formatTagsFlag(names...), p.formatTagsFlag())
	}
	return fmt.Errorf("%s and also %s may be tags or fields; if all hold values, give %s; otherwise add those that name the source, as in %s%s",
		subject, quoteNames(names[1:]), p.formatTagsFlag(), p.formatTagsFlag(names[0]), ignoreAdvice)
}

// formatTagsFlag returns the flag that selects the present tags and the added ones.
func (p *planner) formatTagsFlag(addedNames ...string) string {
	var names []string
	for _, index := range p.listColumns(roleTag) {
		names = append(names, p.nameColumn(index))
	}
	return formatListFlag("--tags", append(names, addedNames...))
}

// formatListFlag returns a flag with its quoted list. It changes names.
func formatListFlag(flag string, names []string) string {
	for index, name := range names {
		names[index] = strings.ReplaceAll(name, ",", `\,`)
	}
	return flag + " " + strings.ReplaceAll(strconv.Quote(strings.Join(names, ",")), `\\,`, `\,`)
}

// checkFieldSuffixes fails if a name such as power_quality would stand for two signals of a long table.
func (p *planner) checkFieldSuffixes() error {
	if p.fieldColumn < 0 {
		return nil
	}
	columnByField := map[string]*column{}
	for index := range p.columns {
		current := &p.columns[index]
		if current.role < roleNumber {
			continue
		}
		for signal := range p.fieldNames {
			field := signal + current.name
			if other := columnByField[field]; other != nil && other.name != current.name {
				return fmt.Errorf("the columns %q and %q both give a field %.64q; use --rename or --ignore", other.header, current.header, field)
			}
			columnByField[field] = current
		}
	}
	return nil
}

// checkColumnRoles fails if a column is a tag in one file and a field in another.
func checkColumnRoles(files []*File) error {
	type use struct {
		path string
		role role // roleNumber for every field.
	}
	firstUses := map[string]use{}
	for _, current := range files {
		if current.table == nil || current.table.isExport {
			continue
		}
		for _, column := range current.table.columns {
			if column.role != roleTag && column.role != roleFieldName && column.role < roleNumber {
				continue
			}
			first, found := firstUses[column.header]
			if !found {
				firstUses[column.header] = use{current.input.path, min(column.role, roleNumber)}
			} else if first.role != min(column.role, roleNumber) {
				return fmt.Errorf("column %q is a tag in only one, or names the field in only one, of %s and %s; give --tags with all tags", column.header, first.path, current.input.path)
			}
		}
	}
	return nil
}
