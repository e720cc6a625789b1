package reader

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
)

// Schema is the layout of a file: what was detected, and what the flags have settled. As Options.Schema it replaces the detection.
// A field without a comment means what the field of Options with its name does, and an empty one is still detected.
type Schema struct {
	Format       string   `json:"format,omitempty"`
	Encoding     string   `json:"encoding,omitempty"`
	Separator    string   `json:"separator,omitempty"`
	HeaderLine   int      `json:"header_line,omitempty"`
	Decimal      string   `json:"decimal,omitempty"`
	Missing      []string `json:"missing,omitempty"`
	SkipComments bool     `json:"skip_comments,omitempty"`

	TimeZone string `json:"time_zone,omitempty"`
	// OverridesStatedZone applies TimeZone even to a file that states another zone.
	OverridesStatedZone bool   `json:"overrides_stated_zone,omitempty"`
	DateOrder           string `json:"date_order,omitempty"`
	AmbiguousTime       string `json:"ambiguous_time,omitempty"`
	Precision           string `json:"precision,omitempty"`
	TimeLayout          string `json:"time_layout,omitempty"`

	Bucket        string `json:"bucket,omitempty"`
	DefaultPolicy string `json:"default_retention_policy,omitempty"`
	// Measurement is nil for the file's name, and empty for none.
	Measurement *string           `json:"measurement,omitempty"`
	AddTags     map[string]string `json:"add_tags,omitempty"`
	// Columns lists every column if one has the role "time". A format that describes itself has only those that flags name.
	Columns []ColumnSchema `json:"columns,omitempty"`
}

// ColumnSchema is the use of a column or of a partition's directory.
type ColumnSchema struct {
	Name string `json:"name"`
	Role string `json:"role,omitempty"`
	// Type is that of a field. Empty selects the type of a Parquet column, or of most cells.
	Type string `json:"type,omitempty"`
	// IsDeclared gives Type the effect of --numbers or --strings on cells that look like codes or numbers.
	IsDeclared bool `json:"is_declared,omitempty"`
	// IsRequired rejects the rows without a value for a tag.
	IsRequired bool   `json:"is_required,omitempty"`
	Rename     string `json:"rename,omitempty"`
}

// The values of ColumnSchema.Role.
const (
	schemaTime      = "time"
	schemaClock     = "time-of-day"
	schemaTag       = "tag"
	schemaField     = "field"
	schemaFieldName = "field-name"
	schemaValue     = "value"
	schemaIgnored   = "ignored"
)

// schemaTypes holds the values of ColumnSchema.Type.
var schemaTypes = map[string]role{"number": roleNumber, "boolean": roleBoolean, "string": roleString, "mixed": roleMixed}

// DetectSchema reads a whole file, and returns the layout with which it would be imported.
func DetectSchema(ctx context.Context, path string, options Options) (*Schema, error) {
	files, err := OpenFiles(ctx, []string{path}, &options, io.Discard)
	if err != nil {
		return nil, err
	}
	defer CloseFiles(files)
	return files[0].schema, nil
}

// ReadSchema parses and validates the JSON form of a Schema.
func ReadSchema(encoded io.Reader) (*Schema, error) {
	decoder := json.NewDecoder(encoded)
	decoder.DisallowUnknownFields()
	var schema Schema
	if err := decoder.Decode(&schema); err != nil {
		return nil, err
	}
	var err error
	checkChoice := func(name, value string, choices ...string) {
		if err == nil && value != "" && !slices.Contains(choices, value) {
			err = fmt.Errorf("%s is %.64q, expected one of %s", name, value, quoteNames(choices))
		}
	}
	checkChoice("format", schema.Format, "csv", "line", "parquet")
	checkChoice("decimal", schema.Decimal, "point", "comma")
	checkChoice("date_order", schema.DateOrder, "dmy", "mdy", "ymd")
	checkChoice("ambiguous_time", schema.AmbiguousTime, "reject", "earlier", "later", "sequence")
	checkChoice("precision", schema.Precision, append(unitNames[:], spreadsheetUnit)...)
	for index, listed := range schema.Columns {
		checkChoice(fmt.Sprintf("the role of column %.64q", listed.Name), listed.Role,
			schemaTime, schemaClock, schemaTag, schemaField, schemaFieldName, schemaValue, schemaIgnored)
		checkChoice(fmt.Sprintf("the type of column %.64q", listed.Name), listed.Type, slices.Sorted(maps.Keys(schemaTypes))...)
		isSingleRole := slices.Contains([]string{schemaTime, schemaClock, schemaFieldName, schemaValue}, listed.Role)
		if err == nil && slices.ContainsFunc(schema.Columns[:index], func(earlier ColumnSchema) bool {
			return earlier.Name == listed.Name || isSingleRole && earlier.Role == listed.Role
		}) {
			err = fmt.Errorf("column %.64q with the role %q repeats the name or the role of an earlier column", listed.Name, listed.Role)
		}
	}
	return &schema, err
}

// listNames returns the names of the columns that have role.
func (s *Schema) listNames(role string) (names []string) {
	for _, listed := range s.Columns {
		if listed.Role == role {
			names = append(names, listed.Name)
		}
	}
	return names
}

// listsColumn is false for a nil s.
func (s *Schema) listsColumn(name string) bool {
	return s != nil && slices.ContainsFunc(s.Columns, func(listed ColumnSchema) bool { return listed.Name == name })
}

// hasRivalEntry reports whether the entry name must not match the differently spelled header,
// because another entry fits that header too, as Temp_11 does beside Temp_1_1.
func (s *Schema) hasRivalEntry(name, header string) bool {
	return s.listsColumn(name) && slices.ContainsFunc(s.Columns, func(other ColumnSchema) bool {
		return other.Name != name && simplifyName(other.Name) == simplifyName(header)
	})
}

// omitAbsentColumns removes the schema's entries for the optional columns that the table lacks.
func (p *planner) omitAbsentColumns() {
	isAbsent := func(name string) bool {
		return slices.Contains(p.options.optionalColumns, name) && len(p.listMatchingColumns(name)) == 0
	}
	options := *p.options
	for _, names := range []*[]string{&options.Ignore, &options.Numbers, &options.Strings} {
		*names = slices.DeleteFunc(slices.Clone(*names), isAbsent)
	}
	options.Rename = maps.Clone(options.Rename)
	maps.DeleteFunc(options.Rename, func(name, _ string) bool { return isAbsent(name) })
	p.options = &options
}

// listsAllColumns is false for a nil s.
func (s *Schema) listsAllColumns() bool { return s != nil && s.listNames(schemaTime) != nil }

// applySchema returns the normalized options with the values of Schema wherever no flag has one.
func (o Options) applySchema() (*Options, error) {
	s := o.Schema
	if s == nil {
		return &o, nil
	}
	overridesStatedZone := o.overridesStatedZone || o.TimeZone == "" && (s.OverridesStatedZone || o.TimeColumns != nil)
	o.isDateOrderFromSchema = o.DateOrder == ""
	for flag, value := range map[*string]string{
		&o.Format: s.Format, &o.Encoding: s.Encoding, &o.Separator: s.Separator, &o.Decimal: s.Decimal, &o.TimeZone: s.TimeZone,
		&o.DateOrder: s.DateOrder, &o.AmbiguousTime: s.AmbiguousTime, &o.Precision: s.Precision, &o.TimeLayout: s.TimeLayout, &o.Bucket: s.Bucket,
		&o.DefaultPolicy: s.DefaultPolicy,
	} {
		*flag = cmp.Or(*flag, value)
	}
	o.HeaderLine, o.SkipComments = cmp.Or(o.HeaderLine, s.HeaderLine), o.SkipComments || s.SkipComments
	if o.Missing == nil {
		o.Missing = s.Missing
	}
	if s.Measurement != nil && o.Measurement == "" && !o.OmitsMeasurement {
		o.Measurement, o.OmitsMeasurement = *s.Measurement, *s.Measurement == ""
	}
	addedTags := map[string]string{}
	maps.Copy(addedTags, s.AddTags)
	maps.Copy(addedTags, o.AddTags)
	o.AddTags = addedTags
	o.applySchemaColumns()
	err := o.normalize()
	o.overridesStatedZone = overridesStatedZone // The time columns of a schema are no such request.
	if err != nil {
		return nil, fmt.Errorf("--schema: %w", err)
	}
	return &o, nil
}

// applySchemaColumns turns the roles into flags. The planner applies the rest of each ColumnSchema.
func (o *Options) applySchemaColumns() {
	isAmong := func(names []string, name string) bool {
		return slices.ContainsFunc(names, func(other string) bool {
			return other == name || simplifyName(other) == simplifyName(name) && !o.Schema.listsColumn(other)
		})
	}
	flagged := slices.Concat(o.TimeColumns, o.Tags, o.Strings, o.Numbers, o.Ignore, []string{o.FieldColumn, o.ValueColumn})
	renamed := slices.Collect(maps.Keys(o.Rename))
	remaining, renames := Schema{}, map[string]string{}
	for _, listed := range o.Schema.Columns {
		if listed.Rename != "" && !isAmong(renamed, listed.Name) && !isAmong(o.Ignore, listed.Name) {
			renames[listed.Name] = listed.Rename
		}
		isTypeOfValue := listed.Role == schemaValue && isAmong(slices.Concat(o.Strings, o.Numbers), listed.Name)
		if listed.Name == "" || !isAmong(flagged, listed.Name) || isTypeOfValue {
			listed.IsDeclared = listed.IsDeclared && !isTypeOfValue
			remaining.Columns = append(remaining.Columns, listed)
		}
		if isOptional := listed.Role == schemaField || listed.Role == schemaIgnored || listed.Role == ""; isOptional && !isAmong(slices.Concat(flagged, renamed), listed.Name) {
			o.optionalColumns = append(o.optionalColumns, listed.Name)
		}
	}
	maps.Copy(renames, o.Rename)
	o.Rename = renames
	for _, listed := range remaining.Columns {
		if listed.IsDeclared && schemaTypes[listed.Type] == roleNumber {
			o.Numbers = append(slices.Clip(o.Numbers), listed.Name)
		} else if listed.IsDeclared && schemaTypes[listed.Type] == roleString {
			o.Strings = append(slices.Clip(o.Strings), listed.Name)
		}
	}
	o.Ignore = append(slices.Clip(o.Ignore), remaining.listNames(schemaIgnored)...)
	if o.TimeColumns == nil {
		o.TimeColumns = append(remaining.listNames(schemaTime), remaining.listNames(schemaClock)...)
	}
	if o.Tags == nil {
		if o.Tags = remaining.listNames(schemaTag); o.Tags == nil && o.Schema.listsAllColumns() {
			o.Tags = []string{""}
		}
	}
	o.FieldColumn = cmp.Or(append([]string{o.FieldColumn}, remaining.listNames(schemaFieldName)...)...)
	o.ValueColumn = cmp.Or(append([]string{o.ValueColumn}, remaining.listNames(schemaValue)...)...)
}

// applySchemaTypes applies what no flag can express. It fails at a column that a complete schema lacks, which may be a new tag.
func (p *planner) applySchemaTypes() error {
	if !p.options.Schema.listsAllColumns() {
		return nil
	}
	listedByIndex := map[int]ColumnSchema{}
	for _, listed := range p.options.Schema.Columns {
		if index, err := p.findColumn("--schema", listed.Name); err == nil { // A file may lack a field.
			listedByIndex[index] = listed
		}
	}
	for index := range p.columns {
		current := &p.columns[index]
		switch listed, found := listedByIndex[index]; {
		case current.role == roleTag:
			current.isRequired = listed.IsRequired
		case current.role != roleUndecided, !found && current.presentCount == 0:
		case !found:
			return fmt.Errorf("--schema lacks the column %q; add it there, or name it in --tags, --numbers, --strings or --ignore", p.nameColumn(index))
		case schemaTypes[listed.Type] == roleString && !current.hasQuotedCodes && (current.numberCount > 0 || current.isMostly(current.booleanCount)):
			// Every cell is a valid string, so no rejected row would show that the schema's file had only placeholders like "Bad".
			return fmt.Errorf("column %q has numbers or booleans (%s), but its type in --schema is string; change that type, "+
				"or list the column in --numbers, with --missing for its texts, or in --strings", p.nameColumn(index), current.describeCells())
		default:
			current.role = schemaTypes[listed.Type]
			if err := p.checkCodes(index); err != nil {
				return err
			}
		}
	}
	return nil
}

// newSchema returns the part of a schema that the flags settle.
func newSchema(format string, o *Options) *Schema {
	s := &Schema{
		Format: format, Encoding: o.Encoding, Separator: o.Separator, HeaderLine: o.HeaderLine, Decimal: o.Decimal, Missing: o.Missing,
		SkipComments: o.SkipComments, TimeZone: o.TimeZone, OverridesStatedZone: o.overridesStatedZone, DateOrder: o.DateOrder,
		AmbiguousTime: o.AmbiguousTime, Precision: o.Precision, TimeLayout: o.TimeLayout, Bucket: o.Bucket, AddTags: o.AddTags,
		DefaultPolicy: o.DefaultPolicy,
	}
	if o.Measurement != "" || o.OmitsMeasurement {
		s.Measurement = &o.Measurement
	}
	for _, name := range slices.Concat(o.Tags, o.Ignore, slices.Sorted(maps.Keys(o.Rename))) {
		listed := ColumnSchema{Name: name, Rename: o.Rename[name]}
		if slices.Contains(o.Ignore, name) {
			listed.Role = schemaIgnored
		} else if slices.Contains(o.Tags, name) {
			listed.Role = schemaTag
		}
		if !slices.Contains(s.Columns, listed) {
			s.Columns = append(s.Columns, listed)
		}
	}
	return s
}

// completeSchema adds the decisions about a table to the result of newSchema. It omits a detected header line and unit of time:
// even a short file shows its own, and those of another file would skip its rows or shift its times.
func (p *planner) completeSchema(s *Schema) {
	s.TimeZone, s.DateOrder = p.zoneName, p.times.order
	if p.isExport {
		return
	}
	renames := map[int]string{}
	partitions := slices.DeleteFunc(s.Columns, func(flagged ColumnSchema) bool {
		index, err := p.findColumn("", flagged.Name)
		if err == nil && flagged.Rename != "" {
			renames[index] = flagged.Rename
		}
		return err == nil || flagged.Name == ""
	})
	s.Columns = nil
	for index := range p.columns {
		current := &p.columns[index]
		listed := p.describeColumn(index)
		listed.Rename = renames[index]
		if current.role == roleEmpty || current.presentCount == 0 && listed.Role == schemaField && !listed.IsDeclared && listed.Rename == "" {
			continue // A later file may name its sources in a column that is empty here.
		}
		s.Columns = append(s.Columns, listed)
		if current.fractionCount > 0 && slices.Contains([]role{roleNumber, roleMixed, roleLongValue}, current.role) {
			s.Decimal = map[byte]string{'.': "point", ',': "comma"}[p.numbers.decimal]
		}
	}
	s.Columns = append(s.Columns, partitions...)
}

func (p *planner) describeColumn(index int) ColumnSchema {
	current := &p.columns[index]
	listed := ColumnSchema{Name: p.nameColumn(index), IsRequired: current.isRequired, IsDeclared: current.isDeclaredNumber || current.isDeclaredString}
	switch index {
	case p.clockColumn:
		listed.Role = schemaClock
	case p.valueColumn:
		listed.Role = schemaValue
	default:
		roles := map[role]string{roleTime: schemaTime, roleTag: schemaTag, roleFieldName: schemaFieldName, roleIgnored: schemaIgnored}
		listed.Role = cmp.Or(roles[current.role], schemaField)
	}
	// Quoted codes prove the type, also for a later file whose codes all look like numbers.
	listed.IsDeclared = listed.IsDeclared || current.role == roleString && current.hasQuotedCodes
	typeRole := current.role
	if current.isDeclaredString {
		typeRole = roleString
	} else if current.isDeclaredNumber {
		typeRole = roleNumber
	}
	for name, candidate := range schemaTypes {
		if candidate == typeRole {
			listed.Type = name
		}
	}
	return listed
}
