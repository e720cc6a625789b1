package importer

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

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

func TestColumnNameWithGMTAcceptsItsZone(t *testing.T) {
	var cases []layoutCase
	for name, zone := range map[string]string{
		"GMT/BST": "Europe/London", "BST or GMT": "Europe/London", "GMT Standard Time": "Europe/London", "Etc/GMT-1": "Etc/GMT-1",
		"GMT/IST": "Europe/Dublin", "BST/UTC": "Europe/London", "GMT BST": "Europe/London", "GMT+DST": "Europe/London", "GMT London": "Europe/London",
	} {
		cases = append(cases, layoutCase{name: name, content: "Time (" + name + "),power\n2024-07-14 12:00,1.5\n", options: Options{TimeZone: zone}, expected: "T11:00:00Z"})
	}
	checkLayoutCases(t, append(cases, layoutCase{
		name: "a wrong zone", content: "Time (GMT/BST),power\n2024-07-14 12:00,1.5\n", options: Options{TimeZone: "UTC"}, expected: "the zone Europe/London;",
	}))
}

func TestCommentAboutAnEventIsSkipped(t *testing.T) {
	var cases []layoutCase
	for comment, expected := range map[string]string{
		"# sensor replaced": "power=2.5", "# Logger restarted": "power=2.5", "# Sensor Offline": "power=2.5",
		"# Turbine K2": "remove that line only if it names no source or zone", "# turbine north": "may not hold", "# Turbine Alfred": "may not hold",
		"# Sensor windspeed": "may not hold", "# farm nysted": "may not hold", "# Sensor: fault": "may not hold",
	} {
		cases = append(cases, layoutCase{name: comment, content: "time,power\n1704067200,1.5\n" + comment + "\n1704067800,2.5\n", expected: expected})
	}
	checkLayoutCases(t, append(cases, layoutCase{
		name: "a stated subject", content: "# Sensor power\ntime,value\n1704067200,1.5\n# Sensor fault\n1704067800,2.5\n", expected: "may not hold",
	}))
}

func TestHourColumnIsNoTag(t *testing.T) {
	buildContent := func(header, hourFormat string) string {
		var content strings.Builder
		fmt.Fprintf(&content, "Date,%s,power\n", header)
		for index := range 7 * 24 {
			fmt.Fprintf(&content, "2024-07-%d,%s,%d.5\n", 14+index/24, fmt.Sprintf(hourFormat, index%24), index)
		}
		return content.String()
	}
	utc := Options{TimeZone: "UTC"}
	checkLayoutCases(t, []layoutCase{
		{name: "minutes", content: buildContent("Horaire", "%02dh00"), options: utc, expected: "dates without a time of day"},
		{name: "hours", content: buildContent("Slot", "H%d"), options: utc, expected: "dates without a time of day"},
		{name: "turbines", content: buildContent("turbine", "H%d"), options: utc, expected: "{turbine=H1} power=1.5"},
		{
			name: "the advice", content: buildContent("Horaire", "%02dh00"), expected: "{} power=1.5 2024-07-14T01:00:00Z",
			options: Options{TimeZone: "UTC", TimeColumns: []string{"Date", "Horaire"}, TimeLayout: "2006-01-02 15h04"},
		},
	})
}

func TestHoursOfOneDayAreNoTags(t *testing.T) {
	var cases []layoutCase
	for first, second := range map[string]string{"10h00": "10h10", "7h": "8h", "10h00-11h00": "11h00-12h00", "7h - 8h": "8h - 9h"} {
		content := fmt.Sprintf("Date,Horaire,power\n2024-07-14,%s,1.5\n2024-07-14,%s,2.5\n", first, second)
		cases = append(cases, layoutCase{name: first, content: content, options: Options{TimeZone: "UTC"}, expected: "dates without a time of day"})
	}
	checkLayoutCases(t, cases)
}

func TestResultTagStatesNoOtherRole(t *testing.T) {
	const pivoted = ",result,table,_time,_measurement,turbine,power\n,top,0,2024-01-31T10:00:00Z,m,t1,1.5\n"
	const regrouped = "#group,false,false,false,false,true,true,false\n#datatype,string,long,dateTime:RFC3339,double,string,string,string\n" +
		",result,table,_time,_value,_field,_measurement,turbine\n,top,0,2024-01-31T10:00:00Z,1.5,power,m,t1\n"
	onlyResult := Options{Tags: []string{"result"}}
	checkLayoutCases(t, []layoutCase{
		{name: "pivoted", content: pivoted, options: onlyResult, expected: `whether column "turbine" is a tag`},
		{name: "regrouped", content: regrouped, options: onlyResult, expected: `give --tags ",result"`},
		{name: "a tag", content: regrouped, options: Options{Tags: []string{"result", "turbine"}}, expected: "result=top,turbine=t1} power=1.5"},
		{name: "a field", content: regrouped, options: Options{Tags: []string{"", "result"}}, expected: "result=top} power=1.5"},
	})
}

func TestZoneAdviceStatesItsCondition(t *testing.T) {
	var cases []layoutCase
	for name, zone := range map[string]string{"Time (GMT Standard Time)": "Europe/Paris", "Time (GMT no DST)": "Europe/London", "TimestampUTC": "Europe/London"} {
		cases = append(cases, layoutCase{name: name, content: name + ",power\n2024-07-14 12:00,1.5\n", options: Options{TimeZone: zone}, expected: "--time-zone only if"})
	}
	checkLayoutCases(t, cases)
}

func TestAdviceForOneOfSeveralFilesStatesItsScope(t *testing.T) {
	path := filepath.Join(t.TempDir(), "scada.csv")
	if err := os.WriteFile(path, []byte("time,power,a,b\n1704067200,1.5,1,2\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, paths := range [][]string{{path}, {path, path}} {
		_, err := Run(t.Context(), Config{Paths: paths, Log: io.Discard})
		if err == nil || strings.Contains(err.Error(), "this file alone") != (len(paths) > 1) {
			t.Errorf("%d paths: actual error %v, expected one that advises a separate import only for several paths", len(paths), err)
		}
	}
}

func TestRuleLineOfPsqlIsSkipped(t *testing.T) {
	const content = "          time          | turbine | power \n------------------------+---------+-------\n" +
		" 2024-01-01 00:00:00+00 | t1      |   1.5\n 2024-01-01 00:10:00+00 | t1      |   2.5\n"
	requireRows(t, content, Options{},
		"{turbine=t1} power=1.5 2024-01-01T00:00:00Z\n{turbine=t1} power=2.5 2024-01-01T00:10:00Z")
}

func TestIntervalAcrossMidnightProvesNoOffset(t *testing.T) {
	checkLayoutCases(t, []layoutCase{
		{name: "until 18:00", content: "time,power\n2024-01-31T06:00-18:00,1.5\n2024-01-31T18:00-06:00,2.5\n", expected: "may be an interval"},
		{name: "until 20:00", content: "time,power\n2024-01-30T20:00-08:00,1.5\n2024-01-31T08:00-20:00,2.5\n", expected: "may be an interval"},
	})
}

func TestNegatedZoneIsNotStated(t *testing.T) {
	const content = "Time (CET not UTC),power\n2024-07-14 12:00,1.5\n"
	checkLayoutCases(t, []layoutCase{
		{name: "no flag", content: content, expected: "give --time-zone"},
		{name: "the right zone", content: content, options: Options{TimeZone: "Europe/Paris"}, expected: "T10:00:00Z"},
		{name: "the negated zone", content: content, options: Options{TimeZone: "UTC"}, expected: "other than UTC"},
	})
}

func TestIntervalInAnnotatedCSVIsNotTakenForAnOffset(t *testing.T) {
	const table = "\nm,turbine,power,time\nscada,t1,1.5,2024-01-31T10:00-11:00\n"
	checkLayoutCases(t, []layoutCase{{name: "no layout", content: "#datatype measurement,tag,double,dateTime" + table, expected: "may be an interval"}})
	requireRows(t, "#datatype measurement,tag,double,dateTime:2006-01-02T15:04Z07:00"+table, Options{}, "{_measurement=scada,turbine=t1} power=1.5 2024-01-31T21:00:00Z")
}
