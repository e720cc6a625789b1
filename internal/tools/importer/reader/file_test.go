package reader

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"
	"golang.org/x/text/encoding/unicode"

	"github.com/juniper-grid/sensorlog/internal/storage/row"
)

func writeFile(t testing.TB, content string) string {
	path := filepath.Join(t.TempDir(), "m.csv")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func openContent(t testing.TB, content string, options Options) (*File, error) {
	in, err := openInput(writeFile(t, content))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { in.file.Close() })
	if err := options.normalize(); err != nil {
		return nil, err
	}
	return detectLayout(in, &options)
}

// parseContent returns one line per row, with sorted fields, then one per rejection or error.
func parseContent(t testing.TB, content string, options Options) string {
	var lines, problems []string
	detected, err := openContent(t, content, options)
	if err == nil {
		err = detected.VisitBlocks(t.Context(), nil, func(b *Block) error {
			if _, err := row.Validate(b.Rows); err != nil {
				t.Errorf("the rows are invalid: %v", err)
				return err
			}
			for rows := b.Rows; len(rows) > 0; {
				var current row.Row
				current, rows = row.NextRow(rows)
				lines = append(lines, formatRow(current))
			}
			for _, finding := range b.Rejected.Examples {
				problems = append(problems, fmt.Sprintf("rejected %d: %s", finding.Line, finding.Message))
			}
			return nil
		})
	}
	if err != nil {
		problems = append(problems, "error: "+err.Error())
	}
	return strings.Join(append(lines, problems...), "\n")
}

// fileCounts holds the numbers of distinct readings and series, and of accepted and rejected rows.
type fileCounts struct{ readingCount, seriesCount, rowCount, rejectedCount int }

func readFiles(t *testing.T, options Options, log io.Writer, paths ...string) (counts fileCounts, err error) {
	files, err := OpenFiles(t.Context(), paths, &options, log)
	if err != nil {
		return counts, err
	}
	defer CloseFiles(files)
	readings, series := map[string]bool{}, map[string]bool{}
	for _, current := range files {
		err = errors.Join(err, current.VisitBlocks(t.Context(), nil, func(b *Block) error {
			counts.rowCount += len(b.Lines)
			counts.rejectedCount += int(b.Rejected.Count)
			for _, parsed := range b.AllRows() {
				for key, names := parsed.Names(); len(names) > 0; {
					var name []byte
					name, names = row.NextName(names)
					series[fmt.Sprintf("%q%q", key, name)], readings[fmt.Sprintf("%q%q%d", key, name, parsed.Timestamp())] = true, true
				}
			}
			return nil
		}))
	}
	counts.readingCount, counts.seriesCount = len(readings), len(series)
	return counts, err
}

func summarizeFiles(t *testing.T, options Options, paths ...string) string {
	counts, err := readFiles(t, options, io.Discard, paths...)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%d readings, %d series, %d rejected", counts.readingCount, counts.seriesCount, counts.rejectedCount)
}

func formatRow(current row.Row) string {
	var labels, fields []string
	key, names := current.Names()
	_ = row.VisitLabels(key, func(name, value []byte) { // The row is validated.
		if label := fmt.Sprintf("%s=%s", name, value); label != "_measurement=m" {
			labels = append(labels, label)
		}
	})
	for cursor := current.Values(); cursor.Next(); {
		var name []byte
		name, names = row.NextName(names)
		fields = append(fields, fmt.Sprintf("%s=%s", name, cursor.Value))
	}
	slices.Sort(fields)
	return fmt.Sprintf("{%s} %s %s", strings.Join(labels, ","), strings.Join(fields, ","), time.Unix(0, current.Timestamp()).UTC().Format(time.RFC3339Nano))
}

const (
	cleanCSV  = "time,turbine,power,wind\n2024-03-01 10:00:00,Tö1,1523.4,7\n2024-03-13 14:10:00,T2,-0.5,\n"
	cleanRows = "{turbine=Tö1} power=1523.4,wind=7 2024-03-01T10:00:00Z\n{turbine=T2} power=-0.5 2024-03-13T14:10:00Z"
)

func editClean(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(cleanCSV) }

func replaceTimes(first, second string) string {
	return editClean("2024-03-01 10:00:00", first, "2024-03-13 14:10:00", second)
}

func compressGzip(content string) string {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	fmt.Fprint(writer, content)
	writer.Close()
	return buffer.String()
}

func TestSpellingsGiveTheSameRows(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(cleanCSV)
	for name, content := range map[string]string{
		"clean":           cleanCSV,
		"CRLF and BOM":    "\ufeff" + editClean("\n", "\r\n"),
		"CR":              editClean("\n", "\r"),
		"UTF-16":          utf16,
		"gzip":            compressGzip(cleanCSV),
		"zstd":            string(zstd.EncodeTo(nil, []byte(cleanCSV))),
		"tabs":            editClean(",", "\t"),
		"decimal commas":  editClean(",", ";", "1523.4", "1.523,4", ".", ","),
		"quoted decimals": editClean("1523.4", `"1523,4"`, "-0.5", ` "-0,5" `),
		"thousands":       editClean("1523.4", `"1,523.4"`, "-0.5", "−5e-1"),
		"spaces":          editClean(",", " , "),
		"title":           "Report, March\nExported,2024-04-01,,\n\n" + cleanCSV,
		"group row":       ",,Signals,\n" + cleanCSV,
		"unit rows":       editClean("wind\n", "wind\nTS,id,kW,m/s\n,,Avg,Avg\n"),
		"# header":        "# note\n# " + cleanCSV + "# end\n",
		"empty rows":      editClean("7\n", "7\n\n  \n,,,\n"),
		"empty column":    editClean("\n", ",\n"),
		"repeated header": editClean("7\n", "7\ntime,turbine,power,wind\n"),
		"NAN":             editClean(",\n", ",NAN\n"),
		"#DIV/0!":         editClean(",\n", ",#DIV/0!\n"),
		"offsets":         replaceTimes("2024-03-01T15:30:00+05:30", "2024-03-13 10:10:00.000 -0400"),
		"day first":       replaceTimes("01.03.2024 10:00", "13.03.2024 14:10"),
		"month first":     replaceTimes("3/1/2024 10:00:00 AM", "3/13/2024 2:10:00 PM"),
		"month names":     replaceTimes("1-Mar-24 10:00", `"March 13, 2024 14:10"`),
		"compact":         replaceTimes("20240301T100000Z", "2024/03/13 14:10"),
		"seconds":         replaceTimes("1709287200", "1710339000.0"),
		"milliseconds":    replaceTimes("1709287200000", "1.710339e12"),
		"two columns":     editClean("time", "Date,Time", " ", ","),
		"line protocol":   "# comment\nm,turbine=Tö1 power=1523.4,wind=7 1709287200000000000\r\n\nm,turbine=T2 power=-0.5 1710339000000000000",
	} {
		if actual := parseContent(t, content, Options{TimeZone: "UTC"}); actual != cleanRows {
			t.Errorf("%s: actual\n%s\nexpected\n%s", name, actual, cleanRows)
		}
	}
}

func TestAmbiguityNamesTheFlagThatSettlesIt(t *testing.T) {
	utc := Options{TimeZone: "UTC"}
	for _, test := range []struct {
		flag, content   string
		before, after   Options
		expectedContent string
	}{
		{"--time-zone", cleanCSV, Options{}, Options{TimeZone: "+01:00"}, "2024-03-01T09:00:00Z"},
		{"--time-zone", "Time zone: CET\n" + cleanCSV, Options{}, Options{TimeZone: "Europe/Paris"}, "2024-03-01T09:00:00Z"},
		{"--date-order", replaceTimes("01/03/2024 10:00", "02/03/2024 10:00"), utc, Options{TimeZone: "UTC", DateOrder: "mdy"}, "2024-02-03T10"},
		{"--date-order", replaceTimes("24/03/01 10:00", "24/03/13 14:10"), utc, Options{TimeZone: "UTC", DateOrder: "ymd"}, cleanRows},
		{"--encoding", editClean("ö", "\xf6"), utc, Options{TimeZone: "UTC", Encoding: "windows-1252"}, cleanRows},
		{"--decimal", "time;power\n2024-03-01T10:00Z;1.234\n", utc, Options{Decimal: "comma"}, "power=1234 "},
		{"--precision", replaceTimes("45352.4166666667", "45364.59027778"), utc, Options{TimeZone: "UTC", Precision: "spreadsheet"}, cleanRows},
		{"--precision", "m power=1 1709287200\n", utc, Options{Precision: "s"}, "2024-03-01T10:00:00Z"},
		{"--time-layout", replaceTimes("2024030110", "2024031314"), utc, Options{TimeZone: "UTC", TimeLayout: "2006010215"}, "2024-03-13T14:00:00Z"},
		{"--time-column", "sent,received,power\n2024-03-01T10:00Z,2024-03-01T11:00Z,1\n", utc, Options{TimeColumns: []string{"Received"}}, " 2024-03-01T11"},
		{"--rename", editClean("wind", "power"), utc, Options{TimeZone: "UTC", Rename: map[string]string{"power": "active"}}, "active=1523.4,power=7"},
		{"--strings", "time,signal,value\n2024-03-01T10:00Z,quality,OK (0x0)\n", utc, Options{Strings: []string{"value"}}, `quality="OK (0x0)"`},
		{
			"--ambiguous-time", "time,p\n2024-10-27 02:00,1\n2024-10-27 02:30,2\n2024-10-27 02:00,3\n2024-10-27 02:30,4\n2024-10-27 03:00,5\n",
			Options{TimeZone: "Europe/Paris"}, Options{TimeZone: "Europe/Paris", AmbiguousTime: "sequence"},
			"p=2 2024-10-27T00:30:00Z\n{} p=3 2024-10-27T01:00:00Z\n{} p=4 2024-10-27T01:30:00Z\n{} p=5 2024-10-27T02:00:00Z",
		},
	} {
		if actual := parseContent(t, test.content, test.before); !strings.Contains(actual, test.flag) {
			t.Errorf("%q gave no message with %s:\n%s", test.content, test.flag, actual)
		}
		if actual := parseContent(t, test.content, test.after); !strings.Contains(actual, test.expectedContent) || strings.Contains(actual, ": ") {
			t.Errorf("%q with %s: actual\n%s\nexpected %q and no problem", test.content, test.flag, actual, test.expectedContent)
		}
	}
}

func TestLayouts(t *testing.T) {
	for _, test := range []struct {
		name, content, expected string
		options                 Options
	}{
		{name: "long", content: "ts,device,signal,value,quality\n2024-03-01T10:00Z,d1,power,1.5,good\n2024-03-01T10:00Z,d1,mode,Running,\n",
			expected: "{device=d1} power=1.5,power_quality=\"good\" 2024-03-01T10:00:00Z\n{device=d1} mode=\"Running\" 2024-03-01T10:00:00Z"},
		{name: "tag by repeated times", content: "Zeit;Anlage;P\n2024-03-01T10:00Z;A;1\n2024-03-01T10:00Z;B;2\n",
			expected: "{Anlage=A} P=1 2024-03-01T10:00:00Z\n{Anlage=B} P=2 2024-03-01T10:00:00Z"},
		{name: "numeric tags", content: "time,turbine_id,site,n\n2024-03-01T10:00Z,007,3,9007199254740993\n",
			expected: "{site=3,turbine_id=007} n=9007199254740993i 2024-03-01T10:00:00Z"},
		{name: "zone in the header", content: "Time (UTC+01:00),on\n2024-03-01 24:00:00,TRUE\n", expected: "{} on=true 2024-03-01T23:00:00Z"},
		{name: "options", content: "time,a,b,c,d\n1709287200,1,-9999.0,3,4\n", expected: "{_bucket=x,a=1,farm=f} d=\"4\" 2024-03-01T10:00:00Z",
			options: Options{Bucket: "x", Tags: []string{"A"}, Missing: []string{"-9999"}, Ignore: []string{"c"}, Strings: []string{"d"}, AddTags: map[string]string{"farm": "f"}}},
		{name: "bad rows", options: Options{TimeZone: "Europe/Paris", Tags: []string{""}},
			content: "time,p,note\n2024-03-01 11:00,1,\"a\r\nb\"\n2024-02-30 11:00,2,\n2024-03-01 12:00,\"3,\n2024-03-01 13:00,4\n2024-03-01 14:00,ca. 5,\n2024-03-01 15:00,6,,7\n2024-03-31 02:30,8,\n2024-03-31 03:00,9,\n",
			expected: "{} note=\"a\\r\\nb\",p=1 2024-03-01T10:00:00Z\n{} p=9 2024-03-31T01:00:00Z\n" +
				"rejected 4: time \"2024-02-30 11:00\": the date does not exist\nrejected 5: " + errQuote.Error() + "\nrejected 6: the row has 2 cells, expected 3\n" +
				"rejected 7: column \"p\" has \"ca. 5\": " + errNumberSyntax.Error() + "\nrejected 8: cell 4 has \"7\", but the header has no name for it\n" +
				"rejected 9: time \"2024-03-31 02:30\": " + errSkippedTime.Error()},
		{name: "second table", content: "time,a,b\n2024-03-01T10:00Z,1,2\ntime,b,a\n2024-03-01T11:00Z,2,1\n",
			expected: "error: line 3 starts a table with other columns; import it as a separate file"},
		{name: "line protocol", content: "m,b=2,a=1\\ x,_bucket=k s=\"a\nb\",i=-1i,u=2u,t=T 1\nm v=1\nm s=\"open 2\nm v=3 3\n",
			expected: "{_bucket=k,a=1 x,b=2} i=-1i,s=\"a\\nb\",t=true,u=2u 1970-01-01T00:00:00.000000001Z\n{} v=3 1970-01-01T00:00:00.000000003Z\n" +
				"rejected 3: the line has no timestamp\nrejected 4: at byte 5: expected closing quote for string field value, found end of input"},
		{name: "aggregate export", content: "__name__,label:min,timestamp,count,mean\npower,'=x,0,2,\n", expected: "{min==x} power_count=2 1970-01-01T00:00:00Z"},
	} {
		if actual := parseContent(t, test.content, test.options); actual != test.expected {
			t.Errorf("%s: actual\n%s\nexpected\n%s", test.name, actual, test.expected)
		}
	}
}

func encodeParquet(t testing.TB) string {
	type measurement struct {
		Time    int64    `parquet:"time,timestamp(millisecond)"`
		Turbine string   `parquet:"turbine,dict"`
		Power   *float32 `parquet:"power"`
		Starts  int32    `parquet:"starts"`
		Energy  uint64   `parquet:"energy"`
		Price   int64    `parquet:"price,decimal(2:10)"`
		Samples []int32  `parquet:"samples"`
	}
	var buffer bytes.Buffer
	err := parquet.Write(&buffer, []measurement{
		{1709287200001, "T1", new(float32(1.5)), -3, 1 << 63, -1999, []int32{1, 2}},
		{1709287200002, "T2", nil, 4, 5, 10, nil},
	}, parquet.MaxRowsPerRowGroup(1))
	if err != nil {
		t.Fatal(err)
	}
	return buffer.String()
}

func TestParquetKeepsTypes(t *testing.T) {
	const expected = "{turbine=T1} energy=9223372036854775808u,power=1.5,price=-19.99,starts=-3i 2024-03-01T10:00:00.001Z\n" +
		"{turbine=T2} energy=5u,price=0.1,starts=4i 2024-03-01T10:00:00.002Z"
	content := encodeParquet(t)
	if actual := parseContent(t, content, Options{}); !strings.Contains(actual, `"samples" has a nested or unsupported type; skip it with --ignore`) {
		t.Errorf("a repeated column gave %s", actual)
	}
	for _, content := range []string{content, compressGzip(content)} {
		if actual := parseContent(t, content, Options{Ignore: []string{"samples"}, Tags: []string{"turbine"}}); actual != expected {
			t.Errorf("actual\n%s\nexpected\n%s", actual, expected)
		}
	}
}

func TestDamagedInputIsAnError(t *testing.T) {
	compressed := compressGzip(cleanCSV)
	for name, content := range map[string]string{
		"empty": "", "header only": "time,power\n", "no header": "2024-03-01T10:00Z,1\n", "truncated gzip": compressed[:len(compressed)-9],
		"truncated Parquet": encodeParquet(t)[:200], "endless line": cleanCSV + strings.Repeat("x", chunkBytes+maxRecordBytes),
	} {
		if _, err := readFiles(t, Options{TimeZone: "UTC"}, io.Discard, writeFile(t, content)); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

// parseContent checks that all rows are valid.
func FuzzText(f *testing.F) {
	for _, content := range []string{
		cleanCSV, editClean(",", ";", ".", ","), replaceTimes("1709287200.5", "3/13/24 2:10 PM"), "m,a=b s=\"x\",v=1i 1\n",
		"__name__,a,timestamp,value,type\nv,b,1,NaN(0x7ff0000000000002),float\n", "Date,Time,tag,value\n1 Mar 2024,10:00,a,1\n",
		"#group,false,true,false,true\n#datatype,dateTime:RFC3339,string,long,string\n#default,,m,,\n,_time,_measurement,_value,_field\n,2024-03-01T10:00Z,,1,p\n",
		"time,x,id,code\n1709287200,a,1,\"010\"\n1709287200,b,2,\"1E5\"\n",
	} {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content string) {
		if !strings.HasPrefix(content, parquetMagic) {
			parseContent(t, content, Options{TimeZone: "Europe/Paris", AmbiguousTime: "sequence"})
		}
	})
}

func FuzzParquet(f *testing.F) {
	f.Add(encodeParquet(f))
	f.Fuzz(func(t *testing.T, content string) {
		parseContent(t, content, Options{Format: "parquet", Ignore: []string{"samples"}})
	})
}

func FuzzPlainLinesMatchDecoder(f *testing.F) {
	for _, line := range []string{"m,a=b v=1.5,n=-2i,x=1e-3,y=.5,z=7.119999900000001 1", `m\ v=1 v=2 1`, "m v=-0,w=1.i 1", "m v=1  -1", "m v=-Inf 1", "m v=1 +1"} {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line string) {
		var results [2]string
		for index := range results {
			sink := &rowSink{ctx: t.Context(), block: &Block{}}
			source := lineSource{options: &Options{}, times: timeFormat{unit: time.Nanosecond}, usesDecoderOnly: index == 1}
			if err := source.parseChunk(chunk{text: []byte(line)}, dumpContext{}, sink); err != nil {
				return
			}
			for rows := sink.block.Rows; len(rows) > 0; {
				var current row.Row
				current, rows = row.NextRow(rows)
				results[index] += formatRow(current)
			}
		}
		if results[0] != results[1] {
			t.Errorf("the fast path gives %s, and the decoder %s", results[0], results[1])
		}
	})
}
