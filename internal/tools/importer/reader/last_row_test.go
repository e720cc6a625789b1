package reader

import (
	"strings"
	"testing"
	"time"
)

// The times cross changes of width. Each is the last in turn, and is cut at every byte.
func TestCompleteTimesAreAcceptedAndCutOnesRejected(t *testing.T) {
	start := time.Date(2024, 9, 30, 23, 40, 0, 0, time.UTC)
	times := []time.Time{start.AddDate(0, -8, -29), start, start.Add(10 * time.Minute), start.Add(20 * time.Minute), start.AddDate(0, 2, 1), start.AddDate(0, 3, 0)}
	for _, layout := range []string{
		"1/2/2006 15:04", "1/2/2006 15:04:05", "1/2/2006 3:04:05 PM", time.DateTime, time.RFC3339, "2006-01-02T15:04:05.000-07:00", "2 January 2006 15:04",
	} {
		options := Options{TimeZone: "UTC", DateOrder: "mdy"}
		content := "power,time\n"
		for index, moment := range times {
			text := strings.Replace(moment.Format(layout), "/2024 00:", "/2024 0:", 1)
			if index > 0 {
				if actual := parseContent(t, content+"9.5,"+text, options); !strings.HasSuffix(actual, "power=9.5 "+moment.Format(time.RFC3339)) {
					t.Errorf("%q: actual\n%s\nexpected the last row", text, actual)
				}
				for length := range len(text) {
					if actual := parseContent(t, content+"9.5,"+text[:length], options); strings.Contains(actual, "power=9.5") || !strings.Contains(actual, "rejected") {
						t.Errorf("%q of %q: actual\n%s\nexpected a rejection", text[:length], text, actual)
					}
				}
			}
			content += "1.5," + text + "\n"
		}
	}
}

func TestTimeIsSuspectOnlyIfNoDelimiterFollowsIt(t *testing.T) {
	const start = "power,time,\n1.5,2024-01-31 10:00:00,\n2.5,"
	utc := Options{TimeZone: "UTC"}
	checkLayoutCases(t, []layoutCase{
		{name: "no delimiter", content: start + "2024-01-31 10:10", options: utc, expected: "rejected 3: the time may be cut"},
		{name: "a separator", content: start + "2024-01-31 10:10,", options: utc, expected: "power=2.5 2024-01-31T10:10:00Z"},
		{name: "a closing quote", content: start + `"2024-01-31 10:10"`, options: utc, expected: "power=2.5 2024-01-31T10:10:00Z"},
	})
}

func TestTimeWithoutItsOffsetAsksForNoZone(t *testing.T) {
	checkLayoutCases(t, []layoutCase{{content: "power,time\n1.5,2024-01-31T10:00:00Z\n2.5,2024-01-31T10:10:00", expected: "10:00:00Z\nrejected 3: the time may be cut"}})
}

func TestAnnotatedTablesWithOtherLayoutsAreNoEvidenceOfACut(t *testing.T) {
	const content = "#datatype measurement,double,dateTime:2006-01-02 15:04:05\nm,power,time\nm,1.5,2024-07-14 10:00:00\n\n" +
		"#datatype measurement,double,dateTime:2006-01-02\nm,power,time\nm,2.5,2024-07-15"
	checkLayoutCases(t, []layoutCase{{content: content, options: Options{TimeZone: "UTC"}, expected: "power=2.5 2024-07-15T00:00:00Z"}})
}

// A file that ends within a value, a name or a fraction has the bytes of a complete one.
func TestGrowingOmitsAnUnterminatedRow(t *testing.T) {
	for _, content := range []string{
		"time,power\n1704067200,1523\n1704067800,15",
		"time,power,turbine\r\n1704067200,1.5,t1\r\n1704067800,2.5,t1",
		"turbine,power,time\nt1,1.5,1704067200.5\nt1,2.5,1704067800.1",
		"# comment\nm power=1.5 1704067200000000000\nm power=2.5 1704067800000000000",
	} {
		for _, test := range []struct {
			suffix, expectedNotice string
			isGrowing              bool
			expectedRowCount       int
		}{{"", "line 3 has no line break; if", false, 2}, {"", "line 3 has no line break, and is omitted", true, 1}, {"\n", "", true, 2}} {
			var log strings.Builder
			counts, err := readFiles(t, Options{Growing: test.isGrowing}, &log, writeFile(t, compressGzip(content+test.suffix)))
			if err != nil || counts.rowCount != test.expectedRowCount || counts.rejectedCount > 0 {
				t.Errorf("%q with %+v: counts %+v, error %v", content, test, counts, err)
			}
			if !strings.Contains(log.String(), test.expectedNotice) || strings.Contains(log.String(), "line break") != (test.suffix == "") {
				t.Errorf("%q with %+v: the log is\n%s", content, test, &log)
			}
		}
	}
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
			"+05:30": "04:40:00Z", "+05\n": "05:10:00Z", "+06:00": "04:10:00Z", "-03:00": "13:10:00Z", "+06": rejection, "Z": "10:10:00Z",
		} {
			cases = append(cases, layoutCase{name: name + " " + offset, content: start + offset, options: Options{TimeZone: "UTC"}, expected: expected})
		}
	}
	checkLayoutCases(t, append(cases,
		layoutCase{name: "an equal offset", content: "power,time\n1.5,2024-01-31 10:00:00+01:00\n2.5,2024-01-31 10:10:00.000+01", expected: rejection},
		layoutCase{
			name: "a repeated offset", expected: rejection,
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

func TestLastTimeMayLackAFractionUnlessFractionsHaveAFixedWidth(t *testing.T) {
	const whole, rejection = "power=9.5 2024-01-31T10:00:02Z", "the time may be cut"
	for times, expected := range map[string]string{
		"10:00:01.5 10:00:02": whole, "10:00:01 10:00:01.500000 10:00:02": whole, "10:00:01.125 10:00:02.5": "power=9.5",
		"10:00:01.500 10:00:02": rejection, "10:00:01.500 10:00:02.5": rejection, "10:00:01.5 10:00:0": "rejected 3", "10:00:01.5 10:00": rejection,
		"1706695201.5 1706695202": whole, "1706695201.5 170669520": rejection, "1706695201.500 1706695202": rejection,
	} {
		content, prefix := "power,time", map[bool]string{true: "2024-01-31 "}[strings.Contains(times, ":")]
		texts := strings.Fields(times)
		for index, text := range texts {
			content += map[bool]string{false: "\n1.5,", true: "\n9.5,"}[index == len(texts)-1] + prefix + text
		}
		checkLayoutCases(t, []layoutCase{{name: times, content: content, options: Options{TimeZone: "UTC"}, expected: expected}})
	}
}
