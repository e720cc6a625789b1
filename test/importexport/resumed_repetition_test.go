package importexport

import "testing"

// prepareTwoFiles returns the arguments that import them. Each file is one batch.
func prepareTwoFiles(f *fixture, firstRows, secondRows string) []string {
	f.writeFile("a.csv", "time,turbine,power\n"+firstRows)
	f.writeFile("b.csv", "time,turbine,power\n"+secondRows)
	return []string{"import", "--measurement", "scada", "a.csv", "b.csv"}
}

func interruptImport(f *fixture, batchIndex string, arguments ...string) {
	f.Helper()
	f.requireFailure("resumes the import", append(arguments, "--url", startFailingProxy(f, batchIndex), "--timeout", "2s")...)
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
	interruptImport(f, "1", arguments...)
	importCorrection(f, "1700001200,t1,9.5\n")
	f.runCommand(arguments...)
	requirePowerValues(f, "[1.5 3.5 9.5]")

	interruptImport(f, "1", append(arguments, "--restart")...)
	f.runCommand(arguments...)
	requirePowerValues(f, "[1.5 3.5 4.5]")
}

func TestObsoleteCheckpointKeepsALaterCorrection(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t1,2.5\n")
	interruptImport(f, "1", arguments...)
	f.runCommand("import", "--measurement", "scada", "b.csv")
	importCorrection(f, "1700000600,t1,9.5\n")
	f.runCommand(arguments...)
	requirePowerValues(f, "[1.5 9.5]")
}

// Skipping the first correction changes the batches, so their IDs no longer protect the second.
func TestResumedImportStopsIfItCannotKeepEveryCorrection(t *testing.T) {
	f := startFixture(t)
	arguments := prepareTwoFiles(f, "1700000000,t1,1.5\n", "1700000600,t2,2.5\n")
	f.runCommand("import", "--measurement", "scada", "a.csv")
	interruptImport(f, "0", arguments...)
	importCorrection(f, "1700000000,t1,8.5\n1700000600,t2,9.5\n")
	f.requireFailure("give --restart", arguments...)
	requirePowerValues(f, "[8.5 9.5]")
}
