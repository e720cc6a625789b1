package reader

import (
	"bytes"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/juniper-grid/sensorlog/internal/query/format"
)

func TestSchemaEntryOfAnAbsentFieldHasNoEffect(t *testing.T) {
	const january = "time,turbine,Temp_11,Temp_1_1\n1704067200,t1,90.5,20.5\n"
	const february = "time,turbine,Temp_11\n1704067200,t1,95.5\n"
	absent, both := []string{"Temp_1_1"}, map[string]string{"Temp_11": "generator", "Temp_1_1": "nacelle"}
	for _, options := range []Options{{Rename: both}, {Ignore: absent}, {Numbers: absent}, {Strings: absent}} {
		if options.Rename == nil {
			options.Rename = map[string]string{"Temp_11": "generator"}
		}
		schema, _ := printSchema(t, january, options)
		requireRows(t, february, Options{Schema: schema}, "{turbine=t1} generator=95.5 2024-01-01T00:00:00Z")
	}
	schema, _ := printSchema(t, january, Options{Rename: both})
	checkLayoutCases(t, []layoutCase{
		{name: "flags", content: february, options: Options{Rename: both}, expected: `but the file has only "Temp_11"`},
		{name: "a flag for the other", content: january, options: Options{Schema: schema, Ignore: []string{"Temp_11"}}, expected: "} nacelle=20.5 "},
		{name: "a third spelling", content: strings.Replace(february, "Temp_11", "temp11", 1), options: Options{Schema: schema}, expected: `--schema lacks the column "temp11"`},
		{name: "no tag", content: "time,Temp_11\n1704067200,95.5\n", options: Options{Schema: schema}, expected: `names the column "turbine"`},
	})
}

func TestAnotherHeaderStopsAnAnnotatedFile(t *testing.T) {
	const first = "#datatype tag,double,double,dateTime:RFC3339\nturbine,power,wind,time\nt1,1.5,7.5,2024-01-01T00:00:00Z\n\n"
	options := Options{Measurement: "m"}
	checkLayoutCases(t, []layoutCase{
		{name: "another order", content: first + "turbine,wind,power,time\nt1,8.5,2.5,2024-01-01T00:10:00Z\n", options: options, expected: "error: line 5 starts a table"},
		{name: "the same", content: first + "turbine,power,wind,time\nt1,2.5,8.5,2024-01-01T00:10:00Z\n", options: options, expected: "power=2.5,wind=8.5"},
	})
}

func TestExportedPercentilesAreFields(t *testing.T) {
	requireRows(t, "__name__,_measurement,timestamp,mean,p99.9\npower,m,1704067200000000000,1.5,2.5\n", Options{}, "{} power_mean=1.5,power_p99.9=2.5 2024-01-01T00:00:00Z")
}

func TestRowNumbersThatPandasAddsToAnExportAreNoSensor(t *testing.T) {
	type wideRow struct {
		Measurement string  `parquet:"_measurement"`
		Timestamp   int64   `parquet:"timestamp,timestamp(nanosecond)"`
		Power       float64 `parquet:"power"`
		Index       int64   `parquet:"__index_level_0__"`
	}
	type longRow struct {
		Name        string  `parquet:"__name__"`
		Measurement string  `parquet:"_measurement"`
		Timestamp   int64   `parquet:"timestamp,timestamp(nanosecond)"`
		Value       float64 `parquet:"value_float"`
		Index       int64   `parquet:"__index_level_0__"`
	}
	var wide bytes.Buffer
	if err := parquet.Write(&wide, []wideRow{{"m", 1704067200e9, 1.5, 7}}, parquet.KeyValueMetadata(format.ParquetLayoutKey, format.ParquetWideLayout)); err != nil {
		t.Fatal(err)
	}
	withoutLayoutKey := encodeRows(t, wideRow{"m", 1704067200e9, 1.5, 7})
	for _, content := range []string{wide.String(), withoutLayoutKey, encodeRows(t, longRow{"power", "m", 1704067200e9, 1.5, 7})} {
		requireRows(t, content, Options{}, "{} power=1.5 2024-01-01T00:00:00Z")
	}
}

func TestDumpNeedsItsDefaultRetentionPolicy(t *testing.T) {
	const autogen = "# CONTEXT-DATABASE:wind\n# CONTEXT-RETENTION-POLICY:autogen\nm v=1 1\n"
	const named = "# CONTEXT-DATABASE:wind\n# CONTEXT-RETENTION-POLICY:one_year\nm v=2 1\n# CONTEXT-RETENTION-POLICY:hourly\nm v=3 1\n"
	const timestamp = " 1970-01-01T00:00:00.000000001Z"
	requireRows(t, autogen, Options{}, "{_bucket=wind} v=1"+timestamp)
	requireRows(t, named, Options{DefaultPolicy: "one_year"}, "{_bucket=wind} v=2"+timestamp+"\n{_bucket=wind/hourly} v=3"+timestamp)
	checkLayoutCases(t, []layoutCase{
		{name: "no flag", content: named, expected: "give it as --default-retention-policy"},
		{name: "a misspelled policy", content: named, options: Options{DefaultPolicy: "oneyear"}, expected: `policies "one_year", "hourly"`},
		{name: "autogen too", content: autogen + named, options: Options{DefaultPolicy: "one_year"}, expected: "would share a bucket"},
	})
}

func TestFieldThatRotatesLikeSourcesNeedsTags(t *testing.T) {
	for names, expected := range map[string]string{"a b": "may be a tag or a field", "T1 T2 T3": "may be a tag or a field", "Run Stop": `status="Run"`, "S1 S1 S2": `status="S1"`} {
		cells := strings.Fields(names)
		content := buildTable("time,status,power", 30, func(index int) (int, string) { return index, cells[index%len(cells)] + ",1.5" })
		checkLayoutCases(t, []layoutCase{{name: names, content: content, expected: expected}})
	}
}

func TestTitleWithoutATimeStopsTheImport(t *testing.T) {
	const section = "1704067200,1.5,7.5\n1704067800,2.5,8.5\n"
	checkLayoutCases(t, []layoutCase{
		{name: "a word and a number", content: firstPart + ",Vestas,2000\n" + secondRow, expected: "is text between data rows"},
		{name: "the times start anew", content: "time,power,wind\n" + section + "2\n" + section, expected: "is text between data rows"},
		{name: "the flag", content: firstPart + ",Vestas,2000\n" + secondRow, options: Options{SkipComments: true}, expected: bothPartRows + "\nrejected 5"},
	})
}
