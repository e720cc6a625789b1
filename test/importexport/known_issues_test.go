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
