package importexport

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

func TestKnownIssueEditedFileUndoesACorrection(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n1700000600,t1,2.5\n", "1700001200,t1,3.5\n")
	f.runCommand(arguments...)
	importCorrection(f, "1700000000,t1,9.5\n")
	f.writeFile("a.csv", "time,turbine,power\n1700000000,t1,1.5\n1700000600,t1,2.75\n")
	f.runCommand(arguments...)
	knownissue.ExpectFailure(t, checkFirstPowerValue(f, 9.5))
}

// Another machine has another state directory.
func TestKnownIssueImportFromAnotherMachineUndoesACorrection(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n")
	f.runCommand(arguments...)
	importCorrection(f, "1700000000,t1,9.5\n")
	f.runCommand(append(arguments, "--state-directory", t.TempDir())...)
	knownissue.ExpectFailure(t, checkFirstPowerValue(f, 9.5))
}

func TestKnownIssueRepeatedDeletionRemovesALaterWrite(t *testing.T) {
	f := startFixture(t)
	f.runCommand(prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n")...)
	deletion := []string{"delete", "power", "--end", "2023-11-14T22:15:00Z", "--confirm"}
	f.runCommand(deletion...)
	importCorrection(f, "1700000000,t1,9.5\n")
	requirePowerValues(f, "[9.5 2.5]")
	f.runCommand(deletion...)
	knownissue.ExpectFailure(t, checkFirstPowerValue(f, 9.5))
}

func checkFirstPowerValue(f *fixture, expected float64) error {
	if actual := f.readReadings("power")[0].Value; actual != expected {
		return fmt.Errorf("the first reading is %v, expected %v", actual, expected)
	}
	return nil
}

// A complete file without a final line break has the same bytes as the truncated one.
func TestKnownIssueTruncatedNameLeavesAReading(t *testing.T) {
	f := startFixture(t)
	const truncated = "time,power,turbine\n1700000000,1.5,t1\n1700000600,2.5,t1"
	for _, content := range []string{truncated, truncated + "2\n"} {
		f.writeFile("m.csv", content)
		f.runCommand("import", "m.csv")
	}
	f.requireCount(`power{turbine="t12"}`, 1)
	var err error
	if actual := len(f.readReadings(`power{turbine="t1"}`)); actual != 1 {
		err = fmt.Errorf("t1 has %d readings, expected 1", actual)
	}
	knownissue.ExpectFailure(t, err)
}

// Many programs omit the trailing zeros of a fraction, so the truncated file is also a valid one.
func TestKnownIssueTruncatedFractionLeavesAReading(t *testing.T) {
	f := startFixture(t)
	const truncated = "turbine,power,time\nt1,1.5,1700000000.5\nt1,2.5,1700000600.1"
	for _, content := range []string{truncated, truncated + "25\n"} {
		f.writeFile("m.csv", content)
		f.runCommand("import", "m.csv")
	}
	var err error
	if actual := len(f.readReadings("power")); actual != 2 {
		err = fmt.Errorf("t1 has %d readings, expected 2", actual)
	}
	knownissue.ExpectFailure(t, err)
}

func TestKnownIssueImportAfterAnUnrecordedRestoreUndoesACorrection(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n")
	f.runCommand(arguments...)
	importCorrection(f, "1700000000,t1,9.5\n")
	for range 2 {
		backupDirectory := t.TempDir()
		f.runCommand("backup", backupDirectory)
		removeOriginIDs(t, backupDirectory)
		f.cluster = harness.Start(t, harness.Options{Nodes: 1, Backup: backupDirectory})
	}
	_ = f.newCommand(arguments...).Run() // It is right to stop.
	knownissue.ExpectFailure(t, checkFirstPowerValue(f, 9.5))
}

// removeOriginIDs rewrites the only manifest in backupDirectory without the field that earlier releases omit.
func removeOriginIDs(t *testing.T, backupDirectory string) {
	paths, err := filepath.Glob(filepath.Join(backupDirectory, "*.backup"))
	if err != nil || len(paths) != 1 {
		t.Fatalf("the manifests are %v (error: %v), expected one", paths, err)
	}
	encoded, err := os.ReadFile(paths[0])
	if err != nil {
		t.Fatal(err)
	}
	document := regexp.MustCompile(`^.*\n|,"origin_ids":\[.*?]`).ReplaceAll(encoded, nil) // The first line is the checksum.
	if err := os.WriteFile(paths[0], fmt.Appendf(nil, "%x\n%s", xxh3.Hash128(document).Bytes(), document), 0o600); err != nil {
		t.Fatal(err)
	}
}

// The interrupted import stores b.csv, whose reading c.csv overwrites. The correction concerns only a.csv.
func TestKnownIssueResumedImportStopsAtItsOwnRow(t *testing.T) {
	f := startFixture(t)
	arguments := append(prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n"), "c.csv")
	f.writeFile("c.csv", "time,turbine,power\n1700000600,t1,3.5\n")
	f.runCommand("import", "--measurement", "scada", "a.csv")
	secondBatchStored := make(chan struct{})
	proxyURL := startProxy(f, func(request *http.Request) int {
		if !strings.Contains(request.Header.Get("Idempotency-Key"), "-2-") {
			return 0
		}
		select {
		case <-secondBatchStored:
		case <-f.Context().Done():
		}
		return http.StatusForbidden
	})
	interrupted := f.newCommand(append(arguments, "--url", proxyURL)...)
	if err := interrupted.Start(); err != nil {
		t.Fatal(err)
	}
	f.cluster.WaitUntil("batch 1 is stored", func() error {
		if count := len(f.readReadings("power")); count != 2 {
			return fmt.Errorf("%d readings, expected 2", count)
		}
		return nil
	})
	close(secondBatchStored)
	if interrupted.Wait() == nil {
		t.Fatal("the import succeeded, expected a failure at batch 2")
	}
	importCorrection(f, "1700000000,t1,9.5\n")
	requirePowerValues(f, "[9.5 2.5]")
	output, err := f.newCommand(arguments...).CombinedOutput()
	if err != nil && !strings.Contains(string(output), "give --restart") {
		t.Fatalf("the resumed import returned %v, expected success or the advice --restart:\n%s", err, output)
	}
	knownissue.ExpectFailure(t, err)
}
