package importexport

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
)

// prepareTwoFiles returns the arguments that import them. Each file is one batch.
func prepareTwoFiles(f *fixture, firstRows, secondRows string) []string {
	f.writeFile("a.csv", "time,turbine,power\n"+firstRows)
	f.writeFile("b.csv", "time,turbine,power\n"+secondRows)
	return []string{"import", "--measurement", "scada", "a.csv", "b.csv"}
}

// interruptImport refuses the batches from firstRefusedIndex on. Unlike a 503, that needs no short --timeout, which also limits the reads.
func interruptImport(f *fixture, firstRefusedIndex int, arguments ...string) {
	f.Helper()
	proxyURL := startProxy(f, func(request *http.Request) int {
		if parts := strings.Split(request.Header.Get("Idempotency-Key"), "-"); len(parts) > 2 {
			if index, err := strconv.Atoi(parts[2]); err != nil || index >= firstRefusedIndex {
				return http.StatusForbidden
			}
		}
		return 0
	})
	f.requireFailure("resumes the import", append(arguments, "--url", proxyURL)...)
}

func importCorrection(f *fixture, rows string) {
	f.Helper()
	f.writeFile("correction.csv", "time,turbine,power\n"+rows)
	f.runCommand("import", "--measurement", "scada", "correction.csv")
}

func TestResumedRepetitionKeepsALaterCorrection(t *testing.T) {
	f := startFixture(t)
	// The interrupted repetition leaves the first file's value at 1700000600, which is no correction.
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n1700000600,t1,2.5\n", "1700000600,t1,3.5\n1700001200,t1,4.5\n")
	f.runCommand(arguments...)
	interruptImport(f, 1, arguments...)
	importCorrection(f, "1700001200,t1,9.5\n")
	f.runCommand(arguments...)
	requirePowerValues(f, "[1.5 3.5 9.5]")

	interruptImport(f, 1, append(arguments, "--restart")...)
	f.runCommand(arguments...)
	requirePowerValues(f, "[1.5 3.5 4.5]")
}

func TestObsoleteCheckpointKeepsALaterCorrection(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n")
	interruptImport(f, 1, arguments...)
	f.runCommand("import", "--measurement", "scada", "b.csv")
	importCorrection(f, "1700000600,t1,9.5\n")
	f.runCommand(arguments...)
	requirePowerValues(f, "[1.5 9.5]")
}

// Skipping the first correction changes the batches, so their IDs no longer protect the second.
func TestResumedImportStopsIfItCannotKeepEveryCorrection(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n")
	f.runCommand("import", "--measurement", "scada", "a.csv")
	interruptImport(f, 0, arguments...)
	importCorrection(f, "1700000000,t1,8.5\n1700000600,t1,9.5\n")
	f.requireFailure("give --restart", arguments...)
	requirePowerValues(f, "[8.5 9.5]")
}

// Both duplicates are in one batch, so the interrupted repetition cannot have left the first.
func TestResumedRepetitionKeepsACorrectionToTheValueOfADuplicate(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n1700000600,t1,3.5\n")
	f.runCommand(arguments...)
	interruptImport(f, 1, arguments...)
	importCorrection(f, "1700000600,t1,2.5\n")
	f.runCommand(arguments...)
	requirePowerValues(f, "[1.5 2.5]")
}

// The second file revises more readings of the first than an import may skip as corrections.
func TestResumedRepetitionCountsNoOwnWriteAsACorrection(t *testing.T) {
	const rowCount, fieldCount = 1050, 1000
	f := startFixture(t)
	for name, value := range map[string]string{"a.csv": ",1", "b.csv": ",2"} {
		var content strings.Builder
		content.WriteString("time,turbine,power")
		for field := 1; field < fieldCount; field++ {
			fmt.Fprint(&content, ",v", field)
		}
		for index := range rowCount {
			fmt.Fprint(&content, "\n", 1700000000+index, ",t1", strings.Repeat(value, fieldCount))
		}
		f.writeFile(name, content.String()+"\n")
	}
	arguments := []string{"import", "--measurement", "scada", "--tags", "turbine", "a.csv", "b.csv"}
	f.runCommand(arguments...)
	interruptImport(f, 0, arguments...)
	f.runCommand("import", "--measurement", "scada", "--tags", "turbine", "--restart", "a.csv") // As if the repetition had written it.
	f.runCommand(arguments...)
	if readings := f.readReadings("power"); len(readings) != rowCount || readings[0].Value != 2.0 || readings[rowCount-1].Value != 2.0 {
		t.Errorf("actual %d readings, the first %v; expected %d of the value 2", len(readings), readings[0].Value, rowCount)
	}
}
