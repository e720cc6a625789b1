package importexport

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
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
	// The repetition is interrupted between the two values at 1700000600, and the first must not remain.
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

// Batch 1 is stored, but the checkpoint does not count it, since batch 0 was refused.
func TestResumedImportStopsAtACorrectionOfAStoredBatch(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t2,2.5\n")
	f.runCommand("import", "--measurement", "scada", "a.csv")
	secondBatchStored := make(chan struct{})
	proxyURL := startProxy(f, func(request *http.Request) int {
		if !strings.Contains(request.Header.Get("Idempotency-Key"), "-0-") {
			return 0
		}
		select {
		case <-secondBatchStored:
		case <-f.Context().Done():
		}
		return http.StatusForbidden
	})
	var output strings.Builder
	interrupted := f.newCommand(append(arguments, "--url", proxyURL)...)
	interrupted.Stderr = &output
	if err := interrupted.Start(); err != nil {
		t.Fatal(err)
	}
	f.cluster.WaitUntil("batch 1 is stored", func() error {
		if count := len(f.readReadings(`power{turbine="t2"}`)); count != 1 {
			return fmt.Errorf("%d readings", count)
		}
		return nil
	})
	close(secondBatchStored)
	if err := interrupted.Wait(); err == nil || !strings.Contains(output.String(), "resumes the import") {
		t.Fatalf("the import returned %v, expected a resumable failure:\n%s", err, &output)
	}
	importCorrection(f, "1700000000,t1,8.5\n1700000600,t2,9.5\n")
	f.requireFailure("give --restart", arguments...)
	for turbine, expected := range map[string]float64{"t1": 8.5, "t2": 9.5} {
		if readings := f.readReadings(fmt.Sprintf("power{turbine=%q}", turbine)); len(readings) != 1 || readings[0].Value != expected {
			t.Errorf("the readings of %s are %v, expected one with the value %v", turbine, readings, expected)
		}
	}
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
	const rowCount, fieldCount, firstFileBatchCount = 1050, 1000, 3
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
	requireValueInEveryRow := func(expected float64) {
		t.Helper()
		for _, field := range []string{"power", fmt.Sprint("v", fieldCount-1)} {
			matchCount := 0
			for _, reading := range f.readReadings(field) {
				if reading.Value == expected {
					matchCount++
				}
			}
			if matchCount != rowCount {
				t.Fatalf("%d readings of %s have the value %v, expected %d", matchCount, field, expected, rowCount)
			}
		}
	}
	f.runCommand(arguments...)
	interruptImport(f, firstFileBatchCount, arguments...)
	requireValueInEveryRow(2) // A repetition omits the values of a.csv.
	f.requireOutput("Resuming", arguments...)
	requireValueInEveryRow(2)

	// Only a separate import can store them again. They are then corrections, and exceed the limit.
	interruptImport(f, 0, arguments...)
	f.runCommand("import", "--measurement", "scada", "--tags", "turbine", "--restart", "a.csv")
	f.requireFailure("more than 1048576 of their readings now have other values", arguments...)
	requireValueInEveryRow(1)
}

// correction.csv starts with the bytes of a.csv, so it is a.csv with an appended row, and b.csv has corrected its first row.
func TestExtendedCopyOfAnOverwrittenFileReportsItsSkippedRow(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000000,t1,2.5\n")
	f.runCommand(arguments...)
	interruptImport(f, 1, arguments...)
	f.writeFile("correction.csv", "time,turbine,power\n1700000000,t1,1.5\n1700000600,t1,3.5\n")
	f.requireOutput("Skipped 1 readings", "import", "--measurement", "scada", "correction.csv")
	requirePowerValues(f, "[2.5 3.5]")
	f.requireOutput("Resuming", arguments...)
	requirePowerValues(f, "[2.5 3.5]")

	interruptImport(f, 1, arguments...)
	f.runCommand("import", "--measurement", "scada", "--restart", "correction.csv")
	f.requireOutput("Resuming", arguments...)
	requirePowerValues(f, "[1.5 3.5]")
}

func TestResumedRepetitionKeepsACorrectionToAnOverwrittenValue(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000000,t1,2.5\n")
	f.runCommand(arguments...)
	interruptImport(f, 1, arguments...)
	importCorrection(f, "1700000600,t1,3.5\n1700000000,t1,1.5\n") // In the other order, the file would repeat a.csv.
	f.runCommand(arguments...)
	requirePowerValues(f, "[1.5 3.5]")
}

// The duplicates are the first and the last row of one batch, and only its first piece is stored.
func TestRepetitionResumesWithinADividedBatch(t *testing.T) {
	const rowCount, start = 1000, 1700000000
	f := startFixture(t)
	var content strings.Builder
	content.WriteString("time,turbine,power\n")
	for index := range rowCount {
		fmt.Fprintf(&content, "%d,t1,1.1\n", start+index)
	}
	fmt.Fprintf(&content, "%d,t1,2.5\n", start)
	f.writeFile("a.csv", content.String())
	arguments := []string{"import", "--measurement", "scada", "a.csv"}
	f.runCommand(arguments...)
	var firstPieceID atomic.Value
	proxyURL := startProxy(f, func(request *http.Request) int {
		id := request.Header.Get("Idempotency-Key")
		switch isPiece := id != "" && !strings.HasPrefix(id, "import-"); {
		case !isPiece && request.ContentLength > 4096:
			return http.StatusRequestEntityTooLarge
		case isPiece && !firstPieceID.CompareAndSwap(nil, id) && firstPieceID.Load() != id:
			return http.StatusForbidden
		}
		return 0
	})
	f.requireFailure("403", append(arguments, "--url", proxyURL)...)
	f.requireOutput("Resuming", arguments...)
	if err := checkFirstPowerValue(f, 2.5); err != nil {
		t.Error(err)
	}
}

// A file that has grown starts a new import, which has no checkpoint of the interrupted one.
func TestInterruptedRepetitionLeavesNoOverwrittenValue(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000000,t1,2.5\n")
	f.runCommand(arguments...)
	interruptImport(f, 1, arguments...)
	f.runCommand(prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000000,t1,2.5\n1700000600,t1,3.5\n")...)
	requirePowerValues(f, "[2.5 3.5]")
}

func TestFirstImportResumesBetweenOverlappingFiles(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000000,t1,2.5\n")
	interruptImport(f, 1, arguments...)
	requirePowerValues(f, "[1.5]")
	f.requireOutput("Resuming", arguments...)
	requirePowerValues(f, "[2.5]")
}

// The stored value may be a correction of b.csv, or a delayed attempt of the unacknowledged batch of a.csv.
func TestResumedImportStopsAtAValueThatMayBeItsOwn(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000000,t1,2.5\n")
	interruptImport(f, 0, arguments...)
	f.runCommand("import", "--measurement", "scada", "b.csv")
	importCorrection(f, "1700000600,t1,3.5\n1700000000,t1,1.5\n") // In the other order, the file would repeat a.csv.
	f.requireFailure("give --restart", arguments...)
	requirePowerValues(f, "[1.5 3.5]")
	f.runCommand(append(arguments, "--restart")...)
	requirePowerValues(f, "[2.5 3.5]")
}
