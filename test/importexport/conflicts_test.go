//go:build linux

package importexport

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/harness"
)

const (
	keepFlag       = "--on-conflict=keep"
	overwriteFlag  = "--on-conflict=overwrite"
	conflictAdvice = "give --on-conflict keep"
)

// prepareTwoFiles returns the arguments that import them. Each file is one batch.
func prepareTwoFiles(f *fixture, firstRows, secondRows string) []string {
	f.writeFile("a.csv", "time,turbine,power\n"+firstRows)
	f.writeFile("b.csv", "time,turbine,power\n"+secondRows)
	return []string{"import", "--measurement", "scada", "a.csv", "b.csv"}
}

func importCorrection(f *fixture, rows string) {
	f.Helper()
	f.writeFile("correction.csv", "time,turbine,power\n"+rows)
	f.runCommand("import", "--measurement", "scada", overwriteFlag, "correction.csv")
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

// startReadCounter returns the URL of a proxy that counts the queries for readings.
func startReadCounter(f *fixture, count *atomic.Int32) (proxyURL string) {
	return startProxy(f, func(request *http.Request) int {
		if request.URL.Path == "/api/v1/readings" {
			count.Add(1)
		}
		return 0
	})
}

func TestEditedFileChangesNoStoredValueUnlessToldTo(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n1700000600,t1,2.5\n", "1700001200,t1,3.5\n")
	f.runCommand(arguments...)
	f.requireOutput("Wrote 0 readings in 1 series from 3 rows; 0 cells had no value.\nSkipped 3 readings", arguments...)
	importCorrection(f, "1700000000,t1,9.5\n")
	prepareTwoFiles(f, "1700000000,t1,1.5\n1700000600,t1,2.75\n", "1700001200,t1,3.5\n1700001800,t1,4.5\n")
	for _, flag := range []string{"--restart", "--state-directory=" + t.TempDir()} {
		f.requireFailure("other values for 2 readings, so this run wrote nothing:\n", append(arguments, flag)...)
	}
	f.requireFailure(`a.csv:2: "power" at 2023-11-14T22:13:20Z is stored as 9.5`, arguments...)
	requirePowerValues(f, "[9.5 2.5 3.5]")
	f.requireOutput("Kept the stored values of 2 readings", append(arguments, keepFlag)...)
	requirePowerValues(f, "[9.5 2.5 3.5 4.5]")
	f.runCommand(append(arguments, overwriteFlag)...)
	requirePowerValues(f, "[1.5 2.75 3.5 4.5]")
}

func TestImportAfterARestoreUndoesNoCorrection(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n")
	f.runCommand(arguments...)
	importCorrection(f, "1700000000,t1,9.5\n")
	backupDirectory := t.TempDir()
	f.runCommand("backup", backupDirectory)
	f.cluster = harness.Start(t, harness.Options{Nodes: 1, Backup: backupDirectory})
	f.requireFailure(conflictAdvice, arguments...)
	requirePowerValues(f, "[9.5 2.5]")
}

func TestOnlyTheFinalValueOfADuplicateIsCompared(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n1700000000,t1,2.5\n", "1700000000,t1,3.5\n")
	f.runCommand(arguments...)
	f.requireOutput("Wrote 0 readings", arguments...)
	importCorrection(f, "1700000000,t1,1.5\n")
	f.requireFailure("other values for 1 readings, so this run wrote nothing:\n", arguments...)
	f.runCommand(append(arguments, keepFlag)...)
	requirePowerValues(f, "[1.5]")
}

func TestNumbersOfDifferentTypesAreComparedByValue(t *testing.T) {
	f := startFixture(t)
	f.writeFile("live.lp", "m,turbine=t1 power=4i,wind=-3i,energy=9007199254740993i,starts=7u 1700000000000000000\n")
	f.runCommand("import", "live.lp")
	arguments := []string{"import", "--tags", "turbine", "m.csv"}
	f.writeFile("m.csv", "time,turbine,power,wind,energy,starts\n1700000000,t1,4,-3.0,9007199254740993,7\n")
	f.requireOutput("Skipped 4 readings", arguments...)
	f.requireFailure("other values for 1 readings", append(arguments, "--strings", "power")...)
	f.writeFile("m.csv", "time,turbine,energy\n1700000000,t1,9007199254740992\n")
	f.requireFailure("other values for 1 readings", arguments...)
}

// The series need several selectors, and their readings several windows. Some sources lack a tag.
func TestEveryReadingOfALargeFileIsCompared(t *testing.T) {
	const sourceCount, timeCount, fieldCount = 1500, 40, 20
	f := startFixture(t)
	writeTable := func(lastValue string, rowCount int) {
		var content strings.Builder
		content.WriteString("time,farm,turbine,power")
		for field := 1; field < fieldCount; field++ {
			fmt.Fprint(&content, ",v", field)
		}
		for index := range rowCount {
			source, value := index%sourceCount, "1"
			if source == sourceCount-1 {
				value = lastValue
			}
			fmt.Fprintf(&content, "\n%d,%s,turbine.(%d),%s%s", 1700000000+index/sourceCount, []string{"", "f|1"}[source%2], source, value, strings.Repeat(",2", fieldCount-1))
		}
		f.writeFile("m.csv", content.String()+"\n")
	}
	arguments := []string{"import", "--measurement", "m", "--tags", "farm,turbine", "m.csv"}
	writeTable("1", sourceCount*timeCount)
	var readCount atomic.Int32
	f.runCommand(append(arguments, "--url", startReadCounter(f, &readCount))...)
	if actual := readCount.Load(); actual != 0 {
		t.Errorf("the first import sent %d queries for readings, expected 0", actual)
	}
	writeTable("5", sourceCount*(timeCount+1))
	f.requireFailure("other values for 40 readings", arguments...)
	f.requireOutput("Wrote 30,000 readings in 30,000 series from 61,500 rows; 0 cells had no value.\nSkipped 1,199,960 readings", append(arguments, keepFlag)...)
	readings := f.readReadings(`power{turbine="turbine.(1499)"}`)
	if len(readings) != timeCount+1 || readings[timeCount-1].Value != 1.0 || readings[timeCount].Value != 5.0 {
		t.Errorf("the readings are %v, expected %d with the value 1 and then one with 5", readings, timeCount)
	}
}

func TestSparseRowsAreComparedInNarrowQueries(t *testing.T) {
	const storedCount, start = 100_000, 1700000000
	f := startFixture(t)
	var dense strings.Builder
	for index := range storedCount {
		fmt.Fprintf(&dense, "%d,t1,1.5\n", start+2*index)
	}
	importCorrection(f, dense.String())
	last := start + 2*(storedCount-1)
	arguments := prepareTwoFiles(f, fmt.Sprintf("%d,t1,2.5\n%d,t1,2.5\n", start, start+storedCount+1), fmt.Sprintf("%d,t1,2.5\n", last))
	var readCount atomic.Int32
	f.requireFailure("other values for 2 readings", append(arguments, "--url", startReadCounter(f, &readCount))...)
	if actual := readCount.Load(); actual != 3 {
		t.Errorf("the import sent %d queries for readings, expected an abandoned one and one for each row after the first", actual)
	}
	f.requireOutput("Wrote 1 readings", append(arguments, keepFlag)...)
}

func TestOnlyOverwritingNeedsNoReadAccess(t *testing.T) {
	f := startFixture(t)
	proxyURL := startProxy(f, func(request *http.Request) int {
		if request.URL.Path == "/api/v1/latest" || request.URL.Path == "/api/v1/readings" {
			return http.StatusForbidden
		}
		return 0
	})
	arguments := append(prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n"), "--url", proxyURL)
	f.requireFailure("needs the role read", arguments...)
	f.requireFailure("needs the role read", append(arguments, keepFlag)...)
	f.requireCount("power", 0)
	f.runCommand(append(arguments, overwriteFlag)...)
	requirePowerValues(f, "[1.5 2.5]")
}

func TestExpiredRowDoesNotPreventTheComparison(t *testing.T) {
	f := startFixture(t)
	now := time.Now().Unix()
	f.runCommand("retention", "set", "--readings", "5d", "--confirm")
	arguments := prepareTwoFiles(f, fmt.Sprintf("1700000000,t1,0.5\n%d,t1,1.5\n", now), fmt.Sprintf("%d,t1,2.5\n", now+1))
	f.writeFile("expired.lp", "scada,turbine=t1 wind=1 1700000000000000000\n")
	f.cluster.WaitUntil("the cluster refuses an expired row", func() error {
		if output, _ := f.newCommand("import", overwriteFlag, "expired.lp").CombinedOutput(); !strings.Contains(string(output), "retention period") {
			return fmt.Errorf("the output is %q", output)
		}
		return nil
	})
	f.requireFailure("retention period", arguments...)
	importCorrection(f, fmt.Sprintf("%d,t1,9.5\n", now))
	f.requireFailure(conflictAdvice, arguments...)
	f.requireFailure("Kept the stored values of 1 readings", append(arguments, keepFlag)...)
	requirePowerValues(f, "[9.5 2.5]")
}

func TestNamesWithAReplacementCharacterAreCompared(t *testing.T) {
	f := startFixture(t)
	f.writeFile("m\ufffd.csv", "time,turbine,power,temperature (\ufffdC)\n1700000000,t\ufffd,1.5,2.5\n")
	f.runCommand("import", "m\ufffd.csv")
	f.requireOutput("Skipped 2 readings", "import", "m\ufffd.csv")
}

// The later log position wins, so a second deletion removes what was written since the first, and an import restores deleted readings.
func TestDeletionsAndImportsApplyInTheirOrder(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n")
	f.runCommand(arguments...)
	deletion := []string{"delete", "power", "--end", "2023-11-14T22:15:00Z", "--confirm"}
	f.runCommand(deletion...)
	importCorrection(f, "1700000000,t1,9.5\n")
	requirePowerValues(f, "[9.5 2.5]")
	f.runCommand(deletion...)
	requirePowerValues(f, "[2.5]")
	f.runCommand(arguments...)
	requirePowerValues(f, "[1.5 2.5]")
}

// Each stored reading is the last of its series, and one that aggregates skip or that a default range omits.
func TestUnusualStoredReadingsAreConflicts(t *testing.T) {
	f := startFixture(t)
	const header = "__name__,turbine,timestamp,value,type\n"
	keys := []string{"stale,t1,1700000000000000000,", "text,t1,1700000000000000000,", "first,t1,-9223372036854775808,", "last,t1,9223372036854775807,"}
	stored := header
	for index, value := range []string{"NaN(0x7ff0000000000002),float", ",string", "1,float", "1,float"} {
		stored += keys[index] + value + "\n"
	}
	f.writeFile("stored.csv", stored)
	f.runCommand("import", "--precision", "ns", "stored.csv")
	for _, key := range keys {
		f.writeFile("other.csv", header+key+"2,float\n")
		f.requireFailure("other values for 1 readings", "import", "--precision", "ns", "other.csv")
	}
}
