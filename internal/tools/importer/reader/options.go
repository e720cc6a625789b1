package reader

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

// Options settles what a file does not state. The zero value detects everything that
// is unambiguous. Error messages name these as flags, so the flags are declared here.
type Options struct {
	Format     string   `group:"File" enum:"auto,csv,line,parquet" default:"auto" help:"One of ${enum}. Compression (gzip, zstd, bzip2) is detected."`
	Encoding   string   `group:"File" placeholder:"NAME" help:"Encoding of text without a byte order mark, such as windows-1252 (default: UTF-8)."`
	Separator  string   `group:"File" placeholder:"CHARACTER" help:"CSV cell separator, or tab (default: detected)."`
	HeaderLine int      `group:"File" placeholder:"N" help:"Line of the CSV column names (default: detected)."`
	Decimal    string   `group:"File" enum:"auto,point,comma" default:"auto" help:"Decimal separator: one of ${enum}."`
	Missing    []string `group:"File" sep:"none" placeholder:"TEXT" help:"Further spellings of a missing value, such as --missing=-9999."`

	SkipComments bool `group:"File" help:"Skip comments and other text between data rows. They must not name another source or zone."`
	Growing      bool `group:"File" help:"Omit a last line without a line break, as in a file that is still being written."`

	TimeColumns   []string `group:"Time" name:"time-column" placeholder:"COLUMN" help:"Column of the timestamp, or a date column and a time column (default: detected)."`
	TimeZone      string   `group:"Time" placeholder:"ZONE" help:"Zone of times without an offset: UTC, +01:00 or Europe/Paris. With --time-column, it overrides the zone that a file states."`
	DateOrder     string   `group:"Time" enum:"auto,dmy,mdy,ymd" default:"auto" help:"Order of day, month and year: one of ${enum}."`
	AmbiguousTime string   `group:"Time" enum:"reject,earlier,later,sequence" default:"reject" help:"A local time that occurs twice: reject the row, take the earlier or later instant, or follow the ascending sequence of the rows."`
	Precision     string   `group:"Time" enum:"auto,s,ms,us,ns,spreadsheet" default:"auto" help:"Unit of numeric timestamps: one of ${enum}."`
	TimeLayout    string   `group:"Time" placeholder:"LAYOUT" help:"Go time layout for other spellings, such as 2006010215."`

	Bucket           string            `group:"Series" help:"Bucket of the rows that name none. It replaces the database of an InfluxDB dump."`
	DefaultPolicy    string            `group:"Series" name:"default-retention-policy" placeholder:"NAME" help:"Default retention policy of the database in an InfluxDB 1 dump. Its rows go to the bucket of writes that name no policy."`
	Measurement      string            `group:"Series" help:"Measurement of the table rows that name none (default: the file name without its extension, unless the series exist under another measurement). --measurement '' gives none."`
	OmitsMeasurement bool              `kong:"-"` // --measurement is given, and empty.
	Tags             []string          `group:"Series" placeholder:"COLUMN" help:"Columns that identify a source (default: detected). --tags '' selects none."`
	AddTags          map[string]string `group:"Series" name:"add-tag" placeholder:"NAME=VALUE" help:"Tag for every row that lacks it."`
	FieldColumn      string            `group:"Series" placeholder:"COLUMN" help:"In a long table, the column of the field name (default: detected)."`
	ValueColumn      string            `group:"Series" placeholder:"COLUMN" help:"In a long table, the column of the value (default: detected)."`
	Strings          []string          `group:"Series" placeholder:"COLUMN" help:"Columns to store as strings. In a long table's value column, numbers stay numbers."`
	Numbers          []string          `group:"Series" placeholder:"COLUMN" help:"Columns to store as numbers although they look like codes, such as 0010."`
	Ignore           []string          `group:"Series" placeholder:"COLUMN" help:"Columns to skip."`
	Rename           map[string]string `group:"Series" placeholder:"COLUMN=NAME" help:"Name of a column's tag or field."`

	// Schema, unless nil, supplies what no other field gives.
	Schema *Schema `kong:"-"`

	// overridesStatedZone exempts TimeZone from agreeing with the file.
	overridesStatedZone bool
	// isDateOrderFromSchema says that no flag gives DateOrder, so a file that proves the opposite order stops the import.
	isDateOrderFromSchema bool
	// optionalColumns holds the fields and ignored columns that Schema alone has put into Ignore, Numbers, Strings or Rename. A file may lack them.
	optionalColumns []string
}

const (
	automatic       = "auto"
	spreadsheetUnit = "spreadsheet"
)

var timeUnits = map[string]time.Duration{"s": time.Second, "ms": time.Millisecond, "us": time.Microsecond, "ns": time.Nanosecond}

// normalize validates the options, and replaces "auto" with the empty string.
func (o *Options) normalize() error {
	for _, choice := range []*string{&o.Format, &o.Decimal, &o.DateOrder, &o.Precision} {
		if *choice == automatic {
			*choice = ""
		}
	}
	o.overridesStatedZone = o.TimeZone != "" && len(o.TimeColumns) > 0
	if o.AmbiguousTime == "reject" {
		o.AmbiguousTime = ""
	}
	if o.Separator == "tab" || o.Separator == `\t` {
		o.Separator = "\t"
	}
	if len(o.Separator) > 1 || strings.ContainsAny(o.Separator, "\"\r\n") || !utf8.ValidString(o.Separator) {
		return fmt.Errorf("--separator is %q, expected one ASCII character or tab", o.Separator)
	}
	if _, err := htmlindex.Get(cmp.Or(o.Encoding, "utf-8")); err != nil {
		return fmt.Errorf("--encoding %q is unknown, expected a name such as windows-1252 or utf-16le", o.Encoding)
	}
	if len(o.TimeColumns) > 2 {
		return fmt.Errorf("--time-column lists %d columns, expected one, or a date and a time", len(o.TimeColumns))
	}
	if o.TimeZone != "" {
		if _, err := loadZone(o.TimeZone); err != nil {
			return fmt.Errorf("--time-zone: %w", err)
		}
	}
	return o.validateAddedTags()
}

// hasColumnFlags reports whether a flag assigns a role or a type to a column.
func (o *Options) hasColumnFlags() bool {
	return o.Tags != nil || o.Strings != nil || o.Numbers != nil || o.TimeColumns != nil || o.FieldColumn+o.ValueColumn != ""
}

func (o *Options) validateAddedTags() error {
	for name, value := range o.AddTags {
		if name == row.MeasurementLabel || name == row.BucketLabel {
			return fmt.Errorf("--add-tag %s is reserved; use --measurement or --bucket", name)
		}
		if err := row.ValidateSourceKey(row.AppendLabel(nil, name, value)); err != nil {
			return fmt.Errorf("--add-tag: %w", err)
		}
	}
	return nil
}

// listDefaultLabels returns the labels of a row that does not set them itself, in ascending order.
func (o *Options) listDefaultLabels(measurement string) (labels []row.Label) {
	if measurement != "" {
		labels = append(labels, row.Label{Name: row.MeasurementLabel, Value: measurement})
	}
	if o.Bucket != "" {
		labels = append(labels, row.Label{Name: row.BucketLabel, Value: cmp.Or(row.NormalizeBucket(o.Bucket), row.DefaultBucket)})
	}
	for name, value := range o.AddTags {
		labels = append(labels, row.Label{Name: name, Value: value})
	}
	slices.SortFunc(labels, func(first, second row.Label) int { return strings.Compare(first.Name, second.Name) })
	return labels
}
