package reader

import (
	"fmt"
	"testing"
	"time"
)

func TestEventEndKeepsTheZoneAndDateOrderOfItsFile(t *testing.T) {
	paris := Options{TimeZone: "Europe/Paris"}
	const header = "Timestamp start,Timestamp end,Status\n"
	const summer = "2024-07-01 10:00,2024-07-01 11:00,Stop\n"
	checkLayoutCases(t, []layoutCase{
		{name: "a flag", content: header + summer, options: paris, expected: `end="2024-07-01T11:00:00+02:00" 2024-07-01T08:00:00Z`},
		{name: "a zone line", content: "# Time zone: UTC\n" + header + summer, expected: `end="2024-07-01T11:00:00Z"`},
		{name: "the order of the starts", content: header + "31.01.2024 10:00,01.02.2024 11:00,Stop\n", options: paris, expected: `end="2024-02-01T11:00:00+01:00"`},
		{name: "a repeated hour", content: header + "2024-10-27T02:40+02:00,2024-10-27 02:10,Stop\n", options: paris, expected: `end="2024-10-27T02:10:00+01:00"`},
		{name: "an offset", content: header + "2024-07-01 10:00,2024-07-01T09:00:00.000Z,Stop\n", options: paris, expected: `end="2024-07-01T09:00:00.000Z"`},
		{name: "no time", content: header + summer + "2024-07-02 10:00,open,Stop\n", options: paris, expected: `end="open"`},
		{name: "its own zone", content: "start,end (UTC),Status\n" + summer, options: paris, expected: `="2024-07-01T11:00:00Z"`},
		{name: "its own zone after other words", content: "Alarm start,Alarm reset end UTC,Status\n" + summer, options: paris, expected: `="2024-07-01T11:00:00Z"`},
		{name: "a negated zone without brackets", content: "Start (UTC),End not UTC,Status\n" + summer, expected: `="2024-07-01 11:00"`},
		{name: "another zone's abbreviation", content: "start,end EST,Status\n" + summer, options: paris, expected: `="2024-07-01 11:00"`},
		{name: "a local end", content: "Start (UTC),End (local),Status\n" + summer, expected: `="2024-07-01 11:00"`},
		{name: "a local end and a flag", content: "Start (UTC),End (local),Status\n" + summer, options: Options{TimeZone: "UTC"}, expected: `="2024-07-01 11:00"`},
		{name: "unknown wording", content: "# Time zone: UTC\nStart,End Ortszeit,Status\n" + summer, expected: `="2024-07-01 11:00"`},
		{name: "a negated zone", content: "Start (UTC),End (not UTC),Status\n" + summer, expected: `="2024-07-01 11:00"`},
		{name: "no wording", content: "Start (UTC),End time,Status\n" + summer, expected: `="2024-07-01T11:00:00Z"`},
		{name: "both local", content: "Start (local),End (local),Status\n" + summer, options: paris, expected: `="2024-07-01T11:00:00+02:00"`},
		{
			name: "its own order", content: header + "01/13/2024 06:00,13.01.2024 07:00,Stop\n02/01/2024 06:00,01.02.2024 07:00,Stop\n",
			options: paris, expected: `end="2024-02-01T07:00:00+01:00"`,
		},
		{name: "another separator", content: header + "01/31/2024 06:00,01.02.2024 07:00,Stop\n", options: paris, expected: `end="01.02.2024 07:00"`},
		{name: "--strings", content: header + summer, options: Options{TimeZone: "UTC", Strings: []string{"Timestamp end"}}, expected: `end="2024-07-01 11:00"`},
	})
}

func TestLocalParquetTimestampFieldNeedsAndUsesTheZone(t *testing.T) {
	type localEvent struct {
		Start int64 `parquet:"start,timestamp(millisecond:local)"`
		End   int64 `parquet:"end,timestamp(millisecond:local)"`
	}
	type mixedEvent struct {
		Start int64 `parquet:"start,timestamp(millisecond)"`
		End   int64 `parquet:"end,timestamp(millisecond:local)"`
	}
	start, end := time.Date(2024, 7, 1, 8, 0, 0, 0, time.UTC).UnixMilli(), time.Date(2024, 7, 1, 11, 0, 0, 0, time.UTC)
	paris, expected := Options{TimeZone: "Europe/Paris"}, fmt.Sprint("end=", end.Add(-2*time.Hour).UnixNano())
	mixed := encodeRows(t, mixedEvent{start, end.UnixMilli()})
	checkLayoutCases(t, []layoutCase{
		{name: "both local", content: encodeRows(t, localEvent{start, end.UnixMilli()}), options: paris, expected: expected},
		{name: "a start in UTC", content: mixed, options: paris, expected: expected},
		{name: "no zone", content: mixed, expected: `error: column "end" has timestamps without a zone`},
	})
}
