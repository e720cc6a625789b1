// Package spec runs the Spin model of the log within small bounds.
package spec

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

var statesPattern = regexp.MustCompile(`(\d+) states, stored`)

// checkModel runs an exhaustive search with the given preprocessor definitions and returns its report.
func checkModel(t *testing.T, definitions string) string {
	t.Helper()
	for _, tool := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("%s is not installed", tool)
		}
	}
	t.Parallel()
	// The copy lets the test cache see the model's files.
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS(".")); err != nil {
		t.Fatal(err)
	}
	command := exec.Command("sh", append([]string{"check.sh"}, strings.Fields(definitions)...)...)
	command.Dir = directory
	report, err := command.CombinedOutput()
	if !statesPattern.Match(report) {
		t.Fatalf("check.sh %s: %v\n%s", definitions, err, report)
	}
	return string(report)
}

func TestModelHoldsWithinSmallBounds(t *testing.T) {
	for _, definitions := range []string{"MAX_INDEX=2 MAX_FAULTS=0", "MAX_INDEX=1 MAX_FAULTS=1 COMPACTION=0", "MAX_INDEX=1 FAULT_KINDS=RESTART"} {
		t.Run(definitions, func(t *testing.T) {
			report := checkModel(t, definitions)
			if !strings.Contains(report, "errors: 0") || strings.Contains(report, "Search not completed") {
				t.Fatal(report)
			}
			t.Log(statesPattern.FindString(report))
		})
	}
}

func TestBrokenVariantsYieldCounterexamples(t *testing.T) {
	for variant, bounds := range map[string]string{
		"COMPACT_UNCOMMITTED":      "MAX_FAULTS=0 MAX_TERM=3",
		"TRUST_OLD_DISK":           "MAX_INDEX=1 COMPACTION=0 FAULT_KINDS=OLD_DISK",
		"DROP_BEFORE_SWITCH":       "MAX_INDEX=1 FAULT_KINDS=RESTART",
		"SKIP_FLUSH_BELOW_SEGMENT": "MAX_FAULTS=0",
		"TRUST_STALE_WITNESS":      "MAX_INDEX=1 COMPACTION=0 FAULT_KINDS=STALE_WITNESS",
		"VOTE_BELOW_REPORTS":       "MAX_INDEX=1 COMPACTION=0 FAULT_KINDS=EMPTY_DISK",
		"COMMIT_BEFORE_OWN_SYNC":   "MAX_INDEX=1 COMPACTION=0 MAX_FAULTS=2 FAULT_KINDS=RESTART+EMPTY_DISK",
		"IGNORE_INCARNATION":       "MAX_INDEX=1 COMPACTION=0 MAX_FAULTS=2 FAULT_KINDS=EMPTY_DISK MAX_DELAYED=1",
	} {
		t.Run(variant, func(t *testing.T) {
			if report := checkModel(t, variant+" "+bounds); !strings.Contains(report, "assertion violated") {
				t.Fatalf("expected a violated assertion:\n%s", report)
			}
		})
	}
}
