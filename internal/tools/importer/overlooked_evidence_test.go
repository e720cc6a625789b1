package importer

import (
	"io"
	"strings"
	"testing"
)

const localRows = "\n2024-01-31 10:00:00,1.5\n2024-01-31 10:10:00,2.5\n"

func TestZoneFlagMustAgreeWithAMentionedZone(t *testing.T) {
	var cases []layoutCase
	for _, test := range []struct{ start, agreeingZones, otherZones string }{
		{"Time CET,power", "Europe/Paris +01:00", "UTC Europe/London Europe/Helsinki +02:00 America/New_York"},
		{"Time CEST,power", "Europe/Paris +02:00", "+01:00 Etc/GMT-1 Europe/London Europe/Helsinki"},
		{"Time (CET/CEST),power", "Europe/Paris", "Europe/London"},
		{"Time IST,power", "Asia/Kolkata Asia/Jerusalem Europe/Dublin", "UTC Etc/UTC Asia/Tokyo"},
		{"Time BST,power", "Europe/London +01:00", "Etc/UTC Africa/Abidjan"},
		{"Time CDT,power", "America/Chicago -05:00", "-06:00"},
		{"Time WET,power", "Europe/Lisbon UTC", "Europe/Paris"},
		{"Time (UTC+1/UTC+2),power", "Europe/Paris", "UTC"},
		{"Time (+01:00),power", "+01:00", "UTC Europe/Paris"},
		{"Time [Z],power", "UTC", "Europe/Paris"},
		{"# Time zone: CET\ntime,power", "Europe/Paris +01:00", "UTC Europe/London"},
		{"Time zone: (UTC+01:00) Amsterdam\ntime,power", "Europe/Amsterdam +01:00", "UTC Europe/London"},
		{"Time zone: Europe/Paris (local time)\ntime,power", "Europe/Paris", "UTC +01:00"},
		{"Time zone: local (not UTC)\ntime,power", "Europe/Paris UTC", ""},
		{"# Time zone: CET\nTimestampUTC,power", "UTC", "Europe/Paris"},
	} {
		cases = append(cases, layoutCase{name: test.start, content: test.start + localRows, expected: "give --time-zone"})
		for expected, zones := range map[string]string{"power=2.5": test.agreeingZones, "seems to state": test.otherZones} {
			for zone := range strings.FieldsSeq(zones) {
				cases = append(cases, layoutCase{name: test.start + " with " + zone, content: test.start + localRows, options: Options{TimeZone: zone}, expected: expected})
			}
		}
	}
	for _, test := range []struct{ content, zone, expected string }{
		{"Time (EET),power\n2015-01-31 10:00,1.5\n", "Europe/Istanbul", "08:00:00Z"},
		{"Time (CDT),power\n2021-07-31 10:00,1.5\n", "America/Mexico_City", "15:00:00Z"},
		{"# Time zone: (UTC+06:00) Astana\ntime,power\n2023-01-31 10:00,1.5\n", "Asia/Almaty", "04:00:00Z"},
		{"# Time zone: GMT+2 (summer time)\ntime,power\n2024-07-31 10:00,1.5\n", "Europe/Paris", "08:00:00Z"},
		{"# Time zone: (UTC+01:00) Amsterdam\ntime,power\n2024-07-31 10:00,1.5\n", "Europe/London", "seems to state"},
	} {
		cases = append(cases, layoutCase{name: test.content, content: test.content, options: Options{TimeZone: test.zone}, expected: test.expected})
	}
	for _, name := range []string{"Time (+01:00)", "Time (Z)"} {
		cases = append(cases, layoutCase{name: name, content: "# Time zone: Asia/Tokyo\n" + name + ",power" + localRows, expected: "give --time-zone"})
	}
	checkLayoutCases(t, cases)
}

func TestLaterLinesWithAnotherZoneOrSourceStopTheImport(t *testing.T) {
	const laterRow = "\n2024-01-31 12:20:00,3.5\n"
	utc := Options{TimeZone: "UTC"}
	var cases []layoutCase
	for _, test := range []struct{ first, second string }{
		{"# Wind turbine 1", "# Wind turbine 2"}, {"# Met mast: A", "# Met mast: B"},
		{"# Logger time zone: UTC", "# Logger time zone: UTC+1"}, {"# TZ=UTC", "# TZ=Europe/Paris"}, {"# UTC offset: 0", "# UTC offset: 1"},
	} {
		start := test.first + "\ntime,power" + localRows
		cases = append(cases, layoutCase{name: test.second, content: start + test.second + laterRow, options: utc, expected: "error: line 5"},
			layoutCase{name: test.first, content: start + test.first + laterRow, options: utc, expected: "power=3.5"})
	}
	checkLayoutCases(t, cases)
}

func TestConcatenatedTOA5FilesNeedOneStation(t *testing.T) {
	buildFile := func(station, signature, row string) string {
		return `"TOA5","` + station + `","CR1000","7000","CR1000.Std.22","CPU:mast.CR1","` + signature + `","Table10"` +
			"\n\"TIMESTAMP\",\"RECORD\",\"WS_Avg\"\n\"TS\",\"RN\",\"m/s\"\n\"\",\"\",\"Avg\"\n" + row + "\n"
	}
	utc := Options{TimeZone: "UTC"}
	first, laterRow := buildFile("North", "1", `"2024-01-31 10:00:00",0,1.5`), `"2024-01-31 10:10:00",1,2.5`
	requireRows(t, first+buildFile("North", "1", laterRow), utc, "{} RECORD=0,WS_Avg=1.5 2024-01-31T10:00:00Z\n{} RECORD=1,WS_Avg=2.5 2024-01-31T10:10:00Z")
	checkLayoutCases(t, []layoutCase{
		{name: "another station", content: first + buildFile("South", "1", laterRow), options: utc, expected: "error: line 6"},
		{name: "a byte order mark", content: first + "\ufeff" + buildFile("South", "1", laterRow), options: utc, expected: "error: line 6"},
		{name: "another program", content: first + buildFile("North", "2", laterRow), options: utc, expected: "WS_Avg=2.5"},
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

func TestTimeThatMayBeCutIsRejected(t *testing.T) {
	const table = "power,time\n1.5,2024-01-31 10:00:00\n2.5,2024-01-31 10:10:00\n3.5,"
	const annotated = "#datatype measurement,double,dateTime:number\nm,power,time\nm,1.5,1706695200000000000\nm,2.5,"
	const twelveHourTable = "power,time\n1.5,1/9/2024 9:50:00 AM\n2.5,10/31/2024 10:00:00"
	const lines = "m power=1.5 1706695200000000000\nm power=2.5 1706695800000000000\nm power=3.5 "
	utc := Options{TimeZone: "UTC"}
	checkLayoutCases(t, []layoutCase{
		{name: "a cut date", content: table + "2024-01-3", options: utc, expected: "10:10:00Z\nrejected 4: the time may be cut"},
		{name: "a cut time of day", content: "power,date,time\n1.5,2024-01-31,10:00:30\n2.5,2024-01-31,10:10", options: utc, expected: "rejected 3: the time may be cut"},
		{name: "a short date", content: table + "2024-01-3\n", options: utc, expected: "power=3.5 2024-01-03"},
		{name: "a comment follows", content: table + "2024-01-3\n# end", options: utc, expected: "power=3.5 2024-01-03"},
		{name: "a whole date", content: table + "2024-01-31 10:20:00", options: utc, expected: "power=3.5 2024-01-31"},
		{name: "a cut timestamp", content: lines + "170669640000", expected: "10:10:00Z\nrejected 3: the time may be cut"},
		{name: "a short timestamp", content: lines + "170669640000\n", expected: "power=3.5 1970"},
		{name: "a whole timestamp", content: lines + "1706696400000000000", expected: "power=3.5 2024"},
		{name: "cut annotated CSV", content: annotated + "17066", expected: "10:00:00Z\nrejected 4: the time may be cut"},
		{name: "whole annotated CSV", content: annotated + "17066\n", expected: "power=2.5 1970"},
		{name: "a prefix like seconds", content: lines + "1706696400", expected: "10:10:00Z\nrejected 3: the time may be cut"},
		{name: "a prefix like microseconds", content: annotated + "1706696400000000", expected: "10:00:00Z\nrejected 4: the time may be cut"},
		{name: "no PM", content: twelveHourTable, options: utc, expected: "09:50:00Z\nrejected 3: the time may be cut"},
		{name: "PM", content: twelveHourTable + " PM", options: utc, expected: "power=2.5 2024-10-31T22:00:00Z"},
		{name: "one line", content: "m power=3.5 5", expected: "power=3.5 1970"},
	})
}

// Without the tag, the rows of N/A and of an empty cell would overwrite each other.
func TestListedTagKeepsTheSpellingOfAMissingValue(t *testing.T) {
	requireRows(t, "time,site,power\n1704067200,N/A,1.5\n1704067200,,2.5\n", Options{Tags: []string{"site"}},
		"{site=N/A} power=1.5 2024-01-01T00:00:00Z\n{} power=2.5 2024-01-01T00:00:00Z")
}

func TestPartitionWithoutAValueNeedsAFlag(t *testing.T) {
	for value, listedTag := range map[string]string{"NULL": "NULL", "N%2FA": "N/A", "__HIVE_DEFAULT_PARTITION__": "", "": ""} {
		in, columns := &input{path: "/data/turbine=" + value + "/part-0.csv"}, &sample{names: []string{"time", "power"}}
		if _, _, err := applyPartitions(in, columns, Options{}); err == nil || !strings.Contains(err.Error(), `--ignore "turbine"`) {
			t.Errorf("turbine=%s: error = %v, expected one that names --ignore", value, err)
		}
		for _, test := range []struct {
			options  Options
			expected string
		}{
			{Options{Tags: []string{"turbine"}}, listedTag}, {Options{Ignore: []string{"turbine"}}, ""}, {Options{AddTags: map[string]string{"turbine": "t1"}}, "t1"},
		} {
			if applied, _, err := applyPartitions(in, columns, test.options); err != nil || applied.AddTags["turbine"] != test.expected {
				t.Errorf("turbine=%s with %+v gave %+v and %v, expected the tag value %q", value, test.options, applied, err, test.expected)
			}
		}
	}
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

func TestFilesWithDifferentUnitsNeedSeparateImports(t *testing.T) {
	const milliseconds = "m v=1 1706695200000\n"
	for second, isRefused := range map[string]bool{"m v=2 1706695800\n": true, "time,v\n1706695800,2.5\n": true, "m v=2 1706695800000\n": false, "m v=2 5\n": false} {
		config := Config{Paths: []string{writeFile(t, milliseconds), writeFile(t, second)}, Options: Options{Precision: "ms"}, Log: io.Discard}
		if _, err := Run(t.Context(), config); (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "--precision s") {
			t.Errorf("%q: error = %v, expected a refusal that names --precision s: %t", second, err, isRefused)
		}
	}
}

func TestLastNameNeedsNoLineBreak(t *testing.T) {
	requireRows(t, "time,power,turbine\n1704067200,1.5,K12\n1704067200,2.5,K1", Options{},
		"{turbine=K12} power=1.5 2024-01-01T00:00:00Z\n{turbine=K1} power=2.5 2024-01-01T00:00:00Z")
}

// A fraction makes each last time longer than the earlier ones.
func TestTimeWithATruncatedOffsetIsRejected(t *testing.T) {
	const rejection = ": the time may be cut"
	var cases []layoutCase
	for name, start := range map[string]string{
		"one column":    "power,time\n1.5,2024-01-31 10:00:00+05:30\n2.5,2024-01-31 10:00:00-03\n3.5,2024-01-31 10:10:00.000000",
		"two columns":   "power,date,time\n1.5,2024-01-31,10:00:00+05:30\n2.5,2024-01-31,10:00:00-03\n3.5,2024-01-31,10:10:00.000000",
		"annotated CSV": "#datatype measurement,double,dateTime\nm,power,time\nm,1.5,2024-01-31T10:00:00+05:30\nm,3.5,2024-01-31T10:10:00.000000",
	} {
		for offset, expected := range map[string]string{
			"": rejection, "+0": rejection, "+05": rejection, "+05:": rejection,
			"+05:30": "04:40:00Z", "+05\n": "05:10:00Z", "+06": "04:10:00Z", "-03": "13:10:00Z", "Z": "10:10:00Z",
		} {
			cases = append(cases, layoutCase{name: name + " " + offset, content: start + offset, options: Options{TimeZone: "UTC"}, expected: expected})
		}
	}
	checkLayoutCases(t, append(cases,
		layoutCase{name: "an equal offset", content: "power,time\n1.5,2024-01-31 10:00:00+01:00\n2.5,2024-01-31 10:10:00.000+01", expected: "09:10:00Z"},
		layoutCase{
			name: "a repeated offset", expected: "05:10:00Z",
			content: "power,time\n1.5,2024-01-31 10:00:00+05\n2.5,2024-01-31 10:00:00+05:30\n3.5,2024-01-31 10:10:00+05",
		},
		layoutCase{name: "a value follows", content: "time,power\n2024-01-31 10:00:00+05:30,1.5\n2024-01-31 10:10:00+05,2.5", expected: "05:10:00Z"},
		layoutCase{
			name: "an annotated value follows", expected: "05:10:00Z",
			content: "#datatype measurement,dateTime,double\nm,time,power\nm,2024-01-31T10:00:00+05:30,1.5\nm,2024-01-31T10:10:00+05,2.5",
		},
	))
}

func TestTruncatedLocalTimeOfAnnotatedCSVIsRejected(t *testing.T) {
	const header = "#datatype double,dateTime\npower,time\n"
	options := Options{Measurement: "m", TimeZone: "UTC"}
	for firstTime, lastTime := range map[string]string{"2024-07-01 10:00:00": "2024-07-15 14:00:00", "2024-07-01 2:00 AM": "2024-07-15 2:00 PM"} {
		start := header + "1.5," + firstTime + "\n2.5,"
		for length := 1; length < len(lastTime); length++ {
			if actual := parseContent(t, start+lastTime[:length], options); !strings.Contains(actual, "power=1.5") || !strings.Contains(actual, "rejected 4:") {
				t.Errorf("last time %q: actual\n%s\nexpected the first row, and a rejection of line 4", lastTime[:length], actual)
			}
		}
		checkLayoutCases(t, []layoutCase{
			{name: "a complete time", content: start + lastTime, options: options, expected: "power=2.5 2024-07-15T14:00:00Z"},
			{name: "a line break", content: start + "2024-07-15\n", options: options, expected: "power=2.5 2024-07-15T00:00:00Z"},
		})
	}
	checkLayoutCases(t, []layoutCase{
		{name: "a shorter time with an offset", content: header + "1.5,2024-07-01T10:00:00.5Z\n2.5,2024-07-01T10:00:01Z", options: options, expected: "power=2.5"},
		{name: "a value follows", content: "#datatype dateTime,double\ntime,power\n2024-07-01 10:00,1.5\n2024-07-02,2.5", options: options, expected: "power=2.5"},
	})
}
