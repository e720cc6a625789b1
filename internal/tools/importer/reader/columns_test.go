package reader

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// Two turbines take turns. The file of one turbine that changes between two states has the same bytes, so only --tags can tell.
func TestColumnNamedLikeAFieldIsAFieldUnlessListed(t *testing.T) {
	const content = "time,status,power\n1704067200,a,1.5\n1704067800,b,2.5\n"
	requireRows(t, content, Options{}, "{} power=1.5,status=\"a\" 2024-01-01T00:00:00Z\n{} power=2.5,status=\"b\" 2024-01-01T00:10:00Z")
	requireRows(t, content, Options{Tags: []string{"status"}}, "{status=a} power=1.5 2024-01-01T00:00:00Z\n{status=b} power=2.5 2024-01-01T00:10:00Z")
}

func TestAdvisedTagsKeepTheOtherTags(t *testing.T) {
	const table = "time,farm,turbine,power\n1704067200,f1,t1,1.5\n1704067200,,t2,2.5\n"
	const results = ",result,table,_time,_value,_field,_measurement,turbine\n" +
		",min,0,2024-01-31T10:00:00Z,1.5,power,m,t1\n,max,1,2024-01-31T11:00:00Z,2.5,power,m,t2\n"
	checkLayoutCases(t, []layoutCase{
		{name: "an empty tag", content: table, expected: `import this file alone with --tags "farm,turbine"`},
		{name: "its advice", content: table, options: Options{Tags: []string{"farm", "turbine"}}, expected: "{turbine=t2} power=2.5"},
		{name: "two results", content: results, options: Options{Tags: []string{"result"}}, expected: "result=max,turbine=t2} power=2.5"},
	})
}

func TestCodesInALongTableNeedAType(t *testing.T) {
	const start = "time,turbine,signal,value\n1706695200,T1,fault,0010\n"
	const codes = start + "1706695800,T1,fault,010\n1706696400,T1,fault,OK\n"
	checkLayoutCases(t, []layoutCase{
		{name: "beside text", content: codes, expected: "--strings or in --numbers"},
		{name: "beside another signal", content: start + "1706695200,T1,power,1.5\n", expected: "--strings or in --numbers"},
		{name: "strings", content: codes, options: Options{Strings: []string{"value"}}, expected: `fault="0010"`},
		{name: "numbers", content: codes, options: Options{Numbers: []string{"value"}}, expected: "fault=10 "},
		{name: "one width", content: start + "1706695800,T1,fault,1234\n", expected: "fault=10 "},
	})
}

// Without the tag, the rows of N/A and of an empty cell would overwrite each other.
func TestListedTagKeepsTheSpellingOfAMissingValue(t *testing.T) {
	requireRows(t, "time,site,power\n1704067200,N/A,1.5\n1704067200,,2.5\n", Options{Tags: []string{"site"}},
		"{site=N/A} power=1.5 2024-01-01T00:00:00Z\n{} power=2.5 2024-01-01T00:00:00Z")
}

func TestRowNumberBeforeAnExportIsNoLabel(t *testing.T) {
	var cases []layoutCase
	for _, name := range []string{"Unnamed: 0", "index", "level_0"} {
		for _, content := range []string{
			name + ",__name__,_measurement,turbine,timestamp,value,type\n0,power,m,a,1706695200000000000,1.5,float\n1,power,m,a,1706695800000000000,2.5,float\n",
			name + ",_measurement,turbine,timestamp,power\n0,m,a,1706695200000000000,1.5\n1,m,a,1706695800000000000,2.5\n",
		} {
			cases = append(cases, layoutCase{name: name, content: content, expected: "may be a row number"},
				layoutCase{name: name, content: content, options: Options{Ignore: []string{name}}, expected: "{turbine=a} power=2.5"},
				layoutCase{name: name, content: content, options: Options{Rename: map[string]string{name: name}}, expected: name + "=1,"})
		}
	}
	checkLayoutCases(t, append(cases,
		layoutCase{name: "concatenated tables", content: "index,__name__,timestamp,value,type\n0,a,1706695200000000000,1.5,float\n0,b,1706695200000000000,1.5,float\n", expected: "may be a row number"},
		layoutCase{name: "a label", content: "__name__,index,timestamp,value,type\npower,7,1706695200000000000,1.5,float\n", expected: "{index=7}"},
		layoutCase{name: "a moved label", content: "turbine,__name__,timestamp,value,type\n7,power,1706695200000000000,1.5,float\n", expected: "{turbine=7}"}))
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
		{name: "a row ID", content: "composite_id,time,turbine,power\na1,1704067200,t1,1.5\na2,1704067800,t1,2.5\n", expected: "give --tags"},
		{name: "a compound source", content: "WINDPARKID,time,power\na1,1704067200,1.5\n", expected: "{WINDPARKID=a1}"},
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
