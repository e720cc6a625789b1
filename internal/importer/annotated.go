package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/juniper-grid/sensorlog/internal/row"
)

// annotatedPattern matches the start of the CSV of InfluxDB 2: an annotation, or the header of a Flux result without any.
var annotatedPattern = regexp.MustCompile(`^\s*(#(group|datatype|default|constant)[, ]|,?result,table,)`)

// annotatedTypes maps a #datatype to a type name of parseExportValue.
var annotatedTypes = map[string]string{"double": "float", "long": "int", "unsignedLong": "uint", "boolean": "bool", "string": "string"}

// fluxColumns describe the query, not the readings.
var fluxColumns = []string{"", "result", "table", "_start", "_stop"}

// annotatedSource reads InfluxDB's annotated CSV, which states the use and type of each column. A file
// holds any number of tables, each with its own annotations and header, so one task parses all of it.
type annotatedSource struct {
	input   *input
	options *Options
}

func openAnnotated(in *input, options *Options) (*file, error) {
	if options.Strings != nil || options.Numbers != nil || options.Missing != nil || options.TimeColumns != nil || options.FieldColumn+options.ValueColumn != "" {
		return nil, errors.New("annotated CSV states the type of each column; only --tags, --ignore and --rename apply to them")
	}
	return &file{input: in, source: &annotatedSource{input: in, options: options}, layout: []string{"format: annotated CSV of InfluxDB"}}, nil
}

func (s *annotatedSource) visitTasks(yield func(task) bool) error {
	yield(task{endOffset: s.input.sizeBytes, run: func(sink *rowSink) error {
		parser := annotatedParser{options: s.options, sink: sink, annotations: map[string][]string{}}
		scanner := csvScanner{separator: ','}
		for part, err := range s.input.readChunks(s.options.Encoding, splitAtCSVRecord(',')) {
			if err != nil {
				return err
			}
			sink.block.endOffset = part.endOffset
			scanner.visitRecords(part, func(line int64, syntaxErr error) bool {
				if syntaxErr != nil {
					sink.rejectRow(line, syntaxErr)
				} else {
					err = parser.parseRecord(line, scanner.cells)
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
	options     *Options
	sink        *rowSink
	annotations map[string][]string // Of the next header: one cell per column.
	converter   *converter          // Nil before the header.
	defaults    []string
}

func (p *annotatedParser) parseRecord(line int64, cells []row.Value) error {
	match := annotationPattern.FindSubmatch(cells[0].Text)
	isFluxHeader := len(cells) > 2 && (string(cells[0].Text) == "result" || string(cells[1].Text) == "result" && string(cells[2].Text) == "table")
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
	case bytes.HasPrefix(cells[0].Text, []byte("#")):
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
	return p.converter.convertRecord(line, cells)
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
		numbers: numberFormat{decimal: '.'},
	}}
	for index, header := range headers {
		current, err := p.planColumn(index, header, plan.fieldColumn >= 0)
		if err != nil {
			return err
		}
		if current.role == roleTime {
			plan.timeColumn = index
		}
		plan.columns = append(plan.columns, current)
	}
	if len(plan.listColumns(roleTime)) != 1 {
		return fmt.Errorf("expected one column _time, or one of the #datatype dateTime, among %s", joinNames(headers))
	}
	if p.lookUpAnnotation("datatype", plan.timeColumn) == "dateTime:number" {
		plan.times.unit = cmp.Or(timeUnits[p.options.Precision], time.Nanosecond)
	}
	if p.options.Measurement == "" && !slices.ContainsFunc(plan.columns, func(c column) bool { return c.name == row.MeasurementLabel }) {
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

// planColumn decides the role of a column. In a long table all but _value are tags, also those
// that a query has removed from the group key. In a pivoted table the group key holds the tags.
func (p *annotatedParser) planColumn(index int, header string, isLong bool) (column, error) {
	dataType := p.lookUpAnnotation("datatype", index)
	group := p.lookUpAnnotation("group", index)
	planned := column{header: header, name: cmp.Or(p.options.Rename[header], header), typeName: []byte(annotatedTypes[dataType])}
	switch {
	case slices.Contains(fluxColumns, header), slices.Contains(p.options.Ignore, header), strings.HasPrefix(dataType, "ignore"):
		planned.role = roleIgnored
	case header == "_time", strings.HasPrefix(dataType, "dateTime"):
		planned.role = roleTime
	case header == "_field":
		planned.role = roleFieldName
	case header == row.MeasurementLabel, dataType == "measurement":
		planned.role = roleTag
		planned.name = row.MeasurementLabel
	case header != "_value" && (isLong || group == "true" || dataType == "tag" || slices.Contains(p.options.Tags, header)):
		planned.role = roleTag
	case group == "" && !isLong && p.options.Tags == nil && !slices.Contains(p.annotations["datatype"], "measurement") && !slices.Contains(p.annotations["datatype"], "tag"):
		return planned, fmt.Errorf("without the annotation #group, column %q may be a tag or a field; give --tags", header)
	case len(planned.typeName) > 0:
		planned.role = roleDeclared
	case dataType == "" || dataType == "field":
		planned.role = roleMixed
	default:
		return planned, fmt.Errorf("column %q has the unsupported #datatype %.64q; skip it with --ignore", header, dataType)
	}
	if header == "_value" && isLong {
		planned.name = ""
	}
	return planned, nil
}
