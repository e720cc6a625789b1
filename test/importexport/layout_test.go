//go:build linux

package importexport

import "testing"

// The first state of the file is also a complete file without a final line break, so only --growing can omit its last row.
func TestGrowingFileLeavesNoTruncatedReading(t *testing.T) {
	f := startFixture(t)
	const truncated = "time,power,turbine\n1700000000,1.5,t1\n1700000600,2.5,t1"
	for _, content := range []string{truncated, truncated + "2\n"} {
		f.writeFile("m.csv", content)
		f.runCommand("import", "--growing", "m.csv")
	}
	f.requireCount(`power{turbine="t12"}`, 1)
	f.requireCount(`power{turbine="t1"}`, 1)
}

func TestTruncatedValueIsAnnouncedAndConflictsWithTheWholeOne(t *testing.T) {
	f := startFixture(t)
	const truncated = "time,turbine,power\n1700000000,t1,15"
	f.writeFile("m.csv", truncated)
	f.requireOutput("line 2 has no line break", "import", "m.csv")
	f.writeFile("m.csv", truncated+"23.4\n")
	f.requireFailure(`m.csv:2: "power" at 2023-11-14T22:13:20Z is stored as 15`, "import", "m.csv")
}

func TestPrintedSchemaImportsALaterFile(t *testing.T) {
	f := startFixture(t)
	f.writeFile("january.csv", "time,unit,power\n13/01/2024 10:00,1,1.5\n")
	f.writeFile("february.csv", "time,unit,power\n01/02/2024 10:00,2,2.5\n")
	f.writeFile("schema.json", f.runCommand("import", "--print-schema", "--time-zone", "+01:00", "--tags", "unit", "--measurement", "scada", "january.csv"))
	f.requireCount("power", 0)
	f.runCommand("import", "--schema", "schema.json", "february.csv")
	const expectedTimestamp = 1706778000e9 // 2024-02-01T09:00:00Z
	if readings := f.readReadings(`power{_measurement="scada",unit="2"}`); len(readings) != 1 || readings[0].Timestamp != expectedTimestamp {
		t.Errorf("the readings are %v, expected one at %d", readings, int64(expectedTimestamp))
	}
}
