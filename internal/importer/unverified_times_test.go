package importer

import (
	"fmt"
	"strings"
	"testing"
)

func buildZoneCase(header, zone, expected string) layoutCase {
	return layoutCase{name: header + " with zone " + zone, content: header + ",power\n2024-07-14 12:00,1.5\n", options: Options{TimeZone: zone}, expected: expected}
}

func TestColumnNameWithUnknownWordsStatesNoZone(t *testing.T) {
	var cases []layoutCase
	for _, test := range []struct{ header, zone, expected string }{
		{"Zeit (MESZ nicht UTC)", "Europe/Berlin", "T10:00:00Z"},
		{"Zeit (UTC nicht MESZ)", "UTC", "T12:00:00Z"},
		{"Time (CET not in UTC)", "Europe/Paris", "T10:00:00Z"},
		{"Time (IST or GMT)", "Europe/Dublin", "T11:00:00Z"},
		{"Time (UTC) (CEST)", "+02:00", "T10:00:00Z"},
		{"Messzeit (UTC)", "UTC", "T12:00:00Z"},
		{"Messzeit (UTC+1)", "+01:00", "T11:00:00Z"},
		// --time-zone must not override a zone that the name may state.
		{"Messzeit (UTC+1)", "Europe/Berlin", "seems to state the zone UTC+1"},
		{"Zeit MEZ (UTC+1)", "Europe/Berlin", "seems to state the zone UTC+1"},
		{"Ist-Zeit (UTC)", "Europe/Berlin", "seems to state the zone UTC"},
		{"Local logger time (UTC)", "Europe/Berlin", "seems to state the zone UTC"},
		{"Ortszeit statt UTC", "Europe/Berlin", "otherwise correct that text"},
		{"Time (≠ UTC)", "Europe/Berlin", "otherwise correct that text"},
		{"Time (+2 UTC)", "Europe/Berlin", "otherwise correct that text"},
		{"Time (非UTC)", "Asia/Shanghai", "otherwise correct that text"},
	} {
		cases = append(cases, buildZoneCase(test.header, "", "give --time-zone"), buildZoneCase(test.header, test.zone, test.expected))
	}
	for _, header := range []string{"Time (UTC)", "utc_time", "Date/Time [GMT]", "Date & Time (UTC)", "ZEITSTEMPEL_UTC", "TimeStamp start (UTC+00:00)"} {
		cases = append(cases, buildZoneCase(header, "", "T12:00:00Z"))
	}
	checkLayoutCases(t, append(cases,
		layoutCase{name: "a contradicting unit row", content: "Zeit (MESZ),power\nUTC,kW\n2024-07-14 12:00,1.5\n", expected: "give --time-zone"},
		layoutCase{name: "a later unit row", content: "Zeit,power\nUTC,kW\n2024-07-14 12:00,1.5\nMESZ nicht UTC,kW\n2024-07-14 15:00,2.5\n", expected: "may not hold"},
		buildZoneCase("# Time zone: MESZ nicht UTC\nZeit", "", "give --time-zone"),
		buildZoneCase("# Time zone: MESZ nicht UTC\nZeit", "Europe/Berlin", "T10:00:00Z"),
		buildZoneCase("# Time zone: UTC+1\nMesszeit (UTC)", "", "give --time-zone"),
	))
}

func TestGridBesideDatesProvesNoTag(t *testing.T) {
	const template = "Date,%s,power\n%[2]s,%[3]s,1.5\n%[2]s,%[4]s,2.5\n"
	utc := Options{TimeZone: "UTC"}
	for first, second := range map[string]string{"10h00 à 11h00": "11h00 à 12h00", "10 bis 11 Uhr": "11 bis 12 Uhr", "HE10": "HE11", "noon": "midnight"} {
		for _, date := range []string{"2024-07-14", "2024-07-14 00:00:00"} {
			content := fmt.Sprintf(template, "Horaire", date, first, second)
			checkLayoutCases(t, []layoutCase{
				{name: content, content: content, options: utc, expected: `dates without a time of day, which may be in "Horaire"`},
				{name: "--time-column", content: content, options: Options{TimeZone: "UTC", TimeColumns: []string{"Date"}}, expected: "{Horaire=" + second + "} power=2.5"},
				{name: "a source name", content: fmt.Sprintf(template, "turbine", date, first, second), options: utc, expected: "{turbine=" + second + "} power=2.5"},
			})
		}
	}
	checkLayoutCases(t, []layoutCase{{
		name: "--tags for another column", content: "Date,turbine,Horaire,power\n2024-07-14,t1,de 10h00 à 11h00,1.5\n2024-07-14,t1,de 11h00 à 12h00,2.5\n",
		options: Options{TimeZone: "UTC", Tags: []string{"turbine"}}, expected: "dates without a time of day",
	}})
}

func TestEachOffsetThatMayEndAnIntervalNeedsEvidence(t *testing.T) {
	const refusal = "may be an interval"
	for times, expected := range map[string]string{
		"14T10:00-11:00 14T22:00-06:00":                               refusal,
		"14T22:00-06:00 14T22:00-06:00":                               refusal,
		"14T22:00-06:00 15T22:10-06:00 16T22:20-06:00":                refusal,
		"14T22:00-06:00 14T22:10-06:00 14T22:20-06:00 15T06:00-11:00": refusal,
		"14T22:00-06:00 14T22:10-06:00 14T22:20-06:00":                "2024-07-15T04:00:00Z",
		"14T22:00-06:00 15T22:00:30-06:00":                            "2024-07-15T04:00:00Z",
	} {
		table := "power,time\n1.5,2024-07-" + strings.ReplaceAll(times, " ", "\n1.5,2024-07-") + "\n"
		cases := []layoutCase{
			{name: times, content: table, expected: expected},
			{name: "annotated " + times, content: "#datatype double,dateTime\n" + table, options: Options{Measurement: "m"}, expected: expected},
		}
		if expected == refusal {
			cases = append(cases, layoutCase{name: "--time-layout for " + times, content: table, options: Options{TimeLayout: "2006-01-02T15:04Z07:00"}, expected: "2024-07-15T04:00:00Z"})
		}
		checkLayoutCases(t, cases)
	}
}
