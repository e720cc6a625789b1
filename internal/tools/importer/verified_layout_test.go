package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// layoutCase is a file, and a text that the result of parseContent must contain.
type layoutCase struct {
	name, content string
	options       Options
	expected      string
}

func checkLayoutCases(t *testing.T, cases []layoutCase) {
	t.Helper()
	for _, test := range cases {
		if actual := parseContent(t, test.content, test.options); !strings.Contains(actual, test.expected) {
			t.Errorf("%s: actual\n%.600s\nexpected %s", test.name, actual, test.expected)
		}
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

func TestColumnRolesNeedEvidence(t *testing.T) {
	takingTurns := func(header string, names ...string) string {
		return buildTable(header, 120, func(index int) (int, string) { return index, fmt.Sprintf("%d.5,%s", index, names[index/20%len(names)]) })
	}
	checkLayoutCases(t, []layoutCase{
		{name: "one row with a row number", content: "id,time,turbine,power\n3,1704067200,t1,1.5\n", expected: `if it holds values, give --tags "turbine"`},
		{name: "two rows with row numbers", content: "id,time,turbine,power\n3,1704067200,t1,1.5\n4,1704067800,t1,2.5\n", expected: "{turbine=t1} id=4,power=2.5"},
		{name: "a row number beside the source", content: "id,time,meter,energy\n1,1704067200,a,1.5\n2,1704067200,b,2.5\n3,1704067800,a,3.5\n4,1704067800,b,4.5\n", expected: `if it holds values, give --tags "meter"`},
		{name: "numbered sources", content: takingTurns("time,power,unit", "1", "2", "3"), expected: `give --tags "unit"`},
		{name: "fractional names", content: takingTurns("time,power,x", "1.1", "1.2"), expected: `give --tags "x"`},
		{name: "names like clocks", content: takingTurns("time,power,x", "01:02", "01:03"), expected: `give --tags "x"`},
		{name: "a quantity that qualifies a source", content: takingTurns("time,power,power_station", "1", "2"), expected: `give --tags "power_station"`},
		{name: "numbered turbines", content: takingTurns("time,power,turbine", "1", "2"), expected: "{turbine=2} power=119.5"},
		{name: "all unclear columns", content: "time,power,a,b\n1704067200,1.5,1,2\n", expected: `and also "b"`},
		{name: "an empty sensor", content: "time,sensor_id,power\n1704067200,s1,1.5\n1704067800,,2.5\n", expected: `rejected 3: column "sensor_id" has no value`},
		{name: "no turbine in any row", content: "time,turbine,power\n1704067200,,1.5\n", expected: "which has no values"},
		{name: "values where an export has labels", content: "_measurement,rpm,timestamp,wind\nm,12,2024-01-31T10:00:00Z,1.5\nm,11,2024-01-31T10:10:00Z,2.5\n", expected: `column "rpm"`},
		{name: "a missing site", content: "time,site,power\n1704067200,s1,1.5\n1704067800,N/A,2.5\n", expected: `rejected 3: column "site" has no value`},
		{name: "a table of Prometheus", content: "timestamp,__name__,turbine,value\n2024-01-31T10:00:00Z,power,1,1.5\n", expected: "{turbine=1} power=1.5"},
		{name: "a late mast", content: buildLateChange("time,power,Mast", "1.5,", func(index int) string { return fmt.Sprintf("1.5,%d.25", index) }), expected: "{} Mast=2399.25,power=1.5"},
		{name: "numbers after an outage", content: buildLateChange("time,power,Yaw error", "1.5,I/O Timeout", func(int) string { return "1.5,2.5" }), expected: "Yaw error=2.5"},
		{name: "two field columns", content: "time,tag,signal,value\n1704067200,a,b,1.5\n", expected: "give --field-column"},
		{name: "three equal names", content: "time,power,power,power\n1704067200,1,2,3\n", options: Options{Rename: map[string]string{"column_3": "b", "column_4": "c"}}, expected: "b=2,c=3,power=1"},
		{name: "an export that a spreadsheet saved", content: "_measurement;status;timestamp;power\nm;new;1704067200;1,5\n", expected: `give --tags "_measurement,status"`},
		{name: "grouped aggregates", content: "label:type,timestamp,mean\n'=a,1704067200,1.5\n", options: Options{Tags: []string{"label:type"}}, expected: "{type==a} mean=1.5"},
		{name: "aggregates of a boolean", content: "__name__,timestamp,min,sum\non,0,false,9007199254740993\n", expected: "on_min=false,on_sum=9007199254740993i"},
	})
}

func TestPartitionAdviceKeepsDetectedTags(t *testing.T) {
	path := filepath.Join(t.TempDir(), "line=1", "data.csv")
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("time,turbine,power\n1704067200,t1,1.5\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if actual := summarizeFiles(t, Options{}, path); !strings.Contains(actual, `give --tags "turbine,line"`) {
		t.Errorf("actual %s, expected both tags", actual)
	}
}

func TestTimesNeedEvidence(t *testing.T) {
	utc := Options{TimeZone: "UTC"}
	const row = "\n2024-01-31 10:00,1.5\n"
	checkLayoutCases(t, []layoutCase{
		{name: "a date beside a timestamp", content: "date,event_time,power\n2024-01-31,2024-01-31 10:00,1.5\n", options: utc, expected: "choose one with --time-column"},
		{name: "a date beside Unix time", content: "date,created_at,power\n2024-01-31,1706695200,1.5\n", options: utc, expected: "choose one with --time-column"},
		{name: "midnight beside a clock", content: "Date,Time,power\n2024-01-31 00:00:00,10:00,1.5\n", options: utc, expected: "error: "},
		{name: "a leading short year", content: "time,power\n24-Jan-01 10:00,1.5\n24-Jan-02 10:00,2.5\n", options: utc, expected: "give --date-order dmy or ymd"},
		{name: "two spellings of dates", content: "time,power\n13.01.2024 10:00,1.5\n02/01/2024 10:00,2.5\n", options: utc, expected: "give --date-order"},
		{name: "a unit in the name", content: "time_ms,power\n1704067200,1.5\n", expected: "give --precision"},
		{name: "a rounded timestamp", content: "time,power\n1.70407E+12,1.5\n", expected: "a spreadsheet has rounded"},
		{name: "an interval", content: "Date;Time;power\n31.01.2024;10:00 - 10:15;1,5\n", options: utc, expected: "error: "},
		{name: "an interval of an hour", content: "time,power\n2024-01-31 10:00-11:00,1.5\n", options: utc, expected: "error: "},
		{name: "an interval after a T", content: "time,power\n2024-01-31T10:00-10:15,1.5\n", expected: "may be an interval"},
		{name: "offsets after a T", content: "time,power\n2024-01-31T04:00-05:00,1.5\n2024-01-31T05:00-05:00,2.5\n", expected: "2024-01-31T09:00:00Z"},
		{name: "a column of AM and PM", content: "time,half,power\n2024-01-31 1:00,AM,1.5\n2024-01-31 1:00,PM,2.5\n", options: utc, expected: "the AM or PM"},
		{name: "an offset", content: "time,power\n2024-01-31 10:00:00-11:00,1.5\n", expected: "2024-01-31T21:00:00Z"},
		{name: "a spelled offset", content: "time_utc_plus_1,power" + row, expected: "give --time-zone"},
		{name: "two offsets", content: "Local time (UTC+1/UTC+2),power" + row, expected: "give --time-zone"},
		{name: "a zone in the name", content: "Time (UTC),power" + row, options: Options{TimeZone: "Europe/Paris"}, expected: "2024-01-31T10:00:00Z"},
		{name: "a zone in the unit row", content: "time,power\nUTC,kW" + row, options: Options{TimeZone: "Europe/Paris"}, expected: "2024-01-31T10:00:00Z"},
		{name: "a zone in a column", content: "time,tz,power\n2024-01-31 10:00,+01:00,1.5\n", options: Options{TimeZone: "UTC", Tags: []string{""}}, expected: "the zone of each row"},
		{name: "a second zone", content: "# Time zone: UTC+1\ntime,power" + row + "# Time zone: UTC+2\ntime,power" + row, expected: "error: line 4"},
		{name: "the same zone", content: "# Time zone: UTC+1\ntime,power" + row + "# Time zone: UTC+1\ntime,power\n2024-01-31 11:00,2.5\n", expected: "2024-01-31T10:00:00Z"},
		{name: "a second turbine", content: "# Turbine: K1\ntime,power" + row + "# Turbine: K2\ntime,power" + row, options: utc, expected: "error: line 4"},
		{name: "a second turbine with a tag", content: "# Turbine: K1\ntime,Code,state\n1704067200,1,a\n# Turbine: K2\n1704067800,1,b\n", options: Options{Tags: []string{"Code"}}, expected: "error: line 4"},
		{name: "late milliseconds", content: buildTable("time,power", 3000, func(index int) (int, string) { return index, "1.5" }) + "1704067200000,1.5\n", expected: "different units"},
		{name: "late seconds in lines", content: strings.Repeat("m v=1 1704067200000000000\n", 300) + "m v=1 1704067200\n", expected: "different units"},
		{name: "seconds among milliseconds", content: "m v=1 1704067200000\nm v=1 1704067200\n", options: Options{Precision: "ms"}, expected: "rejected 2"},
		{name: "a first row without a time", content: "time;turbine;state;message\n;t1;Fault;Oil low\n2024-01-31 10:00;t1;Run;Started\n", options: utc, expected: "rejected 2"},
		{name: "a spreadsheet's error", content: "time;power\n2024-01-31 10:00;1,5\n#WERT!;2,5\n", options: utc, expected: "rejected 3"},
	})
}

func TestSequenceNeedsOneStepBack(t *testing.T) {
	for clocks, expected := range map[string]string{
		"01:50 02:10 02:10 02:40 02:20 03:10": "23:50 00:10 00:10 00:40 01:20 02:10",
		"01:00 02:00 02:00 03:00":             "23:00 00:00 01:00 02:00",
		"02:00 02:30":                         "rejected rejected",
		"02:30 02:00 02:30 02:00":             "rejected rejected rejected rejected",
		"03:00 02:00 02:00 01:00":             "02:00 23:00 rejected rejected",
	} {
		content := "time,power\n2024-10-27 " + strings.ReplaceAll(clocks, " ", ",1\n2024-10-27 ") + ",1\n"
		var actual []string
		for line := range strings.Lines(parseContent(t, content, Options{TimeZone: "Europe/Paris", AmbiguousTime: "sequence"})) {
			if _, clock, _ := strings.Cut(line, "T"); strings.HasPrefix(line, "{") {
				actual = append(actual, clock[:len("15:04")])
			} else {
				actual = append(actual, strings.Fields(line)[0])
			}
		}
		if strings.Join(actual, " ") != expected {
			t.Errorf("%s: actual %v, expected %s", clocks, actual, expected)
		}
	}
}

func TestNumbersNeedEvidence(t *testing.T) {
	type float32Row struct {
		Time  time.Time `parquet:"time"`
		Power float32   `parquet:"power"`
		Wind  float32   `parquet:"wind"`
	}
	const commas = "time;power\n1704067200;-9999,0\n1704067800;0,0\n"
	checkLayoutCases(t, []layoutCase{
		{name: "a quoted list", content: "time,wind,alarm\n1704067200,7.125,\"12,45\"\n", expected: "give --decimal"},
		{name: "another column's comma", content: "time;wind;alarm\n1704067200;7.125;12,45\n", expected: "give --decimal"},
		{name: "a late comma", content: strings.ReplaceAll(buildTable("time,power", 3000, func(index int) (int, string) { return index, "1" }), ",", ";") + "1704067100;2,5\n", expected: "power=2.5"},
		{name: "a sentinel with a comma", content: commas, options: Options{Missing: []string{"-9999,0"}}, expected: "may be one number or a list"},
		{name: "a sentinel with a point", content: commas, options: Options{Missing: []string{"-9999.0"}}, expected: "{} power=0 "},
		{name: "a list of sentinels", content: "time,power,wind,temp\n1704067200,9999,-1,1.5\n", options: Options{Missing: []string{"-1,9999"}}, expected: "{} temp=1.5 "},
		{name: "a 32-bit sentinel", content: encodeRows(t, float32Row{time.Unix(1704067200, 0), -999.9, 7}), options: Options{Missing: []string{"-999.9"}}, expected: "{} wind=7 "},
	})
}

func TestAnnotationsAreFollowed(t *testing.T) {
	const (
		fluxHeader = ",result,table,_time,_value,_field,_measurement,turbine,x\n"
		fluxGroups = "#group,false,false,false,false,true,true,true,false\n#datatype,string,long,dateTime:RFC3339,double,string,string,string,"
		fluxRow    = ",,0,2024-01-31T10:00:00Z,1,power,m,t1,"
	)
	checkLayoutCases(t, []layoutCase{
		{name: "a mapped number", content: fluxGroups + "double\n" + fluxHeader + fluxRow + "1.5\n", expected: "{turbine=t1} power=1,power_x=1.5"},
		{name: "a mapped string", content: fluxGroups + "string\n" + fluxHeader + fluxRow + "a\n", expected: "list all tags in --tags"},
		{name: "a change within a table", content: fluxHeader + fluxRow + "1\n" + fluxRow + "2\n", expected: "list all tags in --tags"},
		{name: "two results", content: fluxHeader + ",min,0,2024-01-31T10:00:00Z,1,p,m,t,a\n,max,1,2024-01-31T10:00:00Z,2,p,m,t,a\n", expected: `list "result" in --tags`},
		{name: "declared table and result", content: "#datatype measurement,tag,string,dateTime\nm,table,result,time\nm,a,pass,2024-01-31T10:00:00Z\n", expected: `{table=a} result="pass"`},
		{name: "NaN", content: "#datatype measurement,double,double,dateTime\nm,a,b,time\nm,NaN,1,2024-01-31T10:00:00Z\n", expected: "{} b=1 "},
		{name: "nanoseconds", content: "#datatype measurement,double,dateTime\nm,a,time\nm,1,1706659200000000000\n", expected: "2024-01-31T00:00:00Z"},
		{name: "seconds", content: "#datatype measurement,double,dateTime:number\nm,a,time\nm,1,1706659200\n", expected: "give --precision s"},
		{name: "a layout", content: "#datatype measurement,double,dateTime:02.01.2006\nm,a,time\nm,1,01.02.2024\n", options: Options{TimeZone: "UTC"}, expected: "2024-02-01T00:00:00Z"},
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
		{content: "Time (UTC+1),power\n2024-01-31 10:00,1.5\n", options: Options{TimeZone: "UTC"}, expected: "--time-zone does not apply"},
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
	err = detected.visitBlocks(t.Context(), nil, func(b *block) error {
		counts = append(counts, b.rejected.Count)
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
	if _, err := Run(ctx, Config{Paths: []string{fmt.Sprint("/dev/fd/", reader.Fd())}, Log: io.Discard}); !errors.Is(err, context.Canceled) {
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

func TestDirectoriesChangeNoLabelSilently(t *testing.T) {
	const export = "__name__,timestamp,value,type\npower,1700000000000000000,1.5,float\n"
	for _, test := range []layoutCase{
		{content: export, expected: `give --ignore "host"`},
		{content: export, options: Options{Ignore: []string{"host"}}, expected: "1 readings"},
		{content: export, options: Options{AddTags: map[string]string{"host": "a"}}, expected: "1 readings"},
		{content: "time,power\n1704067200,1.5\n", options: Options{AddTags: map[string]string{"host": "b"}}, expected: "--add-tag does not apply"},
	} {
		path := filepath.Join(t.TempDir(), "host=a", "data.csv")
		if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(test.content), 0o600)); err != nil {
			t.Fatal(err)
		}
		if actual := summarizeFiles(t, test.options, path); !strings.Contains(actual, test.expected) {
			t.Errorf("%q with %+v: actual %s, expected %s", test.content, test.options, actual, test.expected)
		}
	}
}
