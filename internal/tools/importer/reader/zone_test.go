package reader

import (
	"fmt"
	"strings"
	"testing"
)

const localRows = "\n2024-01-31 10:00:00,1.5\n2024-01-31 10:10:00,2.5\n"

// buildZoneCase returns a table whose row is at noon in July.
func buildZoneCase(start, zone, expected string) layoutCase {
	return layoutCase{name: start + " with zone " + zone, content: start + ",power\n2024-07-14 12:00,1.5\n", options: Options{TimeZone: zone}, expected: expected}
}

func TestListedSpellingsStateAZone(t *testing.T) {
	var cases []layoutCase
	for expected, starts := range map[string][]string{
		"T12:00:00Z": {
			"Time (UTC)", "Messzeit (UTC)", "recorded_at_utc", "Date/Time [GMT]", "Time (logger) (UTC)", "TimestampUTC", "Time (UTC) start",
			"# Time zone: UTC\nTimestamp start", "# Time zone: Europe/Paris\nDateTimeUtc",
		},
		"T11:00:00Z": {"Time (UTC+1)", "Time (+01:00)", "time UTC+01:00", "Time (Europe/London)", "Timezone = Etc/GMT-1\ntime"},
	} {
		for _, start := range starts {
			cases = append(cases, buildZoneCase(start, "", expected), buildZoneCase(start, "Europe/Paris", "seems to state"))
		}
	}
	checkLayoutCases(t, append(cases,
		layoutCase{name: "a line below the header", content: "time,power\n" + strings.Repeat("# note\n", 9) + "Time zone: UTC+1" + localRows, expected: "T09:00:00Z"},
		layoutCase{name: "a unit row", content: "# Time zone: UTC\ntime,power\n(CET),kW" + localRows, expected: "give --time-zone"},
	))
}

// Each start is followed by the zone of its times, which are at 10:00 UTC.
func TestOtherWordingSelectsNoZoneAndCanBeOverridden(t *testing.T) {
	for _, start := range []string{
		"Ortszeit statt UTC", "Zeit (MESZ nicht UTC)", "Zeit [nicht UTC]", "Time (CET not UTC)", "Time (UTC) (CEST)", "Time (UTC) + 2h",
		"time_utc_plus_2", "Time (UTC+1/UTC+3)", "Time (GMT Standard Time)", "Time (GMT/BST)", "# Time zone: UTC\nTime KOST",
		"# Time zone: UTC\n# Time zone: UTC+2\ntime", "Time zone: local (not UTC)\ntime",
	} {
		name := start[strings.LastIndex(start, "\n")+1:]
		overridden := buildZoneCase(start, "Europe/Berlin", "T10:00:00Z")
		overridden.options.TimeColumns = []string{name}
		advice := fmt.Sprintf("if all times are in Europe/Berlin nevertheless, add --time-column %q", name)
		checkLayoutCases(t, []layoutCase{buildZoneCase(start, "", errNoZone.Error()), buildZoneCase(start, "Europe/Berlin", advice), overridden})
	}
}

func TestUnknownWordsAfterAZoneBracketSelectNoZone(t *testing.T) {
	for name, zone := range map[string]string{
		"Time (UTC+01:00) Amsterdam": "Europe/Amsterdam", "Time (UTC+1) with daylight saving": "Europe/Paris",
		"Zeit (UTC+1) Sommerzeit": "Europe/Berlin", "Time (UTC+1)(DST)": "Europe/Paris",
	} {
		checkLayoutCases(t, []layoutCase{buildZoneCase(name, "", errNoZone.Error()), buildZoneCase(name, zone, "T10:00:00Z")})
	}
	checkLayoutCases(t, []layoutCase{
		buildZoneCase("Time (GMT) Dublin London", "", errNoZone.Error()),
		buildZoneCase("Messzeit (UTC) [dd.mm.yyyy hh:mm]", "", "T12:00:00Z"),
	})
}

func TestZoneFlagMustAgreeWithEveryToken(t *testing.T) {
	cases := []layoutCase{buildZoneCase("Time (CET not UTC)", "UTC", "other than UTC"), buildZoneCase("Zeit MEZ (UTC+1)", "UTC+1", "T11:00:00Z")}
	for _, name := range []string{"Time (UTC - DST off)", "Time UTC (London Array)", "Time GMT - BST not applied"} {
		cases = append(cases, buildZoneCase(name, "Europe/London", "other than Europe/London"))
	}
	checkLayoutCases(t, cases)
}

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
		{"Time [Z],power", "UTC", "Europe/Paris"},
		{"# Time zone: CET\ntime,power", "Europe/Paris +01:00", "UTC Europe/London"},
		{"Time zone: (UTC+01:00) Amsterdam\ntime,power", "Europe/Amsterdam +01:00", "UTC Europe/London"},
		{"Time zone: Europe/Paris (local time)\ntime,power", "Europe/Paris", "UTC +01:00"},
		{"Time zone: local (not UTC)\ntime,power", "UTC", "Europe/Paris"},
		{"# Time zone: CET\ntimestamp_utc_10min,power", "UTC", "Europe/Paris"},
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
	for _, name := range []string{"Time (Z)", "Time KOST", "Time NPT", "Zulu time", "time_hkt", "MQTT_time", "Time CET"} {
		cases = append(cases, layoutCase{name: name, content: "# Time zone: Asia/Tokyo\n" + name + ",power" + localRows, expected: "give --time-zone"})
	}
	checkLayoutCases(t, cases)
}

func TestParquetTimeOfDayKeepsItsDayAndZone(t *testing.T) {
	type reading struct {
		Date  int32   `parquet:"date,date"`
		Time  int32   `parquet:"time,time(millisecond)"`
		Power float64 `parquet:"power"`
	}
	content := encodeRows(t, reading{Date: 19723, Time: 86_400_000, Power: 1.5})
	checkLayoutCases(t, []layoutCase{
		{name: "the end of the day", content: content, options: Options{TimeZone: "UTC"}, expected: "2024-01-02T00:00:00Z"},
		{name: "another zone", content: content, options: Options{TimeZone: "Europe/Paris"}, expected: "adjusted to UTC"},
	})
}

func TestLineAboutDaylightSavingNeedsTheZoneFlag(t *testing.T) {
	for _, start := range []string{
		"# Time zone: UTC+1\n# DST: on\ntime", "# UseDST=1\n# Time zone: UTC+1\ntime", "Daylight saving time,yes\nTime (UTC+1)",
		"# Time zone: Europe/Paris\n# Sommerzeit: nein\ntime",
	} {
		checkLayoutCases(t, []layoutCase{buildZoneCase(start, "", "mentions daylight saving"), buildZoneCase(start, "Europe/Paris", "T10:00:00Z")})
	}
	checkLayoutCases(t, []layoutCase{
		buildZoneCase("# Time zone: UTC+1\n# DST: off\ntime", "UTC+1", "T11:00:00Z"),
		{name: "after the rows", content: "Time (UTC+1),power\n2024-07-14 12:00,1.5\n# DST: on\n", expected: "mentions daylight saving"},
		{
			name: "a skipped comment", content: "Time (UTC+1),power\n2024-03-30 12:00,1.5\n# DST: on\n2024-03-31 12:00,1.5\n",
			options: Options{SkipComments: true}, expected: "mentions daylight saving",
		},
		buildZoneCase("# DST: on\nTime (UTC)", "", "T12:00:00Z"),
		buildZoneCase("# Time zone: UTC+1\n# Site: Sandstone, daylight sensor\ntime", "", "T11:00:00Z"),
	})
}
