//go:build linux

package importexport

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/juniper-grid/sensorlog/client"
	"github.com/juniper-grid/sensorlog/internal/tools/importer"
	"github.com/juniper-grid/sensorlog/internal/tools/importer/reader"
	"github.com/juniper-grid/sensorlog/test/harness"
	"github.com/juniper-grid/sensorlog/test/knownissue"
)

// importBesideAWrite imports three readings in one block, and writes 9.5 for the second after the comparison.
// passCount is the number of passes over the file, of which the upload is the last.
func importBesideAWrite(f *fixture, policy importer.ConflictPolicy, passCount int) error {
	f.writeFile("m.csv", "time,turbine,power\n1700000000,t1,1.5\n1700000600,t1,2.5\n1700001200,t1,3.5\n")
	writer, err := client.New(client.Config{URLs: f.cluster.URLs()})
	if err != nil {
		f.Fatal(err)
	}
	defer writer.Close()
	_, err = importer.Run(f.Context(), importer.Config{
		Paths: []string{filepath.Join(f.directory, "m.csv")}, Options: reader.Options{Measurement: "m"}, Log: io.Discard,
		Client: writer, OnConflict: policy, StateDirectory: f.TempDir(), Timeout: harness.Timeout,
		OnProgress: func(_, _ int64) {
			if passCount--; passCount == 0 {
				writeLines(f, "m,turbine=t1 power=9.5 1700000600000000000")
				time.Sleep(600 * time.Millisecond) // The first recheck is due after 500 ms.
			}
		},
	})
	return err
}

func TestImportKeepsAWriteThatFollowsItsComparison(t *testing.T) {
	f := startFixture(t)
	if err := importBesideAWrite(f, "", 2); err == nil || !strings.Contains(err.Error(), "another client has written") {
		t.Errorf("the import returned %v, expected a conflict", err)
	}
	requirePowerValues(f, "[9.5]")
	f.runCommand("delete", "power", "--end", "2023-11-15T00:00:00Z", "--confirm")
	if err := importBesideAWrite(f, importer.KeepStored, 2); err != nil {
		t.Fatal(err)
	}
	requirePowerValues(f, "[1.5 9.5 3.5]")
}

func TestImportKeepsAWriteIntoAGap(t *testing.T) {
	f := startFixture(t)
	writeLines(f, "m,turbine=t1 power=3.5 1700001200000000000")
	if err := importBesideAWrite(f, "", 3); err == nil || !strings.Contains(err.Error(), "another client has written") {
		t.Errorf("the import returned %v, expected a conflict", err)
	}
	requirePowerValues(f, "[9.5 3.5]")
	f.runCommand("delete", "power", "--end", "2023-11-14T22:30:00Z", "--confirm")
	if err := importBesideAWrite(f, importer.KeepStored, 3); err != nil {
		t.Fatal(err)
	}
	requirePowerValues(f, "[1.5 9.5 3.5]")
}

// A shard has no conditional write, so nothing protects the time between a batch's last comparison and its commit.
func TestKnownIssueImportOverwritesAWriteBeforeItsBatchArrives(t *testing.T) {
	f := startFixture(t)
	f.writeFile("a.csv", "time,turbine,power\n1700000000,t1,1.5\n")
	proxy := startDelayingProxy(f)
	running := proxy.startImport(f, nil, "import", "--measurement", "scada", keepFlag, "a.csv")
	writeLines(f, "scada,turbine=t1 power=9.5 1700000000000000000")
	proxy.release()
	if err := running.Wait(); err != nil {
		t.Fatal(err)
	}
	var result error
	if actual := f.readReadings("power")[0].Value; actual != 9.5 {
		result = fmt.Errorf("the reading is %v, expected the other client's 9.5", actual)
	}
	knownissue.ExpectFailure(t, result)
}
