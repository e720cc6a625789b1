package importexport

import (
	"fmt"
	"testing"

	"github.com/juniper-grid/sensorlog/internal/knownissue"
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
