package reader

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// These tests check that no guess drops a row, merges two sensors, splits one, or rounds an identifier.

// buildTable returns a CSV file. formatRow returns the second of a row, and its remaining cells.
func buildTable(header string, rowCount int, formatRow func(index int) (second int, cells string)) string {
	var content strings.Builder
	fmt.Fprintln(&content, header)
	for index := range rowCount {
		second, cells := formatRow(index)
		fmt.Fprintf(&content, "%d,%s\n", 1704067200+second, cells)
	}
	return content.String()
}

// summarizeFiles returns the counts of a dry run, or its error.
func TestTagsComeFromTheWholeFile(t *testing.T) {
	const half = maxSampleRecords + 100
	timeouts := buildTable("time,turbine,Power,wind", 3000, func(index int) (int, string) {
		if index < half {
			return index, "T1,I/O Timeout,7"
		}
		return index, fmt.Sprintf("T1,%d.5,7", index)
	})
	sortedBySource := func(header string, names [2]string, secondStart int) string {
		return buildTable(header, 2*half, func(index int) (int, string) {
			return index%half + index/half*secondStart, fmt.Sprintf("%s,%d.5", names[index/half], index)
		})
	}
	interleaved := func(header string, names ...string) string {
		return buildTable(header, 8, func(index int) (int, string) { return index, fmt.Sprintf("%s,%d.5", names[index%len(names)], index) })
	}
	for _, test := range []struct {
		name, content string
		tags          []string
		expected      string
	}{
		{"text, then numbers", timeouts, nil, "6000 readings, 2 series, 0 rejected"},
		{"sorted by a text column", sortedBySource("time,Anlage,P", [2]string{"A", "B"}, 0), nil, "4200 readings, 2 series"},
		{"sorted by an ID", sortedBySource("time,id,P", [2]string{"1", "2"}, 0), nil, "4200 readings, 2 series"},
		{"sorted by an unknown number", sortedBySource("time,Anlage,P", [2]string{"1", "2"}, 0), nil, `give --tags "Anlage"`},
		{"sorted by a state", sortedBySource("time,state,P", [2]string{"CA", "TX"}, 0), nil, `give --tags "state"`},
		{"constant, then other text", sortedBySource("time,Betrieb,P", [2]string{"Run", "Stop"}, half), nil, `if it holds values, give --tags ""`},
		{"the same as a field", sortedBySource("time,Betrieb,P", [2]string{"Run", "Stop"}, half), []string{""}, "8400 readings, 2 series"},
		{"no shared timestamp", interleaved("time,point,value", "a", "b"), nil, `give --tags "point"`},
		{"the same as a tag", interleaved("time,point,value", "a", "b"), []string{"point"}, "8 readings, 2 series"},
		{"numbered points", interleaved("time,point,value", "1", "2"), nil, `give --tags "point"`},
		{"numbered sources", interleaved("time,Anlage,P", "1", "2"), nil, `give --tags "Anlage"`},
		{"numbered sources in the last column", buildTable("time,P,x7", 90, func(index int) (int, string) {
			return index, fmt.Sprintf("%d.5,%d", index, 100+index*index%7)
		}), nil, `give --tags "x7"`},
		{"numbered sources as floats", interleaved("time,Anlage,P", "1.0", "2.0"), nil, `give --tags "Anlage"`},
		{"numbered sources within a farm", interleaved("time,farm,Anlage,P", "f,1", "f,2"), nil, `give --tags "farm,Anlage"`},
		{"numbered sources in successive periods", sortedBySource("time,Anlage,P", [2]string{"1", "2"}, half), nil, `give --tags "Anlage"`},
		{"numbered sources by day", buildTable("time,P,Anlage", 80, func(index int) (int, string) {
			return index/20*100 + index%10*2 + index/10%2, fmt.Sprintf("%d.5,%d", index, index/10%2)
		}), nil, `give --tags "Anlage"`},
		{"a numbered instrument", interleaved("time,temp_probe,P", "1", "2"), nil, `give --tags "temp_probe"`},
		{"one row per source", "time,Anlage,P\n1704067200,1,1.5\n1704067200,2,2.5\n", nil, `give --tags "Anlage"`},
		{"fractional sources", buildTable("time,height,P", 8, func(index int) (int, string) {
			return index / 2, fmt.Sprintf("%d0.5,%d.5", 1+index%2, index)
		}), nil, `give --tags "height"`},
		{"boolean sources", buildTable("time,upper,P", 8, func(index int) (int, string) {
			return index / 2, fmt.Sprintf("%t,%d.5", index%2 == 0, index)
		}), nil, `give --tags "upper"`},
		{"a fractional name among text", interleaved("time,Anlage,P", "A", "B", "C", "1.5"), nil, `give --tags "Anlage"`},
		{"a fractional name after the sample", buildTable("time,Anlage,power", half, func(index int) (int, string) {
			return index, []string{"A", "B", "1.5"}[max(index%2, index/(half-1)*2)] + ",1.5"
		}), nil, `give --tags "Anlage"`},
		{"an error text among values", buildTable("time,x,power", 120, func(index int) (int, string) {
			return index, []string{"I/O Timeout", fmt.Sprint(index, ".5")}[index/90] + ",1.5"
		}), nil, "240 readings, 2 series, 0 rejected"},
		{"merged cells", interleaved("time,Anlage,P", "A", "", "", "", "B", "", "", ""), nil, `give --tags "Anlage"`},
		{"an empty source", interleaved("time,turbine,P", "A", "", "B", ""), nil, "4 readings, 2 series, 4 rejected"},
		{"the same with a declared tag", interleaved("time,turbine,P", "A", "", "B", ""), []string{"turbine"}, "8 readings, 3 series, 0 rejected"},
		{"constant text", interleaved("time,Betrieb,P", "Run"), nil, `if it holds values, give --tags ""`},
		{"a constant identifier", interleaved("time,serial_no,P", "X1"), nil, `give --tags "serial_no"`},
		{"integers after a status", "time,status,p\n1704067200,ok,1\n1704067201,ok,2\n1704067202,ok,1\n", nil, `give --tags "p"`},
		{"coded sources", interleaved("time,code,P", "A", "B"), nil, `give --tags "code"`},
		{"an integer state", interleaved("time,op_state,P", "1", "2"), nil, "16 readings, 2 series"},
		{"an integer quantity", interleaved("time,rotor_rpm,P", "11", "12"), nil, "16 readings, 2 series"},
		{"negative integers", interleaved("time,x,P", "-1", "2"), nil, `give --tags "x"`},
		{"an integer state with an unknown name", buildTable("time,P,Stufe", 80, func(index int) (int, string) {
			return index, fmt.Sprintf("%d.5,%d", index, index/10%3)
		}), nil, `give --tags "Stufe"`},
		{"described points", interleaved("time,description,value", "oil", "air"), nil, `give --tags "description"`},
		{"units", interleaved("time,unit,P", "U1", "U2"), nil, `give --tags "unit"`},
		{"decimal names", interleaved("time,sensor,P", "1.1", "1.10"), nil, `give --tags "sensor"`},
		{"signals of two sources", interleaved("time,Anlage,signal,value", "A,p", "B,p"), nil, `give --tags "Anlage"`},
		{"the unit of a signal", interleaved("time,signal,unit,value", "p,kW", "v,m/s"), nil, `give --tags "unit"`},
		{"a signal like a suffix", interleaved("time,signal,quality,value", "p,ok", "p_quality,ok"), nil, "use --rename or --ignore"},
		{"record numbers", interleaved("time,id,P", "1", "2", "3", "4", "5", "6", "7", "8"), nil, `give --tags "id"`},
		{"a status", interleaved("time,status,P", "Run", "Stop"), nil, "16 readings, 2 series"},
		{"mostly numeric names", interleaved("time,turbine,P", "1", "2", "3", "A4"), nil, "8 readings, 4 series"},
		{"float identifiers", interleaved("time,site,P", "3.0", "4.0"), nil, `keep them with --tags "site"`},
		{"a state that partly separates", buildTable("time,Betrieb,Anlage,power", 12, func(index int) (int, string) {
			return index / 3, fmt.Sprintf("%s,%c,1.5", []string{"Run", "Stop"}[index%2], 'A'+index%3)
		}), nil, `if it holds values, give --tags "Anlage"`},
		{"a hierarchy", buildTable("time,Gebiet,Anlage,power", 8, func(index int) (int, string) {
			return index / 4, fmt.Sprintf("%c,%c,1.5", 'X'+index%4/2, 'A'+index%4)
		}), nil, `give --tags "Anlage,Gebiet"`},
	} {
		if actual := summarizeFiles(t, Options{Tags: test.tags}, writeFile(t, test.content)); !strings.Contains(actual, test.expected) {
			t.Errorf("%s: actual %s, expected %s", test.name, actual, test.expected)
		}
	}
	for _, options := range []Options{{}, {Tags: []string{"turbine"}}} {
		if actual := parseContent(t, timeouts, options); !strings.Contains(actual, "{turbine=T1} Power=2999.5,") {
			t.Errorf("with the tags %q, the last row is %s, expected a number", options.Tags, actual[strings.LastIndexByte(actual, '\n')+1:])
		}
	}
}

func TestMeasuredIntegersNeedNoFlag(t *testing.T) {
	for _, names := range []string{"RH,P", "co2_ppm,P", "kWh,P", "pump_on,P", "OPCQuality,P"} {
		content := buildTable("time,"+names, 40, func(index int) (int, string) { return index, fmt.Sprintf("%d,%d.5", index%3, index) })
		if actual := summarizeFiles(t, Options{}, writeFile(t, content)); actual != "80 readings, 2 series, 0 rejected" {
			t.Errorf("%s: actual %s, expected two fields", names, actual)
		}
	}
}

func TestSiblingsAndUnknownWordsProveNoField(t *testing.T) {
	for name, other := range map[string]string{"V1": "V2", "ch01": "ch02", "NacellePosition": "P"} {
		content := buildTable("time,"+name+","+other, 40, func(index int) (int, string) { return index, fmt.Sprintf("%d,%d.5", index%3, index) })
		if actual := summarizeFiles(t, Options{}, writeFile(t, content)); !strings.Contains(actual, fmt.Sprintf("give --tags %q", name)) {
			t.Errorf("%s: actual %s, expected advice on --tags", name, actual)
		}
	}
}

func TestIntegersOfAnUnknownNameNeedAFlag(t *testing.T) {
	const rowCount, refusal = 600, `give --tags "x"`
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		level := 1000
		for _, test := range []struct {
			name, expected string
			generateRow    func(index int) (second, number int)
		}{
			{"a random walk", refusal, func(index int) (int, int) {
				level += random.IntN(5) - 2
				return 600 * index, level
			}},
			{"sources in random order", refusal, func(index int) (int, int) { return index, random.IntN(2 + int(seed)) }},
			{"sources with one distant number", refusal, func(index int) (int, int) { return index, []int{1, 2, 3, 4, 9999}[random.IntN(5)] }},
			{"sources in rotation", refusal, func(index int) (int, int) { return index, index % 50 }},
			{"sources in succession", refusal, func(index int) (int, int) { return index, index / 6 }},
			{"staggered sources with jitter", refusal, func(index int) (int, int) {
				return 10*index + random.IntN(10), index%100 + random.IntN(20)
			}},
		} {
			content := buildTable("time,x,P", rowCount, func(index int) (int, string) {
				second, number := test.generateRow(index)
				return second, fmt.Sprintf("%d,%d.5", number, index)
			})
			if actual := summarizeFiles(t, Options{}, writeFile(t, content)); !strings.Contains(actual, test.expected) {
				t.Errorf("seed %d, %s: actual %s, expected %s", seed, test.name, actual, test.expected)
			}
		}
	}
}

func TestNoRowIsSkippedSilently(t *testing.T) {
	repeatRow := func(header, cells string) string {
		return buildTable(header, 8, func(index int) (int, string) { return index, cells })
	}
	for _, test := range []struct {
		content  string
		options  Options
		expected string
	}{
		{repeatRow("timestamp,a,b,c,d,e", "true,false,true,true,false"), Options{Tags: []string{""}}, "40 readings, 5 series, 0 rejected"},
		{repeatRow("t,a,b,c,d,e", "on,on,on,on,on"), Options{TimeColumns: []string{"t"}, Tags: []string{""}}, "40 readings, 5 series, 0 rejected"},
		{"time,p\n2024-03-01 10:00 CET,error\n2024-03-01T11:00Z,1\n2024-03-01T12:00Z,2\n", Options{}, "2 readings, 1 series, 1 rejected"},
		{"time,p\n2024-03-01T10:00Z,1\n########,2\n", Options{}, "1 readings, 1 series, 1 rejected"},
		{"turbine,time,p\n#1,2024-03-01T10:00Z,1\n#2,2024-03-01T10:00Z\n", Options{}, "1 readings, 1 series, 1 rejected"},
		{"turbine,time,p\n# 1,2024-03-01T10:00Z,1\n# 2,2024-03-01T10:00Z\n", Options{}, "1 readings, 1 series, 1 rejected"},
		{"turbine,p,q,time\n#1,1,2,2024-03-01T10:00Z\n#2,1.5\n", Options{Tags: []string{"turbine"}}, "2 readings, 2 series, 1 rejected"},
		{"turbine,time,p,q\nT1,2024-03-01T10:00Z,1,2\n#end\n# exported, 1 row\n", Options{Tags: []string{"turbine"}}, "2 readings, 2 series, 0 rejected"},
		{"time,p\n2024-03-01T10:00Z,-\n\ntime,p\n2024-03-01T11:00Z,1\n2024-03-01T12:00Z,2\n", Options{}, "2 readings, 1 series, 0 rejected"},
		{"2024-03-01T10:00Z,error\ntime,p\n2024-03-01T11:00Z,1\n2024-03-01T12:00Z,2\n", Options{}, "--header-line"},
	} {
		if actual := summarizeFiles(t, test.options, writeFile(t, test.content)); !strings.Contains(actual, test.expected) {
			t.Errorf("%q: actual %s, expected %s", test.content, actual, test.expected)
		}
	}
}

func TestIdentifiersKeepTheirSpelling(t *testing.T) {
	build := func(header string, rows ...string) string {
		return buildTable(header, len(rows), func(index int) (int, string) { return index, rows[index] })
	}
	for _, test := range []struct {
		content  string
		options  Options
		expected []string
	}{
		{build("time,code", `"0010"`, `"010"`, `"1E05"`), Options{}, []string{`code="0010"`, `code="010"`, `code="1E05"`}},
		{build("time,x,p", `"0010",1`, `"010",2`, `"12",3`), Options{Tags: []string{""}}, []string{`x="0010"`, `x="010"`, `x="12"`}},
		{build("time,x", `"045"`), Options{Numbers: []string{"x"}}, []string{"x=45 "}},
		{build("time,x", `"045"`, `"1.5"`), Options{}, []string{"x=45 ", "x=1.5 "}},
		{build("time,x", "045", "120"), Options{}, []string{"x=45 "}},
		{build("time,x", "1E5", "2E3", "12"), Options{}, []string{"error: ", "--strings or in --numbers"}},
		{build("time,fault", "A12", "B7", "C9", "1E5"), Options{}, []string{"error: ", "--strings or in --numbers"}},
		{build("time,fault", "A12", "B7", "C9", "0010"), Options{}, []string{"error: ", "--strings or in --numbers"}},
		{build("time,fault", "A12", "B7", "1E5"), Options{Strings: []string{"fault"}}, []string{`fault="1E5"`}},
		{build("time,fault", append(strings.Fields(strings.Repeat("A1 ", maxSampleRecords)), "1E5", "0010")...), Options{}, []string{"error: ", "line 2002"}},
		{build("time,fault", append(strings.Fields(strings.Repeat("A1 7 B2 ", maxSampleRecords/2)), "1E5", "0010")...), Options{}, []string{"error: ", "line 3002"}},
		{build("time,x", append(strings.Fields(strings.Repeat("1 ", maxSampleRecords)), "1E5")...), Options{}, []string{"error: ", "line 2002"}},
		{build("time,signal,value", "c,1E5", "p,1.5"), Options{}, []string{"rejected 2", "--strings or in --numbers"}},
		{build("time,signal,value", "c,1E5", "p,1.5"), Options{Strings: []string{"value"}}, []string{`c="1E5"`, "p=1.5"}},
		{build("time,signal,value", "c,1E5", "p,1.5"), Options{Numbers: []string{"value"}}, []string{"c=100000", "p=1.5"}},
		{build("time,x", "1E5"), Options{Numbers: []string{"x"}}, []string{"x=100000 "}},
		{build("time,x", "1E5", "1.5"), Options{}, []string{"x=100000 "}},
		{build("time,x", "1e+05", "2"), Options{}, []string{"x=100000 "}},
		{build("time,x", "0010", "010"), Options{}, []string{"--strings or in --numbers"}},
		{build("time,x", append(strings.Fields(strings.Repeat("1 ", maxSampleRecords)), `"0010"`)...), Options{}, []string{"error: ", "line 2002"}},
		{build("time,signal,value", `c,"0010"`, "p,1.5"), Options{}, []string{`c="0010"`, "p=1.5"}},
		{build("time,x", "89445001021983048261"), Options{}, []string{"--strings or in --numbers"}},
		{build("time,x", "100000000000000000000"), Options{}, []string{"x=1e+20"}},
		{build("time,x", "8944500102198304827.0"), Options{}, []string{"x=8944500102198304827i"}},
		// Unicode normalization would change the ohm sign and the combining mark, which a write keeps.
		{build("time,turbine,\u2126", "o\u0308,1"), Options{}, []string{"{turbine=o\u0308} \u2126=1"}},
		{build("time,firmware,p", "1.0,1"), Options{Tags: []string{"firmware"}}, []string{"{firmware=1.0}"}},
		{`m,t=a\nb s="C:\new\table\\n\"" 1`, Options{}, []string{`{t=a\nb} s="C:\\new\\table\\n\""`}},
	} {
		actual := parseContent(t, test.content, test.options)
		for _, expected := range test.expected {
			if !strings.Contains(actual, expected) {
				t.Errorf("%.100q: actual\n%.500s\nexpected %s", test.content, actual, expected)
			}
		}
	}
}

func TestZoneInTheTextOverridesTheFlag(t *testing.T) {
	for _, test := range []struct{ layout, text, expected string }{
		{"2006-01-02 15:04:05 MST", "2024-07-01 12:00:00 UTC", "2024-07-01T12:00:00Z"},
		{"2006-01-02 15:04:05 MST", "2024-07-01 12:00:00 GMT+3", "2024-07-01T09:00:00Z"},
		{"2006-01-02 15:04:05 MST", "2024-10-27 02:30:00 CEST", "2024-10-27T00:30:00Z"},
		{"2006-01-02 15:04:05 MST", "2024-10-27 02:30:00 CET", "2024-10-27T01:30:00Z"},
		{"2006-01-02 15:04:05 MST", "2024-07-01 12:00:00 EST", "has no abbreviation EST"},
		{"2006-01-02T15:04:05Z", "2024-07-01T12:00:00Z", "2024-07-01T12:00:00Z"},
		{"2006-01-02 15:04:05", "2024-07-01 12:00:00", "2024-07-01T10:00:00Z"},
	} {
		actual := parseContent(t, "time,p\n"+test.text+",1\n", Options{TimeLayout: test.layout, TimeZone: "Europe/Berlin"})
		if !strings.Contains(actual, test.expected) {
			t.Errorf("%s: actual %s, expected %s", test.text, actual, test.expected)
		}
	}
}

func TestDumpKeepsDatabasesAndRetentionPolicies(t *testing.T) {
	const first = "# DDL\nCREATE DATABASE a WITH NAME raw\n# DML\n# CONTEXT-DATABASE:a\n# CONTEXT-RETENTION-POLICY:raw\nm v=1 1\n# CONTEXT-RETENTION-POLICY:hourly\n"
	const timestamp = " 1970-01-01T00:00:00.000000001Z"
	// The comments make the next line start in another chunk.
	content := first + strings.Repeat("# padding\n", chunkBytes/8) + "m v=2 1\n# CONTEXT-DATABASE:b c\n# CONTEXT-RETENTION-POLICY:autogen\nm v=3 1\n"
	requireRows(t, content, Options{DefaultPolicy: "autogen"}, "{_bucket=a/raw} v=1"+timestamp+"\n{_bucket=a/hourly} v=2"+timestamp+"\n{_bucket=b c} v=3"+timestamp)
	requireRows(t, first+"m v=2 1\n", Options{Bucket: "x", DefaultPolicy: "autogen"}, "{_bucket=x/raw} v=1"+timestamp+"\n{_bucket=x/hourly} v=2"+timestamp)
	if actual := parseContent(t, content, Options{Bucket: "x"}); !strings.Contains(actual, "--bucket would merge them") {
		t.Errorf("two databases with --bucket gave %s", actual)
	}
}

func TestAnnotatedCSVMatchesLineProtocol(t *testing.T) {
	const (
		start  = "2024-03-01T00:00:00Z,2024-03-02T00:00:00Z,2024-03-01T10:00:00Z"
		header = ",result,table,_start,_stop,_time,_value,_field,_measurement,line"
		types  = "#datatype,string,long,dateTime:RFC3339,dateTime:RFC3339,dateTime:RFC3339,"
		groups = "#group,false,false,true,true,false,false,true,true,true"
	)
	for annotated, lines := range map[string]string{
		groups + "\n" + types + "double,string,string,string\n#default,_result,,,,,,,,\n" + header + "\n,,0," + start + ",1.5,p,m,1\n,,1," + start + ",2.5,p,m,01\n\n" +
			groups + ",true\n" + types + "long,string,string,string,string\n" + header + ",z\n,,2," + start + ",3,n,m,1,a b\n\n" +
			groups + "\n" + types + "string,string,string,string\n" + header + "\n,,3," + start + ",-,s,m,1\n": "m,line=1 p=1.5 T\nm,line=01 p=2.5 T\nm,line=1,z=a\\ b n=3i T\nm,line=1 s=\"-\" T",
		header + "\r\n,_result,0," + start + ",1.5,p,m,1\r\n\r\n" + header + ",z\r\n,_result,1," + start + ",2,p,m,2,3\r\n":                 "m,line=1 p=1.5 T\nm,line=2,z=3 p=2 T",
		"#group,false,false,false,true,true,false\n,result,table,_time,_measurement,line,p\n,,0,2024-03-01T10:00:00Z,m,1,1.5\n":             "m,line=1 p=1.5 T",
		"#datatype measurement,tag,double,unsignedLong,dateTime:number\n#default m,,,,\nname,line,p,n,time\n,1,1.5,2,1709287200000000000\n": "m,line=1 p=1.5,n=2u T",
	} {
		requireRows(t, annotated, Options{}, parseContent(t, strings.ReplaceAll(lines, "T", "1709287200000000000"), Options{}))
	}
}
