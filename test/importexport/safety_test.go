//go:build linux

package importexport

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestRepeatedImportKeepsCorrections(t *testing.T) {
	f := startFixture(t)
	f.writeFile("march.csv", "time,turbine,power\n1700000000,t1,1.5\n1700000600,t1,2.5\n")
	f.writeFile("corrected.csv", "time,turbine,power\n1700000000,t1,9.5\n")
	for _, files := range [][]string{{"march.csv"}, {"march.csv"}, {"corrected.csv"}, {"march.csv", "corrected.csv"}} {
		f.runCommand(append([]string{"import", "--measurement", "scada"}, files...)...)
	}
	f.runCommand("import", "--measurement", "scada", "march.csv")
	requirePowerValues(f, "[9.5 2.5]")
	f.writeFile("extended.csv", "time,turbine,power\n1700000000,t1,1.5\n1700000600,t1,2.5\n1700001200,t1,3.5\n")
	f.runCommand("import", "--measurement", "scada", "extended.csv")
	requirePowerValues(f, "[9.5 2.5 3.5]")
	f.writeFile("extended.csv", "time,turbine,power\n1700000000,t1,9.5\n1700000600,t1,7.5\n")
	f.runCommand("import", "--measurement", "scada", "extended.csv")
	if actual := f.readReadings("power")[0].Value; actual != 9.5 {
		t.Errorf("the corrected reading is %v, expected 9.5", actual)
	}
	f.runCommand("import", "--measurement", "scada", "--restart", "march.csv")
	if actual := f.readReadings("power")[0].Value; actual != 1.5 {
		t.Errorf("after --restart the reading is %v, expected 1.5", actual)
	}
}

func TestBackfillContinuesSeriesWithoutMeasurement(t *testing.T) {
	f := startFixture(t)
	f.writeFile("export.csv", "__name__,turbine,timestamp,value,type\npower,t1,1700000000000000000,1.5,float\n")
	f.runCommand("import", "export.csv")
	f.writeFile("backfill.csv", "time,turbine,power\n1600000000,t1,2.5\n")
	f.requireFailure(`give --measurement ""`, "import", "backfill.csv")
	f.runCommand("import", "--measurement", "", "backfill.csv")
	f.requireCount(`power{_measurement=""}`, 2)
}

func TestImportOutlastsFailuresAndListsRejectedRows(t *testing.T) {
	f := startFixture(t, "--series-limit", "1")
	f.writeFile("m.csv", "time,turbine,power,wind\n1700000000,t1,1.5,\n1700000600,t1,,2.5\n")
	f.requireFailure("same command resumes", "import", "--url", startFailingProxy(f, "0"), "--timeout", "3s", "--rejected", "rejected.txt", "m.csv")
	f.requireFailure("Wrote 1 readings in 1 series", "import", "--rejected", "rejected.txt", "m.csv")
	if listed, err := os.ReadFile(filepath.Join(f.directory, "rejected.txt")); !strings.HasPrefix(string(listed), "m.csv:3: ") {
		t.Errorf("the rejected rows are %q, %v; expected line 3", listed, err)
	}

	const failureCount = 9 // More than one read of the client attempts.
	var readCount atomic.Int32
	proxyURL := startProxy(f, func(request *http.Request) int {
		if request.URL.Path == "/api/v1/latest" && readCount.Add(1) <= failureCount {
			return http.StatusServiceUnavailable
		}
		return 0
	})
	f.writeFile("m.csv", "time,turbine,power\n1700001200,t1,3.5\n")
	f.runCommand("import", "--url", proxyURL, "m.csv")
	f.requireCount("power", 2)
}

func TestExportRefusesExpiredRange(t *testing.T) {
	f := startFixture(t)
	now := time.Now()
	f.writeFile("m.lp", fmt.Sprintf("m v=1 %d\nm v=2 %d\n", now.AddDate(0, 0, -8).UnixNano(), now.UnixNano()))
	f.runCommand("import", "m.lp")
	f.runCommand("export", "v", "--start", "now-9d")
	f.runCommand("retention", "set", "--readings", "5d", "--confirm")
	f.cluster.WaitUntil("the export fails", func() error {
		if output, _ := f.newCommand("export", "v", "--start", "now-9d").CombinedOutput(); !strings.Contains(string(output), "retention has removed") {
			return fmt.Errorf("the output is %q", output)
		}
		return nil
	})
	f.runCommand("export", "v", "--start", "now-2d")
	f.runCommand("export", "v")
}

func requirePowerValues(f *fixture, expected string) {
	f.Helper()
	var values []any
	for _, reading := range f.readReadings("power") {
		values = append(values, reading.Value)
	}
	if actual := fmt.Sprint(values); actual != expected {
		f.Fatalf("the values are %s, expected %s", actual, expected)
	}
}

func TestGrownFileIsImportedAroundACorrection(t *testing.T) {
	f := startFixture(t)
	const imported = "time,turbine,power\n1700000000,t1,1.5\n"
	f.writeFile("m.csv", imported)
	f.writeFile("corrected.lp", "m,turbine=t1 power=9.5 1700000000000000000\n")
	f.runCommand("import", "m.csv", "corrected.lp")
	if output, err := f.newCommand("import", "m.csv").CombinedOutput(); err != nil || !strings.Contains(string(output), "Skipped 1 readings") {
		t.Errorf("the repetition printed %q with the error %v, expected that it reports the correction", output, err)
	}
	f.writeFile("m.csv", imported+"1700000600,t1,2.5\n")
	f.requireFailure("same command resumes", "import", "--url", startFailingProxy(f, "0"), "--timeout", "3s", "m.csv")
	f.runCommand("import", "m.csv")
	requirePowerValues(f, "[9.5 2.5]")
}

func TestOlderValueIsNotTakenForACorrection(t *testing.T) {
	f := startFixture(t)
	const header = "time,turbine,power\n"
	f.writeFile("m.csv", header+"1700000000,t1,1.5")
	f.runCommand("import", "m.csv")
	f.requireFailure("would undo a later write", "import", "--strings", "power", "m.csv")
	f.writeFile("m.csv", header+"1700000000,t1,1.55\n") // The logger has continued its last line.
	f.requireFailure("would undo a later write", "import", "m.csv")

	f.writeFile("m.csv", header+"1700000000,t1,9.5\n")
	f.requireFailure("same command resumes", "import", "--url", startFailingProxy(f, "0"), "--timeout", "3s", "m.csv")
	f.writeFile("m.csv", header+"1700000000,t1,9.5\n1700000600,t1,2.5\n")
	f.requireFailure("would undo a later write", "import", "m.csv")
}

func TestInterruptedRestartAdvisesToResumeWithoutIt(t *testing.T) {
	f := startFixture(t)
	f.writeFile("m.csv", "time,turbine,power\n1700000000,t1,1.5\n")
	f.requireFailure("without --restart resumes", "import", "--restart", "--url", startFailingProxy(f, "0"), "--timeout", "3s", "m.csv")
	f.requireOutput("Resuming", "import", "m.csv")
}

func TestValuesOfAnImportWithAnotherZoneAreNoCorrections(t *testing.T) {
	f := startFixture(t)
	f.writeFile("m.csv", "time,turbine,power\n2024-01-31 10:00,t1,1.5\n2024-01-31 11:00,t1,2.5\n")
	f.runCommand("import", "--measurement", "scada", "--time-zone", "UTC", "m.csv")
	f.runCommand("import", "--measurement", "scada", "--time-zone", "+01:00", "--restart", "m.csv")
	f.requireFailure("give --restart", "import", "--measurement", "scada", "--time-zone", "UTC", "m.csv")
}

func TestValueBeforeARefusedRowIsNoCorrection(t *testing.T) {
	f := startFixture(t, "--series-limit", "1")
	importCorrection(f, "1700000000,t1,1.5\n")
	f.writeFile("revised.csv", "time,turbine,power,wind\n1700000000,t1,2.5,7.5\n")
	arguments := []string{"import", "--measurement", "scada", "revised.csv"}
	f.requireFailure("1 rows were rejected", arguments...)
	f.requireFailure("would undo a later write, unless that is the older one", arguments...)
}

func TestRepetitionWithAnExpiredRowKeepsACorrection(t *testing.T) {
	f := startFixture(t)
	now := time.Now().Unix()
	f.runCommand("retention", "set", "--readings", "5d", "--confirm")
	arguments := prepareTwoFiles(f, fmt.Sprintf("1700000000,t1,0.5\n%d,t1,1.5\n", now), fmt.Sprintf("%d,t1,2.5\n", now+1))
	f.writeFile("expired.lp", "scada,turbine=t1 wind=1 1700000000000000000\n")
	f.cluster.WaitUntil("the cluster refuses an expired row", func() error {
		if output, _ := f.newCommand("import", "expired.lp").CombinedOutput(); !strings.Contains(string(output), "retention period") {
			return fmt.Errorf("the output is %q", output)
		}
		return nil
	})
	f.requireFailure("retention period", arguments...)
	importCorrection(f, fmt.Sprintf("%d,t1,9.5\n", now))
	f.requireFailure("Skipped 1 readings", arguments...)
	requirePowerValues(f, "[9.5 2.5]")
}

// The row of t12 is truncated to t1.
func TestValueOfATruncatedRowIsNoCorrection(t *testing.T) {
	f := startFixture(t)
	const truncated = "time,power,turbine\n1700000000,1.5,t1\n1700000000,2.5,t1"
	f.writeFile("m.csv", truncated)
	f.runCommand("import", "m.csv")
	f.writeFile("m.csv", truncated+"2\n")
	f.requireFailure("give --restart", "import", "m.csv")
	f.runCommand("import", "--restart", "m.csv")
	if actual := f.readReadings(`power{turbine="t1"}`)[0].Value; actual != 1.5 {
		t.Errorf("the power of t1 is %v, expected 1.5", actual)
	}
}

func TestNamesWithAReplacementCharacterImportRepeatedly(t *testing.T) {
	f := startFixture(t)
	f.writeFile("m\ufffd.csv", "time,turbine,power,temperature (\ufffdC)\n1700000000,t\ufffd,1.5,2.5\n")
	f.runCommand("import", "m\ufffd.csv")
	f.writeFile("corrected.lp", "m\ufffd,turbine=t\ufffd power=9.5 1700000000000000000\n")
	f.runCommand("import", "corrected.lp")
	f.runCommand("import", "m\ufffd.csv")
	requirePowerValues(f, "[9.5]")
}

func TestValueThatARepetitionRestoredIsNoCorrection(t *testing.T) {
	f := startFixture(t)
	f.runCommand(prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000000,t1,2.5\n")...)
	f.runCommand("delete", "power", "--confirm")
	f.runCommand("import", "--measurement", "scada", "a.csv")
	requirePowerValues(f, "[1.5]")
	f.requireFailure("give --restart", "import", "--measurement", "scada", "b.csv")
	f.runCommand("import", "--measurement", "scada", "--restart", "b.csv")
	f.requireOutput("Skipped 1 readings", "import", "--measurement", "scada", "a.csv")
	requirePowerValues(f, "[2.5]")
}

func TestRestoredValueIsACorrectionOnceItsOrderIsKnown(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000000,t1,2.75\n")
	importFile := []string{"import", "--measurement", "scada"}
	f.runCommand(arguments...)
	f.runCommand("delete", "power", "--confirm")
	f.runCommand(append(importFile, "b.csv")...)
	f.requireFailure("give --restart", append(importFile, "a.csv")...)
	f.runCommand(append(importFile, "--restart", "b.csv")...)
	f.requireOutput("Skipped 1 readings", append(importFile, "a.csv")...)

	f.runCommand("delete", "power", "--confirm")
	f.runCommand(arguments...)
	f.requireOutput("Skipped 1 readings", append(importFile, "a.csv")...)
	requirePowerValues(f, "[2.75]")

	// With another flag, the restoring rows are not completed.
	f.runCommand("delete", "power", "--confirm")
	f.runCommand(append(importFile, "--missing=-9999", "a.csv")...)
	f.requireFailure("has restored", append(importFile, "b.csv")...)
}
