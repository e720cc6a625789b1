package importer

import (
	"fmt"
	"strings"
	"testing"
)

func buildZoneCase(header, zone, expected string) layoutCase {
	return layoutCase{name: header + " with zone " + zone, content: `"` + header + "\",power\n2024-07-14 12:00,1.5\n", options: Options{TimeZone: zone}, expected: expected}
}

func TestQualifiedZoneNeedsConfirmation(t *testing.T) {
	const refusal = "otherwise correct that text"
	var cases []layoutCase
	for _, header := range []string{"Zeit (MESZ nicht UTC)", "Zeit MESZ statt UTC", "Time (CET not in UTC)", "Time (IST or GMT)", "Time (UTC) (CEST)", "Zeit [nicht UTC]"} {
		cases = append(cases, buildZoneCase(header, "", `give --time-zone "`), buildZoneCase(header, "Europe/Berlin", refusal), buildZoneCase(header, "UTC", "T12:00:00Z"))
	}
	for _, header := range []string{"Time (UTC)", "Messzeit (UTC)", "recorded_at_utc", "Date/Time [GMT]", "Logger (start time, UTC+00:00)", "Time (logger) (UTC)"} {
		cases = append(cases, buildZoneCase(header, "", "T12:00:00Z"))
	}
	checkLayoutCases(t, append(cases,
		buildZoneCase("Zeit MEZ (UTC+1)", "Europe/Berlin", `give --time-zone "UTC+1"`),
		buildZoneCase("Zeit MEZ (UTC+1)", "UTC+1", "T11:00:00Z"),
		buildZoneCase("Time (Europe/Paris, UTC+1)", "", refusal),
	))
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
			{name: "a time of day", content: fmt.Sprintf(template, "blade", "2024-07-14T00:00:00Z", first, second), expected: expected},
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
