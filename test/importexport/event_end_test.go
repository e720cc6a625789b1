//go:build linux

package importexport

import "testing"

// --strings stores the text of the cell, as releases up to 0.6.0 did.
func TestStoredEndInAnotherSpellingIsNoConflict(t *testing.T) {
	f := startFixture(t)
	const header, first = "start,end,turbine\n", "2024-07-01 10:00,2024-07-01 11:00,t1\n"
	arguments := []string{"import", "--measurement", "events", "--time-zone", "Europe/Paris", "a.csv"}
	f.writeFile("a.csv", header+first)
	f.runCommand(append(arguments, "--strings", "end")...)
	f.writeFile("a.csv", header+"2024-07-01 10:00,2024-07-01 11:01,t1\n")
	f.requireFailure("other values for 1 readings", arguments...)
	f.writeFile("a.csv", header+first+"2024-07-02 10:00,2024-07-02 11:00,t1\n")
	f.runCommand(arguments...)
	if readings := f.readReadings("end"); len(readings) != 2 || readings[0].Value != "2024-07-01 11:00" || readings[1].Value != "2024-07-02T11:00:00+02:00" {
		t.Errorf("the ends are %v, expected the stored text and the added time", readings)
	}
}
