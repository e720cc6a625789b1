package reader

import (
	"fmt"
	"strings"
	"testing"
)

const (
	firstPart    = "# Turbine K1 (north)\ntime,power,wind\nTS,kW,m/s\n1704067200,1.5,7.5\n"
	secondRow    = "1704067800,2.5,8.5\n"
	bothPartRows = "{} power=1.5,wind=7.5 2024-01-01T00:00:00Z\n{} power=2.5,wind=8.5 2024-01-01T00:10:00Z"
)

func TestTextBetweenDataRowsStopsTheImport(t *testing.T) {
	for _, text := range []string{
		"# Turbine K2 (south)", "# WEA 2 Sued", "# sensor replaced", "# 二号风机", "Anlage 2", "Anlage 2,,", "Turbine:,K2", "Serial,2", "UTC+1,MW,m/s",
		"#Turbine,2,", "Turbine,2,", ",Turbine 2,", "2. Anlage", "02-WTG,,",
	} {
		content := firstPart + text + "\n" + secondRow
		checkLayoutCases(t, []layoutCase{{name: text, content: content, expected: fmt.Sprintf("error: line 5, %q, is text between data rows", strings.Join(strings.FieldsFunc(text, func(character rune) bool { return character == ',' }), " "))}})
		requireRows(t, content, Options{SkipComments: true}, bothPartRows)
	}
}

// Each title has the cells of a row, or a date.
func TestChangedTitleBetweenDataRowsStopsTheImport(t *testing.T) {
	const header = "\ntime,power,wind\n"
	for first, second := range map[string]string{"TOA5,North,7000": "TOA5,South,7001", "Turbine,K1": "Turbine,K2,2024-01-31"} {
		content := first + header + "2024-01-01T00:00:00Z,1.5,7.5\n" + second + header + "2024-01-01T00:10:00Z,2.5,8.5\n"
		checkLayoutCases(t, []layoutCase{{name: second, content: content, expected: "is text between data rows"}})
		requireRows(t, content, Options{SkipComments: true}, bothPartRows)
	}
}

func TestHarmlessLinesNeedNoFlag(t *testing.T) {
	for _, text := range []string{"", ",,", "---,---,---", "# Turbine K1 (north)\ntime,power,wind\nTS,kW,m/s", "# 1704067500,9.5,9.5"} {
		requireRows(t, firstPart+text+"\n"+secondRow, Options{}, bothPartRows)
	}
	requireRows(t, firstPart+secondRow+"# Turbine K2 follows in another file\n", Options{}, bothPartRows)
}

func TestDamagedRowIsRejectedAndIsNoText(t *testing.T) {
	for _, damaged := range []string{
		"1704067", "x704067500,9.5,9.5", ",Bad,Bad", "#VALUE!,9.5,9.5", ",9.5,", "x704067500,,9.5", "31-Jan-24 1",
		"NaT,9.5,9.5", "NaT,9.5,", "#WERT!,,9.5", "#WERT!,9.5,9.5", "########,9.5,9.5",
	} {
		for _, options := range []Options{{}, {SkipComments: true}} {
			checkLayoutCases(t, []layoutCase{{name: damaged, content: firstPart + damaged + "\n" + secondRow, options: options, expected: bothPartRows + "\nrejected 5"}})
		}
	}
}

func TestAnotherHeaderCannotBeSkipped(t *testing.T) {
	checkLayoutCases(t, []layoutCase{{content: firstPart + "time,wind,power\n" + secondRow, options: Options{SkipComments: true}, expected: "line 5 starts a table with other columns"}})
}

func TestRuleLineOfPsqlIsSkipped(t *testing.T) {
	const content = "          time          | turbine | power \n------------------------+---------+-------\n" +
		" 2024-01-01 00:00:00+00 | t1      |   1.5\n 2024-01-01 00:10:00+00 | t1      |   2.5\n"
	requireRows(t, content, Options{},
		"{turbine=t1} power=1.5 2024-01-01T00:00:00Z\n{turbine=t1} power=2.5 2024-01-01T00:10:00Z")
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
		{name: "another program", content: first + buildFile("North", "2", laterRow), options: utc, expected: "--skip-comments"},
	})
}

// Each line may also be a damaged row, so --skip-comments reports it.
func TestTitleWithTheCellsOfARowStopsTheImport(t *testing.T) {
	for _, title := range []string{"T2,Vestas,2000", "T12,Vestas,2000", "R80711,82,2050", "2,Vestas,2000", "T12", "Exported,2024-07-01"} {
		content := firstPart + title + "\n" + secondRow
		checkLayoutCases(t, []layoutCase{
			{name: title, content: content, expected: "is text between data rows"},
			{name: title + " with the flag", content: content, options: Options{SkipComments: true}, expected: bothPartRows + "\nrejected 5"},
		})
	}
}
