package importexport

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/test/apiclient"
)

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

// The first file needs smaller batches, and so does the request for the routes of its turbines. The batch of the third fails.
func TestResumedImportAppliesNoDividedBatchTwice(t *testing.T) {
	const rowCount, start = 6000, 1700000000
	f := startFixture(t)
	var content strings.Builder
	content.WriteString("time,turbine,power\n")
	for index := range rowCount {
		fmt.Fprintf(&content, "%d,t%d,1\n", start+index/2000, index%2000)
	}
	f.writeFile("large.csv", content.String())
	f.writeFile("small.csv", fmt.Sprintf("time,turbine,wind\n%d,t0,1\n", start))
	f.writeFile("last.csv", fmt.Sprintf("time,turbine,pitch\n%d,t0,1\n", start+100))
	buildArguments := func(limitBytes int64, failsLast bool) (arguments []string) {
		url := startProxy(f, func(request *http.Request) int {
			switch {
			case request.ContentLength > limitBytes:
				return http.StatusRequestEntityTooLarge
			case failsLast && strings.Contains(request.Header.Get("Idempotency-Key"), "-2-"):
				return http.StatusServiceUnavailable
			}
			return 0
		})
		return []string{"import", "--url", url, "--measurement", "m", "--tags", "turbine", "large.csv", "small.csv", "last.csv"}
	}
	interrupted := f.newCommand(buildArguments(30_000, true)...)
	if err := interrupted.Start(); err != nil {
		t.Fatal(err)
	}
	f.cluster.WaitUntil("the first two files are stored", func() error {
		if count := len(f.readReadings(`{__name__=~"power|wind"}`)); count != rowCount+1 {
			return fmt.Errorf("%d readings", count)
		}
		return nil
	})
	if err := interrupted.Process.Kill(); err != nil || interrupted.Wait() == nil {
		t.Fatalf("the import was not interrupted: %v", err)
	}
	corrections := fmt.Sprintf("m,turbine=t0 power=2,wind=2 %d000000000\n", start)
	if result := f.api.Write(f.cluster.Nodes[0].URL, apiclient.WriteRequest{Body: []byte(corrections)}); result.Status != http.StatusNoContent {
		t.Fatalf("writing the corrections: %+v", result)
	}
	f.requireOutput("Resuming", append(buildArguments(10_000, false), keepFlag)...)
	for _, name := range []string{"power", "wind"} {
		if actual := f.readReadings(name + `{turbine="t0"}`)[0].Value; actual != 2.0 {
			t.Errorf("%s = %v, expected the correction 2", name, actual)
		}
	}
	f.requireCount("power", rowCount)
	f.requireCount("pitch", 1)
}

// The duplicates are the first and the last row of one batch, and only its first piece is stored.
func TestImportResumesWithinADividedBatch(t *testing.T) {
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
	if readings := f.readReadings("power"); len(readings) != rowCount || readings[0].Value != 2.5 {
		t.Errorf("actual %d readings, the first %v; expected %d, the first 2.5", len(readings), readings[0].Value, rowCount)
	}
}

func TestResumedImportComparesTheRemainingRows(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n1700001200,t1,3.5\n")
	interruptImport(f, 1, arguments...)
	importCorrection(f, "1700000000,t1,8.5\n1700000600,t1,9.5\n")
	f.requireFailure("other values for 1 readings", arguments...)
	requirePowerValues(f, "[8.5 9.5]")
	f.requireOutput("Resuming", append(arguments, keepFlag)...)
	requirePowerValues(f, "[8.5 9.5 3.5]")
}

func TestInterruptedImportLeavesNoOverwrittenValue(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n1700000600,t1,3.5\n", "1700000000,t1,2.5\n")
	interruptImport(f, 1, arguments...)
	requirePowerValues(f, "[3.5]")
	f.runCommand(append(arguments, "--state-directory", t.TempDir())...)
	requirePowerValues(f, "[2.5 3.5]")
}

func TestOverwritingResumesOnlyAnImportThatOverwrote(t *testing.T) {
	f := startFixture(t)
	importCorrection(f, "1700000000,t1,9.5\n")
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n")
	interruptImport(f, 1, append(arguments, keepFlag)...)
	interruptImport(f, 1, append(arguments, overwriteFlag)...)
	requirePowerValues(f, "[1.5]")
	importCorrection(f, "1700000000,t1,8.5\n")
	f.requireOutput("Resuming", append(arguments, overwriteFlag)...)
	requirePowerValues(f, "[8.5 2.5]")
}

// The second batch is acknowledged while the first is not.
func TestResumedImportSkipsALaterAcknowledgedBatch(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t2,2.5\n")
	f.requireFailure("resumes the import", append(arguments, "--url", startFailingProxy(f, "0"), "--timeout", "5s")...)
	f.requireCount(`power{turbine="t2"}`, 1)
	importCorrection(f, "1700000600,t2,9.5\n")
	f.requireOutput("Resuming an interrupted import after 1 batches", arguments...)
	f.requireCount(`power{turbine="t1"}`, 1)
	if actual := f.readReadings(`power{turbine="t2"}`)[0].Value; actual != 9.5 {
		t.Errorf("the power of t2 is %v, expected the correction 9.5", actual)
	}
}

// Without the count in the checkpoint, as after SIGKILL, the first batch is sent again, and its ID makes it a no-op.
func TestResumedImportWritesDeletedReadingsAgain(t *testing.T) {
	f := startFixture(t)
	deletion := []string{"delete", "power", "--end", "2023-11-15T00:00:00Z", "--confirm"}
	for _, policy := range []string{"--on-conflict=stop", overwriteFlag} {
		for _, isAcknowledged := range []bool{true, false} {
			stateDirectory := t.TempDir()
			arguments := append(prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n"), policy, "--state-directory", stateDirectory)
			interruptImport(f, 1, arguments...)
			if !isAcknowledged {
				clearAcknowledgedCount(t, stateDirectory)
			}
			requirePowerValues(f, "[1.5]")
			f.runCommand(deletion...)
			f.requireOutput("Wrote 1 readings again", arguments...)
			requirePowerValues(f, "[1.5 2.5]")
			f.runCommand(deletion...)
		}
	}
}

func clearAcknowledgedCount(t *testing.T, stateDirectory string) {
	paths, err := filepath.Glob(filepath.Join(stateDirectory, "*.json"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("the checkpoints are %v, %v; expected 1", paths, err)
	}
	encoded, err := os.ReadFile(paths[0])
	before, after, found := strings.Cut(string(encoded), `"acknowledged_count":1`)
	if err != nil || !found {
		t.Fatalf("the checkpoint is %s, %v; expected 1 acknowledged block", encoded, err)
	}
	if err := os.WriteFile(paths[0], []byte(before+`"acknowledged_count":0`+after), 0o600); err != nil {
		t.Fatal(err)
	}
}

// The first file has 900,000 rows out of time order, and the second overwrites the row after them.
func TestKeepAfterAnInterruptionStoresTheLaterOfManyUnorderedRows(t *testing.T) {
	const rowCount, start = 900_000, 1700000000
	f := startFixture(t)
	var content strings.Builder
	fmt.Fprintf(&content, "%d,t1,1.5\n", start+rowCount)
	for index := range rowCount {
		fmt.Fprintf(&content, "%d,t1,1.5\n", start+index)
	}
	fmt.Fprintf(&content, "%d,t2,1.5\n", start)
	arguments := append(prepareTwoFiles(f, content.String(), fmt.Sprintf("%d,t2,2.5\n%d,t3,2.5\n", start, start)), keepFlag)
	proxyURL := startProxy(f, func(request *http.Request) int {
		const maxLastBatchBytes = 1024
		if request.Header.Get("Idempotency-Key") != "" && request.ContentLength < maxLastBatchBytes {
			return http.StatusForbidden
		}
		return 0
	})
	f.requireFailure("resumes the import", append(arguments, "--url", proxyURL)...)
	f.requireOutput("Duplicates: 1 changed a value", append(arguments, "--restart")...)
	if readings := f.readReadings(`power{turbine="t2"}`); len(readings) != 1 || readings[0].Value != 2.5 {
		t.Errorf("the readings of t2 are %v, expected the later value 2.5", readings)
	}
}

func TestResumedOverwritingWithoutReadAccessReportsNoSuccess(t *testing.T) {
	f := startFixture(t)
	arguments := append(prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n"), overwriteFlag)
	interruptImport(f, 1, arguments...)
	proxyURL := startProxy(f, func(request *http.Request) int {
		if request.URL.Path == "/api/v1/latest" {
			return http.StatusForbidden
		}
		return 0
	})
	f.runCommand("delete", "power", "--end", "2023-11-15T00:00:00Z", "--confirm")
	f.requireFailure("needs the role read", append(arguments, "--url", proxyURL)...)
	requirePowerValues(f, "[2.5]")
	f.runCommand(append(arguments, "--url", proxyURL, "--restart")...)
	requirePowerValues(f, "[1.5 2.5]")
}

func TestResumedImportReportsARefusedRowOnce(t *testing.T) {
	f := startFixture(t, "--series-limit", "1")
	f.writeFile("a.lp", "m,turbine=t1 power=1.5 1\n")
	f.writeFile("b.lp", "m,turbine=t1 wind=2.5 2\n")
	interruptImport(f, 1, "import", "a.lp", "b.lp")
	f.requireFailure("1 rows were rejected; the first is b.lp:1: ", "import", "a.lp", "b.lp")
}

func TestFileWithTheSameSizeAndTimeStartsANewImport(t *testing.T) {
	const rowCount = 200_000
	f := startFixture(t)
	writeRows := func(value int) {
		var content strings.Builder
		content.WriteString("time,turbine,power\n")
		for index := range rowCount {
			fmt.Fprintf(&content, "%d,t%d,%d\n", 1700000000+index, index%5, value)
		}
		f.writeFile("m.csv", content.String())
		if err := os.Chtimes(filepath.Join(f.directory, "m.csv"), time.Time{}, time.Unix(1e9, 0)); err != nil {
			t.Fatal(err)
		}
	}
	arguments := []string{"import", "--on-conflict", "overwrite", "m.csv"}
	writeRows(1)
	interruptImport(f, 1, arguments...)
	writeRows(2)
	f.requireOutput("200,000", arguments...)
	for _, reading := range f.readReadings("power") {
		if fmt.Sprint(reading.Value) != "2" {
			t.Fatalf("the reading at %d is %v, expected the new file's 2", reading.Timestamp, reading.Value)
		}
	}
}
