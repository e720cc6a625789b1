package importer

import "testing"

func TestStatedZonesAndSourcesAreNotOverridden(t *testing.T) {
	const row, laterRow = "\n2024-01-31 10:00,1.5\n", "\n2024-01-31 11:00,2.5\n"
	paris := Options{TimeZone: "Europe/Paris"}
	cases := []layoutCase{
		{name: "a later unit row", content: "time,power\nUTC,kW" + row + "time,power\nUTC+1,kW" + laterRow, expected: "error: line 5"},
		{name: "only a later source", content: "time,power" + row + "# Turbine: K2" + laterRow, expected: "error: line 3"},
		{name: "a unit row", content: "# Time zone: UTC\ntime,power\n(CET),kW" + row, expected: "give --time-zone"},
		{name: "a rare abbreviation", content: "# Time zone: UTC\nTime NPT,power" + row, expected: "give --time-zone"},
		{name: "an acronym", content: "# Time zone: UTC\nMQTT_time,power" + row, expected: "2024-01-31T10:00:00Z"},
		{name: "a name in upper case", content: "# Time zone: UTC\nLAST TIME,power" + row, expected: "2024-01-31T10:00:00Z"},
		{name: "a confirmed abbreviation", content: "# Time zone: UTC\nTime CET,power" + row, options: paris, expected: "2024-01-31T09:00:00Z"},
		{name: "a confirmed offset", content: "time_utc_plus_1,power" + row, options: Options{TimeZone: "+01:00"}, expected: "2024-01-31T09:00:00Z"},
		{name: "rounded times", content: "time,power\n1.70407e+09,1.5\n1.70408e+09,2.5\n", expected: "rounded"},
		{name: "shortest exact times", content: "time,power\n1.70407e+09,1.5\n1.7040706e+09,2.5\n", expected: "power=1.5"},
		{name: "a row ID", content: "composite_id,time,turbine,power\na1,1704067200,t1,1.5\na2,1704067800,t1,2.5\n", expected: "give --tags"},
		{name: "a compound source", content: "WINDPARKID,time,power\na1,1704067200,1.5\n", expected: "{WINDPARKID=a1}"},
	}
	for _, name := range []string{"TimestampUTC", "DateTimeUtc", "timestamp_utc_10min", "Time (UTC) start", "Time (Europe/London)", "Zulu time", "Time Z", "time_hkt"} {
		cases = append(cases, layoutCase{name: name, content: "# Time zone: Europe/Paris\n" + name + ",power" + row, expected: "give --time-zone"},
			layoutCase{name: name, content: name + ",power" + row, options: paris, expected: "seems to state"})
	}
	for _, name := range []string{"Time CET", "time_cet", "Time (CET/CEST)", "Zeit (MEZ)"} {
		cases = append(cases, layoutCase{name: name, content: "# Time zone: UTC\n" + name + ",power" + row, expected: "give --time-zone"},
			layoutCase{name: name, content: name + ",power" + row, options: Options{TimeZone: "UTC"}, expected: "other than UTC"})
	}
	for _, subject := range []string{"# Turbine No.: ", "# Serial No.: ", "# Turbine #: ", "# Logger S/N: ", "# Turbine Kelmarsh ", "# Messstation Nr: ", "# Basestation ID: "} {
		cases = append(cases, layoutCase{name: subject, content: subject + "1\ntime,power" + row + subject + "2\ntime,power" + laterRow, expected: "error: line 4"})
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
