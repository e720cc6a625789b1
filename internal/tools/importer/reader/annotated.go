package reader

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// annotatedPattern matches the start of the CSV of InfluxDB 2: an annotation, or the header of a Flux result without any.
var annotatedPattern = regexp.MustCompile(`^\s*(#(group|datatype|default|constant)[, ]|,?result,table,)`)

var lineIntegerPattern = regexp.MustCompile(`^-?\d+[iu]$`)

// annotatedTypes maps a #datatype to a type name of parseExportValue.
var annotatedTypes = map[string]string{"double": "float", "long": "int", "unsignedLong": "uint", "boolean": "bool", "string": "string"}

// fluxColumns describe the query of a Flux result, not the readings.
var fluxColumns = []string{"result", "table", "_start", "_stop"}

// annotatedSource reads InfluxDB's annotated CSV, which states the use and type of each column. A file
// holds any number of tables, each with its own annotations and header, so one task parses all of it.
type annotatedSource struct {
	input        *input
	options      *Options
	numericTimes timeFormat
	// The task fills these with the flags that some table uses, and with the headers of all tables.
	appliedFlags, headers map[string]bool
	// It also fills these with the numeric timestamps.
	units           unitEvidence
	hasNumericTimes bool
	// dates has the other times of the tables without a layout.
	dates dateEvidence
}

func openAnnotated(in *input, options *Options) (*File, error) {
	if options.Strings != nil || options.Numbers != nil || options.Missing != nil || options.TimeColumns != nil || options.FieldColumn+options.ValueColumn != "" {
		return nil, errors.New("annotated CSV states the type of each column; only --tags, --ignore and --rename apply to them")
	}
	source := &annotatedSource{
		input: in, options: options, numericTimes: timeFormat{unit: time.Nanosecond},
		appliedFlags: map[string]bool{"--time-zone": options.TimeZone == "UTC"}, headers: map[string]bool{"": true},
	}
	opened := &File{schema: newSchema("csv", options), input: in, source: source, layout: []string{"format: annotated CSV of InfluxDB"}}
	if err := opened.surveyRows(options, func(_, _ int64) {}); err != nil {
		return nil, err
	}
	for _, name := range slices.Concat(options.Tags, options.Ignore, slices.Sorted(maps.Keys(options.Rename))) {
		if !source.headers[name] && !slices.Contains(options.optionalColumns, name) {
			return nil, fmt.Errorf("--tags, --ignore or --rename names the column %q, which no table has", name)
		}
	}
	if err := source.dates.checkIntervals("declare the #datatype dateTime:" + offsetLayout); err != nil {
		return nil, err
	}
	source.appliedFlags["--precision"] = source.hasNumericTimes && options.Precision != spreadsheetUnit
	_, err := source.numericTimes.selectUnit(&source.units, options.Precision, true)
	return opened, err
}

func (s *annotatedSource) visitTasks(yield func(task) bool) error {
	yield(task{endOffset: s.input.sizeBytes, run: func(sink *rowSink) error {
		parser := annotatedParser{annotatedSource: s, sink: sink, annotations: map[string][]string{}, cutTimesByType: map[string]*cutTimeDetector{}}
		scanner := csvScanner{separator: ','}
		for part, err := range s.input.readChunks(s.options.Encoding, splitAtCSVRecord(',')) {
			if err != nil {
				return err
			}
			sink.block.EndOffset = part.endOffset
			scanner.visitRecords(part, func(line int64, syntaxErr error) bool {
				if syntaxErr != nil {
					err = sink.rejectRow(line, syntaxErr)
				} else {
					err = parser.parseRecord(line, scanner.cells, slices.Contains(scanner.quotedColumns, len(scanner.cells)-1))
				}
				return err == nil
			})
			if err != nil {
				return err
			}
		}
		return nil
	}})
	return nil
}

// annotatedParser holds the state of the current table.
type annotatedParser struct {
	*annotatedSource
	sink        *rowSink
	annotations map[string][]string // Of the next header: one cell per column.
	converter   *converter          // Nil before the header.
	defaults    []string
	// cutTimes is shared by the tables whose times have the same #datatype, and so the same spelling.
	cutTimes       *cutTimeDetector
	cutTimesByType map[string]*cutTimeDetector
	cutCells       cutCellDetector
	// impliedTags holds the columns of a Flux result that are tags although no annotation says so, and previous the cells of the last row.
	impliedTags []int
	previous    []string
	// The indexes of a Flux result's columns, or -1.
	resultColumn, tableColumn int
	resultName                string
}

func (p *annotatedParser) parseRecord(line int64, cells []row.Value, isLastCellQuoted bool) error {
	match := annotationPattern.FindSubmatch(cells[0].Text)
	isFluxHeader := findResultColumn(formatTexts(cells[:min(len(cells), 3)])) >= 0
	switch {
	case len(cells) == 1 && len(trimCell(cells[0].Text)) == 0:
		return nil
	case match != nil:
		p.converter = nil
		texts := formatTexts(cells)
		texts[0] = string(match[2])
		p.annotations[string(match[1])] = texts
		if !slices.Contains([]string{"group", "datatype", "default"}, string(match[1])) {
			return fmt.Errorf("line %d: the annotation #%s is not supported; convert the file with `influx write dryrun`", line, match[1])
		}
		return nil
	case bytes.HasPrefix(cells[0].Text, []byte("#")) && (p.converter == nil || p.converter.isComment(cells)):
		return nil
	case p.converter == nil || isFluxHeader:
		if err := p.beginTable(formatTexts(cells)); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
		return nil
	}
	for index, text := range p.defaults[:min(len(p.defaults), len(cells))] {
		if len(cells[index].Text) == 0 && text != "" {
			cells[index].Text = []byte(text)
		}
	}
	if len(cells) == len(p.converter.columns) && !p.converter.isRepeatedHeader(cells) {
		if p.converter.timeColumn == len(cells)-1 {
			p.cutTimes.addTime(line, trimCell(cells[len(cells)-1].Text))
			if p.cutTimes.findCutLine(p.input.unterminatedLine.Load()) == line {
				return p.sink.rejectRow(line, errCutTime)
			}
		} else if text := trimCell(cells[len(cells)-1].Text); line != p.input.unterminatedLine.Load() {
			p.cutCells.addCell(text)
		} else if !isLastCellQuoted && p.converter.columns[len(cells)-1].role != roleIgnored && p.cutCells.isCut(text) {
			return p.sink.rejectRow(line, errCutCell)
		}
		if err := p.checkRow(line, cells); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
	return p.converter.convertRecord(line, cells)
}

// findResultColumn returns the index of the column "result" in the header of a Flux result, or -1.
func findResultColumn(headers []string) int {
	for index := range 2 {
		if len(headers) > index+1 && headers[index] == "result" && headers[index+1] == "table" && (index == 0 || headers[0] == "") {
			return index
		}
	}
	return -1
}

// checkRow fails if a row contradicts the plan of its table, and notes its timestamp.
func (p *annotatedParser) checkRow(line int64, cells []row.Value) error {
	timeText := trimCell(cells[p.converter.timeColumn].Text)
	if count, err := strconv.ParseInt(string(timeText), 10, 64); err == nil && p.converter.times.unit != 0 {
		p.hasNumericTimes = true
		p.units.addTimestamp(line, timeText, float64(count))
	} else if _, err := p.converter.parseTime(cells); errors.Is(err, errNoZone) {
		return err
	} else if parsed, isDate := parseCivilTime(timeText); !isDate {
		p.dates.addIntervalEvidence(&parsed)
	} else {
		if p.converter.times.layout == "" {
			p.dates.addIntervalEvidence(&parsed)
			p.dates.addDate(line, timeText, &parsed)
		}
		if !parsed.hasOffset {
			p.appliedFlags["--time-zone"] = true
		}
	}
	if p.resultColumn < 0 {
		return nil
	}
	if name := string(cells[p.resultColumn].Text); name != "" && !slices.Contains(p.options.Ignore, "result") && !slices.Contains(p.options.Tags, "result") {
		if p.resultName = cmp.Or(p.resultName, name); p.resultName != name {
			return fmt.Errorf(`the results %.64q and %.64q would share their series; list "result" in --tags or in --ignore`, p.resultName, name)
		}
	}
	if len(p.impliedTags) == 0 {
		return nil
	}
	texts := formatTexts(cells)
	isSameTable := p.previous != nil && p.previous[p.tableColumn] == texts[p.tableColumn]
	for _, index := range p.impliedTags {
		if shape, _ := scanPlainNumber(cells[index].Text); shape.mark != 0 || isSameTable && p.previous[index] != texts[index] {
			return p.newUnclearAnnotationError(p.converter.columns[index].header)
		}
	}
	p.previous = texts
	return nil
}

// listsOnlyResult reports whether --tags is what checkRow advises, which says nothing about the other columns.
func (p *annotatedParser) listsOnlyResult() bool {
	return slices.Equal(p.options.Tags, []string{"result"})
}

func (p *annotatedParser) newUnclearAnnotationError(header string) error {
	advice := "list all tags in --tags"
	if p.listsOnlyResult() {
		advice += `; if "result" is the only one, give --tags ",result"`
	}
	return fmt.Errorf("no annotation shows whether column %q is a tag or a field; %s", header, advice)
}

var annotationPattern = regexp.MustCompile(`^#(group|datatype|default|constant|concat|timezone)(?: +(.*))?$`)

func formatTexts(cells []row.Value) (texts []string) {
	for _, cell := range cells {
		texts = append(texts, string(cell.Text))
	}
	return texts
}

func (p *annotatedParser) lookUpAnnotation(name string, index int) string {
	if index >= len(p.annotations[name]) {
		return ""
	}
	return p.annotations[name][index]
}

func (p *annotatedParser) beginTable(headers []string) error {
	plan := planner{options: p.options, table: &table{
		isAnnotated: true, timeColumn: -1, clockColumn: -1, fieldColumn: slices.Index(headers, "_field"), typeColumn: -1,
		numbers: numberFormat{decimal: '.'}, headerLines: newHeaderLines(headers),
	}}
	p.resultColumn, p.tableColumn = findResultColumn(headers), slices.Index(headers, "table")
	if slices.ContainsFunc(p.annotations["datatype"], isRoleType) {
		p.resultColumn = -1
	}
	p.impliedTags, p.previous, p.cutCells = nil, nil, cutCellDetector{}
	for index, header := range headers {
		p.headers[header] = true
		current, err := p.planColumn(index, headers)
		if err != nil {
			return err
		}
		if current.role == roleTime {
			plan.timeColumn = index
		}
		plan.hasEmptyColumns = plan.hasEmptyColumns || current.role == roleEmpty
		plan.columns = append(plan.columns, current)
	}
	if len(plan.listColumns(roleTime)) != 1 {
		return fmt.Errorf("expected one column _time, or one of the #datatype dateTime, among %s", joinNames(headers))
	}
	timeType := p.lookUpAnnotation("datatype", plan.timeColumn)
	p.cutTimes = cmp.Or(p.cutTimesByType[timeType], &cutTimeDetector{})
	p.cutTimesByType[timeType] = p.cutTimes
	if err := p.planTimes(&plan.times, timeType); err != nil {
		return err
	}
	if p.options.Measurement == "" && !p.options.OmitsMeasurement && !slices.ContainsFunc(plan.columns, func(c column) bool { return c.name == row.MeasurementLabel }) {
		return errors.New("the table has no column _measurement; give --measurement")
	}
	if err := plan.assignNames(); err != nil {
		return err
	}
	plan.planLabels(p.options.Measurement)
	p.converter = plan.newConverter(p.sink)
	p.defaults = p.annotations["default"]
	clear(p.annotations)
	return nil
}

// planTimes applies the #datatype of the time column. Without a format, a cell is a date or a Unix time.
func (p *annotatedParser) planTimes(times *timeFormat, dataType string) (err error) {
	switch _, layout, _ := strings.Cut(dataType, ":"); layout {
	case "", "number":
		*times = p.numericTimes
		times.acceptsDates = layout == ""
	case "RFC3339", "RFC3339Nano":
	default:
		times.layout = layout
		p.appliedFlags["--time-zone"] = p.appliedFlags["--time-zone"] || times.hasLocalLayout()
	}
	if p.options.TimeZone != "" {
		times.zone, err = loadZone(p.options.TimeZone)
		times.ambiguity = p.options.AmbiguousTime
		p.appliedFlags["--ambiguous-time"] = times.ambiguity != "sequence"
	}
	return err
}

// isRoleType reports whether a #datatype states the use of a column, as those for `influx write` do.
func isRoleType(dataType string) bool {
	return dataType == "measurement" || dataType == "tag" || dataType == "field"
}

// planColumn decides the role of a column. A string outside the group key may be a tag that a query has removed from it.
func (p *annotatedParser) planColumn(index int, headers []string) (column, error) {
	header := headers[index]
	dataType := p.lookUpAnnotation("datatype", index)
	group := p.lookUpAnnotation("group", index)
	isLong := slices.Contains(headers, "_field")
	measurementIndex := slices.Index(headers, row.MeasurementLabel)
	startIndex := slices.Index(headers, "_start")
	isOutsideKey := func(index int) bool { return index < 0 || p.lookUpAnnotation("group", index) != "true" }
	isRegrouped := isOutsideKey(measurementIndex) || isOutsideKey(startIndex) && dataType == "string"
	hasStatedRoles := p.options.Tags != nil && !p.listsOnlyResult() || slices.ContainsFunc(p.annotations["datatype"], isRoleType)
	mayBeTag := !hasStatedRoles && header != "_value" && (dataType == "" || dataType == "string")
	planned := column{header: header, name: cmp.Or(p.options.Rename[header], header), typeName: []byte(annotatedTypes[dataType])}
	switch {
	case slices.Contains(p.options.Ignore, header), strings.HasPrefix(dataType, "ignore"), header == "" && index == 0:
		planned.role = roleIgnored
	case header == "":
		planned.role = roleEmpty
	case slices.Contains(fluxColumns, header) && (p.resultColumn >= 0 || header[0] == '_') && !slices.Contains(p.options.Tags, header):
		planned.role = roleIgnored
	case header == "_time", strings.HasPrefix(dataType, "dateTime"):
		planned.role = roleTime
	case header == "_field":
		planned.role = roleFieldName
	case header == row.MeasurementLabel, dataType == "measurement":
		planned.role = roleTag
		planned.name = row.MeasurementLabel
	case header != "_value" && (group == "true" || dataType == "tag" || slices.Contains(p.options.Tags, header)):
		planned.role = roleTag
	case mayBeTag && group == "" && isLong && p.resultColumn >= 0:
		planned.role = roleTag
		p.impliedTags = append(p.impliedTags, index)
	case mayBeTag && (group == "" || isLong || isRegrouped), !hasStatedRoles && isSourceName(header) && dataType != "double":
		return planned, p.newUnclearAnnotationError(header)
	case len(planned.typeName) > 0:
		planned.role = roleDeclared
	case dataType == "" || dataType == "field":
		planned.role = roleMixed
		planned.hasLineValues = dataType == "field"
	default:
		return planned, fmt.Errorf("column %q has the unsupported #datatype %.64q; skip it with --ignore", header, dataType)
	}
	if header == "_value" && isLong {
		planned.name = ""
	}
	return planned, nil
}
