//go:build linux

package importexport

import (
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

// The backup may precede the earlier import, so a different value is not certain to be a correction.
func TestRepetitionAfterARestoreUndoesNoCorrection(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n")
	f.runCommand(arguments...)
	importCorrection(f, "1700000000,t1,9.5\n")
	backupDirectory := t.TempDir()
	f.runCommand("backup", backupDirectory)
	f.cluster = harness.Start(t, harness.Options{Backup: backupDirectory})
	f.requireFailure("give --restart", arguments...)
	requirePowerValues(f, "[9.5 2.5]")

	f.runCommand("import", "--measurement", "scada", "b.csv")
	importCorrection(f, "1700000600,t1,8.5\n")
	f.requireOutput("Skipped 1 readings", "import", "--measurement", "scada", "b.csv")
	f.runCommand(append(arguments, "--restart")...)
	requirePowerValues(f, "[1.5 2.5]")
}

func TestRepetitionAfterSeveralRestoresUndoesNoCorrection(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n")
	f.runCommand(arguments...)
	importCorrection(f, "1700000000,t1,9.5\n")
	for range 3 {
		backupDirectory := t.TempDir()
		f.runCommand("backup", backupDirectory)
		f.cluster = harness.Start(t, harness.Options{Backup: backupDirectory})
	}
	f.requireFailure("give --restart", arguments...)
	requirePowerValues(f, "[9.5 2.5]")
}
