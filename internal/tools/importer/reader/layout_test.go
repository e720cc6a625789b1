package reader

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// layoutCase is a file, and a text that the result of parseContent must contain.
type layoutCase struct {
	name, content string
	options       Options
	expected      string
}

func TestAdviceForOneOfSeveralFilesStatesItsScope(t *testing.T) {
	path := filepath.Join(t.TempDir(), "scada.csv")
	if err := os.WriteFile(path, []byte("time,power,a,b\n1704067200,1.5,1,2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, paths := range [][]string{{path}, {path, path}} {
		_, err := readFiles(t, Options{}, io.Discard, paths...)
		if err == nil || strings.Contains(err.Error(), "this file alone") != (len(paths) > 1) {
			t.Errorf("%d paths: actual error %v, expected one that advises a separate import only for several paths", len(paths), err)
		}
	}
}

func requireRows(t *testing.T, content string, options Options, expected string) {
	t.Helper()
	if actual := parseContent(t, content, options); actual != expected {
		t.Errorf("actual\n%s\nexpected\n%s", actual, expected)
	}
	checkSchemaRoundTrip(t, content, options)
}

func checkLayoutCases(t *testing.T, cases []layoutCase) {
	t.Helper()
	for _, test := range cases {
		if actual := parseContent(t, test.content, test.options); !strings.Contains(actual, test.expected) {
			t.Errorf("%s: actual\n%.600s\nexpected %s", test.name, actual, test.expected)
		}
		checkSchemaRoundTrip(t, test.content, test.options)
	}
}

// buildLateChange returns a table whose cells change from first to the result of formatLater after maxSampleRecords rows.
func buildLateChange(header, first string, formatLater func(index int) string) string {
	return buildTable(header, maxSampleRecords+400, func(index int) (int, string) {
		if index < maxSampleRecords+100 {
			return index, first
		}
		return index, formatLater(index)
	})
}

func TestLaterTablesAreCheckedBeforeTheFirstWrite(t *testing.T) {
	for _, content := range []string{
		",result,table,_time,_measurement,turbine,wind\n,,0,2024-01-31T10:00:00Z,m,t1,7.5\n",
		buildTable("time,power,wind", 3000, func(index int) (int, string) { return index, "1,2" }) + "Zeit,Wind,Leistung\n1704067100,2,1\n",
		"# CONTEXT-DATABASE:a\nm v=1 1\n# CONTEXT-DATABASE:b\nm v=1 1\n",
	} {
		if _, err := openContent(t, content, Options{Bucket: "x"}); err == nil {
			t.Errorf("%.80q: the layout was accepted", content)
		}
	}
}

func TestFlagsWithoutEffectAreRefused(t *testing.T) {
	const export = "__name__,_measurement,timestamp,value,type\npower,m,1700000000000000000,-9999,float\n"
	for _, test := range []layoutCase{
		{content: "time,power\n1704067200,1.5\n", options: Options{TimeZone: "Europe/Paris"}, expected: "--time-zone does not apply"},
		{content: "Time (UTC+1),power\n2024-01-31 10:00,1.5\n", options: Options{TimeZone: "UTC"}, expected: "seems to state a zone other than UTC"},
		{content: "time,power\n2024-01-31T10:00Z,1.5\n", options: Options{TimeZone: "Europe/Paris"}, expected: "--time-zone does not apply"},
		{content: "time,power\n2024-01-31T10:00+01:00,1.5\n", options: Options{TimeZone: "Europe/Paris"}, expected: "1 readings"},
		{content: "time,power\n1704067200,1.5\n", options: Options{AmbiguousTime: "later"}, expected: "--ambiguous-time does not apply"},
		{content: "time,power\n1704067200,1.5\n", options: Options{Rename: map[string]string{"time": "t"}}, expected: "neither a tag nor a field"},
		{content: export, options: Options{Missing: []string{"-9999"}}, expected: "only --ignore and --rename apply"},
		{content: export, options: Options{Decimal: "comma"}, expected: "--decimal does not apply"},
		{content: export, options: Options{Measurement: "other"}, expected: "--measurement does not apply"},
		{content: "m,turbine=a v=1 1\n", options: Options{AddTags: map[string]string{"turbine": "b"}}, expected: "--add-tag does not apply"},
		{content: "#datatype measurement,double,dateTime\nm,a,time\nm,1,1\n", options: Options{Ignore: []string{"b"}}, expected: "which no table has"},
	} {
		if actual := summarizeFiles(t, test.options, writeFile(t, test.content)); !strings.Contains(actual, test.expected) {
			t.Errorf("%q with %+v: actual %s, expected %s", test.content, test.options, actual, test.expected)
		}
	}
}

func TestLinesAreSplitAsInAWrite(t *testing.T) {
	checkLayoutCases(t, []layoutCase{
		{name: "a no-break space", content: "\u00a0m v=1 1\n", expected: "{_measurement=\u00a0m} v=1"},
		{name: "Go's spellings of numbers", content: "m v=1_0 1\nm v=0x1p3 2\n", expected: "syntax\nrejected 2"},
		{name: "a cut string", content: "m s=\"cut 1\nm v=2 2\nm s=\" x\" 3\n", expected: "{} v=2 "},
		{name: "a name like Parquet's magic", content: "PAR1 v=1 1\n", expected: "{_measurement=PAR1} v=1"},
	})
}

func TestRejectionsAreNotAccumulated(t *testing.T) {
	const rowCount = 40_000
	detected, err := openContent(t, "#datatype measurement,double,dateTime\nm,a,time\n"+strings.Repeat("m,Bad,1\n", rowCount), Options{})
	if err != nil {
		t.Fatal(err)
	}
	var counts []int64
	err = detected.VisitBlocks(t.Context(), nil, func(b *Block) error {
		counts = append(counts, b.Rejected.Count)
		return nil
	})
	if err != nil || len(counts) != 3 || counts[0]+counts[1]+counts[2] != rowCount {
		t.Errorf("the blocks have %v rejections and the error is %v, expected 3 blocks with %d", counts, err, rowCount)
	}
}

func TestCancellationEndsTheReadOfAPipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, _ = writer.Write(make([]byte, 1<<20)) // It returns once the import reads.
		cancel()
	}()
	if _, err := OpenFiles(ctx, []string{fmt.Sprint("/dev/fd/", reader.Fd())}, &Options{}, io.Discard); !errors.Is(err, context.Canceled) {
		t.Errorf("actual %v, expected %v", err, context.Canceled)
	}
}

func TestWeakEvidenceStopsTheImport(t *testing.T) {
	const (
		table = "time,turbine,power\n1704067200,T1,1.5\n"
		pivot = "#group,false,false,false,true,true,false,false\n#datatype,string,long,dateTime:RFC3339,string,string,string,double\n,result,table,_time,_measurement,farm,"
	)
	tagged := Options{TimeZone: "UTC", Tags: []string{""}}
	checkLayoutCases(t, []layoutCase{
		{name: "an end time", content: "Date,End time,power\n2024-01-31,10:00,1.5\n", options: tagged, expected: "--time-column DATE,TIME"},
		{name: "an hour", content: "Date,Hour Ending,power\n2024-01-31,10,1.5\n", options: tagged, expected: "--time-column DATE,TIME"},
		{name: "a layout of dates", content: "date,time,power\n20240131,10:00,1.5\n", options: Options{TimeZone: "UTC", Tags: []string{""}, TimeLayout: "20060102"}, expected: "error: "},
		{name: "an unparsed timestamp", content: "timestamp,power,received_at\n2024-01-31 10:00:00 CET,1.5,2024-02-01T10:00:00Z\n", expected: "choose one with --time-column"},
		{name: "a second farm", content: "# Farm: North\n" + table + "# Farm: South\n" + table, expected: "error: line 4"},
		{name: "a second serial number", content: "# Serial number: 1\n" + table + "# Serial number: 2\n" + table, expected: "error: line 4"},
		{name: "a comment without a colon", content: "# Logger K1\n" + table + "# Logger K2\n" + table, expected: "error: line 4"},
		{name: "a list beside thousands", content: "time,power,alarm\n1704067200,\"1,037\",\"12,45\"\n", expected: "give --decimal"},
		{name: "a status beside thousands", content: "time;power;status\n1704067200;1.037;3.1\n", expected: "give --decimal"},
		{name: "a measured proof", content: "time;wind;power\n1704067200;7,125;1523,4\n", expected: "power=1523.4,wind=7.125"},
		{name: "a source after the timestamp", content: "_measurement,timestamp,power,turbine\nm,2024-01-31T10:00:00Z,1.5,T1\n", expected: `give --tags "_measurement,turbine"`},
		{name: "an unknown name there", content: "_measurement,timestamp,Anlage,power\nm,2024-01-31T10:00:00Z,A,1.5\n", expected: `give --tags "_measurement,Anlage"`},
		{name: "stray quotes", content: "time,power,message\n1704067200,1.5,\"Valve\n1704067800,2.5,pipe 5\"\n", expected: "encloses other rows"},
		{name: "stray quotes before the time", content: "message,time,power\n\"Valve,1704067200,1.5\npipe 5\",1704067800,2.5\n", expected: "encloses other rows"},
		{name: "dotted halves of the day", content: "time,half,power\n2024-01-31 1:00,a.m.,1.5\n2024-01-31 1:00,p.m.,2.5\n", options: Options{TimeZone: "UTC"}, expected: "the AM or PM"},
		{name: "many recurring IDs", content: buildTable("time,turbine,id,power", 10_000, func(index int) (int, string) { return index, fmt.Sprintf("T1,%d,1.5", index%5000) }), expected: `give --tags "turbine,id"`},
		{name: "compact dates", content: "time,power\n1201240950,1.5\n1201241000,2.5\n", expected: "give --precision s or --time-layout"},
		{name: "a source with a unit", content: "time,Turbine (2 MW),power\n1704067200,1,1.5\n", expected: `give --tags "Turbine (2 MW)"`},
		{name: "an abbreviation below a zone line", content: "# Time zone: UTC\nTime (CET),power\n2024-01-31 10:00,1.5\n", expected: "give --time-zone"},
		{name: "an integer of line protocol", content: "#datatype measurement,field,dateTime\nm,n,time\nm,5i,1\n", expected: "{} n=5i "},
		{name: "a regrouped pivot", content: pivot + "Anlage,power\n,,0,2024-01-31T10:00:00Z,m,f,T1,1.5\n", expected: "list all tags in --tags"},
	})
}
