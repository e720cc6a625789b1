package reader

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestTextThatMentionsHoursIsNoTimeOfDay(t *testing.T) {
	const content = "date,turbine,description,power\n2024-07-14,K1,Stopped for 2h,1.5\n2024-07-15,K1,Running,2.5\n"
	checkLayoutCases(t, []layoutCase{{content: content, options: Options{TimeZone: "UTC", Tags: []string{"turbine"}}, expected: "power=2.5 2024-07-15T00:00:00Z"}})
}

// One suffix after two times of a day is an offset in ISO 8601, and two intervals with that end would overlap.
func TestRepeatedSuffixIsAnOffset(t *testing.T) {
	requireRows(t, "time,power\n2024-07-14T10:00-06:00,1.5\n2024-07-14T22:00-06:00,2.5\n", Options{},
		"{} power=1.5 2024-07-14T16:00:00Z\n{} power=2.5 2024-07-15T04:00:00Z")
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

func TestIntervalAcrossMidnightProvesNoOffset(t *testing.T) {
	checkLayoutCases(t, []layoutCase{
		{name: "until 18:00", content: "time,power\n2024-01-31T06:00-18:00,1.5\n2024-01-31T18:00-06:00,2.5\n", expected: "may be an interval"},
		{name: "until 20:00", content: "time,power\n2024-01-30T20:00-08:00,1.5\n2024-01-31T08:00-20:00,2.5\n", expected: "may be an interval"},
	})
}

func TestNumericTimesOfAnotherEpochStopTheImport(t *testing.T) {
	const rows = ",kW,m/s\n760010400,1.5,7.5\n760011000,2.5,8.5\n"
	checkLayoutCases(t, []layoutCase{
		{name: "2000", content: "time,power,wind\nseconds since 2000-01-01 00:00:00" + rows, expected: "is not Unix time"},
		{name: "2000 with a unit", content: "time,power,wind\nseconds since 2000-01-01" + rows, options: Options{Precision: "s"}, expected: "is not Unix time"},
		{name: "1970", content: "time,power,wind\nseconds since 1970-01-01 00:00:00" + rows, expected: "power=1.5,wind=7.5 1994-01-31T10:00:00Z"},
		{name: "another unit", content: "time,power,wind\nms" + rows, expected: "give --precision"},
	})
}

func TestFilesWithDifferentUnitsNeedSeparateImports(t *testing.T) {
	const milliseconds = "m v=1 1706695200000\n"
	for second, isRefused := range map[string]bool{"m v=2 1706695800\n": true, "time,v\n1706695800,2.5\n": true, "m v=2 1706695800000\n": false, "m v=2 5\n": false} {
		if _, err := readFiles(t, Options{Precision: "ms"}, io.Discard, writeFile(t, milliseconds), writeFile(t, second)); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "--precision s") {
			t.Errorf("%q: error = %v, expected a refusal that names --precision s: %t", second, err, isRefused)
		}
	}
}

func TestGridBesideDatesProvesNoTag(t *testing.T) {
	const template = "Date,%s,power\n%[2]s,%[3]s,1.5\n%[2]s,%[4]s,2.5\n"
	utc := Options{TimeZone: "UTC"}
	for first, second := range map[string]string{"10h00 à 11h00": "11h00 à 12h00", "10 bis 11 Uhr": "11 bis 12 Uhr", "HE10": "HE11", "noon": "midnight"} {
		content := fmt.Sprintf(template, "Horaire", "2024-07-14", first, second)
		expected := "=" + second + "} power=2.5"
		checkLayoutCases(t, []layoutCase{
			{name: content, content: content, options: utc, expected: `dates without a time of day, which may be in "Horaire"`},
			{name: "--time-column", content: content, options: Options{TimeZone: "UTC", TimeColumns: []string{"Date"}}, expected: expected},
			{name: "a source name", content: fmt.Sprintf(template, "turbine", "2024-07-14", first, second), options: utc, expected: expected},
			{name: "a time of day", content: fmt.Sprintf(template, "blade", "2024-07-14T06:00:00Z", first, second), expected: expected},
			{name: "midnight", content: fmt.Sprintf(template, "Stunde", "2024-07-14 00:00", first, second), options: utc, expected: "dates without a time of day"},
		})
	}
	checkLayoutCases(t, []layoutCase{{
		name: "--tags for another column", content: "Date,turbine,Horaire,power\n2024-07-14,t1,de 10h00 à 11h00,1.5\n2024-07-14,t1,de 11h00 à 12h00,2.5\n",
		options: Options{TimeZone: "UTC", Tags: []string{"turbine"}}, expected: "dates without a time of day",
	}})
}

func TestEachOffsetThatMayEndAnIntervalNeedsEvidence(t *testing.T) {
	const refusal = "may be an interval"
	const firstTime = "2024-07-15T04:00:00Z"
	for times, expected := range map[string]string{
		"14T22:00-06:00 15T10:00-11:00":                refusal,
		"14T22:00-06:00 14T22:00-06:00":                refusal,
		"14T22:00-06:00 15T22:10-06:00":                refusal,
		"14T22:00-06:00 14T22:10-06:00 15T06:00-11:00": refusal,
		"14T22:00-06:00 14T22:10-06:00":                firstTime,
		// offsetLayout would reject the second time.
		"14T22:00-06:00 15T22:00:30-05:00": firstTime,
		"14T22:00-06:00 15T24:00-06:00":    firstTime,
	} {
		table := "power,time\n1.5,2024-07-" + strings.ReplaceAll(times, " ", "\n1.5,2024-07-") + "\n"
		cases := []layoutCase{
			{name: times, content: table, expected: expected},
			{name: "annotated " + times, content: "#datatype double,dateTime\n" + table, options: Options{Measurement: "m"}, expected: expected},
		}
		if expected == refusal {
			cases = append(cases,
				layoutCase{name: "--time-layout for " + times, content: table, options: Options{TimeLayout: "2006-01-02T15:04Z07:00"}, expected: firstTime},
				layoutCase{name: "#datatype for " + times, content: "#datatype double,dateTime:2006-01-02T15:04Z07:00\n" + table, options: Options{Measurement: "m"}, expected: firstTime},
			)
		}
		checkLayoutCases(t, cases)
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
		{name: "a zone in the name", content: "Time (UTC),power" + row, options: Options{TimeZone: "Europe/Paris"}, expected: "other than Europe/Paris"},
		{name: "a zone in the unit row", content: "time,power\nUTC,kW" + row, options: Options{TimeZone: "Europe/Paris"}, expected: "other than Europe/Paris"},
		{name: "a zone in a column", content: "time,tz,power\n2024-01-31 10:00,+01:00,1.5\n", options: Options{TimeZone: "UTC", Tags: []string{""}}, expected: "the zone of each row"},
		{name: "a second zone", content: "# Time zone: UTC+1\ntime,power" + row + "# Time zone: UTC+2\ntime,power" + row, expected: "error: line 4"},
		{name: "the same zone", content: "# Time zone: UTC+1\ntime,power" + row + "# Time zone: UTC+1\ntime,power\n2024-01-31 11:00,2.5\n", expected: "2024-01-31T10:00:00Z"},
		{name: "a second turbine", content: "# Turbine: K1\ntime,power" + row + "# Turbine: K2\ntime,power" + row, options: utc, expected: "error: line 4"},
		{name: "rounded times", content: "time,power\n1.70407e+09,1.5\n1.70408e+09,2.5\n", expected: "rounded"},
		{name: "shortest exact times", content: "time,power\n1.70407e+09,1.5\n1.7040706e+09,2.5\n", expected: "power=1.5"},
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
